# SEC-12: abandoned status requests used memory without limit

**How it showed.** A stranger who sent requests and hung up made a node grow by gigabytes.

**Cause.** Each request queued a job at once, and the job stayed when its connection was closed.

**Fix.** A request waits in its connection's task for one of the two threads, and only then makes a job. There are at most 128 connections.

**Tests.** The case `abandoned_status_requests_pile_up`.

**Cost, and what is left.** Nothing.
