# PHOTO-14: attachments used up a keeper's inodes

**How it showed.** A keeper fetched small attachments until no inode was left. It then took no large batch, and after a restart refused every write.

**Cause.** Only free blocks were looked at.

**Fix.** Fetching in the background stops while less than a twentieth of the inodes are free (1,000 at least, 50,000 at most). No large value or
scratch file takes the last 64.

**Tests.** `attachments_use_up_a_keepers_inodes`.

**Cost, and what is left.** One more `statvfs` for each new file.
