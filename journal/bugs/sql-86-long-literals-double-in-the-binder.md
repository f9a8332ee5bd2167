# SQL-86: a long literal was copied thousands of times

**How it showed.** A view with a literal of 2 MB, under views that each read the one before twice, took gigabytes. Since SQL-78, so did such queries of WITH
that are NOT MATERIALIZED.

**Cause.** SQL-14's allowance counted a literal as one part, whatever its length.

**Fix.** When it is bound again, every 64 bytes of it count as a part.

**Test.** The case `long_literals_double_in_the_binder`.

**Cost.** A statement that copies more than about 60 MB of literals from views fails with 54001.
