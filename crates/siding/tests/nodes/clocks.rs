//! Nodes whose clocks are wrong by years, or step back. The fault run's preloaded library changes
//! what their processes take the time to be.

use siding_fleet::{Fleet, Link, Node, NodeBuilder};
use siding_lab::faults::hardware::{Hardware, Switch, build_library};

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE t (id bigserial PRIMARY KEY, a text, b text); INSERT INTO t (a, b) VALUES ('old', 'old')";

/// One node's wall clock, as an offset from the real time such as `-1.5` (seconds), `-1h` or `+10y`.
struct Clock(Hardware);

impl Clock {
    fn new(fleet: &Fleet, offset: &str) -> Self {
        let folder = tempfile::tempdir_in(fleet.folder()).unwrap().keep();
        let library = build_library(&folder).unwrap();
        let clock = Self(Hardware::new(&library, &folder.join("clock")).unwrap());
        clock.set(offset);
        clock
    }

    fn set(&self, offset: &str) {
        let number = offset.trim_end_matches(char::is_alphabetic);
        let unit_seconds = match &offset[number.len()..] {
            "" => 1.0,
            "m" => 60.0,
            "h" => 3600.0,
            "d" => 86400.0,
            "y" => 365.0 * 86400.0,
            unit => panic!("{unit} is no unit of time"),
        };
        let microseconds = number.parse::<f64>().unwrap() * unit_seconds * 1e6;
        self.0
            .set(Switch::ClockOffset, microseconds as i64)
            .unwrap();
    }

    fn install(&self, node: NodeBuilder) -> NodeBuilder {
        self.0.install(node)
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

#[test]
fn a_slow_tablets_quick_edits_are_all_listed_when_they_lose_to_deletes() {
    const ROWS: i64 = 24;
    let fleet = fleet();
    let depot = found(&fleet, SCHEMA);
    let (mut slow, link) = Clock::new(&fleet, "-4").enrol(&fleet, &depot);
    for id in 100..100 + ROWS {
        depot.run(&format!("INSERT INTO t VALUES ({id}, 'old', 'old')"));
        slow.wait_for_sync().unwrap();
        for edit in 0..=id % 2 {
            slow.run(&format!("UPDATE t SET a = 'seen {edit}' WHERE id = {id}"));
        }
        slow.wait_for_sync().unwrap();
        link.cut();
        slow.run(&format!("UPDATE t SET a = 'lost' WHERE id = {id}"));
        depot.run(&format!("DELETE FROM t WHERE id = {id}"));
        link.heal();
        // Versions that are next to each other are hardest to tell apart for some writers' ids.
        if id % 3 == 0 {
            slow.restart().unwrap();
        }
    }
    slow.wait_for_sync().unwrap();
    for node in [&depot, &slow] {
        node.expect(
            "SELECT kind, row_data->>'a', count(*) FROM siding.conflicts GROUP BY 1, 2",
            &[&format!("update_delete|lost|{ROWS}")],
        );
    }
}

#[test]
fn the_later_edit_wins_whatever_a_clock_did_before() {
    let fleet = fleet();
    let (depot, clock) = (found(&fleet, SCHEMA), Clock::new(&fleet, "+0"));
    let (once_wrong, _link) = clock.enrol(&fleet, &depot);
    let (other, link) = enrol(&fleet, "other", &depot, &[]);
    depot.run("CREATE TABLE elsewhere (a text); INSERT INTO elsewhere VALUES ('old')");
    // With a fast clock, `a` is excused: the later edit loses to a value that it never saw.
    for (offset, query) in [
        ("-10", "SELECT a FROM t UNION SELECT b FROM t"),
        ("-1y", "SELECT a FROM t UNION SELECT b FROM t"),
        ("+3", "SELECT b FROM t"),
        ("+10", "SELECT b FROM t"),
        ("+10y", "SELECT b FROM t"),
    ] {
        for first in [&depot, &once_wrong] {
            other.wait_for_sync().unwrap();
            once_wrong.wait_for_sync().unwrap();
            link.cut();
            clock.set(offset);
            once_wrong.run("UPDATE t SET a = 'wrong'");
            clock.set("+0");
            once_wrong.wait_for_sync().unwrap();
            first.run("UPDATE t SET a = 'first', b = 'first'; UPDATE elsewhere SET a = 'first'");
            other.run("SELECT pg_sleep(0.03)");
            let later = format!("later {offset} {}", first.name());
            other.run(&format!(
                "UPDATE t SET a = '{later}', b = '{later}'; UPDATE elsewhere SET a = '{later}'"
            ));
            link.heal();
            once_wrong.wait_for_sync().unwrap();
            other.wait_for_sync().unwrap();
            depot.expect(&format!("{query} UNION TABLE elsewhere"), &[&later]);
        }
    }
}

/// libfaketime calls `malloc` when the clock is first read, and at every read if it has no cache.
/// That once deadlocked the allocator, and a race with it gave one start in eight a wrong time.
#[test]
fn a_node_starts_every_time_and_syncs_under_libfaketime() {
    const STARTS_OF_EACH: usize = 25;
    let folder = format!("/usr/lib/{}-linux-gnu/faketime", std::env::consts::ARCH);
    // Only the MT library has a lock. The other gives wrong times while it reads its file again.
    let libraries = [
        ("libfaketimeMT.so.1", "FAKETIME_NO_CACHE", "1"),
        ("libfaketime.so.1", "FAKETIME_CACHE_DURATION", "86400"),
    ];
    for (name, cache_setting, value) in libraries {
        let library = format!("{folder}/{name}");
        let is_installed = std::fs::exists(&library).unwrap();
        assert!(is_installed, "scripts/test installs libfaketime");
        for years in [10, -10] {
            let fleet = fleet();
            let depot = found(&fleet, SCHEMA);
            let offset = fleet.folder().join("offset");
            std::fs::write(&offset, format!("{years:+}y")).unwrap();
            let mut wrong = fleet
                .node("wrong")
                .environment("LD_PRELOAD", &library)
                .environment("FAKETIME_TIMESTAMP_FILE", &offset)
                .environment(cache_setting, value)
                .join(depot.invite(&[]).unwrap())
                .peer(depot.sync_address())
                .patience(PATIENCE)
                .stopped()
                .unwrap();

            let real_now = depot.value("SELECT now()");
            let years_off =
                format!("SELECT round(extract(epoch FROM now() - '{real_now}') / 86400 / 365)");
            for _ in 0..STARTS_OF_EACH {
                wrong.restart().unwrap();
                wrong.expect(&years_off, &[&years.to_string()]);
            }
            take_turns(&depot, &wrong);
            depot.expect(SKEW_IN_YEARS, &[&years.to_string()]);
        }
    }
}

#[test]
fn collection_passes_over_an_emptied_nodes_old_key_although_the_depots_clock_went_back() {
    let fleet = fleet();
    let clock = Clock::new(&fleet, "+0");
    let depot = fleet.node("depot").arguments(["--collect-every-ms", "100"]);
    let depot = clock.install(depot).start().unwrap();
    depot.run("CREATE TABLE t AS SELECT 1 AS n");
    let join = |folder: &str| {
        let tablet = fleet.node("tablet").data(fleet.folder().join(folder));
        let tablet = tablet.join(depot.invite(&["1"]).unwrap());
        let tablet = tablet.peer(depot.sync_address()).start().unwrap();
        tablet.wait_for_sync().unwrap();
        tablet
    };
    drop(join("lost"));
    clock.set("-1h");
    let _again = join("new");
    clock.set("+0");
    depot.run("DELETE FROM t");
    depot.eventually("SELECT count(*) FROM siding.collection", &["0"]);
}
