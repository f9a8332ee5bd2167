# Safety when scopes change

**Problem.** [The rule for letting go of a copy](letting-go-of-a-copy.md) was asked at four acts. A model-run check found two more after which a restored head office showed a safe row nowhere:
a depot is given other scopes ([BUFFER-4](bugs/buffer-4-a-depot-gives-up-the-second-copy.md)), and a row is ([BUFFER-5](bugs/buffer-5-a-row-that-changes-scope-is-no-longer-safe.md)).

## A depot loses a scope

**A depot deletes a scope only once its work there is safe on the others.** The hand-over runs as before. The drop then waits for `Safety`, and the scope is hidden while the answer is no.
A hidden scope is still sent to any holder that lacks it, and the right to send it lapses only after the drop. No message is new. The other options were only reasoned about.

| option | verdict |
| --- | --- |
| Refuse `set_scopes`, as a revocation is refused | Writes go on between the check and the drop. Placement takes scopes away with no call, and an absent depot could not be reassigned. |
| Go on showing the scope until it is safe | Peers send nothing more of it. Its rows would be stale until the next backup, and transactions across scopes held back. |
| Put the whole hand-over off | The hand-over is also what passes held batches on, and repairs the successor. The backup should come after both. |
| Count the peers that have taken it over | It saves a round trip. But a depot that is about to be revoked takes scopes over, whereas it vouches for nothing. |
| **Ask at the drop** | Chosen (`sync/src/reconcile/takeovers.rs`, `net/src/fleet/shedding.rs`). |

- A hidden scope that was given back used to be dropped and fetched anew. That is the same loss for a moment, so a depot now catches its copy up.
- A node that holds everything can hide nothing. A narrowed full depot therefore first comes to hold just the scopes that it has, by a drop that takes no row.
- A takeover keeps a snapshot, and may now stand for a day. It moves to the newest one while the scopes' heads are the same.
- The claim names no attachments. [Custody](custody-follows-the-file.md) already keeps those through a drop until they are safe.

**Costs.** Where one holder remains, the space is freed only after its next backup, and hiding rewrites the rows once more. Until then the depot asks every 5 s,
and its old rights do not lapse. Three tests of lapses showed that, and now record a backup first.

## A row changes scope

**Our wrong guess** was that the old scope's depots must be made to keep the row. They do already: a move [erases nothing](left-values.md). On 0.6.0, the restored head office names the held batch and the call that ends the wait.
After `siding.release` both depots show the row as it was before the move, with its attachment, its child and that one's large value. Only the move is lost, which was never safe, and it is listed as `incomplete`.
A child whose new parent was lost is shown on the head office and listed as `foreign_key`. It goes back to its old scope when that is dismissed.

**The wait cannot go in general.** The move's new half may be on a tablet of the new scope that is offline, or nowhere. The restored depot has the same disk and the same held batch in both histories.
In the first it must not show half of the transaction, and in the second it must, or wait for ever. Nor can it always show the row as it was, since the lost lane may have overwritten values in the old scope.
The same wait follows any lost transaction that wrote the row and another scope. `cases_safety_scopes.py` has both histories.

**That proof does not cover a scope which no other member holds.** That case stays open, as a stall. Two ways were read through, and neither was built:

- Let the row's earlier lanes overtake a move's old half (`lane_ties.rs`). That helps only if the mover's lane has nothing else of the row.
- Let a depot release its own lost positions once every holder has synced. It would then show half a transaction with no operator's word.

Whatever comes to void left values must wait until the move is safe. `any_node_is_lost_just_after_depots_and_rows_change_scopes` draws both acts.

## Runs

Of the seeds 2 to 17 of that case, all passed. 0.6.0 lost six rows in one of the seeds 2 to 11: the head office must be the victim, and have no later backup.

Two older cases changed their result, because their depot now hid a scope that they needed it to drop. The expected failure of CORE-455 passed. In the other, placement gave the hidden scope back when
its other holder stopped. Those cases, and others that are about a drop, now back the remaining holder up first.

## A second reading of BUFFER-5

A model that wrote none of this tried to make the old scope give the row up before the release, and could not. Each time the row came back with its attachment.

- **Its period ages.** The regional depot was limited to no extra weeks, and 15 weeks passed with backups. It kept the period, since the head office had not applied the held batch.
- **Its depot is replaced after the move.** The successor had not fetched the moved row's attachment. The old depot passed that on before it dropped the scope.
- **Its depot is revoked after the move.** The call was refused for that attachment.
