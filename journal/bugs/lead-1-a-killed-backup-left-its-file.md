# LEAD-1: a killed backup left its file for good

**Found by** an independent model-run test of the operator's tools, as a lead.

**How it showed.** Each killed `siding backup` left a hidden file, as large as it had got.

**Cause.** The file had a random name, so no later command could tell it from that of a running one.

**Fix.** It is named after its backup. Each command removes those in its directory whose lock files are there and free.

**Test.** `--case LEAD-1`.

**Cost.** A listing of the directory. The killed backup's `.blobs` directory stays, since it looks like that of a backup which was renamed. So do the files that earlier releases left.
