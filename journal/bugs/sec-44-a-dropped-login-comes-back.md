# SEC-44: a dropped login, or an old password, came back after damage

**How it showed.** A tablet lost its log after `DROP USER`, mended itself from its depot, and let that user in again.

**Cause.** Logins are the node's own, so no peer has them. The new database was given whichever version of them could be read.

**Fix.** A spare copy with a checksum is kept in the file `logins`. It counts if the database has been replaced since it was written.

**Test.** `a_dropped_login_does_not_come_back_after_damage`.

**Cost, and what is left.** One more file in the folder, and two more fsyncs for each change of roles. If the spare is damaged too, or could not be
written on a full disk, the logins can still go back. Nothing then says which were changed, and to drop them all would lock the crew out.
`a_dropped_login_does_not_come_back_if_its_spare_is_lost_too` shows it, and is expected to fail.
