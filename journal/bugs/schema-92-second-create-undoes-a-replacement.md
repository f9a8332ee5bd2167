# SCHEMA-92: a second CREATE undid the replacement of a function or a view

**How it showed.** One depot created a function or a view, and replaced it. Another, out of contact, later ran only the first step. Both ended with the first definition, and nothing was listed.
A trigger that had been replaced or disabled came back in the same way.

**Cause.** The fix of [SCHEMA-6](schema-6-second-create-removes-scope.md) left these three kinds out, so their creation counted as a change, and the later change wins.

**Fix.** The exception is gone (`creation_cell` in `tables/src/schema/catalog/stored.rs`). A statement that finds no such object creates it, with or without `OR REPLACE`, and a creation loses to any change.
A function's endorsement has a cell for its creation too, and the author of code is whoever signed the cell that counts.

**Tests.** `second_create_function_undoes_a_replacement`, and the two cases after it.

**Cost.** These definitions use other cells, on disk, in backups and between peers. A depot that has never had a function cannot override another's replacement of it until they have met.
