# DRIVER-203: a replaced parent later moved without its children

- **Found by:** an independent model-run test of the clients and connectors.
- **How it showed:** A tablet showed the parent with no children for some seconds.
- **Cause:** Within one scope, a depot left the children of a key that it had given to another row to its upkeep, so they still followed the old row.
- **Fix:** A depot puts them under the new row in its commit, as a tablet does. That deletes the special case of CORE-111. Children in the global scope still wait for the upkeep.
- **Cost:** Such a commit writes the children too.
- **Test:** `cases_sync_replaced_parents.py`.
