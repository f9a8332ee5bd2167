# AGE-2: a row that is reopened while the head office's clock is behind never comes back

**Found by** an independent model-run test of ageing.

**How it showed.** A regional depot reopened an aged row while the only full depot ran 30 days behind. It was not on the tablet two weeks later.

**Cause.** What was leaving went by the clock alone, so the row's note was cleared with nothing done.

**Fix.** Carrying reads no clock any more. A period is leaving if the calendar has closed it, or the step that is being taken does.

**Tests.** `--case AGE-2`.
