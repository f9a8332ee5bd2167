# FLAKY-2: a needless connection left an error

**Found by** a run of the cases on a busy machine.

**How it showed.** `tablet_whose_depot_is_dead_calls_an_advertised_one_until_it_is_back` failed once. The stand-in was left with "the connection was closed" in `siding.peers`.

**Cause.** Read, and not proved. A tunnel that was given up during its greeting was closed under the new connection, which nobody released. And a peer's trouble was only hidden by a later connection, so it showed again when that was released.

**Fix.** The tunnel and its connection are dropped together, and a release forgets earlier trouble.

**Tests.** That case, under load. No test forces the race.

**Cost.** None that was noticed.
