# STORE-8, STORE-9 and STORE-10: a salvage revived deleted rows, skipped packed ones, and gave up whole files

**How it showed.** With a damaged list of files, `siding salvage` brought back rows that had been deleted and collected (8), and took a stale loose row in place of
its newer packed form (9). One bit in a file's footer lost all 80 commits in the file, though every block of rows was sound (10).

**Cause.** The salvage read through RocksDB, which opens no file with a bad footer or index, and whose repair leaves out ingested files. To make up for that it took every
old value from every file, with no way to tell which was the newest.

**Fix.** The salvage reads the files itself (`rocks/table_file.rs`, `rocks/damaged_database.rs`). It finds blocks by their shape and checksum, and the newest change of each key
wins, deletions included. The repair, the one-file databases and the copies of files are gone. The order of ingested files comes from the list of files, or from a copy of
it that the watermark keeps. If both are gone it comes from the files' numbers. A row in a damaged range is dropped if its items show that nothing of it is current.

**Tests.** `salvage_revives_deleted_rows`, `salvage_skips_packed_updates`, `sound_blocks_of_a_file_with_a_bad_footer_are_all_saved`, and the sweep
`whatever_is_damaged_each_commit_is_whole_or_its_loss_is_listed`, which harms every file of a database with unsynced commits.

**Cost.** We now depend on RocksDB's file formats, so an upgrade of it must pass that sweep. `rows/` has one more file, `SPARE-LIST`.

**What is left.** See STORE-22 for a file that is gone with all trace of a delete.
