//! Who gets in at the SQL port: passwords, TLS and the limits on connections.

use std::process::Command;

use postgres::{Client, NoTls};
use siding_fleet::{Node, Postgres, wait_until};

use crate::raw_client::RawClient;
use crate::support::{PATIENCE, Sql, fleet, session};

/// psql's output, or its error.
fn psql(node: &Node, options: &str) -> String {
    let url = format!("{}?{options}", node.url());
    let output = Command::new(Postgres::program("psql")).args(["-XAtc", "SELECT 'in'", &url]).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn refusal(url: &str) -> Option<String> {
    Client::connect(url, NoTls).err().map(|error| error.code().unwrap().code().to_owned())
}

#[test]
fn a_wrong_password_and_an_unknown_login_are_refused_alike() {
    let node = fleet().node("depot").start().unwrap();
    let address = node.sql_address();
    assert_eq!(refusal(&format!("postgresql://siding:wrong@{address}/siding")).unwrap(), "28P01");
    assert_eq!(refusal(&format!("postgresql://nobody:siding@{address}/siding")).unwrap(), "28P01");
    assert_eq!(refusal(&format!("postgresql://siding:siding@{address}/other")).unwrap(), "3D000");
    assert!(!node.log().contains("wrong"));
}

#[test]
fn the_generated_certificate_verifies_and_binds_the_login() {
    let node = fleet().node("depot").start().unwrap();
    let certificate = node.data().join("server.crt");
    let strictest = format!("sslmode=verify-full&channel_binding=require&sslrootcert={}", certificate.display());
    assert_eq!(psql(&node, &strictest), "in\n");
    assert_eq!(psql(&node, "sslmode=require&channel_binding=disable"), "in\n");
    assert_eq!(psql(&node, "sslmode=disable"), "in\n");
}

#[test]
fn tls_can_be_given_required_or_turned_off() {
    let fleet = fleet();
    let source = fleet.node("source").start().unwrap();
    let [certificate, key] = ["server.crt", "server.key"].map(|name| source.data().join(name));
    let given =
        fleet.node("given").environment("SIDING_TLS_CERTIFICATE", &certificate).environment("SIDING_TLS_KEY", key);
    let given = given.arguments(["--tls", "required"]).spawn().unwrap();
    let verified = format!("sslmode=verify-ca&sslrootcert={}", certificate.display());
    wait_until("psql gets in", PATIENCE, || Ok(psql(&given, &verified) == "in\n")).unwrap();
    assert_eq!(refusal(&given.url()).unwrap(), "28000");

    let off = fleet.node("off").arguments(["--tls", "off"]).start().unwrap();
    assert!(psql(&off, "sslmode=require").contains("does not support SSL"));
}

#[test]
fn silent_strangers_do_not_keep_clients_out_and_clients_are_limited() {
    let node = fleet().node("depot").arguments(["--max-connections", "3"]).start().unwrap();
    let mut strangers: Vec<_> = (0..20).map(|_| RawClient::connect(&node)).collect();
    assert_eq!(strangers[0].answers(), "closed");
    let first = session(&node);
    first.eventually("SELECT count(*) FROM pg_stat_activity", &["1"]);
    let mut others = Vec::new();
    wait_until("three are in", PATIENCE, || {
        others.extend(node.connect());
        Ok(others.len() == 2)
    })
    .unwrap();
    assert_eq!(refusal(&node.url()).unwrap(), "53300");
    drop(others);
    wait_until("there is room again", PATIENCE, || Ok(refusal(&node.url()).is_none())).unwrap();
}

#[test]
fn logging_in_and_each_message_have_limits() {
    let node =
        fleet().node("depot").arguments(["--login-timeout-ms", "2000", "--max-message-mb", "1"]).start().unwrap();
    let mut client = RawClient::log_in(&node);
    assert_eq!(RawClient::connect(&node).answers(), "FATAL:57014 closed");
    client.query("SELECT 1");
    assert_eq!(client.answers(), "T D:1 C Z:I");
    client.send_bytes(b"Q\0\x10\0\x01");
    assert_eq!(client.answers(), "FATAL:08P01 closed");
}
