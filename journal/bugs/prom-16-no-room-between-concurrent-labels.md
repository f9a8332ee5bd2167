# PROM-16: no label fits between two that depots added at one place (open)

**How it showed.** Two depots that were apart each added a label before the same one. A later `ADD VALUE` between the two failed with 54000, and always will. Seed 1023 of
`record.py`. 737ac3f has it too.

**Cause.** `insert_label` (`sql/src/ddl/types.rs`) gives a new label the midpoint of its neighbours' orders, so both got the same.

**To try.** Let the label's name decide where in the gap it goes.

**Test.** The case `no_label_fits_between_two_concurrent_ones`.
