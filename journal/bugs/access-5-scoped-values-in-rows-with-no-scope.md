# ACCESS-5: scoped values were copied to rows with no scope

**Found by** an independent model-run test of access.

**How it showed.** `INSERT INTO t (note) SELECT note FROM defects` reached every tablet, where `t` has `nulls => 'everywhere'`.

**Cause.** Any table with a rule passed for private.

**Fix.** A statement that stores private values has each of its rows judged. What a row takes from itself does not count. Refusing the whole table was rejected, since a copy with its region is harmless.

**Tests.** `--case ACCESS-5`.

**Cost.** Until the table has a mode, such a row cannot be filled from a private table even by its open rows, nor by `SET note = f(note)` with a user's function.
