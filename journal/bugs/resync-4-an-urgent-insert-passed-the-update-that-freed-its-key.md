# RESYNC-4 and LEDGER-5: an urgent insert passed the update that freed its key

Found by an independent model-run test of resync in 0.4.0.

**How it showed.** A tablet with a backlog showed two active possessions of one track. Under `set_aside` it hid the new one, and its user's next update deleted that, unlisted.

**Cause.** Updates that may have freed a key were looked for only among the author's undelivered commits. That is what the depot lacks, but a parcel goes to every node. And a freeing update was forgotten once a later one had replaced it.

**Fix.** Every update of the key's columns counts, whoever made it (`store/src/write/rekeyed.rs`). For a later one of the author's, what that replaced counts instead. The old values are gone, so they cannot be compared.

**Tests.** The cases of both bugs, and `cases_sync_urgent_mixes.py`.

**Cost.** No index has those rows. So the first urgent insert into a table after a start reads the table once for each unique key, before it is sent. An index would have been a new stored format, paid for by every update.
An urgent insert waits for other nodes' updates of the key's columns that its author had seen.
