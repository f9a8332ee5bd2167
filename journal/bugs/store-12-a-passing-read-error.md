# STORE-12: a read error that passed turned compaction off for ever

**How it showed.** A lone depot read one block wrongly, once. It said at every start that it was damaged, and never compacted again.

**Cause.** Only a replacement of the database removed the mark `LIMPING`. A start also set it if it could not open the list of files, for whatever reason.

**Fix.** A damaged node reads everything again after 5 s, and then after pauses that double. So do `siding salvage` and the start of a small database. If every block is
sound, the mark goes and compaction is on again. A lack of descriptors at a start is an error, and no longer damage.

**Tests.** `passing_read_error_stops_compaction_for_ever`, `running_node_gets_over_a_passing_read_error`.

**Cost.** A node that really is damaged reads as far as the damage at each look. A bad Bloom filter is not seen by the look, so the mark can go and come back.
