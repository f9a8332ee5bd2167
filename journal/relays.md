# Passing a crew's work on before merging it

**Problem.** In `shift-end` the slowest tablet finished 10 s after its depot, and in `week-end` 29 s after. A tablet could be sent only what
the depot had published, so its link and its cores were idle at first, and it still had a last portion to fetch and merge when the depot was
done. The depot, whose cores were the limit, also read and encoded again every row that it had just decoded.

| option | what is left of the tail | the depot encodes |
| --- | --- | --- |
| Smaller portions, with the scopes taking turns (built earlier) | the last portion's transfer and merge | each row at least once |
| Keep the chunks that arrive, and send those once they are published (only reasoned about) | the same | nothing |
| Send them early, but have the mate wait for the depot's word (only reasoned about) | the last portion's merge, which is most of it | nothing |
| **Send them early, and let the mate publish them** | nothing | nothing |

One run each of `shift-end` with 75 tablets on `poor` and tables a tenth of the size, on eleven 8-core machines, with one binary and a
switch. The run without relays was stopped before its answers were checked.

| | depot has all | slowest tablet | depot CPU | bytes down |
| --- | --- | --- | --- | --- |
| without relays | 19.4 s | 29.9 s | 193 s | 310 MB |
| with | 17.7 s | 15.3 s | 114 s | 352 MB |

## Why it needed so little

The mate ends in a state that it could have reached by syncing with the depot and then with the other tablet, which was already allowed
and simulated. The one trap was the way back. A mate that took the depot to *have* those rows would leave them out of its own next batch,
and the depot could then show that batch torn. We meant to add a new kind of condition for that, and then saw that an offer which is
trimmed to nothing is exactly such a condition ([mesh.md](mesh.md)).

## What it costs

- **More bytes**, 14% in that run. A tablet cuts its batch into small chunks so that a break loses little, and cells that a mate has
  overwritten travel too. The chunks have since grown to a full quarter of the batch.
- **A mate's later commits wait** at the depot until the rows that were relayed to it are published there. So only tablets that brought a
  large batch themselves are relayed to.
- **The mate checks invented moves without the depot's knowledge of other scopes**, as it does when tablets sync directly. So only a
  tablet's own ordinary rows are relayed.
- A relay that breaks starts again from its beginning, unless the depot has published it by then.
