# OTHER-241: a cascade takes a twin's child whose key was shifted by hand

**How it shows.** Two defects have one key. While the orders' foreign key is dropped, one defect is renumbered, and the other's key is shifted together with the orders'. The key is added again, and the first defect's order
is listed as under another parent. Deleting that parent deletes the order, and its entry goes. If neither twin was renumbered before they met, there is no entry at any time.

b263266c has it too. Just before the fix of [SCHEMA-290](schema-290-a-cascade-spared-the-child-of-a-reused-key.md) the order was spared, but only if another row had once had its new key.

**Cause.** The update of the order's key voids the cell that names its parent. What it carries instead may be meant for any row, so it counts for the one that has the key (`acknowledges` in `tables/src/database/transaction/twins.rs`).

**Tried.** Taking the fix of SCHEMA-290 out kept this order, but left behind those that were given another parent on purpose, and still lost this one where its new key had never been used.

**Fix.** The list and the cascade had each decided whose child a row is. Now a delete's action never takes a child that is listed under that parent (`is_listed_under` in `renumber.rs`).

**Cost.** An order that got another parent on purpose while its key was dropped is listed too, and so is spared until it is dismissed. `reassigned` in `cascade_spares_a_child_whose_key_was_only_used_again` does that first, and expects the same rows as before.

**Test.** `cascade_takes_a_twins_child_that_was_shifted_by_hand`.
