# BOUND-9: a rule waits for a dropped key of two columns

Found by a model-run review of the code, while its neighbours were fixed.

**How it showed.** A table takes its scope through a foreign key of several columns, which was dropped for good. Restored, it stays on the depots with `awaits_key`.

**Cause.** A rule with no foreign key can be stated only for one column.

**Fix.** The parent's name in a label can have several columns, and then has the child's too: `public.defects (id, region) FROM (defect, region)`. No stored type changes. 0.7.0 takes it for a parent that is yet to come, and keeps the table on the depots as before.

**Tests.** `--case BOUND-9`.
