//! Short fault runs. docs/testing.md says what they check, and how to run them for longer.

use siding_lab::faults::{Options, run};

use crate::support::BINARY;

#[test]
fn every_promise_holds_while_nodes_fail() {
    assert_clean(1, false);
}

/// This seed also keeps the history, exports, has a strict quorum, and loses a depot's folder unsynced.
#[test]
fn every_promise_holds_with_the_history_and_a_lost_depot() {
    assert_clean(30, false);
}

#[test]
fn every_promise_holds_while_nodes_of_the_previous_release_are_upgraded() {
    assert_clean(2, true);
}

fn assert_clean(seed: u64, mixed: bool) {
    let options = Options {
        binary: BINARY.into(),
        seed,
        runs: 1,
        nodes: 9,
        seconds: 40,
        faults: Vec::new(),
        mixed,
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
    assert_eq!(verdict.count("fault-upgrade") > 0, mixed, "{verdict}");
}
