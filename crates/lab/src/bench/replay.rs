//! `replay`: the merges of `week-end`, from a recording, in one process on one machine.
//!
//! `week-end` needs eleven machines and half an hour, most of it to make the tablets' work. This
//! scenario makes that work once, and records it as documents beside backups of the nodes. A
//! recording says nothing of how the store lays out its keys, so the same one can be replayed
//! into each layout that is to be compared.
//!
//! It measures the store that is linked into the lab, and leaves out the network and the transfer
//! format. The node binary restores the backups beforehand, and checks every row afterwards.

mod recording;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use siding_fleet::{Fleet, Usage};
use siding_store::{Direction, HistoryKeeper, Packed, Publication, Store};
use siding_tables::Database;

use super::{Options, Report, site, stopped_node};
use crate::harrowgate::{Region, UNSCOPED};
use crate::parallel;
use recording::Recording;

/// What is replayed, and into which node.
#[derive(Clone, Debug, clap::Args)]
pub struct ReplayOptions {
    /// How many weeks of work. They are dealt out over the regions.
    #[arg(long, default_value_t = 75, value_parser = clap::value_parser!(u16).range(1..900))]
    pub uploads: u16,
    /// How many of the ten regions have any.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..=10))]
    pub regions: u8,
    /// Merge each upload in steps of this many items, as when a backlog is merged while it arrives.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub step: Option<u32>,
    /// Replay the first region's uploads into a tablet, rather than all into the depot.
    #[arg(long)]
    pub tablet: bool,
    /// How many uploads are merged in one step.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub together: u16,
    /// Take the uploads one region after another, rather than a region each in turn.
    #[arg(long)]
    pub by_region: bool,
    /// Keep no history, to show what that costs.
    #[arg(long)]
    pub no_history: bool,
    /// How many threads the depot merges on. A head office has more cores than a regional depot.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: u16,
}

impl ReplayOptions {
    /// The memory that the node is given.
    pub fn cache_bytes(&self) -> usize {
        if self.tablet { 256 << 20 } else { 8192 << 20 }
    }
}

/// Runs `replay`.
pub fn replay(options: &Options, replay: &ReplayOptions) -> Result<Report> {
    let parent = options.keep.clone().unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)?;
    let fleet = Fleet::temporary_in(&options.binary, &parent)?;
    let shelf = options.keep.as_deref().unwrap_or(fleet.folder());
    let recording = Recording::provide(shelf, options, replay)?;

    let dataset = options.dataset();
    let (name, settings, mut regions) = if replay.tablet {
        ("tablet", site::tablet_settings(&fleet, 0), vec![1])
    } else {
        ("depot", site::depot_settings(&fleet, 0), dataset.regions())
    };
    let mut node = settings.stopped()?;
    let mut store_options = siding_store::Options {
        cache_bytes: replay.cache_bytes(),
        threads: if replay.tablet {
            2
        } else {
            replay.threads.into()
        },
        ..Default::default()
    };
    if replay.no_history {
        store_options.history_days = 0;
    }
    let mut report = Report::new(format!("replay into a {name}, seed {}", options.seed));
    report.count("rows beforehand", dataset.size(&regions));

    let started = Instant::now();
    let backup = recording.backup(name);
    restore(options, &backup, node.data(), store_options.cache_bytes)?;
    report.seconds("restoring", started.elapsed());

    let mut uploads = recording.uploads_of(&regions);
    if replay.by_region {
        uploads.sort_by_key(|(region, _)| *region);
    }
    stopped_node::with_store_as(node.data(), store_options, |store| {
        merge_all(store, node.data(), &uploads, replay, &mut report)
    })?;
    eprintln!("{}", report.unchecked());

    eprintln!("checking every row ...");
    node.restart()?;
    regions.push(UNSCOPED);
    dataset.verify_digest(&recording.digest()?, &mut node.connect()?, &regions)?;
    site::verify_conflicts(&node)?;
    Ok(report)
}

fn restore(options: &Options, backup: &Path, data: &Path, cache_bytes: usize) -> Result<()> {
    let status = Command::new(&options.binary)
        .args(["restore", "--cache-mb", &(cache_bytes >> 20).to_string()])
        .arg("--data")
        .args([data, backup])
        .stdout(std::io::stderr())
        .status()?;
    ensure!(status.success(), "could not restore {}", backup.display());
    Ok(())
}

/// Merges `uploads`, checks them for conflicts, and lets compaction finish.
fn merge_all(
    store: &Arc<Store>,
    data: &Path,
    uploads: &[(Region, PathBuf)],
    replay: &ReplayOptions,
    report: &mut Report,
) -> Result<()> {
    let database = Database::new(Arc::clone(store))?;
    database.settle()?;
    HistoryKeeper::default().tidy(store)?;
    let at_start = cpu_when_compacted(store)?;
    let written_at_start = bytes_written()?;
    report.megabytes("disk beforehand", bytes_in(data)?);

    eprintln!("merging {} uploads ...", uploads.len());
    let started = Instant::now();
    // A node reads its peers' uploads side by side as they arrive, before it merges the first.
    let threads = store.options().threads;
    let step = replay.step.map_or(usize::MAX, |step| step as usize);
    let read = |(_, path): &(Region, PathBuf)| recording::read(path, store, step);
    let mut read = parallel::map(uploads, threads, read)?;
    let after_reading = cpu()?;

    let mut items = 0;
    for together in read.chunks_mut(replay.together.into()) {
        while together.iter().any(|steps| !steps.is_empty()) {
            let mut publication = Publication::default();
            for (batch, heads) in together.iter_mut().filter_map(VecDeque::pop_front) {
                items += batch.len();
                publication.batches.push(batch);
                publication.heads.extend(heads);
            }
            store.publish(publication)?;
        }
    }
    let time = started.elapsed();
    let after_merging = cpu()?;
    report.add("index seek after merging", seek_micros(store)?, "µs");
    HistoryKeeper::default().tidy(store)?;
    // A node, too, looks for conflicts only once compaction is done.
    let after_compacting = cpu_when_compacted(store)?;
    database.settle()?;
    let after_checking = cpu_when_compacted(store)?;
    while store.pack_rows()? != Packed::Nothing {}
    let at_end = cpu_when_compacted(store)?;
    report.add("index seek when quiet", seek_micros(store)?, "µs");

    report.count("uploads", uploads.len() as u64);
    report.count("items", items as u64);
    report.megabytes("disk afterwards", bytes_in(data)?);
    report.megabytes(
        "peak resident",
        Usage::of(std::process::id())?.peak_resident,
    );
    report.seconds("cpu to read and sort", after_reading - at_start);
    report.seconds("cpu to merge", after_merging - after_reading);
    report.seconds(
        "cpu to compact afterwards",
        after_compacting - after_merging,
    );
    report.seconds(
        "cpu to look for conflicts",
        after_checking - after_compacting,
    );
    report.seconds("cpu to pack rows", at_end - after_checking);
    report.seconds("cpu until quiet", at_end - at_start);
    let micros = (at_end - at_start).as_secs_f64() * 1e6;
    report.add("that for each item", micros / items as f64, "µs");
    let written = (bytes_written()? - written_at_start) as f64;
    report.add("written for each item", written / items as f64, "bytes");
    report.seconds("time", time);
    Ok(())
}

/// The median time to begin a scan of an index past the page cache. It grows with the files that await compaction.
fn seek_micros(store: &Store) -> Result<f64> {
    let (snapshot, mut times) = (store.snapshot(), Vec::new());
    for start in (1..=25).cycle().take(200) {
        let began = Instant::now();
        snapshot
            .entries(&[start], None, Direction::Forward)
            .advance()?;
        times.push(began.elapsed());
    }
    times.sort_unstable();
    Ok(times[times.len() / 2].as_secs_f64() * 1e6)
}

fn cpu() -> Result<Duration> {
    Ok(Usage::of(std::process::id())?.cpu)
}

/// Compaction is all that a store does by itself.
fn cpu_when_compacted(store: &Store) -> Result<Duration> {
    const SAMPLE: Duration = Duration::from_millis(300);
    loop {
        let before = cpu()?;
        std::thread::sleep(SAMPLE);
        if !store.is_compaction_behind() && cpu()? - before < SAMPLE / 10 {
            return cpu();
        }
    }
}

/// All that this process has written to files so far, scratch files included.
fn bytes_written() -> Result<u64> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let written = counters.lines().find_map(|it| it.strip_prefix("wchar: "));
    Ok(written.context("the kernel counts no writes")?.parse()?)
}

fn bytes_in(folder: &Path) -> Result<u64> {
    let mut bytes = 0;
    for entry in std::fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            bytes += bytes_in(&entry.path())?;
        } else {
            bytes += entry.metadata()?.len();
        }
    }
    Ok(bytes)
}
