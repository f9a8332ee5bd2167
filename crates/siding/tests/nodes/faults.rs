//! Short fault runs. docs/testing.md says what they check, and how to run them for longer.

use siding_lab::faults::{Options, run};

use crate::support::BINARY;

#[test]
fn every_promise_holds_while_nodes_fail() {
    assert_clean(1);
}

/// This seed also keeps the history, exports, has a strict quorum, and loses a depot's folder unsynced.
#[test]
fn every_promise_holds_with_the_history_and_a_lost_depot() {
    assert_clean(30);
}

fn assert_clean(seed: u64) {
    let options = Options {
        binary: BINARY.into(),
        seed,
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
