# SYNC-954: a restored tablet started in doubt (open)

**How it showed.** In fault seed 7809, with 20 nodes at `ddfe1f6c`, a tablet of one scope was restored from its own backup. Its first statements on `cells` waited, and five reads failed with `40001`, until it had synced 5 s later.
The waits began before it had any connection. The same statements had passed at once just before the backup and just after it. So the restore itself made the doubt. No answer was wrong.

**Cause.** Not confirmed. A restore merges all rows into an empty store, and so looks at every child of a moved parent again. If it drags one back from a scope that the tablet lacks,
that is a [fetch](sync-312-an-open-move-pulls-a-row-back.md), and nothing calls a restore off. By reading, we found no other way for it to add a doubt.

We loaded the simulation's snapshots into empty stores in that way for a few minutes. Three loads dragged a child that the running node had not, so a restore can differ from its backup. None made a doubt.

**Fix.** Not tried. Have the load of a backup in the present format drag no child. We should also find out why the running nodes had left those children.

**Test.** None.
