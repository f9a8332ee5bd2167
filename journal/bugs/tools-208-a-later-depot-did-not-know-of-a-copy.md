# TOOLS-208, TOOLS-209: a new or restored depot did not know of a copy

- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** Its drop listed nothing of what the copy had missed.
- **Cause:** A copy's record was shared only if there was a second full depot at the time, and no tablet holds it.
- **Fix:** It is written to the depots' scope in any fleet. A depot that is restored to before the copy, with no other depot, still lacks it (TOOLS-209). Its drop leaves [a `removed` entry](schema-1-migration-erases-merged-rows.md), so the row is in the history. To put the record in the global scope would show every tablet the heads of all scopes.
- **Cost:** One more commit for each new record.
- **Test:** `cases_schema_copies_and_new_depots.py`. That of TOOLS-209 asks for the row itself, and is expected to fail.
