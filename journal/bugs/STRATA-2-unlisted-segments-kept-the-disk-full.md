# STRATA-2: a start on a full disk kept its unlisted segments

**Found by** an independent model-run test of the store's segments.

**How it showed.** Long transactions kept replaced segments until the disk was full, and the node was killed. It stayed read-only for good, with 85 MB of files that nothing needed.

**Cause.** A start that can open RocksDB only for reading skipped the removal. That was not idle caution: the watermark may have a last write that the log lacks, and that write may list a segment.

**Fix.** Such a start removes every unlisted file whose key is not among the bytes of that last write. A chance match only keeps a file.

**Tests.** `--case STRATA-2`.

**Cost.** None.
