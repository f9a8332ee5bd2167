# What a salvage lists, and when an entry goes

**Problem.** Four remainders had one cause: the list could only say "these places have no item", and a salvage dared not give up a head for fear of a false entry.

| bug | a test's outcome before |
| --- | --- |
| [STORE-163](bugs/store-163-a-sync-brings-rows-whose-deletes-were-lost.md) | The trial of two damaged depots kept its heads, so a delete that both had lost never came. |
| [STORE-20](bugs/store-20-mending-copied-a-salvaged-peers-holes.md) | An entry stayed for good if one of its writes was overwritten or collected, or if a head was lost with no copy. |
| [STORE-64](bugs/store-64-lost-rows-passed-for-collected.md) | With two tables and both notes lost, a collected row came back from an offline node, and nothing was listed. |
| [STORE-70](bugs/store-70-replaced-files-brought-old-values-back.md) | With one table and both lists lost, the rows were wrong, and nothing was listed. |

The known issues had called the last two listed losses. Losing each pair of tables in turn showed that they were silent.

**The rule.** A salvage covers only what it can prove, and lists every place that it cannot rule out. A place is missing until it has an item, or is covered and no hole, or another salvage says that it has given it a new place (`repair/losses.rs`).
Doubt is then cheap, since the first sound peer ends it.

- A trial is a salvage like any other. Its own way with heads, and `LostHeads`, are deleted.
- A salvage that takes a lane back names the old places that it stands for (`repair/reannounced.rs`). That is in the scope itself, so no stolen tablet can silence another scope's entries beforehand.
- A node that hears of a hole whose place it had covered, and has no item at, closes it. Before, it did so only inside a horizon.
- A collected delete that no note names is a lost write. It takes lanes back, and is listed until a peer covers it.
- With no list of files, all keys are in a gap.
- An entry with over 20,000 ranges keeps one for each lane, where it used to keep none.

| option for the trial (all but the last only reasoned about) | outcome |
| --- | --- |
| The second depot takes its copy's heads back where neither could read | Heads only join. It would need a third database. |
| Salvage once more, alone, if holes are left | The copy has no earlier heads, so each such lane would go back to nothing. |
| Follow the rule, and accept a false entry | Each mutual mending that had lost a file would need `siding.dismiss`. |
| Follow the rule, and name the old places | **Chosen.** |

**Wrong guesses.** A lost head looked harmless if every row can be read, but it has the horizon, which may be the only trace of a collected delete.
And with a copy, the search for missed deletes looked enough. It says nothing of a scope that may have been given up, which is every scope once all keys are in a gap.

**Cost.** A trial that may have lost a delete or a head has the rest of those lanes sent to every tablet again, even if the other depot has them whole, and the other may wait 10 s for a newer copy.
So has any salvage with no list. Neither was timed.

**What no node can tell.** Take two folders. In one, the lost file had an update that a later one replaced. In the other, it had an update of another row, which nothing replaced. All files that are left are the same, so both salvages must list that place.
A peer that had covered it knows which it was. If there is none, the entry stays. It also stays if the peer overwrites the write after it has heard of the hole and before the repair: it then looks like a node that had its copy from the salvaged one.
And without `rows/OWN-HEADS`, a last commit that is lost with its head looks like one that was never made, so no peer's head can be known to be far enough.
