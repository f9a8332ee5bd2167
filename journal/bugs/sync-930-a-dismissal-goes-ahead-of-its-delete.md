# SYNC-930: a dismissal goes ahead of its delete

**How it shows.** A wrong answer. A node that lacks a row's delete shows the row alive, with the cells that a later dismissal has erased. Seed 748004 of `urgent_transactions_among_moves_tear_nothing`
found it at `190e3cf5`, and `SIDING_ROW=093aa6b4` traces the row. The backlog should end it by bringing the delete, but the run stops before that.

**Cause.** A depot deleted the row while another updated two columns. A tablet then dismissed that late update, which writes two erasures and no delete. They reached a restored tablet at a reissuer's dot,
with neither the delete nor the update. Its row had one column empty, and its key column had the update's value without the rest of that transaction.

`WriteSet::write_delete` depended only on the row's locations. It notes the columns as replaced, which is no condition of an urgent parcel, and the delete that it has seen not at all.

These are reasoned from the code:

- The trace does not print dismissals, but no transaction has that version. The simulation never makes one urgent, so an urgent transaction took it along (`store/src/write/vacancies.rs`).
- It needs no restore, only a receiver that is behind.
- Overtaking has the same hole if late updates have replaced every erased cell.

**Fix.** `write_delete` now depends on `ColumnId::DELETED` too. The delete is then a condition of the parcel, or goes with it.

**Test.** `a_dismissal_does_not_go_ahead_of_its_delete` runs the seed. There is no directed test.
