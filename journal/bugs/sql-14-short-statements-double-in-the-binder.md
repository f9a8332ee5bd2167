# SQL-14: short statements double in the binder

**How it showed.** Forty nested row comparisons, 700 bytes in all, took over 2.5 GB. So did nested IN over rows, writes through stacked views, and
nested named windows.

**Cause.** Each level copied the one inside it.

**Fix.** All of them, and the expansion of views, draw on one allowance: 300,000 parts, and 32 more for each that the statement spells out. Past it
the statement fails with 54001. That also bounds the time.

**Tests.** The case of SQL-14.

**Later.** A large view could be created but not read. Each view's first use now counts as spelled out: see the case `large_view_can_be_read`.

A row of some hundred parts IN a list of thousands was refused, since the row was copied for each item. A large row is now kept once, and compared field by
field. See the case `long_list_for_a_large_row_is_refused` and the script `queries/large_row_in_a_list`.

Keeping the row once caused SQL-71.

A view of a thousand columns could not be read two hundred times, which it could before this fix. The expressions and columns of a view that is read again
are small, and now have 700,000 parts of their own. Its queries and relations still draw on the first allowance. See the cases
`wide_view_that_is_read_often_is_refused` and `wide_views_cannot_double_without_end`.

**Cost.** A statement that copies more than the allowances is refused, though it may be harmless: one that reads such a view three hundred times, say.
A large row in a long list uses no index.
