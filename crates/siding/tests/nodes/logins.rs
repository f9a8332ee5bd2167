//! Who gets in at the SQL port: passwords, TLS and the limits on connections.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use postgres::{Client, NoTls};
use siding_fleet::{Node, Postgres, wait_until};

use crate::raw_client::RawClient;
use crate::support::{PATIENCE, Sql, fleet, session};

/// psql's output, or its error.
fn psql(node: &Node, options: &str) -> String {
    let url = format!("{}?{options}", node.url());
    let output = Command::new(Postgres::program("psql"))
        .args(["-XAtc", "SELECT 'in'", &url])
        .output()
        .unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn refusal(url: &str) -> Option<String> {
    Client::connect(url, NoTls)
        .err()
        .map(|error| error.code().unwrap().code().to_owned())
}

#[test]
fn a_wrong_password_and_an_unknown_login_are_refused_alike() {
    let node = fleet().node("depot").start().unwrap();
    let address = node.sql_address();
    assert_eq!(
        refusal(&format!("postgresql://siding:wrong@{address}/siding")).unwrap(),
        "28P01"
    );
    assert_eq!(
        refusal(&format!("postgresql://nobody:siding@{address}/siding")).unwrap(),
        "28P01"
    );
    assert_eq!(
        refusal(&format!("postgresql://siding:siding@{address}/other")).unwrap(),
        "3D000"
    );
    assert!(!node.log().contains("wrong"));
}

#[test]
fn the_generated_certificate_verifies_and_binds_the_login() {
    let node = fleet().node("depot").start().unwrap();
    let certificate = node.data().join("server.crt");
    let strictest = format!(
        "sslmode=verify-full&channel_binding=require&sslrootcert={}",
        certificate.display()
    );
    assert_eq!(psql(&node, &strictest), "in\n");
    assert_eq!(
        psql(&node, "sslmode=require&channel_binding=disable"),
        "in\n"
    );
    assert_eq!(psql(&node, "sslmode=disable"), "in\n");
}

#[test]
fn tls_can_be_given_required_or_turned_off() {
    let fleet = fleet();
    let source = fleet.node("source").start().unwrap();
    let [certificate, key] = ["server.crt", "server.key"].map(|name| source.data().join(name));
    let given = fleet
        .node("given")
        .environment("SIDING_TLS_CERTIFICATE", &certificate)
        .environment("SIDING_TLS_KEY", key);
    let given = given.arguments(["--tls", "required"]).spawn().unwrap();
    let verified = format!("sslmode=verify-ca&sslrootcert={}", certificate.display());
    wait_until("psql gets in", PATIENCE, || {
        Ok(psql(&given, &verified) == "in\n")
    })
    .unwrap();
    assert_eq!(refusal(&given.url()).unwrap(), "28000");

    let off = fleet
        .node("off")
        .arguments(["--tls", "off"])
        .start()
        .unwrap();
    assert!(psql(&off, "sslmode=require").contains("does not support SSL"));
}

#[test]
fn silent_strangers_do_not_keep_clients_out_and_clients_are_limited() {
    let node = fleet()
        .node("depot")
        .arguments(["--max-connections", "3"])
        .start()
        .unwrap();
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
    wait_until("there is room again", PATIENCE, || {
        Ok(refusal(&node.url()).is_none())
    })
    .unwrap();
}

#[test]
fn logging_in_and_each_message_have_limits() {
    let node = fleet()
        .node("depot")
        .arguments(["--login-timeout-ms", "2000", "--max-message-mb", "1"])
        .start()
        .unwrap();
    let mut client = RawClient::log_in(&node);
    assert_eq!(RawClient::connect(&node).answers(), "FATAL:57014 closed");
    client.query("SELECT 1");
    assert_eq!(client.answers(), "T D:1 C Z:I");
    client.send_bytes(b"Q\0\x10\0\x01");
    assert_eq!(client.answers(), "ERROR:54000 Z:I");
    client.send_bytes(&vec![b' '; (1 << 20) - 3]);
    client.query("SELECT 1");
    assert_eq!(client.answers(), "T D:1 C Z:I");
}

/// Every file and folder below `path`.
fn contents(path: &Path) -> Vec<PathBuf> {
    let entries = path
        .read_dir()
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path());
    entries
        .flat_map(|entry| contents(&entry).into_iter().chain([entry]))
        .collect()
}

#[test]
fn secrets_are_for_the_owner_alone_and_reach_neither_the_log_nor_other_logins() {
    const SECRET: &str = "correct-horse";
    let fleet = fleet();
    let open_to_all = fleet.folder().join("open");
    std::fs::create_dir(&open_to_all).unwrap();
    let depot = fleet
        .node("depot")
        .arguments(["--log", "trace"])
        .start()
        .unwrap();
    let invite = depot.invite(&[]).unwrap();
    let node = fleet
        .node("other")
        .data(&open_to_all)
        .join(&invite)
        .peer(depot.sync_address());
    let node = node.arguments(["--log", "trace"]).start().unwrap();

    let administrator = session(&node);
    administrator.run("CREATE USER reader PASSWORD 'reader'");
    administrator.fails(
        &format!("CREATE USER boss PASSWORD '{SECRET}' nonsense"),
        "42601",
    );
    administrator.run(&format!("CREATE USER boss SUPERUSER PASSWORD '{SECRET}'"));
    let address = node.sql_address();
    assert_eq!(
        refusal(&format!("postgresql://boss:{SECRET}@{address}/siding")),
        None
    );

    let mut reader = Client::connect(
        &format!("postgresql://reader:reader@{address}/siding"),
        NoTls,
    )
    .unwrap();
    for relation in [
        "pg_stat_activity",
        "pg_authid",
        "pg_shadow",
        "pg_roles",
        "pg_user",
        "pg_settings",
    ] {
        let seen = format!(
            "{:?}",
            reader
                .query(
                    &format!("SELECT string_agg(r::text, '') FROM {relation} r"),
                    &[]
                )
                .map(|rows| rows[0].get::<_, String>(0))
        );
        assert!(
            !seen.contains(SECRET) && !seen.contains("SCRAM-SHA-256$"),
            "{relation}: {seen}"
        );
    }
    let kill = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'siding'";
    assert_eq!(
        reader
            .batch_execute(kill)
            .unwrap_err()
            .code()
            .unwrap()
            .code(),
        "42501"
    );

    for log in [depot.log(), node.log()] {
        assert!(
            !log.contains(SECRET) && !log.contains(&invite[..32]) && !log.contains("PRIVATE KEY")
        );
    }
    for path in contents(&open_to_all) {
        assert_eq!(
            path.metadata().map_or(0, |file| file.mode() & 0o077),
            0,
            "{}",
            path.display()
        );
        let bytes = std::fs::read(&path).unwrap_or_default();
        assert!(
            !bytes
                .windows(SECRET.len())
                .any(|part| part == SECRET.as_bytes()),
            "{}",
            path.display()
        );
    }
}
