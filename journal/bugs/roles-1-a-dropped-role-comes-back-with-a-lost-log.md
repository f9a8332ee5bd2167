# ROLES-1: a dropped role of the fleet comes back with a lost log

**How it showed.** A depot drops a role, and loses the end of its log together with the files that tell of that, before any other node has the commit.
The role works again, with its password. For a node's own logins that is [SEC-130](sec-130-a-dropped-login-comes-back-in-a-kept-database.md), which stays fixed.

**Cause.** The fleet's roles are rows that sync, and the two spare files have only the node's own. A spare cannot simply win, since the node would then differ from its peers.

**Fix.** A third spare has the rows of the fleet's roles, with a count of this depot's changes. A start that finds a later count there announces the lost cells again, with their own versions and signatures
(`sql/src/logins/fleet_spare.rs`). So they merge as the lost commit would have, and beat nothing that another depot has written since. To state the facts anew would have brought back a password that had been changed elsewhere.

**Cost.** Each change of a role writes all roles to a file. Grants on objects are not in it, and are lost as any commit is. By reading, a database that is replaced gets the cells only at the first start after its salvage.

**Test.** `dropped_login_comes_back_in_a_database_that_is_kept`.
