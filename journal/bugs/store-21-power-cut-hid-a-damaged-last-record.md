# STORE-21: a power cut hid damage to the log's last record

**How it showed.** The power went just after a small commit, and its record in the log was damaged too. The node started without that commit, and listed nothing.

**Cause.** The watermark was not synced, so the record looked exactly like a write that the power cut had interrupted. The note of the node's own heads could be out of date in the same way,
and would then have told the salvage that nothing was missing.

**Fix.** The watermark is synced after each write to the log, before that is acknowledged. It cannot share the log's fsync, since it must never be on disk before the write that it names.
The note of own heads counts the writes too, and is not believed if the watermark has more.

**Tests.** `power_cut_hides_damage_to_the_end_of_the_log`, `power_cut_takes_the_note_of_own_heads_back_too`.

**Cost.** A second fsync for each group of small commits and merges. One client's inserts of one row took 0.76 to 0.84 ms at the median, and had taken 0.46 to 0.56 ms, on a busy virtual machine.
On a disk whose fsync is slow they take twice as long. The two fsyncs have since been [made to overlap](../small-commits.md).
After a power cut that is followed by damage, a salvage may list a loss of unknown rows when there is none. The first record of `rows/OWN-HEADS` has a new meaning.

**What is left.** If the power cut comes just when the watermark's fsync has failed, the record still passes for an interrupted one. For a watermark that is damaged, see [STORE-69](store-69-a-spoilt-watermark-hid-the-last-commit.md).

**How it ended.** A write has failed unless its watermark is synced (`Engine::confirm`). It gets `58030`, and the store takes no other until the node has restarted itself, since the database then has a change that no snapshot knows.
A watermark that finds the disk full, as an overwrite can on a copy-on-write file system, is tried again for 10 s first: `53100` would promise that nothing was written.
Removing the watermark in place of failing was only reasoned about. It would have listed a loss that is none after each such fault.
The cases are `commit_is_acknowledged_without_its_watermark` and `large_commit_is_acknowledged_without_its_watermark`.
