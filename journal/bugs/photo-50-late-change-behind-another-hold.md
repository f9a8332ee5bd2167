# PHOTO-50: a late change still shut a tablet out if its batch was held for another reason

**How it showed.** Found by attacking the fix of [STRICT-22](strict-22-late-change-shuts-a-tablet-out.md). A tablet had a distrusted depot's change, and half of one of that depot's transactions, as is likely after a depot is lost.
It was hung up on at every contact, and delivered nothing. So was the second tablet of a crew, once the founder held a large batch of the first.

**Cause.** A late change was found only by an attempt to apply its batch. The first tablet's batch waited for the other half, and the second's left out what the first had brought, so neither was tried.
The depot then asked for whole scopes, got the change again, and refused the answer.

**Fix.** A held batch is searched for a late change before anything is asked for, and so are the staged ones that it may count on (`find_refusal` in `sync/src/apply/merge.rs`).

**Tests.** The cases `late_change_beside_half_a_transaction` and `second_tablet_leaves_out_a_late_change`.

**Cost.** Each request to overtake checks the signers of the staged catalog rows and late moves again.
