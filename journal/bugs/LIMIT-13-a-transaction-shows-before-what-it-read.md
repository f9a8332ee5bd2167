# LIMIT-13 (open): a transaction can show before what it only read

- **How it shows:** A tablet reads a row of scope b and writes one of scope a. A mate that lacks b carries that write to a node with both, which shows it before the write that was read.
- **Cause:** A head depends on the scopes that its transactions wrote, and nothing records a read without a lock. The manual says so, and the brief promises only whole transactions.
- **No proof that it must be so.** A transaction could depend on every scope that it read. Each such dependency would hold batches back as half a transaction does ([SYNC-500](sync-500-a-half-stops-a-scope-between-depots.md)),
  and an urgent transaction would wait for the backlog that it is meant to pass. That was not built.
- **Test:** `a_transaction_comes_after_what_it_read_in_another_scope` is expected to fail.
