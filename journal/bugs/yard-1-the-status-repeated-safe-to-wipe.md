# YARD-1: the status repeated "Safe to wipe"

Found by an independent model-run test of the operator's tools.

**How it showed.** Over a link of 600 ms the status said yes beside "Commits on no peer 1".

**Cause.** The answer was part of the survey, which is reused if it was slow.

**Fix.** A yes from a survey that began before the request is worked out again. A no may still be an old one.

**Tests.** The two cases of YARD-1.

**Cost.** Such a status can wait for the depots for a few round trips.
