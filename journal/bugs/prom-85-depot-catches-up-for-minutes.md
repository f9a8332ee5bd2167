# PROM-85: a busy depot that takes its folder for old refuses logins for minutes (open)

**How it showed.** In fault seed 610001, with 20 nodes, on a machine whose load was about 300 for 32 cores. A depot took no logins for 122 s after a power cut, the last 90 s of them with no fault left, and opened
about 30 s after the clients had stopped. In a second run of that seed, made to see the message, the founder took none for 80 s. Both runs failed `KeepsRunning`, since the faults could not be undone in 90 s. Nothing was lost or wrong.

**Cause.** Not proven. In the second run the depot said that its folder was old, and named the same two peers in turn, for 35 s, mostly with all rows of their batches there. The fleet had a large backlog.
Since [SYNC-8](sync-8-old-folder-answers-early.md) an old folder waits for every connected peer, and any traffic with one counts as progress, also what is sent to it (`follow_sources` in `net/src/fleet/catching_up.rs`).
A peer whose first batch is not applied counts as done only while that is held back, and not while it waits for another peer's. So with many peers that go on writing, the wait has no bound. It is not known why the first
run's depot was waiting, nor whether a fleet with enough CPU can meet this.

**Fix.** None has been tried. To open sooner would answer from an old folder, which is what SYNC-8 was.

**Test.** None but that seed, on a busy machine. It did not show in 108 runs of 9 nodes beside it.
