# SEC-44: a dropped login, or an old password, came back after damage

**How it showed.** A tablet lost its log after `DROP USER`, mended itself from its depot, and let that user in again.

**Cause.** Logins are the node's own, so no peer has them. The new database was given whichever version of them could be read.

**Fix.** A spare copy with a checksum is kept in the file `logins`. It counts if the database has been replaced since it was written.

**Test.** `a_dropped_login_does_not_come_back_after_damage`.

**If the spare was lost too,** the logins could still go back. Nothing then says which were changed, so the node now keeps none: it logs an error, and makes the first login anew as at its
first start. There is a second spare, `logins.copy`, so that it takes three losses to come to that. The tests are `a_dropped_login_does_not_come_back_if_its_spare_is_lost_too` and
`no_login_comes_back_if_both_spares_are_lost_too`.

**Cost.** Two more files in the folder, and four more fsyncs for each change of roles. A spare that cannot be written on a full disk is removed until the next start or change, so damage in that time costs the logins.
