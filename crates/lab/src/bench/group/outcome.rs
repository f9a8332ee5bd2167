//! How a group's resync went for each node, and the figures that follow from that.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use siding_fleet::{Direction, Node, Profile, Usage};

use crate::bench::Report;
use crate::bench::site::Tablet;

#[derive(Serialize, Deserialize)]
pub(super) struct Outcome {
    /// From link-up until it showed everything.
    time: Duration,
    cpu: Duration,
    peak_resident: u64,
    /// Up and down each of a tablet's links. A depot has none.
    links: Vec<[u64; 2]>,
}

impl Outcome {
    pub(super) fn new(
        node: &Node,
        tablet: Option<&Tablet>,
        before: Usage,
        time: Duration,
    ) -> Result<Self> {
        let links = tablet.into_iter().flat_map(Tablet::links);
        let links = links
            .map(|link| [Direction::Up, Direction::Down].map(|way| link.traffic(way).bytes))
            .collect();
        let after = node.usage()?;
        Ok(Self {
            time,
            cpu: after.cpu - before.cpu,
            peak_resident: after.peak_resident,
            links,
        })
    }

    fn is_depot(&self) -> bool {
        self.links.is_empty()
    }
}

/// When the last depot showed everything, and when the last tablet did.
pub(super) fn slowest(outcomes: &[Outcome]) -> [Duration; 2] {
    let times = |is_depot| {
        outcomes
            .iter()
            .filter(move |it| it.is_depot() == is_depot)
            .map(|it| it.time)
    };
    [true, false].map(|is_depot| times(is_depot).max().unwrap_or_default())
}

/// Of several depots, each figure is the worst's.
pub(super) fn report(outcomes: &[Outcome], link: Profile, report: &mut Report) {
    let (depots, tablets): (Vec<_>, Vec<_>) =
        outcomes.iter().partition(|outcome| outcome.is_depot());
    let cpu = |nodes: &[&Outcome]| nodes.iter().map(|node| node.cpu).max().unwrap_or_default();
    let resident = |nodes: &[&Outcome]| {
        nodes
            .iter()
            .map(|node| node.peak_resident)
            .max()
            .unwrap_or(0)
    };
    report.seconds("depot cpu", cpu(&depots));
    report.megabytes("depot peak resident", resident(&depots));
    report.seconds("most tablet cpu", cpu(&tablets));
    report.megabytes("largest tablet peak resident", resident(&tablets));
    let links = || tablets.iter().flat_map(|tablet| &tablet.links);
    report.count("bytes up", links().map(|[up, _]| up).sum());
    report.count("bytes down", links().map(|[_, down]| down).sum());
    let down = |tablet: &&Outcome| tablet.links.iter().map(|[_, down]| down).sum();
    report.count(
        "most bytes down to one tablet",
        tablets.iter().map(down).max().unwrap_or(0),
    );
    report.seconds(
        "link floor",
        link.time_to_send(links().flatten().copied().max().unwrap_or(0)),
    );
    let [depot, tablet] = slowest(outcomes);
    report.seconds("depot shows all", depot);
    report.seconds(
        "fastest tablet",
        tablets
            .iter()
            .map(|tablet| tablet.time)
            .min()
            .unwrap_or_default(),
    );
    report.seconds("slowest tablet", tablet);
}
