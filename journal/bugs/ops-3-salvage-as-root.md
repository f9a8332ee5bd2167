# OPS-3 and TOOLS-3: `siding salvage` left a folder that its node could not open

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After root had run the command, the service got "Permission denied", and took its new database for damaged (OPS-3). On a folder of 0.4.0 the command said that nothing was changed, and had upgraded it (TOOLS-3).

**Cause.** Opening the store writes files, and upgrades first. The start took a directory that it could not enter for one without `CURRENT`.

**Fix.** The command gives the files to the folder's owner whatever its outcome, and refuses an earlier release's folder. A start that may not look into `rows/` fails with that reason.

**Tests.** `--case OPS-3`, and `--case TOOLS-3` with 0.4.0's binary.

**Second fix.** A salvage that was killed still left root's files. Changing to the owner's user would fail where only root can reach the folder, as with a container's volume. So the command
changes only the user that new files get (`setfsuid`), and keeps root's capabilities. The tests are `service_asks_for_another_salvage_after_roots_is_killed` and `root_salvages_a_folder_that_its_owner_cannot_reach`.

**Cost.** Two calls into C.

**What is left.** We had taken the files' owner for the whole cause. But whoever runs it, a killed salvage has set the database aside, and the node refuses logins until it is run again. It now says so.
`service_does_not_start_after_roots_salvage_is_killed` is still expected to fail.
