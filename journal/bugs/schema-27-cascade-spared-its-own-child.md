# SCHEMA-27: a cascade spared the child of a parent that had changed its scope before its commit

**How it showed.** A tablet inserted a parent and a child and moved the parent, in one transaction. Deleting the parent later left the child as an orphan.

**Cause.** The fix of SCHEMA-7 notes the parent's row id in the child. The commit changes a new row's id if its scope has changed, so the child seemed to be an unseen twin's.

**Fix.** Ids are compared without the part that depends on the scope.

**Test.** `cascade_spares_child_of_parent_that_moved_before_its_commit`. It cost nothing.
