# PROM-16: no label fits between two that depots added at one place

**How it showed.** Two depots that were apart each added a label before the same one. A later `ADD VALUE` between the two failed with 54000. Seed 1023 of
`record.py`. 737ac3f has it too.

**Cause.** `insert_label` (`sql/src/ddl/types.rs`) gives a new label the midpoint of its neighbours' orders, so both got the same.

And at any one place there was room for about twenty labels, since an order is a `float4`. PostgreSQL then numbers all labels anew. Here a label that another
depot adds meanwhile would keep its old number, and silently get another place.

**Fix.** Where no order is free, the new label takes that of the one before it, and a *suborder*. That is a list of integers, which ends with the label's OID and is compared as a word is, so there is always room between two.
No label ever moves. If any labels share an order, `pg_enum` shows them all numbered from 1, so that a dump has them in their places.

**Tests.** The cases `no_label_fits_between_two_concurrent_ones` and `thirty_labels_do_not_fit_at_one_place`, and the script `ddl/many_labels_at_one_place`.

**Cost.** The formats of a label and of its index key have changed. The key is one byte longer.
