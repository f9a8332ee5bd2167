# STRICT-10: a restored tablet repeated its keys for certain

**How it showed.** A tablet was restored from a backup that was 48,000 inserts old. All the keys that it then took offline were repeats.

**Cause.** A copy jumped by a sixteenth to an eighth of its share, which for an ordinary slot is 16,000 to 33,000 values.

**Fix.** In a share of that size it jumps by one to two thirds. It goes back for the values that it has passed over, so none is wasted.

**Test.** The case `restored_tablet_repeats_a_week_of_keys`.

**Cost.** None.

**What is left.** With 32 bits, a copy that is offline can still repeat values: if its original took more than the jump, if two copies of one backup jump to the
same part, or if it is a snapshot of the whole disk and so does not know that it is a copy. It cannot know of those rows, and they are listed as `unique`. Once it has them, it
passes over their keys.
This is a limit in docs/guarantees.md, and no fix. Two cases that asked for no repeats at all were deleted, for the reason below, and `keys_that_a_second_restore_repeats_are_listed` was added.
The case `keys_that_a_disk_snapshot_repeats_are_listed` shows the listing, and that the repeats end.

**Why that cannot be fixed.** An offline tablet that starts from a given disk cannot tell what other runs from that same disk have done: nothing, as after a crash, or anything that it might do itself.
Whichever values it may choose, such a run may have chosen too. Randomness only lowers the chance, and with a share of 262,000 values two runs of 100,000 have little room to miss each other.
The clock is the one thing that differs between such runs. To start from the time would keep them apart only if a node took no values faster than time gives them, and a share would then have to last its whole life: one value in a few minutes.
To jump at every start would hide a snapshot more often, but would send a tablet's keys backwards after its third restart.
To give no value until a depot has been reached would be certain, but would have to apply after every start, since a snapshot looks like a crash. No tablet could then restart in the field.

A second restore is the same, but that the copy knows what it is. It still cannot know where another copy of that backup has jumped to. Only to give no value until a depot has been reached would be certain,
and a tablet that is restored in the field could then insert nothing. None of these was built.

`offline_tablet_repeats_keys_after_a_disk_snapshot` shows the repeats, and is expected to fail.
