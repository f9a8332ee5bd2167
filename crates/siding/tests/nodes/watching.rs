//! `siding status`, the status page in a real browser, `/metrics` and the log.

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;

use serde_json::{Value, json};
use siding_fleet::{Fleet, Link, Node, PASSWORD, Profile, wait_until};
use siding_members::{Caller, Membership, Scopes, Terms};
use siding_store::{NodeKey, Store};

use crate::browser::Browser;
use crate::http::{self, get};
use crate::support::*;

/// It must be shown as text, and only after a login.
const SECRET: &str = "<img src=x onerror=document.title=`broken`>classified";

struct Site {
    depot: Node,
    tablet: Node,
    link: Link,
    fleet: Fleet,
}

impl Site {
    /// A depot and a tablet, and one conflict between them.
    fn start() -> Self {
        let fleet = fleet();
        let depot = fleet.node("depot").status_page().start().unwrap();
        depot.run(SCOPED_SCHEMA);
        let link = link_to(&depot);
        let tablet = fleet
            .node("tablet-17")
            .status_page()
            .dial_only()
            .join(depot.invite(&["1"]).unwrap());
        let tablet = tablet.peer(link.address()).start().unwrap();
        link.cut();
        for node in [&depot, &tablet] {
            node.run(&format!(
                "INSERT INTO defects (id, region, note) VALUES (-7, 1, '{SECRET}')"
            ));
        }
        link.heal();
        tablet.wait_for_sync().unwrap();
        Self {
            depot,
            tablet,
            link,
            fleet,
        }
    }
}

fn address(node: &Node) -> SocketAddr {
    node.status_address().unwrap()
}

fn url(scheme: &str, node: &Node) -> String {
    format!("{scheme}://{}/", address(node))
}

fn status(node: &Node) -> Value {
    serde_json::from_str(&succeeds(siding("status", node.data()).arg("--json"))).unwrap()
}

/// Waits until some form of the report has these words: a count of conflicts may be a moment old.
#[track_caller]
fn comes_to_say(report: impl Fn() -> String, words: &str) {
    if wait_until("it says so", PATIENCE, || Ok(report().contains(words))).is_err() {
        assert_says(&report(), words);
    }
}

fn log_in(browser: &Browser, user: &str, password: &str) {
    browser.types("[name=user]", user);
    browser.types("[name=password]", password);
    browser.click("#login button");
}

#[test]
fn the_page_shows_a_lost_value_beside_the_one_that_won() {
    let (site, browser) = (Site::start(), Browser::start());
    site.depot
        .run("CREATE TABLE notes (id int PRIMARY KEY, \"<i>\" text); INSERT INTO notes VALUES (4)");
    site.tablet.wait_for_sync().unwrap();
    site.link.cut();
    site.tablet
        .run(&format!("UPDATE notes SET \"<i>\" = '{SECRET}'"));
    site.depot
        .run("SELECT pg_sleep(0.05); UPDATE notes SET \"<i>\" = '</table>'");
    site.link.heal();
    site.tablet.wait_for_sync().unwrap();
    comes_to_say(
        || get(address(&site.depot), "/metrics"),
        "siding_lost_updates 1\n",
    );
    comes_to_say(
        || succeeds(&mut siding("status", site.depot.data())),
        "Lost updates         1\n",
    );

    browser.open(&url("http", &site.tablet));
    browser.sees("#lost-count", "1");
    for path in ["/", "/status.json"] {
        assert!(!get(address(&site.tablet), path).contains("classified"));
    }
    site.tablet
        .run("CREATE USER clerk PASSWORD 'pencil' IN ROLE pg_read_all_data");
    log_in(&browser, "clerk", "pencil");
    browser.sees("#lost-rows", SECRET);
    assert_eq!(
        browser.evaluate(
            "[...document.querySelectorAll('#lost-rows td')].slice(0, 7).map(it => it.innerText)"
        ),
        json!([
            "notes",
            "{\"id\": 4}",
            "<i>",
            "\"</table>\"",
            format!("\"{SECRET}\""),
            "update_update",
            "tablet-17"
        ])
    );
    assert_eq!(browser.evaluate("document.images.length"), json!(0));
}

#[test]
fn the_page_shows_rows_only_after_a_login_and_keeps_itself_up_to_date() {
    let (mut site, browser) = (Site::start(), Browser::start());
    browser.open(&url("http", &site.tablet));
    browser.sees("h1", "tablet-17");
    browser.sees("#node-rows", "in sync");
    browser.sees("#conflict-count", "2");
    assert!(
        !browser
            .evaluate("document.documentElement.outerHTML")
            .to_string()
            .contains("classified")
    );
    assert_eq!(browser.errors(), json!([]));

    site.tablet
        .run("CREATE USER clerk PASSWORD 'pencil' IN ROLE pg_read_all_data");
    log_in(&browser, "clerk", "pen");
    browser.sees("#refusal", "do not match");
    browser.errors();
    log_in(&browser, "clerk", "pencil");
    browser.sees("#conflict-rows", SECRET);
    browser.sees("#conflict-rows", "defects_pkey");
    assert_eq!(
        browser.evaluate("[document.title, document.images.length]"),
        json!(["tablet-17 - Siding", 0])
    );

    // From here on the page is not loaded again.
    site.link.cut();
    (0..3).for_each(|_| site.tablet.run("INSERT INTO parts (name) VALUES ('clip')"));
    browser.sees("#on-no-peer", "3");
    site.tablet.run("ALTER USER clerk PASSWORD 'changed'");
    browser.sees("#conflict-rows", "Log in");

    // It would take many minutes, so the page has all the time that it needs.
    site.link.set_profile(Profile {
        bits_per_second: Some(100_000),
        ..Profile::PERFECT
    });
    site.depot.run("INSERT INTO defects (region, note) SELECT 1, md5(n::text) FROM generate_series(1, 100000) n");
    site.link.heal();
    browser.sees("#transfers", "Receiving from depot");
    browser.sees("#transfers", " left");
    comes_to_say(
        || succeeds(&mut siding("status", site.tablet.data())),
        "receiving from depot: ",
    );
    comes_to_say(
        || get(address(&site.tablet), "/metrics"),
        "siding_transfer_rows{peer=\"depot\",direction=\"receiving\"}",
    );
    site.depot.eventually(
        "SELECT sending_done < sending_total, sending_time_left > '0' FROM siding.peers",
        &["t|t"],
    );
    site.link.set_profile(Profile::PERFECT);
    browser.sees("#node-rows", "in sync");
    browser.sees("#on-no-depot", "0");
    site.depot
        .eventually("SELECT sending_total FROM siding.peers", &[""]);
    assert_eq!(browser.errors(), json!([]));
    site.tablet.kill();
    browser.sees("#stale", "does not answer");

    browser.open(&url("https", &site.depot));
    log_in(&browser, "siding", PASSWORD);
    browser.sees("#conflict-rows", SECRET);
    browser.click("#login button");
    browser.sees("#conflict-rows", "Log in");
}

/// Enrols tablets as their first calls would, without the processes.
fn enrol_many(depot: &mut Node, count: usize) {
    depot.stop().unwrap();
    let store = Store::open(
        depot.data(),
        Default::default(),
        siding_tables::Database::empty_schema(),
    )
    .unwrap();
    let membership = Membership::new(Arc::new(store));
    let invites = membership
        .create_invites(&Terms::new(Scopes::only(["north"])), count)
        .unwrap();
    for (number, invite) in (101..).zip(invites) {
        let key = NodeKey::from_seed(rand::random()).unwrap();
        let credential = invite
            .credential(&key, &format!("tablet-{number}"))
            .unwrap();
        membership
            .admit(key.id(), &credential, Caller::Peer)
            .unwrap()
            .unwrap();
    }
    drop(membership);
    depot.restart().unwrap();
}

#[test]
fn a_depot_lists_three_thousand_tablets_a_page_at_a_time_with_when_each_was_last_seen() {
    let mut site = Site::start();
    site.tablet.stop().unwrap();
    enrol_many(&mut site.depot, 2999);
    site.depot.run("SELECT siding.revoke('tablet-500')");

    let browser = Browser::start();
    browser.open(&url("http", &site.depot));
    browser.sees(".groups", "all 3,000");
    browser.sees("#node-rows .pager", "Page 1 of 60");
    assert!(
        browser
            .evaluate("document.querySelectorAll('*').length")
            .as_u64()
            .unwrap()
            < 1500
    );
    browser.click("#node-rows [rel=next]");
    browser.sees("#node-rows table", "tablet-150");
    browser.types("[name=search]", "tablet-2999");
    browser.sees(".groups", "all 1");
    browser.sees("#node-rows table", "tablet-2999\tnot seen\tnorth");
    browser.open(&url("http", &site.depot));
    browser.click(".groups [href*=offline]");
    browser.sees(".groups [aria-current]", "offline 1");
    browser.sees("#node-rows time", " ago");
    browser.click(".groups [href*=shut_out]");
    browser.sees("#node-rows table", "tablet-500");
    assert_eq!(browser.errors(), json!([]));

    let printed = succeeds(&mut siding("status", site.depot.data()));
    assert_says(&printed, "Fleet: 1 offline, 2,998 not seen, 1 shut out");
    assert_says(&printed, "and 2,950 more");
    assert_eq!(
        status(&site.depot)["nodes"]["list"]
            .as_array()
            .unwrap()
            .len(),
        3000
    );
    site.depot.expect(
        "SELECT name FROM siding.nodes WHERE last_seen_at > now() - interval '1 hour'",
        &["tablet-17"],
    );
}

#[test]
fn a_depot_learns_when_other_depots_saw_their_tablets_and_a_tablet_does_not() {
    let site = Site::start();
    let (second, _link) = enrol(&site.fleet, "second", &site.depot, &[]);
    let (third, _link) = enrol(&site.fleet, "third", &second, &[]);
    let (_far, _link) = enrol(&site.fleet, "far", &third, &["2"]);
    let seen =
        "SELECT name FROM siding.nodes WHERE last_seen_at > now() - interval '1 hour' ORDER BY 1";
    site.depot
        .eventually(seen, &["far", "second", "tablet-17", "third"]);
    comes_to_say(|| get(address(&site.depot), "/?search=far"), "by third");
    third.eventually(seen, &["depot", "far", "second", "tablet-17"]);
    site.tablet.expect(seen, &["depot"]);
}

#[test]
fn every_view_names_the_node_that_holds_collection_up() {
    let mut site = Site::start();
    site.tablet.stop().unwrap();
    site.depot
        .reconfigure(|depot| depot.arguments(["--collect-every-ms", "200"]));
    site.depot.restart().unwrap();
    site.depot
        .run("INSERT INTO defects (region) SELECT 1 FROM generate_series(1, 1200)");
    site.depot.run("DELETE FROM defects WHERE id > 0");
    let printed = || succeeds(&mut siding("status", site.depot.data()));
    comes_to_say(printed, "1,200 to be collected");
    comes_to_say(printed, "waiting for tablet-17, asked");
    comes_to_say(|| get(address(&site.depot), "/"), ">tablet-17</a>, asked");
    comes_to_say(
        || get(address(&site.depot), "/metrics"),
        "collection_waiting_timestamp_seconds{peer=\"tablet-17\"}",
    );
}

#[test]
fn the_status_command_works_while_logins_are_refused_and_says_when_no_node_runs() {
    let mut site = Site::start();
    site.link.cut();
    site.tablet.run("INSERT INTO parts (name) VALUES ('clip')");
    let printed = || succeeds(&mut siding("status", site.tablet.data()));
    for words in [
        "tablet-17 is ready",
        "Commits on no peer   1,",
        "2 unique",
        "unique in defects",
        SECRET,
        "  depot ",
    ] {
        comes_to_say(printed, words);
    }

    let joining = site
        .fleet
        .node("new")
        .join(site.depot.invite(&["1"]).unwrap())
        .peer(site.link.address());
    let joining = joining.spawn().unwrap();
    comes_to_say(
        || outcome(&mut siding("status", joining.data())).1,
        "the peer does not answer",
    );
    assert_eq!(status(&joining)["node"]["ready"], false);
    assert_says(
        &refuses(siding("backup", joining.data()).arg(site.fleet.folder().join("file"))),
        "catching up",
    );

    site.tablet.kill();
    assert_says(
        &refuses(&mut siding("status", site.tablet.data())),
        "no node is running",
    );
}

#[test]
fn no_path_gives_rows_to_a_stranger_and_idle_sockets_keep_nobody_out() {
    let mut site = Site::start();
    let address = address(&site.depot);
    let _idle = Vec::from_iter((0..150).map(|_| TcpStream::connect(address).unwrap()));
    comes_to_say(|| get(address, "/metrics"), "siding_conflicts 2\n");
    for path in [
        "/",
        "/?conflicts_page=1&login=siding",
        "/status.json",
        "/metrics",
        "/healthz",
        "/login",
        "/../node.key",
    ] {
        let answer = http::request(
            address,
            "GET",
            path,
            &format!("Cookie: siding-{}=0\r\n", address.port()),
            "",
        );
        assert!(
            answer.starts_with("HTTP/1.1 ") && !answer.contains("classified"),
            "{path}: {answer}"
        );
    }
    assert_says(
        &get(address, "/?page=4294967295&conflicts_page=4294967295"),
        "HTTP/1.1 200",
    );
    assert_says(&get(address, "/nothing"), "HTTP/1.1 404");

    let form = "Content-Type: application/x-www-form-urlencoded\r\n";
    let log_in = || {
        http::request(
            address,
            "POST",
            "/login",
            form,
            &format!("user=siding&password={PASSWORD}"),
        )
    };
    assert!(http::header(&log_in(), "set-cookie").is_some());
    site.depot
        .reconfigure(|depot| depot.arguments(["--tls", "required"]));
    site.depot.respawn().unwrap();
    comes_to_say(|| get(address, "/healthz"), "HTTP/1.1 200");
    assert_says(&log_in(), "requires TLS");
    assert!(http::header(&log_in(), "set-cookie").is_none());
}

#[test]
fn the_metrics_name_each_series_once_even_for_a_node_that_joined_again() {
    let mut site = Site::start();
    site.tablet.kill();
    std::fs::remove_dir_all(site.tablet.data()).unwrap();
    let _again = enrol(&site.fleet, "tablet-17", &site.depot, &["1"]);
    let metrics = || get(address(&site.depot), "/metrics");
    comes_to_say(metrics, "siding_peer_connected{peer=\"tablet-17\"} 1\n");
    comes_to_say(metrics, "siding_unsynced_commits{on_no=\"peer\"} 0\n");

    let (metrics, mut series) = (metrics(), BTreeSet::new());
    for line in http::body(&metrics)
        .lines()
        .filter(|line| !line.starts_with('#'))
    {
        let (name, value) = line.rsplit_once(' ').unwrap();
        assert!(
            series.insert(name) && value.parse::<f64>().is_ok(),
            "{line}"
        );
        assert_says(
            &metrics,
            &format!("# TYPE {} ", name.split('{').next().unwrap()),
        );
    }
}

#[test]
fn the_log_can_be_json_and_says_what_to_do_about_a_peer_that_is_refused() {
    let fleet = fleet();
    let depot = fleet
        .node("depot")
        .arguments(["--log-format", "json"])
        .start()
        .unwrap();
    let (_tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    depot.run("SELECT siding.revoke('tablet')");
    comes_to_say(|| depot.log(), "start it with a new invite in --join");
    let log = depot.log();
    let lines = log
        .split_inclusive('\n')
        .filter(|line| line.ends_with('\n'));
    let events = Vec::from_iter(lines.map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert!(
        events
            .iter()
            .any(|event| event["message"] == "connected" && event["peer"] == "tablet"),
        "{log}"
    );
}
