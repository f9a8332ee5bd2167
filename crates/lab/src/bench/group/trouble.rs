//! What happens to the depots while a group comes back. Each moment is set by what queries show, never by a clock.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use siding_fleet::{Link, Node};

use super::outcome::{self, Outcome};
use crate::bench::Report;
use crate::bench::arrival::{self, POLL_INTERVAL};
use crate::bench::hosts::Hosts;
use crate::bench::site::Share;
use crate::harrowgate::Region;

/// How to tell that a tablet's work has arrived.
#[derive(Serialize, Deserialize)]
pub(super) struct Arrival {
    pub(super) tablet: usize,
    pub(super) region: Region,
    /// The one that the tablet dials.
    pub(super) depot: usize,
    pub(super) queries: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Trouble {
    None,
    /// The depots cannot reach each other until each shows the work of its own tablets.
    Split,
    /// The first depot is killed once it shows the work of a quarter of the tablets. It is then merging more, and sending
    /// what it has merged.
    Kill,
}

impl Trouble {
    /// Returns the depot that is to be killed, if this host has it.
    pub(super) fn prepare(self, share: &mut Share) -> Option<Node> {
        share
            .backbone
            .iter()
            .filter(|_| self == Self::Split)
            .for_each(Link::cut);
        let has_victim =
            self == Self::Kill && share.depots.first().is_some_and(|(number, _)| *number == 0);
        has_victim.then(|| share.depots.remove(0).1)
    }

    /// Returns, on every host, when the depot has been killed or the split is over.
    pub(super) fn make(
        self,
        hosts: &Hosts,
        depots: &[(usize, Node)],
        victim: Option<&mut Node>,
        backbone: &[Link],
        arrivals: &[Arrival],
    ) -> Result<()> {
        if let Some(victim) = victim {
            // Each query finds one of a tablet's last rows, so one stands for all its work.
            let queries = arrivals.iter().filter_map(|it| it.queries.first());
            arrival::wait_for_a_quarter(victim, queries.cloned().collect())?;
            victim.kill();
        }
        for (number, depot) in depots.iter().filter(|_| self == Self::Split) {
            let mut client = depot.connect()?;
            let mut queries = arrivals
                .iter()
                .filter(|arrival| arrival.depot == *number)
                .flat_map(|arrival| &arrival.queries);
            queries
                .try_for_each(|query| arrival::wait_for_row(&mut client, query, POLL_INTERVAL))?;
        }
        hosts.keep_step()?;
        backbone.iter().for_each(Link::heal);
        Ok(())
    }

    /// `moment` is when [`Trouble::make`] returned.
    pub(super) fn report(self, moment: Duration, outcomes: &[Outcome], report: &mut Report) {
        let [depots, tablets] = outcome::slowest(outcomes).map(|time| time.saturating_sub(moment));
        match self {
            Self::None => {}
            Self::Split => {
                report.seconds("healed at", moment);
                report.seconds("depots identical, after healing", depots);
                report.seconds("all identical, after healing", depots.max(tablets));
            }
            Self::Kill => report.seconds("killed at", moment),
        }
    }
}
