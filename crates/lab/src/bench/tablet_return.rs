//! `return`: a tablet brings a week's work to its depot, and is owed a third as much.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use siding_fleet::{Direction, Node, Outages, Profile, Traffic, Usage};

use super::arrival::{self, Watcher};
use super::device::{DeviceOptions, Flash};
use super::idle_session::IdleSession;
use super::kernel_path::{KernelPath, PathFault};
use super::large_writer::BothSides;
use super::site::{self, CREWS, Site};
use super::{Options, Report, WEEK, logical_replication, steady_writer};
use crate::harrowgate::{Crew, Lane, Record, clashes};
use crate::parallel;

/// The rows that change in all, at full size, when the link is `dire`.
const DIRE_ROWS: u64 = 5000;

/// The variants of `return`.
#[derive(Clone, Debug, clap::Args)]
pub struct ReturnOptions {
    /// The link: poor, awful, flapping, patchy, dire, yard, backbone or perfect.
    #[arg(long, value_name = "PROFILE", default_value = "poor")]
    pub link: Profile,
    /// Commit 50 small transactions a second on both sides throughout, and some of 5,000 rows and of 2 MB, and
    /// report their latency.
    #[arg(long)]
    pub stall: bool,
    /// Leave a session idle in a transaction on both sides throughout, holding a snapshot and rows that are merged.
    #[arg(long)]
    pub idle_transaction: bool,
    /// Have both sides insert the same keys, so that one changed row in a hundred ends up in conflict.
    #[arg(long)]
    pub conflicts: bool,
    /// Run the same difference against tables of a tenth of the size too, and report the ratios.
    #[arg(long)]
    pub tenfold: bool,
    /// Send the same changes by PostgreSQL's logical replication too.
    #[arg(long)]
    pub postgres: bool,
    /// Run the nodes in network namespaces, with the kernel's routers at both ends of the link, and
    /// these faults.
    #[arg(long, value_name = "FAULTS", value_delimiter = ',')]
    pub kernel: Vec<PathFault>,
    #[command(flatten)]
    pub device: DeviceOptions,
}

impl ReturnOptions {
    /// No variant, on this link.
    pub fn plain(link: Profile) -> Self {
        Self {
            link,
            stall: false,
            idle_transaction: false,
            conflicts: false,
            tenfold: false,
            postgres: false,
            kernel: Vec::new(),
            device: DeviceOptions::default(),
        }
    }
}

/// What happened between link-up and the moment that both sides showed everything. Pairs are (tablet, depot).
struct Resync {
    link_up: Instant,
    times: Vec<Duration>,
    traffic: [Traffic; 2],
    before: [Usage; 2],
    after: [Usage; 2],
    control_bytes: Option<i64>,
}

/// Runs `return`.
pub fn tablet_return(options: &Options, variant: &ReturnOptions) -> Result<Report> {
    let options = &sized_for(variant.link, options);
    let mut report = run(options, variant)?;
    if let Some(link) = reference_link(variant.link) {
        let reference = run(
            options,
            &ReturnOptions {
                link,
                ..variant.clone()
            },
        )?;
        eprintln!("for comparison, {reference}");
        compare_with_steady(variant.link, &reference, &mut report)?;
    }
    if variant.tenfold {
        let table_scale = Some(options.table_scale.unwrap_or(options.scale) / 10.0);
        let small = run(
            &Options {
                table_scale,
                ..options.clone()
            },
            variant,
        )?;
        eprintln!("with a tenth of the rows, {small}");
        for name in ["bytes", "cpu", "time"] {
            let ratio = report
                .figure(name)
                .zip(small.figure(name))
                .map_or(f64::NAN, |(large, small)| large / small);
            report.add(format!("tenfold {name}"), ratio, "x");
        }
    }
    if variant.postgres {
        logical_replication::compare(&options.dataset(), &turns(options), None, &mut report)?;
    }
    Ok(report)
}

/// A week would take `dire` an hour, so it carries less. The tables keep their size.
fn sized_for(link: Profile, options: &Options) -> Options {
    let mut options = options.clone();
    if link == Profile::DIRE {
        options.table_scale.get_or_insert(options.scale);
        options.scale *= DIRE_ROWS as f64 / (WEEK + WEEK / 3) as f64;
    }
    options
}

/// The link whose bytes a return on `link` is judged by, if not its own.
fn reference_link(link: Profile) -> Option<Profile> {
    if link == Profile::DIRE {
        Some(Profile::POOR)
    } else if link == Profile::PATCHY {
        Some(Profile {
            name: "patchy without its outages",
            outages: Outages::Never,
            ..link
        })
    } else {
        None
    }
}

/// Adds how the run on `link` compares with what the same rows took on a steady link.
fn compare_with_steady(link: Profile, steady: &Report, report: &mut Report) -> Result<()> {
    let figure =
        |report: &Report, name| report.figure(name).context("every return has this figure");
    let busier = figure(steady, "bytes up")?.max(figure(steady, "bytes down")?);
    let floor = link.time_to_send(busier as u64);
    let time_up = link.time_up(Duration::from_secs_f64(figure(report, "time")?));
    let bytes = figure(report, "bytes")? / figure(steady, "bytes")?;
    report.seconds("time that the link was up", time_up);
    report.seconds("floor of a steady link's bytes", floor);
    report.add("bytes over a steady link's", bytes, "x");
    report.add(
        "time up over that floor",
        time_up.div_duration_f64(floor),
        "x",
    );
    Ok(())
}

/// The rows that the depot changes, and then the tablet.
pub(super) fn turns(options: &Options) -> [u64; 2] {
    [options.scaled(WEEK / 3), options.scaled(WEEK)]
}

fn run(options: &Options, variant: &ReturnOptions) -> Result<Report> {
    run_on(Site::start(options, 1, variant.link)?, options, variant)
}

/// One `return`, on a site whose tables are as its data set has them.
pub(super) fn run_on(mut site: Site, options: &Options, variant: &ReturnOptions) -> Result<Report> {
    if variant.stall {
        BothSides::create_tables(&site.tablets[0].node, &site.depot)?;
    }
    site.go_offline()?;
    let kernel = match &variant.kernel[..] {
        [] => None,
        faults => Some(KernelPath::enter(&mut site, options, variant.link, faults)?),
    };
    let device = variant.device;
    let mut flash = Flash::new(device, &site.fleet)?;
    flash.refit(&mut site.tablets[0].node)?;
    let (dataset, depot, tablet) = (&site.dataset, &site.depot, &site.tablets[0]);
    let (nodes, region) = ([&tablet.node, depot], tablet.region);
    let [owed_rows, brought_rows] = turns(options);
    if variant.conflicts {
        let sql = clashes::statements(
            &mut tablet.node.connect()?,
            (owed_rows + brought_rows) / 200,
        )?;
        nodes
            .iter()
            .try_for_each(|node| node.connect()?.batch_execute(&sql))?;
    }
    let owed = site::work(dataset, depot, 0, region, owed_rows)?;
    let brought = site::work(dataset, &tablet.node, 1, region, brought_rows)?;
    let mut record: Record = [owed.clone(), brought.clone()].into_iter().collect();
    nodes.iter().try_for_each(|node| site::settle(node))?;

    let mut report = Report::new(format!(
        "return on {}, seed {}",
        variant.link.name, options.seed
    ));
    device.describe(&mut report);
    report.count("depot rows", dataset.size(&dataset.regions()));
    report.count("tablet rows", dataset.size(&[region]));
    report.count("changed rows", owed_rows + brought_rows);
    report.count("row writes", record.writes);
    report.count("transactions", record.transactions);

    let crew = |number, earlier| {
        Crew::new(dataset, 2 * CREWS + number, region, Lane { number, of: 2 }).after(earlier)
    };
    let mut writers = Vec::new();
    if device.is_modelled() {
        writers.push((nodes[0], crew(0, &brought), device.commit_interval()));
    } else if variant.stall {
        writers.push((nodes[0], crew(0, &brought), steady_writer::INTERVAL));
    }
    if variant.stall {
        writers.push((depot, crew(1, &owed), steady_writer::INTERVAL));
    }
    let mut large_writers = if variant.stall {
        BothSides::new(nodes)?
    } else {
        BothSides::default()
    };
    let digest = dataset.digest(&record);
    let mut watchers = vec![
        Watcher::new(nodes[0], vec![region], &digest)?,
        Watcher::new(depot, vec![region], &digest)?,
    ];
    let idle = [(nodes[0], &owed), (depot, &brought)]
        .into_iter()
        .filter(|_| variant.idle_transaction);
    let idle = parallel::map(idle, 2, |(node, coming)| {
        IdleSession::begin(node, dataset, coming)
    })?;
    flash.slow_down()?;
    let resync = || {
        let _throttle = device.throttle(nodes[0])?;
        let before = [nodes[0].usage()?, depot.usage()?];
        let control_before = control_bytes(nodes);
        let link_up = Instant::now();
        let mut wait = || arrival::wait_for_all(&mut watchers, link_up);
        let (times, traffic) = if let Some(kernel) = &kernel {
            kernel.carry(brought_rows, wait)?
        } else {
            tablet.link.reset_traffic();
            tablet.link.heal();
            let times = wait()?;
            let directions = [Direction::Up, Direction::Down];
            (
                times,
                directions.map(|direction| tablet.link.traffic(direction)),
            )
        };
        let control_bytes = control_bytes(nodes)
            .zip(control_before)
            .map(|(after, before)| after - before);
        Ok(Resync {
            link_up,
            times,
            traffic,
            control_bytes,
            before,
            after: [nodes[0].usage()?, depot.usage()?],
        })
    };
    let (resync, meanwhile) =
        large_writers.during(|| steady_writer::during(writers, &mut report, resync))?;
    large_writers.report(resync.link_up, &mut report);
    flash.finish(&mut report)?;
    let changed_rows = owed_rows + brought_rows + meanwhile.changed_rows(&[region]);
    if device.is_modelled() {
        let before = resync.before.map(|usage| usage.cpu);
        site::report_cpu_until_quiet(nodes, before, changed_rows, &mut report)?;
    }
    resync.report(variant.link, changed_rows, &mut report);

    idle.into_iter().try_for_each(IdleSession::end)?;
    if variant.conflicts {
        list_and_repair(nodes, &mut report)?;
    }
    arrival::verify_changes(watchers, dataset, &record, &meanwhile)?;
    record.add(meanwhile);
    tablet.node.wait_for_sync()?;
    large_writers.verify(nodes)?;
    site.verify(&record)?;
    device.check_memory(&report, "tablet peak resident")?;
    Ok(report)
}

/// What the nodes have said besides their batches. The link sees only ciphertext, so this is their own word, and the
/// baseline did not yet give it.
fn control_bytes(nodes: [&Node; 2]) -> Option<i64> {
    let query = "SELECT coalesce(sum(control_bytes_received), 0)::bigint FROM siding.peers";
    nodes
        .iter()
        .map(|node| {
            node.connect()
                .ok()?
                .query_one(query, &[])
                .ok()?
                .try_get::<_, i64>(0)
                .ok()
        })
        .sum()
}

/// The first reading comes straight after the resync, while the keys that it brought are still unchecked.
fn list_and_repair([tablet, depot]: [&Node; 2], report: &mut Report) -> Result<()> {
    let mut counts = Vec::new();
    for (node, name) in [
        (tablet, "on the tablet at once"),
        (depot, "on the depot next"),
        (tablet, "on the tablet when idle"),
    ] {
        if counts.len() == 2 {
            site::settle(node)?;
        }
        let (mut client, start) = (node.connect()?, Instant::now());
        counts.push(
            client
                .query(
                    "SELECT row_id FROM siding.conflicts WHERE kind = 'unique'",
                    &[],
                )?
                .len() as u64,
        );
        report.seconds(format!("listing conflicts {name}"), start.elapsed());
    }
    let copies = clashes::remove(&mut tablet.connect()?)?;
    ensure!(
        counts.iter().all(|count| *count == copies),
        "{copies} rows have the same keys, but {counts:?} were listed"
    );
    report.count("rows in conflict", copies);
    Ok(())
}

impl Resync {
    fn report(&self, link: Profile, changed_rows: u64, report: &mut Report) {
        let [up, down] = self.traffic;
        let cpu = [0, 1].map(|side| self.after[side].cpu - self.before[side].cpu);
        report.seconds("tablet cpu", cpu[0]);
        report.seconds("depot cpu", cpu[1]);
        report.seconds("cpu", cpu[0] + cpu[1]);
        report.cpu_for_a_row("tablet cpu for a row", [(cpu[0], changed_rows)]);
        report.cpu_for_a_row("depot cpu for a row", [(cpu[1], changed_rows)]);
        report.megabytes("tablet peak resident", self.after[0].peak_resident);
        report.megabytes("depot peak resident", self.after[1].peak_resident);
        report.count("bytes up", up.bytes);
        report.count("bytes down", down.bytes);
        report.count(
            "bytes refused by the link",
            up.refused_bytes + down.refused_bytes,
        );
        report.count("bytes", up.bytes + down.bytes);
        if let Some(bytes) = self.control_bytes {
            report.add("bytes to find it (by siding.peers)", bytes as f64, "");
        }
        report.add(
            "bytes for each changed row",
            (up.bytes + down.bytes) as f64 / changed_rows as f64,
            "",
        );
        report.seconds("tablet shows all", self.times[0]);
        report.seconds("depot shows all", self.times[1]);
        report.seconds("link floor", link.time_to_send(up.bytes.max(down.bytes)));
        report.seconds("time", self.times[0].max(self.times[1]));
    }
}
