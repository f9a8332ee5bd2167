//! Launches many node processes and emulates the links between them.
