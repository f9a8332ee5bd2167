# SEC-23: a stolen tablet could fill a depot's memory with enquiries and statements

**How it showed.** By reading the new messages of `net/src/fleet/delivery.rs`, and then in two tests. No release had them.

**Cause.** An enquiry was charged by its own size, but the one that was kept was the first with that id. So an empty one kept a withdrawn one of 128 kB
standing, and the depot read all its heads at each review. A node also kept statements that it had not asked for, of any length and by any made-up key.

**Fix.** An enquiry that differs from the one that stands under its id is ignored. A statement is taken only from a peer that was sent the enquiry, with one
position for each lane. Only 16 for each enquiry may be by unknown keys, and those cannot have it made anew. A withdrawal no longer waits for a review on
one of the network's own threads.

**Tests.** `hostile/enquiries.rs`.

**Cost, and what is left.** None. While a thief is connected, it can still keep a mate's enquiry from being answered, by using its id or a regional depot's
allowance. The mate then goes on counting its commits as unsynced, which is the safe side. `an_enquiry_is_answered_although_a_thief_has_taken_its_id`
shows it, and is expected to fail.
