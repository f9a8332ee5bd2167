# A delete ends only what it saw

**Problem.** A late value must stay listed when its row is deleted, unless the deleter saw it. Two shortcuts took a delete to have seen more than it had.

- **By time** ([SCHEMA-500](bugs/SCHEMA-500-a-later-write-hides-a-late-one.md)). A late update in a rewritten column's old cell counted as overwritten if the delete had seen a later write in the new cell.
- **By transaction** ([CORE-404](bugs/CORE-404-a-scope-rule-ended-an-entry.md)). A delete has a digest of each transaction that it saw. A late insert's value in a dropped column has the version of the row's other values.
  While the author's own cell is the row's, no digest is asked. A move's copy of it passed for seen.

## Time

Time now ends no cell that has an edit, since an edit says itself when it has been replaced. An insert's cell still goes by time, because whoever writes a row has seen its insert.
A model-run study had tried three other fixes first. Each passed the case and failed seed 43 of `siding-lab migrations`.

## Transactions

| option | verdict |
| --- | --- |
| Leave the transaction's digest out | The first fix, for rows that go to the depots. A concurrent move's copies of the other values are then listed. |
| A digest for each cell, always | Reasoned. It needs no caller's help, but every tombstone grows by 4 bytes for each column. |
| A digest for each seen cell of a transaction that was seen in part | Reasoned. A concurrent rewrite puts a seen value in another cell, which would be listed. |
| Go by the delete's erasures alone | Reasoned. They can be collected, or lost with a depot, while a copy of the delete lives on. |
| **The transaction's digest, and one more for each cell that is spared** | Chosen (`crdt/src/document/seen.rs`). |

The list keeps its layout, so stored deletes read as before, and the merge rule is unchanged. Only a delete that spares a value pays, with 4 bytes. Four places had read the list by themselves, and now all ask `SeenWrites`.
An entry that an earlier release has ended does not come back.

## Runs

Seeds 1 to 120 of `siding-lab migrations` passed, with 6,875 writes kept and 2,331 values listed. So did seeds 1 to 25 of `random_moves_and_deletes_end_only_the_values_that_showed`.
