//! Reads all of a node's data in one snapshot, with several statements.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::{Duration, Instant};

use postgres::Client;

use super::photos::Photo;
use super::record::{
    COLUMNS, Cell, Closing, Conflict, Failure, Id, Ids, Read, Thing, UNSCOPED, Update,
};
use super::sql::{number, numbers, texts};

pub const ADDED_COLUMNS: &str = "SELECT substr(attname, 7)::int FROM pg_attribute
    WHERE attrelid = 'sites'::regclass AND attname LIKE 'added%' AND NOT attisdropped";

/// A statement of a closing read that takes longer is named in the record.
const SLOW: Duration = Duration::from_millis(500);

const TOMBSTONES: &str = "SELECT coalesce(sum(tombstones), 0) FROM (SELECT DISTINCT scope, tombstones FROM siding.collection) AS scopes";

const REPEATED_TICKETS: &str = "SELECT coalesce(sum(count), 0) FROM (SELECT count(*) FROM tickets GROUP BY number + 0 HAVING count(*) > 1) AS groups";

const LOST_NOTES: &str =
    "SELECT coalesce(row_data->>'made', '0'), row_data->>'note' FROM siding.conflicts
    WHERE kind = 'update_delete' AND table_name = 'sites'";

const ABSENT_PHOTOS: &str = "SELECT made FROM photos WHERE _row_id::text IN
    (SELECT row_id::text FROM siding.attachments WHERE NOT is_local)";

const OVERWRITTEN_PHOTOS: &str = "SELECT row_data->>'content' FROM siding.lost_updates
    WHERE table_name = 'photos' AND row_data ? 'content'";

const STATE: &str = "SELECT to_json(peers) FROM siding.peers; TABLE siding.collection;
    SELECT * FROM siding.conflicts WHERE kind = 'update_delete' AND table_name <> 'sites'";

/// Each is asked twice. With nothing for `?` an index answers, and with `+ 0` the table does.
const PROBES: [&str; 6] = [
    "SELECT count(*), sum(a::bigint * id + b) FROM cells WHERE id ? IN (0, 1, 81, 82, 160, 162, 241, 320, 321, 322, 323)",
    "SELECT count(*), sum(a::bigint * id) FROM cells WHERE a ? BETWEEN 0 AND 2000000000",
    "SELECT count(*), sum(a::bigint * b) FROM cells WHERE b ? BETWEEN 0 AND 2000000000",
    "SELECT count(*), sum(made::bigint * code) FROM sites WHERE code ? BETWEEN 0 AND 2000000000",
    "SELECT count(*), sum(made::bigint * site) FROM visits WHERE site ? BETWEEN 0 AND 2000000000",
    "SELECT count(*), sum(made::bigint * number) FROM loads WHERE number ? BETWEEN 100 AND 300",
];

/// Nodes that hold the same regions must answer these alike, the order of rows included.
const CLOSING_QUERIES: [&str; 19] = [
    "SELECT _row_id, * FROM marks",
    "SELECT _row_id, * FROM cells",
    "SELECT _row_id, * FROM tags",
    "SELECT _row_id, * FROM sites",
    "SELECT _row_id, * FROM visits",
    "SELECT _row_id, * FROM loads",
    "SELECT _row_id, * FROM notices",
    "SELECT _row_id, * FROM tickets",
    "SELECT _row_id, * FROM halves",
    "SELECT _row_id, * FROM unrelated",
    "SELECT _row_id, * FROM forged",
    "SELECT _row_id, * FROM gauges",
    "SELECT _row_id, made, region, content, seen, length(jpeg), length(scan) FROM photos",
    "SELECT * FROM totals",
    "SELECT sites.code, count(*) FROM sites JOIN visits ON visits.site = sites.made GROUP BY sites.code",
    "SELECT * FROM siding.conflicts",
    "SELECT * FROM siding.lost_updates",
    "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'",
    "SELECT siding.fingerprint()",
];

/// Fails unless the probes really do compare an index with a table.
pub fn check_plans(client: &mut Client) -> anyhow::Result<()> {
    for (probe, (addition, by_index)) in PROBES
        .iter()
        .flat_map(|probe| [(probe, ("", true)), (probe, ("+ 0", false))])
    {
        let sql = format!("EXPLAIN {}", probe.replace('?', addition));
        let plan = texts(client, &sql)
            .map_err(|failure| anyhow::anyhow!(failure.message))?
            .concat()
            .join("\n");
        anyhow::ensure!(
            plan.contains("Index") == by_index,
            "{sql} is not planned as the run needs:\n{plan}"
        );
    }
    Ok(())
}

/// The caller fills in the node and the times.
pub fn read(client: &mut Client, is_closing: bool) -> Result<Read, Failure> {
    let mut read = Read {
        marks: vec![Ids::default(); UNSCOPED as usize + 1],
        ..Read::default()
    };
    read.has_reached_depot = texts(client, "SELECT siding.reached_depot()")? == [["t"]];
    read.tombstones = numbers(client, TOMBSTONES)?[0][0];
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")?;
    let sql = &format!(
        "SELECT region, string_agg(made::text, ' ')
         FROM (SELECT region, made FROM marks UNION ALL SELECT {UNSCOPED}, made FROM notices) AS marks GROUP BY region"
    );
    for row in texts(client, sql)? {
        let marks = &mut read.marks[number(&row[0], sql)? as usize];
        for id in row[1].split(' ') {
            marks.insert(number(id, sql)? as Id);
            read.mark_rows += 1;
        }
    }
    let cells = small_numbers(client, "SELECT id, region, a, b, mover FROM cells")?;
    read.cells = cells
        .iter()
        .map(|row| Cell(row[0], row[1], [row[2], row[3], row[4]]))
        .collect();
    read.things = things(client, is_closing)?;
    read.halves = small_numbers(client, "SELECT region, other FROM halves")?
        .iter()
        .map(|row| (row[0], row[1]))
        .collect();
    read.photos = photos(client, "true")?;
    read.absent_photos = small_numbers(client, ABSENT_PHOTOS)?.concat();
    read.overwritten_photos = small_numbers(client, OVERWRITTEN_PHOTOS)?.concat();
    read.repeated_tickets = numbers(client, REPEATED_TICKETS)?[0][0] as usize;
    // What a salvage has lost is `incomplete` too, and must not be taken for a release.
    let sql = "SELECT CASE WHEN row_data ? 'damaged_node' THEN 'salvage' ELSE kind END,
        coalesce(table_name, row_data->>'table'),
        coalesce(row_data->>'made', replace(row_data->>'column', 'added_', ''), '0') FROM siding.conflicts";
    for row in texts(client, sql)? {
        read.conflicts.push(Conflict {
            kind: row[0].clone(),
            table: row[1].clone(),
            made: number(&row[2], sql)? as Id,
        });
    }
    for probe in PROBES {
        let mut ask = |addition| {
            texts(client, &probe.replace('?', addition)).map(|rows| rows.concat().join(" "))
        };
        read.probes.push((ask("")?, ask("+ 0")?));
    }
    if is_closing {
        read.closing = Some(closing(client)?);
    }
    client.batch_execute("COMMIT")?;
    Ok(read)
}

/// The rows of `photos` for which `condition` holds. This needs none of their bytes.
pub fn photos(client: &mut Client, condition: &str) -> Result<Vec<Photo>, Failure> {
    let sql = format!(
        "SELECT made, region, content, coalesce(length(jpeg), length(scan)), (jpeg IS NOT NULL)::int
         FROM photos WHERE {condition} ORDER BY made"
    );
    let photo = |row: &Vec<u32>| Photo {
        made: row[0],
        region: row[1],
        content: row[2],
        length: row[3],
        is_attachment: row[4] == 1,
    };
    Ok(small_numbers(client, &sql)?.iter().map(photo).collect())
}

fn things(client: &mut Client, is_closing: bool) -> Result<Vec<Thing>, Failure> {
    let mut things = Vec::new();
    let mut add = |sql, thing: fn(&[u32]) -> Thing| {
        small_numbers(client, sql).map(|rows| things.extend(rows.iter().map(|row| thing(row))))
    };
    add("SELECT made, region, code FROM sites", |row| Thing::Site {
        made: row[0],
        region: row[1],
        code: row[2],
    })?;
    add("SELECT made, region, site FROM visits", |row| {
        Thing::Visit {
            made: row[0],
            region: row[1],
            site: row[2],
        }
    })?;
    add("SELECT made, cell FROM tags", |row| Thing::Tag {
        made: row[0],
        cell: row[1],
    })?;
    let loads = "SELECT made, region, count(*) FROM loads GROUP BY made, region";
    add(loads, |row| Thing::Load {
        made: row[0],
        region: row[1],
        rows: row[2],
    })?;
    // As in PostgreSQL, the schema is not promised to be that of a transaction's snapshot.
    if is_closing {
        add(ADDED_COLUMNS, |row| Thing::Addition { made: row[0] })?;
    }
    things.sort();
    Ok(things)
}

fn closing(client: &mut Client) -> Result<Closing, Failure> {
    let (mut digests, mut slow) = (Vec::new(), Vec::new());
    let mut timed = |sql: &str| {
        let started = Instant::now();
        let rows = texts(client, sql);
        if started.elapsed() > SLOW {
            slow.push(format!("{:.1?} for {sql}", started.elapsed()));
        }
        rows
    };
    for sql in CLOSING_QUERIES {
        digests.push((
            sql.to_owned(),
            BuildHasherDefault::<DefaultHasher>::new().hash_one(timed(sql)?),
        ));
    }
    let mut lines =
        |sql| timed(sql).map(|rows| Vec::from_iter(rows.iter().map(|row| row.join(" "))));
    let disagreements = lines("SELECT * FROM siding.check()")?;
    let shared_names = lines("SELECT DISTINCT name FROM siding.nodes WHERE shares_name")?;
    let shut_out =
        lines("SELECT shut_out FROM siding.nodes WHERE is_local AND shut_out IS NOT NULL")?;
    let state = [lines(STATE)?, slow].concat();
    let lost_notes = small_numbers(client, LOST_NOTES)?
        .iter()
        .map(|row| (row[0], row[1]))
        .collect();
    Ok(Closing {
        digests,
        disagreements,
        shared_names,
        shut_out: shut_out.into_iter().next(),
        lost_notes,
        lost_values: lost_values(client)?,
        state,
    })
}

fn lost_values(client: &mut Client) -> Result<Vec<Update>, Failure> {
    let mut values = Vec::new();
    for (column, name) in COLUMNS.iter().enumerate() {
        let sql = format!(
            "SELECT row_data->>'id', row_data->>'{name}' FROM siding.lost_updates
             WHERE table_name = 'cells' AND row_data ? '{name}'"
        );
        let rows = small_numbers(client, &sql)?;
        values.extend(rows.iter().map(|row| Update(row[0], column, row[1])));
    }
    Ok(values)
}

fn small_numbers(client: &mut Client, sql: &str) -> Result<Vec<Vec<u32>>, Failure> {
    Ok(numbers(client, sql)?
        .into_iter()
        .map(|row| row.into_iter().map(|value| value as u32).collect())
        .collect())
}
