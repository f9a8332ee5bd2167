# SYNC-67: the simulation finds a question that is answered too soon (open)

**How it showed.** In two of about 15,800 new runs, the question behind `siding.wait_for_sync` was answered while one of the two nodes lacked a head that one had when it was asked.

    SIDING_SEEDS=73000209..73000210 cargo test --release -p siding-sync a_thief_gets
    SIDING_SEEDS=73000555..73000556 cargo test --release -p siding-sync transfers_that_resume_inside

**Cause.** Not known, nor whether the fault is the node's or the check's. Both seeds fail without the fixes of SYNC-52 and SYNC-62 to 66 too. No fix has been tried, and there is no test but those seeds.
