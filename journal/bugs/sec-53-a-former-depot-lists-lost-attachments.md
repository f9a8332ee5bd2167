# SEC-53: a former depot could still hide or fake lost attachments after its rights had lapsed

**How it showed.** A depot was made a tablet and distrusted. Its next entry in the list of lost attachments was taken.

**Cause.** The fix of SEC-42 lets an entry outlast its signer's rights, for the sake of a tablet that has heard of it. It did so whoever brought the entry.

**Fix.** Such an entry is refused from its signer, and taken from anybody else.

**Tests.** `a_former_depot_cannot_list_a_lost_attachment`, and `a_tablet_delivers_its_work_along_with_a_distrusted_depots_lost_attachment` for the honest side.

**Cost.** None. A mate that has not heard of the lapse still takes an entry and passes it on, as it would any other write.
