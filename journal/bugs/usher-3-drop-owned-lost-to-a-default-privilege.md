# USHER-3: DROP OWNED lost to a concurrent first default privilege

**Found by** an independent model-run test of the changes to roles.

**How it showed.** One depot ran `DROP OWNED BY ann`, and the other `ALTER DEFAULT PRIVILEGES GRANT .. TO ann`. She read later tables.

**Cause.** It recorded [revocations](../revocations.md) on objects, and default privileges are facts about the role that creates.

**Fix.** It records one on each role that owns something, is a superuser, has been granted `CREATE` or has default privileges.

**Test.** `--case USHER-3`.

**What is left.** The first default privilege of any other role wins. To cover all roles would cost a cell on each at every `DROP OWNED`.
