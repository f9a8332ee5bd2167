# EXCUSE-10: four differences from PostgreSQL's privileges

**Found by** a model's review of the documented limits.

**How it showed.** Grants fell with their grantor's option although its group had the option. Grants on columns fell with the option on the table. `ADD COLUMN` needed no `USAGE` on its type. A cascade's `BEFORE` triggers ran as the caller.

**Cause.** A grant counted only if it went back to the owner by options. The other two were not written.

**Fix.** Such grants are marked as [standing](../revocations.md#grants-that-outlast-their-grantors-option). `ADD COLUMN` checks the type, and a referential action fires triggers as the owner of their table. The first version did so for any trigger, which would have given a superuser's rights to one that a writer of 0.6.0 had planted. So their functions must have recorded owners, and the table's must be no superuser ([USHER-2](usher-2-a-cascade-lent-a-superuser-to-an-old-trigger.md)).

**Test.** `--case EXCUSE-10`.

**Cost, and what is left.** `USAGE` on a type is still not checked in expressions. On a superuser's table a cascade's triggers still run as the caller, which is on purpose. One case of `--case EXCUSE-10` is expected to fail for that.

**A second look.** We tried to allow it where a superuser is the recorded owner of every trigger function. But a dump names the superuser as the owner of an earlier writer's function, and its restore records that. USHER-2 would be back, so a refusal stays.
