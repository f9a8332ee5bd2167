# Sessions, DDL and procedural code

The choices below were made by reasoning, and no alternative was built or timed. The evidence is about behaviour: scripts that
run against PostgreSQL too, Django's tests, and PostgreSQL's regression files.

## One host for each transaction

Queries call functions, which run queries, which fire triggers that change settings. So whatever a statement can reach is shared
and has interior mutability. It could have been one object for the session with an optional transaction inside. It is instead a
`Runner` for each transaction, so that "there is a transaction" is in the types and dropping it is the rollback. Everything that is
transactional but not in the tables (notifications, roles, postponed triggers) is one log of effects, and a savepoint is its length.

The first version kept every version of the settings until the transaction ended, because evaluation borrows them while
`set_config` may replace them. That would have grown by two copies for each call of a function with a `SET` clause. Now only the few
settings that format values are kept that way.

## Cursors that go back

PostgreSQL lets most cursors step back without being declared `SCROLL`. Keeping every row in case would defeat the cursors that
drivers use to stream large tables. Plans are deterministic and a snapshot is cheap to hold, so the first step back runs the query
again. The cost is that volatile functions run twice.

## SQL in the schema

Views and defaults are stored as SQL, since a bound form of whole queries would be a large file format to keep stable. The price is
renames. A sequence is named by its OID, and types and functions by their schemas, when the SQL is stored; a rename rewrites the
rest. Finding which references mean a renamed column takes the binder in general, so they are rewritten only in a single plain
SELECT, and any other view reads the table through a subquery that restores the names. A list of column aliases would be neater, but
it goes by position, and would shift when an unused column was dropped. A view that one node creates while another renames its table
is not rewritten, and fails until it is created again.

Dependencies are not stored either, as a stored graph could disagree with the definitions after a merge. A DROP reads the catalog.

## PL/pgSQL

`pg_query`'s PL/pgSQL parser failed on every trigger function that was tried, so the statement structure is parsed here, and
expressions are cut out and given to the SQL parser as PostgreSQL does. Variables are named parameters to the binder.

## Roles

Logins belong to a node and tables to the fleet, so a privilege on a table has no obvious home. Accepting `GRANT SELECT` and letting
the role write would be a silent hole, and refusing it would stop dumps from restoring. So a new role only reads, one predefined role
lets it write, and a GRANT on an object warns.

## What the tests found

Scripts record their expected answers from PostgreSQL, so none is a guess. `sqllogictest` was passed over because it shows neither
command tags nor notices, and has no way to say that a statement must block.

Django 5.2.7's seven modules passed 1,209 of PostgreSQL's 1,224 at the first full run: 14 failures want a Swedish or ICU collation,
and one wants EXPLAIN in XML. That said little about the corners. PostgreSQL's regression files, run statement by statement, found
wrong answers that neither Django nor the scripts had:

- A BEFORE trigger that wrote a row which its statement was about to write lost one of the writes. It is now 27000.
- A `USING` saw columns that the same ALTER TABLE had already converted.
- Stored rows of a table's type kept their old shape when the table changed.
- `ADD COLUMN` of a NOT NULL domain left NULLs.
