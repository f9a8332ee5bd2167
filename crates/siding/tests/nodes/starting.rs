//! `siding serve`: its options, its refusals, its readiness, and stopping.

use std::fs;
use std::process::Command;

use postgres::{Client, NoTls};
use siding_fleet::{Port, Postgres, wait_until};

use crate::http::get;
use crate::raw_client::RawClient;
use crate::support::*;

#[test]
fn a_folder_in_use_or_of_a_newer_format_is_refused_and_left_alone() {
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE t AS SELECT 1");
    assert_says(
        &refusal(fleet.node("second").data(depot.data())),
        "in use by another node",
    );
    depot.stop().unwrap();

    let path = depot.data().join("FORMAT");
    let format = fs::read(&path).unwrap();
    fs::write(&path, "999\n").unwrap();
    assert_says(
        &refusal(fleet.node("older").data(depot.data())),
        "format 999",
    );
    fs::write(&path, format).unwrap();
    depot.restart().unwrap();
    depot.expect("TABLE t", &["1"]);
}

#[test]
fn a_taken_port_is_named() {
    let fleet = fleet();
    let depot = found(&fleet, "");
    let taken = depot.sql_address().to_string();
    assert_says(
        &refusal(
            fleet
                .node("sync")
                .dial_only()
                .arguments(["--sync-listen", &depot.sync_address().to_string()]),
        ),
        "another --sync-listen",
    );
    assert_says(
        &refusal(fleet.node("http").arguments(["--http-listen", &taken])),
        "another --http-listen",
    );
    let folder = fleet.folder().join("sql");
    let output = Command::new(BINARY)
        .args(["serve", "--listen", &taken, "--data"])
        .arg(&folder)
        .output()
        .unwrap();
    assert_says(
        &String::from_utf8_lossy(&output.stderr),
        &format!("{taken}; choose another --listen"),
    );
    assert!(!folder.exists());
}

#[test]
fn a_wrong_invite_is_refused_and_the_folder_can_still_join() {
    let fleet = fleet();
    let (depot, stranger) = (
        found(&fleet, "CREATE TABLE t AS SELECT 1"),
        fleet.node("stranger").start().unwrap(),
    );
    let joining = |name, invite: &str| fleet.node(name).join(invite).peer(depot.sync_address());
    let used = depot.invite(&[]).unwrap();
    let _first = joining("first", &used).start().unwrap();

    assert_says(&refusal(joining("garbled", "not-an-invite")), "invite");
    assert_says(
        &refusal(joining("truncated", &used[..used.len() - 9])),
        "invite",
    );
    assert_says(
        &refusal(joining("foreign", &stranger.invite(&[]).unwrap())),
        "fleet",
    );
    assert_says(&refusal(joining("second", &used)), "invite");
    assert_says(
        &refusal(fleet.node("uninvited").peer(depot.sync_address())),
        "--join",
    );
    for name in ["garbled", "foreign", "second", "uninvited"] {
        joining(name, &depot.invite(&[]).unwrap())
            .start()
            .unwrap()
            .expect("TABLE t", &["1"]);
    }
    assert!(!depot.log().contains(&used));
}

#[test]
fn a_flag_beats_a_variable_which_beats_the_file() {
    let fleet = fleet();
    let file = fleet.folder().join("siding.toml");
    fs::write(
        &file,
        "user = 'file'\ndatabase = 'file'\nname = 'file'\ncache-mb = 64\nlog_format = 'json'\n",
    )
    .unwrap();
    let node = fleet
        .node("flag")
        .environment("SIDING_CONFIG", &file)
        .environment("SIDING_NAME", "variable");
    let node = node
        .environment("SIDING_DATABASE", "variable")
        .spawn()
        .unwrap();
    let url = format!("postgresql://file:siding@{}/variable", node.sql_address());
    wait_until("the node answers", PATIENCE, || {
        Ok(Client::connect(&url, NoTls).is_ok() && node.log().contains("started"))
    })
    .unwrap();
    assert_says(&node.log(), r#""name":"flag""#);

    for (text, complaint) in [
        ("cahce_mb = 1", "\"cahce_mb\" is not an option"),
        ("cache_mb = 'lots'", "not a valid"),
    ] {
        fs::write(&file, text).unwrap();
        assert_says(
            &refusal(fleet.node("wrong").environment("SIDING_CONFIG", &file)),
            complaint,
        );
    }
}

#[test]
fn a_generated_password_is_shown_once_and_goes_on_working() {
    let mut node = fleet()
        .node("depot")
        .environment("SIDING_PASSWORD", "")
        .spawn()
        .unwrap();
    for starts in [1, 2] {
        wait_until("it has started", PATIENCE, || {
            Ok(node.log().matches("started").count() == starts)
        })
        .unwrap();
        let log = node.log();
        let passwords: Vec<_> = log
            .lines()
            .filter_map(|line| line.split_once("not shown again: "))
            .collect();
        assert_eq!(passwords.len(), 1);
        Client::connect(
            &format!(
                "postgresql://siding:{}@{}",
                passwords[0].1,
                node.sql_address()
            ),
            NoTls,
        )
        .unwrap();
        node.respawn().unwrap();
    }
}

#[test]
fn sigterm_ends_every_kind_of_session_and_rolls_back() {
    let mut node = found(&fleet(), "CREATE TABLE t (n int)");
    let [
        mut idle,
        mut writing,
        mut sleeping,
        mut copying,
        mut not_reading,
    ] = [(); 5].map(|()| RawClient::log_in(&node));
    writing.query("BEGIN; INSERT INTO t VALUES (1)");
    writing.answers();
    copying.query("COPY t FROM STDIN");
    copying.send(b'd', b"2\n");
    sleeping.query("SELECT pg_sleep(1000)");
    not_reading.query("SELECT generate_series(1, 1000000000)");
    node.eventually(
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'active'",
        &["4"],
    );
    node.stop().unwrap();
    for client in [&mut idle, &mut writing, &mut sleeping, &mut copying] {
        assert!(client.answers().ends_with("FATAL:57P01 closed"));
    }
    node.restart().unwrap();
    node.expect("TABLE t", &[]);
}

#[test]
fn a_joining_node_is_not_ready_by_any_account_until_its_copy_is_in() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t AS SELECT 1");
    let (link, http) = (link_to(&depot), Port::claim().unwrap());
    link.cut();
    let tablet = fleet
        .node("tablet")
        .join(depot.invite(&["1"]).unwrap())
        .peer(link.address());
    let mut tablet = tablet
        .arguments(["--http-listen", &http.address().to_string()])
        .spawn()
        .unwrap();
    let url = format!("postgresql://{}", tablet.sql_address());
    let is_ready = || {
        Command::new(Postgres::program("pg_isready"))
            .args(["-d", &url])
            .output()
            .unwrap()
            .status
            .code()
    };

    wait_until("it says so", PATIENCE, || {
        Ok(get(http.address(), "/healthz").starts_with("HTTP/1.1 503"))
    })
    .unwrap();
    assert_eq!(is_ready(), Some(1));
    assert_eq!(
        tablet.connect().err().unwrap().code().unwrap().code(),
        "57P03"
    );
    link.heal();
    tablet.wait_until_ready().unwrap();
    tablet.expect("TABLE t", &["1"]);
    assert_eq!(is_ready(), Some(0));
    assert_says(&get(http.address(), "/healthz"), "HTTP/1.1 200");
}
