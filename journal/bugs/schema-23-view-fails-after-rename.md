# SCHEMA-23: a view failed after its table was renamed to one of its aliases, or had the name of its WITH

**Cause.** The rewriting of a view's text looked for a clash only among tables, and took every bare name of a WITH query for that query.

**Fix.** Subqueries, functions and joins count too. A table that has the name of a WITH query is stored with its schema.

**Tests.** The two cases of SCHEMA-23. It cost nothing.
