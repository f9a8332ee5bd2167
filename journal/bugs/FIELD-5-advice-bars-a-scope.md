# FIELD-5: the advice barred a table from its scope

- **Found by:** an independent model-run test of field use.
- **How it showed:** A grandchild of a scoped table went to every tablet.
- **Cause:** `set_aside` was suggested a round before the scope rule that it rules out.
- **Fix:** It is not suggested for an unscoped table whose foreign keys lead, at any depth, to a scoped one.
- **Test:** `advice_does_not_bar_a_grandchild_from_its_scope`.
- **Cost:** A table that stays unscoped on purpose has the problem named, with no suggestion.
