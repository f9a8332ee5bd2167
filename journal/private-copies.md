# Private copies, and rules in dumps

## The problem

A new table is unscoped, so two everyday acts gave every tablet every region's rows: a backup table made on a depot (DEFAULT-1), and restoring a dump (DEFAULT-2).
Neither gave any sign. And rows that have reached 3,000 tablets cannot be called back.

## What counts as a copy

| option | verdict |
| --- | --- |
| New tables start on depots | It holds by construction, but every program that creates a look-up table would break. |
| Refuse a write to a newer unscoped table once the statement has *read* a private one | One flag. But a trigger that checks a parent would forbid another that logs `NEW.id`. |
| Mark each value at run time | Exact, but it touches `Value` and every operator. |
| **Trace the plans** | Chosen. The tracing of migrations' copies already said which columns a stored value is made of. |

`query/src/copying/flows.rs` extends that to a plan's parameters and calls, and `sql/src/privacy.rs` joins the plans of one client statement through variables, arguments and results.
A client's statement that calls no function and names one table is not traced at all. Others are analysed once for each cached plan.

The first run of 52 forms of copy and 11 harmless statements found two faults. A recursive `WITH` that shifts a value to another column was missed, as it had been for migrations too.
And one mark for all arguments of a statement refused `SELECT note_of(id), log('seen') FROM defects`, so each function now has its own.

## Listed rows

A row of `siding.conflicts` or `siding.history` can have any table's values (SEC-300). To count them all as private would refuse the manual's way of putting values back into an unscoped table.
To read `table_name = '...'` off the plan would miss conditions on `row_id`, and take a new table for a dropped one of its name. So each such row carries its table's OID in no column,
and the scan reports it if the row passes the scan's own filter. From there it goes the way of a function's result. A join that drops the row later is not seen, and that errs towards refusing.

## Which table is newer

A table that was there when the rule was made has been left unscoped on purpose, and applications already write to it.

The times in the definitions' cells would have cost no format. But they are equal within a migration's transaction, follow wrong clocks, and are lost in a dump, which has its tables by name:
`archive` would come back older than the rule of `defects`, and `summary` newer. So tables count rules instead (`Table::epoch`), and a label carries the difference.
Tables of earlier releases have no count, and pass for older. Their programs keep working, and whatever they leaked they go on leaking.

## Copies on a tablet

Nobody on a tablet can give a table a rule, so it keeps such a row in a scope. At first the `INSERT` chose that scope, and four bugs followed: the source's parent was gone, or had yet to come, or the values came by a later `UPDATE`,
or the table had a rule that left the row on every node. Now a statement only notes the row and its source. The commit asks where each noted row would go, and changes that if it is to every node.
One function, `is_kept_private`, tells every later step to leave the row there.

| other options, by reasoning | why not |
| --- | --- |
| Refuse, as a depot does | It stops an offline crew, who cannot change the schema. |
| Store the row in the depots' scope | The tablet could not read its own write, and could forge the records of undos there. |
| Keep an updated value in a fragment of its scope | Nodes would show different values of one row for good, and so differ on its keys and checks. |

## What a tablet refuses

Where that could not work, the commit warned and sent the values to every node (LIMIT-4), or guessed the tablet's first scope (CORE-134). It now fails. The rule is that a row is kept in the one scope that its values can come from,
or is refused. That scope is known if the tablet holds one, or if the values are just those of the running trigger's row. A depot has always refused the same statements, so a fleet that meets this could not write those rows there either.

Writing the rule down showed four more ways into another scope, each of which has a case: a trigger that reads other rows, an update of a private row, a parent that moves before the commit, and `OLD` of a row that moves.
The first try also refused `INSERT INTO notes SELECT ... FROM defects` under an audit trigger, since `NEW` was made from another table. But a row that is stored in a scope is that scope's.

| other options, by reasoning | why not |
| --- | --- |
| Let tablets write an unscoped table only if it is declared `both`, as a study proposed | It deletes the private rows, but stops every tablet that writes its own values to such a table. |
| Trace which row each value came from | It would keep `INSERT ... SELECT` working on a tablet with several scopes, at a cost in every operator. A total over two scopes would still be refused. |
| Have a private copy follow its source when that moves later | The new scope would get values that were overwritten before the move, and every node would if the source lost its scope. Where it stays, only the scope that had the values has them, as with a rule on a copied scope column. |

In 0.6.0, a private row that arrived after a foreign key to its table went to every node, since other scopes would have orphans (CORE-122). It now stays, and new children are refused.
A late child is still an orphan in other scopes. That is listed and can be mended, and a leak cannot.

## The mode `depots`

It reuses the scope that materialized views had. Simply replacing a table's scope rule by it would have made `depots` and then `both` a leak, so the rule waits beside the mode.
A dump needs the same: it loads children before parents and adds keys last. The waiting rule names its key, since a column can be in two, and a dump may add the wrong one first.
The cost is that a restore writes a child table's rows twice, once on the depots and once in their scopes.

## The form of a label

`pg_dump` emits the rows of `pg_seclabel` right after their table, also with `-t`, and has a switch to leave them out. A comment belongs to the user, and PostgreSQL refuses an unknown storage parameter with no such switch.
A label is a JSON list of calls, made from the same list as `siding.rules`. So a new kind of rule is dumped with no further code, provided that it can be set on a table with no keys yet.

`psql` goes on after an error. If labels took a superuser, a writer's restore would lose them and then load the rows for every tablet. So a writer may label an empty table with no rules, which it could have dropped and created anyway.
