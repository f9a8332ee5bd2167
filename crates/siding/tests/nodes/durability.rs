//! An acknowledged commit survives a crash, and nothing else leaves a trace.

use std::sync::atomic::{AtomicI64, Ordering};

use siding_fleet::wait_until;

use crate::support::{PATIENCE, Sql, assert_identical, enrol, fleet, found, session};

#[test]
fn commits_that_were_acknowledged_survive_kills_whole_and_reach_the_peer() {
    const WRITERS: usize = 8;
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE TABLE t (id serial PRIMARY KEY, writer int, round int); CREATE INDEX ON t (writer)",
    );
    let (peer, _link) = enrol(&fleet, "peer", &depot, &[]);
    for _ in 0..3 {
        let acknowledged: Vec<_> = (0..WRITERS)
            .map(|writer| {
                AtomicI64::new(depot.number(&format!(
                    "SELECT count(*) / 5 FROM t WHERE writer = {writer}"
                )))
            })
            .collect();
        let total = || {
            acknowledged
                .iter()
                .map(|rounds| rounds.load(Ordering::SeqCst))
                .sum::<i64>()
        };
        let enough = total() + 300;
        std::thread::scope(|scope| {
            for (writer, rounds) in acknowledged.iter().enumerate() {
                let session = session(&depot);
                let insert = move |round| {
                    format!("INSERT INTO t (writer, round) VALUES ({writer}, {round});").repeat(5)
                };
                scope.spawn(move || {
                    while session.send(&insert(rounds.load(Ordering::SeqCst))).is_ok() {
                        rounds.fetch_add(1, Ordering::SeqCst);
                    }
                });
            }
            let written = wait_until("enough is written", PATIENCE, || Ok(total() >= enough));
            depot.kill();
            written.unwrap();
        });
        depot.restart().unwrap();
        for (writer, rounds) in acknowledged
            .into_iter()
            .map(AtomicI64::into_inner)
            .enumerate()
        {
            let kept =
                format!("SELECT count(*) FROM t WHERE writer = {writer} AND round < {rounds}");
            assert_eq!(depot.number(&kept), 5 * rounds);
        }
        depot.expect(
            "SELECT writer, round FROM t GROUP BY 1, 2 HAVING count(*) <> 5",
            &[],
        );
    }
    peer.wait_for_sync().unwrap();
    assert_identical(&[&depot, &peer], &["TABLE t"]);
    depot.expect("TABLE siding.conflicts", &[]);
}

#[test]
fn a_peer_sees_nothing_of_a_transaction_that_is_open_or_rolled_back() {
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE t (n int)");
    let (peer, _link) = enrol(&fleet, "peer", &depot, &[]);
    let open = session(&depot);
    open.run("BEGIN; INSERT INTO t SELECT generate_series(1, 20000)");
    depot.run("BEGIN; INSERT INTO t VALUES (-2); ROLLBACK; INSERT INTO t VALUES (-1)");
    peer.wait_for_sync().unwrap();
    peer.expect("TABLE t", &["-1"]);
    depot.restart().unwrap();
    peer.wait_for_sync().unwrap();
    assert_identical(&[&depot, &peer], &["TABLE t"]);
    depot.expect("TABLE t", &["-1"]);
}
