# TRACE-7: an enrolment through a joining depot was never recorded

**Found by** a model-run tracing of failed fault runs.

**How it showed.** A revoked tablet came back with a new invite, at a depot that was itself still joining. It synced, but stayed listed as revoked, held its depot's batches back, and was refused once the invite had expired.

**Cause.** Only the greeting wrote an enrolment down, and only if the node and the invite's issuer were on the roster by then.

**Fix.** The membership remembers whom it has let in without a record, and writes each down at the first review at which it can. The peer need not be connected any more.

**Tests.** `--case TRACE-7`.

**Cost.** None.

**What it does not cover.** If that depot restarts before it has joined, the tablet's next call is recorded instead.
