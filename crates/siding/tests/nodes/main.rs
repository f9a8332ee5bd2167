//! Tests of running nodes, through real clients and real links. Each module has one subject.

mod benchmarks;
mod clients;
mod contention;
mod copied_folders;
mod damage;
mod durability;
mod faults;
mod local_fleet;
mod logins;
mod membership;
mod merging;
mod model;
mod moving_rows;
mod panics;
mod planning;
mod protocol;
mod publishing;
mod random_sql;
mod raw_client;
mod scopes;
mod sessions;
mod starting;
mod strict;
mod support;
mod transcript;
mod transfers;
