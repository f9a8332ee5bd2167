//! A short run of the comparison of late writes across random migrations with PostgreSQL.

use siding_lab::migrations::{Options, run};

use crate::support::BINARY;

#[test]
fn late_writes_end_as_in_postgresql_or_are_listed() {
    let tally = run(&Options {
        binary: BINARY.into(),
        seed: 1,
        runs: 12,
        jobs: 4,
    })
    .unwrap();
    assert!(tally.failures.is_empty(), "{tally}");
    assert!(
        tally.steps > 2 * tally.refused && tally.kept > 500 && tally.listed > 20,
        "too little was tested\n{tally}"
    );
}
