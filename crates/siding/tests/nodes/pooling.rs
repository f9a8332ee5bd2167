//! A crew that shares a local network pools its links to the depot.

use std::time::Duration;

use siding_fleet::{Direction, Fleet, Link, Node, Profile, wait_until};

use crate::support::BINARY;

/// About 2 MB on the link.
const BACKLOG: &str =
    "INSERT INTO t SELECT n, md5(n::text) || md5((-n)::text) FROM generate_series(1, 60000) n";
/// A few pieces.
const CARRIED_BYTES: u64 = 60_000;

fn digest(node: &Node) -> (i64, String) {
    let query = "SELECT count(*), md5(string_agg(n || note, '' ORDER BY n)) FROM t";
    let row = node.connect().unwrap().query_one(query, &[]).unwrap();
    (row.get(0), row.get(1))
}

/// A backlog crosses this `way` for one tablet, and `mishap` befalls its mate while that is carrying a part.
fn assert_it_arrives(way: Direction, mishap: fn(&mut Node)) {
    let fleet = Fleet::temporary(BINARY).unwrap();
    let depot = fleet.node("depot").start().unwrap();
    let run = |node: &Node, sql| node.connect().unwrap().batch_execute(sql).unwrap();
    run(&depot, "CREATE TABLE t (n int PRIMARY KEY, note text)");
    let links = [1, 2]
        .map(|seed| Link::start(depot.sync_address(), Profile::POOR.shrunk(0.2), seed).unwrap());
    let settings = |name, link: &Link| {
        let invite = depot.invite(&["north"]).unwrap();
        fleet.node(name).join(invite).peer(link.address())
    };
    let tablet = settings("tablet", &links[0]).start().unwrap();
    let mate = settings("mate", &links[1]).peer(tablet.sync_address());
    let mut mate = mate.start().unwrap();
    mate.wait_for_sync().unwrap();

    links[1].reset_traffic();
    run(
        if way == Direction::Up {
            &tablet
        } else {
            &depot
        },
        BACKLOG,
    );
    let is_carrying = || Ok(links[1].traffic(way).bytes > CARRIED_BYTES);
    wait_until("the mate carries", Duration::from_secs(120), is_carrying).unwrap();
    mishap(&mut mate);
    tablet.wait_for_sync().unwrap();
    assert_eq!(digest(&tablet).0, 60_000);
    assert_eq!(digest(&tablet), digest(&depot));

    mate.restart().unwrap();
    mate.wait_for_sync().unwrap();
    assert_eq!(digest(&mate), digest(&depot));
}

#[test]
fn an_upload_outlives_a_mate_that_freezes_with_its_pieces() {
    assert_it_arrives(Direction::Up, |mate| mate.pause().unwrap());
}

#[test]
fn a_download_outlives_a_mate_that_is_killed_with_its_pieces() {
    assert_it_arrives(Direction::Down, Node::kill);
}
