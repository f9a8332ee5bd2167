# Roles, privileges and row security

## The problem

Up to 0.6.0 a login belonged to one node and read everything. A thousand tablets needed a thousand `CREATE USER`, and an application's login could empty its own audit table.

## Decisions

**Rights are facts in signed tables, and not definitions in the catalog.** A definition needs the right to change the schema, and an operator must be able to lock a login
out while the schema's owner is away. A fact is one attribute, membership, grant or owner. Its cell is never overwritten: it names the cells that it replaces.
So every node can see that two statements were concurrent, and takes the safer. Last-writer-wins would let a clock undo a `REVOKE`. Two passwords have no safer side, so neither works.

**Policies are definitions,** because they depend on columns and functions as a view does.

**Verifiers are encrypted, and not kept in a scope.** Regional depots need them, and no scope reaches all depots and no tablet. So they travel everywhere under a key that
is wrapped for each depot's own key. A role that is allowed on tablets has its verifier published in clear. Taking that back cannot make a tablet forget.

**Three layers: the fleet's facts, the node's, and the session's** (for temporary objects). The first login and a tablet's own roles are the node's, so a node can always be administered alone.
A node's own role hides the fleet's of the same name. The other way round, a `CREATE USER` at the office would lock a tablet's application out.

**Earlier logins stay unbound.** They read everything and pass policies until they are told otherwise. Enabling the feature must not stop an application on a tablet that nobody can reach.
0.8.0 took that back as an unsafe default ([REST-4](bugs/rest-4-an-old-login-passed-every-policy.md)).

**The verdict is reached when a statement is bound.** The binder collects what the statement needs (`query/src/needs.rs`), and one place judges it (`sql/src/roles/authority.rs`). A cached plan only compares a version
of the rights, and its role. DDL is judged in `sql/src/ddl/authorize.rs`.

**A policy is a barrier in the plan.** Only conditions that cannot fail or tell anything pass below it (`query/src/planner/barriers.rs`), so a look-up by key still uses its index. `EXPLAIN` gives no counts under
a policy, and `ON CONFLICT DO UPDATE` checks the existing row before its `WHERE`. PostgreSQL leaks in both.

**The history is hidden under a policy.** A policy judges a row as it is, with the other tables as they are, so it says nothing sound about earlier values.

**Merges ask for no privilege.** A node cannot prove which login wrote a row, and refusing offline work for a right that was taken later would lose it.

## Tests

`cases_roles_differential.py` compares random statements with PostgreSQL, on a depot and on an offline tablet. `cases_roles.py` has what PostgreSQL cannot judge.

Of PostgreSQL's own files, `privileges` matches in 81.5% of 1,124 statements, and `rowsecurity` in 74.3% of 1,097. Most of the rest need inheritance, partitions, operators or large objects.
The second loses its session at a `COPY` into a table that inherits. Without that section it matches in 93.9% of 1,001.

An independent check before the release found twelve holes, most of them where one role's code ran in another's session (`bugs/warden-*`).
These held in its model-run checks, as an ordinary login on real nodes:

- About 300 written statements against PostgreSQL 15: column privileges, `COPY`, upserts, `MERGE`, views, definers, temporary objects, error details, and prepared statements and cursors across `SET ROLE` and `REVOKE`.
  Beyond the holes, they differed in what is unsupported, in which statement refuses, and in the manual's limit on a cascade's triggers.
- Under a policy, the conflicts, lost updates, history, removed rows, feed and attachments showed no hidden row. The calls for invites, scopes and features were refused. A table or a role that was made anew got nothing of its namesake's.
- Logins and policies were right on a restored depot and tablet, on seeded nodes, and on a tablet that was promoted and demoted. So they were after two depots had each made their first role while apart.
- Logins of 0.6.0 saw no verifier, before or after the feature was enabled.

It did not cover kills, strict mode, regional depots or the import. `siding.fingerprint` gives every login a count of items, which no grant limits.
