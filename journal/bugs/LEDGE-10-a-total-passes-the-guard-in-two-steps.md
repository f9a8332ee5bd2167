# LEDGE-10: a total passes the guard of `sum_or_set` through `excluded`'s generated column, or through two windows

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** Two nodes each take 5 from 100 with such a statement. Neither is refused, 95 are left, and nothing is listed.
- **Cause:** From reading: a generated column of `excluded` is not traced to the inserted values, and `is_computed_from` looks through only one window.
- **Open.** 0.7.0 has it too. The fix of CLASH-4 covers each step alone.
- **Test:** `--case LEDGE-10`, which is expected to fail.
