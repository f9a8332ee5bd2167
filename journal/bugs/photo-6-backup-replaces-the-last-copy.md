# PHOTO-6: a backup replaced the last sound copy of a value, and exited with 0

**How it showed.** A value was damaged on the only depot. The next `backup --one-file` left it out, replaced the file that had it, and succeeded. The
restore said nothing.

**Cause.** Only a `.blobs` directory was searched for what the node lacked, and nothing recorded a lack.

**Fix.** A value that the node lacks is carried over from the file that is being replaced or from a directory beside it, whatever the forms of the two
backups. If the node should have it, peers are asked next. If it is still missing, the file records that, the command exits with 1, and the restore
warns. An earlier file that cannot be searched, since it has another format, is not replaced then.

A keeper could still not tell an attachment whose file was deleted by hand from one that had yet to come, and only warned. It now records each attachment that it has had.

**Tests.** The four `PHOTO-6` cases.

**Cost, and what is left.** The backup format has a new record. Backups fail until a lost value is found or overwritten. A keeper has a local record for each attachment,
and looks each up once after a start. A file that is deleted between its arrival and a crash before its record is written, some milliseconds later, counts as yet to come.

That was found by reading, and has not been reproduced. The keeper then asks for the file again, as for any that has yet to come.

**Closed in 0.6.0.** By reading, the gap was real: the receipt was queued before the record was committed, so the author could count on a file that the keeper took to be yet to come. A keeper now signs only once that record is on disk. A file with no record is then truly still owed (`a_keeper_has_recorded_a_file_by_the_time_it_signs_for_it`).
