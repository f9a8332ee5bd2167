# SQL-14: short statements double in the binder

**How it showed.** Forty nested row comparisons, 700 bytes in all, took over 2.5 GB. So did nested IN over rows, writes through stacked views, and
nested named windows.

**Cause.** Each level copied the one inside it.

**Fix.** All of them, and the expansion of views, draw on one allowance: 300,000 parts, and 32 more for each that the statement spells out. Past it
the statement fails with 54001. That also bounds the time.

**Tests.** The case of SQL-14.

**Later.** A large view could be created but not read. Each view's first use now counts as spelled out: see the case `large_view_can_be_read`.

**Cost.** A statement that copies more than the allowance is refused, though it may be harmless: a row of some hundred parts IN a list of thousands.
The case `long_list_for_a_large_row_is_refused` is expected to fail.
