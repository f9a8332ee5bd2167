# SEASON-101: a returning tablet hides its late edits of aged rows before they are safe

**Open.**

**Found by** an independent model-run test of returning crews.

**How it shows.** A tablet returns after seven weeks, and delivers edits of aged rows to a regional depot that is cut off from the head office. It then stops showing those rows, although
`siding.is_safe()` is false. It keeps a hidden copy, and delivers that again if the depot is lost.

**Cause.** Its mates' later transactions depend on their writes in that period, which an overdue tablet is not sent. It can take them only by hiding the period.

| Option (only reasoned about) | Verdict |
| --- | --- |
| Go on showing the period | The tablet takes nothing of its region until the head office is back. |
| Carry the edited rows | Old rows return to the whole crew for a quarter. |
| Send it the rest of the periods in which it has unsafe work | This would end it. The depot must be told which those are, which is a change of the protocol. |

**Tests.** `--case SEASON-101`, which is expected to fail, and `a_tablet_keeps_its_late_edits_of_aged_rows_until_they_are_safe`.
