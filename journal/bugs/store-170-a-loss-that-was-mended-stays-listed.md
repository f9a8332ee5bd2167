# STORE-170: a loss stays listed after two depots have mended each other (open)

**How it shows.** Two depots are damaged at once, and the one that offers its trial salvage ([STORE-15](store-13-two-damaged-nodes.md)) has lost a record of its log. Both get every row back, but an `incomplete` entry
with no rows and no count stays until `siding.dismiss`.

**Cause.** The trial has lost heads, so it lists a loss of unknown rows. That entry is a commit like any other, and reaches both depots with the copy.

**Not fixed.** No fix was tried, for lack of time. The entry cannot simply be left out, since the lost record may have had a commit that the other depot never got. It could go only on proof that the other
depot has every position which the first had reached.

**Test.** `loss_stays_listed_after_two_depots_have_mended_each_other`, which is expected to fail.
