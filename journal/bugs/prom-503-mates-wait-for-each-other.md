# PROM-503: two mates hold each other's batches while a depot is gone

In seed 9202 of `scripts/promises`, `depot1` left near the end of the load. `tablet3a` then had only its mate `tablet3b`, which stayed in sync with the other depots through `tablet23`.
For all 120 s, `tablet3a` held its mate's batch for word of rows that had moved from scope 2 to scope 3. The mate held `tablet3a`'s for rows that had moved "from scope 3 to scope 3".
The fleet agreed 4.3 s after `depot1` came back, and the record shows no loss.

Open, with no case yet. The cause has not been traced. A guess is that the word needs `tablet3a`'s writes to reach a node with both scopes, and that their only way there is the mate that holds them.
Whether earlier builds do the same is not known.
