# TALLY-5: a spoilt flag in a staging file shows rows without their large values

**Found by** an independent model-run test of bad bytes in staging files.

**How it showed.** A tablet had staged a transaction's rows, and was stopped while it fetched their ordinary large values. The lowest bit of one record's flag was flipped. Started offline, the tablet counted all of the
rows, and reading their values failed with `XX001`. Nothing was listed. It mended once the depot was back. attachments.md says that a row never shows without its ordinary large values.

**Cause** (read; the control agrees). The flag lies outside the frame's checksum (`read_record` in `sync/src/staging/files.rs`). `HasRequirements` and `Plain` differ by one bit, and `Payload::recover` skips a plain frame's rows.
So it skips their signers and late edits too.

**Fix.** The flag of a plain frame is now `0xfc`, which is six bits or more from every other. The 0 of earlier releases is read as "has requirements", which only costs reading the frame. A checksum cannot cover the flag, since that is written after the frame is.

**Cost.** A transfer that 0.7.0 staged is read once more at the start.

**Test.** `rows_wait_for_their_large_values_although_a_staged_frames_flag_is_spoilt`.
