# SEC-2: a stolen tablet made itself a depot

**How it showed.** A second key greeted a depot with a certificate that was altered to say "everything", while the genuine one arrived by sync. The
depot signed the forgery.

**Cause.** Whether the caller was new was decided on one roster, and whether to check its signatures on a later one.

**Fix.** A certificate is checked unless it is, byte for byte, one that the roster has. Whether it is new is decided on the roster that it was last
judged by.

**Tests.** `a_forged_certificate_that_races_with_its_record_makes_no_depot`.

**Cost, and what is left.** A newcomer's signatures are checked twice, once before the lock and once under it.
