//! `monday`: every tablet of a fleet of regional depots brings a week, with the head office down, and the busiest
//! depot dies at the peak.
//!
//! At full size that is 12 billion rows. So it runs *wide*, with all the nodes and a small `--depth`, or *deep*, with
//! a few depots at their full size.

mod costs;
mod morning;
mod nodes;
mod placement;
mod plan;
mod pulses;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use siding_fleet::{Node, previous_binary};

use super::arrival::{self, POLL_INTERVAL, Watcher};
use super::device::{self, DeviceOptions};
use super::hosts::{HostOptions, Hosts};
use super::{Options, REGIONS, Report, TABLET_ROWS, WEEK, restarts};
use crate::harrowgate::{Crew, Dataset, Digest, Record, Region};
use crate::parallel;
use crate::progress::Progress;
use costs::Meter;
use morning::{Morning, join};
use nodes::{Nodes, Tablet};
use placement::Placement;
use plan::Plan;

const DEPOTS: u64 = 40;
/// One in so many transactions of a tablet with two regions writes both.
const OF_TWO_REGIONS: u64 = 10;

/// What each depot serves. `--scale` sets the number of depots.
#[derive(Clone, Debug, clap::Args)]
pub struct MondayOptions {
    /// The size of a region and of a week, and the rate of a link, as a share of the full ones.
    #[arg(long, value_name = "SHARE", default_value_t = 0.02)]
    pub depth: f64,
    /// How many regions of its own each depot has.
    #[arg(long, value_name = "N", default_value_t = REGIONS as usize)]
    pub regions_each: usize,
    /// How many tablets work in those.
    #[arg(long, value_name = "N", default_value_t = 75)]
    pub tablets_each: usize,
    /// The tablets link up within this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub spread: u64,
    /// How long the dead depot is waited for, before others take its regions on.
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub absent_after: u64,
    /// Leave the nodes' folders and logs in this folder, which must be empty.
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// Put the depots on the first so many hosts, and the tablets on the others. With 0, each host has both.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub depot_hosts: usize,
    /// Give each tablet this share of a core, or a half, whatever the depth.
    #[arg(long, value_name = "SHARE", num_args = 0..=1, default_missing_value = "0.5", value_parser = device::share)]
    pub weak: Option<f64>,
    /// Have the previous release set the fleet up, and leave this share of the regional depots and of the tablets on it.
    #[arg(long, value_name = "SHARE", conflicts_with = "ageing")]
    pub previous: Option<f64>,
    #[command(flatten)]
    pub hosts: HostOptions,
}

/// What is settled before any node starts.
struct Setting<'a> {
    options: &'a Options,
    monday: &'a MondayOptions,
    hosts: Hosts,
    plan: Plan,
    dataset: Dataset,
}

impl<'a> Setting<'a> {
    fn new(options: &'a Options, monday: &'a MondayOptions) -> Result<Self> {
        ensure!(
            monday.depth > 0.0 && monday.depth <= 1.0,
            "--depth must be above 0, and at most 1"
        );
        ensure!(
            (1..=monday.tablets_each).contains(&monday.regions_each),
            "--regions-each must be from 1 to --tablets-each"
        );
        ensure!(
            monday.previous.is_none_or(|it| (0.0..=1.0).contains(&it)),
            "--previous is a share, from 0 to 1"
        );
        let hosts = Hosts::meet(&monday.hosts)?;
        ensure!(
            monday.depot_hosts < hosts.count,
            "--depot-hosts leaves no host for tablets"
        );
        let depots = options.scaled(DEPOTS).max(3) as usize;
        let plan = Plan::new(
            options.seed,
            [1, monday.regions_each, monday.tablets_each].map(|each| depots * each),
            (WEEK as f64 * monday.depth) as u64,
            Duration::from_secs(monday.spread),
        );
        let region_rows = TABLET_ROWS as f64 * options.table_scale.unwrap_or(monday.depth);
        Ok(Self {
            dataset: Dataset::new(options.seed, plan.regions, region_rows as u64)
                .dated_for(options.target()),
            options,
            monday,
            hosts,
            plan,
        })
    }

    /// The first host has the head office, so it is the last to get a depot.
    fn host_of_depot(&self, depot: usize) -> usize {
        match self.monday.depot_hosts {
            0 => (depot + 1) % self.hosts.count,
            hosts => (depot + 1) % hosts,
        }
    }

    fn host_of_tablet(&self, tablet: usize) -> usize {
        let first = self.monday.depot_hosts;
        first + tablet % (self.hosts.count - first)
    }

    fn device(&self) -> DeviceOptions {
        DeviceOptions {
            weak: self.monday.weak,
            fsync_ms: 0,
        }
    }

    /// The program that the depot or the tablet with this number runs in the morning.
    fn binary_of(&self, number: usize) -> Result<PathBuf> {
        let (share, place) = (self.monday.previous.unwrap_or_default(), number as f64);
        if ((place + 1.0) * share).floor() > (place * share).floor() {
            previous_binary()
        } else {
            Ok(self.options.binary.clone())
        }
    }

    fn changed_rows(&self) -> u64 {
        self.plan.tablets.iter().map(|it| it.changed_rows).sum()
    }
}

/// Runs `monday`.
pub fn monday(options: &Options, monday: &MondayOptions) -> Result<Report> {
    let setting = &Setting::new(options, monday)?;
    let Setting {
        hosts,
        plan,
        dataset,
        ..
    } = setting;
    let mut nodes = Nodes::start(setting)?;
    let digest = &work_offline(setting, &nodes.tablets)?;
    let victim = nodes.depots.remove(&plan.busiest_depot());
    let office = nodes.office.take();

    let mut report = Report::new(format!("monday, seed {}", options.seed));
    report.count("hosts", hosts.count as u64);
    report.count("depots", plan.depots as u64);
    report.count("tablets", plan.tablets.len() as u64);
    report.count("regions", plan.regions.into());
    report.count("rows", dataset.size(&dataset.regions()));
    report.count("changed rows", setting.changed_rows());
    setting.device().describe(&mut report);
    report.seconds("busiest depot killed at", plan.peak());
    let mut watchers = parallel::map(&nodes.tablets, parallel::connections(), |it| {
        Watcher::new(&it.node, plan.tablets[it.number].regions.clone(), digest)
    })?;
    hosts.keep_step()?;
    let morning = Morning {
        setting,
        nodes: &nodes,
        digest,
        start: Instant::now(),
    };
    let pulses = live_through(&morning, &mut watchers, victim, &mut report)?;
    eprintln!("{}", report.unchecked());

    let verify = |watchers: Vec<Watcher>| {
        let nodes = watchers.iter().map(|it| (it.node(), it.regions()));
        parallel::map(nodes, parallel::connections(), |(node, regions)| {
            pulses::expect(node, regions, &pulses)
        })?;
        if monday.hosts.small_disks {
            arrival::verify_digest_through_restarts(watchers, dataset, digest, true).map(drop)
        } else {
            arrival::verify_digest(watchers, dataset, digest, true)
        }
    };
    verify(watchers)?;
    let copies = parallel::map(&nodes.depots, parallel::connections(), |(number, depot)| {
        restarts::outlast(depot, &mut restarts::connect(depot)?, |_, _| {
            let watcher = watch_all_regions(plan, (*number, depot), digest)?;
            let regions = watcher.regions().to_vec();
            verify(vec![watcher]).map(|()| regions)
        })
    })?;
    let copies = hosts.gather(copies.concat())?;
    for region in 1..=plan.regions {
        let count = copies.iter().filter(|it| **it == region).count();
        ensure!(
            count >= 2,
            "wrong answer: region {region} is on {count} live depots"
        );
    }
    nodes.tablets.clear();
    hosts.keep_step()?;
    if let Some(mut office) = office {
        let start = Instant::now();
        office.restart()?;
        let mut watcher = Watcher::new(&office, dataset.regions(), digest)?;
        let (time, rows) = (
            watcher.wait(POLL_INTERVAL)? - start,
            setting.changed_rows() as f64,
        );
        report.seconds("head office shows all, once back", time);
        report.add(
            "head office, rows a second",
            (rows / time.as_secs_f64()).round(),
            "",
        );
        let cpu = office.usage()?.cpu.as_secs_f64();
        report.add("head office, cpu a row", 1e6 * cpu / rows, "µs");
        eprintln!("{}", report.unchecked());
        verify(vec![watcher])?;
    }
    hosts.keep_step()?;
    Ok(report)
}

/// Runs the morning, and then an ordinary time of a quarter of `--spread`, while applications commit and the
/// `victim` dies and is replaced.
fn live_through(
    morning: &Morning,
    watchers: &mut [Watcher],
    victim: Option<Node>,
    report: &mut Report,
) -> Result<Vec<pulses::Count>> {
    let (setting, nodes, is_over) = (morning.setting, morning.nodes, &AtomicBool::new(false));
    let region = |tablet: &Tablet| setting.plan.tablets[tablet.number].regions[0];
    let writers = Vec::from_iter(nodes.tablets.iter().map(|it| (&it.node, region(it))));
    let pulses = thread::scope(|scope| {
        let pulses = scope.spawn(|| pulses::commit_until(is_over, writers));
        let loss = scope.spawn(|| morning.lose_depot(victim));
        let measure = || {
            let meter = Meter::start(nodes)?;
            let throttle = |it: &Tablet| setting.device().throttle(&it.node);
            let throttles = parallel::map(&nodes.tablets, 1, throttle)?;
            morning.run(watchers, report)?;
            drop(throttles);
            meter.report_totals("morning", setting, nodes, report)?;
            eprintln!("{}", report.unchecked());
            let times = setting.hosts.gather(join(loss)?)?;
            let longest = times.into_iter().max().expect("some host has a depot");
            report.seconds("two copies again, from absent_after", longest);
            let meter = Meter::start(nodes)?;
            thread::sleep(Duration::from_secs(setting.monday.spread) / 4);
            meter.report_rates("afterwards", setting, nodes, report)
        };
        let measured = measure();
        is_over.store(true, Ordering::Relaxed);
        measured.and(join(pulses))
    })?;
    morning.report_uploads(&pulses, report)?;
    for (kind, own) in [
        ("depot", Vec::from_iter(nodes.depots.values())),
        (
            "tablet",
            Vec::from_iter(nodes.tablets.iter().map(|it| &it.node)),
        ),
    ] {
        let peaks = parallel::map(own, 1, |it| Ok(it.usage()?.peak_resident))?;
        let most = setting.hosts.gather(peaks)?.into_iter().max();
        report.megabytes(format!("most memory of a {kind}"), most.unwrap_or(0));
    }
    (setting.device()).check_memory(report, "most memory of a tablet")?;
    setting.hosts.gather(pulses)
}

/// A watcher that has waited for all the regions that `depot` holds by now. Those must include its own, and all of which
/// `siding.placement` says that it has a complete copy.
fn watch_all_regions<'a>(
    plan: &Plan,
    (number, depot): (usize, &'a Node),
    digest: &Digest,
) -> Result<Watcher<'a>> {
    let placed =
        || Placement::wait_for_two_copies(depot, plan.regions).map(|it| it.regions_of(number));
    loop {
        let (mut due, shown) = (placed()?, pulses::regions_shown(depot)?);
        // It may have given a third copy up meanwhile.
        if placed()? != due {
            continue;
        }
        due.extend(plan.own_regions(number));
        ensure!(
            due.iter().all(|it| shown.contains(it)),
            "wrong answer: {} shows the regions {shown:?}, and should have {due:?}",
            depot.name()
        );
        let mut watcher = Watcher::new(depot, shown, digest)?;
        watcher.wait(POLL_INTERVAL)?;
        // A third copy may have come meanwhile, to keep a tablet's two regions together.
        if pulses::regions_shown(depot)? == watcher.regions() {
            return Ok(watcher);
        }
    }
}

fn work_offline(setting: &Setting, tablets: &[Tablet]) -> Result<Digest> {
    let Setting {
        hosts,
        plan,
        dataset,
        ..
    } = setting;
    let all = tablets
        .iter()
        .map(|it| plan.tablets[it.number].changed_rows);
    let progress = Progress::start("working offline", all.sum());
    let digests = parallel::map(tablets, 4 * parallel::connections(), |tablet| {
        let (post, mut client) = (&plan.tablets[tablet.number], tablet.node.connect()?);
        let crew = |(position, region): (usize, &Region)| {
            let lane = plan.lane(tablet.number, *region);
            Crew::new(
                dataset,
                (2 * tablet.number + position) as u64,
                *region,
                lane,
            )
        };
        let mut crews = Vec::from_iter(post.regions.iter().enumerate().map(crew));
        let mut left = post.changed_rows;
        for count in 0.. {
            let size = crews[0].usual_size().min(left);
            left -= size;
            // The last is an insert in each region, by which a query can tell that all has arrived.
            let writers = if left == 0 || count % OF_TWO_REGIONS == 0 {
                0..crews.len()
            } else {
                let turn = count as usize % crews.len();
                turn..turn + 1
            };
            let mut writers = Vec::from_iter(&mut crews[writers]);
            let each = size.div_ceil(writers.len() as u64);
            for crew in &mut writers {
                if left == 0 {
                    crew.plan_insert()
                } else {
                    crew.plan(each)
                }
            }
            Crew::commit_together(&mut client, &mut writers)?;
            progress.advance(size);
            if left == 0 {
                break;
            }
        }
        Ok(dataset.digest(&Record::from_iter(crews.into_iter().map(Crew::into_record))))
    })?;
    Ok(hosts.gather(digests)?.into_iter().collect())
}
