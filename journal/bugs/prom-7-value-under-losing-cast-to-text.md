# PROM-7: a value that was written under a losing cast to text read NULL

**How it showed.** One depot cast a column to `text` and wrote '488'. Another's cast to `bigint` won. The value read NULL and was listed.

**Cause.** It was brought over by an assignment cast, and there is none from text to a number.

**Fix.** Text is cast explicitly to any type that is no string. Text that is not of that type is still listed.

**Test.** `value_under_losing_cast_to_text_reads_null`. It cost nothing.
