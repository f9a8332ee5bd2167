# KNOWN-2: a broken upload kept deleted photographs for weeks

**How it showed.** Two mates returned together and one dropped out. The depot freed no file that it had at that moment.

**Cause.** The relay of the broken upload was kept until its transfer was whole, only so that it was not begun again. It owned a snapshot.

**Fix.** Only the id of an abandoned relay is kept. Senders drop abandoned relays from their queues, and a relay whose transfer comes to be held
back is dropped too.

**Test.** The case `broken_upload_keeps_deleted_photos_for_weeks`.

**Cost.** None.
