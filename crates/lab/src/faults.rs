//! Hurts a fleet of real nodes while clients use it, and checks what the clients saw against each promise.
//!
//! ```text
//! trouble ---> machines (nodes, links, hardware) <--- clients (writer, reader)
//!     `------------------> record <--------------------'
//!                             `---> check ---> Verdict
//! ```
//!
//! The seed fixes what each client and each source of faults draws, but not how threads and processes interleave. So a
//! run that fails leaves its record, logs and folders behind. docs/guarantees.md lists the promises.

mod check;
mod clients;
mod export;
mod glance;
pub mod hardware;
mod machines;
mod photos;
mod reader;
mod record;
mod sql;
mod trouble;
mod writer;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use siding_fleet::wait_until;
use tempfile::TempDir;

pub use check::Verdict;
use clients::Clients;
use hardware::Switch;
use machines::{DEPOTS, Machines, Style};
use record::{Event, Member, REGIONS, Recorder};
pub use trouble::Fault;

/// The time within which nodes are promised to agree.
const PROMISED_SECONDS: u64 = 60;

/// What to run.
#[derive(Clone, clap::Args)]
pub struct Options {
    /// The node's binary.
    #[arg(long, default_value = "target/release/siding")]
    pub binary: PathBuf,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many runs to make, each with the next seed.
    #[arg(long, default_value_t = 1)]
    pub runs: u64,
    /// Three are depots, one is strict and the rest are tablets. At least 7.
    #[arg(long, default_value_t = 20)]
    pub nodes: usize,
    /// How long the faults go on.
    #[arg(long, default_value_t = 120)]
    pub seconds: u64,
    /// Only these faults. Default: all.
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Fault>,
    /// Start the founder and half of the other nodes with the previous release, and upgrade most of them in mid-run.
    #[arg(long)]
    pub mixed: bool,
    /// How long nodes have to agree after the last write.
    #[arg(long, default_value_t = PROMISED_SECONDS)]
    pub limit_seconds: u64,
    /// Where each run makes a folder for its nodes and its record. Default: the system's temporary folder.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Start and hurt no nodes, but use these, which something else hurts for --seconds. They are a new fleet whose
    /// clocks agree within 0.2 s. The first three are depots. A tablet calls only those, and its URL ends with its
    /// scopes, from 0 to 3: `#0,1`. That of a strict node whose peers are the first two ends with `#strict`.
    #[arg(long = "url")]
    pub urls: Vec<String>,
}

/// Makes one run with `seed`. Its folder is kept unless it passes. It fails if a fault that was named never happened.
pub fn run(options: &Options, seed: u64) -> Result<Verdict> {
    let parent = options.dir.clone().unwrap_or_else(std::env::temp_dir);
    let folder = TempDir::with_prefix_in(
        format!("siding-faults-{seed}-"),
        std::path::absolute(parent)?,
    )?
    .keep();
    let record = folder.join("record.jsonl");
    let recorder = Recorder::create(&record)?;
    eprintln!(
        "seed {seed}: {} s of faults in {}",
        options.seconds,
        folder.display()
    );
    match options.urls.is_empty() {
        true => run_own_fleet(options, seed, &folder, recorder)?,
        false => run_given_fleet(options, seed, recorder)?,
    }
    let verdict = check_record(&record)?;
    for fault in options.faults.iter().filter(|_| verdict.is_clean()) {
        let name = fault.name();
        let has_happened = verdict.count(&format!("fault-{name}")) > 0;
        ensure!(has_happened, "seed {seed}: the fault {name} never happened");
    }
    // A run with a longer limit may pass and yet be slower than was promised. That too must be looked into.
    if !verdict.is_clean() || verdict.count("agreed-after-ms") > PROMISED_SECONDS * 1000 {
        eprintln!(
            "seed {seed}: the record, logs and folders stay in {}",
            folder.display()
        );
    } else {
        // A node that was only just killed may still be writing there.
        _ = std::fs::remove_dir_all(folder);
    }
    Ok(verdict)
}

/// Checks the record of an earlier run.
pub fn check_record(path: &Path) -> Result<Verdict> {
    check::check(&record::load(path)?)
}

fn run_own_fleet(options: &Options, seed: u64, folder: &Path, recorder: Recorder) -> Result<()> {
    let fleet = Machines::start(
        &options.binary,
        folder,
        options.nodes,
        Style::of(seed, options.mixed),
        seed,
    )?;
    let urls = fleet
        .machines
        .iter()
        .map(|machine| machine.lock().node.url())
        .collect();
    let folders = fleet
        .machines
        .iter()
        .map(|machine| machine.lock().node.data().to_owned())
        .collect();
    let clients = Clients::new(recorder, fleet.members.clone(), urls, folders);
    prepare(&clients, fleet.clone_index(), Duration::from_millis(1))?;

    let faults = if options.faults.is_empty() {
        Fault::value_variants()
    } else {
        &options.faults
    };
    let (threads, is_over) = (clients.start(seed), AtomicBool::new(false));
    thread::scope(|scope| {
        let supervisor = scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                trouble::supervise(&fleet, &clients)?;
                thread::sleep(Duration::from_millis(250));
            }
            Ok(())
        });
        // The other runs keep no history, and so have no feed.
        let exporter = (!fleet.style.collects_promptly).then(|| {
            let depot = fleet.machines[0].lock().node.url();
            let (is_over, recorder) = (&is_over, &clients.recorder);
            let limit = Duration::from_secs(options.limit_seconds);
            scope.spawn(move || export::follow(&depot, is_over, limit, recorder))
        });
        let outcome = trouble::cause(
            &fleet,
            &clients,
            faults,
            seed,
            Duration::from_secs(options.seconds),
        );
        clients.finish(
            threads,
            Duration::from_secs(options.limit_seconds),
            fleet.style.collects_promptly,
        );
        let freed = await_freeing(&fleet, &clients, Duration::from_secs(options.limit_seconds));
        is_over.store(true, Ordering::Relaxed);
        outcome
            .and(freed)
            .and(exporter.map_or(Ok(()), |it| it.join().expect("the export panicked")))
            .and(supervisor.join().expect("the supervisor panicked"))
    })?;

    for (node, machine) in fleet.machines.iter().enumerate() {
        for line in machine
            .lock()
            .node
            .log()
            .lines()
            .filter(|line| line.contains("panicked"))
        {
            clients.recorder.add(&Event::Panic {
                node,
                line: line.into(),
            });
        }
    }
    clients.recorder.flush()
}

/// A value that has arrived for a batch which another then overtook waits a week for its row. So the
/// clocks are put on by more than that, and then deleted photographs must go.
///
/// A depot of the previous release cannot say that it keeps no history, so the upgraded ones keep its files for the default 30 days.
fn await_freeing(fleet: &Machines, clients: &Arc<Clients>, limit: Duration) -> Result<()> {
    if !fleet.style.collects_promptly {
        return Ok(());
    }
    let is_old = |node: usize| fleet.machines[node].lock().node.is_previous_release();
    let is_depot = |node: &usize| fleet.members[*node].depots.is_empty();
    let depots = Vec::from_iter((0..fleet.machines.len()).filter(is_depot).map(is_old));
    let are_mixed = depots.contains(&true) && depots.contains(&false);
    let days = if are_mixed { 31 } else { 8 };
    let offset = record::micros(Duration::from_secs(days * 24 * 3600)) as i64;
    for machine in &fleet.machines {
        machine.lock().hardware.set(Switch::ClockOffset, offset)?;
    }
    clients.unless_stuck(2 * limit, move |clients| clients.await_freeing(limit));
    Ok(())
}

fn run_given_fleet(options: &Options, seed: u64, recorder: Recorder) -> Result<()> {
    let (mut members, mut urls) = (Vec::new(), Vec::new());
    for (index, text) in options.urls.iter().enumerate() {
        let (url, role) = text.split_once('#').unwrap_or((text, ""));
        let depot = Member {
            name: format!("url-{index}"),
            regions: (0..REGIONS).collect(),
            ..Member::default()
        };
        members.push(match role {
            "" => depot,
            "strict" => Member {
                guarantors: vec![0, 1],
                quorum: 2,
                ..depot
            },
            scopes => {
                let regions = scopes
                    .split(',')
                    .map(str::parse)
                    .collect::<Result<_, _>>()?;
                Member {
                    regions,
                    depots: (0..DEPOTS).collect(),
                    ..depot
                }
            }
        });
        urls.push(url.to_owned());
    }
    let clients = Clients::new(recorder, members, urls, Vec::new());
    prepare(&clients, options.urls.len(), Duration::from_millis(200))?;
    let threads = clients.start(seed);
    thread::sleep(Duration::from_secs(options.seconds));
    clients.finish(threads, Duration::from_secs(options.limit_seconds), false);
    clients.recorder.flush()
}

/// Makes the tables, and waits until the first `running` nodes have them.
fn prepare(clients: &Arc<Clients>, running: usize, clock_error: Duration) -> Result<()> {
    let mut depot = clients
        .connect(0)
        .context("could not connect to the first node")?;
    writer::create_tables(&mut depot)?;
    reader::check_plans(&mut depot)?;
    for node in 0..running {
        let has_rows = |mut client: postgres::Client| {
            client.query_one("SELECT FROM cells LIMIT 1", &[]).is_ok()
        };
        let what = format!("{} has the tables", clients.members[node].name);
        wait_until(&what, Duration::from_secs(120), || {
            Ok(clients.connect(node).is_some_and(has_rows))
        })?;
    }
    clients.recorder.add(&Event::Start {
        members: clients.members.clone(),
        clock_error: record::micros(clock_error),
    });
    Ok(())
}
