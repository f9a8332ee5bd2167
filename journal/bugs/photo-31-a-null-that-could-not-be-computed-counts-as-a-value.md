# PHOTO-31: a generated NULL counted as a value while its input was damaged

**How it showed.** `fault IS NULL` was false, and `count(fault)` too high, for a generated column that was NULL and whose large input could not be read. The fix of PHOTO-9 caused it.

**Cause.** Such a column gets a stand-in, and a large value is taken to be not NULL without being read.

**Fix.** Whatever asks whether such a stand-in is NULL loads it, and so fails with `XX001`.

**Tests.** `generated_null_of_a_damaged_value_counts_as_a_value`.

**Cost, and what is left.** None.
