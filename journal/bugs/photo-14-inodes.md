# PHOTO-14: attachments used up a keeper's inodes

**How it showed.** A keeper fetched small attachments until no inode was left. It then took no large batch, and after a restart refused every write.

**Cause.** Only free blocks were looked at.

**Fix.** Fetching in the background stops while less than a twentieth of the inodes are free (1,000 at least, 50,000 at most). No large value or
scratch file takes the last 64.

**Tests.** `attachments_use_up_a_keepers_inodes`.

**Cost, and what is left.** One more `statvfs` for each new file.

**Second fix.** The disk was looked at only once in each round of tending, and a fast keeper made 500 files or more in between. The case failed so on an idle machine. It is now looked at as each value arrives.
