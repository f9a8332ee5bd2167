# Values without cells

**The problem.** A generated column has no cell, and nor has a row for a column that was added with a default. Code that asked when a value was
written, or whether a row had one, looked for the column's cell and concluded from its absence. That gave CLASH-3, 12 and 13, and CELL-2.

**The rule.** A value is made of the cells of its stored inputs, and one that nobody wrote came with the row's insert (`schema/sources.rs`). Checks, foreign keys
that are `NOT VALID`, the authors of entries, fences and the validation of new constraints ask there.

**Undo** needs more, since the history has only cells. A deleted row that lacks a column's cell cannot come back exactly in two cases: the column's last rewrite
left no value for such rows, or the column had one and has been replaced.

The second needs the order of the delete and the drop. Without it, one dropped default would refuse every later undo in that table. The history has no
entry for a drop, so the time at which this depot applied the delete is compared with the time of the drop. If another depot with a slow clock
drops the column within that error of the delete, the test can miss.

**Not chosen.**

- To store generated values and defaults in the history's entries would help no entry that exists, and would cost every delete.
- To compute the old value again takes the dropped expression, and the migrations since in their order. A refusal is exact, and `undelete` still works.
- To keep the inputs of a generated primary key in a tombstone would give its entries a key. But a delete would then not erase those inputs. Such entries still have only `row_id`.

**What is left.** If a migration copies a generated column, or one that a late row's node did not know, with an `UPDATE` and then drops it, that row has NULL in the copy.
It is [listed only if its node did not know the copy either](bugs/CELL-6-a-copy-missed-a-late-rows-unwritten-value.md). The random run of twins met this once in 150 runs, and now leaves that pair of steps out.
