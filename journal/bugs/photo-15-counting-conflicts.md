# PHOTO-15: counting the conflicts loaded every listed large value

**How it showed.** With 400 MB of late photographs listed, `SELECT count(*) FROM siding.conflicts`, and so `siding status`, took 850 MB.

**Cause.** All entries were made at once, each with its values as JSON.

**Fix.** The `row_data` of a row with more than 2 kB of values is a lazy value, like a large one of a table. It is made from the snapshot when a query
uses it, and shows what it did before.

**Tests.** `counting_conflicts_loads_every_large_value`.

**Cost, and what is left.** Each entry still takes up to a few kB while the query runs.
