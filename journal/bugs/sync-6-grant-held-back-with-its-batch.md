# SYNC-6: the grant of a scope waited inside the batch that needed it

**How it showed.** A depot was restored to before it gave a tablet a second scope. It held the tablet's batch back for rows of that scope, and did not let the tablet send them.

**Cause.** Only the node's own rights were foreseen from held batches.

**Fix.** The senders' rights to write are foreseen too, from the same signed records. What they may read was left until those are applied, which was [SYNC-112](sync-112-hubs-grant-held-back-on-its-tablet.md).

**Test.** The case `grant_is_held_back_with_its_batch`.

**Cost.** While a held batch has changes to the membership, each judgement looks its senders up.
