# The storage engine

**Problem.** A merge of 300,000 rows must become visible atomically, with its index entries, while local commits go on. The
engine must also give consistent snapshots, and be small when idle, since a test fleet is thousands of processes.

**Options**, each tried before Siding existed by merging 300,000 rows of five keys into 10 million (one shared 32-core machine;
no CRDT, SQL or fingerprint work):

| | rows/s | local commit p99 / max |
| --- | --- | --- |
| RocksDB, one write batch | 129-144k | 473-724 / 748 ms |
| **RocksDB, file ingestion** | 174-201k | 5-9 / 20 ms |
| the same on 2 cores with a 4 MB cache | 104-136k | 7-9 / 15 ms |
| RocksDB, hidden versions and a flip | 102-109k | 4-6 / 13 ms |
| fjall 3.1.13, ingestion | 133-148k | 27-115 / 129 ms; 4-8 s when sustained |
| LMDB, one transaction | 29-41k | 6-9 s |

We had hoped for fjall, which is Rust and builds in seconds. Its snapshots saw half-applied write batches in five runs of five.
RocksDB's did so in none of 15 million.

**Choice.** RocksDB with ingestion. It costs 25 CPU-minutes of C++ for each build profile, which is why the scripts use one.

**Settings that turned out to matter** (`crates/store/src/rocks/tuning.rs`):

- One column family, because the Rust binding cannot ingest into several atomically.
- RocksDB's write stalls are off. They stop commits for what a merge did; the merge waits instead.
- Partitioned indexes and filters, in ingested files too: 17 µs a read against 186 µs with a small cache.
- No preallocation, which was 76 MB for each empty node.
- LZ4. It was Snappy at first; [depot-throughput.md](depot-throughput.md) says why not.

**Summaries are merge operands.** The alternative, reading and rewriting each sum, was only reasoned about: a publish touches
thousands of buckets that commits touch too, so each would have needed catching up like a row. Additions commute, so they need
nothing. The price is that reading a hot sum folds its operands, which `max_successive_merges` bounds.

## Compaction was the first bottleneck

The first load of a 40M-row depot slowed to 20,000 rows a second, and stack samples showed the publish waiting for compaction. We had
tuned for one merge at a time. Under a stream of them, each scatters index entries over the whole key space, so levelled compaction
rewrote a whole level for every few. Every index look-up also had to visit each file that was waiting in level 0.

Loading Harrowgate's 39.8M rows by COPY, on 8-core virtual machines of one kind, one run each (such machines can differ in speed):

| | rows after about 135 s | whole load |
| --- | --- | --- |
| levelled, RocksDB's defaults | 7.5M | stopped |
| levelled, 4 subcompactions | 13.4M | 491 s |
| the same with a 1 GB first level and 128 MB files | 11.6M | stopped at 32M after 518 s |
| tiered ("universal"), 4 subcompactions | 17.4M | 357 s |
| **tiered, and a file for each 16 MB of a publish rather than each 4 MB** | | **250 s** |

`return` at full size took 9.5 s levelled and 9.7 s tiered, which is within the noise. What tiers cost: a major compaction needs as much
free disk again as the data takes, and overwritten data can double the folder before one starts.

All of those runs already had Bloom filters on index keys. RocksDB's filters serve only whole keys unless it is told otherwise, and an
index entry ends in a row id, so each unique and foreign-key check had been seeking in every file.

**A limit that was no limit.** `max_successive_merges` silently gives up when the sum is not in the cache. Each commit then walked all
earlier additions to its summaries: 19% of the CPU in pgbench's TPC-B. Making it strict took 8 clients from 1,490 to 2,530 transactions
a second.

**The log is overwritten, not appended to.** PostgreSQL overwrites a file that already exists, and on the same disk its fsync took 0.1 ms
against our commit's 0.85 ms. RocksDB can reuse its log files, but then a damaged record cannot be told from the end of the log (see
[damage.md](damage.md)). Instead `store/src/rocks/wal_padding.rs` appends zeros ahead of RocksDB's offset. On a busy machine, the median of 500 bytes and an
fsync was 250 to 810 µs appended and 160 to 220 µs overwritten. The log is written twice, and its length no longer says where it ends:
the fault run's power cuts and one test of damage had both relied on that.
