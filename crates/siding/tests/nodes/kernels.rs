//! The binary on kernels other than the one that the tests run on.

use std::process::Command;

use crate::support::*;

/// Before Linux 6.4, `prctl(PR_GET_AUXV)` fails. The fall-back allocates, which once deadlocked the
/// allocator's own start-up.
#[test]
fn the_binary_starts_where_prctl_is_refused() {
    let mut command = Command::new("timeout");
    command.arg(PATIENCE.as_secs().to_string());
    command.args(["strace", "-o", "/dev/null"]);
    command.args(["-e", "inject=prctl:error=EINVAL", BINARY, "--version"]);
    assert_says(&succeeds(&mut command), env!("CARGO_PKG_VERSION"));
}

#[cfg(target_arch = "x86_64")]
mod debian_12 {
    use std::path::Path;

    use postgres::SimpleQueryMessage;
    use siding_fleet::VirtualMachine;

    use crate::support::*;

    const SYNC: &str = "SELECT siding.wait_for_sync(interval '10 minutes')";

    impl Sql for VirtualMachine {
        fn send(&self, sql: &str) -> Result<Vec<SimpleQueryMessage>, postgres::Error> {
            self.connect()?.simple_query(sql)
        }
    }

    fn insert(rows: usize, note: &str) -> String {
        format!(
            "INSERT INTO defects (region, note, severity)
             SELECT n % 3, '{note}', n FROM generate_series(1, {rows}) AS n"
        )
    }

    #[test]
    fn a_node_joins_commits_survives_a_power_cut_and_syncs() {
        let fleet = fleet();
        let depot = found(&fleet, SCOPED_SCHEMA);
        depot.run(&insert(20_000, "before the join"));
        let link = link_to(&depot);
        let tools = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/virtual-machine");
        let invite = depot.invite(&[]).unwrap();
        let mut guest =
            VirtualMachine::build(&fleet, &tools, "guest", &invite, link.address()).unwrap();
        guest.boot().unwrap();
        assert_says(&guest.console(), "Linux 6.1.");
        guest.expect("SELECT count(*) FROM defects", &["20000"]);

        // No peer has these two commits, so after the cut they can only come from the guest's disk.
        link.cut();
        guest.run(&insert(20_000, "large"));
        guest.run(&insert(1, "small"));
        guest.cut_power();
        depot.run("UPDATE defects SET note = 'meanwhile' WHERE severity <= 100");
        guest.boot().unwrap();
        guest.expect("SELECT count(*) FROM defects", &["40001"]);

        link.heal();
        guest.expect(SYNC, &["t"]);
        // The guest answers calls too.
        let invite = guest.value("SELECT siding.create_invite()");
        let caller = fleet.node("caller").join(invite).peer(guest.sync_address());
        let caller = caller.start().unwrap();
        caller.wait_for_sync().unwrap();
        guest.expect(SYNC, &["t"]);

        let nodes: [&dyn Sql; 3] = [&depot, &guest, &caller];
        for node in nodes {
            node.expect(
                "SELECT note, count(*) FROM defects GROUP BY note ORDER BY note",
                &[
                    "before the join|19900",
                    "large|20000",
                    "meanwhile|100",
                    "small|1",
                ],
            );
            node.expect("SELECT * FROM siding.check()", &[]);
            let fingerprint = "SELECT siding.fingerprint()";
            assert_eq!(node.value(fingerprint), depot.value(fingerprint));
        }
    }
}
