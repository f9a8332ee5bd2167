# What earlier releases left wrong

## The problem

Some fifteen open bugs needed data that a release before 0.5.0 had written. Their fixes went by records that those releases did not keep.

A study of the known losses proposed to open no earlier format: a fleet would be dumped and founded anew. That would have deleted about 3,200 lines. It lost because stored data
must open in every later release. Its own trial also dropped the listed late writes, and failed for 0.1.0 and 0.2.0 ([LOSSES-4](bugs/losses-4-an-upgraded-fleets-dump.md)).

So each bug was asked three questions in turn. Can it be mended from what is stored? Can the act that it spoils be refused, or made cautious? If neither, what should the operator do?

## Mended

| Bug | How |
| --- | --- |
| LEDGER-6, ACCESS-3 | A full depot has all that is needed. It reads its rows once and writes the missing lists and conversions (`database/earlier_releases.rs`). |
| SCHEMA-302 | With no record of the bodies, the check asks whether another writer has replaced the function, and whether the text then binds otherwise. |
| DUMP-2 | The bound form shows that no collation was passed, so the text can say so. |
| DRIVER-437 | The schema is dropped from such names only if no other source has that name. With one, the error stays. |
| DUMP-1 | Only a restore parks a row. To have `pg_dump` sort the tables is no way out, since it orders their data by name. |
| LOSSES-4, and the suspicion about a kept function of 0.2.0 | Texts and drops of that time are searched by name. |

To keep every function whose drop recorded nothing was wrong, since the check after a fork drops so too. It dropped a function that a default called, which was then kept, and so on for ever.
Only functions of format 4 are kept now, and the check marks its own drops.

The pass over the rows first ran in the background. A tablet that joined at once was sent the original, so it now runs before the node serves.

## Made cautious

| Bug | How | Cost |
| --- | --- | --- |
| CORE-107 | An undo refuses beside another node's set that has no receipt. | It also refuses where that set had seen the addition. |
| SCHEMA-7 | No row says which release wrote it, but a foreign key does. Under an old one, a child that is newer than a twin is in doubt. | A cascade can spare a child that was the deleted row's. It is listed. |
| UPGRADE-21 | A column's OID usually tells its table. Any other such part stops every table that it may belong to. | Only altered software writes one, and it can then stop all writes. |

## Limits

These were our arguments. [A second attempt](limits-that-stand.md) refuted those for WAITS-2, LEFT-6 and a half of LEFT-4, which were then fixed.
The others are in docs/upgrading.md, each with a case of what happens.

- **LEFT-4.** An update of 0.3.0 that had seen another's value and one that had not leave the same cells. To list both would list every overwritten value.
- **SYNC-310.** With no record of the move, a row that went to a lost scope and one that was deleted leave the same bytes on every survivor. A backup after the upgrade removes the need for such a restore.
- **FIELD-1.** A key that was replaced and one that was dropped to be added again leave the same schema, and to follow the wrong one is a leak.
- **PROM-18.** On its tablet the row has the same cells as one that 0.3.0 rescued, which must show. It ends when a depot hears of it.
- **WAITS-2.** The release does not say how far the lane had survived. This is not a proof: while the lost writer stays silent, a depot's head still tells. But nodes have applied batches by the
  old record, and a second record that narrows it would hold those back. That was not built. The tear ends at the next sync with a depot.
- **LEFT-6.** What is left is by reading, and needs a revoked tablet with a move of a row of 0.1.0.

## Not traced

Two leads were each seen once, and have no steps: a `foreign_key` entry that vanished in an upgrade from 0.3.0, and a hub that stayed held back after one from 0.1.0.
