# SEC-61: a tablet's code can still learn other scopes' values

All ways need a node with scopes that may change the schema, and a depot's client that sets its code off. That right gives more than this already: see SEC-40.

**The random seed: fixed.** A view or a check has no author, and could call `setseed` as a row's value decided. Later code stored what `random()` then gave. Only the session's own functions were
marked as being in stored SQL. Now the volatile built-in ones are too, and `setseed` is refused there as `setval` is (SEC-52). The cases are `view_of_a_tablet_leaves_a_secret_in_the_random_seed` and
`check_of_a_tablet_cannot_set_the_random_seed`.

**These stay open.** In each, honest code does the very same, so to refuse the thief is to refuse it too.

| the thief's code | the honest code that is the same |
| --- | --- |
| inserts a row of its own scope, and a unique or foreign key tells it whether another scope has that value | inserts a row, and logs the ones that are duplicates. The key is the whole table's by the schema, so the insert must fail. PostgreSQL's row security has this limit too. |
| raises an error with a value in it, which a depot's own code catches and logs in an unscoped table | a trigger that says `defect 7 is closed`. It is the depot's code that publishes the text, as it would the key in a unique violation. |
| has a view or a check call `nextval` as a row's value decides | a view that numbers the rows which match its condition |
| as the trigger of another scope's row, calls `nextval` or `random()` as often as a value says | a trigger that inserts one numbered history row for each changed field |

`code_of_a_tablet_guesses_a_unique_value_of_another_scope` and `depots_code_logs_an_error_in_which_a_tablets_trigger_put_a_secret` show the first two, and `trigger_of_a_tablet_leaves_a_secret_in_a_sequence` the last. They are expected to fail.

None of the four has had a fix tried. The first follows from the schema. The others could be closed only by changing what honest code does: by hiding a limited trigger's error text from the depot's own handler,
and by refusing `nextval` to every view and to the triggers of other scopes' rows.

Values that passed between the functions of two different nodes with scopes leaked too. That is fixed as [SEC-200](sec-200-an-argument-from-another-tablets-function.md).

**How it ended.** The right was taken away: [only a full depot changes the schema](../schema-rights.md). The cases above went with it, and
`no_node_with_scopes_changes_the_schema` shows that the statements which they began with are refused.
