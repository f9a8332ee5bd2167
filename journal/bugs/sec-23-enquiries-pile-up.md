# SEC-23: a stolen tablet could fill a depot's memory with enquiries and statements

**How it showed.** By reading the new messages of `net/src/fleet/delivery.rs`, and then in two tests. No release had them.

**Cause.** An enquiry was charged by its own size, but the one that was kept was the first with that id. So an empty one kept a withdrawn one of 128 kB
standing, and the depot read all its heads at each review. A node also kept statements that it had not asked for, of any length and by any made-up key.

**Fix.** An enquiry that differs from the one that stands under its id is ignored. A statement is taken only from a peer that was sent the enquiry, with one
position for each lane. Only 16 for each enquiry may be by unknown keys, and those cannot have it made anew. A withdrawal no longer waits for a review on
one of the network's own threads.

**Tests.** `hostile/enquiries.rs`.

**It could also keep a mate's enquiry from being answered**, by using its id first, or by using up a regional depot's allowance with the depot. An id is now a hash of the asker's key and a nonce.
A node that has more to pass on than its allowance leaves out the end of the longest queues, by asker and by connection. The tests are `an_enquiry_is_answered_although_a_thief_has_taken_its_id` and
`an_enquiry_is_answered_although_a_thief_has_used_up_a_relays_allowance`.

**Cost.** The protocol changes: statements and withdrawals name an enquiry by that hash.

**Second reading.** The changed tests (cf4093b7) keep their assertions, and now read all statements that are due where they stopped at the first answer. They are stricter.
