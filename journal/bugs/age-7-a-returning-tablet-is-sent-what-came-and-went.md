# AGE-7: a tablet that returns to its only depot is sent the rows that came and went

**Found by** an independent model-run test of ageing.

**How it showed.** After 16 weeks away it downloaded and showed five aged periods in which it had written nothing.

**Cause.** Its answer allowed the next cut-off at once, which no longer named it as overdue. It could then read every period that it had yet to drop.

**Fix.** A tablet stays overdue until it says that it has dropped the periods which it missed, and says so as soon as it has.

**Tests.** `--case AGE-7`.

**What is left.** A tablet of 0.7.0 says so only with its next answer, so it is overdue for a week longer.
