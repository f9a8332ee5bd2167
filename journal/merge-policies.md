# Sums, groups, duplicates and local tables

## The problem

Three real applications were wrong after one offline round. Stock of 100 less 30 and 20 became 80, one queued job ran on every node, and settings that each crew had made on first use could no longer be saved.
The merge is the hottest code that we have, and a table with no policy was not to pay for any of this. So none of the four changes the join.

## A sum is a base and some tallies

Each author keeps its running total in a cell beside the column's. Those cells are rivals that no other author ends, so they merge, move and are collected as lost updates already were.
An addition that arrives twice is the same cell, and a sum grows with its authors and not with its updates. A node is a new author at each start, so a clone or a restored node cannot overwrite what it has forgotten.
A write that sets the column stores the total that it saw, and additions that it had not seen count on top.

These were only reasoned about:

| | Why not |
| --- | --- |
| A column id for each author, by a hash | Two authors can collide, and then an addition is lost unlisted. |
| The total cached in the document | It puts SQL's arithmetic into every merge. |
| The whole vector in one cell, joined by element | Each update would send every author's total. |

Our first version passed every transcript, and failed about 34 of 122 seeds of `simulation/policies.rs`. An urgent transaction sends marks that end its author's earlier edits, and those ended tallies too.
Tallies now get no marks, and 200 seeds pass with 47,660 additions.

A tally also has its latest addition, so that an undo takes back one transaction and not all that arrived with it.

A refused strict commit can still be settled by an operator. Its tally would then have the number of its author's next, and one of the two additions would vanish. So a node becomes a new author after such a refusal.

## A group is written whole

An update of one column of a `together` group writes them all, with one version that beats all that it saw. The ordinary rule then picks the same winner for each.

## Duplicates are set aside when they are read

Which row is first follows from the key's index, so nothing is written, and nodes cannot come to differ. The price is that such a table loses the short cuts that count rows or read only an index.

## Local rows are in a scope that nobody holds

A second store would have needed a commit across two logs, and a filter in sync would have had to be right in every sender. Local rows instead have no items, so no sender can find them.
To the fleet, making a table local is like dropping it, which already lists late writes.
