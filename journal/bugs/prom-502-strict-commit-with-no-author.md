# PROM-502: a strict commit has no author in the history

Seed 901 of `scripts/promises crossed --restores --roaming` found one of the strict node's transactions with a NULL `written_by`, in its own history and in a depot's. Its rows, time and id were right.

The history finds a transaction's node by a head of its writer. A commit takes its version when it is proposed, and its dots when it is written, each from the writer of that moment.
A strict node made new writers whenever an addition to a sum was refused. So a commit that waited for its peers from after one refusal until after another was the only one of its writer, which never got a head.

Fixed: a refusal needs only a new author of edits, so that the refused tally and the next one do not replace each other. It now renews that alone, and the writers stay. An edit could already name another author than its writer, so no format changed.

**Cost.** Until the node next gets new writers, each of its edits stores its author, in 8 bytes. That author has no head, so `LaneTies` takes such a row for one that anybody may have written, and its lanes go with all of their scope's that have holes.

A clock that is set back left the same gap: see [PROM-660](prom-660-a-commit-changed-its-writer.md).

We first meant to place a commit under the writer that proposed it, but a group commit has one writer for all. Refusing such a commit too would make further refusals, and would still race.
The case is `strict_commit_between_two_refused_additions_has_an_author`.
