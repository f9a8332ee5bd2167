# SEC-40: a tablet that may change the schema can redirect or destroy other scopes' rows

**How it shows.** The tablet renames a scoped table, and creates an unscoped one under its name. A depot's clients then insert rows that every node holds. It can also replace a view that
they copy from, or drop a table or a column with the values of every scope.

**Cause.** The schema is one for the fleet, and says where rows go. `may_change_schema` is the right to write it, and no invite gives that unless it is asked for.

**Why it cannot be closed.** Take two histories. In one, a regional office runs a migration that rebuilds a table: it renames the old one and creates the new, which is from now on
to be on every node. In the other, a thief sends the same two statements. A depot gets the same signed cells from the same key. The first must take effect, since the right was
given for that and the office's later rows rest on it. The second must not. The same holds for `DROP TABLE`. No rule about which changes are safe can tell them apart, so the only fix is to take
the right away, or to have a person approve each change, which is what running it on a depot is.

To refuse only a name that a scoped table has had would refuse that migration, and would leave the thief the view, or any table that the application has yet to create.

**Test.** `tablet_puts_an_unscoped_table_in_the_place_of_a_scoped_one`, which is expected to fail.

**How it ended.** The right was taken away: [only a full depot changes the schema](../schema-rights.md). The cases above went with it, and
`no_node_with_scopes_changes_the_schema` shows that the statements which they began with are refused.
