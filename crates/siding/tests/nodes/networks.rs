//! Joining and syncing over paths with a small MTU, heavy loss or a long round trip. All but the
//! last test run in network namespaces, where the real kernel carries the packets.

use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use siding_fleet::{Direction, Family, Fleet, Hop, Link, Node, Profile, RoutedPath};

use crate::support::*;

const FAMILIES: [Family; 2] = [Family::V4, Family::V6];
const DIRECTIONS: [Direction; 2] = [Direction::Up, Direction::Down];
const TABLE: &str = "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), noise uuid)";
/// Each row has 30 random bytes, so this many take over 400 full packets.
const MANY: usize = 20_000;

fn insert(node: &Node, rows: usize) {
    node.run(&format!(
        "INSERT INTO t (noise) SELECT gen_random_uuid() FROM generate_series(1, {rows})"
    ));
}

/// A depot at the listener's end of a path, and a tablet at the dialler's.
struct Pair {
    depot: Node,
    tablet: Node,
}

impl Pair {
    /// The tablet joins over the path, and gets a first copy of `rows` rows.
    fn join(path: &RoutedPath, family: Family, rows: usize) -> Self {
        let fleet = fleet();
        let depot = fleet.node("depot").on(path.listener());
        let depot = depot.reachable_at(path.listener_address(family));
        let depot = depot.start().unwrap();
        let address = depot.sync_address();
        Self::join_at(&fleet, path, depot, address, rows)
    }

    fn join_at(
        fleet: &Fleet,
        path: &RoutedPath,
        depot: Node,
        address: SocketAddr,
        rows: usize,
    ) -> Self {
        depot.run(TABLE);
        insert(&depot, rows);
        let tablet = fleet.node("tablet").on(path.dialler()).dial_only();
        let tablet = tablet.join(depot.invite(&[]).unwrap()).peer(address);
        let pair = Self {
            tablet: tablet.start().unwrap(),
            depot,
        };
        pair.assert_syncs();
        pair
    }

    fn sender(&self, direction: Direction) -> &Node {
        match direction {
            Direction::Up => &self.tablet,
            Direction::Down => &self.depot,
        }
    }

    /// Sends `rows` new rows each way.
    #[track_caller]
    fn exchange(&self, rows: usize) {
        insert(&self.tablet, rows);
        insert(&self.depot, rows);
        self.assert_syncs();
    }

    #[track_caller]
    fn assert_syncs(&self) {
        self.tablet.wait_for_sync().unwrap();
        let digest = "SELECT count(*), md5(string_agg(id::text || noise, '' ORDER BY id)) FROM t";
        assert_identical(&[&self.depot, &self.tablet], &[digest]);
    }
}

/// Joins and syncs on IPv4 and on IPv6, over paths that `prepare` has changed.
fn join_and_sync(prepare: impl Fn(&RoutedPath) -> anyhow::Result<()>) {
    for family in FAMILIES {
        let path = RoutedPath::new().unwrap();
        prepare(&path).unwrap();
        Pair::join(&path, family, MANY).exchange(MANY);
    }
}

#[test]
fn a_narrow_hop_in_the_middle_that_reports_large_packets() {
    for mtu in [1280, 1420, 1492] {
        join_and_sync(|path| path.set_mtu(Hop::Middle, mtu));
    }
}

#[test]
fn a_narrow_hop_in_the_middle_that_swallows_large_packets() {
    for mtu in [1280, 1420, 1499] {
        join_and_sync(|path| {
            path.block_icmp()?;
            path.set_mtu(Hop::Middle, mtu)
        });
    }
}

/// The node's own kernel then refuses a large packet, and with it the whole burst that it is in.
#[test]
fn a_narrow_interface_on_either_host() {
    for hop in [Hop::First, Hop::Last] {
        join_and_sync(|path| path.set_mtu(hop, 1280));
    }
}

#[test]
fn a_path_that_is_narrow_in_one_direction() {
    for direction in DIRECTIONS {
        join_and_sync(|path| {
            path.block_icmp()?;
            path.set_mtu_one_way(direction, 1280)
        });
    }
}

/// Such a socket sees its IPv4 callers at IPv6 addresses, whose headers would be longer.
#[test]
fn a_depot_that_listens_on_both_families_at_once() {
    for family in FAMILIES {
        let (fleet, path) = (fleet(), RoutedPath::new().unwrap());
        path.set_mtu(Hop::Middle, 1280).unwrap();
        let depot = fleet.node("depot").on(path.listener());
        let depot = depot.reachable_at(Ipv6Addr::UNSPECIFIED.into());
        let depot = depot.start().unwrap();
        let address = SocketAddr::new(path.listener_address(family), depot.sync_address().port());
        Pair::join_at(&fleet, &path, depot, address, MANY).exchange(MANY);
    }
}

/// Small packets still get through, so the connection never falls silent and is never replaced.
#[test]
fn a_path_that_narrows_under_a_connection_at_rest() {
    for family in FAMILIES {
        // A transfer, and a commit that is one packet, but a larger one than the path now takes.
        for rows in [MANY, 36] {
            let path = RoutedPath::new().unwrap();
            path.block_icmp().unwrap();
            let pair = Pair::join(&path, family, MANY);
            pair.exchange(MANY);
            path.set_mtu(Hop::Middle, 1280).unwrap();
            pair.exchange(rows);
        }
    }
}

#[test]
fn a_path_that_narrows_in_the_middle_of_a_transfer() {
    for family in FAMILIES {
        for (direction, hop) in [
            (Direction::Up, Hop::First),
            (Direction::Up, Hop::Middle),
            (Direction::Down, Hop::Middle),
            (Direction::Down, Hop::Last),
        ] {
            let path = RoutedPath::new().unwrap();
            path.block_icmp().unwrap();
            let pair = Pair::join(&path, family, MANY);
            // The transfer cannot end before the MTU has changed, however late this thread runs.
            let hold = "quota over 200 kbytes counter drop";
            path.add_rule(direction, hold).unwrap();
            insert(pair.sender(direction), MANY);
            wait_until(|| path.counted_packets(direction).unwrap() > 0);
            path.set_mtu(hop, 1280).unwrap();
            path.clear_rules(direction).unwrap();
            pair.assert_syncs();
        }
    }
}

#[test]
fn packets_grow_to_what_the_path_takes() {
    for family in FAMILIES {
        // The search stops within 40 bytes of an unusual MTU.
        for (mtu, least) in [(1500, 1500), (1420, 1380)] {
            let path = RoutedPath::new().unwrap();
            path.block_icmp().unwrap();
            path.set_mtu(Hop::Middle, mtu).unwrap();
            let pair = Pair::join(&path, family, MANY);
            for direction in DIRECTIONS {
                let count = format!("meta length {least}-{mtu} counter");
                path.add_rule(direction, &count).unwrap();
                // Far more than the search's own probes.
                wait_until(|| {
                    pair.exchange(MANY);
                    path.counted_packets(direction).unwrap() > 100
                });
            }
        }
    }
}

#[test]
fn a_narrow_path_that_loses_a_quarter_of_its_packets() {
    for family in FAMILIES {
        let path = RoutedPath::new().unwrap();
        path.set_mtu(Hop::Middle, 1280).unwrap();
        for direction in DIRECTIONS {
            path.add_rule(direction, "numgen random mod 4 == 0 drop")
                .unwrap();
        }
        Pair::join(&path, family, 2000).exchange(2000);
    }
}

#[test]
fn a_round_trip_of_five_seconds() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    insert(&depot, 100);
    let profile = Profile {
        round_trip: Duration::from_secs(5),
        ..Profile::PERFECT
    };
    let link = Link::start(depot.sync_address(), profile, 1).unwrap();
    let tablet = fleet.node("tablet").join(depot.invite(&[]).unwrap());
    let tablet = tablet.peer(link.address()).start().unwrap();
    Pair { depot, tablet }.exchange(100);
}
