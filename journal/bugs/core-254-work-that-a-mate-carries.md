# CORE-254 to 257: four faults of held work that a mate carries

Found by an independent model-run test of [tablets passing held work on](../ending-waits.md).

| bug | how it showed | cause |
| --- | --- | --- |
| CORE-254 | A tablet's own commit had not arrived after 70 s, while it passed 3.4 MB on at 250 kbit/s. That change caused it. | The batch went whole, in the same stream. |
| CORE-255 | Four connections that each carried half of such a batch delivered none of it. | Nothing went on from a batch that was being passed on. |
| CORE-256 | A depot discarded the only copy 30 days after its carrier had lost the scope. | A staged batch went when its sender's rights lapsed. |
| CORE-257 | It did the same 30 days after the author was revoked, as before that change. | The same. |

**Fix.** A tablet cuts the batch into pieces of about 32 kB, and at most 128 (`sync/src/session/pieces.rs`). Each is an interrupted transfer that the next goes on from, so the rule for applying them is unchanged.
To cut at the batch's own frames would not have done, since one of those takes many seconds on such a link.

With pieces of 400 bytes, 3 of 120 chained runs then stalled. A merge that was called off threw away every transfer that lacked its last frame, and nobody sent those again. A piece now stays.

A second such test found that many batches which are too small to be cut still went at once (CORE-305, `cases_sync_carried_commits.py`). A tablet now waits for word of each, which costs it a round trip.

Rights are checked when a batch comes. One that came in time now goes only if its sender is distrusted.

**Tests.** `cases_sync_carried_work.py` and `a_large_held_batch_goes_in_pieces_between_its_holders_own_commits`.

**Cost.** One new message. Each piece takes a round trip, and its rows are encoded again.

**What is left.** Only the quota has been shown, by `carried_work_uses_up_its_carriers_quota`, which is expected to fail. A batch with a live set still goes whole, as does one that a depot passes on. Carried work counts towards its carrier's quota, as it would if it had been applied.
A held batch with a move or a change of membership whose signer's rights have lapsed since is still refused.
