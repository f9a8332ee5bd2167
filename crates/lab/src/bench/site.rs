//! A loaded depot and its tablets, in sync and ready for a scenario.
//!
//! Loading 40 million rows takes many minutes. So the nodes are prepared once and stopped, and each run starts from a
//! copy of their folders. RocksDB never changes a table file, so those are linked rather than copied.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use siding_fleet::{Fleet, Link, Node, NodeBuilder, Profile, wait_until};

use super::{Options, PATIENCE};
use crate::harrowgate::{Crew, Dataset, Lane, Record, Region, Target};
use crate::parallel;
use crate::progress::Progress;

const DEPOT_CORES: usize = 8;
const TABLET_CORES: usize = 2;
/// The connections over which a node's offline work is applied.
pub(super) const CREWS: u64 = 8;

pub(super) struct Tablet {
    pub(super) node: Node,
    pub(super) link: Link,
    pub(super) region: Region,
}

pub(super) struct Site {
    pub(super) options: Options,
    pub(super) dataset: Dataset,
    pub(super) fleet: Fleet,
    pub(super) depot: Node,
    pub(super) tablets: Vec<Tablet>,
}

impl Site {
    /// Starts the depot and this many tablets, each behind a link with this profile.
    pub(super) fn start(options: &Options, tablets: usize, profile: Profile) -> Result<Self> {
        let dataset = options.dataset();
        let parent = options.keep.clone().unwrap_or_else(std::env::temp_dir);
        fs::create_dir_all(&parent)?;
        let fleet = Fleet::temporary_in(&options.binary, &parent)?;
        if options.keep.is_some() {
            let name = format!("seed-{}-rows-{}", options.seed, dataset.size(&dataset.regions()));
            let kept = Fleet::at(&options.binary, parent.join(name))?;
            prepare(&kept, &dataset, tablets)?;
            for name in ["depot".into()].into_iter().chain((0..tablets).map(tablet_name)) {
                copy_folder(&kept.folder().join(&name), &fleet.folder().join(&name))?;
            }
        } else {
            prepare(&fleet, &dataset, tablets)?;
        }

        let depot = pinned(options, depot_settings(&fleet), 0..DEPOT_CORES).start()?;
        let mut site = Self { options: options.clone(), dataset, fleet, depot, tablets: Vec::new() };
        site.tablets = parallel::map(0..tablets, parallel::connections(), |number| {
            let link = site.link(number, Profile::PERFECT)?;
            let node = site.tablet(number).peer(link.address()).start()?;
            node.wait_for_sync()?;
            link.set_profile(profile);
            Ok(Tablet { node, link, region: region_of(&site.dataset, number) })
        })?;
        Ok(site)
    }

    /// A link to the depot for the tablet with this number.
    pub(super) fn link(&self, number: usize, profile: Profile) -> Result<Link> {
        Ok(Link::start(self.depot.sync_address(), profile, (self.options.seed << 20) + number as u64)?)
    }

    /// How the tablet with this number is started. Tablets share cores when there are not enough.
    pub(super) fn tablet(&self, number: usize) -> NodeBuilder {
        let spare = cores().saturating_sub(DEPOT_CORES).max(1);
        let own = (0..TABLET_CORES).map(|core| DEPOT_CORES + (number * TABLET_CORES + core) % spare);
        pinned(&self.options, tablet_settings(&self.fleet, number), own)
    }

    /// Cuts every link. A connection can outlive a short cut and spare the tablet its handshake, which none would after
    /// a week, so the tablets are restarted too.
    pub(super) fn go_offline(&mut self) -> Result<()> {
        self.tablets.iter().for_each(|tablet| tablet.link.cut());
        let threads = self.tablets.len();
        parallel::map(&mut self.tablets, threads, |tablet| tablet.node.stop().and_then(|()| tablet.node.restart()))?;
        let mut client = self.depot.connect()?;
        wait_until("the depot notices that its tablets are gone", PATIENCE, || {
            Ok(client.query("SELECT FROM siding.peers WHERE connected", &[])?.is_empty())
        })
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

/// Makes those of the nodes that `fleet` lacks. A file beside a node's folder says that it is complete.
fn prepare(fleet: &Fleet, dataset: &Dataset, tablets: usize) -> Result<()> {
    let marker = |name: &str| fleet.folder().join(format!("{name}.ready"));
    let missing: Vec<_> = (0..tablets).filter(|&number| !marker(&tablet_name(number)).exists()).collect();
    let loaded = marker("depot").exists();
    if loaded && missing.is_empty() {
        return Ok(());
    }
    if !loaded {
        remove_folder(&fleet.folder().join("depot"))?;
    }
    let mut depot = depot_settings(fleet).start()?;
    if !loaded {
        dataset.load(&depot.url(), Target::Siding, &dataset.regions())?;
        fs::write(marker("depot"), "")?;
    }
    let progress = Progress::start("enrolling tablets", missing.len() as u64);
    parallel::map(missing, parallel::connections() / 2, |number| {
        remove_folder(&fleet.folder().join(tablet_name(number)))?;
        let invite = depot.invite(&[&region_of(dataset, number).to_string()])?;
        let mut tablet = tablet_settings(fleet, number).join(invite).peer(depot.sync_address()).start()?;
        tablet.wait_for_sync()?;
        settle(&tablet)?;
        tablet.stop()?;
        progress.advance(1);
        Ok(fs::write(marker(tablet.name()), "")?)
    })?;
    settle(&depot)?;
    depot.stop()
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

fn pinned(options: &Options, node: NodeBuilder, own: impl IntoIterator<Item = usize>) -> NodeBuilder {
    if options.no_pinning || cores() < DEPOT_CORES + TABLET_CORES { node } else { node.cores(own) }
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
