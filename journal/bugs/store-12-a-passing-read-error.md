# STORE-12: a read error that passed turned compaction off for ever

**How it showed.** A lone depot read one block wrongly, once. It said at every start that it was damaged, and never compacted again.

**Cause.** Only a replacement of the database removed the mark `LIMPING`. A start also set it if it could not open the list of files, for whatever reason.

**Fix.** A damaged node reads everything again after 5 s, and then after pauses that double. So do `siding salvage` and the start of a small database. If every block is
sound, the mark goes and compaction is on again. A lack of descriptors at a start is an error, and no longer damage.

**Tests.** `passing_read_error_stops_compaction_for_ever`, `running_node_gets_over_a_passing_read_error`.

**Cost.** A node that really is damaged reads as far as the damage at each look.

**A suspicion that was not reproduced.** The look does not check Bloom filters, so the mark might go and come back. One bit was flipped at each of twelve places in the last 50 kB of a lone depot's table file.
In none did a look take the mark off. Near the file's end the node refused logins at first, and at the four such places where we waited it then answered rightly. At the others it answered rightly at once.
