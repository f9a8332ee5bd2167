# One pipeline in the store's write path

**Problem.** A model-run review of 0.5.0 found that `store/src/write` had 43 modules, of which 21 imported each other in a circle. It housed collection, history, urgent sending, delivery tracking and moves, and `Shared` had a field for each.
The review had tried cuts: the six best, taken in turn, still left a circle of 11. The merge was about to be redesigned, which nobody could have done there safely.

**Decision.** The features lie *below* the path, and know nothing of it. `write.rs` draws the steps and the points at which each is called, and `Pipeline` holds their state. `layers.txt` can now order the inside of a folder, and does so for `write`, `input`, `gc`, `moves` and `shared`.

| what made the circle | what ended it |
| --- | --- |
| `Shared` named every feature, and each took a `Shared` | `Shared` keeps only locks, writers and the snapshot. |
| `Terms` called the placer, which read `Terms` | `Placer::begin` reads them. |
| Live sets, hidden scopes and gained scopes staged their own rows | They name the rows, and `write/revisits.rs` stages them. |
| The rewriter replayed rehearsals, which ran rounds, which used the rewriter | What is replayed is a type of its own, `Derivation`. |
| The history read a commit's `Terms` | It is told the two things that it needs. |
| A `WriteSet` asked rounds for stored children | That is a read, and is in `read/children.rs`. |

| option | against it |
| --- | --- |
| A trait for features, and a list of them in the path | No two are called at the same points or with the same arguments. A reader would have to find the list to learn the order, and each row would pay for a dynamic call. |
| Features above the path, as listeners | They must write in the same atomic step, and two of them change the row. |
| Move the files only | The circle stays. |

**What changed in behaviour.** Nothing was meant to. The count of commits is prepared a few lines later, with the cuts, still under the commit lock and in the same write.
Five assertions are new: a change is made on the newest snapshot, a large one has caught up before it lands, what passes it changes no scope and collects nothing, no collection runs beside one, and no head goes back.
Speed was not measured.

**Left.** `Store` still has the features' public calls as methods, in `store/src/store`. Giving each a handle of its own changes every caller, and other work was changing those.
The placer still has the rules for the heads of moves in its own body.
