# SQL-92: grouping sets escaped the memory limit

**How it showed.** A thousand queries with a CUBE of twelve columns, in one statement of 70 kB, took gigabytes. So did one GROUPING SETS of many such cubes.

**Cause.** The sets were limited for each query alone, and those of GROUPING SETS only once all were made.

**Fix.** They draw on SQL-14's allowance, and the limit is checked after each entry.

**Test.** The case `cubes_escape_the_memory_limit`.

**Cost.** A statement with more than 300,000 grouping sets fails with 54001.
