# PHOTO-21: scoping a table listed sound attachments as lost

**How it showed.** After `set_scope_column`, a photograph that was safe on an offline tablet was listed as `incomplete`.

**Cause.** The moved cell is a conversion, in a scope where its author never wrote. No author was found for it, which counts as an author that is
gone.

**Fix.** The author is found by `Snapshot::written_by`, which follows conversions and looks in all of the row's scopes.

**Tests.** `scoping_a_table_lists_sound_attachments_as_lost`.

**Cost, and what is left.** None.
