//! The transactions that clients send. Each records what its statements said that they did.

mod photos;

use postgres::Client;
use rand::prelude::*;

use super::machines::FOUNDER;
use super::record::{CELLS, COLUMNS, FIRST_ROAMER, MOVER, REGIONS, SETTLED_PER_REGION, UNSCOPED};
use super::record::{Failure, GAUGES_PER_REGION, Id, Member, Region, Thing, Update, Write};
use super::sql::numbers;

/// The rows of each region that the smallest transactions fight over.
const HOT_ROWS: u32 = 3;
/// So few that nodes which are apart often choose the same.
const CODES_PER_REGION: u32 = 40;
/// The columns that `sites` starts with. Each later one has the number of the transaction that added it as its default.
const SITE_COLUMNS: usize = 4;
/// Added columns and indexes are dropped again once there are this many.
const ADDITIONS_MAX: usize = 2;
/// They lock what they overwrite, so they are held to the same promises as the others.
const URGENT_SHARE: f64 = 0.1;

type Outcome<T = ()> = Result<T, Failure>;

/// What a transaction is to do.
#[derive(Clone, Copy)]
pub enum Work {
    /// Any of the small kinds.
    Everyday,
    /// Replace the last bulk load with one of this many rows.
    Load(u32),
    /// The same in this region alone.
    Backlog(Region, u32),
    SchemaChange,
    /// Take a photograph, or change one.
    Photo,
    /// Take a photograph that is an attachment.
    Attachment,
    /// Add a load of this many rows to one region, with about this many bytes in each.
    Extra {
        rows: u32,
        row_bytes: u32,
    },
}

/// Makes the tables and their first rows.
pub fn create_tables(client: &mut Client) -> Result<(), postgres::Error> {
    client.batch_execute(include_str!("schema.sql"))?;
    client.batch_execute(&format!(
        "INSERT INTO cells (id, region)
         SELECT id, CASE WHEN id < {FIRST_ROAMER} THEN id / {SETTLED_PER_REGION} ELSE id % {REGIONS} END
         FROM generate_series(0, {CELLS} - 1) AS id;
         INSERT INTO gauges (region, number, level)
         SELECT region, number, 0
         FROM generate_series(0, {REGIONS} - 1) AS region, generate_series(0, {GAUGES_PER_REGION} - 1) AS number;
         CREATE MATERIALIZED VIEW totals AS SELECT region, count(*) AS cells FROM cells GROUP BY region"
    ))
}

/// One transaction on its way.
pub struct Transaction<'a> {
    pub client: &'a mut Client,
    pub member: &'a Member,
    pub random: &'a mut StdRng,
    pub write: &'a mut Write,
    /// Those that it may choose from.
    pub regions: Vec<Region>,
}

impl Transaction<'_> {
    /// Runs it to its COMMIT, or to its first error.
    pub fn run(mut self, work: Work) -> Outcome {
        let isolation = if self.random.random_bool(0.2) {
            "REPEATABLE READ"
        } else {
            "READ COMMITTED"
        };
        self.send(format!("BEGIN ISOLATION LEVEL {isolation}"))?;
        self.write.is_urgent = self.random.random_bool(URGENT_SHARE);
        if self.write.is_urgent {
            self.send("SET LOCAL siding.priority = 'urgent'".to_owned())?;
        }
        self.choose_regions()?;
        match work {
            Work::Everyday => self.everyday()?,
            Work::Load(rows) => self.load(rows)?,
            Work::Backlog(region, rows) => {
                self.regions = vec![region];
                self.load(rows)?;
            }
            Work::SchemaChange => self.change_schema()?,
            Work::Photo => self.change_photos()?,
            Work::Attachment => {
                let region = self.any_region();
                self.take_photo(region, true)?;
            }
            Work::Extra { rows, row_bytes } => self.add_load(rows, row_bytes)?,
        }
        self.mark()?;
        let is_too_wide = self.member.keeps_to_one_region && self.may_reach_two_regions();
        let end = if self.random.random_bool(0.02) || is_too_wide {
            "ROLLBACK"
        } else {
            "COMMIT"
        };
        self.send(end.to_owned()).map(drop)
    }

    /// A write to a row that moves, before it or meanwhile, is forwarded to the row's other regions.
    fn may_reach_two_regions(&self) -> bool {
        let write = &*self.write;
        let mut things = write.inserted.iter().chain(&write.deleted);
        write.marks.len() > 1
            || write.updates.iter().any(|update| update.0 >= FIRST_ROAMER)
            || things.any(|thing| matches!(thing, Thing::Tag { .. }))
            || write.photo.is_some_and(|change| change.made != write.id)
    }

    /// A tablet may have been given another region for a while.
    fn choose_regions(&mut self) -> Outcome {
        if self.member.keeps_to_one_region {
            self.regions = vec![self.any_region()];
        } else if !self.member.holds_everything() {
            let firsts = list((0..REGIONS).map(|region| region * SETTLED_PER_REGION));
            let held = self.send(format!("SELECT region FROM cells WHERE id IN ({firsts})"))?;
            self.regions.extend(
                held.iter()
                    .map(|row| row[0] as Region)
                    .filter(|region| !self.member.holds(*region)),
            );
        }
        Ok(())
    }

    fn everyday(&mut self) -> Outcome {
        let region = self.any_region();
        self.write.marks.push(region);
        if self.random.random_bool(0.05) {
            self.write.marks.push(UNSCOPED);
        }
        if self.random.random_bool(0.04) {
            let sql = format!(
                "INSERT INTO tickets (region) SELECT {region} FROM generate_series(1, 4) RETURNING number"
            );
            self.write.tickets = self.send(sql)?.concat();
        }
        if self.random.random_bool(0.03) {
            let sql = "SELECT nextval('vouchers') FROM generate_series(1, 80)";
            self.write.vouchers = self.send(sql.to_owned())?.concat();
        }
        // The founder would go back to its own greatest key, as PostgreSQL does, while its other client takes the next.
        if self.write.node != FOUNDER && self.random.random_bool(0.01) {
            self.set_sequences_to_greatest_keys()?;
        }
        let settled = region * SETTLED_PER_REGION..(region + 1) * SETTLED_PER_REGION;
        match self.random.random_range(0..100) {
            0..25 => self.overwrite(settled, 50),
            25..45 => self.overwrite(settled.start..settled.start + HOT_ROWS, 1),
            45..55 => self.add_site(region),
            55..62 => self.add_visit(region),
            62..69 => self.note_site(region),
            69..75 => self.delete_site(region),
            75..86 => self.overwrite(0..CELLS, 50),
            86..91 => self.overwrite(FIRST_ROAMER..CELLS, 5),
            91..95 => self.move_cell(region),
            _ => self.replace_tag(region),
        }
    }

    /// What many applications do at each start.
    fn set_sequences_to_greatest_keys(&mut self) -> Outcome {
        for (table, column) in [("marks", "id"), ("marks", "small"), ("tickets", "number")] {
            self.send(format!(
                "SELECT setval('{table}_{column}_seq', max({column})) FROM {table} HAVING count(*) > 0"
            ))?;
        }
        Ok(())
    }

    /// Writes one or both of `a` and `b` in some of these rows, as far as the node has them.
    fn overwrite(&mut self, rows: impl Iterator<Item = u32>, count: usize) -> Outcome {
        let rows = list(rows.choose_multiple(self.random, count));
        let columns = *[&[0][..], &[1], &[0, 1]]
            .choose(self.random)
            .expect("there are three");
        let before = self.send(format!(
            "SELECT id, a, b FROM cells WHERE id IN ({rows}) ORDER BY id FOR UPDATE"
        ))?;
        if before.is_empty() {
            return Ok(());
        }
        let changes = list(
            columns
                .iter()
                .map(|&column| format!("{} = {}", COLUMNS[column], self.write.id)),
        );
        let rows = list(before.iter().map(|row| row[0]));
        for row in self.send(format!(
            "UPDATE cells SET {changes}, replaced = ARRAY[a, b] WHERE id IN ({rows})
             RETURNING id, region, replaced[1], replaced[2]"
        ))? {
            let old = before
                .iter()
                .find(|old| old[0] == row[0])
                .expect("only those rows were asked for");
            self.write.updates.extend(
                columns
                    .iter()
                    .map(|&column| Update(row[0] as u32, column, old[1 + column] as Id)),
            );
            for &column in columns {
                let replaced = Update(row[0] as u32, column, row[2 + column] as Id);
                self.write.replaced.push(replaced);
            }
            self.write.marks.push(row[1] as Region);
        }
        Ok(())
    }

    fn move_cell(&mut self, from: Region) -> Outcome {
        let (to, id) = (self.any_region(), self.write.id);
        let roamers = self.send(format!(
            "SELECT id, mover FROM cells WHERE id >= {FIRST_ROAMER} AND region = {from}"
        ))?;
        let Some(&[cell, saw]) = roamers
            .choose(self.random)
            .map(Vec::as_slice)
            .filter(|_| to != from)
        else {
            return Ok(());
        };
        let sql = format!(
            "UPDATE cells SET region = {to}, mover = {id}, replaced = ARRAY[mover]
             WHERE id = {cell} AND region = {from} RETURNING replaced[1]"
        );
        if let Some(row) = self.send(sql)?.first() {
            let replaced = Update(cell as u32, MOVER, row[0] as Id);
            self.write.replaced.push(replaced);
            self.write
                .updates
                .push(Update(cell as u32, MOVER, saw as Id));
            self.write.moved_to = Some(to);
            self.write.marks.push(to);
        }
        Ok(())
    }

    fn replace_tag(&mut self, region: Region) -> Outcome {
        let Some(cell) = self.any(format!(
            "SELECT id FROM cells WHERE id >= {FIRST_ROAMER} AND region = {region}"
        ))?
        else {
            return Ok(());
        };
        let made = self.write.id;
        if self.random.random_bool(0.4) {
            let gone = self.send(format!(
                "DELETE FROM tags WHERE cell = {cell} RETURNING made"
            ))?;
            self.write.deleted.extend(gone.iter().map(|row| Thing::Tag {
                made: row[0] as Id,
                cell,
            }));
        }
        self.send(format!("INSERT INTO tags VALUES ({made}, {cell})"))?;
        self.write.inserted.push(Thing::Tag { made, cell });
        Ok(())
    }

    fn add_site(&mut self, region: Region) -> Outcome {
        let (made, code) = (
            self.write.id,
            region * CODES_PER_REGION + self.random.random_range(0..CODES_PER_REGION),
        );
        let sql = format!(
            "INSERT INTO sites (made, region, code) VALUES ({made}, {region}, {code}) RETURNING *"
        );
        self.write.filled = self
            .send(sql)?
            .concat()
            .into_iter()
            .skip(SITE_COLUMNS)
            .map(|value| value as Id)
            .collect();
        self.write.inserted.push(Thing::Site { made, region, code });
        Ok(())
    }

    fn add_visit(&mut self, region: Region) -> Outcome {
        let Some(site) = self.any_site(region)? else {
            return Ok(());
        };
        let made = self.write.id;
        self.send(format!(
            "INSERT INTO visits VALUES ({made}, {region}, {site})"
        ))?;
        self.write
            .inserted
            .push(Thing::Visit { made, region, site });
        Ok(())
    }

    fn note_site(&mut self, region: Region) -> Outcome {
        let Some(site) = self.any_site(region)? else {
            return Ok(());
        };
        let sql = format!(
            "UPDATE sites SET note = {} WHERE made = {site} RETURNING made",
            self.write.id
        );
        self.write.noted = self.any(sql)?;
        Ok(())
    }

    fn delete_site(&mut self, region: Region) -> Outcome {
        let Some(site) = self.any_site(region)? else {
            return Ok(());
        };
        let visits = self.send(format!(
            "DELETE FROM visits WHERE site = {site} RETURNING made"
        ))?;
        self.write
            .deleted
            .extend(visits.iter().map(|row| Thing::Visit {
                made: row[0] as Id,
                region,
                site,
            }));
        for row in self.send(format!(
            "DELETE FROM sites WHERE made = {site} RETURNING code, note"
        ))? {
            self.write.deleted.push(Thing::Site {
                made: site,
                region,
                code: row[0] as u32,
            });
            self.write.deleted_note = Some(row[1] as Id);
        }
        Ok(())
    }

    fn load(&mut self, rows: u32) -> Outcome {
        let regions = Vec::from_iter(self.regions.choose_multiple(self.random, 2).copied());
        let (made, rows) = (self.write.id, rows / regions.len() as u32);
        for region in regions {
            let gone = self.send(format!(
                "WITH gone AS (DELETE FROM loads WHERE region = {region} RETURNING made)
                 SELECT made, count(*) FROM gone GROUP BY made"
            ))?;
            let gone = gone.iter().map(|row| Thing::Load {
                made: row[0] as Id,
                region,
                rows: row[1] as u32,
            });
            self.write.deleted.extend(gone);
            self.send(format!(
                "INSERT INTO loads SELECT {made}, {region}, number, repeat('ballast ', 15) || md5({made} || ' ' || number)
                 FROM generate_series(1, {rows}) AS number"
            ))?;
            self.write.inserted.push(Thing::Load { made, region, rows });
            self.write.marks.push(region);
        }
        Ok(())
    }

    /// It overwrites cells too, which merges and small commits keep writing meanwhile.
    fn add_load(&mut self, rows: u32, row_bytes: u32) -> Outcome {
        let (made, region) = (self.write.id, self.any_region());
        self.send(format!(
            "INSERT INTO loads SELECT {made}, {region}, number, repeat(md5({made} || ' ' || number), {row_bytes} / 32)
             FROM generate_series(1, {rows}) AS number"
        ))?;
        self.write.inserted.push(Thing::Load { made, region, rows });
        self.write.marks.push(region);
        self.overwrite(
            region * SETTLED_PER_REGION..(region + 1) * SETTLED_PER_REGION,
            50,
        )
    }

    /// The schema is on every node, so this leaves its mark in every region.
    fn change_schema(&mut self) -> Outcome {
        self.write.marks.extend(0..REGIONS);
        // The others borrow the right. These fork the schema whenever its owner is out of reach.
        if self.write.id.is_multiple_of(2) {
            self.send("SELECT 1 FROM siding.take_schema()".to_owned())?;
        }
        let present = self.send(super::reader::ADDED_COLUMNS.to_owned())?;
        for row in present.iter().skip(ADDITIONS_MAX - 1) {
            let made = row[0] as Id;
            self.send(format!(
                "ALTER TABLE sites DROP COLUMN added_{made}; DROP INDEX added_{made}"
            ))?;
            self.write.deleted.push(Thing::Addition { made });
        }
        let made = self.write.id;
        self.send(format!(
            "ALTER TABLE sites ADD COLUMN added_{made} int DEFAULT {made};
             CREATE INDEX added_{made} ON loads (made, (number + {made}))"
        ))?;
        self.write.inserted.push(Thing::Addition { made });
        Ok(())
    }

    fn mark(&mut self) -> Outcome {
        self.write.marks.sort_unstable();
        self.write.marks.dedup();
        if self.write.marks.contains(&UNSCOPED) {
            self.send(format!("INSERT INTO notices VALUES ({})", self.write.id))?;
        }
        let regions = self
            .write
            .marks
            .iter()
            .filter(|region| **region != UNSCOPED);
        let rows = list(regions.map(|region| format!("({}, {region})", self.write.id)));
        let serials = self.send(format!(
            "INSERT INTO marks (made, region) VALUES {rows} RETURNING id, small"
        ))?;
        self.write.serials = serials.iter().map(|row| (row[0], row[1])).collect();
        Ok(())
    }

    fn any_region(&mut self) -> Region {
        *self
            .regions
            .choose(self.random)
            .expect("a node holds some region")
    }

    fn any_site(&mut self, region: Region) -> Outcome<Option<Id>> {
        // Often the newest, so that one site is noted in quick succession, and deleted meanwhile.
        let limit = if self.random.random() { "1" } else { "ALL" };
        self.any(format!(
            "SELECT made FROM sites WHERE region = {region} ORDER BY made DESC LIMIT {limit}"
        ))
    }

    /// One of the query's values.
    fn any(&mut self, sql: String) -> Outcome<Option<u32>> {
        Ok(self.send(sql)?.choose(self.random).map(|row| row[0] as u32))
    }

    fn send(&mut self, sql: String) -> Outcome<Vec<Vec<i64>>> {
        let rows = numbers(self.client, &sql);
        self.write.sent.push(sql);
        rows
    }
}

fn list(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}
