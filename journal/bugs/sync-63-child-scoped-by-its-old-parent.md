# SYNC-63: a child that changed its parent before the scope rule stays with the old one

**How it showed.** An offline tablet gave a note to a defect of region 1, while a depot gave both tables their scopes. The note stayed in its old defect's region. Its crew
did not see it, and the depot listed it as `foreign_key` although its parent was there. Nothing is lost, and `siding.dismiss` moves it. Random migrations on five nodes found it.

**Cause.** The tablet knew of no rule, so it wrote the key and no location. The child then looks like one that another scope's row is trying to draw away (`tables/src/read/heirs.rs`).

**A fix that was undone.** A key that is still in the global scope after the rule has withdrawn the row's values came too late for it, so upkeep moved such a child as it does a late row.
That passed the case, and brought two bugs:

- Upkeep's move beat a client's concurrent change of parent, and so stranded a child that had been right. A lower version for the move should mend that.
- If the parent that the tablet meant has been deleted, a stolen tablet can give its key to a row of its own, and is sent the child. The late key is in the global scope for all to read.
  Nothing signed tells the real parent from that one. This was only read in the code, and is worse than a listed row.

**Fix.** The tablet says which *row* it meant. A key with an action already came with a cell that names its parent (`tables/src/database/transaction/twins.rs`), and now any update of a foreign key does.
Upkeep moves a child to the row that was named together with its winning key, and to no other, so a row that has only taken the key gets nothing. The move has a version just above the location
that it replaces, so a client's concurrent change of parent beats it.

**Tests.** The cases `child_that_changed_parent_before_the_rule_stays_with_the_old_one`, `child_that_was_given_a_late_parent_before_the_rule_stays_with_the_old_one` and `control_child_of_a_late_key_does_not_follow_an_impostor`.

**Cost.** On a node with peers, an update of a foreign key with no action writes 20 bytes more, and looks its parent up once more.

**What was left.** The child stays, and is listed, if several rows had the key. So it does if the parent's table had scopes already, and the same statement inserted the parent, or the same transaction inserted it and then moved it.
The cell then has the parent's id from before its scope was settled. An `INSERT` and then an `UPDATE` in one transaction work. `child_that_was_given_a_repeated_key_before_the_rule_stays_with_the_old_parent`
and `child_that_was_given_a_new_scoped_parent_before_the_rule_stays_with_the_old_one` are expected to fail.
No fix was built. To compare ids without their scopes, as cascades do, looks as if it would let a stolen tablet make a row of its own scope that passes for the parent.

**How it ended.** The child is [closed](../closing.md) until the tablet's write is in, and then goes by its key. Both open cases pass, with `freeze => true`. The fix above stays for a table that goes from one rule to another.

## From one rule to another

Such rows are not closed. Six forms were reproduced: a parent from the same statement, one that moved in its transaction, a repeated key, an old parent that was renumbered, a foreign key that the tablet
did not know, and a late insert while the rule changed between two keys to one table. In each the location never came from the key, and the child was taken for one that an impostor is drawing away.

| option | verdict |
| --- | --- |
| Close these rows too | Reasoned. It makes a table read-only for a week or two, for a change that needs nobody's answer today. |
| Every location has a hash of the key that it came from | Reasoned. It is exact, but costs each child 4 bytes and each renumbering a move. A change of type alters the hash, and would then hand orphans to impostors. |
| Go by the key unless the followed row is known to have had it | Reasoned. Every stranded orphan would go to its impostor once its parent was collected. |
| **The commit names the row. Without a name, go by the key if the followed row is known never to have had it** | Chosen. |

A statement cannot know its parent's final id, or which twin a rule would choose, so the commit appends that to the note (`complete_notes`). It looks only at updates whose note is not exact.
A writer that names nothing gets what it would have got had its write come before the rule (`heir_by_late_key`). Both fail safe: without evidence the child stays and is listed.

**What is left** was only reasoned. The writer names no row, and the old parent's keys are gone: it was deleted, and collected or renumbered before. The child is then a listed orphan already, and stays one,
since it looks just like one that an impostor is drawing away. The same holds if the old parent was renumbered, and its key's type was changed with `USING` or the renumbering left no mark.

**That has no safe fix.** Take a tablet that knows no foreign key, and renumbers a parent from 2 to 1 together with its child. The parent is then deleted and collected, and a stolen tablet makes a row 1.
The depot holds just what it holds when the child was given to a real row 1. A note of the key from which the location came would not tell them apart either.
`child_stays_with_a_collected_parent_after_a_second_rule` is expected to fail. `siding.dismiss` moves the child.

## That argument proved too much

It shows that the depot cannot tell the real parent from an impostor. But that matters only if the impostor gains something, and in the open case it did not: the key had been written in the very scope where the new parent lives, and
that scope may take the child back anyway. Such a child now goes by its key (`was_keyed_beside`), and the case passes.

For a parent in a scope that the child has never been in, the argument stands. Going by whether the key's writer holds that scope does not help, since an honest writer of both scopes may have meant the renumbered parent.
It is a limit in docs/guarantees.md, with the test `child_of_a_collected_parent_enters_a_new_scope_only_when_dismissed`.
