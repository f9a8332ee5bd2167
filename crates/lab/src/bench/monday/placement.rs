//! Where the fleet has put each region, by `siding.placement`.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use siding_fleet::{Node, wait_until};

use crate::bench::PATIENCE;
use crate::harrowgate::Region;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The complete copies: each a region and its depot's number.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Placement(Vec<(Region, usize)>);

pub(super) fn depot_name(number: usize) -> String {
    format!("depot-{}", number + 1)
}

impl Placement {
    /// Waits until `depot` sees two complete copies of each of so many regions, and none that is being made.
    pub(super) fn wait_for_two_copies(depot: &Node, regions: Region) -> Result<Self> {
        let (mut client, mut placement) = (depot.connect()?, Self::default());
        wait_until("each region has two copies", PATIENCE, || {
            std::thread::sleep(POLL_INTERVAL);
            placement.0.clear();
            let query = "SELECT scope, depot, state FROM siding.placement WHERE state <> 'absent'";
            for row in client.query(query, &[])? {
                if row.try_get::<_, &str>(2)? == "copying" {
                    return Ok(false);
                }
                let (region, name): (&str, &str) = (row.try_get(0)?, row.try_get(1)?);
                let number = name.strip_prefix("depot-").context("a strange depot")?;
                (placement.0).push((region.parse()?, number.parse::<usize>()? - 1));
            }
            Ok((1..=regions).all(|region| placement.holders(region).len() >= 2))
        })?;
        Ok(placement)
    }

    pub(super) fn holders(&self, region: Region) -> Vec<usize> {
        Vec::from_iter(self.0.iter().filter(|it| it.0 == region).map(|it| it.1))
    }

    pub(super) fn regions_of(&self, depot: usize) -> Vec<Region> {
        Vec::from_iter(self.0.iter().filter(|it| it.1 == depot).map(|it| it.0))
    }
}
