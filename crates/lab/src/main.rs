//! The Harrowgate data set, benchmarks and fault runs.

fn main() {}
