# TITHE-2: a tablet that left while earlier rows were closed never catches up after a long absence

**Found by** an independent model-run test of ageing.

**How it showed.** A tablet heard that rows from before the rule were closed, inserted an open row, and stayed away for 14 months. It then held the head office's batch back, also after a restart,
and logged `no period is open to carry a row to` every 2 s. 0.7.0 catches up.

**Cause.** `Carrier::keep` fails if no period is open and any call is pending. A failed `carry_unheard` now keeps the tablet from letting its past periods go, and no depot sends those to an overdue tablet.
The calendar that would open a period is in the held batch, once one transaction has written both a period and a global table.

**Fix.** A tablet's carry ignores calls. It deletes no row, so the failure guarded nothing there, and it should not move a row that the head office may have replaced.

**Tests.** `--case TITHE-2`.
