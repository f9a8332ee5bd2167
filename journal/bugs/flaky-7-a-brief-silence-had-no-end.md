# FLAKY-7: a brief silence had no end

**Found by** reading, after `a_download_outlives_a_mate_that_is_killed_with_its_pieces` had stalled for 120 s on a very busy machine.

**Cause.** Read, and not proved to be that of the stall. Several loops of one connection share a task. Two of them stop sending when they see that the line is silent, and a third wakes them when the silence ends. If a silence began after that third had looked, and ended before it looked again, it woke nobody. The transfer then stood still until the next message, which may be an audit ten minutes later.

**Failed attempts.** 48 runs that paused the three nodes at random and killed the mate at a random moment all ended within 19 s. The pool's own deadlines and QUIC's windows were read, and no fault was found in them.

**Fix.** That loop waits for any change of the contact, and not for a state.

**Tests.** None forces the race, which needs a thread to lose its core between two lines.

**Cost.** Not measured.
