# CELL-4: a late text with a repeated key lost a value in a cast to `hstore`

- **Found by:** a lead of an independent model-run test of offline work beside migrations.
- **How it showed:** `rail=>ok, rail=>cracked` read as its first pair, and was not listed.
- **Cause:** A cast from text was taken to keep everything, but for times and `jsonb`.
- **Fix:** `hstore` is judged as those are, by whether it has as many pairs as the text.
- **Test:** `--case CELL-4`.
- **What is left:** A cast that an earlier release stored lists nothing, since it did not write the rows that it saw.
