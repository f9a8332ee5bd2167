# RESYNC-11: a corrected urgent value stayed behind

Found by an independent model-run test of resync in 0.4.0.

**How it showed.** An urgent report of 40 kB was corrected. A tablet with a backlog then got neither ahead of it, nor two unrelated alarms.

**Cause.** A parcel whose large value had been overwritten was not sent. The later parcels of its lane, and the correction, waited for it.

**Fix.** The shelf pins its parcels' ordinary large values, and lends them to each peer that is sent the parcel. The row must be in that peer's scopes, since anybody can name a value in a parcel.

**Test.** `urgent_large_value_goes_ahead_although_it_was_corrected`.

**Cost.** Up to 32 MB of overwritten values stay on disk for up to 14 days.
