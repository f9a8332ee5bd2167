# STRICT-3 and STRICT-7: a restored founder counted 1, 2, 3 again

**How it showed.** The only depot was restored. Somebody called `setval(max(id))` (STRICT-3), or ran the day's migration again (STRICT-7), before the tablets
were back. Its new keys repeated those that the tablets brought. After the `setval` its inserts then failed with `23505`.

**Cause.** A copy leaves the plain count, but `setval` put it back, and a new sequence never left it. `setval` also made all earlier marks void, so those that came back moved nothing.

**Fix.** `setval` to the greatest key keeps a founder out of the plain count that it has left. So do a greater value and a new sequence, while the folder is a copy that may
still lack its original's work. Only a `setval` or RESTART that really goes back makes marks void.

**Tests.** The cases `setval_after_a_restore_repeats_keys` and `restored_founder_repeats_bigserial_keys`.

**Cost.** After a restore, or a move of its folder, a founder's new sequences start in its lane until it has heard from another depot or from every member, or has run for eight days.
The local records of the lineage and of counts have changed.
