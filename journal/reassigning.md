# Moving a tablet to another region

**The problem.** A model-run trial as a buyer moved a tablet with `set_scopes` on a poor link. Its old region vanished after 4 s, and the link was cut with 1% of the new one
downloaded. It then said that there were no open defects, and its status said "ready" (USER-1). Handing a scope over takes a few round trips, and a first copy takes minutes.

## Options

| Option | Verdict |
| --- | --- |
| Make it two changes of the membership: give the new scope, and take the old one when the tablet reports. | Rejected. The tablet would be sent its old region for as long as it withheld that report, so `set_scopes` would no longer take anything away. |
| Only warn. | An application's query does not read the status. The warning is there too, for a scope that is given and not yet fetched. |
| Put the hand-over off, and hide the old scope as before when a batch is held back. | Passes the reported case, whose depot is idle. In a live region nearly every batch depends on later work in the old scope, so the tablet is empty as early as before. |
| The same, but hide only once the new copy is staged. | The tablet is empty for as long as the merge takes. And "staged" does not mean that it can be applied. |
| **Judge the new copy as if the old scopes were hidden, and hide them in its merge.** | Chosen. No snapshot has neither, and none shows a transaction in part. |

A merge could already show a hidden scope again, so hiding one looked like its plain reverse. That guess was wrong. The simulation's seed 15508 showed a row without the tablet's own write: the row had moved from the old scope to the new,
and the records of moves took a node that shows two scopes "before or after" a change to have forwarded between them. Such a merge now vouches for nothing, and is called off if that leaves a doubt.
0.6.0 then hid the old scopes first, which left the tablet empty until a depot had answered ([SIGNAL-1](bugs/signal-1-a-reassigned-tablet-shows-no-scope.md)).
Now the tablet writes the records of that hiding at once, while it still shows the scopes, and the copy waits for the depot's clearance as any batch does. Its clients can no longer write there, so the records stay true.
A depot of 0.6.0 reads them as before.

## What else it took

- The batch that has the change of scopes is usually held back itself. A tablet already gave up rights by such a batch, but gained none, so it would never have asked for the new scope. It now asks. That gives it nothing, since its peer decides.
- At a start, batches for scopes that the node has no right to were thrown away before the held batches had been read. That would have begun the download again at each restart. The first judgement now only reads.
- A disk with no room for both regions must not leave the tablet stuck. After a batch has not fitted, the old scopes go first. A node that waits for room hands nothing over, so that wait is ended too.
- A salvage brings lost scopes back older than the rest, so those go out of sight at once, as before.

**The price.** While the new scope cannot be had, batches that depend on the old one stay held, also those for scopes that the tablet keeps.

## Two faults nearby

- **P6-7.** A tablet drops no scope until a depot keeps its stranded batch, which only a holder of that batch's scope can say. It looked for holders of its own, hidden and stored scopes, but not of that one. An independent test traced CORE-456 to this.
- **USER-2.** Only full depots told each other whom they had seen. Regional depots now tell the full ones, and tell each other only while they reach none, so the cost does not grow with their number.

**Tests.** `--case sync_changing_regions` and `--case regional_sightings`.
