# CORE-143: a dump drops an operator's schema

**Found by** an independent model-run test of the fixes of SQL.

**How it shows.** A view with `name OPERATOR(pg_catalog.=) 'A'` on `citext` ignores case after a dump and a restore into Siding.

**Cause,** not proved. The written schema now chooses the operator, but the view's text drops it and adds no cast.

**Open.** No fix has been tried. `restored_view_keeps_the_text_operator_that_it_names` is expected to fail.
