# SYNC-322: a settled transaction comes without its mark

**How it shows.** A node shows the value of a strict transaction that was settled, and lists as lost the value which that had knowingly replaced. The entry goes once the node has caught up.

**Cause.** Nothing had been settled: the cell's dot was that of a writer which sends transactions ahead of a held batch. Ann's second edit had lost to Bob's, and had taken the place of his mark of her first.
Bob's transaction went ahead without it, because `prerequisites` in `store/src/write/outbox.rs` asked for the winners of its rows and not for their rivals.

**Fix.** It asks for every cell, as its comment always said.

**Test.** `a_transaction_that_goes_ahead_does_not_leave_its_mark_behind`, which is seed 43 of `any_mixture`. The ledger has no excuse for it.
