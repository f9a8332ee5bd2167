//! The store through its public interface, on real folders.

mod blobs;
mod clocks;
mod commits;
mod costly_commits;
mod cuts;
mod damage;
mod first_copies;
mod history;
mod holes;
mod late_writes;
mod layers;
mod linked_rows;
mod lost_updates;
mod moves;
mod node;
mod outbox;
mod own_records;
mod pages;
mod publishing;
mod random_work;
mod segment_faults;
