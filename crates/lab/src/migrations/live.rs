//! The second part of a run: migrations of several statements, while all nodes are connected and busy.
//!
//! The tablets insert, update and delete through prepared statements, each time with a value that was never
//! used before. One depot copies and drops, and on the other a REPEATABLE READ transaction reads the
//! table again and again. In the end each row's last acknowledged write must be kept or listed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use postgres::Client;
use postgres::error::SqlState;
use rand::prelude::*;

use super::nodes::{Name, Nodes, TABLETS, rows};

const MIGRATIONS: usize = 5;

const SETUP: &str = "
    CREATE TYPE phase AS ENUM ('first');
    CREATE TABLE gauges (id bigint PRIMARY KEY, region int NOT NULL, phase phase NOT NULL, mm bigint);
    SELECT siding.set_scope_column('gauges', 'region');
    CREATE TABLE archive (id bigint, mm bigint);
    SELECT siding.set_replication('archive', 'both');
    CREATE TABLE chatter (n int);
    CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.copy = NEW.mm; RETURN NEW; END';
    CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive VALUES (NEW.id, NEW.mm); RETURN NULL; END';
    INSERT INTO gauges SELECT -id, 3 + id % 2, 'first', 0 FROM generate_series(1, 50) id";

/// Ends one of a migration's transactions, so that all which the tablets have sent is in sight of the next.
const NEXT: &str = "COMMIT; BEGIN";

/// The statements of each kind of migration. `{}` stands for its number.
const KINDS: [&[&str]; 8] = [
    &[
        "ALTER TABLE gauges ADD copy bigint",
        "UPDATE gauges SET copy = mm",
        "ALTER TABLE gauges DROP mm",
        "ALTER TABLE gauges RENAME copy TO mm",
    ],
    &[
        "CREATE TABLE rebuilt (LIKE gauges INCLUDING ALL)",
        "SELECT siding.set_scope_column('rebuilt', 'region')",
        "INSERT INTO rebuilt SELECT * FROM gauges",
        "DROP TABLE gauges",
        "ALTER TABLE rebuilt RENAME TO gauges",
    ],
    &[
        "INSERT INTO archive SELECT id, mm FROM gauges",
        "TRUNCATE gauges",
    ],
    &[
        "LOCK TABLE gauges",
        "INSERT INTO archive SELECT id, mm FROM gauges",
        // To delete a row is also to dismiss what is listed for it.
        "INSERT INTO archive SELECT (row_data->>'id')::bigint, value::bigint FROM siding.conflicts, jsonb_each_text(row_data) WHERE table_name = 'gauges' AND key LIKE 'mm%'",
        "DELETE FROM gauges",
    ],
    &["ALTER TABLE gauges ALTER mm TYPE bigint USING mm + (random() * 0)::bigint"],
    &["ALTER TYPE phase ADD VALUE 'phase {}'"],
    // No statement names both columns, and the trigger does not fire on a tablet that has yet to hear of it.
    &[
        "ALTER TABLE gauges ADD copy bigint",
        NEXT,
        "CREATE TRIGGER fill BEFORE INSERT OR UPDATE ON gauges FOR EACH ROW EXECUTE FUNCTION fill()",
        NEXT,
        "UPDATE gauges SET id = id",
        NEXT,
        "DROP TRIGGER fill ON gauges",
        "ALTER TABLE gauges DROP mm",
        "ALTER TABLE gauges RENAME copy TO mm",
    ],
    &[
        "CREATE TRIGGER keep AFTER UPDATE OF id ON gauges FOR EACH ROW EXECUTE FUNCTION keep()",
        NEXT,
        "UPDATE gauges SET id = id",
        NEXT,
        "CREATE TABLE rebuilt (LIKE gauges INCLUDING ALL)",
        "SELECT siding.set_scope_column('rebuilt', 'region')",
        // To drop a table unread is also to dismiss what is listed for it.
        "SELECT count(*) FROM gauges",
        "DROP TABLE gauges",
        "ALTER TABLE rebuilt RENAME TO gauges",
    ],
];

/// Each row's last acknowledged value, or `None` if that was its delete.
type Acknowledged = BTreeMap<i64, Option<i64>>;

/// Fails with what was lost or wrong. The statements of the migrations are added to `script`.
pub fn run(nodes: &Nodes, seed: u64, script: &mut Vec<String>) -> Result<()> {
    const CONNECTED: [Name; 3] = ["tablet3", "tablet4", "depot2"];
    nodes.take_schema("depot")?;
    nodes.connect("depot")?.batch_execute(SETUP)?;
    nodes.sync(&["depot2", "tablet3", "tablet4"])?;
    nodes.heal(&CONNECTED)?;

    let is_over = &AtomicBool::new(false);
    let acknowledged = std::thread::scope(|scope| -> Result<Acknowledged> {
        let writers = TABLETS.map(|(name, region, _)| {
            scope.spawn(move || write(&mut nodes.connect(name)?, region, seed, is_over))
        });
        let reader = scope.spawn(|| read(&mut nodes.connect("depot2")?, is_over));
        let migrated = migrate(nodes, seed, script);
        is_over.store(true, Ordering::Relaxed);
        let mut acknowledged = Acknowledged::new();
        for writer in writers {
            acknowledged.extend(writer.join().expect("a writer does not panic")?);
        }
        reader.join().expect("the reader does not panic")?;
        migrated.map(|()| acknowledged)
    })?;
    nodes.sync(&CONNECTED)?;
    judge(nodes, &acknowledged)
}

fn migrate(nodes: &Nodes, seed: u64, script: &mut Vec<String>) -> Result<()> {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut admin, mut other) = (nodes.connect("depot")?, nodes.connect("depot")?);
    for number in 0..MIGRATIONS {
        let kind = *KINDS.choose(&mut random).expect("there are some");
        for statement in [&["BEGIN"], kind, &["COMMIT"]].concat() {
            std::thread::sleep(Duration::from_millis(random.random_range(0..30)));
            // Another session's commit lets the migration see what has been merged.
            if random.random_bool(0.3) {
                script.push("depot, in another session: INSERT INTO chatter VALUES (1)".into());
                other.batch_execute("INSERT INTO chatter VALUES (1)")?;
            }
            let statement = statement.replace("{}", &number.to_string());
            script.push(format!("depot: {statement}"));
            admin.batch_execute(&statement)?;
        }
    }
    Ok(())
}

fn write(
    client: &mut Client,
    region: i32,
    seed: u64,
    is_over: &AtomicBool,
) -> Result<Acknowledged> {
    client.batch_execute(&format!(
        "PREPARE add (bigint, phase) AS INSERT INTO gauges (id, region, phase, mm) VALUES ($1, {region}, $2, $1)"
    ))?;
    let update = client.prepare("UPDATE gauges SET mm = $2 WHERE id = $1")?;
    let delete = client.prepare("DELETE FROM gauges WHERE id = $1")?;
    let mut random = StdRng::seed_from_u64(seed * 10 + region as u64);
    let mut acknowledged = Acknowledged::new();
    let mut value = i64::from(region) * 1_000_000;
    while !is_over.load(Ordering::Relaxed) {
        value += 1;
        let recent = acknowledged.keys().rev().take(10).choose(&mut random);
        let (id, written, outcome) = match (recent.copied(), random.random_range(0..10)) {
            (Some(id), 0) => (id, None, client.execute(&delete, &[&id])),
            (Some(id), 1..5) => (id, Some(value), client.execute(&update, &[&id, &value])),
            _ => {
                let newest = client.query_one("SELECT enum_last(NULL::phase)::text", &[])?;
                let add = format!("EXECUTE add ({value}, '{}')", newest.get::<_, &str>(0));
                (value, Some(value), client.batch_execute(&add).map(|()| 1))
            }
        };
        match outcome {
            Ok(0) => {}
            Ok(_) => _ = acknowledged.insert(id, written),
            Err(error) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => {}
            Err(error) => bail!("a write in region {region} failed: {error:?}"),
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    Ok(acknowledged)
}

/// A transaction that only reads must see the same each time, and must not fail.
fn read(client: &mut Client, is_over: &AtomicBool) -> Result<()> {
    const QUERY: &str = "SELECT * FROM gauges ORDER BY id";
    while !is_over.load(Ordering::Relaxed) {
        client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
        let first = rows(client, QUERY)?;
        for _ in 0..5 {
            std::thread::sleep(Duration::from_millis(20));
            let later = rows(client, QUERY)?;
            ensure!(
                later == first,
                "one snapshot had {first:?} and then {later:?}"
            );
        }
        client.batch_execute("COMMIT")?;
    }
    Ok(())
}

fn judge(nodes: &Nodes, acknowledged: &Acknowledged) -> Result<()> {
    const LISTED: &str = "FROM siding.conflicts WHERE table_name = 'gauges'";
    let numbers = |query: &str| -> Result<BTreeSet<i64>> {
        let found = nodes.rows("depot", query)?;
        ensure!(
            found == nodes.rows("depot2", query)?,
            "the depots differ on {query}"
        );
        let texts = found.into_iter().flatten().flatten();
        texts.map(|text| Ok(text.parse()?)).collect()
    };
    // Each column that was called `mm` can have a value in an entry, the earlier ones as `mm (2)` and so on.
    let values = numbers(&format!(
        "SELECT mm FROM gauges UNION SELECT mm FROM archive UNION
        SELECT value::bigint FROM (SELECT row_data {LISTED}) listed, jsonb_each_text(row_data) WHERE key LIKE 'mm%' ORDER BY 1"
    ))?;
    let undeleted = numbers(&format!(
        "SELECT id FROM gauges EXCEPT SELECT (row_data->>'id')::bigint {LISTED} AND row_data ? '_deleted' ORDER BY 1"
    ))?;
    for (id, written) in acknowledged {
        match written {
            Some(value) => ensure!(
                values.contains(value),
                "gauge {id} has lost its {value}, and is listed only as {:?}",
                nodes.rows(
                    "depot",
                    &format!("SELECT kind, row_data {LISTED} AND row_data->>'id' = '{id}'")
                )?
            ),
            None => ensure!(
                !undeleted.contains(id),
                "gauge {id} was deleted, but is back and not listed"
            ),
        }
    }
    Ok(())
}
