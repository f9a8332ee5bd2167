//! Tablets that are as weak as real ones: a share of a core, little memory, and slow flash.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use siding_fleet::{Fleet, Node, NodeBuilder, Throttle};

use super::Report;
use crate::faults::hardware::{self, Hardware, Switch};

/// The most that a weak tablet may have resident.
const MEMORY_MB: f64 = 512.0;
/// How often a tablet's application commits, if its flash allows.
const COMMIT_INTERVAL: Duration = Duration::from_millis(200);
/// It leaves the time of this many fsyncs between commits, so that they do not queue on an idle tablet.
const FSYNCS_BETWEEN_COMMITS: u32 = 6;

/// What the tablets run on.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct DeviceOptions {
    /// Give each tablet this share of a core, or a half, and fail if one takes over 512 MB.
    #[arg(long, value_name = "SHARE", num_args = 0..=1, default_missing_value = "0.5", value_parser = share)]
    pub weak: Option<f64>,
    /// Have each fsync of a tablet take this much longer.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub fsync_ms: u32,
}

pub(super) fn share(text: &str) -> Result<f64> {
    let share: f64 = text.parse()?;
    ensure!(share >= 0.01, "give a share of a core, such as 0.5 or 0.25");
    Ok(share)
}

impl DeviceOptions {
    /// Whether the tablets differ from this machine.
    pub(super) fn is_modelled(self) -> bool {
        self.weak.is_some() || self.fsync_ms > 0
    }

    /// The time between the small commits that are timed on such a tablet.
    pub(super) fn commit_interval(self) -> Duration {
        COMMIT_INTERVAL.max(self.fsync_delay() * FSYNCS_BETWEEN_COMMITS)
    }

    fn fsync_delay(self) -> Duration {
        Duration::from_millis(self.fsync_ms.into())
    }

    /// Holds a running tablet to its share of a core, until the result is dropped.
    pub(super) fn throttle(self, tablet: &Node) -> Result<Option<Throttle>> {
        let start =
            |share| Throttle::start(tablet.process_id().context("the tablet has ended")?, share);
        self.weak.map(start).transpose()
    }

    pub(super) fn describe(self, report: &mut Report) {
        if let Some(share) = self.weak {
            report.add("a tablet's share of a core", share, "");
        }
        if self.fsync_ms > 0 {
            report.add("added to a tablet's fsync", self.fsync_ms.into(), "ms");
        }
    }

    /// Fails if tablets are weak, and the `figure` of their memory is more than they have.
    pub(super) fn check_memory(self, report: &Report, figure: &str) -> Result<()> {
        let peak = report.figure(figure).context("every run has this figure")?;
        ensure!(
            self.weak.is_none() || peak <= MEMORY_MB,
            "a weak tablet has {MEMORY_MB} MB, and one took {peak:.0} MB in this run:\n{report}"
        );
        Ok(())
    }
}

/// The tablets' flash. It is as fast as this machine's disk until it is [slowed down](Self::slow_down), so setting up is too.
pub(super) struct Flash {
    delay: Duration,
    fleet: Fleet,
    /// `None` if the flash is never to be slow.
    library: Option<PathBuf>,
    disks: Vec<Hardware>,
}

impl Flash {
    pub(super) fn new(device: DeviceOptions, fleet: &Fleet) -> Result<Self> {
        let library = (device.fsync_ms > 0).then(|| hardware::build_library(fleet.folder()));
        Ok(Self {
            delay: device.fsync_delay(),
            fleet: fleet.clone(),
            library: library.transpose()?,
            disks: Vec::new(),
        })
    }

    /// Has a tablet that is yet to start run on it.
    pub(super) fn fit(&mut self, tablet: NodeBuilder) -> Result<NodeBuilder> {
        Ok(match self.add_disk()? {
            Some(disk) => disk.install(tablet),
            None => tablet,
        })
    }

    /// Restarts a running tablet on it.
    pub(super) fn refit(&mut self, tablet: &mut Node) -> Result<()> {
        let Some(disk) = self.add_disk()? else {
            return Ok(());
        };
        tablet.reconfigure(|settings| disk.install(settings));
        tablet.stop()?;
        tablet.restart()
    }

    fn add_disk(&mut self) -> Result<Option<&Hardware>> {
        let Some(library) = &self.library else {
            return Ok(None);
        };
        let name = self
            .fleet
            .folder()
            .join(format!("flash-{}", self.disks.len()));
        self.disks.push(Hardware::new(library, &name)?);
        Ok(self.disks.last())
    }

    pub(super) fn slow_down(&self) -> Result<()> {
        self.set_delay(self.delay)
    }

    /// Ends the delay, for the checks. Reports how many fsyncs the busiest tablet has had to wait for.
    pub(super) fn finish(self, report: &mut Report) -> Result<()> {
        self.set_delay(Duration::ZERO)?;
        let counts = self
            .disks
            .iter()
            .map(|disk| disk.get(Switch::DelayedFsyncs));
        if let Some(most) = counts.collect::<Result<Vec<_>>>()?.into_iter().max() {
            report.count("most fsyncs of a tablet", most.try_into()?);
        }
        Ok(())
    }

    fn set_delay(&self, delay: Duration) -> Result<()> {
        for disk in &self.disks {
            disk.set(Switch::FsyncDelay, delay.as_micros().try_into()?)?;
        }
        Ok(())
    }
}
