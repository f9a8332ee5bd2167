# SYNC-940: a new scope waited for rows of the scope that was put off for it

This came with the fix of [SYNC-180](sync-180-a-new-scope-waits-with-a-returned-one.md).

**How it showed.** In seed 205 of `each_addition_counts_once_and_no_group_is_mixed_in_any_kind_of_run`. A regional depot had given up scope B, after it took the unscoped half of a tablet's transaction there.
It was then given B and a new scope A. It and the full depot held each other's batches back, with every link up. Nothing was lost.

**Cause.** A node fetches a scope that comes back only once it has gained the other new ones. The batch with A was in doubt, for lack of a clearance of the tablet's writes in B. The full depot could clear
those only once it had them, and their only way to it was through the regional depot, which did not fetch B.

**Wrong guesses.** That B was hidden, and that the removal of urgent moves or a change to the choice of groups had broken it. The seed had passed before those, but the rule at fault is older.

| option | verdict |
| --- | --- |
| Stop putting a scope off once a peer waits for something in it | Reasoned. A depot's offer would have both scopes, which brings SYNC-180 back. |
| **Fetch it from tablets, to pass it on, as [SYNC-113](sync-113-hidden-scope-given-back.md) does with a hidden scope** | Chosen (`scopes_to_carry` in `sync/src/replica/wants.rs`). |

**Test.** That seed, whose events are the same up to where it stalled. There is no directed test.

**Cost.** In that state a tablet offers both scopes as one. So a node that meets only tablets may get the new scope no sooner than the one that comes back. No format changed.
