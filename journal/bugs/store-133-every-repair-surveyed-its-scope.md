# STORE-133: every repair read all items of its scope

This came with the fix of [STORE-64](store-64-lost-rows-passed-for-collected.md), and was found by attacking it.

**How it showed.** A tablet that hands a scope over sends a repair for each 128 blocks in which the depot has overwritten anything. After each, the depot read the keys of all items of the scope, and synced
a survey of them to two files. So the cost of an ordinary hand-over grew with the square of the scope.

**Cause.** A repair can fill a place that the last survey found vacant, so every repair was followed by another.

**Fix.** Only one is that has changed the fingerprint of the scope's items. A tombstone does not change it, and its place may as well pass for collected.

**Test.** `only_a_repair_that_brings_something_has_its_scope_surveyed`.

**Cost.** A repair that does bring back lost rows still reads the keys of its scope, and so does one during which the scope is written to.
