# SCHEMA-24: `ROW(t.*)` in a materialized view gained columns

**How it showed.** After `ADD COLUMN`, a REFRESH gave rows with one more field.

**Cause.** REFRESH runs the view's text as `pg_get_viewdef` gives it, and that hid later columns only from stars among the results.

**Fix.** It expands a star in `ROW`, or else hides them from it, as from one in `VALUES`. A dump of such a view is right by the same change.

**Tests.** The cases of SCHEMA-24. It cost nothing.
