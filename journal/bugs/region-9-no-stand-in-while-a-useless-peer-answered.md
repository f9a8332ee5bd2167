# REGION-9, SUSPECT-2: no stand-in was called while a useless `--peer` answered

**Found by** an independent model-run test of regional depots.

**How it shows.** Tablets stayed with a revoked depot, one with a full disk, or each other, and never called an advertised depot.

**Cause.** Any live connection to a `--peer` ended the search.

**Fix.** Only a depot in good standing that has room ends it. A mate does only if no `--peer` is a depot.

**Test.** `mates_that_name_each_other_never_call_a_stand_in`, `tablet_calls_no_stand_in_for_a_depot_with_a_full_disk`.

**Cost.** Mates that are offline together make the calls that a lone tablet makes.

**What the first fix missed.** `tablets_stay_with_a_revoked_depot_that_is_still_running` still failed. The search began, but preferred a holder that was alive, and so chose the revoked depot at its advertised address. The same test of a depot now decides both whether to search and whom to call.

The case of the full disk then failed once on a busy machine: the office had the rows, and the tablet had not heard so. The likely cause, only read, is that a depot stops saying that it has no room while it tries again, which ends the search and dismisses the stand-in. A depot now counts as full until it has taken the tablet's work.
