# SQL-83: averages of long numbers escaped the memory limit

**How it showed.** `avg` of numbers with 9,000 digits, in many groups, took over 1.1 GB where a statement may have 160 MB.

**Cause.** SQL-4's fix asks each accumulator for its size, and those of `avg`, the variances and the hypothetical ranks gave a constant.

**Fix.** They count what they keep.

**Test.** The case `averages_of_long_numbers_escape_the_memory_limit`.

**Cost.** None.
