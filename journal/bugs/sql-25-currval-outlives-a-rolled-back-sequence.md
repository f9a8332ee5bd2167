# SQL-25: currval outlives a rolled back sequence

**How it showed.** `currval` and `lastval` gave the value of a sequence that was rolled back, once one of that name was made again.

**Cause.** An OID comes from the name, so the new sequence had the old one's.

**Fix.** Creating a sequence forgets the session's value for its OID.

**Tests.** The script `ddl/sequence_made_again`.

**Cost.** None.
