//! Reconciliation and the transfer format, without sockets or clocks.
