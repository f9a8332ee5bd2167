//! Crews that each share a local network, besides every tablet's own link to the depot.

use anyhow::Result;
use siding_fleet::{Link, Profile, wait_until};

use crate::bench::site::{self, Tablet};
use crate::bench::{Options, PATIENCE};
use crate::parallel;

/// Tells the seeds of these links from those of the links to depots.
const FIRST_LINK_NUMBER: usize = 1 << 19;

/// Whether there are hotspots, and what they are like.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct HotspotOptions {
    /// Have each crew also share a local network, which comes up with its links.
    #[arg(long)]
    pub hotspots: bool,
    /// The most tablets on one hotspot, if not all of a region's. Each crew is then owed the others' work by the depot.
    #[arg(long, requires = "hotspots", value_parser = clap::value_parser!(u16).range(1..))]
    pub crew: Option<u16>,
    /// Have each crew sync among itself before its links come up.
    #[arg(long, requires = "hotspots")]
    pub met_before: bool,
}

/// A link between each two tablets of a crew. Those of one crew share a wire.
#[derive(Default)]
pub(super) struct Hotspots(Vec<Link>);

impl Hotspots {
    /// Restarts the `tablets` so that each calls its mates.
    pub(super) fn lay_out(
        options: &Options,
        wanted: &HotspotOptions,
        tablets: &mut [Tablet],
    ) -> Result<Self> {
        if !wanted.hotspots {
            return Ok(Self::default());
        }
        let mut by_region = Vec::from_iter(&mut *tablets);
        by_region.sort_by_key(|tablet| tablet.region);
        let mut links = Vec::new();
        for region in by_region.chunk_by_mut(|one, other| one.region == other.region) {
            for crew in region.chunks_mut(wanted.crew.unwrap_or(u16::MAX).into()) {
                links.extend(connect(options, crew, FIRST_LINK_NUMBER + links.len())?);
            }
        }
        let (hotspots, threads) = (Self(links), tablets.len());
        parallel::map(&mut *tablets, threads, Tablet::go_offline)?;
        if wanted.met_before {
            hotspots.bring_up();
            parallel::map(&*tablets, threads, wait_for_mates)?;
        }
        Ok(hotspots)
    }

    pub(super) fn bring_up(&self) {
        for link in &self.0 {
            link.reset_traffic();
            link.heal();
        }
    }

    /// All that they have carried since they were last brought up.
    pub(super) fn bytes(&self) -> u64 {
        self.0.iter().map(Link::bytes).sum()
    }
}

/// Gives each tablet a link to those before it, which is cut.
fn connect(options: &Options, crew: &mut [&mut Tablet], first_number: usize) -> Result<Vec<Link>> {
    let (mut links, mut addresses) = (Vec::<Link>::new(), Vec::new());
    for tablet in crew {
        for &mate in &addresses {
            let seed = site::link_seed(options, first_number + links.len());
            let link = match links.first() {
                Some(wire) => wire.beside(mate, seed)?,
                None => Link::start(mate, Profile::HOTSPOT, seed)?,
            };
            link.cut();
            tablet.node.reconfigure(|node| node.peer(link.address()));
            links.push(link);
        }
        tablet.node.listen()?;
        addresses.push(tablet.node.sync_address());
    }
    Ok(links)
}

/// Waits until it is in sync with every peer but its depots.
fn wait_for_mates(tablet: &Tablet) -> Result<()> {
    let mut client = tablet.node.connect()?;
    let query = "SELECT count(*) FROM siding.peers WHERE NOT in_sync";
    let depots = tablet.links().count() as i64;
    wait_until("a crew is in sync", PATIENCE, || {
        Ok(client.query_one(query, &[])?.try_get::<_, i64>(0)? <= depots)
    })
}
