//! `siding fleet` and `siding link`, used as the README says.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use postgres::{Client, NoTls};
use rustix::process::{Pid, Signal};

use crate::support::BINARY;

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Connects to each node, by the lines that the command prints.
fn start(folder: &Path, options: &str) -> (Running, Vec<Client>) {
    let mut command = Command::new(BINARY);
    command
        .arg("fleet")
        .args(options.split(' '))
        .arg("--dir")
        .arg(folder);
    let mut running = Running(command.stdout(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(running.0.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);
    let text = lines
        .take_while(|line| !line.contains("is ready"))
        .collect::<Vec<_>>()
        .join(" ");
    let urls = text
        .split(' ')
        .filter(|word| word.starts_with("postgresql://"));
    (
        running,
        urls.map(|url| Client::connect(url, NoTls).unwrap())
            .collect(),
    )
}

fn is_in_sync(client: &mut Client, seconds: f64) -> bool {
    client
        .query_one(
            "SELECT siding.wait_for_sync($1 * interval '1 second')",
            &[&seconds],
        )
        .unwrap()
        .get(0)
}

#[test]
fn a_change_crosses_a_cut_and_healed_link_and_survives_a_restart_of_the_fleet() {
    const OPTIONS: &str = "--depots 2 --tablets 2 --link yard";
    let folder = tempfile::tempdir().unwrap();
    let link = |node, action| {
        Command::new(BINARY)
            .args(["link", node, action, "--dir"])
            .arg(folder.path())
            .output()
            .unwrap()
            .status
            .success()
    };
    let count = |client: &mut Client| {
        client
            .query_one("SELECT count(*) FROM t", &[])
            .unwrap()
            .get::<_, i64>(0)
    };
    let (mut running, mut clients) = start(folder.path(), OPTIONS);
    assert_eq!(clients.len(), 4);
    clients[0].batch_execute("CREATE TABLE t (n int)").unwrap();
    assert!(clients.iter_mut().all(|client| is_in_sync(client, 120.0)));

    assert!(link("tablet-2", "cut") && !link("tablet-3", "cut") && !link("tablet-2", "mend"));
    clients[3]
        .batch_execute("INSERT INTO t VALUES (1)")
        .unwrap();
    assert!(!is_in_sync(&mut clients[3], 0.5));
    assert_eq!(count(&mut clients[1]), 0);
    assert!(link("tablet-2", "heal"));
    assert!(
        [3, 1, 2]
            .into_iter()
            .all(|node| is_in_sync(&mut clients[node], 120.0))
    );

    rustix::process::kill_process(Pid::from_child(&running.0), Signal::TERM).unwrap();
    assert!(running.0.wait().unwrap().success());
    let (_running, mut clients) = start(folder.path(), OPTIONS);
    assert_eq!(clients.iter_mut().map(count).collect::<Vec<_>>(), [1; 4]);
}

#[test]
fn a_visitor_of_a_regional_fleet_reaches_its_mate() {
    let folder = tempfile::tempdir().unwrap();
    // The last tablet has the first one's scope, and calls the one regional depot that lacks it.
    let (_running, mut clients) =
        start(folder.path(), "--regional-depots 3 --scopes 4 --tablets 5");
    let schema =
        "CREATE TABLE t (region int NOT NULL); SELECT siding.set_scope_column('t', 'region')";
    clients[0].batch_execute(schema).unwrap();
    assert!(clients.iter_mut().all(|client| is_in_sync(client, 120.0)));

    clients[8]
        .batch_execute("INSERT INTO t VALUES (1)")
        .unwrap();
    for node in [8, 1, 3, 4] {
        assert!(is_in_sync(&mut clients[node], 120.0));
    }
    let has_row = |client: &mut Client| !client.query("SELECT FROM t", &[]).unwrap().is_empty();
    assert_eq!(
        [2, 4].map(|node| has_row(&mut clients[node])),
        [false, true]
    );
}
