# Finding conflicts without slowing a resync

**The problem.** `siding.conflicts` must be exact for a query's snapshot, equal on nodes with equal data, and cost in
proportion to the conflicts. Duplicates and orphans involve other rows, and a resync brings 300,000 rows with about
three such keys each.

**Options.**

| option | verdict |
| --- | --- |
| Scan at read time | Costs the tables. Only reasoned about. |
| Look each key up during the merge | Puts the look-ups on the resync's path, and they race with local commits while a publish is prepared. Only reasoned about. |
| Replicate conflicts as rows | Depends on who met whom first. Only reasoned about. |
| Notes during the merge, checked in the background, verified at read | Built. |

Nothing stored is trusted: it only says where to look. That made savepoints, repairs within a transaction, dropped
constraints and crashes need no code of their own.

The plan was to send every kind through notes. But CHECK, NOT NULL, lost updates and late writes show in one document,
so they became derived entries, like those of an index, and `siding.check()` covers them for free.

**Telling a late write from a seen one.** Times cannot: a tablet writes on Monday, the depot drops the column on
Wednesday, and they meet on Friday. A version vector in the drop would need an entry for each of millions of writers.
So DROP erases the cells that it saw, as a delete does. The price is that `DROP COLUMN`, `DROP TABLE` and `TRUNCATE`
write to every row: 8.5 s and 10 s for 2M rows, where PostgreSQL takes no time.

**Measured**, on a shared machine with 32 cores and a load of 30 to 70, one run each.

- A tablet's first copy of 1M rows, with one look-up for each distinct noted key: 9.1 s of the checker's CPU, and 8.3 s
  for a read of the list made at once. Walking the index while keys are neighbours: 2.05 s and 1.5 s. Afterwards a
  read takes 4 ms.
- `siding-lab return --table-scale 0.05 --conflicts --no-pinning` (400,000 changed rows against 2M, 4,032 of them in
  conflict; before the walk): 9.9 s against a link floor of 7.7 s, at 15.9 bytes a row. Listing took 0.2 s when idle, and
  4.8 s on the depot straight after the resync.

**The model test** passed at its first run, which proved nothing about the test. So the node was broken on purpose. Leaving out the
notes of lost parents, the notes of new unique keys, or the erasure in `DROP COLUMN` failed it within four seeds. Not
deriving again after `SET NOT NULL` did not, and it now runs twelve. It has since gained renames, changes of type, a view, a check
that calls a function, an index on two expressions and keys that refer to their own table. Forty further seeds found nothing.

**Bursts.** In `shift-end` the checker took two fifths of a tablet's CPU, mostly in decompressing blocks: it ran every two seconds, and
each round's children point all over the parents' index. It now waits until notes stop coming, for 30 s at most or until somebody reads
the list, and sorts 400,000 of them by the key that they probe. With 80,000 children of 400,000 parents arriving in 20 commits over 20 s,
at two tablets side by side with 16 MB of cache, its thread took 2.15 s before and 0.79 s after (one run, an unoptimised build, a busy machine).
The price is that the first read in a burst has up to 30 s of notes to go through. `shift-end` itself was not run again for this.
Checking a child only if its parent's key was ever lost here would need no look-ups, but a key can be made and changed before it arrives
(only reasoned about).

**Wrong guesses.**

- A column changed from 100 to 2 and back within one transaction was left unwritten, to save a cell. The rule says that
  each UPDATE which changes a value is a write, and a test with a concurrent update showed the difference. So did `return` with
  seed 7 against the baseline, in one cell of 400,000 rows. We took that for a race until we printed the statements that wrote the row.
- Reading casts a cell as an assignment does, which does not turn text into a number. Late rows were listed after
  `USING stock::int` although they fitted. Text is now parsed too.

**Known gap.** A foreign key with no index on the child's columns costs one scan of the child for each batch of lost
parents, as a local delete of such a parent does in PostgreSQL.

## Constraints that are not a function of the row

At first `NOT VALID` constraints and CHECKs that are not immutable were never listed. That hid ordinary rules: adding an interval
to a `timestamptz` is only stable. The options here were reasoned about, not measured.

- **NOT VALID.** Listing every row that breaks it would flood the list with just the rows that the user meant to spare. Marking
  those rows would write them all. So a row is bound if it was written after the constraint, by the versions of the two. That is a
  function of the documents, and rows of the constraint's own transaction share its version and are spared.
- **Stable CHECKs** are evaluated in UTC, each part of an AND by itself. The clock shows the time of the row's last write, which is
  in the document. That is a little after the statement's `now()`, so a part must also be false a day before and after.
- **Users' functions** cannot be run by a merge, and were left out at first. Going by their declared volatility would have missed most,
  since a function is volatile unless it says otherwise. So a merge notes the row, and the checker and the readers run the function
  in a session that refuses to bind a relation or an impure built-in. Whether it tries to is itself a function of the row.
  A function that reads tables is [judged at every read](bugs/LEFT-8-check-that-reads-a-table.md).

## Children of a parent that was replaced

A child follows the *row* that was its parent, not the key. Reading the code showed that the usual repair of an orphan, inserting
the parent again, left it following the deleted row for good. A depot now moves such a child when its suspect turns out innocent.
Our first version missed the child that arrives after the parent was replaced, since it never becomes a suspect. Its note
therefore carries four bytes of the followed row's id, which the check compares with the index entry that it reads anyway.

The model test of scopes then found that a deleted row does not follow its parent, so where *its* orphans live depends on the order
of the syncs. All nodes agree on the outcome, and dragging graves would make a move cost as much as all children there ever were,
so it stays.

## A function that never ends

A CHECK's function can loop for a merged row that no node ever had. Every read of `siding.conflicts` then hung, and so did the checker. A late row's default
could hang a merge in the same way. The options were reasoned about, and only the last was built.

- A time-out gives another list on a slower node, or on one that was paused.
- Counting the row as met, as for a function that reads tables, hides a row that nobody can update.
- **Counting steps**, at the places that already look for a cancel request, and listing the row as for any other error.

The count must be the same on every node. So a plan is not kept if working out its constants took steps, and a check has its own fixed amount of memory.
A loop around `md5(repeat(...))` has few steps and much work, so steps count for more once large values are about. Listing one row evaluates its check
up to nine times, so evaluations that ran out are remembered by a digest of their inputs.
