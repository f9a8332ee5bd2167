# PROM-660: a commit that waits while the clock is set back has no author

[PROM-502](prom-502-strict-commit-with-no-author.md) removed one cause of new writers under a waiting commit. A clock that is set back was another, and on real nodes it gave a NULL `written_by` at the first try.
By the code it also gave the new writer's head the old clock's time, so that head vouched for transactions that were still to come. A dropped scope was a third cause.

Fixed: a commit is written by the writer that gave it its version. That had been set aside because a group has one writer, but a group that fails is written one by one anyway, and so is one with two writers now.
A merge never takes a former writer, since it may bring that writer's heads back.

| other options (reasoned) | why not |
| --- | --- |
| Go on with the old time until no transaction is open | Under load that never happens. |
| Wait until none is open | One large commit would stop all others. |

If a scope is dropped and comes back, all while one commit waits, that commit still takes the new writer. The old one would count from 1 there.

The case is `strict_commit_that_waits_while_the_clock_is_set_back_has_an_author`.

**Cost**, by reasoning. A group of commits with two writers is written one commit at a time.
