# Syncing with 0.6.0

0.6.0 was [built to be synced with](releases-that-sync.md), but only a pose of the next release had ever met it. 0.7.0 is the first real one.

## Testing against the real program

CI builds 0.6.0 from its commit. Three ways to reuse the built dependencies were weighed.

| option | result |
| --- | --- |
| The same target folder | It would overwrite `target/release/siding`, and wait for clippy's lock. |
| A folder of its own | RocksDB again. |
| A folder of its own that starts as hard links to today's | Chosen. Only the 22 crates of the workspace were compiled, in 3 min beside the lints on a loaded machine. |

A dependency whose version or features have changed since that commit is built again, and so would RocksDB be.

A new fleet enables its features as it is founded, in the founder's first commit. So every mixed fleet in a test is founded by 0.6.0, as every real one is.
The benchmarks go further, and let 0.6.0 set all nodes up. They then restart every node, upgraded or not, so that none has a warmer cache.

The mixed fault run was added to CI's two, and replaces neither. Seed 1 is the only one in which today's code collects rows on every node, and a mixed run has no features.
Its upgrades come from a thread and random numbers of their own, so the other seeds draw what they drew before.

The pose stays for what no real program can show: today's release as the older side. Its random upgrade, its upgrading depot and three of its tablets that are too old now use 0.6.0.

A wrong guess: that `rows_sent` would show whether a depot had relayed a batch. It counts relayed rows too, so those cases read the depot's log.

## A depot that is converting its folder

An upgrade builds every index again, which takes a large depot about as long as the five minutes after which its scopes are copied elsewhere.
0.6.0 waits for a depot that says `Upgrading`, but the depot has no store to run its network on.

| option | why not |
| --- | --- |
| Only answer calls | A regional depot without `--advertise` is never called. |
| Run the whole network on the twin, and refuse every greeting, as the pose did | It writes: a lineage, the count of starts, staging files. The twin's path would also make it look like a copy. |
| Say so before stopping | That is the old program's part, and 0.6.0 does not. |

So `net/src/upgrading.rs` reads a hello from the twin, and then needs no store. A caller can give a reason only after a hello, and a hello has a run.
It uses the number of the next start with `is_read_only`, which 0.6.0 has for a start on a full disk, and which makes a peer remember nothing.
A folder that is known to be behind or restored says nothing, since its copies are not to be counted on.

Without this, an upgrade held for 18 s with `absent_after` at 6 s had its scope copied, whether the depot called or was called. With it, neither did.

The mixed fault run found a bug in it, with seed 7 on an overloaded machine: a depot exited after its upgrade, because its port was in use. The announcement's tasks had been
given one second to end, so that a slow look-up of a name could not delay the start. The log's times fit that limit having passed. The start now waits for them.

## A schema's owner that is too old

Such a depot hears no request, and went on changing the schema by rules that it does not know.

| option | result |
| --- | --- |
| Refuse the feature while the owner is too old | `enable_feature` exists to go ahead without such nodes, and the way round would be the same taking by hand. |
| Give a too-old depot an heir, as a revoked one has | The old owner would never learn of it, and the right would come back when it is upgraded. |
| Take the schema just before the feature is committed | Chosen. The owner can still lend it then, so it knows that it no longer has it. |

An owner that is out of reach is overruled by force, as by `siding.take_schema()`.

Reading the steward for this showed a second fault. A too-old depot's requests are still delivered, so the owner lent it the right, and it never heard of the loan.
One `ALTER TABLE` there then made every later one on the owner fail with `55P03`. Such requests are now refused. A loan that is on its way just as
a feature is enabled can still be stranded so, and the error then says to take the schema.

## A repair after a late update

The random upgrade needs no repair while no feature is enabled. With features enabled in the middle, two of three seeds needed one, though all ended alike.
It took both deletes and collection, and not moves. The smallest case is a row that is collected without two nodes, one late update of it that both of them have, and then
their live sets one after the other. With one such node there is no repair. The update ends listed with its key on every node.

This is not about releases: two restored tablets do the same in a fleet of 0.6.0 alone, and in one of 0.7.0. Nodes that are too old only make it common, since collection does not wait for them.
Which items differ was not found out. So that case allows a repair once a feature is enabled, and checks that exactly the deleted rows are gone.

## Runs

The mixed fault run, with 9 nodes for 40 s, passed seeds 2 to 6 and 10 to 13, and failed seed 7 as told above. After that fix seeds 2, 3, 7 and 8 passed, and so did 40 upgrades in a row
of a depot with three tablets. A seed does not replay a run, so that is no proof of the cause. A mixed `week-end` was run only at a tiny size, to check its answers, and has not been timed.

**It also comes with no feature enabled, rarely.** With [the quicker decoder](wire-cpu.md) and other changes of that time, 2 of 31 runs on a busy machine needed a repair, against none of 30 at `91728d2f`. That is too few to tell the two apart.
In the run whose folders were kept, the head office warned in the millisecond in which it applied a tablet's batch with a delete and two updates, a second after the regional depot's upgrade.
`siding.check()` found nothing on the three depots, and their histories show no later change. It was later traced to [a relay](bugs/sync-993-a-relay-went-without-its-footing.md).
