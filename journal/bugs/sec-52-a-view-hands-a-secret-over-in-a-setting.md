# SEC-52: a tablet's view handed its function another scope's value in a setting

**How it showed.** A view called `set_config` for each row of a scoped table, and then a function with no arguments, which copied the setting into an unscoped table.
A depot's client had only to read the view.

**Cause.** The fix of SEC-18 limits functions and triggers. A view, a default or a check has no author of its own.

**Fix.** In a fleet where a node with scopes has had `may_change_schema`, those cannot call `set_config` or `setval`.

**Test.** The case `view_of_a_tablet_hands_its_function_a_secret_in_a_setting`.

**Cost, and what is left.** In such a fleet a depot's own view is held to the same, and must call a function to do it. A view that a depot's *trigger* reads, or that
names a depot's function, is part of SEC-40.

**Since then** [only a full depot changes the schema](../schema-rights.md). That closes what was left, and the sandbox and its cases are gone.
