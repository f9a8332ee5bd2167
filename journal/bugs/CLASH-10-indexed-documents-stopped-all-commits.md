# CLASH-10: a commit of 200 indexed documents stopped all other commits

**Found by** an independent model-run test of conflicts.

**How it showed.** While 200 texts of 60 kB with a GIN index were committed, a one-row insert into another table waited for 4.6 to 7.8 s.

**Cause.** Long texts are stored beside their rows, so the commit counted as small. Only peers' merges had their index entries derived before they took the commit lock.

**Fix.** Local commits are rehearsed too, and each derived key is charged ([the rule](../commit-lock.md)).

**Tests.** `--case CLASH-10`, by hand, and `commits_pass_a_small_commit_that_is_slow_to_index`.

**Cost.** A commit that leaves its group has derived up to 30,000 entries in vain.
