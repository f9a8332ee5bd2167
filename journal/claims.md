# Late writes to a row that has a new id

**Problem.** [A row leaves the global scope under a new id](closing.md), once every member has stopped writing it. A restored or cloned node has answered and forgotten that, so it writes the old id.
The author used to repeat such writes on the successor. It could not if it lacked that scope, had changed the parent, or was still writing the table ([LIMIT-12](bugs/LIMIT-12-edit-of-a-moved-row-is-only-listed.md)),
and additions were then listed several times ([CORE-454](bugs/core-454-additions-are-listed-in-several-totals.md)).

| option | verdict |
| --- | --- |
| Always list such writes, and never apply them | A model-run study's proposal, since it deletes the mechanism. But a confirmed write would not count. |
| A depot forwards whatever it finds under the old id | Reasoned. Cells are not signed, and repair takes a cell at any old dot. So altered software on any tablet could edit and fetch every such row, which new ids were made to end. |
| The author sends the cells again, in a signed parcel | Reasoned. They would bypass sync's checks of times and rights. |
| **The author signs the cells' hashes, and a full depot forwards the cells that it has** | Chosen (`moving/claims.rs`, `moving/forwarding.rs`). |

Marks and deletes have since gone by [an account](accounts.md) instead.

The cells keep their versions and edits, so two depots that forward one make the same write, and it does not matter whether the mover has meanwhile taken it to the depots' scope.
The author's table lock, its search for commits that had raced with the merge, and its own rules for deletes are gone.

**Two series of one run.** A run numbers its edits of a row from 1. Its forwarded tally 1..5 would end the tally 1..1 that it has since begun on the successor.

| option | verdict |
| --- | --- |
| The depot renames the forwarded edits' author | Reasoned. The move may have copied the start of that series, and the receipt of a set names tallies by author. |
| Edits in the global scope always have another author | Reasoned. Every fleet would pay for it, and lanes there could no longer [pass a half](lane-ties.md). |
| **A run that has been overtaken edits that table's scoped rows under another author** | Chosen (`derive/overtaken.rs`). The merge says so before it shows any successor. |

**The author's copy stays until the write is safe.** If the author lacks the new scope, the forwarded write is on one depot alone. So the old row and the claim are kept until two depots have it, or one and its backup. A restored depot gets both again, and forwards anew.
The price is that the entry outlasts the forwarding, until the next backup if there is one depot.

## What stays listed, and why

- **A change of scope by a node that lacks the row's.** A thief who has kept a copy of a folder does just what a restored tablet does, with unaltered software. If that were applied, `UPDATE ... SET region = mine` would send it every row that was ever on all nodes.
- **A write that nobody claims,** because its author was lost first. It has the same bytes as one that altered software has made up.
- **A write by a revoked node,** or by one that joined after the move and lacks the scope.

The first argument also says what this fix costs. A stolen tablet that was a member before the move can now edit or delete those rows, though not read or fetch them. It could always do so to a row that had once been in its scope.
To refuse it is to refuse the restored tablet.

## Wrong guesses

- **Every node claims its own cells of such a row.** The move's delete leaves marks for the edits that live on in the successor. When a late write came, the mover claimed those marks, and they ended a tally there: 98 of a sum were lost.
  No directed case showed it, and the first seed of the random one did. Marks are now claimed only from the row as it was before the move.
- **`was_seen_by_delete` tells what a forwarded delete has seen.** It takes a cell at its author's own dot for unseen, and the mover is often that author.
- **The mover will take such an old row away once it is safe.** It takes only closed rows, and a row with a NULL scope is open. So the entries stayed for good, in 8 of the first 25 seeds. The claim itself now waits.

## Runs

Seeds 1 to 41 of `random_late_writes_are_applied_once` passed, and CORE-454's case as many times.
