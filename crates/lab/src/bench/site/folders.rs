//! The folders that a site's nodes start from.
//!
//! Loading 40 million rows takes many minutes. So the nodes are prepared once and stopped, and each run starts from a
//! copy of their folders. RocksDB never changes a table file, so those are linked rather than copied.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use siding_fleet::{Fleet, Node, NodeBuilder};

use super::{depot_name, depot_settings, region_of, settle, tablet_name, tablet_settings};
use crate::bench::Options;
use crate::bench::hosts::Hosts;
use crate::harrowgate::{Dataset, Region, Target};
use crate::parallel;
use crate::progress::Progress;

/// A temporary fleet that has the folders of the depots and the tablets with these numbers.
pub(super) fn provide(
    hosts: &Hosts,
    options: &Options,
    dataset: &Dataset,
    depots: &[usize],
    tablets: &[usize],
) -> Result<Fleet> {
    let parent = options.keep.clone().unwrap_or_else(std::env::temp_dir);
    fs::create_dir_all(&parent)?;
    let fleet = Fleet::temporary_in(&options.binary, &parent)?;
    let kept = if options.keep.is_some() {
        Fleet::at(&options.binary, parent.join(site_name(options)))?
    } else {
        fleet.clone()
    };
    let depots = depots
        .iter()
        .map(|&number| (depot_name(number), depot_settings(&kept, number), None));
    let tablet = |&number| {
        (
            tablet_name(number),
            tablet_settings(&kept, number),
            Some(region_of(dataset, number)),
        )
    };
    let nodes = Vec::from_iter(depots.chain(tablets.iter().map(tablet)));
    if hosts.is_first() {
        load(&kept, dataset, options.target())?;
    }
    enrol(hosts, &kept, &nodes)?;
    for (name, ..) in nodes.iter().filter(|_| options.keep.is_some()) {
        copy_folder(&kept.folder().join(name), &fleet.folder().join(name))?;
    }
    Ok(fleet)
}

fn site_name(options: &Options) -> String {
    let dataset = options.dataset();
    let rows = dataset.size(&dataset.regions());
    let ageing = if options.ageing { "-ageing" } else { "" };
    format!("seed-{}-rows-{rows}{ageing}", options.seed)
}

/// One host's nodes as they were at some point of a scenario, with a note of how they got there.
pub(super) struct Stage {
    folder: PathBuf,
}

impl Stage {
    /// There are stages only with `--keep`.
    pub(super) fn named(hosts: &Hosts, options: &Options, name: &str) -> Option<Self> {
        let (site, own, count) = (site_name(options), hosts.own, hosts.count);
        let name = format!("{site}-{name}-host-{own}-of-{count}");
        let folder = options.keep.as_ref()?.join(name);
        Some(Self { folder })
    }

    fn nodes(&self) -> PathBuf {
        self.folder.join("nodes")
    }

    /// It is written last.
    fn note(&self) -> PathBuf {
        self.folder.join("note")
    }

    pub(super) fn is_complete(&self) -> bool {
        self.note().exists()
    }

    /// Stops the nodes.
    pub(super) fn keep<'a>(
        &self,
        nodes: impl Iterator<Item = &'a mut Node>,
        note: &impl Serialize,
    ) -> Result<()> {
        remove_folder(&self.folder)?;
        fs::create_dir_all(self.nodes())?;
        parallel::map(nodes, parallel::connections(), |node| {
            node.stop()?;
            copy_folder(node.data(), &self.nodes().join(node.name()))
        })?;
        Ok(fs::write(self.note(), postcard::to_stdvec(note)?)?)
    }

    /// A temporary fleet that has copies of the folders, and the note.
    pub(super) fn copy<T: DeserializeOwned>(&self, options: &Options) -> Result<(Fleet, T)> {
        let fleet = Fleet::temporary_in(&options.binary, &self.folder)?;
        for node in fs::read_dir(self.nodes())? {
            let node = node?;
            copy_folder(&node.path(), &fleet.folder().join(node.file_name()))?;
        }
        Ok((fleet, postcard::from_bytes(&fs::read(self.note())?)?))
    }
}

/// A file beside a node's folder says that it is complete.
fn marker(fleet: &Fleet, name: &str) -> PathBuf {
    fleet.folder().join(format!("{name}.ready"))
}

/// Makes the first depot, unless it is there.
fn load(fleet: &Fleet, dataset: &Dataset, target: Target) -> Result<()> {
    if marker(fleet, &depot_name(0)).exists() {
        return Ok(());
    }
    remove_folder(&fleet.folder().join(depot_name(0)))?;
    let mut depot = depot_settings(fleet, 0).start()?;
    dataset.load(&depot.url(), target, &dataset.regions())?;
    put_away(&mut depot)?;
    Ok(fs::write(marker(fleet, depot.name()), "")?)
}

/// Makes those of this host's `nodes` that are not there. Each has its name, its settings and, if a tablet, its region.
fn enrol(
    hosts: &Hosts,
    fleet: &Fleet,
    nodes: &[(String, NodeBuilder, Option<Region>)],
) -> Result<()> {
    let own = Vec::from_iter(
        nodes
            .iter()
            .filter(|(name, ..)| !marker(fleet, name).exists()),
    );
    let missing = hosts.gather(own.iter().map(|(.., region)| (hosts.own, *region)))?;
    if missing.is_empty() {
        return Ok(());
    }
    let mut depot = hosts
        .is_first()
        .then(|| hosts.expose(depot_settings(fleet, 0)).start())
        .transpose()?;
    let mut invites = Vec::new();
    for (depot, &(host, region)) in depot
        .iter()
        .flat_map(|depot| missing.iter().map(move |node| (depot, node)))
    {
        let scope = region.map(|region| region.to_string());
        invites.push((
            host,
            depot.invite(scope.as_deref().as_slice())?,
            depot.sync_address(),
        ));
    }
    let invites = hosts
        .gather(invites)?
        .into_iter()
        .filter(|(host, ..)| *host == hosts.own);
    let progress = Progress::start("enrolling nodes", own.len() as u64);
    parallel::map(
        own.into_iter().zip(invites),
        parallel::connections(),
        |((name, node, _), (_, invite, address))| {
            remove_folder(&fleet.folder().join(name))?;
            let mut node = node.clone().join(invite).peer(address).start()?;
            node.wait_for_sync()?;
            put_away(&mut node)?;
            progress.advance(1);
            Ok(fs::write(marker(fleet, name), "")?)
        },
    )?;
    hosts.keep_step()?;
    depot.iter_mut().try_for_each(put_away)
}

fn put_away(node: &mut Node) -> Result<()> {
    settle(node)?;
    node.stop()
}

fn remove_folder(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(())
}

/// Kept folders may have been moved to another disk. A copy is synced, so that writing it is not charged to the run.
fn link_or_copy(source: &Path, copy: &Path) -> io::Result<()> {
    match fs::hard_link(source, copy) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            fs::copy(source, copy)?;
            fs::File::open(copy)?.sync_all()
        }
        linked => linked,
    }
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    fs::set_permissions(to, fs::metadata(from)?.permissions())?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (source, copy) = (entry.path(), to.join(entry.file_name()));
        if source.is_dir() {
            copy_folder(&source, &copy)?;
        } else if source
            .extension()
            .is_some_and(|extension| extension == "sst" || extension == "seg")
        {
            link_or_copy(&source, &copy)?;
        } else {
            fs::copy(source, copy)?;
        }
    }
    Ok(())
}
