# OPS-5 and OPS-12: signals that said the wrong thing

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A damaged database and a full disk gave no warning (OPS-5). A revoked tablet kept the series on which its absence is alerted (OPS-12).

**Cause.** The report never asked the store how it was. The metrics listed every member.

**Fix.** The report warns of damage, of a disk that takes no writes, and of one that is nearly full. A node that is shut out has no series.

**Tests.** `--case OPS-5` and `--case OPS-12`.

**Cost, and what is left.** Each report writes one page to a scratch file, since a quota shows in no other way. `/healthz` keeps its documented meaning: a supervisor that restarted such a node would only end its reads.
