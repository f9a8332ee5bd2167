# Q28 and Q34: answers for which PostgreSQL has none

Both were listed as possibly wrong. Neither is, since PostgreSQL cannot be asked the same question.

**Q28: `GROUP BY` a primary key that a merge has duplicated.** The rows make one group. If the query shows another column, each is its own group. One group could show only one row's values, and would add up both rows' children under it.
To fail would let a merge stop a report. `--case Q28` asserts both answers on two nodes.

**Q34: a text that is joined from two ICU collations.** PostgreSQL refuses to sort it, and Siding sorts it by its bytes, as its manual says. To refuse it would stop programs that work, and mend no answer.
`--case Q34` shows that refusal, and that six other forms sort as in PostgreSQL.
