# DRIVER-205: a subtraction through an alias merged as a set

- **Found by:** an independent model-run test of clients and ORMs.
- **How it showed:** Two nodes each ran `SET qty = old.qty - 5 FROM old` on 100. The row read 95, and nothing was listed.
- **Cause:** Only the target row's own name counted as reading the column.
- **Fix:** One rule judges each assignment to a sum (`set_replaced`). It takes the branch that the row takes, and adds if that is computed from that row's column under any name. An alias is that row if the conditions join the two by a unique key (`copying/same_row.rs`). A plain copy and an aggregate of the column still set.
- **What failed:** Branches and aliases were first judged apart, and each overruled the other (CORE-230, 231 and 236, from an independent model-run test). Then every alias counted, so `SET qty = other.qty + 1` added, where 0.4.0 had set.
- **Not chosen:** To compare the alias's value with the row's own would go wrong whenever two rows hold the same. To refuse an alias would stop a working program on an offline tablet.
- **Test:** `--case DRIVER-205` and `cases_policies_aliased_branches.py`.
- **Cost:** One trace of the plan for each branch that is taken.
- **Second fix:** A join by `lower(old.sku) = lower(stock.sku)` still set. Such statements [are refused after all](driver-400-guessing-whether-a-sum-is-set.md), unless a unique index has that formula.
