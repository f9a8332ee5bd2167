# BALLAST-1: a tablet hides open work that no depot has seen

**Found by** an independent model-run check of [ageing](../ageing.md).

**How it showed.** A tablet logged an open defect and stayed away for seven weeks. It then met a mate, and no depot. From then on no node showed the defect, although `unless` held. It was back once the tablet had reached a depot, so nothing was lost.

**Cause.** Only a full depot judges `unless`, and none had the row. The mate brought the cut-off, and a tablet that hears no depot hides such a period whatever it has written there (`net/src/fleet/leaving.rs`).

**Tests.** `--case BALLAST-1`.

**Fix.** A tablet that reaches no depot goes on showing the periods in which it has undelivered work. Once it has delivered that, the row can still be missing until the head office has carried it. [Ageing](../ageing.md) has the reasons.

## Once it has delivered

There are three forms, and ageing's promise covers two of them.

| The tablet, while it is away | What is promised | What happens |
| --- | --- | --- |
| Reopens a row whose period is then cut off | The row has aged, and "comes back within 60 s of the head office's learning of it". | Just that: `aged_row_that_was_reopened_offline_comes_back_once_the_head_office_has_heard`. |
| Refers to such a row | The same. | The same. |
| Inserts an open row, and stays away until its period is cut off, which takes `keep` and a week or more | "A row stays while `unless` holds." This one was never closed, so it has not aged. | The tablet hid the period to take its depot's batch, which was a bug. It now carries the row first: `work_that_was_opened_offline_stays_while_the_head_office_is_down`. |

Our first form of that case passed: with no other node's work in the period nothing is held back, and the tablet goes on showing it until it is safe.

| option (all but the last only reasoned about) | verdict |
| --- | --- |
| Show the period until a full depot has judged the tablet's work there | An overdue tablet is not sent the period, so it would take nothing of its region while the head office is down. To send it needs a right that the cut-off has ended. |
| Regional depots carry rows that have aged | The gap is then seconds, whatever the head office does, but it is still there. |
| **The tablet carries its own rows before it hides the period** | Chosen (`tables/src/database/carrying/unheard.rs`). At first it judged only rows that it inserted since it was last in sync with a depot. Any other may have been closed by a mate, and would come back to the whole crew. |

The first version carried nothing: the tablet acts on a cut-off that is still in a held batch, so its stored calendar does not have it. The head office may carry the same row at the same time, as two depots may.

## Work that it had delivered

That first rule took delivered work for seen. If only a regional depot had it at the cut-off, it left the tablets until the head office had heard: `open_work_stays_that_only_a_regional_depot_had_at_the_cut_off`.

| option (all but the last only reasoned about) | verdict |
| --- | --- |
| The head office waits for regional depots to answer too | A dead depot stops ageing, and a tablet can still deliver just after the answer. |
| Every tablet judges all of a period before it hides that | An overdue tablet's copy is stale, so closed work would come back. And each tablet would read a week's rows every week. |
| The head office writes its heads in the region | An overdue tablet acts on a cut-off in a held batch, of which it reads only the membership and the calendar. |
| **The cut-off says up to what time the head office had each holder's work** | Chosen (`Heard` in `members/src/calendar.rs`). Any tablet carries the later inserts, whoever made them. It costs 12 bytes for each holder, and the tablet's own record of when it was last in sync is gone. |

A period is judged again whenever its heads have changed, since more such rows can come while it lingers.

**What is left,** by reading. A tablet that holds no open period has nowhere to carry to, which takes over half a year's absence. And the times are the writers' own, so rows that were inserted while a clock was set back can be missed.
The head office brings both back.
