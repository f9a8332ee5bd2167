# PHOTO-32: a parent whose key was damaged left orphans, or could not be updated

**How it showed.** Children pointed to a key that was a damaged value, or generated from one. Deleting the parent succeeded and left them behind. With a cascade, or for any UPDATE of the row, the statement panicked and gave `XX000`. The fix of PHOTO-9 caused it.

**Cause.** The stand-in of the key was taken for NULL by the check, and compared by the actions.

**Fix.** A key that stays needs nothing. If one goes that cannot be read, the children are scanned, and the statement fails with `XX001` if any is then without a parent, unless the value has been written again.

**Tests.** `parent_with_a_damaged_key_leaves_orphans`.

**Cost, and what is left.** That scan. Such a parent can be deleted only after the children that may be its own, since no action can tell them from others.
