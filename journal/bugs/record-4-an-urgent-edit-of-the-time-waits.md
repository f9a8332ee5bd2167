# RECORD-4: an urgent edit that sets its row's time waits for the backlog

**Found by** an independent model-run check of a record of clients' requests.

**How it showed.** With `seen_at = now()` it arrived after 59 s, and without in one.

**Cause.** It was a move, and a move has no footprint.

**Fix.** A later time moves nothing in an open period.

**Tests.** `--case RECORD-4`.

**What is left.** An earlier time or NULL is still a move, as the manual now says.
