# TOKEN-7: a log that is named after its date hides that the disk of `rows` is absent

**Found by** an independent model-run test of the fix of [TALLY-8](TALLY-8-a-stray-file-hides-an-absent-disk.md).

**How it showed.** As TALLY-8, with `2027-01-10.log` as the stray file in each mount point. Once the disks were back, a depot erased every file of its database. With `mount.log` both keep their rows. 0.7.0 has it too.

**Cause.** Read, and the control agrees. `is_ours` (`store/src/rocks/set_aside.rs`) takes any name of digits and dashes that ends in `.log`, `.sst` or `.seg` for a database's file.

**Fix.** A log's name must be digits alone, and fewer than a date has.

**Tests.** `--case TOKEN-7`. The control is in `cases_store_mount_points_with_logs.py`.
