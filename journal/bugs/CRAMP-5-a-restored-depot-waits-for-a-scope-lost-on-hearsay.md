# CRAMP-5 (open): a restored depot refuses logins while a full tablet goes by hearsay of a change that the restore has undone

**Found by** an independent model-run test of the fix of [CREW-8](CREW-8-a-full-tablet-kept-a-lost-scope.md).

**How it shows.** A batch does not fit on a tablet, the operator takes a scope from it, and it gives that up. The depot is then restored from a backup from before both. It is connected to the tablet, and says that it
"has yet to catch up in scopes that these nodes hold: tablet". The tablet goes on without the scope. Both mend once room is freed on the tablet. A full tablet that has kept its scopes holds nobody up.

**Cause.** Read, and the control agrees. The change is now in no roster, so the depot waits for the tablet in a scope that the tablet no longer offers. The hearsay is spent only once the tablet is in sync with its informant
(`Node::is_spent`), and it asks for no batch until its wait for room is over, which can take from ten minutes to an hour. Before that fix the tablet kept the scope.

**Open.** A tablet that goes by hearsay could ask for batches again whenever its informant connects anew.

**Tests.** `--case CRAMP-5`. Control: `restored_depot_answers_beside_a_full_tablet_that_kept_its_scopes`.
