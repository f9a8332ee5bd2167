# Putting 0.7.0 together

[0.6.0](making-0.6.0.md) left losses and wrong answers open, and speed work waits for those. So this stretch mended them, and built features beside that: [ageing](ageing.md), [roles](roles.md),
[the office's view](the-offices-view.md) and [syncing with 0.6.0](syncing-with-0.6.md). Each was written by one model, and all verdicts are model-labelled. Nothing was timed.

## The losses and wrong answers of 0.6.0

| Outcome | Bugs |
| --- | --- |
| Fixed | BUFFER-4, DROP-1, SLEEPER-2 and 3, SHUNT-2, 4 and 5, SIGNAL-1, LEFT-6 and 7, WAITS-2, STORE-67, PROM-310, POINTS-6, SUM-1, CORE-122, and the new HISTORY-1 |
| Not reproduced | STORE-170. FAULT-1 was a missing step of the fault run. |
| A stall, and no loss | BUFFER-5. A second model failed to refute that. |
| Open | LEFT-4 in part, SYNC-312 and LIMIT-13, and the leaks USER-4 and PEER-2. FLAKY-16 is not traced. |

Five of those fixes end in a new limit of the manual: SLEEPER-3, SHUNT-5, WAITS-2, LEFT-7 and, at the price of keeping dropped values on tablets for longer, DROP-1.
Nobody has tried to refute those, or to break the fixes. The independent checks went to ageing and to roles, and found 5 and 14 bugs.

- **LEFT-4** has had two designs. The second was shorter and closed more, but [lost a value](first-meetings.md), and was taken out.
- **SYNC-312** is worse than we thought. With real damage and a salvage on a mate, a tablet of 0.6.0 counted 19,872 of one insert's 20,000 rows. A fix that holds such a batch back is not yet merged.
- **LIMIT-13** breaks no promise of the requirements or the manual, but is not proved a limit either. Its page has five options.

## What the full runs of the tests found

They ran at loads of 100 to 250 on 32 cores, and all three were cut short for newer code.

| Failure | Cause |
| --- | --- |
| The odd fleet of 0.1.0 lost an entry, and nine cases of late writes listed values that were not lost | LEFT-4's second design. Its author had run the cases of upgrades' usual fleets, and none of these. |
| An insert's entry lacked values | HISTORY-1, an old bug. The load let a collection fall within the case. |
| A thief deleted a row | It was the thief's own, which a holder may delete. The test passed only if the mate missed the claim. |
| A restored depot held nothing back | The rig had taken a second backup, after the move. |
| The head office lacked a photograph, once in 36 runs | By inference, the case took a partial file for the whole, and killed both keepers. They still had it. |
| A hotspot's crews downloaded 3.0 MB, where 2.4 are allowed | Not proved, and nothing was changed. Two more runs took 1.1 and 1.2 MB. The failed one fell in a spike of load, in which a depot challenges healthy uploads. |
| A lapsed depot's crew could not deliver | An invite now states its scopes for `siding.invites`, and other depots refused that cell as a late change. By reading, one of 0.6.0 still does. |
| Two nodes differed | They had agreed for a moment before a mate's rows came. |
| `pgbench` printed no rate | By inference, no transaction had ended within its one second. |
| STRESS-9 passed unexpectedly | By inference, the upload began after the case's 20 s. It failed as expected twice, and now waits longer. |
| A test's sessions were too old for a new fleet | A new fleet now enables its features. |
| Two scripts, two pages of the manual, a seed's roles and two comparisons with PostgreSQL | They were run on roles and ageing before those were finished. |

[The second reading](second-reading.md) has the verdicts on most changed checks. These have none: the mate in `resumed_batch_behind_a_large_value_spins`, STRESS-9's wait, CORE-435's wait for a whole file, the repair that
`features_come_in_the_middle_of_an_upgrade_under_load` allows, the mate's wait in the seeded run of ageing, the two cases that had demanded DROP-1 and CORE-122, and the cases that roles changed.

## The length of the tests

They took 36 to 45 minutes. The cases are 345 minutes of mostly waiting, and ran 16 at a time after the simulation's 10 minutes. Now one runs for each core, and the simulation runs beside everything at the lowest priority.
