# AGE-12: an orphan is retired although a row refers to it, or the archive lacks its attachment

**Found by** an independent model-run test of ageing.

**How it showed.** Photos outlived their visits. Retiring deleted one whose bytes were in no archive, and one that a defect refers to.

**Cause.** To keep a follower was to keep its parent, and that was deleted.

**Fix.** Retiring keeps the row itself. Carrying moves an orphan under nobody, since the store would take it back to its parent's tombstone. After an undo it finds the parent by its key.

**Tests.** `--case AGE-12`.
