# The promise checks of 0.4.0

**Problem.** Schema ownership, closed rows, modes, lost updates, the history and the new rule for moved rows were built side by side, and each was tested by its author. `record.py` has no regional depot that
may invite, scopes one table once, and reads neither `siding.lost_updates` nor `siding.history`. The check was made by a model that had written none of the node, from the documents. [The earlier checks](promise-checks-0.3.md) have their own page.

## A second recorder

Growing `record.py` was the other option. It has 1,900 lines, and it destroys folders, so each of its rules needs excuses for values that may rightly be gone. `crossed.py` loses no commit and never forks the schema.
That lets its rules be exact:

- Each write notes the value that it replaced. So the lost values are the committed ones, less the replaced and the shown, and the list must equal that.
- Each replaced value must be in its writer's history.
- Both depots rename one column from `cN` to `cN+1`. If two ever had the right at once, a number would be taken twice.
- If a snapshot shows anything of a transaction, no row in it may have a value which that transaction replaced, whatever the row's scope was then.

Its checker notices all 12 ways in which `--corrupt` spoils a record. The node itself was not broken on purpose.

Its first runs also showed four mistakes of its own, where it asked for more than the documents promise. The loser of a race of DDL gets `42703` or `42P07`. A strict write that is beaten while it commits leaves no history.
And a node with scopes can have a child without its parent, which the checker now allows only if that same snapshot lists it.
