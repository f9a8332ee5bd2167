# TALLY-3: a late value was archived on arrival

Found by an independent model-run test of the core.

**How it showed.** A tablet's value lost after five weeks offline. The head office archived it at once, which took it from every other node, and was restored from that day's backup.

**Cause.** The 30 days count from the write, and they were all that stood for "a backup has it".

**Fix.** A depot that has a backup archives a value only once its write is safe on the full depots. After a restore the stub then meets the value, and that is archived again. To count from the arrival would need a record for each lost value. To wait on a depot that is never backed up would let rows grow for ever.

**Tests.** The three cases of TALLY-3.

**Cost.** With one full depot, a row's early archiving waits for the next backup, and one late value holds up the others of its step. A waiting depot asks its peers every few seconds.

**What is left.** A depot that has never been backed up archives at once, even while a second full depot is away.
