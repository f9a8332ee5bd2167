# AGE-16: a regional depot drops a row that a later aged row refers to

**Found by** an independent model-run test of ageing.

**How it showed.** A tablet's late visit referred to one that was three weeks older. The depot listed it as an orphan for three weeks.

**Cause.** Nothing was judged before regional depots dropped a period.

**Fix.** The head office judges it then too, and moves such a row to its referrer's period, which has left the tablets.

**Tests.** `--case AGE-16`.
