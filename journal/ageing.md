# Ageing by periods

## The problem

A tablet holds about 4M rows, and its crew adds a million a week. Nothing ever left. Moving old rows to an archive scope made it worse, since a moved row
leaves its values behind: a new tablet then downloaded 73 MB in place of 6 (USER-3).

## Culls or periods

Two model-run studies of 0.5.0 compared two designs.

| Option | Verdict |
| --- | --- |
| *Culls*: a tablet deletes old rows from a scope that it goes on holding. | Rejected. It never bounds a depot, and it makes scopes partial, which loses rows unless every reader is guarded. |
| *Periods*: a scope for each region and week, which is dropped as any scope is. | Chosen. Imitated on real nodes for 36 weeks, it failed only by waiting, and no cell was ever wrong. |

That trial found what plain periods get wrong. These figures are from weeks of 100,000 rows, summed over a crew of four.

| | One scope | Plain periods | Closed first, and dropped when idle |
| --- | --- | --- | --- |
| Resync, bytes a changed row | 9.5 | 34 | 28 |
| Tablets' CPU, µs a changed row | 21 | 199 | 36, and 46 to drop |
| An ordinary resync is held back | never | 12 to 24 s | never |

The bytes include 3% of rows that were carried, and the trial's rows compress to about 3 bytes each, so they overstate the cost.

## Decisions

**Sets of scopes stay explicit.** A set that meant "this region, from that week on" would never gain a scope, and would be smaller. But about 35 places take
sets apart, and they are in the frames that 0.6.0 reads. So the roster expands each member's regions by the calendar, and invites and certificates do not change.
A tablet has about 40 scopes for each region.

**An id tells its week.** The study made a period's id its region's XOR the week, and recorded the week in each location, so that a child with a rule of its
own could follow its parent to another region. A location with two more bytes falls off the chunk coder's short forms, which are fixed for 0.6.0. So the low 16 bits
are the week alone, masked by a hash of the rest, and `scope_under` needs nothing but ids. The price is that a region's own id also reads as a week. The calendar
names each region, and that week is skipped there.

**The calendar is signed, and every node has it.** The study put cut-offs in their region, to spare the other crews. But only the global scope has signed cells,
and an unsigned cut-off would let a stolen tablet empty its mates. It is one overwritten cell for each region, so it does not grow. Answers are in their region.

**Openings are never taken back.** Each has a column of its own. If a restored head office could undo one, the heads in its periods would lose their right to exist.
For the same reason a head is checked against its writer's regions, and not against the calendar.

**A period that is yet to be gained counts.** A node ignores dependencies in scopes that it lacks. A tablet that was away when the first rule was set would so have shown
each transaction without its aged rows, until its next round. It now holds that batch back, reads the opening in it, and fetches the periods with it. A new node does
not, since its logins wait anyway.

**A region comes back with its periods.** A node puts off the scopes that it has written in and given up until it has its other new ones. That parted a returning region from its newer periods, which then
waited for it for ever (BALLAST-4). They are now put off together.

**Who may read a period that is cut off.** A weekly tablet must, or its resync is held back and it uploads the period again (STRESS-9). One that was away for half a year
must not, or it downloads 26 weeks in order to drop them. A window of two weeks would need no state, but would cost that tablet two periods more than a first copy. So the
cut-off names the tablets that had not answered.

**A hold does not end that at once.** At first it did, since a mate that has dropped the period can never send what its batch depends on there. But the first tablet of a returning crew to finish
is such a mate, and its batch reaches the others before their depot answers. They hid the period, and uploaded it again. It now ends only after 5 s with no depot that has the period. Its first form took a mate for such a holder, which seed 37 of 30 weeks
probably met: the mate seems to be one while the cut-off is only in the held batch.

**Safety is asked twice.** The head office asks before it closes and before it cuts off. A tablet asks again about its own heads before it hands over, since an overdue
tablet's late writes were in neither claim. Nothing is remembered between attempts. A period that is edited after every backup would wait for ever, but its rows are older than `keep`.

**No record of a hand-over, if it can matter to nobody.** Each was 117 bytes in every later first copy, or 91 MB after five years of 3,000 tablets. It guards against a row
that moves out of the scope without this node's write. It is left out if the cut-off had every tablet's answer, and this node wrote nothing there after its own.

## Carrying

**To a later period, and never to the region itself.** A moved row leaves its values in its old scope. In a period they leave with that. A quarter is the compromise between carrying
open work every week and keeping closed work for long.

**The move beats only the location that it replaces** (`correct_location`). An offline tablet's own move of the row therefore wins, and two depots that carry one row write the same cells.

**No transaction with the closing.** The study did both at once. But the calendar is the membership's, and the carry is a table's. So the carry comes first, and what counts as leaving goes by
the clock and not by the calendar. A write that is merged after the carry's snapshot is then found by its note, whether or not the closing has come.

**A tablet may refer to a closed row.** The study refused that. But a reference writes nothing in the period, and the head office must bring back the parents of late references anyway.

**Referrers are found from the rows that are leaving.** To go forward from all rows that stay would need no index, but would read a whole tablet's worth each week, and miss other regions' referrers.
Only a change of the rules or the keys reads whole tables. A dump needs that, since it adds its foreign keys after its rows, and so leaves no notes.

**What may be needed is never closed.** An independent model-run check reopened a defect offline, and synced with a regional depot while the head office was down. The period had closed meanwhile,
so the open defect could not be updated (BALLAST-2). To test `unless` there would still have closed its inspection and its comments. So tablets refuse only the rows that nothing could keep. Closing only saves waits.

**The only copy stays in sight.** The same check had an overdue tablet hear of a cut-off from a mate. It hid the period, and with it an open defect that no other node had (BALLAST-1). It now waits for a depot. A tablet
that reaches one [carries its own inserts](bugs/ballast-1-undelivered-open-work-is-hidden.md#once-it-has-delivered) before it hides the period.

[What grows with the years](years.md) has the cost of a carried row.

## Regional depots

They wait for every unrevoked tablet. In the study, one late tablet made a table fail with `55P03` on a depot that had dropped its period, for every region, while the head office was down.
A revoked tablet can still do that when it joins again, so such a depot holds its batch back instead.

## Rows from before the rule

In the study, ageing 86,000 such rows by moves sent a tablet 5.9 MB, and its first copy grew from 0.5 to 6.4 MB for good. Deleting and inserting them again left 0.1 MB. So a fleet moves up to 20,000 rows, and
[replaces](earlier-rows-and-retiring.md) more.

## The stalls that cross scopes

Ordinary transactions now cross scopes, so four open stalls were looked at. None was changed.

- **SYNC-500** needs a depot that applies one half. A depot has all of a region's periods or none, and applies nothing that depends on one that it has yet to gain.
  A mate that has dropped a period can carry half of an overdue tablet's transaction. The depot holds that back, and spreads nothing. The study's case for it still
  fails, and the manual has it as a limit.
- **SYNC-902** needs regional depots that overlap in part. Periods add no overlap that their regions lack.
- **SYNC-18**'s rest needs a move. Carrying is one, and so is a change of a row's time. Their old half is in a period, which no tablet drops before it is safe there. But a row that
  comes back has its old half only on depots. If the head office reopens it and is then restored to before that, the tablets' batches are held until `siding.release`, which loses nothing (BALLAST-5, open).
- **OPS-4** is about the record of an undo in the depots' scope, whatever scopes the rows are in.

## What still grows

One run of 78 weeks had two tablets, a regional depot that kept four weeks more, 2,040 rows a week, and a quarter of the defects open for two months. Every node's count of rows was level from week 25 on.

| Week | 25 | 51 | 77 |
| --- | --- | --- | --- |
| A first copy of the region, kB | 160 | 177 | 199 |
| A first copy of an empty region, kB | 63 | 67 | 72 |
| A tablet's traffic in the syncs around one cut-off, kB | 28 | 30 | 33 |

The run enrolled and revoked two tablets each quarter to take those copies, which may be all of the second line's growth. The first grows by about 750 bytes a week. Each drop gives a tablet new writers, whose heads stay in the region,
but we did not measure how much of it that is. Nothing was run at full size, or with a head office of 100,000 scopes. There `Snapshot::scopes` seeks every scope for each round, and each member's record has every period that its regions have had.

## Tests

`--case ageing`, and `periods_come_and_go_with_nothing_lost_or_torn` in the simulation. `AGEING_WEEKS` lengthens the seeded run on real nodes.

## An independent check

A model that wrote none of this tried the manual's promises on real nodes (`--case ageing_met`). It found no loss and no wrong cell, and five bugs:

| Bug | What the user sees |
| --- | --- |
| [BALLAST-1](bugs/ballast-1-undelivered-open-work-is-hidden.md) | An overdue tablet that meets only a mate hides its own undelivered open work. |
| [BALLAST-2](bugs/ballast-2-open-work-is-read-only.md) | Open work is read-only until the head office has carried it. |
| [BALLAST-3](bugs/ballast-3-a-dropped-column-brings-aged-rows-back.md) | To drop a column of a former `unless` brings aged rows back. |
| [BALLAST-4](bugs/ballast-4-a-scope-that-comes-back-is-held.md) | A tablet that gets a scope back shows none of it until it is restarted. |
| [BALLAST-5](bugs/ballast-5-a-reopened-row-waits-after-a-restore.md) | One reopened row is enough for a restore to need a release. |

These held, each in one run: keys that are used again, and cascades to aged rows; changes of type, new keys, a new scope column and `DROP TABLE`; a longer `keep`; NULL, infinite and far times;
late edits of rows that were deleted, carried or moved; large values through two carries and a depot's drop; strict nodes; a late tablet of 0.6.0; a head office that is lost, or restored from before the first rule;
and a regional depot that was away while its periods were dropped.

The seeded run was also given more faults: tablets that are reassigned, revoked and joined again, or restored; a regional depot that is restored, or loses a scope and gets it back; and kills during `siding.age_now()`.
Seeds 1 to 6 had every cell right, once BALLAST-4 was ended by a restart. That variant is not kept.

"A row that moves to another scope keeps its week" did not hold for a carried row. It went to the first open period, and its aged children with rules of their own came back with it.
