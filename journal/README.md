# The journal

Why Siding is built as it is. Each page takes one subject: the problem, the options that were tried or only reasoned about, and what went
wrong. Its figures are those of the day; [docs/benchmarks.md](../docs/benchmarks.md) has the current ones. Start with the first page.
Models wrote all of it, and made the studies, reviews and second readings that it mentions.

[bugs/](bugs) has a page for each bug that was found at `737ac3f` or since: how it showed, its cause, its fix and its test. Where it differs from a page below, it is the newer.

## The goal

- [The main job, and the number to watch](main-job.md)
- [Benchmarks that cannot flatter us](benchmarks.md)
- [Benchmark runs before 0.4.0](benchmark-runs.md)
- [What Harrowgate's full size showed](scale.md)
- [What a row costs a depot](depot-throughput.md)
- [A depot's commits during a rush, and the work that follows a merge](depot-work.md)
- [A week for 75 tablets in 60 seconds](week-end.md)
- [The CPU of merging](merge-cpu.md)
- [Compaction in a burst, and a short way for plain rows](merge-bursts.md)
- [Removing passes from a merge](merge-passes.md)
- [What a resync costs besides storing rows](merge-flat.md)
- [What a tablet spends outside the merge](wire-cpu.md)
- [Counting a merge's work](merge-work.md)
- [A merge and the processor's caches](merge-caches.md)
- [A weak tablet decodes first](decoding-first.md)
- [Small commits](small-commits.md)
- [What is done under the commit lock](commit-lock.md)
- [One large COPY, and enrolment](copy.md)
- [First copies, and a merge's fsyncs](first-copies.md)

## Rows and storage

- [What identifies a row](row-identity.md)
- [Stamps: versions, places and wrong clocks](stamps.md)
- [Listing the values that lose](lost-updates.md)
- [Sums, groups, duplicates and local tables](merge-policies.md)
- [The storage engine](storage-engine.md)
- [How rows lie on disk: packs](row-layout.md)
- [Bulk rows outside RocksDB: segments](segments.md), and [checks of them](segment-checks.md)
- [The bytes of a segment, and how rows are read from layers](segment-files.md)
- [Publishing without a stall](publishing.md)
- [One pipeline in the store's write path](write-pipeline.md)
- [A cache of key ranges above RocksDB](page-cache.md)
- [A row that changes scope](moves.md)
- [Whole transactions across moves](borders.md)
- [What many moves cost](cost-of-many-moves.md)
- [How rows leave the global scope](closing.md)
- [Late writes to a row that has a new id](claims.md)
- [The values that a row leaves behind](left-values.md)
- [Scope rules for schemas that were not made for them](null-scopes.md)
- [Large values on one node](large-values.md)
- [Collecting tombstones](collection.md)
- [A delete ends only what it saw](what-a-delete-saw.md)
- [What a backup and a salvage carry over](own-records.md)
- [A damaged file](damage.md)
- [Crashes and damage among segments, and their upgrade](segment-faults.md)
- [Which heads a salvage keeps, and what a collected row leaves](salvaged-heads.md)
- [Absence may hide, and only a witness may erase](witnesses.md)
- [What a salvage lists, and when an entry goes](listed-losses.md)
- [Syncing with a full disk](full-disk.md)
- [Compaction in steps](compaction-in-steps.md)
- [Which of RocksDB's errors promise that nothing was committed](rocksdb-errors.md)

## Sync

- [One rule for publishing, and one way to recover](sync-rounds.md)
- [Work that passes a held batch, and what a transaction comes with](overtaking.md)
- [Work that passes a half between depots](lane-ties.md)
- [Urgent transactions](urgent.md)
- [A hotspot that made resync slower](hotspots.md)
- [A depot's death that doubled the time](failover.md)
- [Handing a scope over for the cost of the difference](handing-over.md)
- [The transfer format](transfer-format.md)
- [A small edit of a large value](edited-large-values.md)
- [Staging a transfer, and resuming it at the byte](resuming.md)
- [The transport: filling a poor link](transport.md)
- [Outages, new addresses, and keeping quiet](outages-and-quiet.md)
- [A path without UDP](tcp-path.md)
- [Finding a crew on a hotspot](discovery.md)
- [Sharing a bottleneck, and the main job through the real kernel](congestion.md)
- [A mesh that does not drown](mesh.md)
- [A silent peer delays nobody](silent-peers.md)
- [Any depot serves any tablet](roaming.md)
- [Moving a tablet to another region](reassigning.md)
- [A depot gives a scope up](scopes-and-safety.md)
- [Ageing by periods](ageing.md)
- [Rows from before a rule, and retiring](earlier-rows-and-retiring.md)
- [Judging rows by their values](judging-rows.md), and [what periods cost](period-costs.md)
- [What grows with the years](years.md)
- [Syncing with 0.6.0](syncing-with-0.6.md)
- [A backlog that shows in steps](steps.md)
- [The waits of one tablet's return](return.md)
- [Passing a crew's work on as it came, and live commits](relays.md)
- [What a depot does first when 75 tablets return](rush.md)
- [What else a depot does while a crowd's rows wait](swamped.md)
- [What a second depot costs](two-depots.md)
- [A crew's links together](pools.md)
- [Membership without agreement](membership.md)
- [Monday for the whole fleet](monday.md), and [what grows with a fleet](growth.md)
- [Regional depots without a head office](regional-depots.md), and [placing their copies](placement.md)
- [Moving large values](moving-large-values.md)
- [Custody follows the file](custody-follows-the-file.md)
- [Letting go of a copy](letting-go-of-a-copy.md)
- [A head is no proof of rows](holes-and-vouchers.md), and [the author's word](the-authors-word.md)
- [Releases that sync with each other](releases-that-sync.md)
- [Strict mode](strict-mode.md)
- [Hardening: resumed transfers, fuzzing, slots and grants](hardening.md)

## Tables

- [Transactions on one node](transactions.md)
- [Rows that merge under an open transaction](open-transactions.md)
- [A schema that merges](schema-changes.md)
- [No excuses for a late write, and a history of what is removed](history.md)
- [Bringing held work to a full depot](ending-waits.md)
- [A history of all that a depot applies, undo, and the feed](history-of-merges.md)
- [An undo is exact, and an undelete only inserts](exact-undo.md)
- [Keeping what a drop removes](removed-rows.md)
- [What a change of type drops](rounding-casts.md)
- [Saving rows before a merge erases them](saving-before-a-merge.md), and [keeping dropped rows until they are safe](escrow.md)
- [A claim says what its author ended](accounts.md)
- [Roles, privileges and row security](roles.md), and [revocations that beat what they cover](revocations.md)
- [One change of the schema at a time](schema-ownership.md)
- [The check after a fork](schema-forks.md)
- [Who may change the schema](schema-rights.md)
- [Private copies, and rules in dumps](private-copies.md)
- [Finding conflicts without slowing a resync](conflicts.md)
- [Values without cells](values-without-cells.md), [expressions that fail](failing-expressions.md), and [what an expression meant to its author](authors-of-expressions.md)
- [Materialized views in a fleet](materialized-views.md)
- [Serial keys on 3,040 offline nodes](sequences.md)

## SQL

- [The SQL engine](sql-engine.md)
- [The syntax tree](parser.md)
- [Values, functions and their encodings](values.md)
- [The planner and the executor](query-engine.md)
- [Large queries on a tablet](large-queries.md)
- [Migrations that do less](light-migrations.md)
- [A regression in small commits that was not there](small-commits-regression.md)
- [Limits on memory](memory-limits.md)
- [Statements that outgrow memory](spilling.md)
- [Collations](collations.md)
- [Text search and inverted indexes](text-search.md)
- [Exclusion constraints, partitions and real schemas](real-schemas.md)
- [Imported partitions follow their table](imported-partitions.md)
- [Sessions, DDL and procedural code](sessions.md)
- [COMMIT in a procedure, and what stored SQL means](procedures-and-stored-sql.md)
- [Stored SQL keeps its meaning](stored-meanings.md)
- [The system catalogs](system-catalogs.md)
- [The PostgreSQL port: a thread for each connection, and our own codecs](wire-protocol.md)

## Operating and checking

- [Moving in, watching and backing up](operating.md)
- [The office's view of the fleet](the-offices-view.md)
- [Upgrading in place](upgrades.md)
- [Converting the data of 0.1.0](converting-format-2.md)
- [What earlier releases left wrong](earlier-releases.md), and [updates of 0.3.0 that lose after the upgrade](first-meetings.md)
- [The simulation](simulation.md)
- [Fault runs](fault-runs.md), and [those of 0.6.0](fault-runs-0.6.md)
- [The promise checks](promise-checks.md), [those of 0.3.0](promise-checks-0.3.md) and [those of 0.6.0](promise-checks-0.6.md)
- [An independent check of 0.7.0's changes to sync](sync-checks.md)
- [A second reading of the tests that changed for 0.4.0](second-reading.md), and [for 0.6.0](second-reading-0.6.md)
- [Second readings of the checks that changed for 0.8.0](second-readings-0.8.md)
- [Which limits stand](limits-that-stand.md)
- [What the bug pages had left](remainders.md), and [the evidence for the open bugs](open-reports.md)
- [What became of each known bug and limit of 0.4.0](account.md)
- [Putting the checks of the promises into CI](stricter-checks.md)
- [The independent check of 0.7.0](checks-0.7.0.md), and [attempts to break its last changes](breaking-0.7.0.md)
- [Runs against PostgreSQL and other projects' suites](compatibility-runs.md)
- [A manual for strangers](manual.md)
- [The work that followed 0.4.0](after-0.4.0.md)
- [Independent tests since 0.4.0](independent-tests.md)
- [Putting 0.6.0 together](making-0.6.0.md), [0.7.0](making-0.7.0.md) and [0.8.0](making-0.8.0.md)
- [What the fixes after 0.4.0 cost](cost-of-fixes.md)
- [Running on other kernels](platforms.md), and [on ARM, on Windows and inside an application](embedding.md)
- [The main job at full size](full-size.md)
- [Benchmark runs between 0.4.0 and 0.5.0](benchmark-runs-0.4.md)
- [Benchmark runs of 0.7.0](benchmark-runs-0.7.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [What the tests found while segments came in](making-0.7.0-segments.md)
