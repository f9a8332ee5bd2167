//! `chores`: reports, bulk changes and migrations that each take in a whole large table, on a tablet.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postgres::Client;

use super::answer;
use super::tablet::{Pair, TabletOptions};
use crate::bench::{Options, Report, TABLET_ROWS};

const VISITS_FOR_EACH_SITE: u64 = 20;

/// In the order in which they are run, since some change the tables.
const CHORES: &[(&str, &str)] = &[
    (
        "group into few",
        "SELECT day, count(*), sum(cost), max(note) FROM visit GROUP BY day",
    ),
    (
        "group into many",
        "SELECT count(*), max(n) FROM (SELECT site, day, sum(cost) AS n FROM visit GROUP BY 1, 2) g",
    ),
    ("count distinct", "SELECT count(DISTINCT note) FROM visit"),
    (
        "sort",
        "SELECT id FROM visit ORDER BY cost, id OFFSET (SELECT count(*) - 10 FROM visit)",
    ),
    (
        "window",
        "SELECT sum(n * id % 7) FROM (SELECT id, rank() OVER (PARTITION BY site ORDER BY cost) AS n FROM visit) w",
    ),
    (
        "join",
        "SELECT s.kind, sum(v.cost) FROM visit v JOIN site s ON s.id = v.site GROUP BY 1",
    ),
    (
        "join to itself",
        "SELECT sum(a.cost - b.cost) FROM visit a JOIN visit b ON b.id = a.id + a.day",
    ),
    (
        "build an index",
        "CREATE INDEX visit_site ON visit (site, day)",
    ),
    (
        "build a unique index",
        "CREATE UNIQUE INDEX visit_note ON visit (note)",
    ),
    ("drop an index", "DROP INDEX visit_note"),
    (
        "add a foreign key",
        "ALTER TABLE visit ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES site",
    ),
    (
        "drop a foreign key",
        "ALTER TABLE visit DROP CONSTRAINT at_site",
    ),
    ("add a check", "ALTER TABLE visit ADD CHECK (cost >= 0)"),
    ("set not null", "ALTER TABLE visit ALTER day SET NOT NULL"),
    (
        "widen a varchar",
        "ALTER TABLE visit ALTER note TYPE varchar(80)",
    ),
    (
        "widen an integer",
        "ALTER TABLE visit ALTER site TYPE bigint",
    ),
    (
        "change a type",
        "ALTER TABLE visit ALTER cost TYPE numeric(12, 3)",
    ),
    ("update all", "UPDATE visit SET cost = cost + 1"),
    ("copy a table", "CREATE TABLE spare AS SELECT * FROM visit"),
    ("delete half", "DELETE FROM visit WHERE day % 2 = 0"),
    ("truncate", "TRUNCATE spare"),
];

const DIGEST: &str = "SELECT count(*), sum(id * cost), sum(site * day), max(note), (SELECT count(*) FROM spare) FROM visit";

/// Runs `chores`.
pub fn chores(options: &Options, own: &TabletOptions) -> Result<Report> {
    let mut pair = Pair::start(options, own)?;
    let (visits, seed) = (options.scaled(TABLET_ROWS), options.seed % 1000);
    let sites = visits.div_ceil(VISITS_FOR_EACH_SITE);
    pair.run(
        "CREATE TABLE site (id int PRIMARY KEY, kind int, name text);
         CREATE TABLE visit (id int PRIMARY KEY, site int, day int, cost numeric(10, 2), note varchar(40))",
    )?;
    pair.run(&format!(
        "INSERT INTO site SELECT g, g % 1000, 'site ' || g FROM generate_series(1, {sites}) g"
    ))?;
    // The cube makes a few sites far busier than the rest.
    pair.run(&format!(
        "INSERT INTO visit SELECT g, 1 + (x * x / 100003 * x / 100003 * {sites} / 100003), (x + g) % 997, x % 9973 / 7.0, md5(g || '.{seed}')
         FROM (SELECT g, (g::bigint + {seed}) * 7919 % 100003 AS x FROM generate_series(1, {visits}) g) numbers"
    ))?;
    pair.settle()?;

    let [ours, theirs] = pair.clients.each_mut().map(dump);
    let ((ours, our_bytes), (theirs, their_bytes)) = (ours?, theirs?);
    ensure!(
        our_bytes == their_bytes,
        "wrong answer: the dumps differ in length"
    );
    pair.record("dump", [ours, theirs]);
    for (name, sql) in CHORES {
        pair.race(name, sql, 1).context(*name)?;
        if !sql.starts_with("SELECT") {
            pair.settle()?;
        }
    }
    let [ours, theirs] = pair.clients.each_mut().map(|client| answer(client, DIGEST));
    ensure!(
        ours? == theirs?,
        "wrong answer: the tables differ in the end"
    );

    let mut report = Report::new(format!("chores, seed {}", options.seed));
    report.count("rows", visits);
    pair.sum_up("chores", &mut report)?;
    report.add(
        "peak memory",
        pair.node.usage()?.peak_resident as f64 / 1e6,
        "MB",
    );
    let disagreements = answer(&mut pair.clients[0], "SELECT * FROM siding.check()")?;
    ensure!(disagreements.is_empty(), "wrong entries: {disagreements:?}");
    Ok(report)
}

/// How long it takes, and its bytes.
fn dump(client: &mut Client) -> Result<(Duration, u64)> {
    let start = Instant::now();
    let bytes = std::io::copy(
        &mut client.copy_out("COPY visit TO STDOUT")?,
        &mut std::io::sink(),
    )?;
    Ok((start.elapsed(), bytes))
}
