# USHER-5: a refused revocation stops a live depot's writes

**Found by** an independent model-run test of the retirement of depots.

**How it showed.** A depot had its disk replaced, and joined again under its name. `siding.revoke('north')` then failed with `55000`, since the earlier key is not connected. After that the live depot refused every
write with `58000`, "this depot is being retired". It happens if the live key sorts first. 0.7.0 goes on taking writes.

**Cause.** `require_words` asks the keys of a name one at a time. The live one gives its word and stops, the dead one is then found absent, and nobody calls the word off. By the code it lapses after a minute, which each new try renews.

**Fix.** It came with the fix of YARD-2. The key that was heard longest ago is asked first. If two live depots share a name and only the second refuses, the first still stops for a minute.

**Tests.** `--case USHER-5`, and its control in `cases_safety_refused_revocations.py`.
