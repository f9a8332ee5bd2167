//! A group that comes back in the middle of an upgrade of the fleet.

use anyhow::{Result, ensure};
use siding_fleet::{Node, previous_binary};

use crate::bench::site::Share;
use crate::bench::{Options, REGIONS, Report};
use crate::parallel;

/// Which nodes still run the previous release.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct ReleaseOptions {
    /// Leave this share of each crew's tablets on the previous release.
    #[arg(long, value_name = "SHARE")]
    pub previous_tablets: Option<f64>,
    /// Leave the depots on it.
    #[arg(long)]
    pub previous_depots: bool,
}

impl ReleaseOptions {
    fn is_mixed(self) -> bool {
        self.previous_tablets.is_some() || self.previous_depots
    }

    /// The previous release sets a mixed site up, since it could not join one of today's.
    pub(super) fn for_set_up(self, options: &Options) -> Result<Options> {
        let share = self.previous_tablets.unwrap_or_default();
        ensure!(
            (0.0..=1.0).contains(&share),
            "--previous-tablets is a share, from 0 to 1"
        );
        let mut options = options.clone();
        if self.is_mixed() {
            options.binary = previous_binary()?;
            options.keep = options.keep.map(|it| it.join("previous"));
        }
        Ok(options)
    }

    /// Upgrades the nodes that are not left behind. The others are restarted too, so that no cache is warmer than another.
    pub(super) fn upgrade(self, options: &Options, site: &mut Share) -> Result<()> {
        if !self.is_mixed() {
            return Ok(());
        }
        let depots = (site.depots.iter_mut()).map(|(_, depot)| (depot, self.previous_depots));
        let tablets = site.tablets.iter_mut().chain(&mut site.latecomer);
        let tablets = tablets.map(|it| (&mut it.node, self.leaves_behind(it.number)));
        let restart = |(node, stays): (&mut Node, bool)| {
            node.stop()?;
            if !stays {
                node.reconfigure(|it| it.binary(&options.binary));
            }
            node.restart()
        };
        parallel::map(depots.chain(tablets), parallel::connections(), restart).map(drop)
    }

    /// Tablets are dealt out over the regions, so those of one crew have numbers that are [`REGIONS`] apart.
    fn leaves_behind(self, tablet: usize) -> bool {
        let (share, regions) = (self.previous_tablets.unwrap_or_default(), REGIONS as usize);
        let place = (tablet / regions + tablet % regions) as f64;
        ((place + 1.0) * share).floor() > (place * share).floor()
    }

    pub(super) fn describe(self, tablets: impl Iterator<Item = usize>, report: &mut Report) {
        if self.is_mixed() {
            let old = tablets.filter(|it| self.leaves_behind(*it)).count();
            report.count("tablets of the previous release", old as u64);
        }
    }
}
