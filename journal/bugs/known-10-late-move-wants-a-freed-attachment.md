# KNOWN-10: a keeper went on wanting the attachment of a deleted row

**How it showed.** In simulation seed 7000208 a depot recorded an attachment as lost, although no query showed or listed it.

**Cause.** A late move copied the cells of a row that had been deleted and collected. The copy of the reference counted like any other.

**Fix.** A cell of a deleted row that the delete saw refers to no attachment.

**Test.** `a_late_move_of_a_collected_row_refers_to_no_freed_attachment`.

**Cost.** The index of references is derived differently, so it is part of the change of the disk format.
