# SYNC-7: an empty depot answered before its first copy was in

**How it showed.** A replaced depot with no `--peer` counted 0 of 100,002 rows once one tablet had called.

**Cause.** "Every address has answered" was true when there were none, and a batch that was held back counted as a copy.

**Fix.** A first copy is whole when applied batches have brought all of the node's scopes. Less will do only while no peer is sending, and
then only if every `--peer` has been caught up with, or, with no `--peer`, if no member holds all of the node's scopes.

**Tests.** The case `emptied_depot_answers_after_one_tablet`.

**Cost.** An empty depot with no `--peer` answers nobody until another depot has called it.
If none is left, it needs a `--peer`, and its refusal says so.
The case `emptied_depot_answers_once_it_is_told_to_make_do_with_a_tablet` takes that way out, and revokes the dead depot.

**Why it cannot do so by itself.** A depot that is dead and one that is cut off look the same for any length of time, and a tablet cannot say which scopes exist beyond its own. If the other depot is
dead, to answer is right. If it is cut off, to answer is this very bug: 0 of 100,002 rows. A time limit only chooses how long a cut must last for that. So the node takes the safe side, and an operator decides.
A second reading agreed. Not even hearing from every tablet would do, since the other depot can have scopes that no tablet holds. So this is a limit, and `emptied_depot_waits_for_a_dead_one`,
which demanded a login, now demands the wait and a refusal that names the way out.
