# CORE-141: undo brings a cut text back, unlisted

- **Found by:** an independent model-run test of FIELD-4's fix.
- **How it showed:** A late text that `left` had cut was listed. Its row was deleted, and the undo put back only the cut text. The whole is in the history.
- **Cause:** Undo wrote the value as it read, and did not ask whether it was late.
- **Fix:** Such a value does not fit, just as one that a cast would cut. The undo fails with `55000`, or for a mass delete warns and gives NULL. A text that was deleted before the migration is not late, and is cut as asked.
- **Not chosen:** Writing the old cell as it was would list the text again. A statement's own write would then be late, which nothing else allows.
- **Test:** `--case CORE-141`.
- **Cost:** One more refusal.
