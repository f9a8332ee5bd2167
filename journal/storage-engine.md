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

**Settings that turned out to matter** (`crates/store/src/engine.rs`):

- One column family, because the Rust binding cannot ingest into several atomically.
- RocksDB's write stalls are off. They stop commits for what a merge did; the merge waits instead.
- Partitioned indexes and filters, in ingested files too: 17 µs a read against 186 µs with a small cache.
- No preallocation, which was 76 MB for each empty node.
- Snappy, not LZ4: RocksDB's LZ4 brings xxhash symbols that clash with those in PostgreSQL's parser.

**Summaries are merge operands.** The alternative, reading and rewriting each sum, was only reasoned about: a publish touches
thousands of buckets that commits touch too, so each would have needed catching up like a row. Additions commute, so they need
nothing. The price is that reading a hot sum folds its operands, which `max_successive_merges` bounds.
