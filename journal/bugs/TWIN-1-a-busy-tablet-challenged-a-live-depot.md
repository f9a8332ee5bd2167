# TWIN-1: a busy tablet challenged a depot that was sending as fast as it could decode

- **Found by:** the logs of a run of `failover --week --weak`, in which five of eight tablets challenged a live depot.
- **How it showed:** The other depot's session opened a new round, which broke its own transfer off. Tablets decoded up to 16% more than they were owed.
- **Cause:** While a frame is decoded, its transfer is credited with an arrival each second. When that ended, the arrival was set back to the time at which the decoding had begun. So a frame that took 3 s, and 1 s of the next, looked like a stall of 4 s.
- **Fix:** The time of the last arrival never goes back.
- **Test:** `failover::a_depot_is_not_blamed_for_a_frame_that_the_tablet_was_slow_to_decode`.
- **Cost:** None.
