//! An operator's slips: a node must refuse them or report them, and never say that all is well.

use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use siding_fleet::{Fleet, Link, Node, PASSWORD, Postgres};

use crate::http::{self, get};
use crate::support::*;

fn page(node: &Node, path: &str) -> String {
    get(node.status_address().unwrap(), path)
}

fn status(node: &Node) -> String {
    succeeds(&mut siding("status", node.data()))
}

/// Enrols a node that has a status page. `folder` tells it from others of its name.
fn join(fleet: &Fleet, name: &str, folder: &str, depot: &Node, scopes: &[&str]) -> (Node, Link) {
    let link = link_to(depot);
    let node = fleet.node(name).data(fleet.folder().join(folder));
    let node = node.status_page().join(depot.invite(scopes).unwrap());
    let node = node.peer(link.address()).start().unwrap();
    node.wait_for_sync().unwrap();
    (node, link)
}

fn key(node: &Node) -> String {
    node.value("SELECT key FROM siding.nodes WHERE is_local")
}

#[track_caller]
fn assert_unhealthy(node: &Node, reason: &str) {
    let health = page(node, "/healthz");
    assert_says(&health, "HTTP/1.1 503");
    assert_says(&health, reason);
    assert_says(&page(node, "/metrics"), "siding_healthy 0\n");
    assert!(!page(node, "/metrics").contains("siding_warnings 0\n"));
    assert_says(&page(node, "/status.json"), "\"healthy\":false");
    assert_says(&page(node, "/"), reason);
    assert_says(&status(node), " is shut out");
    assert_says(&status(node), reason);
}

#[test]
fn null_is_an_error_and_never_means_everything() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    depot.run("INSERT INTO defects (region) VALUES (1); INSERT INTO parts (name) VALUES ('clip')");
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["2"]);
    let nothing = "(SELECT array_agg(region::text) FROM defects WHERE false)";
    for call in [
        "create_invite(NULL)",
        &format!("create_invite({nothing})"),
        &format!("create_invite(scopes => {nothing}, valid_for => '1 day')"),
        "create_invite(ARRAY[NULL])",
        "create_invite(ARRAY['1'], NULL)",
        "create_invite(ARRAY['1'], may_invite => NULL)",
        "create_invites(2, NULL)",
        "create_invites(NULL, ARRAY['1'])",
        "set_scopes('tablet', NULL)",
        "set_scopes(NULL, ARRAY['1'])",
        "set_all_scopes(NULL)",
        "revoke(NULL)",
        "distrust(NULL)",
        "release(NULL)",
        "settle(NULL, true)",
        "set_scope_column('parts', NULL)",
        "set_scope_parent(NULL, 'defect')",
    ] {
        depot.fails(&format!("SELECT siding.{call}"), "22004");
    }

    for (name, arguments, scopes) in [
        ("empty", "ARRAY[]::text[]", "{}"),
        ("blank", "ARRAY['']", "{\"\"}"),
        ("word", "'{everything}'", "{everything}"),
        ("second", "valid_for => '1 day'", "everything"),
    ] {
        let invite = depot.value(&format!("SELECT siding.create_invite({arguments})"));
        let node = fleet.node(name).join(invite).peer(depot.sync_address());
        let node = node.start().unwrap();
        let own = "SELECT coalesce(scopes::text, 'everything') FROM siding.nodes WHERE is_local";
        node.expect(own, &[scopes]);
        node.expect("SELECT count(*) FROM parts", &["1"]);
        let defects = node.number("SELECT count(*) FROM defects");
        assert_eq!(defects, i64::from(scopes == "everything"));
    }
    depot.run("SELECT siding.set_all_scopes('tablet')");
    tablet.eventually("SELECT count(*) FROM defects", &["1"]);
}

#[test]
fn a_node_that_founded_a_fleet_by_mistake_refuses_to_run_and_keeps_its_rows() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t AS SELECT 1");
    let invite = depot.invite(&["1"]).unwrap();
    let mut stray = fleet.node("stray").start().unwrap();
    stray.run("CREATE TABLE work AS SELECT 7");
    stray.stop().unwrap();

    let again = |name| fleet.node(name).data(stray.data());
    let invited = again("invited").join(&invite).peer(depot.sync_address());
    assert_says(&refusal(invited), "move the folder aside");
    assert_says(&refusal(again("garbled").join(&invite[..40])), "not valid");
    let calling = again("calling").peer(depot.sync_address());
    assert_says(&refusal(calling), "move the folder aside");
    stray.restart().unwrap();
    stray.expect("TABLE work", &["7"]);

    // The invite is still unused. Once it has been used, only another fleet's is an error.
    let tablet = fleet.node("tablet").join(invite).peer(depot.sync_address());
    let mut tablet = tablet.start().unwrap();
    for ignored in [depot.invite(&[]).unwrap(), "used".to_owned()] {
        tablet.reconfigure(|tablet| tablet.join(ignored));
        tablet.restart().unwrap();
    }
    tablet.stop().unwrap();
    let moved = fleet.node("moved").data(tablet.data());
    let moved = moved.join(stray.invite(&[]).unwrap());
    assert_says(&refusal(moved.peer(stray.sync_address())), "another fleet");
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
}

#[test]
fn a_member_whose_only_peer_is_of_another_fleet_works_on_and_is_unhealthy() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let stranger = fleet.node("stranger").start().unwrap();
    let (mut second, link) = join(&fleet, "second", "second", &depot, &[]);
    second.set_peers(&[stranger.sync_address()]);
    second.restart().unwrap();
    second.run("INSERT INTO parts (name) VALUES ('clip')");
    second.eventually(
        "SELECT last_error LIKE '%another fleet%' FROM siding.peers",
        &["t"],
    );
    assert_unhealthy(&second, "another fleet");
    second.expect("SELECT siding.reached_depot()", &["f"]);

    second.set_peers(&[stranger.sync_address(), link.address()]);
    second.restart().unwrap();
    depot.eventually("SELECT name FROM parts", &["clip"]);
    wait_until(|| page(&second, "/metrics").contains("siding_warnings 1\n"));
    assert_says(&page(&second, "/healthz"), "HTTP/1.1 200");
}

#[test]
fn a_revoked_node_is_unhealthy_even_offline_until_it_joins_again() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    for (name, scopes) in [("tablet", &["1"][..]), ("second", &[])] {
        let (mut node, link) = join(&fleet, name, name, &depot, scopes);
        assert_says(&page(&node, "/healthz"), "HTTP/1.1 200");
        // A depot takes no write once it has heard, so its undelivered one is from before.
        let (insert, is_depot) = ("INSERT INTO defects (region) VALUES (1)", scopes.is_empty());
        if is_depot {
            link.cut();
            node.run(insert);
        }
        depot.run(&format!("SELECT siding.revoke('{name}', force => true)"));
        if is_depot {
            node.restart().unwrap();
            link.heal();
        }
        node.eventually(
            "SELECT last_error LIKE '%revoked%' FROM siding.peers",
            &["t"],
        );
        // The node lists the refusal first, and then judges what that means for itself.
        wait_until(|| page(&node, "/healthz").contains("HTTP/1.1 503"));
        assert_unhealthy(&node, "revoked");
        if !is_depot {
            node.run(insert);
        }

        link.cut();
        node.restart().unwrap();
        assert_unhealthy(&node, "revoked");
        let delivery = "SELECT siding.reached_depot(), on_no_depot FROM siding.unsynced";
        node.expect(delivery, &["f|1"]);
        let own = "SELECT shut_out LIKE '%revoked%' FROM siding.nodes WHERE is_local";
        node.expect(own, &["t"]);

        let invite = depot.invite(scopes).unwrap();
        node.reconfigure(|node| node.join(invite));
        link.heal();
        node.restart().unwrap();
        node.wait_for_sync().unwrap();
        assert_says(&page(&node, "/healthz"), "HTTP/1.1 200");
        node.expect(delivery, &["t|0"]);
    }
}

#[test]
fn a_revoked_depot_that_calls_nobody_learns_it_from_its_callers() {
    let fleet = fleet();
    let founder = fleet.node("founder").status_page().start().unwrap();
    let (second, _link) = enrol(&fleet, "second", &founder, &[]);
    second.run("SELECT siding.revoke('founder', force => true)");
    wait_until(|| page(&founder, "/healthz").contains("HTTP/1.1 503"));
    assert_unhealthy(&founder, "revoked");
}

#[test]
fn two_live_nodes_with_one_name_are_reported_and_revoked_only_by_key() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let (first, _link) = join(&fleet, "tablet", "first", &depot, &["1"]);
    let (second, _link) = join(&fleet, "tablet", "second", &depot, &["2"]);
    first.wait_for_sync().unwrap();
    second.wait_for_sync().unwrap();
    for node in [&depot, &first, &second] {
        wait_until(|| status(node).contains("share the name \"tablet\""));
    }
    let sharing = "SELECT count(*) FROM siding.nodes WHERE shares_name";
    depot.expect(sharing, &["2"]);
    assert_says(&depot.log(), "another node has this name");
    for call in ["revoke('tablet')", "set_scopes('tablet', ARRAY['3'])"] {
        depot.fails(&format!("SELECT siding.{call}"), "42P09");
    }

    depot.run(&format!("SELECT siding.revoke('{}')", key(&second)));
    depot.expect(sharing, &["0"]);
    assert!(!status(&depot).contains("WARNING"));

    // Under its new name, the old one no longer means it.
    let data = second.data().to_owned();
    drop(second);
    let renamed = fleet.node("renamed").data(data).peer(depot.sync_address());
    let renamed = renamed.join(depot.invite(&["2"]).unwrap()).start().unwrap();
    renamed.wait_for_sync().unwrap();
    depot.run("SELECT siding.revoke('tablet')");
    let standing = "SELECT name FROM siding.nodes WHERE shut_out IS NULL ORDER BY 1";
    depot.expect(standing, &["depot", "renamed"]);
}

#[test]
fn a_name_stays_shared_for_as_long_as_two_of_its_nodes_are_left() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let nodes = ["a", "b", "c", "d"].map(|folder| join(&fleet, "tablet", folder, &depot, &["1"]));
    let sharing = "SELECT count(*) FROM siding.nodes WHERE shares_name";
    for (left, (node, _)) in [("4", &nodes[1]), ("3", &nodes[2]), ("2", &nodes[3])] {
        depot.eventually(sharing, &[left]);
        depot.run(&format!("SELECT siding.revoke('{}')", key(node)));
    }
    depot.expect(sharing, &["0"]);
    nodes[0].0.wait_for_sync().unwrap();
}

#[test]
fn an_emptied_node_shares_its_name_with_nobody() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    drop(join(&fleet, "tablet", "lost", &depot, &["1"]));
    let (again, _link) = join(&fleet, "tablet", "new", &depot, &["1"]);
    for node in [&depot, &again] {
        assert!(!status(node).contains("WARNING"));
    }
    let mut psql = Command::new(Postgres::program("psql"));
    psql.args([&depot.url(), "-c", "SELECT siding.revoke('tablet')"]);
    assert_says(&succeeds(&mut psql), "revoked every key");
    let standing = "SELECT name FROM siding.nodes WHERE shut_out IS NULL";
    depot.expect(standing, &["depot"]);
}

#[test]
fn an_emptied_node_holds_up_no_collection_although_its_name_is_shared() {
    let fleet = fleet();
    let depot = fleet.node("depot").arguments(["--collect-every-ms", "100"]);
    let depot = depot.start().unwrap();
    depot.run("CREATE TABLE t AS SELECT 1 AS n");
    let _other = join(&fleet, "tablet", "other", &depot, &["1"]);
    let lost = join(&fleet, "tablet", "lost", &depot, &["1"]);
    depot.eventually(
        "SELECT count(*) FROM siding.nodes WHERE shares_name",
        &["2"],
    );
    drop(lost);
    let _again = join(&fleet, "tablet", "new", &depot, &["1"]);
    depot.run("DELETE FROM t");
    depot.eventually("SELECT count(*) FROM siding.collection", &["0"]);
}

#[test]
fn an_emptied_node_holds_up_no_collection_although_it_comes_back_with_an_older_invite() {
    let fleet = fleet();
    let depot = fleet.node("depot").arguments(["--collect-every-ms", "100"]);
    let depot = depot.start().unwrap();
    depot.run("CREATE TABLE t AS SELECT 1 AS n");
    let spare = depot.invite(&["1"]).unwrap();
    // An invite's time is in whole seconds.
    depot.run("SELECT pg_sleep(1)");
    drop(join(&fleet, "tablet", "lost", &depot, &["1"]));
    let again = fleet.node("tablet").join(spare).peer(depot.sync_address());
    let _again = again.start().unwrap();
    depot.run("DELETE FROM t");
    depot.eventually("SELECT count(*) FROM siding.collection", &["0"]);
}

#[test]
fn copies_of_one_folder_that_run_at_once_are_reported() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    tablet.stop().unwrap();
    let copy = fleet.folder().join("copy");
    succeeds(Command::new("cp").arg("-a").args([tablet.data(), &copy]));
    tablet.restart().unwrap();
    assert!(!status(&depot).contains("WARNING"));
    let clone = fleet.node("copy").peer(depot.sync_address());
    let _clone = clone.start().unwrap();
    wait_until(|| status(&depot).contains("Copies of one folder are running as tablet"));
}

#[test]
fn no_address_is_shown_without_a_login() {
    let fleet = fleet();
    let depot = fleet.node("depot").status_page().start().unwrap();
    let (tablet, _link) = join(&fleet, "tablet", "tablet", &depot, &["1"]);
    let dead_end = link_to(&depot);
    dead_end.cut();
    let joining = fleet.node("joining").status_page().peer(dead_end.address());
    let joining = joining.join(depot.invite(&[]).unwrap()).spawn().unwrap();
    wait_until(|| page(&joining, "/healthz").contains("does not answer"));

    for node in [&depot, &tablet, &joining] {
        for path in ["/", "/status.json", "/metrics", "/healthz"] {
            let answer = page(node, path);
            assert!(!answer.contains("127.0.0.1"), "{path}: {answer}");
        }
        assert_says(&page(node, "/status.json?search=127.0"), "\"matching\":0");
        let printed = succeeds(siding("status", node.data()).arg("--json"));
        assert_says(&printed, "127.0.0.1");
    }
    let refused = format!("{:?}", joining.connect().err().unwrap());
    assert!(!refused.contains("127.0.0.1"), "{refused}");

    let address = depot.status_address().unwrap();
    let form = "Content-Type: application/x-www-form-urlencoded\r\n";
    let login = format!("user=siding&password={PASSWORD}");
    let answer = http::request(address, "POST", "/login", form, &login);
    let cookie = format!(
        "Cookie: {}\r\n",
        http::header(&answer, "set-cookie").unwrap()
    );
    for path in ["/", "/status.json"] {
        let answer = http::request(address, "GET", path, &cookie, "");
        assert_says(&answer, "127.0.0.1");
    }
}

#[test]
fn a_hangup_leaves_the_node_and_its_sessions_running() {
    let mut node = found(&fleet(), "CREATE TABLE t (n int)");
    let session = session(&node);
    session.run("BEGIN; INSERT INTO t VALUES (1)");
    let process = Pid::from_raw(node.process_id().unwrap() as i32).unwrap();
    for (count, signal) in (1..).zip([Signal::HUP, Signal::USR1, Signal::USR2]) {
        kill_process(process, signal).unwrap();
        wait_until(|| {
            assert_eq!(node.exit_status().unwrap(), None);
            node.log().matches("ignoring a signal").count() == count
        });
    }
    session.run("COMMIT");
    node.stop().unwrap();
}

#[test]
fn settings_that_cannot_be_meant_are_refused() {
    let fleet = fleet();
    let refuses_to_start = |arguments: &[&str]| {
        let node = fleet.node("wrong").arguments(arguments);
        let mut node = node.spawn().unwrap();
        wait_until(|| {
            assert!(node.connect().is_err(), "{arguments:?} is accepted");
            node.exit_status().unwrap().is_some()
        });
        assert!(!node.data().exists(), "{arguments:?} made a folder");
    };
    let file = fleet.folder().join("siding.toml");
    std::fs::write(&file, "database = ['a', 'b']").unwrap();
    for arguments in [
        &["--log", "inf0"][..],
        &["--log", "info,siding_net"],
        &["--log", "siding_net=dbug"],
        &["--login-timeout-ms", "0"],
        &["--staging-mb", "0"],
        &["--peer-quota-mb", "0"],
        &["--database", ""],
        &["--user", ""],
        &["--tls", "off", "--tls-certificate", "a", "--tls-key", "b"],
        &["--tls-key", "b"],
        &["--peer", ":7432"],
        &["--peer", "depot:0"],
        &["--peer", "depot:1,depot:1", "--strict-quorum", "2"],
        &["--config", file.to_str().unwrap()],
    ] {
        refuses_to_start(arguments);
    }

    // A module's level leaves the others at theirs, and a variable that is no option is named.
    let node = fleet.node("depot").arguments(["--log", "siding_nte=debug"]);
    let node = node.environment("SIDING_JION", "secret").start().unwrap();
    wait_until(|| node.log().contains("started"));
    assert_says(&node.log(), "SIDING_JION");
    assert!(!node.log().contains("secret"));
}

#[test]
fn the_binary_has_no_command_that_damages_a_folder() {
    for command in ["lose-rows", "past-writers"] {
        let output = Command::new(BINARY).args([command, "--help"]).output();
        let complaint = String::from_utf8(output.unwrap().stderr).unwrap();
        assert_says(&complaint, "unrecognized subcommand");
    }
}
