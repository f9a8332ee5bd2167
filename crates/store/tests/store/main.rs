//! The store through its public interface, on real folders.

mod commits;
mod moves;
mod node;
mod publishing;
