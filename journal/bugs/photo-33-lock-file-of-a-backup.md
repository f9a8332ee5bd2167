# PHOTO-33: a backup's lock file emptied the target of a link, and did not fit a long name

**How it showed.** Whoever could write beside the backups could have a nightly job empty any file. And a backup with a name of over 242 bytes failed. The fix of PHOTO-4 caused both.

**Cause.** The lock file was created by its name with truncation, and that name was the backup's with a prefix.

**Fix.** It follows no link, truncates nothing, and has only as much of the name as fits.

**Tests.** `lock_file_of_a_backup_follows_a_link`.

**Cost, and what is left.** A link under that name makes the backup fail.
