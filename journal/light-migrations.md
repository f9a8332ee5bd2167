# Migrations that do less

**Problem.** Any change of a table's indexes or rules derived all of its rows again, on every node: 1.6 to 2.9 s for a million rows, where PostgreSQL takes 0 to 0.1. Widening a `varchar` also
converted each row. A new foreign key made a RocksDB iterator for each parent, and took 12.8 s. (Those figures are the study's, of 0.5.0.)

**Chosen.** The table still counts as stale, so commits that pass the migration are caught up with as before. But the schema may now name the rows that can differ (`derive/outdated.rs`), and says "all" for
anything that it does not know to be harmless. The result must be the very entries that the long way gives, and `siding.check()` tests that.

A foreign key's validation reads the parents once into a set of hashes, unless they are twenty times as many as the children. A key that is not in the set is still looked up, so the set decides no error.

| 1M rows, ms, one run on three busy cores | Siding | PostgreSQL 15 |
| --- | --- | --- |
| Drop an index | 395 | 12 |
| Add a foreign key; drop it | 800; 2 | 221; 1 |
| Add a check; `SET NOT NULL` | 335; 175 | 70; 67 |
| Widen a `varchar`; an integer | 2; 2 | 1; 1,500 |

**Not built.**

- Trusting the depot's validation, so that a tablet need not scan. A tablet has rows that the depot has not seen.
- Deleting an index's entries as one range. The page cache and the catching up both work key by key.
- A short way for a new foreign key. Each child is still noted, since a commit that passes the migration may delete a parent under the old schema, and leaves no note.
