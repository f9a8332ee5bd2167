//! `monday`: every tablet of a fleet of regional depots brings a week, with the head office down, and the busiest
//! depot dies at the peak.
//!
//! This is the wide half: all the nodes, with each week and each link's rate shrunk alike. No depot advertises, since
//! a tablet's calls to such an address would not pass its emulated link.

mod nodes;
mod plan;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::Client;
use serde::{Deserialize, Serialize};
use siding_fleet::{Direction, Node, Profile};

use super::arrival::{self, POLL_INTERVAL, Watcher};
use super::hosts::{HostOptions, Hosts};
use super::site::Tablet;
use super::{Options, Report, WEEK};
use crate::harrowgate::{Crew, Dataset, Digest, Record, Region};
use crate::parallel;
use crate::progress::Progress;
use nodes::Nodes;
use plan::Plan;

const DEPOTS: u64 = 40;
const TABLETS: u64 = 3000;
const REGION_ROWS: f64 = 10_000.0;
/// One in so many transactions of a tablet with two regions writes both.
const OF_TWO_REGIONS: u64 = 10;
/// An application commits 20 times a minute.
const PULSE_INTERVAL: Duration = Duration::from_secs(3);
const PULSE_THREADS: usize = 16;

/// How much each tablet brings. `--scale` sets the number of nodes and regions.
#[derive(Clone, Debug, clap::Args)]
pub struct MondayOptions {
    /// The size of a week and the rate of a link, as a share of the full ones.
    #[arg(long, value_name = "SHARE", default_value_t = 0.05)]
    pub depth: f64,
    /// The tablets link up within this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub spread: u64,
    /// The depots and the regions are dealt out over the hosts.
    #[command(flatten)]
    pub hosts: HostOptions,
}

/// How it went for one tablet.
#[derive(Serialize, Deserialize)]
struct Outcome {
    tablet: usize,
    /// From its crew's last link-up until it showed everything.
    time: Duration,
    /// Up and down.
    bytes: [u64; 2],
}

/// Runs `monday`.
pub fn monday(options: &Options, monday: &MondayOptions) -> Result<Report> {
    ensure!(
        monday.depth > 0.0 && monday.depth <= 1.0,
        "--depth must be above 0, and at most 1"
    );
    let hosts = &Hosts::meet(&monday.hosts)?;
    let depots = options.scaled(DEPOTS).max(4) as usize;
    let tablets = (options.scaled(TABLETS) as usize).max(2 * depots);
    let rows = (WEEK as f64 * monday.depth) as u64;
    let plan = &Plan::new(
        options.seed,
        depots,
        tablets,
        rows,
        Duration::from_secs(monday.spread),
    );
    let region_rows = REGION_ROWS * options.table_scale.unwrap_or(1.0);
    let dataset = &Dataset::new(options.seed, plan.regions, region_rows as u64);
    let radio = Profile::POOR.shrunk(monday.depth);
    let mut nodes = Nodes::start(hosts, options, dataset, plan, radio)?;
    let digest = &work_offline(hosts, dataset, plan, &nodes.tablets)?;

    let mut report = Report::new(format!("monday, seed {}", options.seed));
    report.count("hosts", hosts.count as u64);
    report.count("depots", depots as u64);
    report.count("tablets", tablets as u64);
    report.count("regions", plan.regions.into());
    report.count(
        "changed rows",
        plan.tablets.iter().map(|it| it.changed_rows).sum(),
    );
    let mut victim = nodes.depots.remove(&plan.busiest_depot());
    let morning = Morning {
        hosts,
        plan,
        digest,
        nodes: &nodes,
    };
    let watch = |it: &'_ Tablet| plan.tablets[it.number].regions.clone();
    let mut watchers = parallel::map(&nodes.tablets, parallel::connections(), |it| {
        Watcher::new(&it.node, watch(it), digest)
    })?;
    let pulses = morning.run(&mut watchers, victim.as_mut(), radio, &mut report)?;
    eprintln!("{}", report.unchecked());

    for (number, depot) in &nodes.depots {
        let mut watcher = Watcher::new(depot, plan.regions_of(*number), digest)?;
        watcher.wait(POLL_INTERVAL)?;
        watchers.push(watcher);
    }
    parallel::map(&mut watchers, parallel::connections(), |it| {
        expect_pulses(it.node(), it.regions(), &pulses)
    })?;
    arrival::verify_digest(watchers, dataset, digest, true)?;
    hosts.keep_step()?;
    if let Some(office) = &mut nodes.office {
        let start = Instant::now();
        office.restart()?;
        let mut watcher = Watcher::new(office, dataset.regions(), digest)?;
        report.seconds(
            "head office shows all, once back",
            watcher.wait(POLL_INTERVAL)? - start,
        );
        expect_pulses(office, &dataset.regions(), &pulses)?;
        arrival::verify_digest(vec![watcher], dataset, digest, true)?;
    }
    hosts.keep_step()?;
    Ok(report)
}

fn work_offline(
    hosts: &Hosts,
    dataset: &Dataset,
    plan: &Plan,
    tablets: &[Tablet],
) -> Result<Digest> {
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

/// Waits until `node` has every pulse of these regions, and no more. `pulses` has each tablet's region and count.
fn expect_pulses(node: &Node, regions: &[Region], pulses: &[(Region, i64)]) -> Result<()> {
    let held = pulses.iter().filter(|(region, _)| regions.contains(region));
    let expected: i64 = held.map(|(_, count)| count).sum();
    let mut client = node.connect()?;
    let query = format!("SELECT (count(*) >= {expected})::int::int8 FROM pulses");
    arrival::wait_for_row(&mut client, &query, POLL_INTERVAL)?;
    let found: i64 = client
        .query_one("SELECT count(*) FROM pulses", &[])?
        .try_get(0)?;
    ensure!(
        found == expected,
        "wrong answer: {} has {found} of {expected} pulses",
        node.name()
    );
    Ok(())
}

/// From the first link-up until every node shows everything.
struct Morning<'a> {
    hosts: &'a Hosts,
    plan: &'a Plan,
    digest: &'a Digest,
    nodes: &'a Nodes,
}

impl Morning<'_> {
    /// `watchers` are the tablets'. Returns each tablet's region and its count of pulses.
    fn run(
        &self,
        watchers: &mut [Watcher],
        victim: Option<&mut Node>,
        radio: Profile,
        report: &mut Report,
    ) -> Result<Vec<(Region, i64)>> {
        let Self {
            hosts, plan, nodes, ..
        } = self;
        let clients = parallel::map(&nodes.tablets, parallel::connections(), |it| {
            Ok(it.node.connect()?)
        })?;
        let cpu = || parallel::map(nodes.depots.values(), 1, |it| Ok(it.usage()?.cpu));
        let cpu_before = cpu()?;
        hosts.keep_step()?;
        let (start, is_over) = (Instant::now(), AtomicBool::new(false));
        let (times, copies, killed_at, pulses) = thread::scope(|scope| {
            scope.spawn(|| self.link_up(start));
            let pulses = scope.spawn(|| self.pulse(clients, &is_over));
            let copies = scope.spawn(|| self.time_copies(start));
            let killed_at = scope.spawn(|| victim.map(|it| self.kill(it, start)).transpose());
            let times = arrival::wait_for_all(watchers, start);
            let copies = copies.join().expect("it does not panic");
            is_over.store(true, Ordering::Relaxed);
            let killed_at = killed_at.join().expect("it does not panic");
            (
                times,
                copies,
                killed_at,
                pulses.join().expect("it does not panic"),
            )
        });

        let mut outcomes = Vec::new();
        for (tablet, time) in nodes.tablets.iter().zip(times?) {
            let bytes = |way| tablet.links().map(|link| link.traffic(way).bytes).sum();
            outcomes.push(Outcome {
                tablet: tablet.number,
                time: time.saturating_sub(plan.last_link_up(&plan.tablets[tablet.number].regions)),
                bytes: [Direction::Up, Direction::Down].map(bytes),
            });
        }
        let longest = |times: Vec<Duration>| {
            Ok::<_, anyhow::Error>(hosts.gather(times)?.into_iter().max().unwrap_or_default())
        };
        report.seconds(
            "busiest depot killed at",
            longest(Vec::from_iter(killed_at?))?,
        );
        self.report_tablets(&hosts.gather(outcomes)?, radio, report);
        report.seconds("slowest copy on a live depot", longest(copies?)?);
        let used = cpu()?
            .into_iter()
            .zip(cpu_before)
            .map(|(after, before)| after - before);
        report.seconds("most depot cpu", longest(used.collect())?);

        let pulses = pulses?;
        self.report_uploads(&pulses, report)?;
        hosts.gather(pulses)
    }

    /// A row whose columns were changed at different times goes in as many parts, so one copy counts a little over 1.
    fn report_uploads(&self, pulses: &[(Region, i64)], report: &mut Report) -> Result<()> {
        let tablets = self.nodes.tablets.iter().zip(pulses);
        let counts = parallel::map(tablets, parallel::connections(), |(tablet, (_, pulses))| {
            let query = "SELECT sum(rows_sent)::float8 FROM siding.peers";
            let sent: f64 = tablet.node.connect()?.query_one(query, &[])?.try_get(0)?;
            let changed = self.plan.tablets[tablet.number].changed_rows as f64;
            Ok([sent, changed + *pulses as f64])
        })?;
        let counts = self.hosts.gather(counts)?;
        let [sent, changed] = [0, 1].map(|it| counts.iter().map(|count| count[it]).sum::<f64>());
        report.add("rows uploaded / rows changed", sent / changed, "x");
        let most = counts
            .iter()
            .map(|[sent, changed]| sent / changed)
            .fold(0.0, f64::max);
        report.add("the same on the worst tablet", most, "x");
        Ok(())
    }

    fn link_up(&self, start: Instant) {
        let time_of = |tablet: &Tablet| self.plan.tablets[tablet.number].link_up;
        let mut tablets = Vec::from_iter(&self.nodes.tablets);
        tablets.sort_by_key(|it| time_of(it));
        for tablet in tablets {
            thread::sleep(time_of(tablet).saturating_sub(start.elapsed()));
            for link in tablet.links() {
                link.reset_traffic();
                link.heal();
            }
        }
    }

    fn pulse(&self, clients: Vec<Client>, is_over: &AtomicBool) -> Result<Vec<(Region, i64)>> {
        let regions = self.nodes.tablets.iter().map(|it| it.region);
        let mut writers = Vec::from_iter(
            regions
                .zip(clients)
                .map(|(region, client)| (region, client, 0)),
        );
        let share = writers.len().div_ceil(PULSE_THREADS).max(1);
        parallel::map(writers.chunks_mut(share), PULSE_THREADS, |writers| {
            let pause = PULSE_INTERVAL / writers.len() as u32;
            while !is_over.load(Ordering::Relaxed) {
                for (region, client, count) in writers.iter_mut() {
                    let started = Instant::now();
                    client.batch_execute(&format!("INSERT INTO pulses VALUES ({region})"))?;
                    *count += 1;
                    thread::sleep(pause.saturating_sub(started.elapsed()));
                }
            }
            Ok(())
        })?;
        Ok(writers
            .into_iter()
            .map(|(region, _, count)| (region, count))
            .collect())
    }

    /// How long after its crew's last link-up each copy of a region on a live depot showed all their work.
    fn time_copies(&self, start: Instant) -> Result<Vec<Duration>> {
        let mut copies = Vec::new();
        for (number, depot) in &self.nodes.depots {
            copies.extend(
                self.plan
                    .regions_of(*number)
                    .into_iter()
                    .map(|region| (depot, region)),
            );
        }
        parallel::map(&copies, copies.len(), |(depot, region)| {
            let last_link_up = self.plan.last_link_up(&[*region]);
            thread::sleep(last_link_up.saturating_sub(start.elapsed()));
            let mut client = depot.connect()?;
            for query in self.digest.arrival_queries(&[*region]) {
                arrival::wait_for_row(&mut client, &query, 10 * POLL_INTERVAL)?;
            }
            Ok(start.elapsed() - last_link_up)
        })
    }

    fn kill(&self, victim: &mut Node, start: Instant) -> Result<Duration> {
        let regions = self.plan.regions_of(self.plan.busiest_depot());
        arrival::wait_for_a_quarter(victim, self.digest.arrival_queries(&regions))?;
        victim.kill();
        Ok(start.elapsed())
    }

    fn report_tablets(&self, outcomes: &[Outcome], radio: Profile, report: &mut Report) {
        let (plan, victim) = (self.plan, self.plan.busiest_depot());
        let kind = |outcome: &Outcome| match &plan.tablets[outcome.tablet] {
            post if post.is_visitor => "visitor",
            post if post.calls[0] == victim => "tablet of the dead depot",
            post if post.regions.len() > 1 => "tablet of two regions",
            _ => "other tablet",
        };
        for name in [
            "other tablet",
            "tablet of two regions",
            "tablet of the dead depot",
            "visitor",
        ] {
            let times = outcomes
                .iter()
                .filter(|it| kind(it) == name)
                .map(|it| it.time);
            report.seconds(format!("slowest {name}"), times.max().unwrap_or_default());
        }
        let busiest_way = outcomes.iter().flat_map(|it| it.bytes).max();
        report.seconds(
            "longest link floor",
            radio.time_to_send(busiest_way.unwrap_or(0)),
        );
        let over_floor = |it: &Outcome| {
            it.time
                .div_duration_f64(radio.time_to_send(it.bytes[0].max(it.bytes[1])))
        };
        report.add(
            "most time / own link floor",
            outcomes.iter().map(over_floor).fold(0.0, f64::max),
            "x",
        );
        report.count("bytes up", outcomes.iter().map(|it| it.bytes[0]).sum());
        report.count("bytes down", outcomes.iter().map(|it| it.bytes[1]).sum());
    }
}
