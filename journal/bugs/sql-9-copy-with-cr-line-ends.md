# SQL-9: copy with cr line ends

**How it showed.** COPY of a file whose lines end in CR reported success, and loaded nothing or one long row.

**Cause.** Only LF ended a line.

**Fix.** The first line decides between LF, CR and CRLF. Any other line break that is not quoted or escaped fails with 22P04, as in PostgreSQL.

**Tests.** The two cases of SQL-9.

**Cost.** A file that mixes LF and CRLF used to load, and is now refused, as PostgreSQL refuses it.
