//! Strict mode as a client sees it, while peers are paused, cut off and killed.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use siding_fleet::{Direction, Fleet, Link, Node, wait_until};

use crate::support::{PATIENCE, Sql, assert_identical, fleet, found, link_to, session};

const TABLE: &str = "CREATE TABLE t (id serial PRIMARY KEY, attempt int)";

fn strict_writer(fleet: &Fleet, depot: &Node, link: &Link, timeout_ms: &str) -> Node {
    let writer = fleet.node("writer").join(depot.invite(&[]).unwrap()).peer(link.address());
    writer.arguments(["--strict", "--strict-timeout-ms", timeout_ms]).start().unwrap()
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

/// The SQLSTATE that each attempt was answered with: `00000` for success, and nothing if the connection broke.
type Answers = Mutex<BTreeMap<usize, String>>;

#[test]
fn every_answer_holds_through_faults_under_load() {
    let fleet = fleet();
    let mut depot = found(&fleet, TABLE);
    let link = link_to(&depot);
    let mut writer = strict_writer(&fleet, &depot, &link, "1500");
    let (attempts, answers, stop) = (AtomicUsize::new(0), Answers::default(), AtomicBool::new(false));
    let count =
        |wanted: &[&str]| answers.lock().unwrap().values().filter(|code| wanted.contains(&code.as_str())).count();
    let await_more = |wanted: &[&str], more: usize| {
        let enough = count(wanted) + more;
        wait_until("more commits are answered", PATIENCE, || Ok(count(wanted) >= enough))
    };

    std::thread::scope(|scope| {
        for _ in 0..8 {
            let (session, attempts, answers, stop) = (session(&writer), &attempts, &answers, &stop);
            scope.spawn(move || {
                while !stop.load(Ordering::Relaxed) {
                    let attempt = attempts.fetch_add(1, Ordering::Relaxed);
                    let code = match session.send(&format!("INSERT INTO t (attempt) VALUES ({attempt}), ({attempt})")) {
                        Ok(_) => "00000".to_owned(),
                        Err(error) => error.code().map_or(String::new(), |code| code.code().to_owned()),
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
            assert!(["00000", "58000", "08007", ""].contains(&code.as_str()), "{code}");
            let is_present = present.contains(&attempt.to_string());
            assert!(
                if is_present { code != "58000" } else { !committed.contains(&code.as_str()) },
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
