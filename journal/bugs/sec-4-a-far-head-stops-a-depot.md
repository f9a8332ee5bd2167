# SEC-4: one frame of 140 bytes stopped a depot from serving anybody

**How it showed.** After a thief had signed a head at position 2^55, returning and new tablets got empty frames without end.

**Cause.** A batch was cut into frames by positions, whether or not there were rows at them.

**Fix.** In a long span, a stretch that has few items is lengthened until it has 256 or the span ends. Sums of positions saturate.

**Tests.** `a_head_far_beyond_its_rows_does_not_stop_the_fleet` and `heads_whose_positions_overflow_a_sum_do_not_stop_the_fleet`.

**Cost, and what is left.** Up to 257 keys are read ahead for each large frame. The progress that is shown for such a batch is still in positions.
