# TRACE-5: a tablet that held back the moves of many writers hardly delivered its own work

**Found by** an independent model-run study of fault runs that had not ended.

**How it showed.** Two depots were apart. One had 130 writers' transactions across 30 scopes, and the other as many movers. A tablet that called both spent a whole core, and had not delivered 20 photographs after a minute.

**Cause.** There is a doubt for each pair of a named position and an arrival, which made half a million. Each judgement listed them all, asked every clearance about each, and then tried each against the held heads.
An earlier index of those heads by scope did not help, since they are all in the tablet's one scope.

**Fix.** Safety needs only to know whether there is any doubt, and blame only that each guilty head has a part in one. So a judgement lists about one doubt for each named position and one for each arrival
(`store/src/moves/borders/doubts.rs`), and looks the held heads up by what they name. Those who ask only whether there is a doubt stop at the first. The photographs took 7.7 s in one run, which is what they take with two writers.

**Tests.** `--case TRACE-5`. With invariants checked, as in the simulation, each such list is compared with the full one.

**What is left.** Each mover's clearance lists all earlier arrivals, so the held heads themselves grow with the square of the movers, and each judgement reads them.
