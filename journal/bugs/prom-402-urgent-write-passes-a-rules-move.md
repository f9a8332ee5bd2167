# PROM-402: an urgent transaction passes the move that a rule has made

Seed 9 of `scripts/promises regional --lose depots --roaming` showed a torn transaction on a tablet that was behind.

A rule had taken a table's rows out of the global scope. That deletes each there, and inserts it under a new id in a scope that the tablet lacks.
An urgent transaction then updated the new row, and inserted another in the tablet's scope. Its parcel waits for the new row's insert only on nodes that hold that scope.
So the tablet showed the second row at once, beside the old row with its old value, until the backlog brought the delete.

An ordinary move is safe, since the row's location has a cell in the scope that it left.

Fixed: a transaction that goes ahead also waits for the deletes of its rows' predecessors. They are found as successors are, by their ids and within three steps.
To wait for the global part of the inserter's head would have needed no search, but would have held up every urgent write of such a row behind a backlog.
The case is `urgent_write_of_a_newly_scoped_row_waits_for_its_move`.
