# OFFICE-10: one character stopped the export

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** A note with `≥` stopped the export of all tables to a `WIN1252` database.

**Cause.** The refused row was kept aside as JSON with the same character.

**Fix.** That JSON is written in ASCII, with escapes.

**Tests.** `export_outlives_a_character_that_the_warehouses_encoding_lacks`.

**Cost, and what is left.** Such a character in the name of a table or a column still stops the export, with an error.
