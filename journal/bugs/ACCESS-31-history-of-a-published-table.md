# ACCESS-31: the history of a `depots` table could be copied to every node once it was `down`

- **Found by:** a model's reading of the access rules.
- **How it showed:** A copy of `old_data` took rows that had been deleted before the table was published.
- **Cause:** The guard judged an entry by its table's present rule.
- **Fix:** An entry is also private if its row was not on every node.
- **Test:** `--case ACCESS-31`.
- **Cost:** To put such values back in a table whose rule has been removed, give that a mode.
