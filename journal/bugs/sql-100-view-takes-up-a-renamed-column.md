# SQL-100: a view took up a renamed column, or one that another view gained

**How it showed.** Found while fixing [SCHEMA-81](schema-81-materialized-view-takes-up-a-later-column.md). A view read another, and `CREATE OR REPLACE` gave that one a column with the name of another source's. The first view
then gave wrong rows or failed as ambiguous. So did a view with NATURAL or USING, if a table's column that it did not use was renamed to such a name.

**Cause.** A view was kept from another's later columns only if it had a star. And it was bound without a table's unused columns only if they came after the last that it used.

**Fix.** The binder gives every unused column no name, so its renaming needs no rewriting of the view. A view that has grown is read through a subquery with its old columns wherever a name could mean a new one.

**Test.** The script `ddl/views_keep_clear_of_later_columns`. It cost nothing.
