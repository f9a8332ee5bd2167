# CORE-141: undo brings a cut text back, unlisted

- **Found by:** an independent model-run test of FIELD-4's fix.
- **How it showed:** A late text that `left` had cut was listed. Its row was deleted, and the undo put back only the cut text. The whole is in the history.
- **Cause, as guessed:** Undo writes the value as it reads, and does not ask whether it was late.
- **Fix:** None yet.
- **Test:** `undo_does_not_pass_off_a_text_that_a_function_cut` is expected to fail.
