# Rows from before a rule, and retiring

Two calls of [ageing](ageing.md) failed with `0A000`: a first rule on a table of over 20,000 rows in a fleet, and `siding.retire`. Harrowgate could not begin without the first.

## Rows from before the rule

Only the last option was built. The others were reasoned about, with the trial's 69 bytes for each moved row and 12 for an ordinary one.

| Option | Verdict |
| --- | --- |
| Move them, in portions | It is safe and short. But 3.4M rows would add 235 MB to every first copy for good, where not ageing them at all adds 40. |
| Move them, and later shed the old fragment | That fragment has the row's root. It needs a new kind of tombstone in the merge rule. |
| Let the region's own scope leave as a period does, and move what lasts to a new one | No row is closed or renamed, and history is not rewritten. But every asset becomes a moved row for good, a set of scopes cannot tell a region that has left from a period that is yet to come, and the system's own rows never move. |
| Replace them with no roll call, and forward late edits | That is what claims do for the global scope, in 2,200 lines that have had dozens of bugs. |
| Close them by a rule on their time, and replace them | Open work would be closed too unless it were carried first, and each carried row leaves its values. |
| **List them, ask, and replace them** | Chosen. Open work is simply not listed, and goes with a later call. |

The list reuses what there was. To the carrier a listed row is one that is leaving, so a row that is reopened during the roll call is carried like any other. A dry run of the carrier says which rows not to list.
The answers share the roll call's wait for commits that are under way. A restore to before the replacement is seen to by the rescue of closed rows, whose record of ids may now be in a region.

**Whatever is in doubt is moved.** A family is replaced only if it has never changed scope, all of its writes are safe, and its large values are here. So the replacement needs no rule for any of those.

**Safe as of when.** A busy region's latest heads are never in a daily backup. So the head office notes them when the last answer has come, and waits for those.

**No table is locked against writers.** The move of closed rows does that, but here it would stop the head office's clients for a minute in each of 375 regions. Only those who write a listed row wait.

**It goes on for good**, since it costs a weekly look at the item keys of each region's own scope. `scripts/years` showed why: in week 81 a work order that had been due 40 weeks ahead was still on its tablets, with its defect and its
inspection. It had had no period to go to.

A wrong guess in the cases: small tables beside a large one are moved to the first *open* period, so their old rows keep the large table's parents for two more weeks.

## Retiring

| Option | Verdict |
| --- | --- |
| The head office drops the scopes | "Everything" would have to mean less than everything, in 144 places and in frames that 0.6.0 reads. Every head that depends on such a period would wait for ever on a new depot. A late tablet's other work would be held behind its edit. |
| It keeps the heads, and forgets the rows | Repair would bring them back from any other holder. |
| **It deletes the rows** | Chosen. Sync, restores, collection and late edits need nothing new, and nothing is stored. |

The price is that each period keeps its heads, at about 130 bytes for each run that wrote there, and that the deletes pass through the history.

A later edit of a retired row is delivered as any is, since to refuse it would hold back the rest of its tablet's work. That tablet would then have dropped the period without a word. So the calendar says
how far rows are retired, an overdue tablet may read those periods, and it keeps one for as long as it lists an edit there.

The archive is a whole backup. One with only the retired periods would be smaller, but its rows would lack the assets and staff that they refer to.

## An independent check

A model that wrote none of this crossed both with open transactions, actions of keys, moves and migrations (`--case ageing_crossed`). Two of its ten cases failed.

- `retire` took no lock, so its own node's open transactions committed edits and children of rows that were gone. It now locks the tables for each period, and judges that period again.
- A tablet that had answered moved a parent to another region, which took the closed children out of the call. A row now stays closed until it is carried.
