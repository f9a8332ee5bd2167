# SCHEMA-66, SCHEMA-67, SCHEMA-68: removals still erased updates that a copy had missed

**How they showed.** In each, a tablet's update arrived after a copy, and a later DROP, TRUNCATE or DELETE erased it unlisted.

- SCHEMA-66: the copy was not noticed. It went through aggregates, as in `SELECT min(id), name ... GROUP BY name`, through the RETURNING of a WITH query, or through a loop in a DO block.
  Or a new column was filled by conditions, as in `SET grade = 1 WHERE state = 'worn'`.
- SCHEMA-67: a table was split in two. The second copy replaced the record of the first, although it had other columns.
- SCHEMA-68: the update counted as seen because the DELETE returned some other column, or because a later query filtered by the column without showing it.

**Cause.** The rules of SCHEMA-28 and SCHEMA-60 were too narrow about what a copy is, and too wide about what a client has been shown.

**Fix.** Aggregates and RETURNING pass values on. A DO block that queries a table and then writes counts like a function. A statement that fills what its session has just created
copies all that it reads. DROP TABLE goes by the oldest of its columns' copies. RETURNING excuses a DELETE only if that reads every column which was queried, and a query only shows its results.

**Tests.** The cases of these three numbers.

**Cost.** For 30 days after a summary, a DROP of its table lists the peers' writes that the summary lacks.
