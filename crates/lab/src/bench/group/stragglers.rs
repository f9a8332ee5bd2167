//! Tablets that are slower or later than their group, and must not hold it up.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use siding_fleet::{Profile, Throttle};

use super::outcome::Outcome;
use crate::bench::Report;
use crate::bench::site::Tablet;

/// How long after the others a late tablet links up, at full size.
pub(super) const LATENESS: Duration = Duration::from_secs(60);
const SLOW_SHARE_OF_A_CORE: f64 = 0.25;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Pace {
    Prompt,
    Slow,
    Late,
}

impl Pace {
    /// Of every ten tablets one is slow and one is late, each time in other regions.
    pub(super) fn of(tablet: usize) -> Self {
        match (tablet + tablet / 10) % 10 {
            1 => Self::Slow,
            2 => Self::Late,
            _ => Self::Prompt,
        }
    }
}

pub(super) fn throttle(tablet: &Tablet) -> Result<Throttle> {
    let process = tablet.node.process_id().context("the tablet has ended")?;
    Throttle::start(process, SLOW_SHARE_OF_A_CORE)
}

pub(super) fn report(outcomes: &[Outcome], link: Profile, lateness: Duration, report: &mut Report) {
    let at = |pace| outcomes.iter().filter(move |it| it.pace == Some(pace));
    let prompt = at(Pace::Prompt).map(|it| it.time_without_stragglers).max();
    report.seconds(
        "others, but for late mates' work",
        prompt.unwrap_or_default(),
    );
    if let Some(slow) = at(Pace::Slow).map(|it| it.time).max() {
        report.seconds("slowest slow tablet", slow);
    }
    if let Some(late) = at(Pace::Late).max_by_key(|it| it.time) {
        let time = late.time.saturating_sub(lateness);
        report.seconds("slowest late tablet, from its link-up", time);
        report.seconds("its link floor", link.time_to_send(late.busiest_way()));
    }
}
