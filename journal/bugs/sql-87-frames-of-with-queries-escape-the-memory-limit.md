# SQL-87: the frames of queries of WITH escaped the memory limit

**How it showed.** 400 materialized queries over a table of 1,000 columns, in a statement of 30 kB, took gigabytes where a statement may have 160 MB.

**Cause.** Each has a frame with all slots of the plan. A subquery's frame was counted, but not these.

**Fix.** The frame is counted, and freed when the query's rows end.

**Test.** The case `frames_of_with_queries_escape_the_memory_limit`.

**Cost.** A statement that leaves hundreds of such queries half read can fail with 53200.
