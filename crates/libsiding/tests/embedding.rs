//! Programs in C that have a node inside them.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use siding_fleet::{Fleet, Link, Node, Profile, wait_until};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);
const DONE: &str = "host: done, with a heap of ";

fn compile(source: &str, folder: &Path, more: &[&str]) -> PathBuf {
    let (program, test) = (folder.join("program"), std::env::current_exe().unwrap());
    let libraries = test.parent().unwrap().display();
    let compiler = Command::new("cc")
        .args([source, "-Wall", "-Werror", "-Iinclude", "-lsiding"])
        // As an RPATH, which counts before the folders that cargo names, where an older build may lie.
        .args([
            format!("-L{libraries}"),
            format!("-Wl,--disable-new-dtags,-rpath,{libraries}"),
        ])
        .args(more)
        .arg("-o")
        .arg(&program)
        .status();
    assert!(compiler.unwrap().success());
    program
}

/// A fleet whose nodes all run inside `host.c`, and its depot.
fn hosts() -> (TempDir, Fleet, Node) {
    let folder = tempfile::tempdir().unwrap();
    let fleet = Fleet::temporary(compile("tests/host.c", folder.path(), &[])).unwrap();
    let depot = fleet.node("depot").start().unwrap();
    run(&depot, "CREATE TABLE notes (id int PRIMARY KEY, text text)");
    (folder, fleet, depot)
}

fn enrol(fleet: &Fleet, depot: &Node) -> (Node, Link) {
    let link = Link::start(depot.sync_address(), Profile::PERFECT, 1).unwrap();
    // Blocks in a thread's cache would count as allocated.
    let tablet = fleet
        .node("tablet")
        .environment("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")
        .join(depot.invite(&["1"]).unwrap());
    (
        tablet.peer(link.address()).status_page().start().unwrap(),
        link,
    )
}

fn run(node: &Node, sql: &str) {
    node.connect().unwrap().batch_execute(sql).unwrap();
}

fn value(node: &Node, sql: &str) -> String {
    let row = node
        .connect()
        .unwrap()
        .query_one(&format!("SELECT ({sql})::text"), &[]);
    row.unwrap().get(0)
}

/// Waits until the host has acted on the signal, and returns the bytes that it then had allocated.
fn signal(node: &Node, signal: Signal) -> usize {
    let done = || node.log().matches(DONE).count();
    wait_until("the host has opened its node", PATIENCE, || Ok(done() > 0)).unwrap();
    let (before, id) = (done(), node.process_id().unwrap());
    kill_process(Pid::from_raw(id as i32).unwrap(), signal).unwrap();
    wait_until("the host has acted", PATIENCE, || Ok(done() > before)).unwrap();
    let log = node.log();
    log.rsplit(DONE)
        .next()
        .unwrap()
        .lines()
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

/// How many threads and descriptors the host has, but for RocksDB's idle threads, and how many of those.
fn holdings(node: &Node) -> ([usize; 2], usize) {
    let list =
        |part| std::fs::read_dir(format!("/proc/{}/{part}", node.process_id().unwrap())).unwrap();
    let names = list("task").flat_map(|task| std::fs::read_to_string(task?.path().join("comm")));
    let (idle, own): (Vec<_>, _) = names.partition(|name| name.starts_with("rocksdb:"));
    ([own.len(), list("fd").count()], idle.len())
}

fn open_and_close(times: usize) {
    let (_program, fleet, depot) = hosts();
    let (mut tablet, _link) = enrol(&fleet, &depot);
    let mut early = None;
    for round in 0..times {
        // A client in mid-transaction, a caller of the status page and a peer are all there when it closes.
        let mut client = tablet.connect().unwrap();
        client
            .batch_execute(&format!("INSERT INTO notes VALUES ({round})"))
            .unwrap();
        client.batch_execute("BEGIN; DELETE FROM notes").unwrap();
        let _caller = std::net::TcpStream::connect(tablet.status_address().unwrap()).unwrap();
        tablet.wait_for_sync().unwrap();
        let heap = signal(&tablet, Signal::HUP);
        assert!(client.batch_execute("COMMIT").is_err() && tablet.connect().is_err());
        if round >= 10 {
            let (early_heap, (most, idle)) = *early.get_or_insert((heap, holdings(&tablet)));
            assert!(
                heap < early_heap + (64 << 10),
                "{early_heap} bytes had become {heap} by round {round}"
            );
            // A thread may still be on its way out.
            let has_no_more = || {
                let now = holdings(&tablet);
                Ok(now.0[0] <= most[0] && now.0[1] <= most[1] && now.1 <= idle)
            };
            wait_until(
                "it has no more threads or descriptors",
                PATIENCE,
                has_no_more,
            )
            .unwrap();
        }
        if round + 1 == times {
            println!(
                "closed: {early:?} at first, {:?} at last",
                (heap, holdings(&tablet))
            );
        }
        signal(&tablet, Signal::HUP);
        tablet.wait_until_ready().unwrap();
    }
    assert_eq!(
        value(&depot, "SELECT count(*) FROM notes"),
        times.to_string()
    );
    tablet.stop().unwrap();
}

#[test]
fn opening_and_closing_leaves_nothing_behind() {
    open_and_close(60);
}

#[test]
#[ignore = "takes minutes"]
fn opening_and_closing_a_thousand_times_leaves_nothing_behind() {
    open_and_close(1000);
}

#[test]
fn a_suspended_node_serves_sql_and_no_peer() {
    let (_program, fleet, depot) = hosts();
    let (mut tablet, _link) = enrol(&fleet, &depot);
    signal(&tablet, Signal::USR1);
    let is_alone = || Ok(value(&depot, "SELECT count(*) FROM siding.peers WHERE connected") == "0");
    wait_until("the tablet has left", PATIENCE, is_alone).unwrap();
    run(&tablet, "INSERT INTO notes VALUES (1)");
    assert_eq!(value(&tablet, "siding.wait_for_sync('1 s')"), "false");
    assert_eq!(value(&depot, "SELECT count(*) FROM notes"), "0");

    signal(&tablet, Signal::USR2);
    tablet.wait_for_sync().unwrap();
    assert_eq!(value(&depot, "SELECT count(*) FROM notes"), "1");

    // An application that is killed in the background does not come back suspended.
    signal(&tablet, Signal::USR1);
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
}

#[test]
fn a_host_that_is_killed_in_mid_sync_loses_nothing() {
    let (_program, fleet, depot) = hosts();
    let (mut tablet, link) = enrol(&fleet, &depot);
    link.cut();
    for (node, sign) in [(&tablet, 1), (&depot, -1)] {
        run(
            node,
            &format!(
                "INSERT INTO notes SELECT {sign} * n, md5(random()::text) FROM generate_series(1, 30000) n"
            ),
        );
    }
    // Each side has 500 kB of noise to send, which takes this link a quarter of a minute.
    link.set_profile(Profile::PATCHY);
    for _ in 0..3 {
        link.reset_traffic();
        link.heal();
        wait_until("rows are crossing", PATIENCE, || Ok(link.bytes() > 100_000)).unwrap();
        tablet.restart().unwrap();
    }
    link.set_profile(Profile::PERFECT);
    tablet.wait_for_sync().unwrap();
    let all = "SELECT count(*) || ' ' || md5(string_agg(text, '' ORDER BY id)) FROM notes";
    assert!(value(&tablet, all).starts_with("60000 "));
    assert_eq!(value(&tablet, all), value(&depot, all));
}

#[test]
fn a_failure_to_open_names_its_cause() {
    let (_program, fleet, depot) = hosts();
    for (arguments, cause) in [
        (
            &["--cache_mb", "lots"][..],
            "invalid value 'lots' for '--cache-mb",
        ),
        (
            &["--help", "me"],
            "options[10] is not the name of an option",
        ),
        (&["--strict", "perhaps"], "invalid value 'perhaps'"),
        (&["--peer"], "the last option has no value"),
        (&[], "in use"),
    ] {
        let node = fleet.node("other").data(depot.data()).arguments(arguments);
        let mut node = node.spawn().unwrap();
        assert_eq!(node.wait_for_exit().unwrap().code(), Some(1));
        let log = node.log();
        assert!(
            log.rsplit("host: ").next().unwrap().contains(cause),
            "{log}"
        );
    }
}

#[test]
fn the_example_keeps_its_notes_in_a_private_folder() {
    let folder = tempfile::tempdir().unwrap();
    let program = compile(
        "examples/notes.c",
        folder.path(),
        &["-I/usr/include/postgresql", "-lpq"],
    );
    let data = folder.path().join("Zoë's \"notes\"");
    std::fs::create_dir(&data).unwrap();
    std::fs::set_permissions(&data, PermissionsExt::from_mode(0o777)).unwrap();
    for count in ["1\n", "2\n"] {
        let mut example = Command::new(&program);
        // The application's environment is not the node's.
        let output = example
            .arg(&data)
            .arg("a note")
            .env("SIDING_CACHE_MB", "none")
            .output()
            .unwrap();
        assert!(
            output.status.success() && output.stdout == count.as_bytes(),
            "{output:?}"
        );
    }
    assert_eq!(data.metadata().unwrap().mode() & 0o777, 0o700);
}
