# SQL-89: COPY read an end marker within a line as data

**How it showed.** In the text format `a\.b` was stored as `a.b`, where PostgreSQL fails with 22P04. `last\.` was stored as `last.`, where PostgreSQL 15 stores `last` and ends the data.

**Cause.** Only a whole line was compared with the marker.

**Fix.** The marker is sought throughout a line, and must be at its end.

**Test.** The script `session/copy_end_marker_in_a_line`.

**Cost.** One more search of each line for backslashes. As in PostgreSQL 15, lines after the marker are ignored.
