# PAWL-7: a depot whose work is refused for lapsed rights counts as having delivered

**Found by** an independent model-run test of the fixes to what counts as safe.

**How it showed.** An offline regional depot writes a row in scope 2. The office narrows it to scope 1 and distrusts it. When it returns, `delivered_through` passes that commit, which the office refuses and lacks. It happens on a fast link too. A revocation without `force` still fails. This is GRANT-6 for a depot, and 0.7.0 has it too.

**Cause.** Read. The office asks for the word before the depot has applied its new scopes. Until then `is_own_depot` holds, so `owed` (`net/src/fleet/owed.rs`) is empty whatever any peer has. A later commit is not passed.

**Fix.** No node takes a mark for an author that is distrusted and has lost a scope, whatever it says and whoever brings it.

**Cost.** That holds even if it had handed the scope over, until `siding.set_scopes` is called for it again.

**Tests.** `--case PAWL-7`. The controls are in `cases_office_marks_of_lost_scopes.py`.
