# STRICT-31: the founder passed over the values that RESTART or `setval` had asked for

**How it showed.** Keys 1 to 50 were loaded by hand, and the founder was restarted. After `ALTER SEQUENCE ... RESTART` or `setval(10)`, `nextval` gave 51.

**Cause.** Since the fix of [SCHEMA-12](schema-12-new-sequence-repeats-keys.md), a founder passes over keys in a sequence that it has no count of.
That ended only when it was set below its own count, which had not begun.

**Fix.** It also ends when the sequence is set below a key.

**Test.** The case `founder_obeys_restart_and_setval_below_loaded_keys`.

**Cost.** None.
