# A claim says what its author ended

**Problem.** A [claim](claims.md) named cells by their hashes, and a depot looked for those in the old row. But four kinds of writer end cells there: updates, clients' deletes, the move, and the depots' tidying.
A mark does not say which of them wrote it, and of two marks of one edit only the later stays. So a claimed cell could be gone ([SHUNT-2](bugs/SHUNT-2-a-corrected-late-value-is-listed.md),
[SHUNT-5](bugs/SHUNT-5-an-unclaimed-delete-erases-a-late-addition.md)), and the depot had to guess which marks were a delete's ([SHUNT-1](bugs/SHUNT-1-a-beaten-delete-shrinks-a-sum.md)).

**The rule.** An end is applied with the write that made it, and a write that has ended a claimed value is applied or listed with its own value. A delete has no value to list, so it is applied.

| option | verdict |
| --- | --- |
| Leave the version out of a mark's hash | Tried for 0.6.0. It lost a value in 4 of 9 runs of one seed, for a reason that was never found. |
| Give the depots' marks the least version | Reasoned. Two clients' marks of one edit would still hide each other, and an erased value would stay erased. |
| The claim carries the cells | Reasoned. Their times would bypass sync's checks, and an author that has merged its mate's delete has no value left to send. |
| The depot applies a delete that has erased any write of a claim's author | Reasoned. Altered software could plant such erasures in every old row, and wait for a claim. |
| **The claim has an account: the numbers of the edits that its author made and ended, and whether it deleted the row** | Chosen (`moving/accounts.rs`). |

- The author reads its account from the row as it was before the move, where only clients can have ended a living row's edits.
- The depot writes the marks itself, and only for edits that it has. So an account can make no row grow.
- What a delete ends follows from its digests. An author whose delete has lost to another has both applied.
- The account is a second column of the claim. 0.6.0 ignores it and forwards as before, and its own claims are read by their hashes. So the fixes hold once the author and the full depots are upgraded.

**A dead successor** is forwarded to like a living one (`moving/destinations.rs`), so the undo and the lists treat a second delete as they do anywhere ([SHUNT-4](bugs/SHUNT-4-a-second-delete-is-listed.md)).
A collected one gets only deletes, since it could list a value only without its key.

**What it costs.** A thief who sees a late write before it is forwarded can have that row deleted, although it joined after the move. A thief who was the old copy's mate could do that already, by writing in its name.
And whichever delete has won in the old row is the one whose digests count, signed or not.

## Runs

The comparison with a table that never moved used to allow entries too many, and now allows none. Seeds 1 to 30 passed. Seed 3, which the first attempt had failed, passed 7 times of 7 on two builds.

**A wrong guess.** The depots list late writes in rows that are born deleted, and those must not pass for a dead successor. We told them by their root and delete having one dot. But a small commit gives
each write of a row its own, so claims missed the values that had been listed there. `racing_additions_count_once` failed in 9 runs of 12, and in none of 12 once neighbouring dots counted too.
