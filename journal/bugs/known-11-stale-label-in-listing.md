# KNOWN-11: a late value of a dropped domain over an enum was listed under a stale label

**Cause.** Dropped enums and composite types were brought up to date, but not the base of a dropped domain.

**Fix.** That is too.

**Test.** `dropped_enum_column_listed_under_stale_label`. It cost nothing.
