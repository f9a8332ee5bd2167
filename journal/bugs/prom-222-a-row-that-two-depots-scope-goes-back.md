# PROM-222: a row that two depots give a scope shows an overwritten value for a while

This is what the fix of [PROM-18](prom-18-late-row-moved-twice-reads-null.md) left for a row's later writes. With the same steps 737ac3f shows NULL in that column, so the case, which looks for the old value, passes there.

**How it shows.** Two depots that are out of contact both give a table its scopes. Only the earlier one knows that an update has changed a row's region from 2 to 3. A tablet of region 2 has shown that update.
It hears of the earlier rule, and the row leaves. It then hears of the later one through a mate, and shows the row in region 2 again, beside the rest of the update's transaction. That ends when a depot has heard of both. Nothing is lost.

In seed 8029 of `record.py`, a regional depot of regions 1 and 2 showed region 3 and then region 2 in such a row, just after two depots had scoped its table. The record has no heads, so that it took these very steps is not proven.

**Since then** a scope rule needs [the right to change the schema](../schema-ownership.md), so these steps take a fork. `two_depots_give_a_table_its_scopes` shows that they are refused otherwise.

**Cause.** By reading. The earlier depot's `withdrawal` (`tables/src/read/locator.rs`) erases the update's value in the global scope, and keeps it in region 3, which the tablet lacks. The later move wins, and brings the old value in region 2.
A withdrawal hides nothing in a row's other fragments (`counts_in_other_fragments` in `store/src/crdt/document.rs`), and the row is kept out of sight only while it lacks the insert's values. Why many attempts escape is not known.

**Not tried.** It was found by the last check, and there was no time for a fix. PROM-18's page says why the row does not wait for its later writes too.

**Test.** The case `row_that_two_depots_scope_shows_an_overwritten_value` is expected to fail. It repeats the steps up to 40 times, and is run by hand. It failed in 11 runs of 11: by the third attempt on a busy machine, and at the thirteenth on a quieter one.

**How it ended.** Both depots now only [close](../closing.md) the row, and it moves once all have answered. The case passes with `freeze => true`, and with the second depot's edit made before its rule.
