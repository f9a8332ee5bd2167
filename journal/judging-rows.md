# Judging rows by their values

## The problem

Independent model-run tests found about thirty bugs in [ageing](ageing.md), nearly all in plain use. Five let `siding.retire` delete rows that had to stay, and ten took rows off the tablets for good.
A row's fate rested on where it was stored and which parent its location named. Every write path had to keep those right, and nothing checked them against the row.

## The rules

1. **A period only proposes.** A row is retired only if its own table, time, exception, attachments and keys agree (`tables/src/database/retiring/needed.rs`). That shares with carrying only how a row is read.
2. **Every leaving row is judged by its values,** in `tables/src/database/carrying/carrier.rs`: before each step, by notes, by the sweep, for `siding.check()`, and on tablets. Its parents are found by its key.
3. **A referrer counts as gone by the steps that its own region has taken.** That is one comparison, `Stay::outlasts`, for tablets and regional depots alike.

Carrying reads no clock any more. It used to, so that no write could slip in between a carry and the closing. But such a row is still writable, and the cut-off judges it again.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| A referrer's region is not ready | Delay the other region's cut-off | One region with no backup would stop all that it refers to, without a limit. |
| | **Judge the ready regions together, and carry for the others** | Rows that refer to each other leave together in any week in which both regions are ready. |
| What the sweep reads | All periods, round and round | Its work would grow with the years. |
| | **Those whose heads have changed** | Each is read once after its cut-off, and once after an upgrade. It would miss a lost note of a referrer elsewhere, which `siding.check()` finds. |
| The head office's clock is ahead | Ask a peer's clock before each step | Periods must leave while all tablets are away, and a wrong start precedes any connection. |
| | Bring back what is young by its own clock | A clock that was reset would send the tablets every row that there has been. |
| | **The same, if a peer's clock agrees** | It takes two wrong clocks to do harm. |
| What a tablet judges | Every row with an unheard write, and what its own refer to | Built, and undone: its stale copies [revived deleted rows](bugs/TITHE-5-a-returning-tablet-revives-a-deleted-row-on-its-mate.md) on its mates. |
| | **Those whose location or time was written unheard** | A row that it has only reopened waits for the head office. |

## What went wrong

- Our first version let notes go by the clock, as before. A note that was still waiting when the test's clock jumped moved its row just after the backup, and the closing then waited for the next.
- It also carried every row of a table with no rule out of a region whose id reads as a week. The new part of `siding.check()` found that in the case of [AGE-1](bugs/age-1-retiring-deletes-a-scope-that-reads-as-a-week.md).
- A trial had once left three wrong rows on the head office in the seeded run. That run changed its model before `COMMIT`, which can be refused. It now does so afterwards, and compares the confirmed transactions too.

## What it costs

One run on four busy cores, with an incremental build, had a week of 100,000 visits and 900,000 readings, of which 1% were open work (`a_week_of_a_million_rows_is_judged_beside_commits_and_syncs`).

| | The head office's CPU | The slowest commit meanwhile | Its slowest arrival on a tablet |
| --- | --- | --- | --- |
| The closing, with the carry | 10.7 s | 0.01 s | 0.05 s |
| The cut-off, with the sweep | 11.3 s | 0.02 s | 0.07 s |

A pass judges one region after another on one thread. So at 22 s for a million rows, a head office can judge about 27 billion rows a week, and a region's step waits for those before it.

## Tests

`--case ageing`. `tests/cases/months.py` is the seeded run, whose model knows of each row whether it must be on each node.
