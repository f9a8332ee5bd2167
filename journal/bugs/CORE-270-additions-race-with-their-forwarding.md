# CORE-270: additions raced with their forwarding

- **Found by:** an independent model-run test of the fix of LIMIT-12, which caused it.
- **How it showed:** A total came out short, and entries showed additions that had been counted.
- **Cause:** By reading, a session that had read the row before the forwarding replaced the forwarded tally. And a depot ended an entry only if the row still had that very cell.
- **Fix:** The forwarding locks the table's writers out, and a depot goes by the sign's version. If a session has written the row first, or the lock takes over half a second, the writes stay listed and are not applied. The case now accepts that.
- **Second cause:** An entry still showed a running total of which all but one had been counted, in five runs of five. A commit that was checked before the move arrived had landed on the old id after it, and so was not in the merge's note.
- **Second fix:** The lock has waited for that commit, so the forwarding also takes the node's later updates from the old id. It takes no delete from there, since that is also how an entry is dismissed. A delete that lands so late stays listed.
- **Cost:** A short lock.
- **Test:** `--case CORE-270`. The race is run by hand.
