# The waits of one tablet's return

**Problem.** `return` took 8.1 to 8.7 s against a target of 8, and its bytes need only 6.1 s of the link.

## Method

The two folders of `return --table-scale 0.05 --seed 5` were kept from just before link-up. Each run restarted copies of them, behind a small emulator of `poor` that
recorded every packet. That shows when the uplink stands idle. Answers were not checked in these runs. They had three cores of a machine with a load of 100 to 270, whose
speed varied by half from one minute to the next. So the idle times mean more than the totals, and **nothing here shows that the target is met**.

## The timeline at `c5757dc3`

| | seconds | |
| --- | --- | --- |
| Waiting for the next probe | 0 to 0.8 | Set by what a tablet may send in a day. It is none if the system reports the link. |
| The probe, the handshake and the hello | 0.62 | One round trip each. Three runs in about fifty took 0.8 s more, presumably for a lost packet. |
| The first encoding, and slow start | 0.2 | |
| **Idle after the six blind steps** | **0.5 to 0.8** | They cross in 0.5 s. The next waited for three receipts, and was only then read and encoded. |
| The bytes | 6.1 | |
| The last flight, its losses and its decoding | 0.2 to 0.35 | |
| The last merge | 0.3 | On three cores the large step's merge also outlasts the tail, by up to 0.5 s. |

## What each change gained

| change | measure | without | with |
| --- | --- | --- | --- |
| **The lead-in goes once the transport has found the link good**, with no receipt. The second change was in these runs too. | From the first probe until all has arrived, with the tablet on two cores of its own | 8.07, 7.99, 8.28 | 7.63, 7.53, 7.57 |
| **A step of any size puts compaction off.** The blind ones were too small for that, and a compaction took a third of the tablet's CPU in the first two seconds. | The same, with both nodes on three cores | 8.88, 8.18, 7.75, 8.05 | 7.43, 8.21, 7.92, 7.92 |
| **The last third of the tail is a step of its own.** | Until all shows, on three cores | 8.16, 8.91, 9.14, 8.36 | 8.90, 8.56, 9.19, 7.86 |
| Encoding frames in turn while one core keeps ahead of the link (`b394e458`). Taken out again. | Idle seconds of the first four | 1.47, 1.10, 1.30, 1.04 | 1.46, 0.90, 1.06, 1.26 |

The second moves CPU and saves none. The third costs 0.03 s of bytes, and can gain only where the large merge ends before the tail does. By reasoning that is 0.15 s on a depot of eight cores.

With both nodes on three cores, all three together brought the last byte sooner (7.89, 8.19 and 8.49 s became 7.54, 7.93 and 7.73), but not the end (8.17, 8.79 and 8.83 s became 8.57, 8.84 and 8.70).
The new build was an incremental one, and so merges more slowly.
`return` itself, with that seed on the same cores, took 8.83 s before and 8.02 s after, in one run each and with every answer right.

## A wrong guess

We first let two seconds' worth be in flight. The large step then began at the same moment as the lead-in, their chunks shared the cores, and the link stood idle for as long as before.

## What is left

Twice the speed of SQLite's patchsets would be 7.0 s. The bytes and the three round trips come to 6.7, and a probe is awaited for 0.4 on average. So that takes fewer bytes, or a shorter greeting.

## Brought back

The lead-in before any receipt and the short last step were [taken out](after-0.4.0.md) and are back. So is the rule that a slow link's steps go by no more than the transport's rate ([steps.md](steps.md)).
That a step puts compaction off is not, since it saved no CPU. Nor are relays without cuts, which serve only a depot whose disk has no room for cuts.
