# TOOLS-405: a rescue brought back a row that a tablet had deleted

Found by an independent model-run test of restores.

**How it showed.** A row of the backup got its first scope, moved on to another, and was deleted there. Once that delete had been collected, a restore and a release brought the row back.

**Cause.** The rescue looked only for a visible successor. [CORE-306](core-250-returned-spares.md) had mended the same mistake for returned spares alone.

**Fix.** Both now use one check for the successor's tombstone or death record (`tables/src/database/moving/rescue.rs`).

**Test.** `rescue_brings_back_a_row_that_a_tablet_has_deleted`.

**Cost.** Each rescued row takes a look-up in each scope.
