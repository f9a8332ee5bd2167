# SYNC-954: a restored tablet started in doubt (one cause fixed)

**How it showed.** In fault seed 7809, with 20 nodes at `ddfe1f6c`, a tablet of one scope was restored from its own backup. Its first statements on `cells` waited, and five reads failed with `40001`, until it had synced 5 s later.
The waits began before it had any connection. The same statements had passed at once just before the backup and just after it. So the restore itself made the doubt. No answer was wrong.

**Cause.** Not confirmed. A restore merges all rows into an empty store, and so looks at every child of a moved parent again. If it drags one back from a scope that the tablet lacks,
that is a [fetch](sync-312-an-open-move-pulls-a-row-back.md), and nothing calls a restore off. By reading, we found no other way for it to add a doubt.

We loaded the simulation's snapshots into empty stores in that way for a few minutes. Three loads dragged a child that the running node had not, so a restore can differ from its backup. None made a doubt.

**One cause, found later.** We made such loads in 680 more seeds of four kinds. One left a tablet in doubt, in seed 61000198 of the runs with hidden scopes. A restore hid those only at the first start,
so the load took a scope that had fallen behind to be up to date. They are now hidden before the load (`Store::hide_scopes_of_backup`). That costs nothing.

We do not know whether the tablet of the fault run had a hidden scope. No load without one made a doubt.

**Test.** `a_tablet_with_a_hidden_scope_is_restored_without_doubt`.
