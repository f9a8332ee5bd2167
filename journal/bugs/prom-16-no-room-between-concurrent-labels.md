# PROM-16: no label fits between two that depots added at one place

**How it showed.** Two depots that were apart each added a label before the same one. A later `ADD VALUE` between the two failed with 54000. Seed 1023 of
`record.py`. 737ac3f has it too.

**Cause.** `insert_label` (`sql/src/ddl/types.rs`) gives a new label the midpoint of its neighbours' orders, so both got the same.

**Fix.** Labels with one order are sorted by their OIDs. So the new label takes that order too, and an OID between theirs. No stored order changes, and it cost nothing.

**Test.** The case `no_label_fits_between_two_concurrent_ones`.

**What is left.** At any one place there is room for about twenty labels, and the next is refused with 54000. PostgreSQL then numbers all labels anew. That was not tried here: a label that another
depot adds meanwhile would keep its old number, and silently get another place in the order. `thirty_labels_do_not_fit_at_one_place` is expected to fail.
