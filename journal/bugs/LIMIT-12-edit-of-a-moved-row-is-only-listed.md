# LIMIT-12: a restored node's edit of a row that has got its first scope is only listed

- **Found by:** a model-run reading of the manual's limits.
- **How it showed:** A restored tablet's insert shows, while the update and the delete of the same transaction are listed.
- **Cause:** The node had answered the roll call and has forgotten that, so it writes under the row's old id.
- **Fix:** None, and none was built. A depot could copy the late cells to the successor. But every tablet can write the old id, and cells are not signed, so a stolen one might then edit or delete any such row. [Closing](../closing.md) was made to end that. It seems to need signed cells, or a depot that records what it had from the author directly.
- **Cost:** None.
- **Test:** `restored_tablets_transaction_is_half_applied_after_a_first_rule` is expected to fail.
