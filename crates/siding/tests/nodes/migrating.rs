//! Migrations while other nodes write: a short run of the random comparison with PostgreSQL, and
//! what that leaves out.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use siding_lab::migrations::{Options, run};

use crate::support::*;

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

/// Nodes write all the time while a depot converts a column again and again, and is killed. Each write
/// copies the price that its node has, so all prices are equal in the end if each was converted rightly.
#[test]
fn writes_that_race_with_conversions_are_converted_exactly_once() {
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE TABLE fares (id bigserial PRIMARY KEY, region int, price int); CREATE INDEX ON fares (price);
        SELECT siding.set_scope_column('fares', 'region');
        INSERT INTO fares (region, price) VALUES (3, 0)",
    );
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    let (depot2, _link2) = enrol(&fleet, "depot2", &depot, &[]);
    let is_over = AtomicBool::new(false);
    let written = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        for node in [&tablet, &tablet, &depot2] {
            scope.spawn(|| {
                let session = session(node);
                while !is_over.load(Ordering::Relaxed) {
                    let copy = "INSERT INTO fares (region, price) SELECT 3, price FROM fares, generate_series(1, 5) WHERE id = 1";
                    match session.send(copy) {
                        Ok(_) => _ = written.fetch_add(5, Ordering::Relaxed),
                        Err(error) => assert_eq!(error.code().unwrap().code(), "40001"),
                    }
                }
            });
        }
        let migration = scope.spawn(|| {
            for step in 0..24 {
                let before = written.load(Ordering::Relaxed);
                wait_until(|| written.load(Ordering::Relaxed) >= before + 100);
                let new_type = ["numeric", "text", "int"][step % 3];
                depot.run(&format!(
                    "ALTER TABLE fares ALTER price TYPE {new_type} USING price::int + 1"
                ));
                match step % 8 {
                    2 => link.cut(),
                    4 => link.heal(),
                    5 => {
                        depot.kill();
                        depot.restart().unwrap();
                    }
                    _ => [&tablet, &depot2][step % 2]
                        .run("SELECT siding.wait_for_sync(interval '0.2 s')"),
                }
            }
        });
        let outcome = migration.join();
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
    for node in [&tablet, &depot2, &tablet] {
        node.wait_for_sync().unwrap();
    }
    let all = format!("24|{}", written.into_inner() + 1);
    for node in [&depot, &depot2, &tablet] {
        node.expect("SELECT price, count(*) FROM fares GROUP BY price", &[&all]);
        node.expect("SELECT * FROM siding.conflicts", &[]);
        assert_sound(node);
    }
}
