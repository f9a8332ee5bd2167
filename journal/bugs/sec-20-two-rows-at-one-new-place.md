# SEC-20: of two rows that were merged together at one new place, one could not be sent on

**How it showed.** A thief relayed a fresh head with a row of its own, and its batch was merged with the genuine one. Two batches could also overfill one
item together, which no peer would then take.

**Cause.** The fix of SEC-5 made room only at places behind a head, and took each new place to come in one batch.

**Fix.** Batches of one merge whose positions overlap are read once more, and the later row at a place gets a new place of the receiver's own
(`store/src/write/room.rs`). If a small merge has passed a large one with such a row, the large one displaces it when it catches up. An item that several
batches have overfilled is displaced in both cases.

**Tests.** `two_rows_that_arrive_at_one_new_place_can_both_be_sent`, and the two after it in `store/tests/store/publishing.rs`.

**Cost.** One more pass over batches that overlap, with about 50 bytes of memory for each place that they share. A large merge looks up each place that a
smaller one has filled within its own range and that it does not have for the same row. Neither was measured.
