# KNOWN-13: one of 75 tablets did not become ready (open, not reproduced)

**How it showed.** One of three runs with 75 tablets timed out while waiting for a tablet to take logins. Its logs were lost.

**What was tried.** A lost wake-up in `net/src/fleet/catching_up.rs` is ruled out by reading: a node that is not ready looks again every 50 ms. A sound, non-strict tablet with a first copy waits 8 s at most, or for as long as an old folder is catching up.
So it most likely had no first copy yet. A tablet with two depots could wait minutes for that by [STRESS-2](stress-2-a-dead-depot-held-its-crews.md). One with a single depot could not.

**Test.** `seventy_five_tablets_start_at_once`, by hand. All were ready 5 s after the last start, when joining, after a stop and after a crash. If one is not, the case prints the reason that it gives its clients.
