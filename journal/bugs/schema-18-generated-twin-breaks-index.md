# SCHEMA-18: an index disagreed with its rows after one column was added as both plain and generated

**Cause.** A generated column then read another, which neither a column's signature nor the decoder allows for.

**Fix.** The catalog puts the inner expression in its place, so a generated column always reads cells alone.

**Test.** `generated_twin_column_breaks_index`. It cost nothing.
