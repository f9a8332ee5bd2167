# LEFT-2: the inserts of a settled refusal passed for collected

**Found by** reading, in a model-run review of the journal.

**How it showed.** A strict node had refused more than 32 transactions of which a peer had copies. If one of the later ones was settled after the node's later rows had been collected, the fleet dropped its inserts.

**Cause.** A head named only the first 32 refusals of a run. KNOWN-6's fix had stopped the head's own time at the next, but not that of its horizon.

**Fix.** After 32 the node goes on with new writers, as when its clock is set back. So each head names all the refusals of its own writer, and the stop is gone.
To stop the horizon's time too was simpler. But a settled copy of any later, committed insert would then have brought a collected row back.

**Test.** `refused_inserts_can_be_settled_after_a_collection_however_many_they_are`.

**Cost.** For each 32 such refusals, a local record of about 40 bytes. If a commit lies between them, also a head of about 400 bytes in each scope that it writes.
