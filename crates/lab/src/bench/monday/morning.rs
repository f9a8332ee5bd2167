//! From the first link-up until every tablet and every copy shows everything.

use std::collections::BTreeMap;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use postgres::Client;
use serde::{Deserialize, Serialize};
use siding_fleet::{Direction, Node, Profile, wait_until};

use super::nodes::Nodes;
use super::placement::Placement;
use super::plan::Post;
use super::{Setting, pulses};
use crate::bench::arrival::Watcher;
use crate::bench::{PATIENCE, Report, restarts};
use crate::harrowgate::{Digest, Region};
use crate::parallel;
use crate::progress::Progress;

/// Thousands of nodes are asked, and the questions must not become the load.
const TABLET_POLL_INTERVAL: Duration = Duration::from_millis(500);
const DEPOT_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A tablet whose link floor is too long for its target may take this many times that floor.
const OVER_FLOOR: f64 = 1.25;

/// The kinds of tablet, each with its target in seconds.
const KINDS: [(&str, u64); 4] = [
    ("visitor", 90),
    ("of the dead depot", 90),
    ("of two regions", 60),
    ("other tablet", 60),
];

/// How it went for one tablet.
#[derive(Serialize, Deserialize)]
struct Outcome {
    tablet: usize,
    /// From its crew's last link-up until it showed everything.
    time: Duration,
    floor: Duration,
}

/// One tablet's work in one region, by its position among the region's arrival queries.
type Work = (Region, usize);

pub(super) struct Morning<'a> {
    pub(super) setting: &'a Setting<'a>,
    pub(super) nodes: &'a Nodes,
    pub(super) digest: &'a Digest,
    pub(super) start: Instant,
}

pub(super) fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("it does not panic")
}

impl Morning<'_> {
    /// `watchers` are the tablets'.
    pub(super) fn run(&self, watchers: &mut [Watcher], report: &mut Report) -> Result<()> {
        let (outcomes, arrivals) = thread::scope(|scope| {
            scope.spawn(|| self.link_up());
            let arrivals = scope.spawn(|| self.watch_depots());
            (self.watch_tablets(watchers), join(arrivals))
        });
        self.report_tablets(self.setting.hosts.gather(outcomes?)?, report);
        self.report_copies(self.setting.hosts.gather(arrivals?)?, report);
        report.seconds("the morning lasted", self.start.elapsed());
        Ok(())
    }

    fn sleep_until(&self, time: Duration) {
        thread::sleep(time.saturating_sub(self.start.elapsed()));
    }

    fn link_up(&self) {
        let time_of = |number: usize| self.setting.plan.tablets[number].link_up;
        let mut tablets = Vec::from_iter(&self.nodes.tablets);
        tablets.sort_by_key(|it| time_of(it.number));
        for tablet in tablets {
            self.sleep_until(time_of(tablet.number));
            tablet.radio.heal();
        }
    }

    /// Kills the `victim`, if this host has it. Tells how long after `absent_after` each region had two copies again.
    pub(super) fn lose_depot(&self, victim: Option<Node>) -> Result<Option<Duration>> {
        let Setting { plan, monday, .. } = self.setting;
        self.sleep_until(plan.peak());
        drop(victim);
        let Some(witness) = self.nodes.depots.values().next() else {
            return Ok(None);
        };
        let due = plan.peak() + Duration::from_secs(monday.absent_after);
        self.sleep_until(due);
        wait_until("the dead depot is missed", PATIENCE, || {
            let read = |_: &mut _, _| Placement::wait_for_two_copies(witness, plan.regions);
            let placement = restarts::outlast(witness, &mut restarts::connect(witness)?, read)?;
            Ok(placement.regions_of(plan.busiest_depot()).is_empty())
        })?;
        Ok(Some(self.start.elapsed() - due))
    }

    fn watch_tablets(&self, watchers: &mut [Watcher]) -> Result<Vec<Outcome>> {
        let count = watchers.len();
        let progress = Progress::start("tablets that show everything", count as u64);
        let radio = Profile::POOR.shrunk(self.setting.monday.depth);
        parallel::map(
            self.nodes.tablets.iter().zip(watchers),
            count,
            |(tablet, watcher)| {
                let last_link_up = self.setting.plan.last_link_up(watcher.regions());
                self.sleep_until(last_link_up);
                let shown_at = watcher.wait(TABLET_POLL_INTERVAL)?;
                progress.advance(1);
                let [up, down] = [Direction::Up, Direction::Down].map(|it| tablet.radio.bytes(it));
                Ok(Outcome {
                    tablet: tablet.number,
                    time: shown_at - self.start - last_link_up,
                    floor: radio.time_to_send(up.max(down)),
                })
            },
        )
    }

    /// When each work showed on each live depot that had its region before the morning.
    fn watch_depots(&self) -> Result<Vec<(Work, Duration)>> {
        let depots = &self.nodes.depots;
        let arrivals = parallel::map(depots, depots.len(), |(number, depot)| {
            let mut arrivals = BTreeMap::new();
            restarts::outlast(depot, &mut depot.connect()?, |client, _| {
                self.watch_depot(*number, client, &mut arrivals)
            })?;
            Ok(Vec::from_iter(arrivals))
        })?;
        Ok(arrivals.concat())
    }

    fn watch_depot(
        &self,
        number: usize,
        client: &mut Client,
        arrivals: &mut BTreeMap<Work, Duration>,
    ) -> Result<()> {
        let mut awaited = Vec::new();
        for region in self.nodes.placement.regions_of(number) {
            for (position, query) in self.digest.arrival_queries(&[region]).iter().enumerate() {
                awaited.push(((region, position), client.prepare(query)?));
            }
        }
        wait_until("a depot shows everything", PATIENCE, || {
            thread::sleep(DEPOT_POLL_INTERVAL);
            for (work, query) in std::mem::take(&mut awaited) {
                if client.query_one(&query, &[])?.try_get::<_, i64>(0)? == 0 {
                    awaited.push((work, query));
                } else {
                    arrivals.entry(work).or_insert(self.start.elapsed());
                }
            }
            Ok(awaited.is_empty())
        })
    }

    /// A position in [`KINDS`].
    fn kind_of(&self, tablet: usize) -> usize {
        let plan = &self.setting.plan;
        let (post, calls) = (
            &plan.tablets[tablet],
            plan.calls(tablet, &self.nodes.placement),
        );
        let fits = [
            post.is_visitor,
            calls.contains(&plan.busiest_depot()),
            post.regions.len() > 1,
            true,
        ];
        fits.iter().position(|it| *it).expect("the last fits")
    }

    fn report_tablets(&self, outcomes: Vec<Outcome>, report: &mut Report) {
        let mut kinds = KINDS.map(|_| Vec::new());
        for outcome in outcomes {
            kinds[self.kind_of(outcome.tablet)].push(outcome);
        }
        for ((name, seconds), mut outcomes) in KINDS.into_iter().zip(kinds) {
            outcomes.sort_by_key(|it| it.time);
            let Some(slowest) = outcomes.last() else {
                continue;
            };
            eprintln!("the slowest {name} is tablet-{}", slowest.tablet + 1);
            let target =
                |it: &Outcome| Duration::from_secs(seconds).max(it.floor.mul_f64(OVER_FLOOR));
            let late = outcomes.iter().filter(|it| it.time > target(it));
            report.count(format!("{name}: count"), outcomes.len() as u64);
            report.count(format!("{name}: over the target"), late.count() as u64);
            report.seconds(format!("{name}: median"), outcomes[outcomes.len() / 2].time);
            report.seconds(format!("{name}: slowest"), slowest.time);
            report.seconds(format!("{name}: its link floor"), slowest.floor);
        }
    }

    /// Work counts as uploaded when a depot first shows it. The dead depot's regions have no second copy to time.
    fn report_copies(&self, arrivals: Vec<(Work, Duration)>, report: &mut Report) {
        let mut by_work = BTreeMap::<_, Vec<_>>::new();
        for (work, time) in arrivals {
            by_work.entry(work).or_default().push(time);
        }
        let (mut first, mut second) = (Duration::ZERO, Duration::ZERO);
        for ((region, _), mut times) in by_work {
            times.sort();
            first = first.max(times[0].saturating_sub(self.setting.plan.last_link_up(&[region])));
            second = second.max(*times.get(1).unwrap_or(&times[0]) - times[0]);
        }
        report.seconds("a crew's work is on a live depot", first);
        report.seconds("work is on a second, from the first", second);
    }

    /// A row that was changed at several times goes in as many parts. So one copy is taken to be what the tablets
    /// send, for each changed row, that name one depot and meet no trouble.
    pub(super) fn report_uploads(
        &self,
        pulses: &[pulses::Count],
        report: &mut Report,
    ) -> Result<()> {
        let tablets = self.nodes.tablets.iter().zip(pulses);
        let counts = parallel::map(tablets, parallel::connections(), |(tablet, (_, pulses))| {
            let query = "SELECT sum(rows_sent)::float8 FROM siding.peers";
            let sent: f64 = tablet.node.connect()?.query_one(query, &[])?.try_get(0)?;
            Ok((
                tablet.number,
                self.kind_of(tablet.number),
                sent - *pulses as f64,
            ))
        })?;
        let counts = self.setting.hosts.gather(counts)?;
        let sent_by = |is_meant: &dyn Fn(&Post, usize) -> bool| {
            let (mut all_sent, mut changed) = (0.0, 0);
            for &(tablet, kind, sent) in &counts {
                let post = &self.setting.plan.tablets[tablet];
                if is_meant(post, kind) {
                    all_sent += sent;
                    changed += post.changed_rows;
                }
            }
            all_sent / changed.max(1) as f64
        };
        let copy = sent_by(&|post, kind| !post.names_two && kind + 1 == KINDS.len());
        report.add("one copy: rows sent / rows changed", copy, "x");
        report.add(
            "copies uploaded: two depots named",
            sent_by(&|post, _| post.names_two) / copy,
            "x",
        );
        for (position, (name, _)) in KINDS.iter().enumerate() {
            report.add(
                format!("copies uploaded: {name}"),
                sent_by(&|_, kind| kind == position) / copy,
                "x",
            );
        }
        Ok(())
    }
}
