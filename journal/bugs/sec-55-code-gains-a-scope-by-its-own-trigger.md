# SEC-55: a tablet's code gained any scope by firing its own trigger

**How it showed.** On a depot, its function offered a row of another region. Its BEFORE trigger read that region and raised the value as an error, which the
function caught and stored in an unscoped table. The trigger could also insert rows there.

**Cause.** The fix of SEC-50 gives a trigger the scope of its row, whoever has offered the row.

**Fix.** Under limited code, a trigger gets that scope only if the outer code may store there (`sql/src/reach.rs`).

**Test.** The case `code_of_a_tablet_gains_no_scope_by_firing_its_own_trigger`.

**Cost.** None. The offered row itself was refused already.
