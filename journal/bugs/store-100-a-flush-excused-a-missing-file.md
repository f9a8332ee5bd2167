# STORE-100: an unlisted flush excused a missing file

**How it showed.** Found by reading. A node had lost its list of files and a file of ingested rows, and the spare list was from before the last flush. The salvage dropped those rows, and listed nothing.

**Cause.** A listed file that is missing is no loss if a compaction that the list lacks has replaced it. Any unlisted file that was not ingested passed for the output of one.

**Fix.** Only a file that has changes as old as the listed ones does.

**Test.** `a_missing_file_is_listed_although_the_list_of_files_lacks_a_flush`.

**Cost.** A loss of unknown rows can be listed that is none, if such a compaction has left nothing of the listed files in any of its outputs.

**Tried for 0.6.0, and not reproduced.** We overwrote every row of the listed files seven times, had them compacted, and put the old spare list back. A false entry did come, but by reading it is STORE-70's: that list also lacks later commits, so every key is in doubt anyway.
We found no way to have a compaction leave nothing of the files of a list that has every commit.
