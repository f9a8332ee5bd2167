# CLASH-9: a change of type ended a lost update

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** A lost 8.88 against a shown 9 was in no list after a cast to `int`.
- **Cause:** Both were compared as converted.
- **Fix:** A new value of which a conversion loses a part equals nothing but its own bytes.
- **Test:** `--case CLASH-9`.
- **Cost:** If two nodes wrote the same 8.88, one is listed once the cast has rounded the other.
