# GROWTH-1: a thousand scopes with long names are refused

A node's scopes were limited to 32 kB, or 885 UUIDs, because an invite's travel in every hello. Those of `siding.set_scopes` do not, and may now take 512 kB. Fixed.

The options are in [growth.md](../growth.md).
