# AGE-4: twins of one scope refuse all children if they are due in different weeks

**Found by** an independent model-run test of ageing.

**How it showed.** Two tablets inserted one key six days apart. Every insert of a child then failed with `42501`.

**Cause.** `choose_parent` compared periods, and meant regions.

**Fix.** It compares `RegionId`s, as do two other places in `read/heirs.rs` and `read/locator.rs` that had the same mistake.

**Tests.** `--case AGE-4`.
