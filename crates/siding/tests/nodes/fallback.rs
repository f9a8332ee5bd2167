//! The choice between UDP and TCP, in network namespaces whose routers block one or the other.

use siding_fleet::{Direction, Family, Hop, Node, NodeBuilder, Profile, Proxy, RoutedPath};

use crate::proxies::{TABLE, TRANSPORT, assert_syncs, exchange, insert};
use crate::support::*;

const DIRECTIONS: [Direction; 2] = [Direction::Up, Direction::Down];
const BLOCK_UDP: &str = "meta l4proto udp drop";

fn depot_on(path: &RoutedPath, family: Family) -> Node {
    let depot = fleet().node("depot").on(path.listener());
    let depot = depot.reachable_at(path.listener_address(family));
    let depot = depot.start().unwrap();
    depot.run(TABLE);
    depot
}

fn tablet_on(path: &RoutedPath, depot: &Node) -> NodeBuilder {
    let tablet = fleet().node("tablet").on(path.dialler()).dial_only();
    tablet.join(depot.invite(&[]).unwrap())
}

/// A depot, and a tablet that has joined it by whichever path works.
fn pair(path: &RoutedPath, family: Family) -> (Node, Node) {
    let depot = depot_on(path, family);
    let tablet = tablet_on(path, &depot).peer(depot.sync_address());
    (depot, tablet.start().unwrap())
}

#[test]
fn a_tablet_joins_by_tcp_and_follows_udp_as_it_comes_and_goes() {
    for (family, rule) in [
        (Family::V4, BLOCK_UDP),
        (Family::V6, "meta l4proto udp reject"),
    ] {
        let path = RoutedPath::new().unwrap();
        path.add_rule(Direction::Up, rule).unwrap();
        let (depot, tablet) = pair(&path, family);
        exchange(&depot, &tablet, "tcp");
        path.clear_rules(Direction::Up).unwrap();
        exchange(&depot, &tablet, "udp");
        depot.eventually(TRANSPORT, &["udp"]);
        // Neither side keeps its socket.
        let port = depot.sync_address().port();
        let sockets = format!(
            "ss -Htn state connected exclude time-wait '( sport = :{port} or dport = :{port} )'"
        );
        for host in [path.dialler(), path.listener()] {
            wait_until(|| host.run(&sockets).unwrap().is_empty());
        }
        path.add_rule(Direction::Down, rule).unwrap();
        exchange(&depot, &tablet, "tcp");
    }
}

#[test]
fn udp_stops_half_way_through_a_transfer() {
    for direction in DIRECTIONS {
        let path = RoutedPath::new().unwrap();
        let (depot, tablet) = pair(&path, Family::V4);
        exchange(&depot, &tablet, "udp");
        let rule = "meta l4proto udp quota over 200 kbytes drop";
        path.add_rule(direction, rule).unwrap();
        insert(&depot, 20_000);
        insert(&tablet, 20_000);
        exchange(&depot, &tablet, "tcp");
    }
}

/// The connection then never falls silent, and only one side's packets go missing.
#[test]
fn udp_passes_only_small_packets() {
    for direction in DIRECTIONS {
        let path = RoutedPath::new().unwrap();
        let (depot, mut tablet) = pair(&path, Family::V4);
        exchange(&depot, &tablet, "udp");
        let rule = "meta l4proto udp meta length gt 576 drop";
        path.add_rule(direction, rule).unwrap();
        exchange(&depot, &tablet, "tcp");
        tablet.restart().unwrap();
        exchange(&depot, &tablet, "tcp");
        path.clear_rules(direction).unwrap();
        exchange(&depot, &tablet, "udp");
    }
}

#[test]
fn tcp_passes_a_narrow_hop_that_swallows_large_packets() {
    for family in [Family::V4, Family::V6] {
        let path = RoutedPath::new().unwrap();
        path.add_rule(Direction::Up, BLOCK_UDP).unwrap();
        path.block_icmp().unwrap();
        path.set_mtu(Hop::Middle, 1280).unwrap();
        let (depot, tablet) = pair(&path, family);
        exchange(&depot, &tablet, "tcp");
    }
}

/// No reset tells either side that the connection is dead.
#[test]
fn a_tcp_connection_that_hangs_after_a_change_of_address_is_replaced() {
    let path = RoutedPath::new().unwrap();
    path.add_rule(Direction::Up, BLOCK_UDP).unwrap();
    let (depot, tablet) = pair(&path, Family::V4);
    exchange(&depot, &tablet, "tcp");
    let move_tablet = "ip address flush dev up
        ip address add 198.51.100.7/32 dev up
        ip route add default via 192.0.2.2 dev up onlink";
    path.dialler().run(move_tablet).unwrap();
    let route = "ip route add 198.51.100.7 dev down";
    path.router(Direction::Up).run(route).unwrap();
    insert(&depot, 100);
    tablet.eventually("SELECT count(*) FROM t", &["20100"]);
    assert_syncs(&depot, &tablet);
}

#[test]
fn a_tablet_that_reaches_only_a_proxy_joins_by_a_name_that_it_cannot_look_up() {
    let path = RoutedPath::new().unwrap();
    path.add_rule(Direction::Up, "tcp dport 3128 accept")
        .unwrap();
    path.add_rule(Direction::Up, "drop").unwrap();
    let depot = depot_on(&path, Family::V4);
    let address = (path.listener_address(Family::V4), 3128).into();
    let hosts = format!("{} depot.example", depot.sync_address().ip());
    let _proxy = Proxy::tinyproxy_with_hosts(path.listener(), address, &hosts).unwrap();
    let peer = format!("depot.example:{}", depot.sync_address().port());
    let options = ["--peer", &peer, "--proxy", &format!("http://{address}")];
    let tablet = tablet_on(&path, &depot).arguments(options);
    exchange(&depot, &tablet.start().unwrap(), "tcp");
}

/// A proxy on the tablet's side of a slow link would take megabytes into its buffers, if it got them.
#[test]
fn a_row_overtakes_an_attachment_that_is_queued_behind_a_proxy() {
    let profile = Profile {
        bits_per_second: Some(1_000_000),
        loss: 0.0,
        ..Profile::POOR
    };
    let path = RoutedPath::shaped(profile, 1).unwrap();
    let address = (path.router_address(Direction::Up, Family::V4), 3128).into();
    let _proxy = Proxy::tinyproxy(Some(path.router(Direction::Up)), address, "").unwrap();
    let depot = depot_on(&path, Family::V4);
    depot.run("CREATE TABLE photos (jpeg bytea); SELECT siding.set_attachment('photos', 'jpeg')");
    let peer = format!("ws://{}", depot.sync_address());
    let options = ["--peer", &peer, "--proxy", &format!("http://{address}")];
    let tablet = tablet_on(&path, &depot).arguments(options).start().unwrap();

    let mut photo = vec![0_u8; 8 << 20];
    rand::fill(&mut photo[..]);
    let mut client = tablet.connect().unwrap();
    client
        .execute("INSERT INTO photos VALUES ($1)", &[&photo])
        .unwrap();
    let sent = || path.cable().traffic(Direction::Up).bytes;
    wait_until(|| sent() > 1_000_000);
    insert(&tablet, 1);
    let sent_before = sent();
    depot.eventually("SELECT count(*) FROM t", &["1"]);
    let ahead = sent() - sent_before;
    assert!(ahead < 750_000, "{ahead} bytes went ahead of the row");
}
