# SYNC-932: a round misses the loss of a transfer that it goes on from

**How it shows.** A stall. A tablet holds back all further batches of its depot's, with nothing awaited and no doubt. Seed 824021 of
`urgent_transactions_tear_nothing_and_lose_nothing_in_any_kind_of_run` found it at `190e3cf5`. By reasoning, a new connection ends it and nothing is lost.

**Cause.** The trace does not tell, so we read the arguments of `Inbox::mark_blocked` and `Inbox::remove` in a debugger. Transfers 33 and 43 are left from earlier. A backlog is promised, and three transfers are applied.
Transfer 59 then becomes ready together with the two old ones. Their merge is given up, and `Inbox::stop_applying` discards those two. So 59 has a gap for good, 16 later transfers queue behind it, and no new round opens.

These are reasoned from the code:

- The merge was called off with `BringsDoubt`. That discards any transfer which lacks its last frame or whose rows were taken.
- The depot had left out what the two had (`Sender::skip_staged`). Their loss should open a round, but `Receiver::collect` clears `counted_on` as soon as any batch is applied, even a step that did not need them.
- `Backlog::plan` lets no cut end before the staged heads. `Backlog::take_relay` has no such rule, so a relay may be the step that came first.

**A wrong guess.** We first blamed an overwritten large value. Only one transfer waited for values after the heal, and it got them.

**Fix.** `Receiver::collect` clears `counted_on` only once a batch that is no step is applied. The seed passes with that, and fails without it.

**Test.** `a_staged_transfer_that_is_lost_between_two_steps_is_sent_again`. Its first form let 20 s pass, and the unfixed tablet recovered in those. We take it that whole lanes overtook the gap, and did not trace why none did in the seed.
