# STRICT-60 and STRICT-61: two tests failed now and then

**STRICT-60.** A test opened a stopped node's store in its own process, closed it, and started the node, which found its folder "in use by another node".
A child that another thread is starting has a copy of every open file until it runs its program, and the lock on a folder lasts as long as any copy.
The store now unlocks the file before it closes it. The test is `a_closed_folder_is_free_although_a_child_has_a_copy_of_its_lock`.

**STRICT-61.** `nextval_is_above_a_late_key_that_a_busy_node_has_counted_to` expects 50,000 inserts to take a tablet past 600,000,000. A slot is drawn at random,
and about one run in 75 drew slot 64, whose share is a depot's: sixteen times as large. The node was right. The test now looks which of its two tablets has an ordinary share,
and asserts what it did before.

**Cost.** None.
