# FLAKY-5: a change of the schema was overtaken before it asked for the right

**Found by** a run of the cases on a busy machine.

**How it showed.** In `owner_is_restored`, one depot's `ALTER TABLE`, just after the other's, got `40001`. Two depots that took turns got it twice in 4,500 statements.

**Cause.** A statement runs without the right until its first change. `ADD COLUMN` reads the table before that. If the other depot's change arrived between that read and the next lock, the statement failed as any does that writes a table which a peer has redefined. It was run again only if it had come as far as asking for the right.

**Wrong guess.** That the commit's ticket was void. A build that named the place of the error showed `require_same_definition` each time.

**Fix.** A statement is also run again if it gets `40001` while it lacks the right, and definitions have been merged since it began. That run asks for no right either, so DDL that changes nothing still works offline and on tablets.

**Tests.** `change_that_is_overtaken_before_it_needs_the_right_runs_again` holds the statement in that gap with a lock.

**Cost.** Not measured. Only a statement that used to fail does more.
