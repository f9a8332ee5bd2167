# PHOTO-52: one copy of a tablet's folder spoke for all, and the only sound value was lost

**How it showed.** Found by attacking the fix of [PHOTO-29](photo-29-mate-delivers-a-row-without-its-value.md). A mate delivers a row without its value. The author is mislaid, and
its backup is started on a spare, which says that it lacks the value too. The original then turns up. Its `reached_depot()` was true at once, and if it had lost the scope it deleted the only copy.

**Cause.** A denial in the author's name ended the wait for good, although a backup or a clone has the same key.

**Fix.** The record stays until the bytes come or the row goes, and a denial is kept only in memory. Each new connection of the author's, and each new enquiry through a mate,
puts the question again. A denial also does not count while another connection of the author's, or a peer that others call, has yet to answer (`sync/src/blobs/excused.rs`).

**Tests.** The cases `author_drops_a_value_that_its_copy_has_denied` and `author_behind_a_mate_waits_for_a_value_that_its_copy_has_denied`.

**Cost.** The author of an ordinary value that is lost for good is confirmed a round trip later at each contact, until the value is overwritten. Behind a mate, its `reached_depot()` is false for that time.
