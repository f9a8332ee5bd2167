# BALLAST-3: to drop a column of a former exception brings aged rows back

**Found by** an independent model-run check of [ageing](../ageing.md).

**How it showed.** After `siding.unset_retention`, a column that its `unless` had named was dropped, as the refusal's hint advises. The aged defects came back to the tablet with all that they refer to, and were still there 16 weeks later.

**Cause.** The rule's `unless` outlives `unset_retention`, but no longer guards its columns. A row stays if the condition cannot be bound (`tables/src/database/carrying.rs`).

**Tests.** `--case BALLAST-3`.
