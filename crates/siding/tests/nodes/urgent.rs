//! Urgent transactions pass backlogs that would take minutes. `sync`'s tests have the finer points of what they wait for.

use std::time::Duration;

use siding_fleet::{Fleet, Link, Node, Profile};

use crate::support::*;

const SLOW: Profile = Profile {
    bits_per_second: Some(100_000),
    round_trip: Duration::from_millis(200),
    ..Profile::PERFECT
};

const RULES: &str = "
    CREATE EXTENSION pgcrypto;
    CREATE FUNCTION noise(kilobytes int) RETURNS bytea LANGUAGE sql AS
        $$ SELECT string_agg(gen_random_bytes(1024), '') FROM generate_series(1, kilobytes) $$;
    CREATE TABLE photos (id int PRIMARY KEY, jpeg bytea);
    SELECT siding.set_attachment('photos', 'jpeg');
    SELECT siding.set_priority('defects', 'urgent', 'severity >= 4');
    INSERT INTO defects (id, region, note, severity) SELECT n, 1, 'old', 1 FROM generate_series(1, 3) n;";

const BACKLOG: &str = "SELECT count(*) FROM parts";
const GRAVE: &str = "SELECT note FROM defects WHERE severity >= 4 ORDER BY note";
const EVERYTHING: [&str; 3] = [
    "SELECT * FROM defects ORDER BY id",
    "SELECT * FROM readings ORDER BY id",
    BACKLOG,
];

fn depot(fleet: &Fleet) -> Node {
    found(fleet, &format!("{SCOPED_SCHEMA} {RULES}"))
}

/// One transaction of 3 MB, which takes four minutes of a slow link.
fn write_backlog(node: &Node) {
    node.run("INSERT INTO parts (name) SELECT encode(gen_random_bytes(500), 'base64') FROM generate_series(1, 6000)");
}

fn finish(depot: &Node, others: &[(&Node, &Link)]) {
    others
        .iter()
        .for_each(|it| it.1.set_profile(Profile::PERFECT));
    for (node, _) in others.iter().chain(others) {
        node.wait_for_sync().unwrap();
    }
    for (node, _) in others {
        assert_identical(&[depot, node], &EVERYTHING);
        node.expect("SELECT * FROM siding.conflicts", &[]);
        assert_sound(node);
    }
}

#[test]
fn an_urgent_transaction_goes_up_across_and_down_ahead_of_every_backlog() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (mut far, backbone) = enrol(&fleet, "far", &depot, &[]);
    let (mut tablet, uplink) = enrol(&fleet, "tablet", &depot, &["1"]);
    let (mut mate, downlink) = enrol(&fleet, "mate", &far, &["1"]);
    // A node takes nothing from an author whose enrolment it has not heard of.
    tablet.eventually("SELECT count(*) FROM siding.nodes", &["4"]);
    for link in [&uplink, &backbone, &downlink] {
        link.set_profile(SLOW);
        link.cut();
    }
    for node in [&tablet, &depot, &far] {
        write_backlog(node);
    }
    tablet.run("INSERT INTO defects (id, region, note, severity) VALUES (10, 1, 'parent', 1)");
    tablet.run("UPDATE defects SET note = 'routine' WHERE id < 3");
    tablet.run("UPDATE defects SET note = 'broken', severity = 4 WHERE id = 1; INSERT INTO readings VALUES (1, 10, 7)");
    // The old connections would flood the links at the rate that those had.
    for (node, link) in [
        (&mut far, &backbone),
        (&mut mate, &downlink),
        (&mut tablet, &uplink),
    ] {
        node.restart().unwrap();
        link.heal();
    }

    mate.eventually(GRAVE, &["broken"]);
    mate.expect(
        "SELECT id, note, (SELECT value FROM readings WHERE defect = defects.id) FROM defects ORDER BY id",
        &["1|broken|", "2|old|", "3|old|", "10|parent|7"],
    );
    mate.run("SET LOCAL siding.priority = 'urgent'; UPDATE defects SET note = 'seen', severity = 3 WHERE id = 1");
    tablet.eventually("SELECT note FROM defects WHERE id = 1", &["seen"]);
    mate.expect(BACKLOG, &["0"]);
    tablet.expect(BACKLOG, &["6000"]);

    let others = [(&tablet, &uplink), (&far, &backbone), (&mate, &downlink)];
    finish(&depot, &others);
    depot.expect("SELECT * FROM siding.lost_updates", &[]);
}

#[test]
fn it_brings_what_it_read_and_loses_only_what_it_would_have_lost() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.set_profile(SLOW);
    link.cut();
    depot.run("UPDATE defects SET note = 'unseen' WHERE id = 3");
    write_backlog(&tablet);
    tablet
        .run("UPDATE defects SET severity = 2 WHERE id = 1; INSERT INTO readings VALUES (1, 1, 1)");
    tablet.run("UPDATE defects SET severity = severity + 2, note = 'grown' WHERE id = 1");
    tablet.run("UPDATE defects SET severity = 5, note = 'rival' WHERE id = 3");
    tablet.restart().unwrap();
    link.heal();
    depot.eventually(GRAVE, &["grown", "rival"]);
    depot.expect("SELECT value FROM readings", &["1"]);
    depot.expect(BACKLOG, &["0"]);
    let lost = "SELECT row_data->>'note' FROM siding.lost_updates";
    depot.expect(lost, &["unseen"]);
    finish(&depot, &[(&tablet, &link)]);
    depot.expect(lost, &["unseen"]);
}

#[test]
fn its_attachment_goes_before_the_others() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.set_profile(Profile::AWFUL);
    tablet.run("INSERT INTO photos SELECT n, noise(200) FROM generate_series(1, 100) n");
    let local = "FROM photos JOIN siding.attachments ON row_id = _row_id WHERE is_local";
    depot.eventually(&format!("SELECT count(*) > 0 {local}"), &["t"]);
    tablet.run("SET LOCAL siding.priority = 'urgent'; INSERT INTO photos VALUES (0, noise(200))");
    depot.eventually(&format!("SELECT id {local} AND id = 0"), &["0"]);
    let count = depot.number(&format!("SELECT count(*) {local}"));
    assert!(count < 20, "{count}");
}

#[test]
fn a_tablet_that_marks_everything_urgent_has_it_all_delivered() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let (mate, mates_link) = enrol(&fleet, "mate", &depot, &["1"]);
    let writer = session(&tablet);
    writer.run("SET siding.priority = 'urgent'");
    for round in 0..600 {
        match round {
            100 => link.cut(),
            500 => link.heal(),
            _ => {}
        }
        writer.run(
            "INSERT INTO parts (name) SELECT md5(random()::text) FROM generate_series(1, 50);
                    UPDATE defects SET severity = severity + 1 WHERE id = 2",
        );
    }
    finish(&depot, &[(&tablet, &link), (&mate, &mates_link)]);
    mate.expect(BACKLOG, &["30000"]);
    depot.expect("SELECT * FROM siding.lost_updates", &[]);
}
