# SQL-27: msk in summer

**How it showed.** `'2010-07-01 12:00 MSK'` was an hour early. It came out of reading the regression files' differences.

**Cause.** The abbreviation stood for the zone Europe/Moscow, summer time included.

**Fix.** It has rules of its own. What is left: a local time from 02:00 to 03:00 on 27 March 2011, which never existed, is read an hour later than
PostgreSQL reads it. The case `msk_in_the_hour_that_moscow_skipped` is expected to fail.

**Tests.** The script `types/moscow_time`.

**Cost.** None.
