# TOOLS-2: a second invite was not held against the seed

**Found by** an independent model-run test of the operator's tools.

**How it shows.** A seeded tablet whose first invite had expired joined with a narrower one, and showed the other scope's rows for good.

**Cause.** Seed and invite were compared only while no enrolment was saved, and the refused invite had saved one.

**Fix.** They are compared until the node is listed as a member.

**Test.** `cases_seeds_second_invites.py`.

**Cost.** None known.
