# LULL-3: an urgent transaction of over 512 rows is merged with all that a weak tablet has held back

**Found by** an independent model-run test of [decoding before merging](../decoding-first.md).

**How it showed.** A tablet with a fifth of a core has received over half of 1.2 million rows when the depot inserts 1,000 urgently. They showed after 17 to 18 s, behind 550,000 to 1.1 million rows of the backlog. Before merges were held back that was 7 s and 340,000.
`docs/protocol.md` says that urgent transactions do not wait.

**Cause.** Read, and the control agrees. It is too large for the small turn. `is_pressing` (`apply/rush.rs`) then ends the hold for all that waits, and `earliest` (`apply/scheduler.rs`) makes one merge of the parcel and the held steps. That merge still pauses for frames, as does one that the parcel has to wait for.

**Fix.** A tablet that is behind merges what overtakes the backlog by itself, and first (`Scheduler::choose`). No merge pauses while a parcel waits, as in [LULL-1](LULL-1-urgent-work-waits-for-a-held-step.md).

**Left.** It still waits for a large merge that has begun.

**Tests.** `--case LULL-3`: `urgent_transaction_of_a_thousand_rows_passes_a_weak_tablets_backlog`. Control: `urgent_transaction_of_a_hundred_rows_passes_a_weak_tablets_backlog`.
