# SPUR-5: a mate that has looked at a photograph marks its author

**Found by** an independent model-run test of the late fixes to repairs, backups and `delivered_through`.

**How it showed.** A tablet in the mode `rows` owes a photograph, and its mate reads it. The office deletes the row, and the mate calls. `delivered_through` passes the commit although the tablet's `reached_depot()` is false. The tablet is wiped, and after an undelete the photograph gives `58P01`. This is GRANT-17 again. If the tablet is on a thin link instead, it happens while the mate's link is thin too, or the mate is in the mode `rows`. In the latter case the mate then dropped its copy, and the photograph was lost for good.

**Cause.** Read, and the control agrees. It came with the fix of [PAWL-3](PAWL-3-a-mark-is-lost-with-the-connection.md). `take_in_due_marks` (`net/src/fleet/office/authors_word.rs`) is content if the asker has the file. That may be a tablet, or a depot that has `--attachments-mb`, with a copy that was fetched for a reader and is in no custody. Its mark travels without the file, and the office waits for no file whose row is gone. 0.7.0 asks for no word at all.

**Fix.** Only a keeper's copy of the file counts. Our first attempt took any depot's, and one with a limit evicts it. That reopens the mate's half of PAWL-3, where the time stands still.

**Tests.** `--case SPUR-5`. The control is in `cases_office_marks_of_a_mate_with_the_photograph.py`.
