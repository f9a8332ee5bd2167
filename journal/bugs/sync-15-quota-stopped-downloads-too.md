# SYNC-15, PHOTO-11, PHOTO-12: the limits on a peer stopped work for good

**How it showed.** A peer that was over its quota was hung up on at each batch, so it received almost nothing (SYNC-15), and the large values of a batch that had begun never came (PHOTO-11). A backlog with more
ordinary values than `--staging-mb` was refused whole, again and again (PHOTO-12).

**Cause.** The quota was an error that ended the connection. Values were charged, and counted as staged, as soon as their rows came.

**Fix.** A batch that begins over the quota is turned away, and so are the round's later ones. Once the earlier batches have their values, a new round tells the peer to send nothing, as for a full disk. Both ends
say so in `siding.peers`, and sync goes on by itself when the debt is paid. Values are charged as they arrive and are not staging space. When a peer's debt reaches `--staging-mb` they come only as fast as the quota refills, so
one batch still cannot fill the disk. A first copy's are free.

A depot's own batches do not count towards `--staging-mb` at all. They did at first, so that no node could join a fleet that had more rows than that.
The limit gave no protection there, since a depot has no quota.

**Tests.** The cases `quota_stops_downloads_too`, `depots_rows_beyond_the_staging_limit_never_arrive`, `quota_cuts_off_a_batch_before_its_values_come` and `values_beyond_the_staging_limit_never_arrive`, `a_tablet_that_is_over_its_quota_receives_and_goes_on_by_itself`,
and `only_a_tablets_large_values_are_limited_and_none_for_ever`.

**What is left.** A backlog of a tablet or a regional depot whose rows alone are larger than `--staging-mb` (16 GB) is still refused, with an error on both sides, until that option is raised.
Nothing is lost. The open case is `rows_beyond_the_staging_limit_never_arrive`. Three ways were worked through, and none was built:

- To cut the backlog at a commit is not sound in general. There is no log, so a commit that updates one counter row beside its own rows has lost that cell to the last such commit, and shows whole
  only with all of them. Such a backlog must be staged whole, and the receiver cannot tell it from a thief's. So no fix can both deliver every backlog and keep `--staging-mb` as a bound.
- To send separable transactions ahead, as overtaking does, would show their rows. But the whole backlog must still cross at its own places before a head can move, and that is refused as before.
- To let the batch grow as fast as the quota is paid off would deliver it in days, and give a thief no more than now. But `--staging-mb` would no longer bound the staging space, which three tests and the documents promise.

**Cost.** A round's terms have a new field. Values of a batch that is never applied are bounded by the quota, and no longer by the staging space alone. A depot's batches are bounded only by the disk.
