# FIELD-10: the rule for duplicates lapsed silently

- **Found by:** an independent model-run test with a Django application.
- **How it showed:** A migration made the key anew under another name. All duplicates showed, and `siding.rules` still had the rule.
- **Cause:** The rule knows its key by name.
- **Fix:** It follows a key on the same columns. While it has none it is not shown, and the commit that drops the key warns.
- **Test:** `rule_for_duplicates_follows_a_key_that_is_made_anew`, `rule_for_duplicates_that_loses_its_key_is_warned_of_and_not_shown`.
- **Cost:** None.
