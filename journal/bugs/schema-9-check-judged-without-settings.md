# SCHEMA-9: a CHECK that depended on a setting listed valid rows, and was then not enforced

**Cause.** Rows were judged with no `search_path` and in UTC, and an UPDATE of a listed row was excused from the CHECK.

**Fix.** An UPDATE is excused only if the old row also fails under the client's own settings. A CHECK keeps the time zone and such of the
session that added it, and lists a row only if it is broken under those too. Checks and late rows' defaults look for functions in the
database's `search_path`, and then in every other schema.

**Test.** `check_judged_without_settings_is_not_enforced`, which now also asks that the row with the time zone is not listed.

**Cost.** One more cell in the definition of such a CHECK.

**A third time zone.** A row that was valid only under its writer's settings was still listed. Such a row now keeps those settings in a cell, and must break the CHECK under them too.
`row_that_met_a_check_in_its_own_time_zone_is_listed` and the case after it show that. The cell has about 25 bytes. A session with unusual settings writes it where
the row would fail in UTC, and always if the CHECK calls a user's function.
