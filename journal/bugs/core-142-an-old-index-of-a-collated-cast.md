# CORE-142: an upsert misses an old index of a collated cast

**Found by** an independent model-run test of the fixes of SQL.

**How it shows.** After an upgrade from 0.4.0, `ON CONFLICT ((name::char(3)))` gives `42P10` if `name` has an ICU collation.

**Cause,** not proved. Since SUSPECT-4's fix a new cast keeps the collation, and the stored one does not.

**Open.** No fix has been tried. `upsert_finds_the_index_of_a_collated_cast_after_an_upgrade`, which is run by hand, is expected to fail.
