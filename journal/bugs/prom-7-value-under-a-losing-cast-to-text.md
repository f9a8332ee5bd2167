# PROM-7: a value that was written under a losing cast to text reads NULL (open)

**How it showed.** Two depots were apart. One changed an `int` column to `text` and wrote `'488'`. The other changed it to `bigint`, later, and won. The value
then read NULL on every node, and was listed as `schema`. docs/conflicts.md says that it is cast if both changes were plain casts. Seed 1001 of `record.py`. 737ac3f has it too.

**Cause.** `TypeHistory::rejoin` (`tables/src/type_history.rs`) brings the value to the winner's type with an assignment cast, and there is none from `text`.

**To try.** Use the explicit cast where there is no other, and list the row only if that fails or loses something.

**Test.** The case `value_under_losing_cast_to_text_reads_null`.
