# GROWTH-3: past reassignments go to every new tablet

Each change of scopes left a statement, the tablet's word that it had handed over, and the head of that word's writer: 430 bytes for ever, on every node. Fixed.

The options are in [growth.md](../growth.md).
