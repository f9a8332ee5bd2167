//! Schema, transactions, indexes, constraints, conflicts and sequences.
