# SLEEPER-1: the second half of a drop kept nothing

**How it showed.** In a model-run check, the only depot was restored to before a `DROP TABLE`. A tablet of scope 1 brought its half back, and `siding.release` let that in.
The row of scope 2 was listed as a late write. When a tablet of scope 2 came, its half erased that row, which was then neither listed nor kept.

**Cause.** A depot fills a shelf once, in the merge that brings the definition, and it kept only what that merge had erased.

**Fix.** It keeps every peer's value that it had, erased or not. That deleted `erased_part`.

**Test.** `restored_depot_keeps_the_rows_of_a_drop_whose_other_half_comes_after_a_release`.

**Cost.** A late write that such a depot already had is both listed and kept.
