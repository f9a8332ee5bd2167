//! A short run of the comparison of random queries and writes with PostgreSQL.

use siding_lab::compare::{Options, compare};

use crate::support::BINARY;

#[test]
fn random_statements_give_postgresqls_answers() {
    let tally = compare(&Options {
        binary: BINARY.into(),
        seed: 1,
        statements: 3000,
        scripts: None,
    })
    .unwrap();
    assert!(tally.differences.is_empty(), "{tally}");
    assert!(
        tally.with_rows > 1200,
        "too few statements were decided\n{tally}"
    );
}
