# SEC-8: a tablet that may change the schema read every scope through a default

**How it showed.** A default copied a scoped table into an unscoped one when the depot evaluated it for its own rows.

**Cause.** Defaults for late rows ran with all of a writer's rights on the depot, whichever node had defined them.

**Fix.** In a fleet where a node with scopes has had `may_change_schema`, such a default may use sequences and read unscoped tables, and nothing else.
Other fleets are as they were, since all who define defaults there can read everything.

**Tests.** The cases `default_copies_other_scopes_to_a_tablet` and `default_reads_other_scopes_into_a_tablets_row`. The first now shares its set-up
with the second.

**Cost, and what is left.** In such a fleet a depot's own default is held to the same, and a late row that it fails for is listed. Triggers and functions were SEC-18.

**Since then** [only a full depot changes the schema](../schema-rights.md). That closes what was left, and the sandbox and its cases are gone.
