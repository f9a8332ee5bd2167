//! Strict mode as a client sees it, while peers are paused, cut off and killed.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use siding_fleet::{Direction, Fleet, Link, Node, Profile, wait_until};

use crate::support::{PATIENCE, Sql, assert_identical, enrol, fleet, found, link_to, session};

const TABLE: &str = "CREATE TABLE t (id serial PRIMARY KEY, attempt int)";

fn strict_writer(fleet: &Fleet, depot: &Node, link: &Link, timeout_ms: &str) -> Node {
    let writer = fleet
        .node("writer")
        .join(depot.invite(&[]).unwrap())
        .peer(link.address());
    writer
        .arguments(["--strict", "--strict-timeout-ms", timeout_ms])
        .start()
        .unwrap()
}

#[test]
fn a_write_that_sat_in_a_paused_peers_socket_is_refused_and_never_seen() {
    let fleet = fleet();
    let mut depot = found(&fleet, TABLE);
    let link = link_to(&depot);
    let writer = strict_writer(&fleet, &depot, &link, "5000");
    writer.run("INSERT INTO t (attempt) VALUES (1); CREATE INDEX ON t (attempt)");
    depot.expect("SELECT attempt FROM t", &["1"]);

    depot.pause().unwrap();
    writer.fails("INSERT INTO t (attempt) VALUES (2)", "58000");
    writer.expect("SELECT attempt FROM t", &["1"]);
    writer.run("CREATE TEMPORARY TABLE scratch (n int); INSERT INTO scratch VALUES (1)");
    depot.resume().unwrap();

    writer.wait_for_sync().unwrap();
    writer.run("INSERT INTO t (attempt) VALUES (3)");
    depot.expect("SELECT attempt FROM t", &["1", "3"]);
    depot.eventually("TABLE siding.in_doubt", &[]);
    assert_identical(&[&depot, &writer], &["TABLE t"]);
}

/// In turn they would take six minutes, far longer than the test waits.
#[test]
fn the_writers_of_one_row_are_refused_together() {
    let fleet = fleet();
    let mut depot = found(&fleet, &format!("{TABLE}; INSERT INTO t VALUES (1, 0)"));
    let link = link_to(&depot);
    let mut writer = strict_writer(&fleet, &depot, &link, "10000");
    depot.kill();
    let refusals = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        for session in Vec::from_iter((0..60).map(|_| session(&writer))) {
            let refusals = &refusals;
            scope.spawn(move || {
                session.fails("UPDATE t SET attempt = attempt + 1", "58000");
                refusals.fetch_add(1, Ordering::Relaxed);
            });
        }
        let outcome = wait_until("all are refused", PATIENCE, || {
            Ok(refusals.load(Ordering::Relaxed) == 60)
        });
        writer.kill();
        outcome.unwrap();
    });
}

/// The SQLSTATE that each attempt was answered with: `00000` for success, and nothing if the connection broke.
type Answers = Mutex<BTreeMap<usize, String>>;

#[test]
fn every_answer_holds_through_faults_under_load() {
    let fleet = fleet();
    let mut depot = found(&fleet, TABLE);
    let link = link_to(&depot);
    let mut writer = strict_writer(&fleet, &depot, &link, "1500");
    let (attempts, answers, stop) = (
        AtomicUsize::new(0),
        Answers::default(),
        AtomicBool::new(false),
    );
    let count = |wanted: &[&str]| {
        answers
            .lock()
            .unwrap()
            .values()
            .filter(|code| wanted.contains(&code.as_str()))
            .count()
    };
    let await_more = |wanted: &[&str], more: usize| {
        let enough = count(wanted) + more;
        wait_until("more commits are answered", PATIENCE, || {
            Ok(count(wanted) >= enough)
        })
    };

    std::thread::scope(|scope| {
        for _ in 0..8 {
            let (session, attempts, answers, stop) = (session(&writer), &attempts, &answers, &stop);
            scope.spawn(move || {
                while !stop.load(Ordering::Relaxed) {
                    let attempt = attempts.fetch_add(1, Ordering::Relaxed);
                    let code = match session.send(&format!(
                        "INSERT INTO t (attempt) VALUES ({attempt}), ({attempt})"
                    )) {
                        Ok(_) => "00000".to_owned(),
                        Err(error) => error
                            .code()
                            .map_or(String::new(), |code| code.code().to_owned()),
                    };
                    stop.fetch_or(code.is_empty(), Ordering::Relaxed);
                    answers.lock().unwrap().insert(attempt, code);
                }
            });
        }
        let mut faults = || -> anyhow::Result<()> {
            for fault in 0..4 {
                await_more(&["00000"], 50)?;
                match fault {
                    0 => link.cut_one_way(Direction::Down),
                    1 => link.cut_one_way(Direction::Up),
                    2 => depot.pause()?,
                    _ => depot.kill(),
                }
                await_more(&["58000", "08007"], 8)?;
                match fault {
                    0 | 1 => link.heal(),
                    2 => depot.resume()?,
                    _ => depot.restart()?,
                }
            }
            await_more(&["00000"], 50)
        };
        let outcome = faults();
        writer.kill();
        outcome.unwrap();
    });

    let answers = answers.into_inner().unwrap();
    let assert_holds = |node: &Node, committed: &[&str]| {
        node.expect("SELECT attempt FROM t GROUP BY 1 HAVING count(*) <> 2", &[]);
        let present = node.rows("SELECT DISTINCT attempt FROM t");
        for (attempt, code) in &answers {
            assert!(
                ["00000", "58000", "08007", ""].contains(&code.as_str()),
                "{code}"
            );
            let is_present = present.contains(&attempt.to_string());
            assert!(
                if is_present {
                    code != "58000"
                } else {
                    !committed.contains(&code.as_str())
                },
                "{attempt}: {code}"
            );
        }
    };
    // With the writer gone, successes are on the depot. Once it is back, so are the unconfirmed.
    assert_holds(&depot, &["00000"]);
    writer.restart().unwrap();
    writer.wait_for_sync().unwrap();
    assert_holds(&depot, &["00000", "08007"]);
    depot.eventually("TABLE siding.in_doubt", &[]);
    assert_identical(&[&depot, &writer], &["TABLE t"]);
}

#[test]
fn a_quorum_does_without_one_peer_and_a_refusal_names_those_that_were_missed() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (mut other, _link) = enrol(&fleet, "other", &depot, &[]);
    let link = link_to(&depot);
    let writer = fleet
        .node("writer")
        .join(depot.invite(&[]).unwrap())
        .peer(link.address())
        .peer(other.sync_address());
    let writer = writer
        .arguments(["--strict", "--strict-quorum", "1"])
        .start()
        .unwrap();
    writer.wait_for_sync().unwrap();
    link.cut();
    writer.run("INSERT INTO t (attempt) VALUES (1)");
    other.expect("SELECT attempt FROM t", &["1"]);

    other.kill();
    let error = writer
        .send("INSERT INTO t (attempt) VALUES (2); CREATE USER ghost")
        .unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!(error.code().code(), "58000");
    assert!(
        error.message().contains("depot") && error.message().contains("other"),
        "{error}"
    );
    writer.expect("SELECT rolname FROM pg_roles WHERE rolname = 'ghost'", &[]);
    link.heal();
    depot.eventually("SELECT attempt FROM t", &["1"]);
}

#[test]
fn what_a_destroyed_writer_left_in_doubt_blocks_nothing_and_can_be_settled() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let link = link_to(&depot);
    let mut writer = strict_writer(&fleet, &depot, &link, "60000");
    writer.run("INSERT INTO t VALUES (1, 0)");
    link.cut_one_way(Direction::Down);
    let waiting = session(&writer);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            waiting
                .send("UPDATE t SET attempt = 1; INSERT INTO t VALUES (2, 1)")
                .unwrap_err()
        });
        depot.eventually(
            "SELECT written_by, rows FROM siding.in_doubt",
            &["writer|2"],
        );
        writer.kill();
    });

    depot.run("INSERT INTO t VALUES (3, 2); CREATE INDEX ON t (attempt)");
    depot.expect("TABLE t ORDER BY id", &["1|0", "3|2"]);
    let settle = || {
        Ok(depot
            .send("SELECT siding.settle(id, true) FROM siding.in_doubt")
            .is_ok())
    };
    wait_until("the writer is known to be gone", PATIENCE, settle).unwrap();
    depot.expect("TABLE t ORDER BY id", &["1|1", "2|1", "3|2"]);
    depot.expect("TABLE siding.in_doubt", &[]);
}

/// Its own peer's copy lacks the rows, and is in long before the writer's.
#[test]
fn an_emptied_peer_has_what_it_acknowledged_when_it_first_answers() {
    let fleet = fleet();
    let founder = found(&fleet, "CREATE TABLE t (hash text)");
    let (mut depot, uplink) = enrol(&fleet, "emptied", &founder, &[]);
    let link = link_to(&depot);
    let writer = strict_writer(&fleet, &depot, &link, "60000");
    depot.wait_for_sync().unwrap();
    uplink.cut();
    writer.run("INSERT INTO t SELECT md5(g::text) FROM generate_series(1, 20000) g");

    depot.kill();
    std::fs::remove_dir_all(depot.data()).unwrap();
    let invite = founder.invite(&[]).unwrap();
    depot.reconfigure(|node| node.join(invite));
    link.set_profile(Profile {
        bits_per_second: Some(600_000),
        ..Profile::BACKBONE
    });
    link.reset_traffic();
    depot.respawn().unwrap();
    wait_until("the writer is sending", PATIENCE, || {
        Ok(link.bytes() > 100_000)
    })
    .unwrap();
    uplink.heal();
    depot.wait_until_ready().unwrap();
    depot.expect("SELECT count(*) FROM t", &["20000"]);
}
