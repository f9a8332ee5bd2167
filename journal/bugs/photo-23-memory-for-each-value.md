# PHOTO-23 (open in part): a first copy's memory grows with the number of large values

**How it showed.** A first copy peaked at 60 MB with 2,000 ordinary large values and at 110 MB with 30,000, which is 1.8 kB for each.

**Cause.** A batch is applied only when all of its ordinary values are here. Until then each had a want, a place in a link's queue, an entry in its `Fetch` and two pins, all in memory.

**Fix.** Values now wait for their turns (`State::give_turns` in `blobs/fetch.rs`). A node fetches 1,024 at a time, and each frame may have 16 beyond that, so that no peer holds up another.
The others have only a pin, and pins are counted by a hash. While it fetched 80,000 values a tablet's heap was 40 to 52 MB, where it had been up to 148 MB.

**Test.** `each_awaited_value_takes_over_a_kilobyte`, which is run by hand.

**Cost.** Side by side, that case took 90 s against 87 s.

**What is left.** Each value still has its pin, which by the sizes of the records is about 150 bytes. Applying the batch took another 35 MB for those 80,000. So `memory_grows_with_the_number_of_values`, which allows 5 MB
for 11,000 values, still measures 15 MB and is expected to fail. It is run by hand. To do without pins, values would have to be kept by their records on disk. Those expire, and another batch can delete them,
so a row could be applied without its photograph. That was not tried. A backlog from a tablet with more than about half a million values is still refused for its memory.

**What the open test measures.** We made the same first copies with values of 64 bytes, which stay in their rows. These are the tablet's peaks, from one run each:

| Rows | 1,000 | 12,000 | 24,000 |
| --- | --- | --- | --- |
| With large values | 63 MB | 81 MB | 104 MB |
| Without | 53 MB | 65 MB | 81 MB |

So the rows alone take 12 MB where the test allows 5, and it would fail even with no pins at all. The values add about 0.55 kB each, of which the pin is about a quarter.
Doing without pins would risk photographs for that quarter, so they stay. Where the rest goes has not been found. A fix should be judged against this control.
