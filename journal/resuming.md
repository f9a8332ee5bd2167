# Staging a transfer, and resuming it at the byte

## One transfer, one lock

**Problem.** A batch's state was in five structs under five mutexes, and files were made, opened and removed under the inbox's lock, which every
session needs. The simulation has one thread, so it could not see their races, and several were found only by reading
([sync-rounds.md](sync-rounds.md)).

**Now** a `Transfer` is plain data with one state enum, whose moves are asserted. Its rows are a `Payload`, which the inbox lends to whoever does
I/O. What is ready is worked out on a copy of the transfers and a snapshot, with no lock of the inbox's, and a group is claimed only if none of
its members has changed since. Files that are thrown away under the lock are removed just after it, and every use of a file asserts that the
thread does not hold it.

Reading the heads that the judge needs beforehand, and judging under the lock, was only reasoned about. A gain of scopes reads every head and
the membership reads the store, so the list of what to read first would have been the judge all over again.

## What a break cost

A frame was staged only when whole, and a batch of fewer than 2,048 rows not at all. Frames reach 800 kB for ordinary rows, and reached 6 MB for
long ones, while 15 s at 250 kbit/s carry 470 kB.

| option | against it |
| --- | --- |
| Frames of a second or two of the measured link (reasoned, from the sizes in [transfer-format.md](transfer-format.md)) | An item costs 12.1 bytes in the largest chunks, 18.6 in chunks of 2,048 and 34.1 in chunks of 256. So the slower the link, the more bytes, even if it never breaks. The first frames are also cut before anything has been measured. |
| A coder whose model runs on from frame to frame (reasoned) | Chunks could not be made side by side or cached, and each break would lose the model. |
| Make the broken frame again, and send its end (reasoned) | One update of one of its rows changes all of it. |
| Write the whole encoded batch to a file, and resume at an offset (reasoned) | A depot would encode and write every tablet's whole batch at once, whatever the links take. |
| **Keep the few frames that are on their way, on disk if they are slow** | Chosen. Another peer cannot use the part of a frame, so a change of depot still loses up to one. |

So frames are not sized by the link. The link decides only what is written to disk: the receiver stages a frame that takes over a quarter of a
second, and the sender saves frames once one has taken 2 s. Long values close a frame at 1 MB.

Each reconnection also listed the lanes of what was staged, compared heads that differed in all of them, and sent a new manifest. With 200 lanes
that was 7 kB in a test. The receiver now names the transfer by a token and compares as if it were applied, which in the same test takes about 200 bytes
and no further round trip.

## Measured

Real nodes over the emulator, one run for each figure, on a shared machine with a load of about 100 on 32 cores. Bytes are those that occupied
the link towards the receiver. The nodes are killed with SIGKILL in turn, the sender first, and started again at once.

| transfer | link | kills | bytes | time |
| --- | --- | --- | --- | --- |
| 60,000 rows of 32 random bytes | `poor` | 0 | 2.00 MB | 5 s |
| | `patchy` | 0 | 2.11 MB | 113 s |
| | `patchy` | 3, 3, 4 | 2.23, 2.23, 2.31 MB | 131-133 s |
| the same before this work and that on the transport | `patchy` | 5 | 3.29 MB | 187 s |
| the same rows as a first copy, the receiver killed first | `patchy` | 3 | 2.17 MB | 130 s |
| 5,000 such rows | `poor` | 0 | 173 kB | 2 s |
| | `dire` | 0 | 179 kB | 105 s |
| | `dire` | 1, 1, 2 | 181, 189, 191 kB | 124-145 s |
| 150 rows of 30 kB | `poor` | 0 | 4.67 MB | 9 s |
| | `patchy` at 1 Mbit/s | 0 | 4.87 MB | 62 s |
| | `patchy` at 1 Mbit/s | 2, 4, 7 | 5.16, 5.48, 5.65 MB | 77-83 s |
| the same before this work and that on the transport | `patchy` at 1 Mbit/s | 15 | 28.2 MB | Not done in 420 s |

`return` on `poor` at `--table-scale 0.02`, seeds 1 to 3, took 15.43, 15.42 and 15.38 bytes a row before, and 15.45, 15.43 and 15.42 after. Both
nodes' CPU was 8.6, 11.3 and 9.0 s before, and 8.9, 10.3 and 9.1 s after. Its time was 0.2 to 1.4 s longer in all three pairs. That may have been the
load, or the flushes of the staging file, which then ran between two frames and now run beside them.
In three more pairs after that change, at a load of up to 320, it was 0.6 to 1.7 s shorter, with the same bytes. Neither set can tell a small cost from the load.

An idle reconnection is still about 8.5 kB. A trace shows three padded handshake packets of 1,200 bytes and two probes of the MTU, beside about
1.3 kB of greetings and sync together.

## Two depots over one poor radio

A tablet with two depots, each behind `patchy` or `dire`, downloaded most of its rows twice in four runs of five. The second session challenged
the first for being slow, and on such links a race is decided late or never. The time was no longer, since the emulator gave each link its own
rate, but on one radio it would have been. Scaling the waits by the connection's round trip did not help, for three reasons that the logs showed:

- A connection that only receives seldom measures its round trip, so the figure dated from a better link. The challenger now also uses the time
  that its own offer took to be answered.
- The second offer could come more than 4 s after the first, which then counted as stalled and was not trimmed from it. A depot's transfer now always is.
- When both links go down, the busy one is found silent first. Over a link that is no better, a depot now has 10 s.

In three runs on each link since, the second depot sent under 2 kB. The price is that a depot which dies is replaced 10 s later on such a link.

## Bugs, and whether the tests can fail

- **A second resumption left lanes out of the next manifest.** A span that was empty, and so only a condition, did not count as owed. A test of
  bytes showed it, because later rounds listed the lanes again. 278 simulated runs did not, since the transfer before it still had the condition.
- **A corrupt frame ended two sessions**, the one that read it and the one from which its transfer had been taken (seed 252).
- **Saving only the frames that were called slow** lost the first seconds of each new one when the sender restarted. Once a link is slow, the
  next frame is saved as soon as the last has arrived.

With resuming turned off, five of the ten tests of `resuming.rs` fail. If the sender does not add the manifest back into the comparison, 26 of the
simulation's 78 seeds do.

## Not done

- A manifest, a control message and a repair are not resumed, and a relay or an overtaking batch is resumed only at a whole frame.
- When a new round begins on a connection that stays up, the frames that the transport has already taken still cross the link, and are dropped.
- A power cut was tested by cutting and spoiling the ends of files, and not on a disk that loses what was not flushed.
