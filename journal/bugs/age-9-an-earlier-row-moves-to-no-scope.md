# AGE-9: a row from before its table's rule is moved into a scope that does not exist

**Found by** an independent model-run test of ageing.

**How it showed.** Such a reading was given a new visit, which then moved to another region. No tablet had the reading afterwards.

**Cause.** It stayed in its region itself, under a parent that had never lived there. The store then took the region's id for a week.

**Fix.** A row that is given a parent in a period goes to the period for its time. A scope that is neither a region nor one of its periods counts as having left, so the sweep brings back what 0.7.0 put there.

**Tests.** `--case AGE-9`.
