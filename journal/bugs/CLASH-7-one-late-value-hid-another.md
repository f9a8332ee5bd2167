# CLASH-7: one late value hid another of the same column

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** Two tablets wrote a column, before and after a rewrite of it. After a delete, a drop or another change of type, the entry had only the later value.
- **Cause:** A rewrite gives a column a new cell. The two values never met, so neither was a lost update, and the entry showed one value for each column.
- **Fix:** An entry shows each cell that somebody wrote, the older as `name (2)`. Only defaults and erased keys give way. The values were still stored, so existing entries gain them.
- **Test:** `--case CLASH-7`.
