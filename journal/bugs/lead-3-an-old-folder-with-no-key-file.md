# LEAD-3: an old folder with no key file passed for upgraded

**Found by** an independent model-run test of the operator's tools, as a lead.

**How it showed.** A folder of 0.4.0 with a spoilt `FORMAT` and no `node.key` opened without an upgrade.

**Cause.** A folder with no key file was taken for a new one.

**Fix.** It is new only if its database has no key either.

**Test.** `--case LEAD-3`.

**Cost.** None known.
