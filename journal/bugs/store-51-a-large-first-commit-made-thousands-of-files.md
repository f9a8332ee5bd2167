# STORE-51: a large first commit was compacted into files of 1 MB

**How it showed.** A new node took 5 million rows in one commit, and then had 635 files for 650 MB, each of them open. At that rate a depot would have many thousands, and could meet the limit on open files.

**Cause.** Compaction makes files of about a thirty-second of the database (STORE-2). That size was raised just after an ingestion, by when the compaction had begun with the size for an empty database.

**Fix.** It is raised before the ingestion, for the database as it will be. The same load now leaves 21 files, and a start takes 0.05 s where it took 0.14 s.

**Test.** `first_large_commit_is_compacted_into_hundreds_of_files`.

**Cost.** None.

**Second reading (c0163bdf).** The case is stricter: it keeps the limit of 80 files, requires the compaction, without which it used to pass, and checks the files' mean size.
If only the added inserts make a compaction due, the size has been raised by then with or without the fix, so such a run proves nothing and still passes.
