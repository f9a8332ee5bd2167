# SCHEMA-300: a materialized view was empty on tablets

**How it showed.** After `siding.unset_scope`, or a return from the mode `depots`, tablets read no rows from a materialized view of that table until the next refresh.

**Cause.** Where the view is kept followed from its tables' present rules, which until then could never be taken away. Its rows stayed on the depots, and tablets stopped running its query.

**Fix.** A table counts if it has ever had a rule, which its definition already recorded. To move the view's rows would have sent out values that were deleted while they were private.

**Test.** `materialized_view_has_rows_on_tablets_after_its_table_has_lost_its_rule`.
