# SEC-61: a tablet's code can still learn other scopes' values in three ways (open)

All need a node with scopes that may change the schema, and a depot's client that sets its code off. That right gives more than this already: see SEC-40.

**A guess.** Its function inserts a row of its own scope, and a unique or foreign key tells it whether another scope has that value. It can try many in one call.
Honest code catches the same errors, so they were not made fatal as in SEC-56.

**An error's text.** Its trigger may read any row, and may raise an error. If a depot's own code catches that and logs it in an unscoped table, the value is there.
To hide the text would break each handler that looks at an honest trigger's message.

**The session's state.** A view or a check has no author, and can call `setseed` or `nextval` as a row's value decides. Later code stores what it finds there.
To refuse those as in SEC-52 would refuse each default of a `serial` column, since a call is marked only as being in stored SQL.

No fix has been built for these.

**Tests.** `code_of_a_tablet_guesses_a_unique_value_of_another_scope`, `depots_code_logs_an_error_in_which_a_tablets_trigger_put_a_secret` and
`view_of_a_tablet_leaves_a_secret_in_the_random_seed`, which are expected to fail.

Values that pass between the functions of two different nodes with scopes have not been tested, and probably leak too.
