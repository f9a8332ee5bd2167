# CORE-141: undo brings a cut text back, unlisted

- **Found by:** an independent model-run test of FIELD-4's fix.
- **How it showed:** A late text that `left` had cut was listed. Its row was deleted, and the undo put back only the cut text. The whole is in the history.
- **Cause:** The delete erased the listed text, and undo writes a value as it reads.
- **Fix:** A delete [leaves a listed value listed](schema-19-rebuild-erases-listed-values.md).
- **Test:** `undo_does_not_pass_off_a_text_that_a_function_cut`.
