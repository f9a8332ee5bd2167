# OTHER-2: a strict node that was cut off accepted `setval`

**How it showed.** The call succeeded, and took effect everywhere once the link was back.

**Cause.** `setval` saved its floor by the commit that `nextval` uses, which skips strict mode's peers.

**Fix.** On a strict node the floor is first committed as any write is. Only then does the node's own count move. No lock is held meanwhile, so
`nextval` does not wait.

**Tests.** The case `strict_node_accepts_setval_while_cut_off`, and `strict_retries_that_find_nothing_to_do`.

**Cost.** `setval` on a strict node takes a strict commit.
