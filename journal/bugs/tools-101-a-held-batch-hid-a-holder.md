# TOOLS-101: a held batch hid a holder from a restored depot

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A restored depot answered from its backup, although a tablet that had joined since was away with a scope that nobody else held.

**Cause.** It chose whom to wait for by the backup's list of members. The newer list was in a batch that was held back for that very tablet's rows.

**Fix.** It goes by the members as they will be with the held batches. The first attempt still failed: a session says that it holds a batch a moment before the membership is shown its contents, so the review now waits for that.

**Tests.** `held_batch_hides_a_new_member_from_a_restored_depot`.

**Cost.** The tablets' records in a held batch are decoded too. That was not measured.
