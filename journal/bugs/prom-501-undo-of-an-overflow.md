# PROM-501: undo takes back only a part of an addition that overflowed

A `smallint` sum was 100, and two nodes each added 30,000 offline. It then read 32,767, as it should. `siding.undo` of the later addition returned 1, and the sum still read 32,767 and not 30,100.

Undo finds an addition as the difference of two totals in the history, and those were cut off at the type's limit. So it took back 2,667.

Fixed: a recorded total is a base, and a base can already say how much of the tallies it has seen. That number now carries what is beyond the limit, so no format changed and `siding.history` shows the same.
Undo works with the exact totals, and writes its result as an assignment does. Refusing such an undo would have been simpler, but a wrong, huge addition is just what one wants to undo.
The case is `undo_takes_back_all_of_an_addition_that_overflowed`.
