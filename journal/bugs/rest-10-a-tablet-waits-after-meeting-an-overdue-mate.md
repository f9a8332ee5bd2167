# REST-10: a tablet that has met an overdue mate holds back its own depot's work

**Open.**

**Found by** the seeded run of ageing, once in 50 runs, and traced by an independent model-run check.

**How it shows.** A tablet has dropped a period. A mate that has been away has a transaction in that period and in the region, and the tablet takes the region's half. When a row later
comes back from that period, the tablet holds back its depot's batch until the mate has called a depot. Nothing is lost. The mate also holds back the tablet's work.

**Cause.** The tablet cannot know that the other half did not write that row. Only a node with both can say so, and the depot lacks the half.

| Option (only reasoned about) | Verdict |
| --- | --- |
| The overdue tablet carries its undelivered rows on meeting a mate | Its heads still name the period, so the doubt is the same. |
| The tablet holds the mate's batch back instead | It keeps its depot, but then no crew whose members missed a closing shares any work offline. |
| The tablet fetches the half, and passes it to its depot without applying it | This would end it. `Wants::scopes_to_carry` does so for hidden scopes, but to be offered a scope that a node lacks is to gain it. That is a change of the protocol, and needs the simulation first. |

**Tests.** `--case REST-10`, which is expected to fail.
