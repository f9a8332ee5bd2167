# A regression in small commits that was not there

**Problem.** With one pgbench client and an ordinary login, 0.7.0 seemed to do 35% fewer single-row inserts than 0.6.0: 697, 968 and 1,094 a second against 1,191, 1,668 and 1,488.
TPC-B seemed 16% slower and look-ups 11%. The suspects were the checks of roles, the office's tasks and ageing.

**It did not reproduce.** Both versions ran at once on a disk, and the client went from one to the other each second, for six turns.

| A second | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| Inserts, turn by turn | 1,053, 728, 508, 712, 978, 1,265 | 897, 744, 525, 654, 949, 1,485 |
| Their mean | 874 | 876 |
| Inserts with a tablet connected, three turns | 796, 934, 1,164 | 735, 1,147, 1,165 |
| Look-ups | 8,637 | 8,977 |
| TPC-B | 548 | 502 |
| TPC-B, twice more | 539, 511 | 580, 550 |
| TPC-B in memory, twice | 719, 773 | 763, 867 |

One binary varies by more than twice from turn to turn, and the two rise and fall together. So the first figures most likely measured the shared machine. A loss of under 10% could still hide in these.

The profiles agree to about a point for each function, and none of the suspects shows in them. An insert spends 47% in writing its group, 12% in the memtable, 8% in checking the unique key and 6% in waking the thread that syncs.
Nothing was changed.

**Lesson.** On a shared machine, compare two builds in short alternating turns.
