# SCHEMA-75: `RESTART WITH` the next key sent a restored founder back to its old count

**How it showed.** The only depot was restored, and its sequence was restarted with the value after the greatest key, before the tablets were back. Its new keys repeated those that they brought,
and its inserts then failed with `23505`. It is [STRICT-3](strict-3-restored-founder-counts-again.md) with the other usual way to reset a sequence.

**Cause.** Every RESTART was taken for a wish to have old values again.

**Fix.** One with the value after the greatest key is treated like `setval`, while the folder is a copy that may still lack its original's work. Any other is obeyed as before.

**Test.** `restart_above_the_keys_after_a_restore_repeats_keys`.

**Cost.** The next value is then in the founder's lane, and not the one that was named.
