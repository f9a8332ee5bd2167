# SCHEMA-111: a longer name brought a dropped type or function back

**How it showed.** One depot dropped the type `sev` and the function `three`, while another used `sev_v2` and `three_v2()` in defaults. Both drops were undone.

**Cause.** A text counted as using an object if it had the name anywhere.

**Fix.** It must have it as a whole name (`has_whole_name` in `catalog/spelling.rs`).

**Test.** `longer_name_brings_a_dropped_object_back`. It cost nothing.
