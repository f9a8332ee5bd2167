# ENGINE-1: a prepared statement kept its old enum and domain

**How it showed.** After `ALTER TYPE ... ADD VALUE`, every pooled connection refused the new label. After a rename it could store another label.

**Cause.** Bind and EXECUTE read values by the types that Parse had found.

**Fix.** Users' types are looked up again by OID for each run.

**Test.** `prepared_statement_keeps_old_enum_and_domain`. It costs one look-up for each parameter of such a type.
