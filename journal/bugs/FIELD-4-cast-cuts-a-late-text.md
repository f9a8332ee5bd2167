# FIELD-4: a change of type cut a late text short

- **Found by:** an independent model-run test of field use.
- **How it showed:** After `USING body::varchar(11)`, an offline "safe to run: NO, the rail is broken" read "safe to run", and nothing showed the rest.
- **Cause:** The explicit cast was replayed on late values, and only an error lists a value.
- **Fix:** The stored conversion has casts that fail where they would cut, so the value is listed whole. The rows that the migration sees are cut as asked, and written.
- **Test:** `late_text_that_a_cast_cuts_short_can_still_be_read`.
- **Cost:** Each row that is cut is sent to the peers.
- **Left open:** a conversion that 0.4.0 stored still cuts, since the rows that it meant to cut were never written and cannot be told from late ones.
- **Changed test:** the random comparison with PostgreSQL demanded the cut text. It now demands that such a late text is listed whole, with the same seeds.

## Functions

`USING left(body, 11)` still cut a late text, unlisted.

- **Fix:** A conversion from text to text compares the values. If the result lacks a part of the text, apart from blanks and case, the row is listed with the whole. The migration writes such values where it sees them, so only late ones are listed. They read as converted, which the manual promises for a `USING`.
- **Not chosen:** a list of functions that cut, which `regexp_replace` or a `CASE` would pass. To list each late value of every `USING` would make the migration write all rows, which [failed twice](access-3-originals-of-hashed-values-were-sent.md).
- **Test:** `late_text_that_a_function_cuts_stays_listed_until_it_is_dismissed`.
- **Cost:** Each value that is cut, and each large one, is sent to the peers. A late large text is listed without being compared. If two depots cut differently in a fork, the loser's cut values read NULL and are listed.
- **Left open:** a `USING` from or to another type, such as `length(body)`, has no such comparison: `late_text_that_a_function_turns_into_a_number_can_still_be_read`. A hash is not listed, on purpose.
