# CORE-9: renaming an enum value stopped inserts under a polymorphic rule

**Found by** an independent model-run test of the core.

**How it showed.** Every insert of that type gave `23503`.

**Cause.** The rule knows the value as text.

**Fix.** The renaming is refused with `2BP01`, and a hint.

**Tests.** `--case CORE-9`.

**Cost.** Such a value is replaced in three steps.
