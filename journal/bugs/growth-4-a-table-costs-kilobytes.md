# GROWTH-4: a table costs kilobytes in a first sync

A table of five columns is about 120 cells, and each has a signature of its own. Sending the signer once took it from 12 to 8 kB. The 1,000th `CREATE TABLE` also takes nine times the CPU of the first hundred's. Open.

The options are in [growth.md](../growth.md).
