//! Binding, planning and executing queries and writes.
