# TOOLS-5 and UPGRADE-400: an upgrade ignored the archive's verdicts

- **Found by:** a model-run reading of the code, and an independent model-run test of upgrades.
- **How it showed:** Entries that 0.4.0 had withdrawn came back on a new depot, and `siding.check()` failed on the old one.
- **Cause:** Facts replaced the cells `Upheld` and `Stale`, and nothing read those any more.
- **Fix:** A new entry says that its archivers are named. Any other is withdrawn only by the verdicts of 0.4.0, since its stubs name no archiver that a testimony could refute.
- **Test:** `dismissed_entries_come_back_with_the_upgrade`, which needs the binary of 0.4.0.
- **Cost:** One more small cell for each archived value.
