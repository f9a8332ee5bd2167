# SQL-27: msk in summer

**How it showed.** `'2010-07-01 12:00 MSK'` was an hour early. It came out of reading the regression files' differences.

**Cause.** The abbreviation stood for the zone Europe/Moscow, summer time included.

**Fix.** It has rules of its own.

**Later.** A local time in the hour that Moscow skipped in March 2011 was read an hour late: it now has the offset from after the change, as in PostgreSQL.
The first fix had also taken the summers from `date_trunc(..., 'MSK')`, where PostgreSQL has them.

**Tests.** The scripts `types/moscow_time` and `types/moscow_changes_its_clocks`, and the case `msk_in_the_hour_that_moscow_skipped`.

**Cost.** None.
