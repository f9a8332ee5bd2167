# RESYNC-11: a corrected urgent value stayed behind

Found by an independent model-run test of resync in 0.4.0.

**How it showed.** An urgent report of 40 kB was corrected. A tablet with a backlog then got neither ahead of it, nor two unrelated alarms.

**Cause.** A parcel whose large value had been overwritten was not sent. The later parcels of its lane, and the correction, waited for it.

**Fix.** The history still has the bytes. So a parcel goes as long as its values are on disk, and they are lent to each peer that is sent it. The row must be in that peer's scopes, since anybody can name a value in a parcel.

**Test.** `urgent_large_value_goes_ahead_although_it_was_corrected`.

**What failed.** At first the shelf also pinned the values, for nodes with no history. The simulation found that deleted values were then not freed, which is a promise too. On such a node the parcel still stays behind once its value is freed.

**Cost**, by reasoning. An overwritten large value is sent with its urgent transaction.
