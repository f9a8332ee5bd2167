# PROM-502: a strict commit has no author in the history

Seed 901 of `scripts/promises crossed --restores --roaming` found one of the strict node's transactions with a NULL `written_by`, in its own history and in a depot's. Its rows, time and id were right.

The history finds a transaction's node by a head of its writer. A commit takes its version when it is proposed, and its dots when it is written, each from the writer of that moment.
A strict node makes new writers whenever an addition to a sum is refused. So a commit that waits for its peers from after one refusal until after another is the only one of its writer, which never gets a head.

Open. The cure is to place a commit under the writer that proposed it, but a group commit has one writer for all. Refusing such a commit too would make further refusals, and would still race.
The case is `strict_commit_between_two_refused_additions_has_an_author`.
