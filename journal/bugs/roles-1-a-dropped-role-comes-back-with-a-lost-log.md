# ROLES-1: a dropped role of the fleet comes back with a lost log

**Open.**

**How it shows.** A depot drops a role, and loses the end of its log together with the files that tell of that, before any other node has the commit.
The role works again, with its password. For a node's own logins that is [SEC-130](sec-130-a-dropped-login-comes-back-in-a-kept-database.md), which stays fixed.

**Cause.** The fleet's roles are rows that sync, and the two spare files have only the node's own. A spare cannot simply win, since the node would then differ from its peers.

**Test.** `dropped_login_comes_back_in_a_database_that_is_kept`.
