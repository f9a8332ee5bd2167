# SCHEMA-173: a cut-off strict node refused a GRANT

**How it showed.** While a strict node had an unconfirmed commit and no link, `GRANT ALL ON t TO siding` gave 58000. 737ac3f took it.

**Cause.** DDL that changes nothing waits for the peers, since it may repeat the unconfirmed commit. But privileges on single objects are never stored, so a GRANT or REVOKE repeats nothing.

**Fix.** They do not concern the peers (`may_concern_peers` in `sql/src/ddl.rs`).

**Test.** `grant_that_can_change_nothing_needs_the_peers`. It cost nothing.
