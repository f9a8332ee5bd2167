# AGE-1: `siding.retire` deletes a scope's rows of tables that have no rule

**Found by** an independent model-run test of ageing.

**How it showed.** No tablet had ever held the scope `10`. After September 2030, retiring deleted all of its assets, one of them seconds old.

**Cause.** A scope's own id reads as some week, and the calendar names only the scopes that a member has held. Retiring took every row of what read as an old period.

**Fix.** A row refuses unless its own time is old, or it leaves with a parent. A scope that the calendar does not name counts as a period only if its rows' scope columns name another, for carrying too. [Judging rows by their values](../judging-rows.md) has the rule.

**Tests.** `--case AGE-1`.

**What is left.** A period of such a region that has only orphans is never retired. `siding.periods` can still list the scope itself as a period.
