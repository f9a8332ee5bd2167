# SLEEPER-4: a tablet refuses the audit of a cascade from a new parent

**How it showed.** In a model-run check, a tablet with two scopes inserted a parent and a child, and deleted the parent, in one transaction. The child's trigger wrote `OLD` to a table with no rule, and the commit failed with `42501`. 0.5.0 accepted it.
So it is if the transaction renumbers its new parent under a deferred trigger.

**Cause.** `scope_of_child` looks for the parent as it is now, and as it was when the transaction began. This one is in neither.

**Open.** The cascade would have to tell the trigger its parent's scope. Nothing is lost or leaked, and a rule or a mode for the audit table avoids it.

**Test.** `cascade_from_a_parent_of_the_same_transaction_is_audited`.
