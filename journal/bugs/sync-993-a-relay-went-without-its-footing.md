# SYNC-993: a relay went without its footing

**Found by** `releases_agree_after_each_upgrade_under_load`, which needed a repair in 2 of 31 runs. It has nothing to do with upgrades.

**How it showed.** A node had the head of a reissuer at 3,000, and none of that urgent transaction's rows. They came with a repair, or else with their own lane. Nothing was lost.

**Cause.** A tablet sends a large urgent transaction three ways: its rows in a batch, the same rows in a parcel under a reissuer's dots, and then the reissuer's head in a second batch. That one has no rows, and counts on the first.
A depot or hub kept it as a [relay](../relays.md), and merged the parcel before either batch. Its snapshot then covered the relay's spans, so the relay passed for applied, and went as a step in place of the parcel's rows.
A step's conditions were checked only in the lanes that the peer lacked, on the ground that an applied relay's conditions are all in the snapshot.

By reading, any relay could do this if its spans had also come another way, and the peer could then show part of a transaction for a while. Only the parcel's form was seen.

**Fix.** A backlog uses a relay only if its snapshot has the relay's conditions, in the scopes that the peer is sent. Otherwise the rows are read from the store.

**How it was traced.** A build audited every 60 ms, and logged the items of each repair. Another also had the fix, and logged each relay that it left out.

| Build | Runs | With a repair |
| --- | --- | --- |
| `91728d2f` | 27 | 1 |
| 0.7.0 before the fix | 27 | 0 |
| The same, with quick audits | 148 | 7 |
| With quick audits and the fix | 98 | 1 |

In each traced repair 3,000 items differed, and those that were logged were at a reissuer's dots. The new rule left out a relay 20 times, and none of those had any rows.

**What is left.** 0.6.0 has the same code, so the case can still fail while a depot or hub runs that. The repair that came with the fix was in a fleet where only the second depot had been upgraded.

**Wrong guesses.** That a recent change to decoding or fingerprints had done it, that the audit had looked at a stale statement, and that it took deletes and collection, as [SYNC-992](sync-992-a-late-update-of-a-half-collected-row-takes-a-repair.md) does.
The two kept failures of builds that logged no items came just after the regional depot's restart, as the traced ones before the fix did. That is all that ties them to this cause.

**Test.** `a_batch_that_a_parcel_has_overtaken_is_not_relayed_without_the_one_before_it`.
