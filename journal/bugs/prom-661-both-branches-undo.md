# PROM-661: both branches of a fork undo one transaction, and nothing says so

A depot that was cut off took the schema by force, and it and the old owner undid the same transaction. A table with no key got its row twice, and a sum went from 105 to 95, not to 100. Nothing was listed.

No rule can prevent that. A depot that is cut off cannot tell an owner that has undone from one that is dead, and a mass delete must be undoable when the owner is dead.
An id that follows from the deleted row's would make the two rows one, but would not help the sum.

Fixed as far as it can be: like the other casualties of a fork, it is listed. Each depot writes its record of an undo in a column of its own, and a record with two columns has a derived entry, so reading the list costs nothing more.

The case is `undo_on_both_branches_of_a_fork_is_listed`.
