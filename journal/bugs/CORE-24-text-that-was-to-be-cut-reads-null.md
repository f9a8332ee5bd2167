# CORE-24: texts that a migration meant to cut read as NULL

- **Found by:** an independent model-run test of FIELD-4's fix.
- **How it showed:** After `USING day::varchar(10)`, an undo of an earlier delete brought back NULL. So read the long values of a tablet's local table, a late row's old default, and a late value under `USING s::char(10)::date`.
- **Cause:** FIELD-4's fix stored only a cast that refuses to cut, and not all that is read through a conversion is a late text.
- **Fix:** The conversion keeps the cast as it was asked for too. A default takes that one, and so does a value that an undo brings back from before the migration. Local tables, and conversions to a type that holds no text, refuse no cut.
- **Not chosen:** undoing FIELD-4's fix, which would lose the end of a late text silently, where this bug lists it whole. Storing a digest of each text that the migration cut would tell old texts from new, but a definition would grow with its table.
- **Test:** `cases_schema_cut_texts.py`.
- **Cost:** One more kind of stored conversion. Whether a transaction came before the migration goes by their two clocks.
- **A second step:** under `together`, an offline edit of another column writes the long text again, and that read NULL. Nothing tells it from a new text. So in such a column a cast [cuts as a function does](FIELD-4-cast-cuts-a-late-text.md#functions): the value reads as asked, and is listed whole. That costs an entry that needs no action. The test is `cut_text_survives_a_late_edit_of_a_column_that_belongs_with_it`.
