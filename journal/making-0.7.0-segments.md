# What the tests found while segments, failover and retiring came in

This goes on from [the making of 0.7.0](making-0.7.0.md). The tests ran twice on merges that were not yet final, at loads of 60 to 200 on 32 cores.

| Failure | Cause |
| --- | --- |
| A queue's small queries passed 4,420 stored keys, and after a fix 1,660 in one run of six | Segments. The cache kept a page by how long it had taken to read, and a layer's dropped pages made it unwelcoming. Both now go by counts. |
| Five cases of SYNC-312 lost no rows in their set-up | They spoilt RocksDB's tables, where the rows no longer were. |
| A stray file was not collected | By reading, the case named it after a keep file, which the collector passes over. |
| A depot had two photographs where one was owed, once | By reading, the tablet was stopped before it had saved that it was alone (`blobs/solitude.rs`), which costs a transfer and loses nothing. Nothing was changed, and eight more runs passed. |
| In a recorded run, two depots and two tablets still held batches back after 120 s | **Not traced**, since its folders were gone. A depot had been put back twice, so it may be SYNC-18, or else new. That seed passed nine other times with segments, and four times before them. |
| A test of cuts found too few kept cells | Its first commit went into an empty store, and so passed for a first copy. It now commits a row first. |
| The manual's example of `siding.retire` | It names a folder that no test machine has. It is now shown, and not run. |
| Two of the simulation's fixed seeds | New paths met [older stalls](handing-over.md). A third needed a wider excuse in the checker, for two undecided strict commits of one row. |

## New seeds of the simulation

**Question.** Do the changes to failover and to the store hold on thousands of new seeds? The one machine had no core to spare, and ten others were idle while their depot loaded its rows.

| Kind | Seeds | Failed |
| --- | --- | --- |
| `mixture` | 1,000 | 0 |
| `when_crossed`, `packing_rows`, `ageing` | 500 each | 0 |
| `two_releases` | 500 | [2](failover.md#two-seeds-of-two_releases-found-last): one is fixed, and one is SYNC-990 |
| `salvaging` | 500 | [3](bugs/store-402-a-salvage-brought-back-a-collected-row.md), in which a deleted row came back. One is fixed, and one failed before segments too. |
| `failing_over`, `pooled` | Not counted, since a time limit ended them | 1, like PHOTO-203 |

An earlier sweep of 440 core-minutes, before segments, was ended by its time limit too. It found only PHOTO-203.

## Changed checks

A model that had not written them read these.

| Change | Verdict |
| --- | --- |
| The simulation's nodes are of this release unless a run says otherwise | Acceptable, but no run then pairs the first level with the second. |
| The checker's excuse for overlapping strict edits now covers deleted rows | It is wider than its reason. By reading, real nodes reach that state only if a refused commit is settled, which the manual forbids. |
| STORE-401's test | It had stopped saying which rows survive, and says so again. |

The move of some 40 tests from spoiling tables to spoiling segments was read only in part. Nobody else read the commit that the test of cuts gained, or the removal of an assertion that `siding.retire` is missing.

## A mistake in the builds

For a quarter of an hour, eight working copies shared one incremental cache through hard links. The compiler rewrites those files in place, so builds mixed each other's code. All were built again from clean caches.
