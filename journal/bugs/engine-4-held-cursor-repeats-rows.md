# ENGINE-4: held cursor repeats rows

**How it showed.** A WITH HOLD cursor repeated some rows and skipped others after the commit, and so did the first FETCH BACKWARD.

**Cause.** The query was planned and run again, and the old position was applied to the new result.

**Fix.** No query runs twice. A cursor that may go back logs the rows that it passes: the last 256 kB in memory, and the rest in a temporary file. If
they outgrow the session's memory limit, or the file cannot be written, the cursor goes on forwards, and only going back fails.

**Tests.** The case of ENGINE-4, and the script `session/cursors_run_once`.

**Cost.** A cursor that is not declared NO SCROLL copies each row, and may write a temporary file of up to about the session's memory limit.
