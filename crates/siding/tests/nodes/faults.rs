//! A short fault run. docs/testing.md says what it checks, and how to run it for longer.

use siding_lab::faults::{Options, run};

use crate::support::BINARY;

#[test]
fn every_promise_holds_while_nodes_fail() {
    let options = Options {
        binary: BINARY.into(),
        seed: 1,
        runs: 1,
        nodes: 9,
        seconds: 40,
        faults: Vec::new(),
        limit_seconds: 60,
        dir: None,
        urls: Vec::new(),
    };
    let verdict = run(&options, options.seed).unwrap();
    assert!(verdict.is_clean(), "{verdict}");
    assert!(
        verdict.count("commits") > 20 && verdict.count("reads") > 20,
        "too little was checked\n{verdict}"
    );
}
