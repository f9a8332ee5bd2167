# TOOLS-400 to 404, 406 and 407: the depot with the last copy was revoked without force

**Found by** an independent model-run test of the operator's tools.

| | How it showed | Cause |
| --- | --- | --- |
| 400 | A tablet had evicted photographs that the successor was still fetching. | Those since the successor's join were left to their authors. |
| 401 | A keeper of another scope revoked the last one. | Any keeper was taken to know what is missing. |
| 402 | One statement revoked both old keepers. | The first one's connection still vouched for the second. |
| 403 | Rows were still crossing. | The guard looked only at attachments. |
| 404 | The old depot was switched off, with photographs of its own. | A depot that was out of reach was taken for dead. |
| 406 | A successor from `--skip-missing` was fetching ordinary large values. | As 403. |
| 407 | The old depot had been made a tablet. | The guard went by its present role. |

**Fix.** The guard is now in `net/src/fleet/retirement.rs`. For a connected depot, every missing large value counts, unless that depot says that it lacks it too, or
a connected member that is a keeper or its author has it. The call waits up to 10 s for rows that are crossing, and then refuses. The manual says to keep the old depot running.

**Tests.** `cases_photos_evicting_authors.py`, `cases_photos_demoted_keepers.py` and `cases_photos_unguarded_revocations.py`.

**Cost.** A depot that keeps receiving photographs is revoked only between two of them, or by force. So is a dead one that had written some of its own. The call takes 4 s for a depot that has only just fallen silent.

**A failed attempt.** To wait for a moment with no batch on its way let 403 through, since a backlog has such moments. The call now asks for a sync, as `siding.wait_for_sync` does.

**What is left.** If the old depot is out of reach, nobody knows of its unsent rows, nor which photographs their tablets have evicted. To refuse whenever one is still on a tablet would
make `force` the rule for every dead depot. `keeper_of_evicted_photographs_is_revoked_while_it_is_switched_off` is expected to fail. A batch that is held back does not count as crossing, and a
regional depot with no attachment in its own scopes knows of none.

`regional.py` now passes `force` when it revokes a depot whose folder it has destroyed. Two models that had not written the change agreed with it.

**CORE-436.** If the link failed during the wait for a backlog, the call took the depot for dead and succeeded. It now refuses (`--case CORE-436`). A second call during that outage still succeeds, as for any depot that is out of reach.

## Since 0.6.0

All this guessing is deleted. The leaving depot [gives its own word](../letting-go-of-a-copy.md), and an absent one needs `force`. The case that was left passes.
