//! Large values on one node, as ordinary values and as attachments.
//!
//! To show that a statement does not touch a value, these tests take the values' files away first.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use siding_fleet::{Fleet, Node};

use crate::support::*;

const PHOTOS: &str = "
    CREATE EXTENSION pgcrypto;
    CREATE FUNCTION noise(kilobytes int) RETURNS bytea LANGUAGE sql AS
        $$ SELECT string_agg(gen_random_bytes(1000), '') FROM generate_series(1, kilobytes) $$;
    CREATE TABLE photos (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, caption text, seen int, jpeg bytea);";

const DIGESTS: &str = "SELECT id, md5(jpeg) FROM photos ORDER BY id";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Ordinary,
    Attachment,
}

const KINDS: [Kind; 2] = [Kind::Ordinary, Kind::Attachment];

impl Kind {
    /// The SQLSTATE of a read whose bytes cannot be had.
    fn unreadable(self) -> &'static str {
        match self {
            Self::Ordinary => "XX001",
            Self::Attachment => "58P01",
        }
    }

    fn schema(self) -> String {
        match self {
            Self::Ordinary => PHOTOS.to_owned(),
            Self::Attachment => format!("{PHOTOS} SELECT siding.set_attachment('photos', 'jpeg')"),
        }
    }
}

/// A lone node with `count` different photographs of 100 kB.
fn with_photos(fleet: &Fleet, kind: Kind, count: usize) -> Node {
    let node = found(fleet, &kind.schema());
    node.run(&format!(
        "INSERT INTO photos (id, caption, jpeg) SELECT n, 'photo ' || n, noise(100) FROM generate_series(1, {count}) n"
    ));
    node
}

/// Has a node free the values that it overwrites or deletes itself.
fn without_history(mut node: Node) -> Node {
    node.reconfigure(|it| it.arguments(["--history-days", "0"]));
    node.restart().unwrap();
    node
}

/// Every file under `folder`, in order.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            files.extend(files_in(&path));
        } else {
            files.push(path);
        }
    }
    files.sort();
    files
}

fn blob_files(node: &Node) -> Vec<PathBuf> {
    files_in(&node.data().join("blobs"))
}

/// Runs `work` while the node has none of its blobs, and checks that it wrote none.
fn without_blobs(node: &Node, work: impl FnOnce()) {
    let (blobs, hidden) = (node.data().join("blobs"), node.data().join("hidden"));
    fs::rename(&blobs, &hidden).unwrap();
    work();
    assert!(!blobs.exists(), "a blob was written");
    fs::rename(hidden, blobs).unwrap();
}

fn flip_a_byte(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[20_000] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn the_rest_of_a_row_is_read_and_written_without_its_large_value() {
    for kind in KINDS {
        let fleet = fleet();
        let node = with_photos(&fleet, kind, 20);
        node.run(
            "SELECT siding.set_scope_column('photos', 'region');
             CREATE TABLE audit (id int, size int, was_changed bool);
             SELECT siding.set_replication('audit', 'both');
             CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                 NEW.caption := upper(NEW.caption); NEW.jpeg := coalesce(NEW.jpeg, OLD.jpeg); RETURN NEW; END $$;
             CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                 INSERT INTO audit VALUES (NEW.id, length(NEW.jpeg), NEW.jpeg IS DISTINCT FROM OLD.jpeg); RETURN NULL; END $$;
             CREATE TRIGGER stamp BEFORE UPDATE ON photos FOR EACH ROW EXECUTE FUNCTION stamp();
             CREATE TRIGGER audit AFTER UPDATE ON photos FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION audit();
             CREATE FUNCTION all_photos() RETURNS SETOF photos LANGUAGE sql AS 'TABLE photos';
             CREATE VIEW everything AS SELECT * FROM photos",
        );
        let digests = node.rows(&format!("SELECT * FROM ({DIGESTS}) d WHERE id < 20"));
        let mut client = node.connect().unwrap();
        let row = client.query_one("SELECT jpeg FROM photos WHERE id = 1", &[]);
        let first: Vec<u8> = row.unwrap().get(0);
        let inodes = || {
            BTreeSet::from_iter(
                blob_files(&node)
                    .iter()
                    .map(|it| it.metadata().unwrap().ino()),
            )
        };
        let before = inodes();
        let save = "UPDATE photos SET seen = 4, jpeg = $1 WHERE id = 1";
        assert_eq!(client.execute(save, &[&first]).unwrap(), 1);
        assert_eq!(inodes(), before, "the same bytes were stored again");
        let fingerprint = node.rows("SELECT siding.fingerprint()");
        assert_eq!(client.execute(save, &[&first]).unwrap(), 1);
        assert_eq!(node.rows("SELECT siding.fingerprint()"), fingerprint);

        without_blobs(&node, || {
            node.fails("SELECT jpeg FROM photos WHERE id = 1", kind.unreadable());
            let dump = client.copy_out("COPY photos TO STDOUT").unwrap();
            let failure = dump.lines().find_map(Result::err).unwrap();
            assert_says(&format!("{failure:?}"), kind.unreadable());
            node.fails("UPDATE photos SET jpeg = jpeg || 'x'", kind.unreadable());
            node.expect("SELECT * FROM photos WHERE caption LIKE '%none'", &[]);
            node.expect(
                "SELECT count(jpeg), sum(length(jpeg)), max(octet_length(jpeg)) FROM everything WHERE jpeg IS NOT NULL",
                &["20|2000000|100000"],
            );
            node.expect(
                "WITH kept AS MATERIALIZED (SELECT * FROM photos ORDER BY caption)
                 SELECT count(*) FROM kept a JOIN kept b USING (id) WHERE a.jpeg IS NOT DISTINCT FROM b.jpeg",
                &["20"],
            );
            assert_eq!(
                node.rows("UPDATE photos SET seen = 3 RETURNING caption, length(jpeg)")
                    .len(),
                20
            );
            node.expect("SELECT count(caption) FROM all_photos()", &["20"]);
            node.run("UPDATE photos SET region = 2, id = id WHERE id > 10");
            node.run("INSERT INTO photos (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET seen = 5");
            node.run("DO $$ DECLARE p record; BEGIN FOR p IN SELECT * FROM photos FOR UPDATE LOOP PERFORM p.id; END LOOP; END $$");
            node.run("DROP VIEW everything; DROP FUNCTION all_photos; ALTER TABLE photos ADD COLUMN taken date, ALTER seen TYPE numeric");
            node.run("CREATE INDEX ON photos (caption)");
            node.run("DELETE FROM photos WHERE id = 20");
        });
        node.expect(
            "SELECT count(*), min(size), bool_or(was_changed) FROM audit",
            &["32|100000|f"],
        );
        assert_eq!(node.rows(DIGESTS), digests);
        assert_sound(&node);
    }
}

#[test]
fn memory_does_not_grow_with_the_number_of_large_values() {
    const COUNT: usize = 200;
    const BYTES: usize = 2_000_000;
    for kind in KINDS {
        let fleet = fleet();
        let node = fleet.node("depot").arguments(["--cache-mb", "32"]);
        let node = node.start().unwrap();
        node.run(&kind.schema());
        node.run(
            "CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
             CREATE TRIGGER after AFTER INSERT OR UPDATE ON photos FOR EACH ROW EXECUTE FUNCTION nothing()",
        );
        let mut client = node.connect().unwrap();
        let mut transaction = client.transaction().unwrap();
        let mut copy = transaction
            .copy_in("COPY photos (id, jpeg) FROM STDIN")
            .unwrap();
        for id in 0..COUNT / 2 {
            writeln!(copy, "{id}\t{id:08}{}", "x".repeat(BYTES - 8)).unwrap();
        }
        copy.finish().unwrap();
        let twins = "INSERT INTO photos (id, jpeg) SELECT -1 - id, jpeg FROM photos ORDER BY -id";
        transaction.execute(twins, &[]).unwrap();
        transaction.commit().unwrap();
        node.run("UPDATE photos SET seen = 3");

        let dump = "COPY (WITH u AS (UPDATE photos SET seen = 4 RETURNING *) SELECT * FROM u ORDER BY id) TO STDOUT";
        let lines = client.copy_out(dump).unwrap().split(b'\n');
        assert_eq!(
            lines
                .filter(|line| line.as_ref().unwrap().len() > BYTES)
                .count(),
            COUNT
        );
        let peak = node.usage().unwrap().peak_resident as usize;
        assert!(peak < COUNT * BYTES / 2, "{kind:?}: {peak} bytes");
    }
}

#[test]
fn only_committed_values_stay_on_disk_and_only_while_something_needs_them() {
    let fleet = fleet();
    let mut node = without_history(with_photos(&fleet, Kind::Attachment, 3));
    node.run("INSERT INTO photos (id, jpeg) SELECT 4, jpeg FROM photos WHERE id = 1");
    let digests = node.rows(DIGESTS);
    let scratch = node.data().join("scratch");

    let writer = session(&node);
    writer.run("BEGIN; INSERT INTO photos (id, jpeg) VALUES (5, noise(100)); SAVEPOINT one");
    let fifth = writer.value("SELECT md5(jpeg) FROM photos WHERE id = 5");
    writer.run("UPDATE photos SET jpeg = noise(100); ROLLBACK TO one");
    assert_eq!(files_in(&scratch).len(), 1);
    writer.expect("SELECT md5(jpeg) FROM photos WHERE id = 5", &[&fifth]);
    writer.run("ROLLBACK");
    assert_eq!(files_in(&scratch).len(), 0);
    writer.run("BEGIN; UPDATE photos SET jpeg = noise(100)");
    node.kill();
    node.restart().unwrap();
    assert_eq!((files_in(&scratch).len(), blob_files(&node).len()), (0, 4));

    let reader = session(&node);
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM photos");
    // The collector has passed once this value, which the reader never saw, is gone.
    node.run("INSERT INTO photos (id, jpeg) VALUES (6, noise(100))");
    node.run("DELETE FROM photos WHERE id IN (1, 6); UPDATE photos SET jpeg = NULL WHERE id = 2");
    wait_until(|| blob_files(&node).len() < 5);
    assert_eq!(reader.rows(DIGESTS), digests);
    reader.run("COMMIT");
    wait_until(|| blob_files(&node).len() == 2);
    assert_eq!(node.rows(DIGESTS)[1..], digests[2..]);
    node.run("DROP TABLE photos");
    wait_until(|| blob_files(&node).is_empty());
}

#[test]
fn damage_is_an_error_of_the_one_value_and_the_check_finds_it() {
    for kind in KINDS {
        let fleet = fleet();
        let mut node = with_photos(&fleet, kind, 2);
        flip_a_byte(&blob_files(&node)[0]);
        node.expect(
            "SELECT id, object, problem FROM siding.check() JOIN photos ON row_id = _row_id",
            &["1|photos|a large value is damaged"],
        );
        node.fails(
            "SELECT md5(jpeg) FROM photos WHERE id = 1",
            kind.unreadable(),
        );
        node.run("SELECT md5(jpeg) FROM photos WHERE id = 2; UPDATE photos SET seen = 1");
        node.stop().unwrap();
        let printed = succeeds(&mut siding("salvage", node.data()));
        assert_says(&printed, "1 large values are damaged");
        node.restart().unwrap();
        node.run("UPDATE photos SET jpeg = noise(100) WHERE id = 1");
        assert_sound(&node);
    }
}

#[test]
fn a_value_that_does_not_fit_on_the_disk_is_refused_and_leaves_nothing() {
    let (fleet, disk) = (fleet(), siding_fleet::SmallDisk::new(64).unwrap());
    let node = fleet
        .node("depot")
        .data(disk.path("depot"))
        .start()
        .unwrap();
    node.run(&Kind::Attachment.schema());
    disk.fill(8 << 20).unwrap();
    let insert =
        "INSERT INTO photos (id, jpeg) SELECT n, noise(1000) FROM generate_series(1, 10) n";
    node.fails(insert, "53100");
    node.run("INSERT INTO photos (id, jpeg) VALUES (0, noise(1000))");
    disk.make_room().unwrap();
    node.run(insert);
    assert_eq!(blob_files(&node).len(), 11);
    assert_sound(&node);
}

/// The bytes on disk under `folder`, with each file counted once however many names it has.
fn bytes_in(folder: &Path) -> u64 {
    let files = files_in(folder)
        .into_iter()
        .map(|file| file.metadata().unwrap());
    let sizes = BTreeMap::from_iter(files.map(|file| (file.ino(), file.len())));
    sizes.values().sum()
}

fn restored(fleet: &Fleet, name: &str, file: &Path) -> Node {
    succeeds(siding("restore", &fleet.folder().join(name)).arg(file));
    fleet.node(name).dial_only().start().unwrap()
}

#[test]
fn backups_hold_large_values_and_copy_each_once() {
    for kind in KINDS {
        let fleet = fleet();
        let node = without_history(with_photos(&fleet, kind, 20));
        let vault = fleet.folder().join("vault");
        fs::create_dir(&vault).unwrap();
        let back_up = |name: &str| succeeds(siding("backup", node.data()).arg(vault.join(name)));
        back_up("monday");
        let (monday, first_size) = (node.rows(DIGESTS), bytes_in(&vault));
        node.run(
            "DELETE FROM photos WHERE id = 1; UPDATE photos SET jpeg = noise(100) WHERE id = 2",
        );
        // A backup also has the attachments that are still in custody without a row.
        wait_until(|| blob_files(&node).len() == 19);
        assert_says(&back_up("tuesday"), "0.1 MB of them were new");
        assert!(bytes_in(&vault) < first_size + 150_000);
        assert_eq!(
            restored(&fleet, "a", &vault.join("monday")).rows(DIGESTS),
            monday
        );

        // Each stands alone, and does not take a damaged copy from another.
        fs::remove_dir_all(vault.join("monday.blobs")).unwrap();
        flip_a_byte(&files_in(&vault.join("tuesday.blobs"))[5]);
        let restore = || siding("restore", &fleet.folder().join("b"));
        assert_says(
            &refuses(restore().arg(vault.join("tuesday"))),
            "or is damaged",
        );
        succeeds(restore().arg(vault.join("tuesday")).arg("--skip-missing"));
        assert_eq!(files_in(&fleet.folder().join("b/blobs")).len(), 18);
        node.run("DELETE FROM photos WHERE id = 20");
        wait_until(|| blob_files(&node).len() == 18);
        assert_says(&back_up("monday"), "0.1 MB of them were new");
        assert_says(&back_up("tuesday"), "0.0 MB of them were new");
        assert_eq!(files_in(&vault.join("tuesday.blobs")).len(), 18);
        let copy = restored(&fleet, "c", &vault.join("tuesday"));
        assert_eq!(copy.rows(DIGESTS), node.rows(DIGESTS));
        assert_sound(&copy);

        let whole = fleet.folder().join("whole");
        succeeds(siding("backup", node.data()).arg(&whole).arg("--one-file"));
        assert_eq!(
            restored(&fleet, "d", &whole).rows(DIGESTS),
            node.rows(DIGESTS)
        );
        without_blobs(&node, || {
            let printed = refuses(siding("backup", node.data()).arg(fleet.folder().join("bare")));
            assert_says(&printed, "18 large values are left out");
            succeeds(siding("backup", node.data()).arg(&whole));
        });
        assert_eq!(
            restored(&fleet, "e", &whole).rows(DIGESTS),
            node.rows(DIGESTS)
        );
    }
}

#[test]
fn a_seed_has_the_large_values_of_its_scopes_and_no_others() {
    for kind in KINDS {
        let fleet = fleet();
        let depot = with_photos(&fleet, kind, 6);
        depot.run("UPDATE photos SET region = 1 + id % 2; SELECT siding.set_scope_column('photos', 'region')");
        depot.run("UPDATE photos SET region = 2 WHERE id = 2");
        let (seed, folder) = (fleet.folder().join("seed"), fleet.folder().join("tablet"));
        succeeds(
            siding("seed", depot.data())
                .args(["--scopes", "1"])
                .arg(&seed),
        );
        succeeds(siding("restore", &folder).arg(&seed));
        // The row that has left may come back, and its ordinary value would not be sent again.
        let expected = match kind {
            Kind::Ordinary => 3,
            Kind::Attachment => 2,
        };
        assert_eq!(files_in(&folder.join("blobs")).len(), expected);

        let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
        link.cut();
        let own = "SELECT id, md5(jpeg) FROM photos WHERE region = 1 ORDER BY id";
        assert_eq!(tablet.rows(DIGESTS), depot.rows(own));
        assert_sound(&tablet);
    }
}

#[test]
fn indexes_checks_and_conversions_read_large_values_on_every_node_and_only_when_they_change() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE reports (id int PRIMARY KEY, seen int, doc jsonb CHECK (doc ? 'n'), body text, numbers int[]);
         CREATE UNIQUE INDEX ON reports ((doc ->> 'n'));
         CREATE FUNCTION long(n int) RETURNS text LANGUAGE sql AS $$ SELECT repeat(md5(n::text), 2000) $$",
    );
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let insert = |id: u32, n: u32| {
        format!(
            "INSERT INTO reports VALUES ({id}, 0, jsonb_build_object('n', {n}, 'text', long({id})), long({id}),
                ARRAY(SELECT generate_series({id}, 20000)))"
        )
    };
    depot.run(&insert(1, 1));
    depot.fails(&insert(2, 1), "23505");
    depot.fails("UPDATE reports SET doc = doc - 'n'", "23514");
    tablet.wait_for_sync().unwrap();
    assert_eq!(blob_files(&tablet).len(), 3);
    without_blobs(&depot, || {
        without_blobs(&tablet, || {
            depot.run("UPDATE reports SET seen = 1");
            tablet.eventually("SELECT seen FROM reports", &["1"]);
            tablet.expect(
                "SELECT * FROM siding.conflicts WHERE kind <> 'incomplete'",
                &[],
            );
        })
    });

    link.cut();
    tablet.run(&insert(3, 3));
    depot.run(&insert(4, 3));
    depot.run(
        "ALTER TABLE reports ALTER body TYPE bytea USING decode(body, 'hex');
         ALTER TABLE reports ADD COLUMN last int GENERATED ALWAYS AS (numbers[array_length(numbers, 1)]) STORED;
         CREATE INDEX ON reports (md5(body))",
    );
    link.heal();
    tablet.wait_for_sync().unwrap();
    let duplicates =
        "SELECT row_data -> 'id', row_data -> 'doc' ->> 'text' = long((row_data ->> 'id')::int)
                      FROM siding.conflicts WHERE kind = 'unique' ORDER BY 1";
    for node in [&depot, &tablet] {
        node.eventually(duplicates, &["3|t", "4|t"]);
        node.expect(
            "SELECT id, length(body), last FROM reports WHERE md5(body) = md5(decode(long(3), 'hex'))",
            &["3|32000|20000"],
        );
    }
    tablet.run("DELETE FROM reports WHERE id = 4");
    tablet.wait_for_sync().unwrap();
    assert_identical(&[&depot, &tablet], &["TABLE reports"]);
}

#[test]
fn a_large_value_that_loses_to_a_delete_is_kept_while_it_is_listed() {
    for kind in KINDS {
        let fleet = fleet();
        let depot = without_history(with_photos(&fleet, kind, 1));
        let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
        link.cut();
        depot.run("DELETE FROM photos");
        let late = tablet.value("UPDATE photos SET jpeg = noise(50) RETURNING md5(jpeg)");
        link.heal();
        tablet.eventually("SELECT siding.reached_depot()", &["t"]);
        tablet.wait_for_sync().unwrap();
        assert_identical(&[&depot, &tablet], &[]);
        // The collector has passed once the deleted value is gone.
        wait_until(|| blob_files(&depot).len() == 1);
        let value = match kind {
            Kind::Ordinary => "(row_data ->> 'jpeg')::bytea",
            Kind::Attachment => "siding.read_attachment(row_id, row_data -> 'jpeg' ->> 'blake3')",
        };
        let listed = format!("SELECT kind, md5({value}) FROM siding.conflicts");
        depot.expect(&listed, &[&format!("update_delete|{late}")]);
        depot.run("SELECT siding.dismiss(row_id) FROM siding.conflicts");
        wait_until(|| blob_files(&depot).is_empty());
    }
}

#[test]
fn a_column_with_values_becomes_an_attachment_while_a_tablet_writes_offline() {
    let fleet = fleet();
    let depot = with_photos(&fleet, Kind::Ordinary, 3);
    depot.run("INSERT INTO photos (id, jpeg) VALUES (4, noise(5))");
    let (offline, link) = enrol(&fleet, "offline", &depot, &["1"]);
    link.cut();
    let late = offline.value("UPDATE photos SET jpeg = noise(60) WHERE id = 1 RETURNING md5(jpeg)");
    without_blobs(&depot, || {
        depot.run("SELECT siding.set_attachment('photos', 'jpeg')")
    });
    link.heal();
    offline.wait_for_sync().unwrap();
    depot.expect("SELECT md5(jpeg) FROM photos WHERE id = 1", &[&late]);

    // What was written as an ordinary value, or is too small to be a blob, comes with its row.
    let (new, _link) = enrol(&fleet, "new", &depot, &["1"]);
    new.expect(
        "SELECT id, bytes, is_local FROM siding.attachments JOIN photos ON row_id = _row_id ORDER BY id",
        &["1|60000|t", "2|100000|f", "3|100000|f", "4|5000|t"],
    );
    assert_identical(&[&depot, &offline, &new], &[DIGESTS, "TABLE siding.rules"]);
}

#[test]
fn an_index_that_races_with_the_rule_lists_the_attachments_until_it_is_dropped() {
    let fleet = fleet();
    let depot = with_photos(&fleet, Kind::Ordinary, 2);
    let digests = depot.rows(DIGESTS);
    let (other, link) = enrol(&fleet, "other", &depot, &[]);
    link.cut();
    depot.run("SELECT siding.set_attachment('photos', 'jpeg')");
    take_schema(&other);
    other.run("CREATE INDEX by_hash ON photos (md5(jpeg))");
    link.heal();
    other.wait_for_sync().unwrap();
    let listed = "SELECT kind, row_data -> 'jpeg' -> 'bytes' FROM siding.conflicts";
    other.expect(listed, &["schema|100000"; 2]);
    assert_identical(&[&depot, &other], &[DIGESTS]);

    other.run("DROP INDEX by_hash");
    other.wait_for_sync().unwrap();
    depot.expect(listed, &[]);
    assert_eq!(depot.rows(DIGESTS), digests);
    assert_identical(&[&depot, &other], &[DIGESTS]);
}

#[test]
fn attachments_are_read_rightly_whatever_raced_with_the_rule() {
    for race in [
        "CREATE UNIQUE INDEX ON photos (md5(jpeg))",
        "ALTER TABLE photos ADD CHECK (get_byte(jpeg, 0) >= 0)",
        "ALTER TABLE photos ADD digest text GENERATED ALWAYS AS (md5(jpeg)) STORED",
    ] {
        let fleet = fleet();
        let depot = with_photos(&fleet, Kind::Ordinary, 2);
        let digests = depot.rows(DIGESTS);
        let digest = depot.rows("SELECT md5(jpeg) FROM photos WHERE id = 2");
        let (other, link) = enrol(&fleet, "other", &depot, &[]);
        link.cut();
        depot.run("SELECT siding.set_attachment('photos', 'jpeg')");
        take_schema(&other);
        other.run(race);
        link.heal();
        other.wait_for_sync().unwrap();
        // It starts without the bytes.
        let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);

        depot.run("UPDATE photos SET seen = 1");
        depot.expect("SELECT siding.dismiss(_row_id) FROM photos", &["f"; 2]);
        let lookup = format!("SELECT id FROM photos WHERE md5(jpeg) = '{}'", digest[0]);
        for node in [&depot, &other, &tablet] {
            node.expect("SELECT jpeg IS NULL FROM photos", &["f"; 2]);
            node.expect(&lookup, &["2"]);
            assert_eq!(node.rows(DIGESTS), digests, "{race}");
        }
        if race.contains("UNIQUE") {
            let copy = "INSERT INTO photos (id, jpeg) SELECT 3, jpeg FROM photos WHERE id = 1";
            other.fails(copy, "23505");
        }
    }
}

#[test]
fn attachments_are_converted_when_a_change_of_type_raced_with_the_rule() {
    for (change, converted) in [
        ("text", "jpeg::text"),
        ("int USING length(jpeg)", "length(jpeg)::text"),
    ] {
        let fleet = fleet();
        let depot = with_photos(&fleet, Kind::Ordinary, 2);
        let (other, link) = enrol(&fleet, "other", &depot, &[]);
        link.cut();
        depot.run("SELECT siding.set_attachment('photos', 'jpeg')");
        depot.run("INSERT INTO photos (id, jpeg) VALUES (3, noise(2))");
        let digests = depot.rows(&format!("SELECT md5({converted}) FROM photos ORDER BY id"));
        take_schema(&other);
        other.run(&format!("ALTER TABLE photos ALTER jpeg TYPE {change}"));
        other.run("CREATE INDEX ON photos (md5(jpeg::text))");
        link.heal();
        other.wait_for_sync().unwrap();
        let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);

        depot.run("UPDATE photos SET seen = 1");
        depot.run("SELECT siding.dismiss(_row_id) FROM photos");
        let lookup = format!(
            "SELECT id FROM photos WHERE md5(jpeg::text) = '{}'",
            digests[2]
        );
        for node in [&depot, &other, &tablet] {
            let read = node.rows("SELECT md5(jpeg::text) FROM photos ORDER BY id");
            assert_eq!(read, digests, "{change}");
            node.expect(&lookup, &["3"]);
        }
    }
}

#[test]
fn an_attachment_that_does_not_fit_a_raced_type_is_an_error_until_it_is_replaced() {
    let fleet = fleet();
    let depot = found(&fleet, PHOTOS);
    let (other, link) = enrol(&fleet, "other", &depot, &[]);
    link.cut();
    depot.run("SELECT siding.set_attachment('photos', 'jpeg')");
    depot.run("INSERT INTO photos (id, jpeg) VALUES (1, noise(2)), (2, noise(2))");
    take_schema(&other);
    other.run("ALTER TABLE photos ALTER jpeg TYPE varchar(10)");
    link.heal();
    other.wait_for_sync().unwrap();

    depot.run("UPDATE photos SET seen = 1");
    depot.run("SELECT siding.dismiss(_row_id) FROM photos");
    for node in [&depot, &other] {
        node.fails("SELECT jpeg FROM photos", "42804");
    }
    depot.expect(
        "SELECT length(siding.read_attachment(row_id, row_data -> 'jpeg' ->> 'blake3')) FROM siding.conflicts",
        &["2000"; 2],
    );
    depot.run("UPDATE photos SET jpeg = 'none' WHERE id = 1; DELETE FROM photos WHERE id = 2");
    depot.expect("SELECT jpeg FROM photos", &["none"]);
}

#[test]
fn a_damaged_value_that_no_peer_has_is_listed_and_holds_up_nothing() {
    let fleet = fleet();
    let depot = found(&fleet, &Kind::Ordinary.schema());
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.cut();
    tablet.run("INSERT INTO photos (id, jpeg) VALUES (1, noise(100)), (2, NULL)");
    let row = tablet
        .rows("SELECT _row_id FROM photos WHERE id = 1")
        .remove(0);
    flip_a_byte(&blob_files(&tablet)[0]);
    link.heal();
    depot.eventually("SELECT count(*) FROM photos", &["2"]);
    let listed = "SELECT kind, table_name, row_id FROM siding.conflicts";
    tablet.expect(listed, &[&format!("incomplete|photos|{row}")]);
    depot.eventually(listed, &[&format!("incomplete|photos|{row}")]);
    for node in [&depot, &tablet] {
        node.fails("SELECT jpeg FROM photos WHERE id = 1", "XX001");
    }

    tablet.run(&format!(
        "UPDATE photos SET jpeg = NULL WHERE _row_id = '{row}'"
    ));
    tablet.expect(listed, &[]);
    depot.eventually(listed, &[]);
    depot.expect("SELECT count(*), count(jpeg) FROM photos", &["2|0"]);
}

#[test]
fn a_node_whose_database_is_replaced_keeps_its_large_values() {
    for kind in KINDS {
        let fleet = fleet();
        let depot = found(&fleet, &kind.schema());
        let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
        link.cut();
        tablet.stop().unwrap();
        tablet.restart().unwrap();
        tablet.run("INSERT INTO photos (id, jpeg) VALUES (1, noise(100))");
        let digests = tablet.rows(DIGESTS);
        tablet.kill();
        // A value whose row the damage has taken.
        let own = blob_files(&tablet).remove(0);
        let name = own.file_name().unwrap().to_str().unwrap();
        let orphan = format!("ffffffff{}", &name[8..]);
        fs::copy(&own, own.with_file_name(&orphan)).unwrap();
        for file in files_in(&tablet.data().join("rows")) {
            if file
                .extension()
                .is_some_and(|it| it == "sst" || it == "seg")
            {
                fs::remove_file(file).unwrap();
            }
        }

        link.heal();
        tablet.restart().unwrap();
        assert_eq!(tablet.rows(DIGESTS), digests);
        tablet.wait_for_sync().unwrap();
        assert_eq!(depot.rows(DIGESTS), digests);
        assert!(tablet.data().join("salvaged-1/blobs").join(orphan).exists());
    }
}

#[test]
fn an_index_is_not_trusted_after_the_delete_of_a_row_whose_indexed_value_was_damaged() {
    let fleet = fleet();
    let mut node = found(
        &fleet,
        "CREATE TABLE reports (id int PRIMARY KEY, body text);
         CREATE UNIQUE INDEX ON reports (left(body, 4));
         INSERT INTO reports VALUES (1, repeat('a', 50000));
         INSERT INTO reports SELECT n, n FROM generate_series(2, 2000) n",
    );
    flip_a_byte(&blob_files(&node)[0]);
    node.run("DELETE FROM reports WHERE id = 1");
    node.kill();
    node.restart().unwrap();
    let lookup = "SELECT id FROM reports WHERE left(body, 4) = 'aaaa'";
    assert_says(&node.rows(&format!("EXPLAIN {lookup}")).concat(), "Index");
    node.expect(lookup, &[]);
    node.run("INSERT INTO reports VALUES (0, 'aaaa')");
    node.expect(lookup, &["0"]);
    node.eventually("SELECT * FROM siding.check()", &[]);
}

#[test]
fn a_sort_that_goes_to_disk_keeps_each_large_value_with_its_row() {
    let fleet = fleet();
    let node = with_photos(&fleet, Kind::Ordinary, 5);
    node.run("CREATE TABLE digests AS SELECT id, md5(jpeg) FROM photos");
    // 100 MB of keys, of which every thousandth has a photograph.
    node.expect(
        "SELECT count(*) FILTER (WHERE md5(jpeg) = digests.md5), count(jpeg) FROM (
             SELECT id, jpeg FROM generate_series(1, 5000) n LEFT JOIN photos ON n = id * 1000
             ORDER BY repeat(md5(n::text), 640) OFFSET 0
         ) sorted LEFT JOIN digests USING (id)",
        &["5|5"],
    );
}

#[test]
fn a_value_that_has_moved_between_scopes_is_freed_everywhere_once_its_row_is_deleted() {
    for kind in KINDS {
        let fleet = fleet();
        let depot = without_history(found(&fleet, &kind.schema()));
        depot.run("SELECT siding.set_scope_column('photos', 'region')");
        let (first, _link) = enrol(&fleet, "first", &depot, &["1"]);
        let (second, _link) = enrol(&fleet, "second", &depot, &["2"]);
        let second = without_history(second);
        first.run("INSERT INTO photos (id, jpeg) VALUES (1, noise(100))");
        let digests = first.rows(DIGESTS);
        first.eventually("SELECT siding.reached_depot()", &["t"]);
        // Its author keeps an attachment until that is safe.
        succeeds(siding("backup", depot.data()).arg(fleet.folder().join("backup")));
        depot.run("UPDATE photos SET region = 2");
        second.wait_for_sync().unwrap();
        assert_eq!(second.rows(DIGESTS), digests);
        second.run("DELETE FROM photos");
        for node in [&depot, &first, &second] {
            wait_until(|| blob_files(node).is_empty());
        }
    }
}
