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

## Every type

`USING length(body)`, or a cast from `numeric` to `int`, still dropped a part of a late value unlisted.

- **Fix:** One rule replaces the comparison of texts (`schema/survival.rs`). A value survives if the result still tells what it was, which is judged along the expression. What is not shown to survive counts as lost. The migration writes such cells, so the others are late, and are listed whole. A hash is not listed, on purpose.
- **First attempt:** the migration wrote the converted value. A cast to `int` that lost a fork to one to `text` would then have rounded every row, unlisted. So where only the last cast loses, the cell keeps its value and gets a name that says it was seen (`cast_that_loses_a_fork_has_rounded_nothing`).
- **Not chosen:** a mark in a cell of its own. By the write's number it may not outlive a new row id, and by a hash of the value it would give a masked value away.
- **Tests:** `late_value_of_any_type_is_listed_whole_unless_it_survives` has 39 conversions. The random comparison with PostgreSQL now works out in SQL which late values lose a part, and demands that just those are listed whole. It found that `concat` of a float was listed needlessly, and so was a volatile default that a depot had filled in (seeds 80 and 106).
- **Cost:** A migration writes, sends and keeps in the history each value that does not survive, as an `UPDATE` would. An unknown function lists late values even if it loses nothing. If a masking `USING` loses a fork to another formula, its rows read NULL and are listed as masked, and the originals are in the history.
- **Limit:** conversions that earlier releases stored list nothing, since they did not write the rows that they saw.

A second model agreed to the changes of tests.

## Conversions of 0.4.0

We had held that their late values cannot be told from those that the migration saw. That is true only of some: a cell that was written after the migration, and does not name it, is late.

- **Fix:** Such a cell is judged as if the step had been stored today (`TypeHistory::with_earlier_cuts`), and listed whole. The mending at an upgrade leaves it alone, where it used to erase the original.
- **Cost:** A writer whose clock was ahead can have a value listed that the migration saw.
- **What is left:** A value that was written before the migration, and delivered after it, has the same bytes as one that the migration meant to cut. And an upgrade to 0.6.0 or 0.7.0 has already replaced the cut texts that it found.
- **Test:** `--case FIELD-4`, of which one is expected to fail.
