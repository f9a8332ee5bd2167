# SEC-113: a tablet's trigger left another scope's value in an advisory lock

**How it showed.** As the trigger of region 2's row, it locked a key made of that row's note. Its statement trigger then unlocked one key after another, and stored the one that was held.

**Cause.** A session's locks were not counted among the places that keep a value, as settings and the random seed ([SEC-60](sec-60-a-value-in-the-random-seed.md)) are.

**Fix.** They are. A transaction's advisory locks stay allowed, since its own code cannot tell which it holds.

**Test.** The case `trigger_of_a_tablet_leaves_a_value_in_an_advisory_lock`.

**Cost, and what is left.** For another scope's row, such a trigger must use `pg_advisory_xact_lock`. How often it draws from a sequence or calls `random()` can still
tell its later code something, as in [SEC-61](sec-61-what-limited-code-can-still-learn.md).

**Since then** [only a full depot changes the schema](../schema-rights.md). That closes what was left, and the sandbox and its cases are gone.
