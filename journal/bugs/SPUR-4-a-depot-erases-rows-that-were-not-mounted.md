# SPUR-4: a depot erases its sound database after one start without its mounted `rows`

**Found by** an independent model-run test of the late fixes to repairs, backups and `delivered_through`.

**How it showed.** Two depots are each started once before `rows` is mounted, as when a store that they share comes up late. With the mounts back, one erases every file of its database, with a commit that only it had, and restarts for ever. A node whose peers are sound keeps its rows, and only lists a loss. 0.7.0 has it too.

**Cause.** Read, and the folder agrees. The empty mount point is renamed to `damaged`, so the real database later passes for a peer's copy. Two depots that await a salvage mend each other, and the one that offers throws its copy away (`discard_rows` in `store/src/rocks/set_aside.rs`). It then fails to remove the mount point.

**Fix.** That of [SPUR-2](SPUR-2-a-dangling-link-abandons-sound-rows.md), since a mount point without its disk is empty.

**Tests.** `--case SPUR-4`. The control is in `cases_store_rows_on_an_absent_disk.py`.
