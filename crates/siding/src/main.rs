//! The node's binary: command line, configuration and wiring.

fn main() {}
