# CLIENT-3: `money` changed in other locales

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Under `es_AR` the import made 1234.56 into 1.23, and the export 19.99 into 1999.

**Cause.** Neither set `lc_monetary`.

**Fix.** Both pin it, with `array_nulls` and `xmloption`. The first draft forgot `pg_dump`, which writes defaults and checks in the local form too. A currency that does not have two decimals is refused, since pinning would shift its point.

**Tests.** `--case CLIENT-3`. A second test found that a default inside a composite was missed (DRIVER-29), so any mention of `money` in the dump now counts. `--case DRIVER-29` shows that.

**Cost.** Exports copy everything once more. What an earlier import changed cannot be told from the node, so the changelog asks for a comparison.
