//! Loaded depots and their tablets, in sync and ready for a scenario.

mod folders;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use postgres::Client;
use serde::Serialize;
use serde::de::DeserializeOwned;
use siding_fleet::{Fleet, Link, Node, NodeBuilder, Profile, wait_until};

use super::hosts::Hosts;
use super::{Options, PATIENCE, REGIONS, Report};
use crate::harrowgate::{Crew, Dataset, Lane, Logbook, Record, Region};
use crate::parallel;
use crate::progress::Progress;

pub(super) const DEPOT_CORES: usize = 8;
pub(super) const TABLET_CORES: usize = 2;
/// The connections over which a node's offline work is applied.
pub(super) const CREWS: u64 = 8;
/// A week's transactions change about this many rows each.
const ROWS_IN_A_TRANSACTION: u64 = 4;
/// The number of the tablet that is no part of the group. It is on the first host, which can so time its commits.
const LATECOMER: usize = 998;

pub(super) struct Tablet {
    pub(super) number: usize,
    pub(super) node: Node,
    pub(super) link: Link,
    /// To a second depot.
    pub(super) spare_link: Option<Link>,
    pub(super) region: Region,
}

impl Tablet {
    pub(super) fn links(&self) -> impl Iterator<Item = &Link> {
        [&self.link].into_iter().chain(&self.spare_link)
    }

    /// A connection can outlive a short cut and spare the tablet its handshake, which none would after a week, so the
    /// tablet is restarted too.
    pub(super) fn go_offline(&mut self) -> Result<()> {
        self.links().for_each(Link::cut);
        self.node.stop()?;
        self.node.restart()
    }
}

/// Which links queue for the same wire.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sharing {
    None,
    /// A tablet has one radio for all its depots.
    ByTablet,
    /// All tablets have one access point.
    ByGroup,
}

/// What a site has.
#[derive(Clone, Copy)]
pub(super) struct Plan {
    pub(super) depots: usize,
    pub(super) tablets: usize,
    /// The tablets of any further regions are left out.
    pub(super) regions: Region,
    /// Each tablet's.
    pub(super) link: Profile,
    pub(super) sharing: Sharing,
    /// Whether each tablet is given the first two depots. If not, the tablets of a region are dealt out over all.
    pub(super) has_spare: bool,
    pub(super) has_latecomer: bool,
}

impl Plan {
    pub(super) fn one_depot(tablets: usize, link: Profile) -> Self {
        Self {
            depots: 1,
            tablets,
            regions: REGIONS,
            link,
            sharing: Sharing::None,
            has_spare: false,
            has_latecomer: false,
        }
    }

    /// The number of the depot that a tablet dials, or dials first.
    pub(super) fn depot_of(self, tablet: usize) -> usize {
        if self.has_spare {
            0
        } else {
            tablet % self.depots
        }
    }

    /// The first host has the first depot. The last hosts have one of the other depots each, if that leaves any host for tablets.
    fn hosts_for_tablets(self, hosts: &Hosts) -> usize {
        let is_spread = hosts.count > self.depots;
        hosts.count - if is_spread { self.depots } else { 1 }
    }

    /// The number, region and host of each tablet. Hosts have whole regions, unless there are more hosts than regions.
    pub(super) fn placed_tablets(
        self,
        hosts: &Hosts,
        dataset: &Dataset,
    ) -> Vec<(usize, Region, usize)> {
        let mut tablets = Vec::from_iter((0..self.tablets).map(|it| (it, region_of(dataset, it))));
        tablets.retain(|(_, region)| *region <= self.regions);
        let (count, mut placed) = (self.hosts_for_tablets(hosts), Vec::new());
        for &(number, region) in &tablets {
            let host = if count > self.regions as usize {
                let earlier = tablets.iter().filter(|it| (it.1, it.0) < (region, number));
                Some(earlier.count() / tablets.len().div_ceil(count))
            } else {
                (region as usize - 1).checked_rem(count)
            };
            placed.push((number, region, host.map_or(0, |it| it + 1)));
        }
        placed
    }

    /// The numbers of the depots and of the tablets that are on this host.
    fn own(self, hosts: &Hosts, dataset: &Dataset) -> (Vec<usize>, Vec<usize>) {
        let depot_host = |depot| {
            if hosts.count > self.depots && depot > 0 {
                self.hosts_for_tablets(hosts) + depot
            } else {
                0
            }
        };
        let tablets = self.placed_tablets(hosts, dataset).into_iter();
        let tablets = tablets.filter_map(|(number, _, host)| (host == hosts.own).then_some(number));
        let latecomer = (self.has_latecomer && hosts.is_first()).then_some(LATECOMER);
        (
            (0..self.depots)
                .filter(|&depot| depot_host(depot) == hosts.own)
                .collect(),
            tablets.chain(latecomer).collect(),
        )
    }
}

/// Whether tablets start with their links up.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Online,
    Offline,
}

/// One host's part of a site.
pub(super) struct Share {
    pub(super) dataset: Dataset,
    /// In order, each after its number.
    pub(super) depots: Vec<(usize, Node)>,
    /// From each of those to all depots before it.
    pub(super) backbone: Vec<Link>,
    pub(super) tablets: Vec<Tablet>,
    pub(super) latecomer: Option<Tablet>,
    pub(super) fleet: Fleet,
}

impl Share {
    pub(super) fn start(hosts: &Hosts, options: &Options, plan: Plan) -> Result<Self> {
        let dataset = options.dataset();
        let (own_depots, own_tablets) = plan.own(hosts, &dataset);
        let fleet = folders::provide(hosts, options, &dataset, &own_depots, &own_tablets)?;
        Self::launch(hosts, options, plan, fleet, Reach::Online)
    }

    /// Starts a site whose tablets are offline, and have done `work`. With `--keep`, the nodes and
    /// the result of the work are kept under `name`, and later runs start from copies.
    pub(super) fn start_after<T: Serialize + DeserializeOwned>(
        hosts: &Hosts,
        options: &Options,
        plan: Plan,
        name: &str,
        work: impl FnOnce(&Self) -> Result<T>,
    ) -> Result<(Self, T)> {
        let stage = folders::Stage::named(hosts, options, name);
        let is_kept = stage.as_ref().is_some_and(folders::Stage::is_complete);
        if hosts.gather([is_kept])?.contains(&false) {
            let mut share = Self::start(hosts, options, plan)?;
            share.go_offline()?;
            let result = work(&share)?;
            let Some(stage) = &stage else {
                return Ok((share, result));
            };
            // Depots too, or the tablets would know of writes that their depot had never made.
            let tablets = share.tablets.iter_mut().chain(&mut share.latecomer);
            let depots = share.depots.iter_mut().map(|(_, depot)| depot);
            stage.keep(tablets.map(|it| &mut it.node).chain(depots), &result)?;
        }
        let (fleet, result) = stage.expect("it was kept").copy(options)?;
        Ok((
            Self::launch(hosts, options, plan, fleet, Reach::Offline)?,
            result,
        ))
    }

    fn launch(
        hosts: &Hosts,
        options: &Options,
        plan: Plan,
        fleet: Fleet,
        reach: Reach,
    ) -> Result<Self> {
        let dataset = options.dataset();
        let (own_depots, own_tablets) = plan.own(hosts, &dataset);
        let (mut depots, mut backbone, mut addresses) = (Vec::new(), Vec::new(), Vec::new());
        for number in 0..plan.depots {
            let mut address = None;
            if own_depots.contains(&number) {
                let mut depot = pin_depot(
                    options,
                    hosts.expose(depot_settings(&fleet, number)),
                    depots.len(),
                );
                for &earlier in &addresses {
                    backbone.push(link(
                        options,
                        earlier,
                        LATECOMER + 1 + backbone.len(),
                        Profile::BACKBONE,
                    )?);
                    depot = depot.peer(backbone[backbone.len() - 1].address());
                }
                let depot = depot.start()?;
                depot.wait_for_sync()?;
                address = Some(depot.sync_address());
                depots.push((number, depot));
            }
            addresses.extend(hosts.gather(address)?);
        }
        let access_point = (plan.sharing == Sharing::ByGroup)
            .then(|| link(options, addresses[0], 0, Profile::PERFECT))
            .transpose()?;
        let start_tablet = |(position, number)| {
            let link_to = |depot: usize, wire: Option<&Link>| -> Result<Link> {
                let (target, number) = (addresses[depot], number + (depot << 16));
                let link = match wire {
                    Some(wire) => wire.beside(target, link_seed(options, number))?,
                    None => link(options, target, number, Profile::PERFECT)?,
                };
                if reach == Reach::Offline {
                    link.cut();
                }
                Ok(link)
            };
            let link = link_to(plan.depot_of(number), access_point.as_ref())?;
            let radio = (plan.sharing != Sharing::None).then_some(&link);
            let spare_link = plan.has_spare.then(|| link_to(1, radio)).transpose()?;
            let node = pin_tablet(
                options,
                tablet_settings(&fleet, number),
                depots.len(),
                position,
            );
            let node = [&link]
                .into_iter()
                .chain(&spare_link)
                .map(Link::address)
                .fold(node, NodeBuilder::peer)
                .start()?;
            if reach == Reach::Online {
                node.wait_for_sync()?;
            }
            let tablet = Tablet {
                number,
                node,
                link,
                spare_link,
                region: region_of(&dataset, number),
            };
            tablet.links().for_each(|link| link.set_profile(plan.link));
            Ok(tablet)
        };
        let mut tablets = parallel::map(
            own_tablets.into_iter().enumerate(),
            parallel::connections(),
            start_tablet,
        )?;
        let latecomer = tablets.pop_if(|tablet| plan.has_latecomer && tablet.number == LATECOMER);
        hosts.keep_step()?;
        Ok(Self {
            dataset,
            depots,
            backbone,
            tablets,
            latecomer,
            fleet,
        })
    }

    /// Says what became of the depots, and of any tablet that has ended. Their logs go with their folders.
    pub(super) fn print_last_words(&mut self) {
        let tablets = self.tablets.iter_mut().chain(&mut self.latecomer);
        let ended = tablets.map(|it| &mut it.node).filter(|it| !it.is_alive());
        for node in self.depots.iter_mut().map(|(_, it)| it).chain(ended) {
            eprintln!("--- {}", node.last_words());
        }
    }

    pub(super) fn go_offline(&mut self) -> Result<()> {
        let tablets = Vec::from_iter(self.tablets.iter_mut().chain(&mut self.latecomer));
        go_offline(self.depots.iter().map(|(_, depot)| depot), tablets)
    }
}

/// A site that is all on this host.
pub(super) struct Site {
    pub(super) dataset: Dataset,
    pub(super) depot: Node,
    pub(super) tablets: Vec<Tablet>,
    pub(super) fleet: Fleet,
}

impl Site {
    pub(super) fn start(options: &Options, tablets: usize, profile: Profile) -> Result<Self> {
        let Share {
            dataset,
            mut depots,
            tablets,
            fleet,
            ..
        } = Share::start(&Hosts::ALONE, options, Plan::one_depot(tablets, profile))?;
        Ok(Self {
            dataset,
            depot: depots.remove(0).1,
            tablets,
            fleet,
        })
    }

    pub(super) fn go_offline(&mut self) -> Result<()> {
        go_offline([&self.depot].into_iter(), self.tablets.iter_mut().collect())
    }

    /// Another tablet of the first one's region, in sync over a perfect link. Each needs a `number` of its own.
    pub(super) fn enrol_mate(&self, options: &Options, number: usize) -> Result<(Node, Link)> {
        eprintln!("enrolling a mate ...");
        let link = link(options, self.depot.sync_address(), number, Profile::PERFECT)?;
        let invite = self.depot.invite(&[&self.tablets[0].region.to_string()])?;
        let settings = pin_tablet(options, tablet_settings(&self.fleet, number), 1, number);
        let mate = settings.join(invite).peer(link.address()).start()?;
        mate.wait_for_sync()?;
        Ok((mate, link))
    }

    /// Checks every row of every node, and that merging has broken no constraint.
    pub(super) fn verify(&self, record: &Record) -> Result<()> {
        let tablets = self
            .tablets
            .iter()
            .map(|tablet| (&tablet.node, vec![tablet.region]));
        for (node, regions) in tablets.chain([(&self.depot, self.dataset.regions())]) {
            eprintln!("checking {}", node.name());
            self.dataset.verify(record, &node.url(), &regions)?;
            verify_conflicts(node)?;
        }
        Ok(())
    }
}

/// The seed of a link's losses comes from its number.
pub(super) fn link(
    options: &Options,
    target: SocketAddr,
    number: usize,
    profile: Profile,
) -> Result<Link> {
    Ok(Link::start(target, profile, link_seed(options, number))?)
}

pub(super) fn link_seed(options: &Options, number: usize) -> u64 {
    (options.seed << 20) + number as u64
}

fn go_offline<'a>(
    mut depots: impl Iterator<Item = &'a Node>,
    tablets: Vec<&mut Tablet>,
) -> Result<()> {
    let threads = tablets.len();
    parallel::map(tablets, threads, Tablet::go_offline)?;
    depots.try_for_each(|depot| {
        let mut client = depot.connect()?;
        wait_until(
            "the depot notices that its tablets are gone",
            PATIENCE,
            || {
                Ok(client
                    .query(
                        "SELECT FROM siding.peers WHERE connected AND name LIKE 'tablet%'",
                        &[],
                    )?
                    .is_empty())
            },
        )
    })
}

/// Crews never break a constraint, even between them. They do update rows that others delete.
pub(super) fn verify_conflicts(node: &Node) -> Result<()> {
    let query = "SELECT count(*) FROM siding.conflicts WHERE kind <> 'update_delete'";
    let broken: i64 = node.connect()?.query_one(query, &[])?.try_get(0)?;
    ensure!(
        broken == 0,
        "{} lists {broken} broken constraints",
        node.name()
    );
    Ok(())
}

/// Changes `rows` rows of one region on one node. Each `turn` of a data set needs a number of its own.
pub(super) fn work(
    dataset: &Dataset,
    node: &Node,
    turn: u64,
    region: Region,
    rows: u64,
) -> Result<Record> {
    work_beside(None, dataset, node, turn, region, rows)
}

/// The same, while other nodes that share the `logbook` are changed too.
pub(super) fn work_beside(
    logbook: Option<&Logbook>,
    dataset: &Dataset,
    node: &Node,
    turn: u64,
    region: Region,
    rows: u64,
) -> Result<Record> {
    let progress = Progress::start(format!("changing rows on {}", node.name()), rows);
    let records = parallel::map(0..CREWS, CREWS as usize, |number| {
        let mut crew = Crew::new(
            dataset,
            turn * CREWS + number,
            region,
            Lane { number, of: CREWS },
        )
        .sharing(logbook);
        crew.work(&mut node.connect()?, (rows + number) / CREWS, &progress)?;
        Ok(crew.into_record())
    })?;
    Ok(records.into_iter().collect())
}

/// Spreads `count` further commits evenly among those of `work`, which changes `rows` rows on `node`.
pub(super) fn spread_through(
    node: &Node,
    rows: u64,
    count: usize,
    commit: impl Fn(&mut Client, usize) -> Result<()> + Sync,
    work: impl FnOnce() -> Result<Record>,
) -> Result<Record> {
    let last_commit = |client: &mut Client| -> Result<u64> {
        let row = client.query_one("SELECT siding.last_commit()", &[])?;
        Ok(row.try_get::<_, i64>(0)? as u64)
    };
    let mut client = node.connect()?;
    let first_commit = last_commit(&mut client)?;
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let spreader = scope.spawn(|| -> Result<()> {
            for number in 0..count {
                let before = number as u64;
                let due =
                    first_commit + before + rows * before / ROWS_IN_A_TRANSACTION / count as u64;
                while last_commit(&mut client)? < due && !is_done.load(Ordering::Relaxed) {
                    std::thread::sleep(Duration::from_millis(2));
                }
                commit(&mut client, number)?;
            }
            Ok(())
        });
        let record = work();
        is_done.store(true, Ordering::Relaxed);
        spreader.join().expect("it does not panic")?;
        record
    })
}

/// Waits until a node has finished its background work, so that none of it is charged to what comes next.
pub(super) fn settle(node: &Node) -> Result<()> {
    const SAMPLE: Duration = Duration::from_millis(500);
    wait_until("the node is idle", PATIENCE, || {
        let before = node.usage()?.cpu;
        std::thread::sleep(SAMPLE);
        Ok(node.usage()?.cpu - before < SAMPLE / 2)
    })
}

/// Waits until a process has done the work that it had put off, and returns its `cpu` time by then.
pub(super) fn cpu_when_quiet(cpu: impl Fn() -> Result<Duration>) -> Result<Duration> {
    // Longer than a node waits after a merge before it compacts, or looks for conflicts.
    const SAMPLE: Duration = Duration::from_secs(6);
    wait_until("the node is quiet", PATIENCE, || {
        let before = cpu()?;
        std::thread::sleep(SAMPLE);
        Ok(cpu()? - before < SAMPLE / 20)
    })?;
    cpu()
}

/// Reports the CPU for each of `rows` that a tablet and its depot have used since `before`, once both are quiet.
pub(super) fn report_cpu_until_quiet(
    nodes: [&Node; 2],
    before: [Duration; 2],
    rows: u64,
    report: &mut Report,
) -> Result<()> {
    eprintln!("waiting until both nodes are quiet ...");
    let after = parallel::map(nodes, 2, |node| cpu_when_quiet(|| Ok(node.usage()?.cpu)))?;
    for (side, name) in ["tablet", "depot"].into_iter().enumerate() {
        let cpu = after[side] - before[side];
        report.cpu_for_a_row(&format!("{name} cpu for a row, until quiet"), [(cpu, rows)]);
    }
    Ok(())
}

/// The size of all files in `folder`. They come and go while they are counted.
pub(super) fn folder_bytes(folder: &Path) -> u64 {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let bytes = |entry: std::fs::DirEntry| {
        entry.metadata().map(|it| {
            if it.is_dir() {
                folder_bytes(&entry.path())
            } else {
                it.len()
            }
        })
    };
    entries.flat_map(bytes).sum()
}

pub(super) fn depot_settings(fleet: &Fleet, number: usize) -> NodeBuilder {
    fleet
        .node(&depot_name(number))
        .arguments(["--cache-mb", "8192"])
        .patience(PATIENCE)
}

pub(super) fn tablet_settings(fleet: &Fleet, number: usize) -> NodeBuilder {
    fleet
        .node(&tablet_name(number))
        .dial_only()
        .arguments(["--cache-mb", "256"])
        .patience(PATIENCE)
}

fn depot_name(number: usize) -> String {
    if number == 0 {
        "depot".into()
    } else {
        format!("depot-{}", number + 1)
    }
}

fn tablet_name(number: usize) -> String {
    format!("tablet-{}", number + 1)
}

fn region_of(dataset: &Dataset, tablet: usize) -> Region {
    let regions = dataset.regions();
    regions[tablet % regions.len()]
}

/// The cores that this process may use.
fn cores() -> Vec<usize> {
    let allowed = rustix::thread::sched_getaffinity(None).expect("a process has cores");
    Vec::from_iter((0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)))
}

pub(super) fn pin_depot(options: &Options, node: NodeBuilder, position: usize) -> NodeBuilder {
    let own = position * DEPOT_CORES..(position + 1) * DEPOT_CORES;
    pin(options, node, own.end + TABLET_CORES, own)
}

/// Gives the tablet at this position on its host two cores that its `depots` do not have. They share if there are too few.
///
/// It has two even if the depots leave none. It would otherwise take a thread for each of the host's cores, and each row would cost it more.
pub(super) fn pin_tablet(
    options: &Options,
    node: NodeBuilder,
    depots: usize,
    position: usize,
) -> NodeBuilder {
    let first = Some(depots * DEPOT_CORES).filter(|taken| taken + TABLET_CORES <= cores().len());
    let first = first.unwrap_or(0);
    let own = (0..TABLET_CORES)
        .map(|core| first + (position * TABLET_CORES + core) % (cores().len() - first));
    pin(options, node, first + TABLET_CORES, own)
}

fn pin(
    options: &Options,
    node: NodeBuilder,
    needed: usize,
    own: impl IntoIterator<Item = usize>,
) -> NodeBuilder {
    let cores = cores();
    if options.no_pinning || cores.len() < needed {
        node
    } else {
        node.cores(own.into_iter().map(|position| cores[position]))
    }
}
