//! How a group's resync went for each node, and the figures that follow from that.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use siding_fleet::{Direction, Link, Node, Usage};

use super::stragglers::Pace;
use super::timeline::{self, Course, Timeline};
use crate::bench::Report;
use crate::bench::site::{DEPOT_CORES, Plan, Sharing, TABLET_CORES, Tablet};

#[derive(Serialize, Deserialize)]
pub(super) struct Outcome {
    /// From link-up until it showed everything.
    pub(super) time: Duration,
    /// The same, but for the work of tablets that came late.
    pub(super) time_without_stragglers: Duration,
    /// A depot has none.
    pub(super) pace: Option<Pace>,
    pub(super) host: usize,
    pub(super) cpu: Duration,
    /// The changed rows that it was owed.
    pub(super) rows: u64,
    peak_resident: u64,
    /// Up and down each of a tablet's links. A depot has none.
    links: Vec<[u64; 2]>,
    /// The bytes for which its links had no room.
    overflow: u64,
    timeline: Timeline,
}

impl Outcome {
    pub(super) fn new(
        (node, host): (&Node, usize),
        tablet: Option<(&Tablet, Pace)>,
        (before, rows): (Usage, u64),
        ([time_without_stragglers, time], timeline): ([Duration; 2], Timeline),
    ) -> Result<Self> {
        let both_ways = |link: &Link| [Direction::Up, Direction::Down].map(|way| link.traffic(way));
        let links = tablet.iter().flat_map(|(tablet, _)| tablet.links());
        let traffic = Vec::from_iter(links.map(both_ways));
        let after = node.usage()?;
        Ok(Self {
            time,
            time_without_stragglers,
            pace: tablet.map(|(_, pace)| pace),
            host,
            cpu: after.cpu - before.cpu,
            rows,
            peak_resident: after.peak_resident,
            links: traffic
                .iter()
                .map(|ways| ways.map(|way| way.bytes))
                .collect(),
            overflow: traffic.iter().flatten().map(|way| way.refused_bytes).sum(),
            timeline,
        })
    }

    fn is_depot(&self) -> bool {
        self.links.is_empty()
    }

    /// The bytes of all its links, in the direction that had more.
    pub(super) fn busiest_way(&self) -> u64 {
        busiest_way(&self.links)
    }
}

fn busiest_way<'a>(links: impl IntoIterator<Item = &'a [u64; 2]>) -> u64 {
    let add = |[up, down]: [u64; 2], link: &[u64; 2]| [up + link[0], down + link[1]];
    let [up, down] = links.into_iter().fold([0; 2], add);
    up.max(down)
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
pub(super) fn report(outcomes: &[Outcome], plan: Plan, report: &mut Report) {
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
    for (name, nodes) in [("depot", &depots), ("tablet", &tablets)] {
        let used = nodes.iter().map(|node| (node.cpu, node.rows));
        report.cpu_for_a_row(&format!("{name} cpu for a row"), used);
    }
    let links = || tablets.iter().flat_map(|tablet| &tablet.links);
    report.count("bytes up", links().map(|[up, _]| up).sum());
    report.count("bytes down", links().map(|[_, down]| down).sum());
    let down = |tablet: &&Outcome| tablet.links.iter().map(|[_, down]| down).sum();
    report.count(
        "most bytes down to one tablet",
        tablets.iter().map(down).max().unwrap_or(0),
    );
    let busiest_wire = match plan.sharing {
        Sharing::None => links().flatten().copied().max(),
        Sharing::ByTablet => tablets.iter().map(|tablet| tablet.busiest_way()).max(),
        Sharing::ByGroup => Some(busiest_way(links())),
    };
    let overflow: u64 = tablets.iter().map(|tablet| tablet.overflow).sum();
    let offered = overflow + links().flatten().sum::<u64>();
    let share = 100.0 * overflow as f64 / offered.max(1) as f64;
    report.add("bytes that overflowed a queue", share, "%");
    report.seconds(
        "link floor",
        plan.link.time_to_send(busiest_wire.unwrap_or(0)),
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

/// Adds where the time went. Tablets have two cores, or are `weak` and have that share of one.
pub(super) fn report_timelines(
    outcomes: &[Outcome],
    plan: Plan,
    weak: Option<f64>,
    report: &mut Report,
) {
    let courses = |is_depot| {
        let side = outcomes.iter().filter(move |it| it.is_depot() == is_depot);
        Vec::from_iter(side.map(|it| Course {
            timeline: &it.timeline,
            end: it.time,
            rows: it.rows,
        }))
    };
    timeline::report(
        (&courses(true), DEPOT_CORES as f64),
        (&mut courses(false), weak.unwrap_or(TABLET_CORES as f64)),
        plan.link,
        report,
    );
}
