//! Nodes whose clocks are wrong by years, or step back. libfaketime changes what their processes take the time to be.

use std::path::PathBuf;

use siding_fleet::{Fleet, Link, Node, NodeBuilder};

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE t (id bigserial PRIMARY KEY, a text, b text); INSERT INTO t (a, b) VALUES ('old', 'old')";

/// One node's wall clock, as an offset from the real time such as `+10y`.
struct Clock(PathBuf);

impl Clock {
    fn new(fleet: &Fleet, offset: &str) -> Self {
        let clock = Self(fleet.folder().join("clock"));
        clock.set(offset);
        clock
    }

    fn set(&self, offset: &str) {
        let draft = self.0.with_extension("new");
        std::fs::write(&draft, offset)
            .and_then(|()| std::fs::rename(&draft, &self.0))
            .unwrap();
    }

    fn install(&self, node: NodeBuilder) -> NodeBuilder {
        let library = format!(
            "/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1",
            std::env::consts::ARCH
        );
        assert!(
            std::fs::exists(&library).unwrap(),
            "scripts/test installs libfaketime"
        );
        node.environment("LD_PRELOAD", library)
            .environment("FAKETIME_TIMESTAMP_FILE", &self.0)
            .environment("FAKETIME_NO_CACHE", "1")
    }

    fn enrol(&self, fleet: &Fleet, depot: &Node) -> (Node, Link) {
        let link = link_to(depot);
        let node = self
            .install(fleet.node("wrong"))
            .join(depot.invite(&[]).unwrap())
            .peer(link.address());
        (node.start().unwrap(), link)
    }
}

/// Each of two nodes in turn overwrites what the other wrote, and adds a row.
#[track_caller]
fn take_turns(listener: &Node, dialler: &Node) {
    let before = listener.number("SELECT count(*) FROM t");
    for (turn, node) in [listener, dialler, listener, dialler, listener]
        .into_iter()
        .enumerate()
    {
        node.run(&format!(
            "UPDATE t SET a = '{turn}'; INSERT INTO t (a) VALUES ('{turn}')"
        ));
        dialler.wait_for_sync().unwrap();
        listener.expect(
            "SELECT a, count(*) FROM t GROUP BY a",
            &[&format!("{turn}|{}", before + turn as i64 + 1)],
        );
        assert_identical(&[listener, dialler], &["TABLE t"]);
    }
}

const SKEW_IN_YEARS: &str = "SELECT round(extract(epoch FROM clock_skew) / 86400 / 365) FROM siding.peers WHERE name IN ('wrong', 'depot')";

#[test]
fn a_clock_that_is_years_off_loses_nothing_drags_no_other_clock_and_shows_in_peers() {
    for years in [10, -10] {
        let fleet = fleet();
        let depot = found(&fleet, SCHEMA);
        let (wrong, _link) = Clock::new(&fleet, &format!("{years:+}y")).enrol(&fleet, &depot);
        take_turns(&depot, &wrong);
        depot.expect(SKEW_IN_YEARS, &[&years.to_string()]);
        wrong.expect(SKEW_IN_YEARS, &[&(-years).to_string()]);

        // Between right clocks real time still decides, even in cells that the wrong one has written.
        let (right, link) = enrol(&fleet, "right", &depot, &[]);
        for (first, second) in [(&depot, &right), (&right, &depot)] {
            wrong.run("UPDATE t SET a = 'wrong', b = 'wrong'");
            [&wrong, &right]
                .iter()
                .for_each(|node| node.wait_for_sync().unwrap());
            link.cut();
            first.run("UPDATE t SET a = 'first'; SELECT pg_sleep(0.01)");
            second.run("UPDATE t SET a = 'second'");
            link.heal();
            [&right, &wrong]
                .iter()
                .for_each(|node| node.wait_for_sync().unwrap());
            wrong.expect("SELECT DISTINCT a, b FROM t", &["second|wrong"]);
        }
        link.cut();
        [&depot, &right]
            .iter()
            .for_each(|node| node.run("INSERT INTO t VALUES (0)"));
        link.heal();
        right.wait_for_sync().unwrap();
        depot.expect(
            "SELECT written_at BETWEEN now() - interval '1 hour' AND now() FROM siding.conflicts",
            &["t", "t"],
        );
    }
}

#[test]
fn a_clock_that_steps_loses_nothing_with_or_without_a_restart() {
    let fleet = fleet();
    let (depot, clock) = (found(&fleet, SCHEMA), Clock::new(&fleet, "+0"));
    let (mut wrong, link) = clock.enrol(&fleet, &depot);
    for (offset, restarts) in [
        ("-3", false),
        ("-1h", false),
        ("+20y", false),
        ("-30y", true),
        ("+0", true),
    ] {
        wrong.run("UPDATE t SET b = 'before'");
        link.cut();
        clock.set(offset);
        if restarts {
            wrong.restart().unwrap();
        }
        wrong.run("UPDATE t SET b = 'after'");
        link.heal();
        wrong.wait_for_sync().unwrap();
        depot.expect("SELECT DISTINCT b FROM t", &["after"]);
        take_turns(&depot, &wrong);
    }
}

#[test]
fn a_step_shows_in_peers_while_the_two_stay_connected() {
    let fleet = fleet();
    let (depot, clock) = (found(&fleet, SCHEMA), Clock::new(&fleet, "+0"));
    let (wrong, _link) = clock.enrol(&fleet, &depot);
    clock.set("-5y");
    take_turns(&depot, &wrong);
    depot.eventually(SKEW_IN_YEARS, &["-5"]);
    wrong.eventually(SKEW_IN_YEARS, &["5"]);
}

#[test]
fn a_founder_whose_clock_is_years_off_can_invite_and_change_the_schema() {
    for offset in ["+10y", "-10y"] {
        let fleet = fleet();
        let wrong = Clock::new(&fleet, offset)
            .install(fleet.node("wrong"))
            .start()
            .unwrap();
        wrong.run(SCHEMA);
        let (depot, _link) = enrol(&fleet, "depot", &wrong, &[]);
        let (far, _link) = enrol(&fleet, "far", &depot, &[]);
        for (node, from, to) in [(&depot, "b", "c"), (&wrong, "c", "d"), (&far, "d", "b")] {
            node.run(&format!("ALTER TABLE t RENAME {from} TO {to}"));
            depot
                .wait_for_sync()
                .and(far.wait_for_sync())
                .and(depot.wait_for_sync())
                .unwrap();
        }
        wrong.expect("SELECT b FROM t", &["old"]);
        take_turns(&wrong, &depot);
    }
}
