# SCHEMA-77: a drop on another depot broke a parameter's default or a trigger's condition

**How it showed.** One depot dropped an unused type, sequence or function. Another used it in a trigger's `WHEN`, or in the default of a parameter of a function that a column's default calls.
Every insert then failed on every node, as with 42704.

**Cause.** SCHEMA-15 and SCHEMA-80 kept dropped objects only for the defaults and checks of tables and domains.

**Fix.** Those two kinds of text keep them too, also the defaults of a function that is itself kept (`catalog/kept.rs`).

**Tests.** The cases of SCHEMA-77.

**Cost.** Once something has been dropped, each change of the schema looks at those texts too.
