# RESYNC-2, RESYNC-3 and LIMIT-14: steps and parcels went by past rights

Found by an independent model-run test of resync in 0.4.0. LIMIT-14 was a documented limit.

**How they showed.** A step ended between a `set_scopes` and its undoing, and the tablet threw away 50,000 rows (2). A new tablet was sent the urgent rows of a table that had since been kept to the depots (3).
A tablet could be sent values that were overwritten before it joined (LIMIT-14).

**Cause.** Steps and parcels are both the past, and nothing asked whether that past was the receiver's.

**Fix.** No step ends before the cells that gave the receiver its present scopes (`Backlog::skip_past_rights`). A parcel is judged as it is sent (`session/courier.rs`): none of its rows may have left the global scope,
and if it is older than a tablet's rights, none of its values may have been replaced.

That was not enough at first. A second depot got the step and passed it on, and its tablet dropped the scope all the same. So no step ends between two changes of any node's scopes either (`Backlog::skip_outdated_scopes`).

**Tests.** `cases_sync_past_rules.py`.

**Cost.** The backlog from before a change of a node's scopes shows there in one piece. So does what lies between two such changes, on any node that lacks both. The transfer still resumes.
Planning reads the keys of the backlog's global rows.
