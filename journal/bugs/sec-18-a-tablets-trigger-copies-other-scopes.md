# SEC-18: a tablet's trigger copied other scopes' rows to it (and SEC-40, which is open)

**How it showed.** A tablet that may change the schema put an audit trigger on a scoped table. A depot's client updated another region's row, and the trigger
copied it into an unscoped table.

**Cause.** Code read and wrote rows with the rights of the client that set it off, whichever node had written it.

**Fix.** The signature on a function's body or a trigger's action says which node wrote it. On a node that holds a scope which that author has never held, the code
and all that it calls can use only unscoped tables. If it is handed arguments or a scoped row it can write nothing, and cannot change the row's scope
(`sql/src/reach.rs`). Following each value instead would not do: a setting, a sequence or the row itself can carry one to a later statement.

**Tests.** The cases `trigger_copies_other_scopes_to_a_tablet`, `no_code_of_a_tablet_reaches_other_scopes` and the one after it. The honest side is
`harmless_or_adopted_code_of_a_tablet_runs_on_a_depot`.

**Cost.** Honest code from a node with scopes was held to the same. SEC-50 has since narrowed the limits to what could leave a scope. `CREATE FUNCTION` on such
a node warns of them. Code from depots is not affected.

**What is left: SEC-40.** The tablet needs no code to redirect rows. It can rename a scoped table and create an unscoped one under its name, replace a view that a
client copies from, name a depot's function in a default, or change a scope rule. The first is also what an honest migration does, with the very same cells, and
the depot's client then writes to an unscoped table on purpose. To refuse it is to take the right away, so it cannot be closed while a node with scopes may have that right.
`tablet_puts_an_unscoped_table_in_the_place_of_a_scoped_one` shows it, and is expected to fail. Limited code can also signal a few bits, by skipping a row or drawing from a sequence.

**Since then** [only a full depot changes the schema](../schema-rights.md). That closes what was left, and the sandbox and its cases are gone.
