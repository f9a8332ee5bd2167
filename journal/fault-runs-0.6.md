# Fault runs before 0.6.0

All are model-run, with 9 nodes, 40 s of faults and the limit of 60 s. The nodes are those of `7b0b442d`.
Apart from CI's, they had four cores of a machine whose load was 230 to 330 on 32, and shared those with other work. So the times say little about the product.

## CI's seed 30 was seen to agree after 105 s

That was its only violation, and the closing reads agree. It has the signs of [KNOWN-15](bugs/known-15-a-closing-read-took-two-minutes.md).

| Seconds after the last write | What the record and the folders show |
| --- | --- |
| Before 0 | The last line of any node's log. The restored depot had been ready for 8 s. |
| 0 | The first round of closing reads begins. So soon after nine writes it can hardly agree. |
| 15 to 19 | The three depots and the strict node write to their databases for the last time. The tablets' folders do not tell, since they fetched photographs at the end. |
| 105 | The recorded round begins, and agrees. Its reads take 13 to 27 s on the tablets, and 26, 52, 69 and 79 s on the full nodes. |

A round ends with its slowest read, and one that begins after 60 s is the last. So the round before took at least 45 s, and was probably the first.
Only the last round was recorded, so when the tablets agreed is not known.

**Wrong guesses.** We first suspected the new waits: for safety before a first move, of a restored depot, of a reassigned tablet. A node that waited and then went on would have written after 19 s, and no full node did.
Then we suspected a statement that had become slow:

| A closing read's statements, on a copy of a depot's folder | The node's processor time |
| --- | --- |
| The depot that took 79 s | 1.8 s, mostly `siding.check()` and the rows of `loads` |
| The same with the run's cache of 32 MB | 1.6 s, and 1.5 s when it takes the machine for one of 32 cores |
| A folder of 0.5.0's, read by 0.5.0 | 1.34, 1.20 and 1.04 s |
| That folder read by 0.6.0, alternately | 1.25, 1.13 and 1.27 s |

The copies were read after a restart, so this does not rule out a slowness that lives only in a running node's memory. No later run showed one.

**Why a read took fifty times as long** is inferred, and was not measured. The kernel shared the processors among login sessions (`sched_autogroup_enabled`), and about ten were busy when we looked, some minutes later.
All of CI's tests together then get the share of one, which the load average does not show.

**What was wrong with the test.** It timed its own reads. The time to agree could only be a sum of whole rounds, and the first was begun when it was all but sure to be wasted.

| Option | Verdict |
| --- | --- |
| A longer limit, or fewer closing statements | Weaker. |
| Leave the reads' time out of the 60 s | Weaker, since the nodes sync meanwhile. |
| Begin one more round just before the limit, beside a slow one | As strict, but it doubles the load where that is the trouble. |
| Ask `siding.wait_for_sync` first | It takes the product's word, and may prompt a sync. |
| Poll counts of marks and fingerprints, and begin a round when they are alike | Chosen. |

A run still passes only if a full round that began within 60 s agrees. A glance compares a part of what that round compares, so it can only put it off.
What is lost is that closing statements used to run, unchecked but for errors, on nodes that were still syncing. A starved run can still fail, if a round differs in something that glances miss.
The record now has each round that differed, with its times and the difference, and each closing query of over half a second.

## Runs

Those in one row ran side by side.

| Seed | What | Agreed after | Slowest closing read |
| --- | --- | --- | --- |
| 30 | 0.6.0 | 6.9 s | not kept |
| 30 | 0.5.0 and 0.6.0 | 10.9 and 13.7 s | 11.7 and 10.0 s |
| 30 | 0.5.0 and 0.6.0 | 33.1 and 14.4 s | 11.4 and 6.1 s |
| 30 | Beside 48 busy loops, without glances and with them | 22.8 and 5.8 s | 22.2 and 17.3 s |
| 6101 | Without glances | 10.5 s | |
| 30, 6102, 6104, 6105, 6106, 6108 | With glances, at a load of 65 to 110, one or two at a time | 7.0, 0.7, 1.3, 5.2, 8.0 and 0.7 s | |
| 6110 | The same. **It broke `PhotosKept`** | 1.3 s | |

No other had a violation. One more run of 0.5.0, with a limit of 0, served only to keep a folder. It used the new lab, whose restores that release cannot open.

## FAULT-1: seed 6110 left two lost photographs unlisted

The test lacked a step. The clone committed two attachments 0.4 and 0.7 s before its folder was emptied. Their rows arrived and their bytes did not, which is allowed. But no node listed them as `incomplete`.

The clone ran under a key of `tablet-0`, which had since joined again with another. The name was shown as shared, and neither key was revoked. The manual promises the entry only once the tablet is revoked.
The run does that for such a key (`revoke_abandoned_key`), but only when it awaits collection, which multiples of 5 do not. CI's seed 30 lacked it too.

At first that was not confirmed: on a copy of the first depot, revoking either key listed nothing more within 8 s. But a depot first asks the others, and none was in reach.
We then started copies of all four full nodes together, with 0.6.0. They listed three photographs. Within 10 s of revoking the abandoned key, the three that we asked listed the other two as well.

Until then its node may only be offline, so no node could list them. Every run now revokes that key, and no check has changed. `cases_photos_lost_clones.py` has the same on real nodes,
and the form in which the tablet keeps the key and says itself that it lacks the file.
