# SEC-56: a tablet's function spelled another scope's value out by catching refusals

**How it showed.** It scanned one range of an index after another. A range with another scope's row was refused, and `EXCEPTION` caught that. One call stored
the whole value in an unscoped table.

**Cause.** Since SEC-50 a refusal depends on the rows, and it was an error like any other.

**Fix.** Once limited code has been refused a row that it scanned, none of its handlers run, so the call fails and is undone.

**Test.** The case `code_of_a_tablet_cannot_search_an_index_by_catching_refusals`.

**Cost.** Honest code that went on after such a refusal by `WHEN OTHERS` now fails with it. What is left is in SEC-61.

**Since then** [only a full depot changes the schema](../schema-rights.md). That closes what was left, and the sandbox and its cases are gone.
