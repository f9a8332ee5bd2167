# PHOTO-23 (open in part): a first copy's memory grows with the number of large values

**How it showed.** A first copy peaked at 60 MB with 2,000 ordinary large values and at 110 MB with 30,000, which is 1.8 kB for each.

**Cause.** A batch is applied only when all of its ordinary values are here. Until then each had a want, a place in a link's queue, an entry in its `Fetch` and two pins, all in memory.

**Fix.** Values now wait for their turns (`State::give_turns` in `blobs/fetch.rs`). A node fetches 1,024 at a time, and each frame may have 16 beyond that, so that no peer holds up another.
The others have only a pin, and pins are counted by a hash. While it fetched 80,000 values a tablet's heap was 40 to 52 MB, where it had been up to 148 MB.

**Test.** `each_awaited_value_takes_over_a_kilobyte`, which is run by hand.

**Cost.** Side by side, that case took 90 s against 87 s.

**What is left.** Each value still has its pin, which by the sizes of the records is about 150 bytes, and applying the batch takes more. A backlog from a tablet with more than about half a million values is still refused for its memory.

`memory_grows_with_the_number_of_values` is expected to fail, and is run by hand. It compares first copies of 1,000 and 40,000 large values with a control: as many rows whose values stay in them. It allows the values 5 MB.
In three runs the large values added 53 to 57 MB and the control 26 to 32 MB, so a value costs about 0.7 kB. Its earlier form allowed 5 MB for 11,000 rows with their values, and the rows alone take more than twice that.

No fix of this remainder has been tried. The pins are about a quarter of it. To do without them, values would have to be kept by their records on disk. Those expire, and another batch can delete them,
so a row could be applied without its photograph. Where the rest goes has not been found, nor whether it ends with the store's buffers.

**Second reading.** The new test is stricter about values: it allows the same 5 MB for 39,000 of them as the old one did for 11,000. It no longer counts the rows' own memory, which is not this bug, and
which the old one could never have passed with. Run again, it failed for the bug's reason, with 55 MB against the control's 32.
