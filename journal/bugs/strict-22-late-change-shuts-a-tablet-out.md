# STRICT-22: a lapsed depot's last change shut a tablet out with all its work

**How it showed.** A depot changed the schema, and was lost before it had told any other depot. Once it was distrusted, each batch of a tablet that had the change was refused, and
the tablet's own rows with it. A revocation, a `setval` or an invite for a depot did the same.

**Cause.** A batch is a whole snapshot, so the tablet cannot leave the change out, and a refusal ended the connection.

**Fix.** Such a batch of a tablet's is now held back, like half a transaction, and the tablet's own transactions [overtake](../../docs/protocol.md#overtaking) it. The request tells the tablet why. It then
sends those that do not rest on a definition which the depot lacks: their table's, that of a column in which they have a value, or a type's. The change itself is never applied, relayed or passed on, unless
an administrator accepts it. The tablet stays connected, and so goes on receiving. A lapsed node that brings its own change is hung up on, as before.

A row's *move* that a lapsed node signed was at first still refused as its frame arrived. It is now noted then, also when a staging file is read back, and holds the batch in the same way.
See also [PHOTO-50](photo-50-late-change-behind-another-hold.md).

`siding.reached_depot()` at first stayed false for good there, since no batch was acknowledged. The request already says which of the tablet's positions the depot has, early or not. The tablet now counts a scope's commits
as delivered once that covers all its own lanes there, unless the depot lacks one of its ordinary values.

**Tests.** The cases `tablet_with_a_distrusted_depots_schema_never_calls_its_work_safe`, `work_that_has_passed_a_late_change_is_safe_only_when_it_is`, `author_with_a_late_change_waits_for_a_value_that_the_depot_lacks`,
`tablet_with_a_distrusted_depots_move_cannot_deliver`, `late_move_stays_refused_after_a_restart_and_a_release`,
`tablet_with_a_distrusted_depots_schema_cannot_deliver`, `tablet_with_a_distrusted_depots_other_changes_cannot_deliver` and `rows_that_rest_on_a_distrusted_depots_schema_wait_for_it`.

**Cost.** The peers' protocol has two more fields in `Overtake`. A new connection takes `reached_depot()` back for some seconds, until the depot has asked again, and attachments are offered again. The held batches take room in the depot's staging.

**What is left.** The tablet keeps the change, and never comes into step.

- Rows that rest on the change, or that the lapsed depot last wrote, stay on the tablet.
- Moves between scopes, and transactions that have no footprint, pass only in whole scopes ([STRICT-81](strict-81-move-cannot-pass-a-late-change.md)).

To have the depot overrule the change with a DROP would bring the tablet into step. That was not done: another depot may have accepted the same table, and crews have filled it.
