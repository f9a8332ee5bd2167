# PHOTO-23 (open): a first copy's memory grows with the number of large values

**How it showed.** A first copy peaked at 60 MB with 2,000 ordinary large values and at 110 MB with 30,000, which is 1.8 kB for each.

**Cause.** A batch is applied only when all of its ordinary values are here. Until then each has a want, a place in a link's queue, an entry in its `Fetch` and two pins, all in memory.

**Fix.** None has been tried. Smaller records would only move the limit. A real fix reads the references back from the staging file a window at a time, and keeps the values that have come by
their records on disk instead of by pins.

**Tests.** `memory_grows_with_the_number_of_values`, which is expected to fail and is run by hand.

**Cost, and what is left.** No data is lost. A million ordinary values, which is at least 32 GB of them, take about 1.8 GB. A backlog from a tablet with more than about half a million is refused for its memory.
