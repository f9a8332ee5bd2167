# SQL-85: a domain was checked between the assignments to its parts

**How it showed.** `SET span.low = 5, span.high = 6` failed with 23514 if the domain demands `low < high` and `high` was 2. So did two elements of an array.

**Cause.** Each assignment cast its result to the domain.

**Fix.** The next assignment starts from the value under that cast.

**Test.** The script `types/parts_of_a_domain`.

**Cost.** None.
