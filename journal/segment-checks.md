# Checks of segments against faults

A second pair of eyes on the segment store, shortly after it was merged. No fault was
found. The runs were short and small, and the verdicts on what was read are a model's.

## What was run

`tests/cases/cases_segments_crossed.py` has two cases, run by hand:

- **Power cuts**, among `VACUUM FULL`, schema changes, backups and long snapshots, against
  an exact model. Two seeds, 10 cuts and 934 commits in all: exact.
- **Damaged layers** (deleted, cut, a flipped byte, zeroed; with and without their list).
  Three seeds, 15 harms: exact wherever the writes had been delivered, and otherwise exact
  or listed as a loss. The oracle is loose there: a listed loss excuses any difference.

With a temporary patch that ran `VACUUM FULL` on a random node several times a second, so
that rows were in segments and not only in the log: one seed each of `crossed.py` and
`regional.py`, 57 cases of ageing, history and collection, and 190 of undo and moves (that
run was cut short by a time limit). All passed. Three seeds of `siding-lab` faults, two of
them with disk faults only, showed no violation.

## Not covered

- An upgrade under faults, a disk that fills during `VACUUM`, and anything at size.
- The sync simulation's `damage()` loses tables and logs, never a segment.
