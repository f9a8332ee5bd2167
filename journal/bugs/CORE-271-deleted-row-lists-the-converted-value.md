# CORE-271: after a delete, a listed value was shown as converted

- **Found by:** an independent model-run test of the fix of SCHEMA-19.
- **How it showed:** The entry had "safe to run" for a longer text.
- **Cause:** A deleted row's entry read its values through the conversion.
- **Fix:** It shows a value as written if that loses a part.
- **Cost:** None.
- **Test:** `--case CORE-271`.
