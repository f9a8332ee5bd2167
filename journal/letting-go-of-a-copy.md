# Letting go of a copy

## The problem

Four acts destroy a copy, and in 0.5.0 each had its own idea of when that was safe. A model-run study of the open bugs found that most real losses of rows came from this.

| Act | What it asked | What was lost |
| --- | --- | --- |
| Evicting an attachment | Two keepers, or one and its backup | Nothing, after one fault |
| Wiping a tablet | One depot (`reached_depot()`) | All since that depot's backup ([PROM-3](bugs/prom-3-reached-depot-wrongly-true.md)) |
| Revoking a depot | The successor's guess at what it lacked | What an absent depot alone had ([TOOLS-400](bugs/tools-400-the-last-copy-was-revoked.md)) |
| A table's first move to scopes | Nothing. Tablets kept spares for 30 days, which had nine bugs | Late rows that were large, or whose author was gone ([PROM-14](bugs/prom-14-lost-scoping-of-a-late-row.md)) |

The study imitated a gate on the move with unchanged nodes. With a backup after the late writes, 8 of 8 seeds kept every row with no spare. With an earlier one, all 8 lost rows.

## The rule

The first row's rule now holds for all four. `sync/src/copies.rs` states it, and `net/src/fleet/safety.rs` finds out whether it is met: the node sends its dots and files to the depots, and each signs what it has on disk and in its latest backup.
The one new record is that backup's heads.

## Options that lost

- **Count two of the marks that `reached_depot()` keeps.** They cover only the node's own commits, and only depots on its way. They are also beliefs, and most bugs of that function were beliefs that had gone stale.
- **A standing enquiry about every lane.** Every tablet would pay all day for an answer that it needs once. A question costs nothing until it is asked. The price is that a tablet which goes offline before it has ever asked says false.
- **Compare whole heads.** A depot writes "I have a backup" to its own lane just after its first backup, so one depot would never be safe. A claim therefore ends at each lane's last item of a user's table or of the schema.
- **Leave depots' lanes out of a tablet's claim.** That would make `is_safe()` true more often with one depot. But after a restore the tablet has the only copy of what the depot wrote.
- **Keep delivered work for a time.** That is what spares did, and a timer is not a second copy.
- **Have a leaving depot give up its scopes and drain,** as the study proposed. A refused revocation would then leave it half retired, and it would offer a million files one by one. It now names 2,048 in each question, and changes nothing.
- **Accept one successor with no backup.** Losing that successor a minute later would lose all.
- **Refuse a rule that needs a backup,** in place of closing the rows. The late writes that need the backup come only after the rule.

## What could not be deleted

The rescue stays. The backup that a move waits for has the *closed* rows, so a depot that is restored from it still gets only the deletes, and must insert the successors itself.

No spare is made any more, but those of 0.5.0 may be the last copy of a row, and stored data must open whole. So the code that returns them stays, as `former_spares.rs`, and is tested on a saved fleet.

## Two wrong guesses

At first any second depot let rows move, since all hold the global scope. Seed 8 of `cases_safety_random.py` then lost four rows: the move erases the rows of other scopes on a regional depot too, and the head office was restored.
A copy that the act itself destroys cannot count, so a move counts only full depots. Ageing will have to ask the same of its own acts.

We also took the gate to be harmless to the rest of the move. But the backup that a move waits for has every answer of the roll call, which before was a window of milliseconds. A depot that was restored from it
moved the rows a second time, and so brought back one that a tablet had deleted and collected (`second_move_revives_no_collected_row`). To look for the dead successor first would fail while that tablet is away.
So an answer now names the depot and the incarnation that it is for. After a restore, or a change of the schema's owner, closed rows wait for every node once more.

## Costs

- With one depot, closed rows wait for the next backup. A busy region's tablets are safe only just after one.
- With only two depots, one is revoked without force only if nobody writes between the other's backup and the call.
- A question has about 20 bytes for each lane with work, and goes to every depot that holds its scope. That has not been measured on a large fleet.
- Restoring an older backup than the latest loses late rows that a spare might have returned.
