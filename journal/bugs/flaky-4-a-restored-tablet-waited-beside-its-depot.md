# FLAKY-4: a restored tablet waited for good beside its depot

**Found by** CI's fault run, once in 44 runs on a busy machine.

**How it showed.** The tablet never took a login, although it was connected to a sound depot.

**Cause.** It had connected while the depot was mending, and a connection kept that verdict for life. That did no harm until REGION-4's fix made restored nodes wait.

**Fix.** For a restored node, a peer counts once it has said that it has joined.

**Tests.** `--case FLAKY-4`.

**Cost.** None.
