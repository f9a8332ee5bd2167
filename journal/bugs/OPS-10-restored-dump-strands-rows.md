# OPS-10: a restored dump kept grandchildren on the depots

- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** Under a row with no scope, they were listed as orphans and reached no tablet.
- **Cause:** A lone node's commit gives the parent a new id. Asked about that id, the locator found the old row and took it for a successor, which means closed.
- **Fix:** It judges such a parent by its stored row.
- **Test:** `restored_dump_keeps_grandchildren_of_a_row_with_no_scope_on_depots`.
- **Cost:** None.
