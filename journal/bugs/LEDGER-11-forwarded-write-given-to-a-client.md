# LEDGER-11: the history gave a tablet's write to a depot's client

- **Found by:** an independent model-run check of clients' records.
- **How it showed:** Some of a tablet's updates of moving rows had `written_by = 'depot'`.
- **Cause:** Any cell that a client's commit had placed counted as that client's, also a copy that followed its row.
- **Fix:** Only erasures and conversions go by who placed them.
- **Test:** `history_does_not_give_a_forwarded_write_to_a_depots_client`.
- **Cost:** None.
