# PHOTO-19: an attachment that a racing USING missed read as NULL

**How it showed.** One depot made a column an attachment and took photographs while another rewrote it by a `USING`. New photographs read as NULL or
as the old ones, and `siding.dismiss` erased them.

**Cause.** The rewrite retires the column's cell, and nothing looked there.

**Fix.** While a column's newest write is an attachment in a retired cell, reading it fails with `42804`, and `siding.dismiss` spares it.
`siding.read_attachment` gives the bytes, which can be written back.

**Tests.** `attachment_missed_by_a_racing_using_reads_null`.

**Cost, and what is left.** Scans of an attachment column that was once rewritten are slower.
