# SQL-15: four more buffers escape the limit

**How it showed.** Each of the four passed 2.5 GB on a node with 1 GB.

**Cause.** They grew without being counted.

**Fix.** Ranges and populated rows, also within arrays, count against the session's limit. A row that is being sent, a line of COPY TO and RAISE's
message fail with 53200 if they outgrow it.
Their longest part is left out of that count, so that any value that fits can still be sent.

**Tests.** The case of SQL-15.

**Cost.** A scan with so many keys that their ranges outgrow the session's limit now fails with 53200.
