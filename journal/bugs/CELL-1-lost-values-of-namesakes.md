# CELL-1: a lost update hid the value of a dropped namesake

- **Found by:** reading the code beside that of CLASH-7.
- **How it showed:** One late transaction lost two columns. The first was dropped, and the second took its name. The entry had one value.
- **Cause:** `siding.lost_updates` did not number equal names, as `siding.conflicts` does.
- **Fix:** Both use one function.
- **Test:** `--case CELL-1`.
