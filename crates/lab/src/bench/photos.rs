//! `photo-week` and `photo-patchy`: resync with photographs.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::Client;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use siding_fleet::{Direction, Fleet, Link, Node, Profile, wait_until};

use super::arrival::{self, POLL_INTERVAL, Watcher};
use super::site::{self, Site};
use super::tablet_return::{ReturnOptions, tablet_return};
use super::{Options, PATIENCE, Report, WEEK};
use crate::harrowgate::{Record, Region};

pub(super) const SCHEMA: &str = "
    CREATE TABLE pictures (id int PRIMARY KEY, region_id int NOT NULL, caption text, jpeg bytea);
    SELECT siding.set_scope_column('pictures', 'region_id');
    CREATE TABLE photo_notes (id int PRIMARY KEY, region_id int NOT NULL);
    SELECT siding.set_scope_column('photo_notes', 'region_id')";
pub(super) const AS_ATTACHMENTS: &str = "SELECT siding.set_attachment('pictures', 'jpeg')";

const WEEK_PHOTOS: u64 = 60;
const WEEK_PHOTO_BYTES: usize = 2_000_000;
/// The pause between the commits that are timed while photographs fill the link.
const COMMIT_INTERVAL: Duration = Duration::from_secs(1);

const PATCHY_LARGE_BYTES: u64 = 5_000_000;
const PATCHY_PHOTOS: u64 = 150;
const PATCHY_PHOTO_BYTES: usize = 200_000;

/// The options of `photo-week`.
#[derive(Clone, Debug, clap::Args)]
pub struct PhotoWeekOptions {
    /// The tablet's link, and its mate's.
    #[arg(long, value_name = "PROFILE", default_value = "poor")]
    pub link: Profile,
    /// Do not run `return` first, to compare the rows' time with.
    #[arg(long)]
    pub no_comparison: bool,
}

/// The options of `photo-patchy`.
#[derive(Clone, Debug, clap::Args)]
pub struct PhotoPatchyOptions {
    /// The link. By default it is `patchy` at 1 Mbit/s.
    #[arg(long, value_name = "PROFILE")]
    pub link: Option<Profile>,
}

/// Photographs that a seed can make again, so that none has to be kept for the check.
pub(super) struct Album {
    pub(super) seed: u64,
    pub(super) region: Region,
    pub(super) lengths: Vec<usize>,
}

impl Album {
    /// Like a JPEG, it does not compress.
    fn photo(&self, number: usize) -> Vec<u8> {
        let mut bytes = vec![0; self.lengths[number]];
        StdRng::seed_from_u64((self.seed << 20) + number as u64).fill_bytes(&mut bytes);
        bytes
    }

    fn bytes(&self) -> u64 {
        self.lengths.iter().sum::<usize>() as u64
    }

    pub(super) fn take(&self, client: &mut Client, number: usize) -> Result<()> {
        client.execute(
            "INSERT INTO pictures VALUES ($1, $2, 'a cracked fishplate', $3)",
            &[&(number as i32), &(self.region as i32), &self.photo(number)],
        )?;
        Ok(())
    }

    fn check(&self, client: &mut Client, number: usize) -> Result<()> {
        let row = client.query_one(
            "SELECT jpeg FROM pictures WHERE id = $1",
            &[&(number as i32)],
        )?;
        let is_right = row.try_get::<_, &[u8]>(0)? == self.photo(number);
        ensure!(is_right, "photograph {number} is not as it was taken");
        Ok(())
    }

    /// Only for a node that cannot reach any other, so that it fetches nothing for the check.
    pub(super) fn check_all(&self, node: &Node) -> Result<()> {
        let mut client = node.connect()?;
        (0..self.lengths.len()).try_for_each(|number| self.check(&mut client, number))
    }
}

fn count(client: &mut Client, query: &str) -> Result<u64> {
    Ok(client.query_one(query, &[])?.try_get::<_, i64>(0)? as u64)
}

pub(super) fn local_attachments(client: &mut Client) -> Result<u64> {
    count(
        client,
        "SELECT count(*) FROM siding.attachments WHERE is_local",
    )
}

/// Runs `photo-week`.
pub fn photo_week(options: &Options, variant: &PhotoWeekOptions) -> Result<Report> {
    let link = variant.link;
    let mut plain_time = None;
    if !variant.no_comparison {
        plain_time = tablet_return(options, &ReturnOptions::plain(link))?.figure("time");
    }

    let mut site = Site::start(options, 1, link)?;
    let region = site.tablets[0].region;
    let mut depot_client = site.depot.connect()?;
    depot_client.batch_execute(&format!("{SCHEMA}; {AS_ATTACHMENTS}"))?;
    site.tablets[0].node.wait_for_sync()?;
    site.go_offline()?;
    let (dataset, depot, tablet) = (&site.dataset, &site.depot, &site.tablets[0]);
    let album = Album {
        seed: options.seed,
        region,
        lengths: vec![WEEK_PHOTO_BYTES; options.scaled(WEEK_PHOTOS).max(3) as usize],
    };
    let owed = site::work(dataset, depot, 0, region, options.scaled(WEEK / 3))?;
    let (mate, mate_link) = site.enrol_mate(options, 1)?;
    mate_link.set_profile(link);
    let rows = options.scaled(WEEK);
    let take = |client: &mut _, number| album.take(client, number);
    let brought = site::spread_through(&tablet.node, rows, album.lengths.len(), take, || {
        site::work(dataset, &tablet.node, 1, region, rows)
    })?;
    let record: Record = [owed, brought].into_iter().collect();
    let digest = dataset.digest(&record);
    let mut watchers = vec![
        Watcher::new(&tablet.node, vec![region], &digest)?,
        Watcher::new(depot, vec![region], &digest)?,
    ];
    for node in [&tablet.node, depot, &mate] {
        site::settle(node)?;
    }

    let mut report = Report::new(format!(
        "photo-week on {}, seed {}",
        link.name, options.seed
    ));
    report.count("depot rows", dataset.size(&dataset.regions()));
    report.count("photographs", album.lengths.len() as u64);
    tablet.link.reset_traffic();
    tablet.link.heal();
    let link_up = Instant::now();
    arrival::wait_for_all(&mut watchers, link_up)?;
    let all_photos = format!(
        "SELECT (count(*) = {})::int::bigint FROM pictures",
        album.lengths.len()
    );
    arrival::wait_for_row(&mut depot_client, &all_photos, POLL_INTERVAL)?;
    let rows_time = link_up.elapsed();
    let row_bytes = tablet.link.traffic(Direction::Up).bytes;
    report.seconds("rows' time", rows_time);
    report.seconds("link floor by then", link.time_to_send(row_bytes));
    if let Some(plain_time) = plain_time {
        report.add("return's time", plain_time, "s");
        report.add(
            "rows against return",
            rows_time.as_secs_f64() / plain_time,
            "x",
        );
    }

    eprintln!("waiting for the photographs ...");
    let latencies = commit_until_all_are_in(&album, &tablet.node, depot)?;
    let time = link_up.elapsed();
    report.latencies("commit behind photographs", latencies);
    report.seconds("time", time);
    report.count("bytes up", tablet.link.traffic(Direction::Up).bytes);
    let floor = link.time_to_send(album.bytes());
    report.seconds("photographs' floor", floor);
    report.add(
        "photographs' share of the link",
        100.0 * floor.div_duration_f64(time - rows_time),
        "%",
    );
    report.megabytes("tablet peak resident", tablet.node.usage()?.peak_resident);

    open_one_on_mate(&album, &mate, &mate_link, link, &mut report)?;
    arrival::verify_changes(watchers, dataset, &record, &Record::default())?;
    let mut tablet_client = tablet.node.connect()?;
    arrival::wait_for_row(
        &mut tablet_client,
        "SELECT siding.reached_depot()::int::bigint",
        POLL_INTERVAL,
    )?;
    tablet.link.cut();
    mate_link.cut();
    album.check_all(depot)?;
    site.verify(&record)?;
    Ok(report)
}

/// Commits on the tablet now and then until the depot has every photograph. Returns how long each
/// commit took to show there.
fn commit_until_all_are_in(album: &Album, tablet: &Node, depot: &Node) -> Result<Vec<Duration>> {
    let (mut writer, mut reader) = (tablet.connect()?, depot.connect()?);
    let (began, mut latencies) = (Instant::now(), Vec::new());
    let mut next_commit = began;
    while local_attachments(&mut reader)? < album.lengths.len() as u64 {
        ensure!(began.elapsed() < PATIENCE, "the photographs never arrive");
        if Instant::now() < next_commit {
            std::thread::sleep(POLL_INTERVAL);
            continue;
        }
        let (id, start) = (latencies.len(), Instant::now());
        writer.batch_execute(&format!(
            "INSERT INTO photo_notes VALUES ({id}, {})",
            album.region
        ))?;
        let query = format!("SELECT count(*) FROM photo_notes WHERE id = {id}");
        arrival::wait_for_row(&mut reader, &query, Duration::from_millis(5))?;
        latencies.push(start.elapsed());
        next_commit = Instant::now() + COMMIT_INTERVAL;
    }
    Ok(latencies)
}

fn open_one_on_mate(
    album: &Album,
    mate: &Node,
    link: &Link,
    profile: Profile,
    report: &mut Report,
) -> Result<()> {
    mate.wait_for_sync()?;
    let mut client = mate.connect()?;
    ensure!(
        local_attachments(&mut client)? == 0,
        "the mate has fetched photographs unasked"
    );
    link.reset_traffic();
    let start = Instant::now();
    album.check(&mut client, album.lengths.len() / 2)?;
    let (time, floor) = (
        start.elapsed(),
        profile.time_to_send(WEEK_PHOTO_BYTES as u64),
    );
    ensure!(
        local_attachments(&mut client)? == 1,
        "the mate has not kept just the one that it opened"
    );
    report.seconds("mate opens one", time);
    report.add("that against its floor", time.div_duration_f64(floor), "x");
    report.add(
        "mate's bytes against the photograph",
        link.bytes() as f64 / WEEK_PHOTO_BYTES as f64,
        "x",
    );
    Ok(())
}

/// Runs `photo-patchy`: ordinary values and attachments side by side, each in a fleet of its own.
pub fn photo_patchy(options: &Options, variant: &PhotoPatchyOptions) -> Result<Report> {
    let profile = variant.link.unwrap_or(Profile {
        bits_per_second: Some(1_000_000),
        ..Profile::PATCHY
    });
    let mut lengths = vec![PATCHY_PHOTO_BYTES; options.scaled(PATCHY_PHOTOS) as usize];
    lengths.insert(0, options.scaled(PATCHY_LARGE_BYTES) as usize);
    let album = Album {
        seed: options.seed,
        region: 1,
        lengths,
    };
    let kinds = [("ordinary", false), ("attachments", true)];
    let outcomes = crate::parallel::map(kinds, kinds.len(), |(_, are_attachments)| {
        deliver_with_restarts(options, &album, profile, are_attachments)
    })?;

    let mut report = Report::new(format!(
        "photo-patchy on {}, seed {}",
        profile.name, options.seed
    ));
    report.count("values", album.lengths.len() as u64);
    report.count("their bytes", album.bytes());
    report.seconds(
        "their floor on a steady link",
        profile.time_to_send(album.bytes()),
    );
    for ((kind, _), (time, bytes)) in kinds.into_iter().zip(outcomes) {
        report.seconds(format!("{kind}: time"), time);
        report.count(format!("{kind}: bytes"), bytes);
        report.add(
            format!("{kind}: bytes against the values"),
            bytes as f64 / album.bytes() as f64,
            "x",
        );
    }
    Ok(report)
}

/// Kills the tablet when a third of the album has crossed the link, and the depot at two thirds.
/// Returns the time, and the bytes that the link carried both ways.
fn deliver_with_restarts(
    options: &Options,
    album: &Album,
    profile: Profile,
    are_attachments: bool,
) -> Result<(Duration, u64)> {
    let fleet = Fleet::temporary(&options.binary)?;
    let mut depot = site::depot_settings(&fleet, 0).start()?;
    depot.connect()?.batch_execute(SCHEMA)?;
    if are_attachments {
        depot.connect()?.batch_execute(AS_ATTACHMENTS)?;
    }
    let link = site::link(
        options,
        depot.sync_address(),
        are_attachments.into(),
        Profile::PERFECT,
    )?;
    let invite = depot.invite(&[&album.region.to_string()])?;
    let settings = site::tablet_settings(&fleet, 0).join(invite);
    let mut tablet = settings.peer(link.address()).start()?;
    tablet.wait_for_sync()?;
    link.cut();
    let mut client = tablet.connect()?;
    (0..album.lengths.len()).try_for_each(|number| album.take(&mut client, number))?;
    tablet.restart()?;

    link.set_profile(profile);
    link.reset_traffic();
    link.heal();
    let link_up = Instant::now();
    for (thirds, node) in [(1, &mut tablet), (2, &mut depot)] {
        wait_until("more has crossed the link", PATIENCE, || {
            Ok(link.bytes() >= album.bytes() * thirds / 3)
        })?;
        eprintln!(
            "killing the {} after {:.0?} ...",
            node.name(),
            link_up.elapsed()
        );
        node.kill();
        node.restart()?;
    }
    let mut client = depot.connect()?;
    wait_until("the depot has every photograph", PATIENCE, || {
        let present = if are_attachments {
            local_attachments(&mut client)?
        } else {
            count(&mut client, "SELECT count(*) FROM pictures")?
        };
        Ok(present == album.lengths.len() as u64)
    })?;
    let outcome = (link_up.elapsed(), link.bytes());
    link.cut();
    album.check_all(&depot)?;
    Ok(outcome)
}
