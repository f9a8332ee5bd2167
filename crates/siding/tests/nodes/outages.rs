//! One connection, through outages, suspends and changes of address; and links that barely work.

use std::time::Duration;

use siding_fleet::{Direction, Family, Hop, Link, Node, Profile, RoutedPath, wait_until as wait};

use crate::support::*;

const TABLE: &str = "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), noise uuid)";
const DIGEST: &str = "SELECT count(*), md5(string_agg(id::text || noise, '' ORDER BY id)) FROM t";
const CONNECTED: &str = "SELECT connected FROM siding.peers";
/// Longer than a silent connection used to be kept.
const LONG_OUTAGE: Duration = Duration::from_secs(7);

fn insert(node: &Node, rows: usize) {
    node.run(&format!(
        "INSERT INTO t (noise) SELECT gen_random_uuid() FROM generate_series(1, {rows})"
    ));
}

#[track_caller]
fn assert_syncs(depot: &Node, tablet: &Node) {
    tablet.wait_for_sync().unwrap();
    assert_identical(&[depot, tablet], &[DIGEST]);
}

#[track_caller]
fn exchange(depot: &Node, tablet: &Node, rows: usize) {
    insert(depot, rows);
    insert(tablet, rows);
    assert_syncs(depot, tablet);
}

/// How many connections the node has made since it was first started.
fn connections(node: &Node) -> usize {
    let is_new = |line: &&str| line.contains(" connected") && !line.contains("connected again");
    node.log().lines().filter(is_new).count()
}

#[test]
fn a_transfer_goes_on_through_any_number_of_new_addresses() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    link.cut();
    insert(&depot, 50_000);
    insert(&tablet, 50_000);
    link.set_profile(Profile {
        bits_per_second: Some(4_000_000),
        ..Profile::YARD
    });
    link.reset_traffic();
    link.heal();
    for step in 1..=12 {
        wait_until(|| link.bytes() > step * 200_000);
        link.rebind();
    }
    assert_syncs(&depot, &tablet);
    assert_eq!(connections(&tablet), 1, "{}", tablet.log());
    depot.expect(
        "SELECT address LIKE '127.0.0.13:%' FROM siding.peers",
        &["t"],
    );
}

#[test]
fn a_depot_can_push_to_an_idle_tablet_whose_nat_has_forgotten_it() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    for round in 1..=6 {
        link.rebind();
        insert(&depot, 1);
        tablet.eventually("SELECT count(*) FROM t", &[&round.to_string()]);
    }
    assert_eq!(connections(&tablet), 1, "{}", tablet.log());
}

#[test]
fn a_long_outage_in_a_transfer_costs_only_probes_and_what_was_in_flight() {
    const ROWS: u64 = 50_000;
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    link.set_profile(Profile {
        bits_per_second: Some(4_000_000),
        ..Profile::YARD
    });
    link.reset_traffic();
    insert(&tablet, ROWS as usize);
    assert_syncs(&depot, &tablet);
    let steady = link.bytes();

    link.reset_traffic();
    insert(&tablet, ROWS as usize);
    wait_until(|| link.bytes() > steady / 2);
    link.cut();
    for node in [&depot, &tablet] {
        node.eventually(CONNECTED, &["f"]);
    }
    let before = link.traffic(Direction::Up);
    std::thread::sleep(LONG_OUTAGE);
    let after = link.traffic(Direction::Up);
    let probes = after.refused_packets - before.refused_packets;
    assert_eq!(after.refused_bytes - before.refused_bytes, 4 * probes);

    link.rebind();
    link.heal();
    assert_syncs(&depot, &tablet);
    assert!(
        link.bytes() < steady * 11 / 10,
        "{} and {steady}",
        link.bytes()
    );
    assert_eq!(connections(&tablet), 1, "{}", tablet.log());
}

/// QUIC's own timer backs off throughout an outage. The lengths differ, so that it is far from firing after one of them.
#[test]
fn a_connection_with_little_to_send_outlives_a_long_outage_and_a_new_address() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let tablets = ["one", "two", "three"].map(|name| enrol(&fleet, name, &depot, &["3"]));
    for (tablet, link) in &tablets {
        link.cut();
        insert(tablet, 1);
    }
    insert(&depot, 1);
    for ((_, link), seconds) in tablets.iter().zip([20, 5, 7]) {
        std::thread::sleep(Duration::from_secs(seconds));
        link.rebind();
        link.heal();
    }
    for (tablet, _) in &tablets {
        tablet.eventually("SELECT count(*) FROM t", &["4"]);
        assert_eq!(connections(tablet), 1, "{}", tablet.log());
    }
}

#[test]
fn a_connection_outlives_a_suspend_of_either_side() {
    let fleet = fleet();
    let mut depot = found(&fleet, TABLE);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    tablet.pause().unwrap();
    insert(&depot, 5000);
    depot.eventually(CONNECTED, &["f"]);
    std::thread::sleep(LONG_OUTAGE);
    link.rebind();
    tablet.resume().unwrap();
    assert_syncs(&depot, &tablet);

    depot.pause().unwrap();
    insert(&tablet, 5000);
    tablet.eventually(CONNECTED, &["f"]);
    depot.resume().unwrap();
    assert_syncs(&depot, &tablet);
    assert_eq!(connections(&tablet), 1, "{}", tablet.log());
}

/// The tablet has nothing to say, and has long stopped asking for signs of life at every beat.
#[test]
fn an_idle_tablet_tells_a_restored_depot_that_it_is_old_before_that_answers() {
    let fleet = fleet();
    let mut depot = found(&fleet, TABLE);
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["3"]);
    depot.stop().unwrap();
    let old = fleet.folder().join("old");
    succeeds(
        std::process::Command::new("cp")
            .arg("-a")
            .arg(depot.data())
            .arg(&old),
    );
    depot.restart().unwrap();
    exchange(&depot, &tablet, 100);
    std::thread::sleep(Duration::from_secs(10));

    depot.kill();
    std::fs::remove_dir_all(depot.data()).unwrap();
    std::fs::rename(&old, depot.data()).unwrap();
    depot.restart_unaided().unwrap();
    depot.expect("SELECT count(*) FROM t", &["200"]);
}

#[test]
fn dialling_does_not_fill_the_queue_of_a_slow_and_distant_link() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    tablet.stop().unwrap();
    link.set_profile(Profile {
        loss: 0.0,
        ..Profile::DIRE
    });
    link.reset_traffic();
    tablet.restart().unwrap();
    exchange(&depot, &tablet, 100);
    assert_eq!(connections(&tablet), 2, "{}", tablet.log());
    for direction in [Direction::Up, Direction::Down] {
        assert_eq!(link.traffic(direction).refused_bytes, 0);
    }
}

#[test]
fn a_tablet_joins_at_16_kbits_with_a_short_round_trip_and_an_endless_queue() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    insert(&depot, 200);
    let profile = Profile {
        round_trip: Duration::from_millis(100),
        queue: Some(Duration::from_secs(3600)),
        loss: 0.0,
        ..Profile::DIRE
    };
    let link = Link::start(depot.sync_address(), profile, 1).unwrap();
    let tablet = fleet.node("tablet").join(depot.invite(&["3"]).unwrap());
    let tablet = tablet.peer(link.address()).start().unwrap();
    exchange(&depot, &tablet, 200);
    assert_eq!(connections(&tablet), 1, "{}", tablet.log());
}

/// A depot and a tablet at the two ends of `path`, where the real kernel carries the packets.
fn pair_on(path: &RoutedPath, family: Family) -> (Node, Node) {
    let fleet = fleet();
    let depot = fleet.node("depot").on(path.listener());
    let depot = depot.reachable_at(path.listener_address(family));
    let depot = depot.start().unwrap();
    depot.run(TABLE);
    // Or a stall would be got round by TCP.
    let block_tcp = "nft 'add table inet udp_only
        add chain inet udp_only forward { type filter hook forward priority 0; }
        add rule inet udp_only forward meta l4proto tcp drop'";
    path.router(Direction::Down).run(block_tcp).unwrap();
    let tablet = fleet.node("tablet").on(path.dialler()).dial_only();
    let tablet = tablet.join(depot.invite(&["3"]).unwrap());
    let tablet = tablet.peer(depot.sync_address()).start().unwrap();
    exchange(&depot, &tablet, 5000);
    (depot, tablet)
}

/// Starts a transfer each way, and stops the path in the middle of both.
fn interrupt_transfers(path: &RoutedPath, depot: &Node, tablet: &Node) {
    for direction in [Direction::Up, Direction::Down] {
        let hold = "quota over 50 kbytes counter drop";
        path.replace_rules(direction, hold).unwrap();
    }
    insert(depot, 5000);
    insert(tablet, 5000);
    let has_stopped = |direction| Ok::<_, anyhow::Error>(path.counted_packets(direction)? > 0);
    let is_held = || Ok(has_stopped(Direction::Up)? || has_stopped(Direction::Down)?);
    wait("the path stops", PATIENCE, is_held).unwrap();
}

fn reopen(path: &RoutedPath) {
    for direction in [Direction::Up, Direction::Down] {
        path.clear_rules(direction).unwrap();
    }
}

/// As when it goes from Wi-Fi to a mobile network, whose MTU is smaller too.
#[test]
fn a_tablet_whose_own_address_changes_keeps_its_connection() {
    for family in [Family::V4, Family::V6] {
        let path = RoutedPath::new().unwrap();
        path.block_icmp().unwrap();
        let (depot, tablet) = pair_on(&path, family);
        for number in 1..=6 {
            interrupt_transfers(&path, &depot, &tablet);
            let address = path.renumber_dialler(family, number).unwrap();
            path.set_mtu(Hop::Middle, 1280).unwrap();
            reopen(&path);
            assert_syncs(&depot, &tablet);
            assert_says(
                &depot.value("SELECT address FROM siding.peers"),
                &address.to_string(),
            );
        }
        assert_eq!(connections(&tablet), 1, "{}", tablet.log());
    }
}

#[test]
fn a_tablet_behind_a_nat_that_rebinds_keeps_its_connection() {
    let path = RoutedPath::new().unwrap();
    path.translate_to_port(20_000).unwrap();
    let (depot, tablet) = pair_on(&path, Family::V4);
    for port in 20_001..=20_008 {
        interrupt_transfers(&path, &depot, &tablet);
        path.translate_to_port(port).unwrap();
        reopen(&path);
        assert_syncs(&depot, &tablet);
        assert_says(
            &depot.value("SELECT address FROM siding.peers"),
            &format!(":{port}"),
        );
    }
    assert_eq!(connections(&tablet), 1, "{}", tablet.log());
}
