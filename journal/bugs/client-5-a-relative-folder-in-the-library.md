# CLIENT-5: a relative folder broke when the host changed directory

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Reads failed with `XX001` and writes with `58030`.

**Cause.** The path was resolved at each use.

**Fix.** The library makes its three paths absolute when it opens.

**Tests.** `--case CLIENT-5`.

**Cost.** None that was noticed.
