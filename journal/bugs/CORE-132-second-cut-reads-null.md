# CORE-132: a second migration's cut made a visible text NULL

- **Found by:** an independent model-run test of FIELD-4's fix, which caused it.
- **How it showed:** A late `AB-12` passed `replace`, read `AB12` and was listed. After `USING code::varchar(2)` it read NULL.
- **Cause:** The second migration leaves such a cell alone, to keep it listed. So its cast took the text for a late one, and refused to cut.
- **Fix:** A text that has lost a part is listed whole already, so later casts cut it as asked.
- **What is left, reasoned:** A late large text is listed without being compared. If it has lost nothing, it still reads NULL after such a cast, and stays listed.
- **Cost:** Not measured.
- **Test:** `cases_schema_second_cuts.py`.
