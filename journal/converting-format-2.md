# Converting the data of 0.1.0

## The problem

Later formats keep their documents through an upgrade. Those of 0.1.0 cannot: row ids have no birthmark, times have eras, moves are unsigned, and the
signed cells of members and columns have other layouts. Nodes convert alone and weeks apart, must agree afterwards, and cannot sign for each other.

## The designs

These were worked through on paper, and at first none was built, since a wrong one-way conversion strands data where a refusal leaves it usable.

| design | what it still lacks |
| --- | --- |
| Give every row an id of the global scope, so that no move needs a proof | Any tablet could then claim any old row whose id it can guess, and one row that has moved in gives away its whole series. 0.1.0 itself was safer. |
| One depot signs all anew, and the others mend from it | A tablet that carries a mate's undelivered move or membership cell cannot sign for it. If the mate is gone, the tablet's own work waits behind that for good. Signers also mean something, in `lapse.rs` and `succession.rs`. |
| Every node translates alike, and old signatures are checked by translating back | It is no module apart. It needs lasting code in `verified_signer`, `is_authentic`, the decoding of columns and the check of moves, which must take an unsigned link from a sender that could have signed it. Depots must then sign those links anew, or no mate can pass a moved row on. |

We built the third. Cells keep their dots, so unsent work needs no special path, and the first sync sends only what it would have sent anyway.
Its hole, that depots would have to sign every old move anew, turned out to be avoidable.

| what differs | what was chosen | what was not, and why |
| --- | --- | --- |
| Unsigned moves | Old ids are marked, and for those a link in the fragment that the row left is the proof. It is 0.1.0's own rule, judged from the document alone, so sync did not change. | A made-up signed link: every receiver would have had to take it from any tablet. |
| Signed cells | Values stay, and only the column and the time are translated. A signature is checked by taking those two back. | Translating values: `crdt` would have had to know members and columns to undo it. |
| A parent's id | The birthmark is looked up only if the parent has a fragment where the cell is. Otherwise it is zero, which loses a tie. | Guessing the cell's own scope: a wrong guess wins half of the ties, and gives the child a parent that does not exist. |
| A delete's digests | Traced to the versions that the erased cells still have. We had wrongly believed those to be gone. | Leaving them: a value that a depot had converted meanwhile would be listed as lost to the delete. |
| Sequences | Every node starts above the keys that it knows, with an eighth of the range as a margin, and the founder signs its start as a floor. | Only passing over held keys: today's lanes reach the old ones after about 36,000 values, and a tablet holds none of the other regions' keys. |
| A held batch | The upgrade refuses, and names the file. | Converting it needs 0.1.0's whole chunk decoder. |

## What was found on the way

- A certificate has a slot, and `Slot` gained a variant in the middle in 0.2.0. The bytes of an old wished slot with no scopes decode today as a
  territory with *every* scope, under a good signature. Such an offer is now never authentic. A comparison of all serde types found this; we had
  believed certificates to be unchanged.
- The saved fleet of nine nodes passed at the first run, but for `_row_id` and a view that 0.1.0 lacked. So we saved a second fleet with random moves,
  eras and changes of type, and that found two bugs. A tablet undid an old drag while it converted, and was then in doubt until it met a depot. And a scan's
  shortcut skipped the rounding of a column that 0.1.0 had narrowed, once today's release had widened it again.
- We then ran 0.1.0's own SQL test scripts on a lone node, and compared its dump, rows and sequences before and after. That found the two worst bugs,
  which no saved fleet showed. A lone node that changes a scope rule forgets its rows' links, so those rows were unproven and **vanished**. The converter
  now reviews each row and stops if any cell would be hidden. And seats are derived otherwise today, so no node found its old count and the founder
  was not known as such. The fleets passed because they checked only that no value came twice.
- Those same rows have no root, so one that later moved back to the scope of its insert was taken for collected. The move now writes a root again.
- Of six more random fleets, five came to exactly 0.1.0's answers. In the sixth, an update that had lost to a delete was listed on another tablet. The
  depots and all rows agreed. A deleted child stays where it is, so its scope depends on whether the delete or the parent's move reaches the
  depot first. With the nodes brought back in a fixed order, 0.1.0 and today's release list it on the same tablet, and in the reverse order on the other.
- 0.1.0 has plain X25519 where later releases mix in the fleet's secret, so the two never reach the greeting and cannot name each other's version.
  Offering the old exchange would show a node's key to strangers.

## Rows with a forgotten root

A second model ran random fleets against a model in which the last write wins. Five nodes moved, edited and deleted rows apart, changed scopes and
rules, and were upgraded with unsent work. Then they went on, and two more enrolled. In half of the fleets a lone node had set or changed the rule after
the inserts, and so had forgotten the rows' first fragments. Only such fleets lost anything, and 0.1.0 loses their rows too.

| what was lost | why | now |
| --- | --- | --- |
| Whole tables, on every node (UPGRADE-21). It took only a load, a scope rule, an upgrade, one collected unscoped row and a new tablet: 0 of 18 rows were left. | A node that gets a copy of a root, from behind the horizon of the first scope, concludes that the real root was collected, and tells all others. | It does not conclude that of an old row with no link to its first scope. 0.1.0 wrote that link at each move, and removed it only when it forgot the root. |
| A late edit (UPGRADE-22) | A tablet that wrote the root again linked it only to the scopes that it knew, and that made the other fragments unproven. | Such a root is no start for the proof. |
| A row that had moved back to its first scope just before the upgrade | 0.1.0 wrote the root again under its real author, whose horizon had passed it. | The converter takes the author away, as today's moves do. |

The first fix has a price. An old row that today's release moves has no such link either. If it was collected meanwhile,
the row can [come back](bugs/left-6-a-late-move-revives-a-row-of-0.1.0.md). We preferred it to writing roots anew in the conversion, which would
put a stub of each such row on every tablet. Rows that 0.1.0 has already taken for collected stay deleted.

After the fixes 14 fleets of 14 agreed with the model. Some list more orphans than 0.1.0 did, and each of those does lack its parent.
Eighteen kinds of sequence gave no value twice among seven nodes, three of which went on with 0.1.0 while new tablets enrolled.
An old copy of a tablet that updated and moved collected rows gave 0.1.0's answers, whether it came back before or after the upgrade.

## Time and room

A lone node with 4M rows of `siding-lab load`, written by each release and upgraded once with `--cache-mb 256`. The folder was in tmpfs, on three cores
of a machine at a load of about 190, and the build was an incremental one.

| from | until the first login | CPU | folder | most extra room | most memory |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 23.7 s | 37 s | 469 MiB | 706 MiB | 167 MiB |
| 0.2.0 | 14.5 s | 18 s | 388 MiB | 164 MiB | 261 MiB |
| 0.3.0 | 12.2 s | 16 s | 390 MiB | 164 MiB | 272 MiB |

After a conversion every row is checked for conflicts again, so a query of `siding.conflicts` at once took 5.7 s.
