# SEC-130: a dropped login came back in a database that was not replaced

**How it showed.** A node lost the end of its log together with the files that tell of that. It listed a loss and worked on ([STORE-69](store-69-a-spoilt-watermark-hid-the-last-commit.md)), with a login that had been dropped,
and wrote that over both sound spares.

**Cause.** The spares of [SEC-44](sec-44-a-dropped-login-comes-back.md) counted only if the database had been replaced.

**Fix.** The roles are stored with a count of their changes, and a spare with a higher count wins (`Edition` in `sql/src/logins.rs`).

**Test.** The case `own_dropped_login_stays_away_from_a_database_that_is_kept`.

**Cost.** The stored roles and the two spare files have that count at their end.
