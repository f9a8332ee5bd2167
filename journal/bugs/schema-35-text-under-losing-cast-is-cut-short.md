# SCHEMA-35: text that was written under a losing cast was cut short

**How it showed.** One depot cast a column to `text` and wrote `{abcdef}`. Another's cast to `varchar(3)[]` won. The value read `{abc}`, and nothing was listed.
The same went for `varbit(3)`.

**Cause.** The fix of PROM-7 casts such text explicitly, and an explicit cast truncates.

**Fix.** It is cast to the type without its length, and then assigned. What does not fit is listed.

**Test.** `text_under_losing_cast_is_cut_short`. It cost nothing.
