//! The only depot is restored from a backup, and half of a transaction is with a region that is away.

use siding_fleet::{Fleet, Link, Node};

use crate::support::{
    SCOPED_SCHEMA, Sql, assert_identical, assert_says, enrol, fleet, found, session, siding,
    succeeds,
};

const ROWS: &str = "
    CREATE TABLE visits (region int NOT NULL, defect int REFERENCES defects, note text);
    SELECT siding.set_scope_column('visits', 'region');
    INSERT INTO defects (id, region, note) VALUES (1, 1, 'one'), (2, 2, 'two'), (3, 1, 'three');";

const NOTES: &str = "SELECT note FROM defects WHERE region = 1 ORDER BY id";
const HALF: &str = "SELECT count(*) FROM defects WHERE severity = 9";

fn back_up(depot: &Node) {
    let file = depot.data().with_extension("backup");
    succeeds(siding("backup", depot.data()).arg(file));
}

fn restore(depot: &mut Node) {
    depot.stop().unwrap();
    std::fs::remove_dir_all(depot.data()).unwrap();
    let file = depot.data().with_extension("backup");
    succeeds(siding("restore", depot.data()).arg(file));
    depot.restart().unwrap();
}

fn sync(tablets: &[&(Node, Link)]) {
    for _ in 0..2 {
        for (tablet, _) in tablets {
            tablet.wait_for_sync().unwrap();
        }
    }
}

fn depot_with_rows(fleet: &Fleet) -> Node {
    found(fleet, &format!("{SCOPED_SCHEMA} {ROWS}"))
}

#[test]
fn unrelated_work_flows_and_what_depends_on_the_half_waits_for_the_rest() {
    let fleet = fleet();
    let mut depot = depot_with_rows(&fleet);
    let [tablet, mate, absent] = [("tablet", "1"), ("mate", "1"), ("absent", "2")]
        .map(|(name, region)| enrol(&fleet, name, &depot, &[region]));
    back_up(&depot);
    tablet
        .0
        .run("INSERT INTO defects (id, region, note) VALUES (4, 1, 'before')");
    depot.run(
        "UPDATE defects SET severity = 9 WHERE id IN (1, 2);
         INSERT INTO defects VALUES (5, 1, 'half', 9)",
    );
    sync(&[&tablet, &mate, &absent]);
    absent.1.cut();
    restore(&mut depot);

    let (tablet, mate) = (&tablet.0, &mate.0);
    tablet.run("UPDATE defects SET severity = severity + 1 WHERE id = 1");
    tablet.run("INSERT INTO readings (defect, value) VALUES (5, 0)");
    tablet.run("INSERT INTO visits VALUES (1, 5, 'refers to the half')");
    tablet.run("INSERT INTO visits VALUES (1, 3, 'unrelated')");
    tablet.run("UPDATE defects SET note = 'edited' WHERE id = 3");
    tablet.run(
        "INSERT INTO parts (name) VALUES ('clip');
         INSERT INTO defects (id, region, note) VALUES (6, 1, 'new')",
    );
    depot.eventually(NOTES, &["one", "edited", "before", "new"]);
    mate.eventually(NOTES, &["one", "edited", "before", "half", "new"]);
    mate.run("INSERT INTO readings (defect, value) VALUES (6, 60)");
    tablet.eventually("SELECT value FROM readings ORDER BY value", &["0", "60"]);
    depot.expect("SELECT value FROM readings", &["60"]);
    depot.expect("SELECT note FROM visits", &["unrelated"]);
    depot.expect("SELECT name FROM parts", &["clip"]);
    depot.expect("SELECT count(severity) FROM defects", &["0"]);
    depot.expect("TABLE siding.conflicts", &[]);

    let on_depot = depot.value("SELECT last_error FROM siding.peers WHERE name = 'tablet'");
    let on_tablet = tablet.value("SELECT last_error FROM siding.peers");
    for advice in [on_depot, on_tablet] {
        assert_says(&advice, "in scope 2;");
        assert_says(&advice, "connect a node that has it (absent)");
        assert_says(&advice, "siding.release('tablet')");
    }
    tablet.expect("SELECT siding.reached_depot()", &["f"]);

    absent.1.heal();
    tablet.wait_for_sync().unwrap();
    mate.wait_for_sync().unwrap();
    depot.expect(
        "SELECT id, severity FROM defects WHERE severity > 0 ORDER BY id",
        &["1|10", "2|9", "5|9"],
    );
    assert_identical(
        &[tablet, mate],
        &["TABLE defects", "TABLE readings", "TABLE visits"],
    );
    let fingerprint = "SELECT siding.fingerprint('1')";
    assert_eq!(depot.value(fingerprint), tablet.value(fingerprint));
}

/// Every tablet has the half that is in no scope, so every tablet is held back.
#[test]
fn a_half_in_an_unscoped_table_holds_back_no_other_regions_work() {
    let fleet = fleet();
    let mut depot = depot_with_rows(&fleet);
    let [tablet, absent] = [("tablet", "1"), ("absent", "2")]
        .map(|(name, region)| enrol(&fleet, name, &depot, &[region]));
    back_up(&depot);
    absent
        .0
        .run("INSERT INTO parts (name) VALUES ('half'); UPDATE defects SET severity = 9");
    sync(&[&absent, &tablet]);
    absent.1.cut();
    restore(&mut depot);

    tablet
        .0
        .run("UPDATE defects SET note = 'edited' WHERE id = 3");
    tablet.0.run("INSERT INTO parts (name) VALUES ('clip')");
    depot.eventually("SELECT name FROM parts", &["clip"]);
    depot.expect(NOTES, &["one", "edited"]);
    depot.expect(HALF, &["0"]);
}

#[test]
fn a_tablet_and_a_table_that_the_backup_lacks_come_back_while_the_half_is_held() {
    let fleet = fleet();
    let mut depot = depot_with_rows(&fleet);
    back_up(&depot);
    let [tablet, absent] = [("tablet", "1"), ("absent", "2")]
        .map(|(name, region)| enrol(&fleet, name, &depot, &[region]));
    depot.run("CREATE TABLE later (region int NOT NULL)");
    depot.run("SELECT siding.set_scope_column('later', 'region')");
    depot.run("UPDATE defects SET severity = 9");
    sync(&[&tablet, &absent]);
    absent.1.cut();
    restore(&mut depot);

    tablet.0.run("INSERT INTO later VALUES (1)");
    depot.eventually(
        "SELECT count(*) FROM pg_class WHERE relname = 'later'",
        &["1"],
    );
    depot.eventually("TABLE later", &["1"]);
    depot.expect(HALF, &["0"]);
}

/// Now and then a commit also notes which values of a sequence have been used, always in one row.
#[test]
fn transactions_are_not_related_by_taking_values_from_one_sequence() {
    let fleet = fleet();
    let mut depot = depot_with_rows(&fleet);
    let [tablet, absent] = [("tablet", "1"), ("absent", "2")]
        .map(|(name, region)| enrol(&fleet, name, &depot, &[region]));
    back_up(&depot);
    depot.run("INSERT INTO defects VALUES (5, 1, 'half', 9), (6, 2, 'half', 9)");
    sync(&[&tablet, &absent]);
    absent.1.cut();
    restore(&mut depot);

    tablet.0.run("INSERT INTO readings (defect) VALUES (5)");
    tablet
        .0
        .run("INSERT INTO readings (defect) SELECT 1 FROM generate_series(1, 3000)");
    depot.eventually("SELECT count(*) FROM readings", &["3000"]);

    absent.1.heal();
    tablet.0.wait_for_sync().unwrap();
    depot.expect("SELECT count(*) FROM readings", &["3001"]);
    let fingerprint = "SELECT siding.fingerprint('1')";
    assert_eq!(depot.value(fingerprint), tablet.0.value(fingerprint));
}

/// A merge takes no row lock, so nothing is left in the row of the value that the lock showed.
#[test]
fn a_transaction_waits_for_what_it_read_under_a_lock_although_a_merge_has_replaced_that() {
    let fleet = fleet();
    let mut depot = depot_with_rows(&fleet);
    let [tablet, absent] = [("tablet", "1"), ("absent", "2")]
        .map(|(name, region)| enrol(&fleet, name, &depot, &[region]));
    back_up(&depot);
    depot.run("UPDATE defects SET severity = 9");
    sync(&[&tablet, &absent]);
    absent.1.cut();
    restore(&mut depot);

    let (tablet, client) = (&tablet.0, session(&tablet.0));
    client.run("BEGIN");
    client.expect(
        "SELECT severity FROM defects WHERE id = 1 FOR UPDATE",
        &["9"],
    );
    depot.run("UPDATE defects SET severity = 1 WHERE id = 1");
    tablet.eventually("SELECT severity FROM defects WHERE id = 1", &["1"]);
    client.run("UPDATE defects SET severity = 9 + 1 WHERE id = 1; COMMIT");

    tablet.run("INSERT INTO visits VALUES (1, 3, 'later')");
    depot.eventually("SELECT note FROM visits", &["later"]);
    depot.expect("SELECT severity FROM defects WHERE id = 1", &["1"]);
}
