# The values that a row leaves behind

**Problem.** A move [erases nothing](moves.md), so a scope keeps a row's last values until the row is deleted. Every later tablet is sent them ([USER-4](bugs/USER-4-a-new-tablet-gets-left-values.md)), their large values stay
([PHOTO-22](bugs/photo-22-files-of-moved-rows.md)), and moving rows to an archive scope makes tablets larger. The aim is that no such value reaches a node which lacks the row's present scope and never had it.

**Nothing is built.** All of this is from reading the code.

## What rests on those values

1. **Recovery.** If the only depot with the new scope is restored, the old scope's tablets are what brings the row back.
2. **A row that stays after all.** An offline tablet's later change of parent beats the move, and writes no values. Its mates show the row from what they have.
3. **Returns.** Forwarding copies only what the old fragment lacks, and of two dots of one write the author's is kept. So no node can announce such a value again.
4. **Clearances.** A node with both scopes vouches that it has forwarded every late write ([borders](borders.md)). Without the values it would vouch falsely, and tear a transaction.
5. **Ended edits.** An edit that a head covers and its scope lacks is taken to have been ended (`gc/leftovers.rs`, `mere_copies`). Its copies are then erased, unlisted.

## Options

| option | verdict |
| --- | --- |
| The move erases them | It breaks all five. The withdrawals of 0.3.0 did this for one scope, and bred six bugs. |
| The sender leaves them out for a peer that lacks the present scope | It alone meets the aim, and keeps 1 while an old tablet is left. But the receiver's heads then cover cells that it lacks, so it can pass a restored depot a row without values while fingerprints agree. It breaks 2 to 4. Mates, relays, cuts, parcels, repair and seeds would each need the filter, and a mate cannot tell a left value from a late write that it must carry. |
| Encrypt them under a key that lives in the new scope | It breaks 1 and 2, and frees nothing. |
| Give the row a new id, and delete the old | Deletes erase every fragment already. But each move would need a roll call, or tear late transactions. |
| **Void them by dot, once the move is settled and safe** | The one that looks sound. It meets the aim only after that wait. |

## Voiding

A full depot writes a cell in the old fragment with a position for each writer. Every node drops that fragment's values at those dots, as it drops old marks. No version changes, and a return finds nothing in its way, so forwarding copies the row at new dots (3).

- It waits until the move is safe (1), and for a GC epoch in both scopes (2 and 4). With one depot that is the next backup, and with crews away it is a week or two.
- A move back must void and announce the values by itself, since it can race with the depot's cell. Each voider needs a column of its own, so that the cells unite.
- A restored node can still win the row for the old scope. The row must then be hidden, and its batch held, until a depot has forwarded the values.
- Rule 5 must leave voided dots out.
- The collector needs a list of such fragments, beside that of tombstones.

It changes the merge, so it has to be a feature, and it belongs in the simulation first. It removes values from every node, and so was not to be built in a hurry.

No design keeps a *late* write of such a row from the old scope's newcomers. Its author's mates carry it to the depot, and cannot know who else should have it.
