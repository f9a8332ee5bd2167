//! Urgent transactions, and the seconds of signal that they take to pass a backlog.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::Client;
use siding_fleet::{Link, Node, Profile, wait_until};

use super::{DEPOT, MATE, TABLET};
use crate::bench::photos::{Album, local_attachments};
use crate::bench::{Options, PATIENCE, Report};
use crate::harrowgate::Region;

pub(super) const SCHEMA: &str = "
    CREATE TABLE alarms (id int, part int, region_id int NOT NULL, PRIMARY KEY (id, part));
    SELECT siding.set_scope_column('alarms', 'region_id')";
const BEGIN_URGENT: &str = "BEGIN; SET LOCAL siding.priority = 'urgent'";
const PARTS: i64 = 3;
const WAYS: [(&str, usize, usize); 3] = [
    ("tablet to depot", TABLET, DEPOT),
    ("depot to tablet", DEPOT, TABLET),
    ("tablet to mate", TABLET, MATE),
];

const OTHER_PHOTOS: u64 = 40;
const PHOTO_BYTES: usize = 200_000;

struct Alarm {
    way: usize,
    /// The seconds of signal that had passed when it was committed, and when it showed.
    raised: Duration,
    shown: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Alarms(Vec<Alarm>);

impl Alarms {
    /// Commits one for each way.
    pub(super) fn raise(
        &mut self,
        clients: &mut [Client],
        region: Region,
        signal: Duration,
    ) -> Result<()> {
        for (way, &(_, from, _)) in WAYS.iter().enumerate() {
            let id = self.0.len();
            clients[from].batch_execute(&format!(
                "{BEGIN_URGENT}; INSERT INTO alarms SELECT {id}, n, {region} FROM generate_series(1, {PARTS}) n; COMMIT"
            ))?;
            self.0.push(Alarm {
                way,
                raised: signal,
                shown: None,
            });
        }
        Ok(())
    }

    /// Notes those that have arrived, and says whether all have.
    pub(super) fn look(&mut self, clients: &mut [Client], signal: Duration) -> Result<bool> {
        for (id, alarm) in self
            .0
            .iter_mut()
            .enumerate()
            .filter(|(_, it)| it.shown.is_none())
        {
            let query = format!("SELECT count(*) FROM alarms WHERE id = {id}");
            let parts: i64 = clients[WAYS[alarm.way].2]
                .query_one(&query, &[])?
                .try_get(0)?;
            ensure!(
                parts == 0 || parts == PARTS,
                "an urgent transaction is torn"
            );
            alarm.shown = (parts == PARTS).then_some(signal);
        }
        Ok(self.0.iter().all(|alarm| alarm.shown.is_some()))
    }

    pub(super) fn report(&self, report: &mut Report) {
        for (way, (name, ..)) in WAYS.iter().enumerate() {
            let alarms = self.0.iter().filter(|alarm| alarm.way == way);
            let mut waits = alarms.filter_map(|alarm| Some(alarm.shown? - alarm.raised));
            // The first was committed offline, so its time includes finding the depot.
            report.seconds(
                format!("urgent, {name}: from link-up"),
                waits.next().unwrap_or_default(),
            );
            report.seconds(
                format!("urgent, {name}: slowest"),
                waits.max().unwrap_or_default(),
            );
        }
    }
}

/// Has the tablet take an urgent photograph while many others are waiting to cross.
pub(super) fn time_a_photograph(
    options: &Options,
    [tablet, depot]: [&Node; 2],
    (link, profile): (&Link, Profile),
    region: Region,
    report: &mut Report,
) -> Result<()> {
    let others = options.scaled(OTHER_PHOTOS).max(4) as usize;
    let album = Album {
        seed: options.seed,
        region,
        lengths: vec![PHOTO_BYTES; others + 1],
    };
    let (mut writer, mut reader) = (tablet.connect()?, depot.connect()?);
    link.cut();
    (0..others).try_for_each(|number| album.take(&mut writer, number))?;
    link.heal();
    let link_up = Instant::now();
    wait_until("photographs are crossing", PATIENCE, || {
        Ok(local_attachments(&mut reader)? > 0)
    })?;

    let before = local_attachments(&mut reader)?;
    writer.batch_execute(BEGIN_URGENT)?;
    album.take(&mut writer, others)?;
    writer.batch_execute("COMMIT")?;
    let taken = profile.time_up(link_up.elapsed());
    let query = format!(
        "SELECT FROM siding.attachments a JOIN pictures p ON a.row_id = p._row_id WHERE p.id = {others} AND a.is_local"
    );
    wait_until("the urgent photograph has crossed", PATIENCE, || {
        Ok(!reader.query(&query, &[])?.is_empty())
    })?;
    let time = profile.time_up(link_up.elapsed()) - taken;
    report.seconds("urgent photograph", time);
    let floor = profile.time_to_send(PHOTO_BYTES as u64);
    report.add(
        "its share of the link",
        100.0 * floor.div_duration_f64(time),
        "%",
    );
    report.count(
        "others that crossed meanwhile",
        local_attachments(&mut reader)? - before - 1,
    );

    link.set_profile(Profile::PERFECT);
    wait_until("all photographs have crossed", PATIENCE, || {
        Ok(local_attachments(&mut reader)? > others as u64)
    })?;
    link.cut();
    album.check_all(depot)?;
    link.heal();
    Ok(())
}
