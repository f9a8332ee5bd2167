# PROM-311: a late backlog lists an urgent value that was replaced

**How it showed.** It was the wrong guess at the cause of PROM-310, and a test of that guess failed too. An urgent value arrives as a copy and is replaced. Its mark is dropped 30 days later,
and then the author's backlog brings the original. Every node lists it for good.

**Cause.** No head had ever covered the original's dot, so no node could tell that it had had the edit.

**Fix.** A depot drops no marks of a row while some backlog that a copy has passed is still to come, as it collects no such tombstone (`store/src/gc/ahead.rs`). A node that has such a copy, and hears of a drop by
a depot that had none, writes its marks anew. Both give up after a year.

**Not chosen.** Letting the dropper write its marks anew too would be one rule in place of two. But in an idle row they would be due again at once.

**Test.** `a_backlog_that_comes_after_marks_were_dropped_lists_no_urgent_value_that_was_replaced`.
