# SYNC-67: `wait_for_sync` was true while a scope was left out

**How it showed.** In two of about 15,800 new runs of the simulation, a question was answered while one of the two nodes lacked a head that the other had when it was asked.

    SIDING_SEEDS=73000209..73000210 cargo test --release -p siding-sync a_thief_gets
    SIDING_SEEDS=73000555..73000556 cargo test --release -p siding-sync transfers_that_resume_inside

**Cause.** A tablet had lost a scope, hidden it, and been given it back. It fetches nothing of such a scope until a depot has taken what it has there. A round with a mate left the scope out,
and its answer counted all the same, on either node.

**Fix.** An answer counts only if its round covers every scope that both nodes have the right to (`covers_shared_scopes`). Otherwise each later round asks again.
Strict mode, and the rounds with a peer that is not followed, go on with the narrower answer.
The column `in_sync` of `siding.peers`, and so the status and the metrics, were at first still true in that state. They now need the same.

**Test.** `a_question_is_not_answered_while_a_scope_that_was_given_back_is_hidden`, and those seeds.

**Cost.** Between such a tablet and its mates, `wait_for_sync` and `in_sync` are false until the tablet has reached a depot. No format changed.
