# SPUR-2: one start without the disk behind a linked `rows` abandons the sound database

**Found by** an independent model-run test of the late fixes to repairs, backups and `delivered_through`.

**How it showed.** A tablet is started while the disk that `rows` links to is absent, and exits. With the disk back, it removes the link and takes a new copy from its depot. Its unsynced commit is in no node, and a loss of unknown rows is listed. The old files stay on the other disk, where nothing leads to them. 0.7.0 has it too.

**Cause.** Read, and the folder agrees. The first start takes the dangling link for a lost database, and leaves `CONDEMNED` and an empty `damaged`. For the next, `rows` is then only a peer's copy, and `discard_rows` (`store/src/rocks/set_aside.rs`) removes the link.

**Fix.** A node that has a key does not start if `rows` is a link that leads nowhere, or is an empty folder with nothing set aside. It changes no file. A `rows` that is not there at all is still refilled from a peer.

**Tests.** `--case SPUR-2`. The control is in `cases_store_rows_on_an_absent_disk.py`.
