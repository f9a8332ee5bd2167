# SQL-33: a back reference to an empty group

**How it showed.** `'a' ~ '($)*\1'` and `'a' ~ '$()|^\1'` were true here, and are false in PostgreSQL.

**Cause.** It is not about the group. With back references PostgreSQL searches in rounds, and begins none at the end of the text. So it misses an empty match
there, if a candidate that failed ended one character earlier. That looks like an accident, but its regression files expect it.

**Fix.** Before it tries an empty match at the end, Siding works out whether PostgreSQL's rounds would get there.

**Tests.** The case `back_reference_to_an_empty_group_matches`, and the script `types/empty_back_references`.

**Cost.** One more pass over a text in which a pattern with back references has not matched.
