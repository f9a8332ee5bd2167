# STORE-4: damage to the last record of the list of files dropped a commit

**How it showed.** One bit flipped in the length of the MANIFEST's last record. The node started as if all were well, without the 5,000 rows of that commit.

**Cause.** A flaw with nothing after it was taken for a write that a crash had cut short, and only the file's length was compared with the watermark.

**Fix.** The list is damaged if its *sound* writes end before the watermark. The watermark now counts only whole writes, and follows RocksDB to a new list
before an ingested commit is acknowledged. It used to notice a new list one write late.

**Test.** `spoilt_last_manifest_record_drops_commit`.

**Cost.** The list, of 1 MB at most, is read again whenever it has grown. See STORE-17 for power cuts.
