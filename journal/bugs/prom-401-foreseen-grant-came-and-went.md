# PROM-401: a foreseen grant came and went, and no first copy ever began

Seed 8 of `scripts/promises regional --roaming --lose tablets` left an emptied visitor joining for good. It had begun 2,000 rounds with one holder in 90 s.

Its depot's batch was held back, and said that the holder had been placed a further scope. A node goes by such a grant at once, but did so only for peers that had a transfer in its inbox.
So the holder's offer brought the grant, the changed rights began a new round, and that threw the empty transfer away. The grant went with it, which began another round.
Seed 10 showed the same rounds on an enrolled visitor, which could not deliver its work.

Fixed: a grant that has been foreseen stands for as long as the staged batches say so.
The case is `first_copy_comes_from_a_holder_whose_further_scope_is_in_a_held_batch`.
