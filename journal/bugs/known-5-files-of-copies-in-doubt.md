# KNOWN-5: the fault run took the files of a strict copy in doubt for a leak

**How it showed.** Seed 125044 failed `PhotosFreed`. A strict node had been emptied, and a peer still had its copy of one of that node's transactions.

**Cause.** A copy in `siding.in_doubt` rightly keeps its large values until it is settled. With its writer gone only an operator can do that, and the
run never did.

**Fix.** Before it waits for files to be freed, the run discards those copies whose writer's key is on no node any more, with `siding.settle(id,
false)`. The checker is unchanged and excuses nothing new: the files of a discarded copy must go, and so must those of a copy whose writer lives.

**Tests.** The fault run.

**Cost, and what is left.** None.
