# TITHE-1: a row whose time was set later leaves by its old time once the rule is unset

**Found by** an independent model-run test of ageing.

**How it showed.** A job was postponed by 90 days, and its table's rule was then unset. Seven weeks before it was due, it had left the tablet, and `siding.retire` deleted it. A job that was inserted with the same date stayed. 0.7.0 keeps both.

**Cause.** A later time leaves the row in its old period until that closes (`unless_it_can_wait`). Under an unset rule `due_of` gives no week, so carrying and retiring go by the period alone.

**Fix.** A row leaves no earlier than its table's last rule says, even if that is unset (`earliest_leaving`). Carrying, retiring and the refusal of writes all ask that. If the time column is dropped too, only the period is left to go by.

**Tests.** `--case TITHE-1`.
