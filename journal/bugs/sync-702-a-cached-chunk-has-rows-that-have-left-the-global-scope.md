# SYNC-702: a first copy has cached rows from before their table had scopes

A tablet takes a first copy of an unscoped table, which leaves its chunks in the depot's cache. The table is given a scope rule, and its rows move. A tablet of another region then joins,
and is sent those chunks with all their values. No query shows them, since the deletes come in the same batch. But they cross the link, and altered software can read them.

**Cause.** A chunk of an older snapshot stands in for a newer one's. That keeps the result right, but goes by what the peer could have read then. It was found by asking where else SYNC-701's values are.

**Fix.** A snapshot says when a row last left the global scope, and no chunk from before that stands in. Live batches need nothing: their spans end before the deletes, so no later batch has the same.

**Test.** `no_first_copy_has_rows_that_have_since_left_the_global_scope`.
