# RESYNC-12: a stored total listed a peer's deletes as conflicts

- **Found by:** an independent model-run test of resync.
- **How it showed:** After `INSERT INTO totals SELECT sum(amount) FROM stock`, the session's next transaction listed 1,000 of a tablet's deletes as `schema`.
- **Cause:** The size of a copy was the most rows that its transaction wrote to any table, here to `stock` itself.
- **Fix:** The original's own rows do not count towards a traced copy in another table. Exempting aggregates was rejected, since a roll-up that is followed by a delete is a copy.
- **Test:** `stored_total_does_not_list_a_peers_plain_deletes`.
- **Cost:** None.
