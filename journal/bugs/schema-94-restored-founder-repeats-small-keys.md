# SCHEMA-94: a restored founder repeated a smallserial's keys in a new sequence

**How it showed.** A founder was restored from a backup. Before it had caught up, it gave a `smallserial` column a default from a plain `CREATE SEQUENCE`. It then counted 2, 3, 4,
which it had handed out after the backup.

**Cause.** A restored founder leaves its plain count by going to a greater value, once. The new sequence did that, to 268 million. The `smallint` column then ended its range at 32,767, and a count
that is past the end begins again with the least value that the node has left, which was in the plain count. It also came back there when it reached the end of a `smallserial`'s small lane,
and when a wider type raised the plain count past it.

**Fix.** While its folder may lack its original's work, a founder that has left the plain count jumps within the lanes again whenever its next value would be a plain one (`stay_out_of_plain_count`).
It goes back only when its lanes are used up, or if `setval` or RESTART asks for that.

**Tests.** `restored_founder_repeats_small_keys_in_a_new_sequence`, `restored_founder_repeats_keys_after_widening_them_again` and `restored_founder_repeats_small_keys_at_the_end_of_the_range`.

**Cost.** None. The founder's lane of a `smallserial` has only 230 values. More than those, before it has caught up, can be repeats, as in [STRICT-10](strict-10-restored-tablet-repeats-a-week.md).
