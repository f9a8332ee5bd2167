# LULL-1: urgent work that rests on an early step waits for a weak tablet's whole backlog

**Found by** an independent model-run test of [decoding before merging](../decoding-first.md).

**How it showed.** A tablet with a fifth of a core fetches 1.2 million rows. A mate's insert is early among them, and the depot updates that row urgently. The update showed after 32 s, with the backlog's last row. Before merges were held back it showed after 7 s, with a quarter of them, and 0.7.0 passes too.
The step that it needs had long arrived. `docs/protocol.md` says that urgent transactions do not wait for the hold.

**Cause.** Read, and the control agrees. A parcel waits outside the inbox until what it rests on shows (`session/courier.rs`, `stage_parcels`), so `is_pressing` (`apply/rush.rs`) never sees it. The step is held for up to 90 s, and is then merged with all later ones.

**Fix.** While a session has a parcel that is not applied yet, no merge is held back or paused (`Replica::await_parcel`). A tablet that is behind then merges about 260,000 positions at a time, so that an early step shows without all the later ones.

**Cost.** Such a tablet makes more merges for as long as a parcel waits. That was not timed. The steps that were held before the parcel came are merged only then, so a parcel that rests on a late one still waits for all before it.

**Tests.** `--case LULL-1`: `urgent_update_of_an_early_row_passes_the_rest_of_a_weak_tablets_backlog`. Control: `urgent_insert_passes_a_weak_tablets_backlog`.
