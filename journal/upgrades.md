# Upgrading in place

## The problem

0.3.0 refused the folders and backups of both earlier releases, and all three called themselves 0.1.0. An upgrade was a dump, a new fleet and
3,000 enrolments, and a tablet that was upgraded with a week's unsent work could not deliver it.

## Two methods

**Publish everything to a new database,** as a restore does. A prototype did this for format 4. We did not time it, because reading it against the key
space showed what it drops: the footprints that let work pass a held batch, unchecked notes, hidden scopes, the note of collected places, the
replacement number and the heads' sequence numbers. A restore may lose those since it then treats itself as an old copy. An upgrade must not. It also
needs room for the whole database twice, and for the sort.

**Change a twin** (chosen). RocksDB never changes a table, so a twin costs hard links and a copy of the WAL. Heads and local records are rewritten in
it, `siding.check()`'s comparison puts the derived keys right, and one rename of `FORMAT` decides. Whatever no step names is kept by construction.

| from 0.2.0, one run each, on three shared cores and in tmpfs | 4M rows, 392 MiB | 40M rows, 4,257 MiB |
| --- | --- | --- |
| Time, at a load of 100 to 130 on 32 cores | 24 s, of which 8 s to compare 19M keys | 287 s |
| CPU | 28 s | 279 s |
| Most extra room | 172 MiB | 1,762 MiB |
| Most memory, and `--cache-mb` | 249 MiB, 256 | 564 MiB, 512 |

The first guess at the room was twice the database. It now asks for once, since keys of enums may all have to be written again.
`Store::mend` compares twice, once to look and once to write, so the upgrade calls only its second half.

Changing the database itself in one atomic write would need no twin. But `FORMAT` is a separate file, so either the old release could open a
changed database, or a full disk could leave a folder that neither opens.

## Damaged folders

Refusing them would strand the node: its depots are upgraded, so the old release could no longer mend it. Instead the database is set aside with a
`FORMAT` of its own, and the salvage reads it through the same steps. The price is that such a node cannot go back to limping.

## What format 4 needed

The list came from a script that compared every type with `Deserialize` in the two releases, and from the table of key spaces.

- Heads have four more fields. Others' heads keep zeros there, and verify by the old message. A node's own get `latest = 1`, since two places take 0
  for "no client wrote here", and one would forget a handed-over scope's writes.
- An enum's label has `suborder`, also deep inside types, expressions and constants. Definitions are signed, so both forms are decoded.
- The count of unsent commits became trails. The prototype built them from the node's heads alone. Work in a scope that had been handed to a
  mate has no head, and would have counted as delivered at the first contact. It now gets a closed trail.
- Logins have spare files since 0.3.0, and a database that was replaced and has none loses its logins. So the upgrade would have removed the logins of
  every node that 0.2.0 had ever mended. Reading found that, and the case with damaged folders then failed on its other half.

Of about 350 answers, alone and again after a sync, from the saved fleet of 0.2.0, one query differs: 0.3.0 began to list the values of a column whose type lost a fork.

## Testing

The old release is the oracle twice: for what each node answers alone, and for what the fleet comes to once it has synced.
The nodes' clocks are set by the time of saving, so grace periods and copy records do not run out.

The first power cut used ext4's shutdown ioctl and mounted the image again. It failed with `EIO` after 228 s, probably because another test's mount
namespace kept the dead file system alive. Copying the image at the cut needs no unmount to have finished.

## Left out

Staged transfers were at first dropped, since their frames are in the old protocol. That lost a held batch whose sender was gone, so they are now [rewritten](bugs/upgrade-20-a-held-batch-was-dropped.md).

Format 2 needs [a converter of its own](converting-format-2.md).

## Formats that cannot change unnoticed

Definitions held the executor's `Expr` and `Type` as serde derived them, so moving a variant would have changed what signed cells mean. Some 200 other types are stored or sent by position too.

| option (all but the last two only reasoned about) | outcome |
| --- | --- |
| A second tree for expressions, with conversions | Two copies of each recursion, and a deep copy for each definition. |
| Trace each format with `serde-reflection` | It needs a list of the roots, which are private, and misses a root that nobody lists. |
| **Serde's remote derives, for what the executor uses** (`values/src/stored.rs`) | The compiler holds the two shapes together, and nothing is converted. |
| **A recorded shape of every type that derives serde's traits** (`structure/formats.txt`) | It reads the source, so a new type is covered unasked. |

The 44 samples in `values/tests/values/stored.tsv` were written before the change, by code whose stored forms were those of 0.3.0.
The record does not see a hand-written encoder, or a tuple that is made where it is encoded. The saved fleets cover those.
