# GROWTH-2: every round lists all of a tablet's scopes

The terms, the audits and the first batch of each round named every scope: 407 kB for a restart with 5,000, and 904 kB for one more. They now take 10 and 13 kB. Fixed.

The options are in [growth.md](../growth.md).
