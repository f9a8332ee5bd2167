//! `--discover`: tablets that find each other on a hotspot. All of it runs in network namespaces.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Instant;

use siding_fleet::{Fleet, Host, Hotspot, Node, NodeBuilder};

use crate::support::*;

const SCHEMA: &str = "
    CREATE TABLE defects (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), region int, note text);
    SELECT siding.set_scope_column('defects', 'region');";
const NOTES: &str = "SELECT note FROM defects ORDER BY note";
const CONNECTED: &str = "SELECT name FROM siding.peers WHERE connected ORDER BY name";

fn discovering(node: NodeBuilder, host: &Host) -> NodeBuilder {
    let everywhere = IpAddr::from(Ipv6Addr::UNSPECIFIED);
    node.on(host)
        .reachable_at(everywhere)
        .arguments(["--discover"])
}

/// A tablet that has enrolled at its depot, and stopped. The depot cannot be reached from a hotspot.
fn enrolled(fleet: &Fleet, depot: &Node, name: &str, scopes: &[&str]) -> NodeBuilder {
    let (mut tablet, _link) = enrol(fleet, name, depot, scopes);
    tablet.wait_for_sync().unwrap();
    tablet.stop().unwrap();
    fleet.node(name)
}

fn write(node: &Node, region: u8, note: &str) {
    node.run(&format!(
        "INSERT INTO defects (region, note) VALUES ({region}, $${note}$$)"
    ));
}

fn host(hotspot: &Hotspot, number: u8) -> Host {
    hotspot
        .add_host(Some(&format!("192.0.2.{number}/24")))
        .unwrap()
}

/// Runs a program of tests/clients on `host`.
fn stranger(host: &Host, program: &str, arguments: &str) -> String {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/clients");
    host.run(&format!("python3 {folder}/{program}.py {arguments}"))
        .unwrap()
}

#[test]
fn tablets_on_a_hotspot_sync_the_scopes_that_they_share() {
    let (fleet, hotspot) = (fleet(), Hotspot::new().unwrap());
    let depot = found(&fleet, SCHEMA);
    let crew = [("ann", &["3"][..]), ("bob", &["3", "4"]), ("cat", &["4"])];
    let mut number = 0;
    let [ann, bob, cat] = crew.map(|(name, scopes)| {
        number += 1;
        let tablet = enrolled(&fleet, &depot, name, scopes);
        discovering(tablet, &host(&hotspot, number))
            .start()
            .unwrap()
    });
    write(&ann, 3, "ann's");
    write(&cat, 4, "cat's");
    bob.eventually(NOTES, &["ann's", "cat's"]);
    write(&bob, 3, "bob's");
    ann.eventually(NOTES, &["ann's", "bob's"]);
    cat.eventually(CONNECTED, &["ann", "bob"]);
    cat.wait_for_sync().unwrap();
    cat.expect(NOTES, &["cat's"]);
}

#[test]
fn a_tablet_with_more_scopes_that_was_found_does_not_count_as_a_depot() {
    let (fleet, hotspot) = (fleet(), Hotspot::new().unwrap());
    let depot = found(&fleet, SCHEMA);
    let bob = enrolled(&fleet, &depot, "bob", &["3", "4"]);
    let bob = discovering(bob, &host(&hotspot, 2)).start().unwrap();
    // She listens nowhere on the hotspot, so the call is hers.
    let ann = discovering(enrolled(&fleet, &depot, "ann", &["3"]), &host(&hotspot, 1));
    let ann = ann
        .reachable_at(Ipv4Addr::LOCALHOST.into())
        .start()
        .unwrap();
    write(&ann, 3, "ann's");
    bob.eventually(NOTES, &["ann's"]);
    ann.wait_for_sync().unwrap();
    ann.expect("SELECT siding.reached_depot()", &["f"]);
}

/// Each network has a socket of its own on the same port, and must get its own packets.
#[test]
fn a_tablet_hears_on_each_of_many_networks() {
    let (fleet, hotspot) = (fleet(), Hotspot::new().unwrap());
    let own = host(&hotspot, 1);
    for number in 0..15 {
        own.run(&format!(
            "ip link add name near{number} type veth peer name far{number}
             ip address add 10.0.{number}.1/24 dev near{number}
             ip link set dev near{number} up; ip link set dev far{number} up"
        ))
        .unwrap();
    }
    let _node = discovering(fleet.node("tablet"), &own).start().unwrap();
    // By now it announces itself only when it is asked.
    for number in 2..6 {
        let seen = stranger(
            &host(&hotspot, number),
            "browse_dns_sd",
            &format!("192.0.2.{number} 1"),
        );
        assert_says(&seen, "192.0.2.1 ");
        assert!(!seen.contains(" 10.0."), "{seen}");
    }
}

#[test]
fn tablets_come_and_go_and_change_their_addresses() {
    let (fleet, hotspot) = (fleet(), Hotspot::new().unwrap());
    let depot = found(&fleet, SCHEMA);
    let hosts = [host(&hotspot, 1), host(&hotspot, 2)];
    hosts[1].run("ip link set dev wlan0 down").unwrap();
    let [ann, mut bob] = [("ann", &hosts[0]), ("bob", &hosts[1])].map(|(name, host)| {
        discovering(enrolled(&fleet, &depot, name, &["3"]), host)
            .start()
            .unwrap()
    });
    let mut written = 0;
    let mut assert_syncs = |ann: &Node, bob: &Node| {
        write(ann, 3, "ann's");
        write(bob, 3, "bob's");
        written += 2;
        for node in [ann, bob] {
            node.eventually("SELECT count(*) FROM defects", &[&written.to_string()]);
        }
    };
    hosts[1].run("ip link set dev wlan0 up").unwrap();
    assert_syncs(&ann, &bob);

    // Both move at once, so that neither can follow the other's packets.
    for (host, number) in hosts.iter().zip(1..) {
        let script =
            format!("ip address flush dev wlan0; ip address add 198.51.100.{number}/24 dev wlan0");
        host.run(&script).unwrap();
    }
    assert_syncs(&ann, &bob);

    // Bob's announcements are all lost, and nothing tells either when the hotspot is back.
    hotspot.set_passing(false).unwrap();
    bob.restart().unwrap();
    ann.eventually(CONNECTED, &[]);
    hotspot.set_passing(true).unwrap();
    assert_syncs(&ann, &bob);

    bob.run("SELECT siding.set_sync_mode('paused')");
    ann.eventually(CONNECTED, &[]);
    bob.run("SELECT siding.set_sync_mode('all')");
    assert_syncs(&ann, &bob);
}

#[test]
fn a_tablet_joins_through_a_node_that_it_finds_on_ipv6() {
    for (addresses, transport) in [
        ([Some("2001:db8::1/64"), Some("2001:db8::2/64")], "udp"),
        ([None, None], "tcp"),
    ] {
        let (fleet, hotspot) = (fleet(), Hotspot::new().unwrap());
        let hosts = addresses.map(|address| hotspot.add_host(address).unwrap());
        let depot = discovering(fleet.node("depot"), &hosts[0]).start().unwrap();
        depot.run(SCHEMA);
        write(&depot, 3, "the depot's");
        let tablet = fleet.node("tablet").join(depot.invite(&["3"]).unwrap());
        let tablet = discovering(tablet, &hosts[1]).start().unwrap();
        tablet.expect(NOTES, &["the depot's"]);
        tablet.eventually("SELECT transport FROM siding.peers", &[transport]);
    }
}

#[test]
fn a_revoked_tablet_and_another_fleet_get_nothing() {
    let (fleet, hotspot) = (fleet(), Hotspot::new().unwrap());
    let depot = found(&fleet, SCHEMA);
    let thief = enrolled(&fleet, &depot, "thief", &["3"]);
    depot.run("SELECT siding.revoke('thief')");
    let debug = ["--log", "info,siding_net=debug"];
    let ann = enrolled(&fleet, &depot, "ann", &["3"]).arguments(debug);
    let ann = discovering(ann, &host(&hotspot, 1)).start().unwrap();
    write(&ann, 3, "ann's");
    let thief = discovering(thief.arguments(debug), &host(&hotspot, 2))
        .start()
        .unwrap();
    write(&thief, 3, "the thief's");
    let rival = discovering(fleet.node("rival").arguments(debug), &host(&hotspot, 3));
    let rival = rival.start().unwrap();

    // Each has called each.
    for node in [&ann, &thief] {
        let has_logged = |words| {
            node.log()
                .lines()
                .any(|it| it.contains("neighbour") && it.contains(words))
        };
        wait_until(|| has_logged("revoked") && has_logged("another fleet"));
    }
    wait_until(|| {
        rival
            .log()
            .matches("neighbour belongs to another fleet")
            .count()
            >= 2
    });
    ann.expect(NOTES, &["ann's"]);
    ann.expect(CONNECTED, &[]);
    thief.expect(NOTES, &["the thief's"]);
    thief.expect(
        "SELECT count(*) FROM siding.nodes WHERE name = 'ann'",
        &["0"],
    );
    rival.expect("SELECT count(*) FROM siding.peers", &["0"]);
    rival.expect("SELECT name FROM siding.nodes", &["rival"]);
}

#[test]
fn a_browser_sees_only_an_address_and_a_name_that_does_not_last() {
    let (fleet, hotspot) = (fleet(), Hotspot::new().unwrap());
    let (own, strangers) = (host(&hotspot, 1), host(&hotspot, 9));
    let mut node = discovering(fleet.node("tablet-17"), &own).start().unwrap();
    let port = node.sync_address().port();
    let browse = |address: &str| {
        let seen = stranger(&strangers, "browse_dns_sd", "192.0.2.9 1");
        let name = seen.split('.').next().unwrap().to_owned();
        let expected = format!("{name}._siding._udp.local. {name}.local. {address} {port} b''\n");
        assert_eq!(seen, expected);
        u64::from_str_radix(&name, 16).unwrap()
    };
    let first = browse("192.0.2.1");
    node.restart().unwrap();
    let after_restart = browse("192.0.2.1");
    own.run("ip address flush dev wlan0; ip address add 192.0.2.2/24 dev wlan0")
        .unwrap();
    let after_moving = browse("192.0.2.2");
    assert!(first != after_restart && after_restart != after_moving && first != after_moving);
}

#[test]
fn a_flood_of_announcements_costs_little_and_keeps_nobody_out() {
    let (fleet, hotspot) = (fleet(), Hotspot::new().unwrap());
    let depot = found(&fleet, SCHEMA);
    let (own, strangers) = (host(&hotspot, 1), host(&hotspot, 9));
    own.run("ip route add default via 192.0.2.9").unwrap();
    let count_and_drop = "nft add table ip trap
        nft 'add chain ip trap in { type filter hook prerouting priority 0; }'
        nft add rule ip trap in ip daddr 203.0.113.1 counter drop
        nft add rule ip trap in ip daddr 192.0.2.9 drop";
    strangers.run(count_and_drop).unwrap();
    let ann = discovering(enrolled(&fleet, &depot, "ann", &["3"]), &own)
        .start()
        .unwrap();
    let bob = enrolled(&fleet, &depot, "bob", &["3"]);

    let started = Instant::now();
    stranger(&strangers, "flood_dns_sd", "192.0.2.9 203.0.113.1 100");
    stranger(&strangers, "flood_dns_sd", "192.0.2.9 192.0.2.9 2000");
    // Sixteen calls at a time, of 7.5 s each, and one answer a second.
    let sent = hotspot.bytes_sent_by(&own).unwrap();
    assert!(
        sent < 30_000 + 5_000 * started.elapsed().as_secs(),
        "{sent}"
    );
    assert_says(
        &strangers.run("nft list ruleset").unwrap(),
        "counter packets 0 ",
    );

    let bob = discovering(bob, &host(&hotspot, 2)).start().unwrap();
    write(&ann, 3, "ann's");
    bob.eventually(NOTES, &["ann's"]);
}

#[test]
fn discovery_needs_a_listener() {
    let node = fleet().node("tablet").dial_only();
    let said = refusal(node.environment("SIDING_DISCOVER", "true"));
    assert_says(&said, "--discover needs --sync-listen");
}
