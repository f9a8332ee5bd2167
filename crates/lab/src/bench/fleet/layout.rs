//! Who is where in a fleet: every depot is linked to every other, and the tablets of a scope use different depots.

use anyhow::Result;
use siding_fleet::{Fleet, Link, Node, Profile};

use crate::bench::site::{self, Tablet};
use crate::bench::{Options, PATIENCE};
use crate::harrowgate::{Dataset, Region, Target};
use crate::parallel;
use crate::progress::Progress;

pub(super) struct Layout {
    pub(super) depots: Vec<Node>,
    /// In order of region.
    pub(super) tablets: Vec<Tablet>,
    /// With the positions of the two depots.
    backbone: Vec<(usize, usize, Link)>,
}

impl Layout {
    /// Links are perfect while nodes enrol, and get their profiles at the end.
    pub(super) fn start(options: &Options, dataset: &Dataset, depots: usize, tablets: usize) -> Result<Self> {
        let fleet = Fleet::temporary(&options.binary)?;
        let depot = |number: usize| fleet.node(&format!("depot-{}", number + 1)).patience(PATIENCE);
        let link = |to: &Node, number: usize| {
            Link::start(to.sync_address(), Profile::PERFECT, (options.seed << 20) + number as u64)
        };
        let mut layout = Self { depots: vec![depot(0).start()?], tablets: Vec::new(), backbone: Vec::new() };
        let regions = dataset.regions();
        dataset.load(&layout.depots[0].url(), Target::Siding, &regions)?;

        let progress = Progress::start("enrolling nodes", (depots - 1 + tablets) as u64);
        for number in 1..depots {
            let mut node = depot(number).join(layout.depots[0].invite(&[])?);
            for (other, older) in layout.depots.iter().enumerate() {
                let link = link(older, tablets + layout.backbone.len())?;
                node = node.peer(link.address());
                layout.backbone.push((other, number, link));
            }
            layout.depots.push(node.start()?);
            progress.advance(1);
        }
        layout.tablets = parallel::map(0..tablets, parallel::connections(), |number| {
            let (home, region) = (&layout.depots[number % depots], regions[number * regions.len() / tablets]);
            let (link, invite) = (link(home, number)?, home.invite(&[&region.to_string()])?);
            let node = site::tablet_settings(&fleet, number).join(invite).peer(link.address()).start()?;
            progress.advance(1);
            Ok(Tablet { node, link, region })
        })?;
        parallel::map(layout.holdings(dataset), parallel::connections(), |(node, _)| node.wait_for_sync())?;
        layout.backbone.iter().for_each(|(.., link)| link.set_profile(Profile::BACKBONE));
        layout.tablets.iter().for_each(|tablet| tablet.link.set_profile(Profile::POOR));
        Ok(layout)
    }

    /// Every node, with the regions that it holds.
    pub(super) fn holdings(&self, dataset: &Dataset) -> Vec<(&Node, Vec<Region>)> {
        let depots = self.depots.iter().map(|depot| (depot, dataset.regions()));
        depots.chain(self.tablets.iter().map(|tablet| (&tablet.node, vec![tablet.region]))).collect()
    }

    /// The links between the two halves of the depots, and those of every third tablet.
    pub(super) fn links_of_the_split(&self) -> impl Iterator<Item = &Link> {
        let half = self.depots.len() / 2;
        let across = self.backbone.iter().filter(move |(first, second, _)| (*first < half) != (*second < half));
        across.map(|(.., link)| link).chain(self.tablets.iter().step_by(3).map(|tablet| &tablet.link))
    }
}
