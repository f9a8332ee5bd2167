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

**Rows beyond the staging space.** A backlog whose rows alone were larger than `--staging-mb` was still refused. It cannot be cut at a commit in general: there is no log, so a commit that updates one
counter row has lost that cell to the last such commit, and shows whole only with all of them. So rows are now treated as values are. A batch that has outgrown the space goes on until the peer's debt is
as large as the space, is then interrupted, and is resumed once the debt is paid. It is not given up for its age while it waits. A thief gains nothing, since it could always add its quota to the store for good.
What the quota is not charged for (tiny transfers, and parts of frames) is still limited outright.

The tests are the case `rows_beyond_the_staging_limit_never_arrive` and `a_peer_fills_the_disk_no_faster_than_its_quota_and_its_backlog_arrives`. The latter replaces a test that asked for the refusal, and
`a_member_that_overfills_its_staging_space_is_told_so_and_holds_up_nobody` now sets a quota too.

**Cost.** A round's terms have a new field. Rows and values of a batch that is never applied are bounded by the quota, and no longer by the staging space alone. A depot's batches are bounded only by the disk.

**Second reading.** The refusal that the old test asked for was the bug, so it had to go (466ab310). But the new test looked at the disk only on the first day, and no test was left that met
`StagingFull`. It now bounds the staged bytes on every day, and `what_the_quota_does_not_count_cannot_outgrow_the_staging_space` tests the refusal.

**Later: rows that came another way.** With two depots, a tablet that was over its quota at one delivered through the other, and `siding.wait_for_sync` stayed false until the debt was paid. A round in which the
peer may send nothing cannot find out that it has nothing to send. The wait now also ends when the batch that was turned away is covered (`session/quota_wait.rs`). The debt stays, so the next batch with rows is turned away again.
The test is `a_tablet_that_is_over_its_quota_is_in_sync_once_its_rows_have_come_another_way`.
