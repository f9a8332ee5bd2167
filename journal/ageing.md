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

**Who may read a period that is cut off.** A weekly tablet must, or its resync is held back and it uploads the period again (STRESS-9). One that was away for half a year
must not, or it downloads 26 weeks in order to drop them. A window of two weeks would need no state, but would cost that tablet two periods more than a first copy. So the
cut-off names the tablets that had not answered.

**Safety is asked twice.** The head office asks before it closes and before it cuts off. A tablet asks again about its own heads before it hands over, since an overdue
tablet's late writes were in neither claim. Nothing is remembered between attempts. A period that is edited after every backup would wait for ever, but its rows are older than `keep`.

**No record of a hand-over, if it can matter to nobody.** Each was 117 bytes in every later first copy, or 91 MB after five years of 3,000 tablets. It guards against a row
that moves out of the scope without this node's write. It is left out if the cut-off had every tablet's answer, and this node wrote nothing there after its own.

## The stalls that cross scopes

Ordinary transactions now cross scopes, so four open stalls were looked at. None was changed.

- **SYNC-500** needs a depot that applies one half. A depot has all of a region's periods or none, and applies nothing that depends on one that it has yet to gain.
  A mate that has dropped a period can carry half of an overdue tablet's transaction. The depot holds that back, and spreads nothing. The study's case for it still
  fails, and the manual has it as a limit.
- **SYNC-902** needs regional depots that overlap in part. Periods add no overlap that their regions lack.
- **SYNC-18**'s rest needs a move. Ageing makes none of its own, but a change of a row's time is one, and so is taking over 64 periods' children to another region in one transaction.
- **OPS-4** is about the record of an undo in the depots' scope, whatever scopes the rows are in.

## Tests

`--case ageing`, and `periods_come_and_go_with_nothing_lost_or_torn` in the simulation. `AGEING_WEEKS` lengthens the seeded run on real nodes.
