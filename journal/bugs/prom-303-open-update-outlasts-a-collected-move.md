# PROM-303: an open update outlasts its row's move, and its transaction is torn

**How it showed.** In seed 408 of `crossed.py` at 9329c083, a tablet had updated four unscoped rows. Before it committed, they were closed and moved, and the rule was taken back. The commit succeeded.
Every node showed its other row, and listed the four updates as `update_delete`.

**Cause.** A commit refuses a row that is closed, or whose tombstone names a successor. Here the rule was gone, and the tombstone had been collected.

**How it ended.** For a collected row, `has_successor` looks for the successor itself, so the commit fails with `40001`. The case is `open_update_outlasts_a_move_and_the_end_of_its_rule`. One run of `crossed.py` followed the fix, and passed.
