# DESIGN-4: a tablet hides open work that got its time after its insert

**Found by** an independent model-run review of the design.

**How it showed.** The defect went when the tablet returned, while the head office was down.

**Cause.** The tablet judged only rows whose insert was in the period.

**Fix.** It judges every row there whose location or time was written unheard by the head office. If its carry fails, as on a full disk, the period now stays until that succeeds.

**Tests.** `--case DESIGN-4`.
