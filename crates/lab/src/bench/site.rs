//! A loaded depot and its tablets, in sync and ready for a scenario.
//!
//! Loading 40 million rows takes many minutes. So the nodes are prepared once and stopped, and each run starts from a
//! copy of their folders. RocksDB never changes a table file, so those are linked rather than copied.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use siding_fleet::{Fleet, Link, Node, NodeBuilder, Profile, wait_until};

use super::hosts::Hosts;
use super::{Options, PATIENCE};
use crate::harrowgate::{Crew, Dataset, Lane, Record, Region, Target};
use crate::parallel;
use crate::progress::Progress;

const DEPOT_CORES: usize = 8;
const TABLET_CORES: usize = 2;
/// The connections over which a node's offline work is applied.
pub(super) const CREWS: u64 = 8;

pub(super) struct Tablet {
    pub(super) number: usize,
    pub(super) node: Node,
    pub(super) link: Link,
    pub(super) region: Region,
}

/// One host's part of a site. Among several hosts, the first has the depot and the others have whole regions.
pub(super) struct Share {
    pub(super) dataset: Dataset,
    pub(super) depot: Option<Node>,
    pub(super) tablets: Vec<Tablet>,
    fleet: Fleet,
}

impl Share {
    /// Starts the depot and this many tablets, each behind a link with this profile.
    pub(super) fn start(hosts: &Hosts, options: &Options, tablets: usize, profile: Profile) -> Result<Self> {
        let dataset = options.dataset();
        let host_of = |region: Region| (region as usize - 1).checked_rem(hosts.count - 1).map_or(0, |host| host + 1);
        let own: Vec<_> = (0..tablets).filter(|&number| host_of(region_of(&dataset, number)) == hosts.own).collect();
        let parent = options.keep.clone().unwrap_or_else(std::env::temp_dir);
        fs::create_dir_all(&parent)?;
        let fleet = Fleet::temporary_in(&options.binary, &parent)?;
        if options.keep.is_some() {
            let name = format!("seed-{}-rows-{}", options.seed, dataset.size(&dataset.regions()));
            let kept = Fleet::at(&options.binary, parent.join(name))?;
            prepare(hosts, &kept, &dataset, &own)?;
            for name in hosts.is_first().then(|| "depot".into()).into_iter().chain(own.iter().copied().map(tablet_name))
            {
                copy_folder(&kept.folder().join(&name), &fleet.folder().join(&name))?;
            }
        } else {
            prepare(hosts, &fleet, &dataset, &own)?;
        }

        let depot = pin(options, hosts.expose(depot_settings(&fleet)), DEPOT_CORES + TABLET_CORES, 0..DEPOT_CORES);
        let depot = hosts.is_first().then(|| depot.start()).transpose()?;
        let address = hosts.gather(depot.iter().map(Node::sync_address))?[0];
        let tablets = parallel::map(own.into_iter().enumerate(), parallel::connections(), |(position, number)| {
            let link = link(options, address, number, Profile::PERFECT)?;
            let node = pin_tablet(options, tablet_settings(&fleet, number), depot.is_some(), position);
            let node = node.peer(link.address()).start()?;
            node.wait_for_sync()?;
            link.set_profile(profile);
            Ok(Tablet { number, node, link, region: region_of(&dataset, number) })
        })?;
        hosts.keep_step()?;
        Ok(Self { dataset, depot, tablets, fleet })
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
        let Share { dataset, depot, tablets, fleet } = Share::start(&Hosts::ALONE, options, tablets, profile)?;
        Ok(Self { dataset, depot: depot.expect("the only host has the depot"), tablets, fleet })
    }

    pub(super) fn go_offline(&mut self) -> Result<()> {
        go_offline(Some(&self.depot), &mut self.tablets)
    }

    /// Checks every row of every node, and that merging has broken no constraint.
    pub(super) fn verify(&self, record: &Record) -> Result<()> {
        let tablets = self.tablets.iter().map(|tablet| (&tablet.node, vec![tablet.region]));
        for (node, regions) in tablets.chain([(&self.depot, self.dataset.regions())]) {
            eprintln!("checking {}", node.name());
            self.dataset.verify(record, &node.url(), &regions)?;
            verify_conflicts(node)?;
        }
        Ok(())
    }
}

/// The seed of a link's losses comes from its number.
pub(super) fn link(options: &Options, target: SocketAddr, number: usize, profile: Profile) -> Result<Link> {
    Ok(Link::start(target, profile, (options.seed << 20) + number as u64)?)
}

/// Cuts every link. A connection can outlive a short cut and spare the tablet its handshake, which none would after a
/// week, so the tablets are restarted too.
pub(super) fn go_offline(depot: Option<&Node>, tablets: &mut [Tablet]) -> Result<()> {
    tablets.iter().for_each(|tablet| tablet.link.cut());
    let threads = tablets.len();
    parallel::map(tablets, threads, |tablet| tablet.node.stop().and_then(|()| tablet.node.restart()))?;
    let Some(mut client) = depot.map(Node::connect).transpose()? else { return Ok(()) };
    wait_until("the depot notices that its tablets are gone", PATIENCE, || {
        Ok(client.query("SELECT FROM siding.peers WHERE connected", &[])?.is_empty())
    })
}

/// Crews never break a constraint, even between them. They do update rows that others delete.
pub(super) fn verify_conflicts(node: &Node) -> Result<()> {
    let query = "SELECT count(*) FROM siding.conflicts WHERE kind <> 'update_delete'";
    let broken: i64 = node.connect()?.query_one(query, &[])?.try_get(0)?;
    ensure!(broken == 0, "{} lists {broken} broken constraints", node.name());
    Ok(())
}

/// Changes `rows` rows of one region on one node. Each `turn` of a data set needs a number of its own.
pub(super) fn work(dataset: &Dataset, node: &Node, turn: u64, region: Region, rows: u64) -> Result<Record> {
    let progress = Progress::start(format!("changing rows on {}", node.name()), rows);
    let records = parallel::map(0..CREWS, CREWS as usize, |number| {
        let mut crew = Crew::new(dataset, turn * CREWS + number, region, Lane { number, of: CREWS });
        crew.work(&mut node.connect()?, (rows + number) / CREWS, &progress)?;
        Ok(crew.into_record())
    })?;
    Ok(records.into_iter().collect())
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

/// Makes those of this host's nodes that `fleet` lacks. A file beside a node's folder says that it is complete.
fn prepare(hosts: &Hosts, fleet: &Fleet, dataset: &Dataset, own: &[usize]) -> Result<()> {
    let marker = |name: &str| fleet.folder().join(format!("{name}.ready"));
    if hosts.is_first() && !marker("depot").exists() {
        remove_folder(&fleet.folder().join("depot"))?;
        let mut depot = depot_settings(fleet).start()?;
        dataset.load(&depot.url(), Target::Siding, &dataset.regions())?;
        put_away(&mut depot)?;
        fs::write(marker("depot"), "")?;
    }
    let missing = hosts.gather(own.iter().copied().filter(|&number| !marker(&tablet_name(number)).exists()))?;
    if missing.is_empty() {
        return Ok(());
    }
    let mut depot = hosts.is_first().then(|| hosts.expose(depot_settings(fleet)).start()).transpose()?;
    let mut invites = Vec::new();
    for (depot, &number) in depot.iter().flat_map(|depot| missing.iter().map(move |number| (depot, number))) {
        invites.push((number, depot.invite(&[&region_of(dataset, number).to_string()])?, depot.sync_address()));
    }
    let mut invites = hosts.gather(invites)?;
    invites.retain(|(number, ..)| own.contains(number));
    let progress = Progress::start("enrolling tablets", invites.len() as u64);
    parallel::map(invites, parallel::connections(), |(number, invite, address)| {
        remove_folder(&fleet.folder().join(tablet_name(number)))?;
        let mut tablet = tablet_settings(fleet, number).join(invite).peer(address).start()?;
        tablet.wait_for_sync()?;
        put_away(&mut tablet)?;
        progress.advance(1);
        Ok(fs::write(marker(tablet.name()), "")?)
    })?;
    hosts.keep_step()?;
    depot.iter_mut().try_for_each(put_away)
}

fn put_away(node: &mut Node) -> Result<()> {
    settle(node)?;
    node.stop()
}

fn depot_settings(fleet: &Fleet) -> NodeBuilder {
    fleet.node("depot").arguments(["--cache-mb", "8192"]).patience(PATIENCE)
}

pub(super) fn tablet_settings(fleet: &Fleet, number: usize) -> NodeBuilder {
    fleet.node(&tablet_name(number)).dial_only().arguments(["--cache-mb", "256"]).patience(PATIENCE)
}

fn tablet_name(number: usize) -> String {
    format!("tablet-{}", number + 1)
}

fn region_of(dataset: &Dataset, tablet: usize) -> Region {
    let regions = dataset.regions();
    regions[tablet % regions.len()]
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Gives the tablet at this position on its host two cores that a depot does not have. They share if there are too few.
pub(super) fn pin_tablet(options: &Options, node: NodeBuilder, beside_depot: bool, position: usize) -> NodeBuilder {
    let first = if beside_depot { DEPOT_CORES } else { 0 };
    let own = (0..TABLET_CORES).map(|core| first + (position * TABLET_CORES + core) % (cores() - first));
    pin(options, node, first + TABLET_CORES, own)
}

fn pin(options: &Options, node: NodeBuilder, needed: usize, own: impl IntoIterator<Item = usize>) -> NodeBuilder {
    if options.no_pinning || cores() < needed { node } else { node.cores(own) }
}

fn remove_folder(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(())
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    fs::set_permissions(to, fs::metadata(from)?.permissions())?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (source, copy) = (entry.path(), to.join(entry.file_name()));
        if source.is_dir() {
            copy_folder(&source, &copy)?;
        } else if source.extension().is_some_and(|extension| extension == "sst") {
            fs::hard_link(source, copy)?;
        } else {
            fs::copy(source, copy)?;
        }
    }
    Ok(())
}
