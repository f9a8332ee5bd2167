//! The plots in docs/plots. Each shows one scenario at several sizes.
//!
//! [`sweep`] runs the scenario and records its figures in a file beside the plot, one line for each run, with what it ran
//! on. [`draw_all`] makes the plots from those files alone, so it gives the same pictures on any machine.

mod drawing;
mod figures;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use siding_fleet::Profile;

use crate::bench::{self, FleetOptions, GroupOptions, HostOptions, Options, Report, ReturnOptions};
use figures::Run;

/// Where the repository keeps the figures and the plots.
pub const FOLDER: &str = "docs/plots";

/// What a plot varies.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Plot {
    /// `return`, against the changed rows.
    Difference,
    /// `return`, against the depot's rows.
    Table,
    /// `shift-end`, against the number of tablets.
    Group,
    /// `fleet`, against the number of nodes.
    Nodes,
}

/// What to measure. `--scale` and `--table-scale` apply to whatever the plot does not vary.
#[derive(Clone, Debug, clap::Args)]
pub struct SweepOptions {
    pub plot: Plot,
    /// The sizes to run, separated by commas. Their earlier runs are replaced. Without it, all that the plot shows.
    #[arg(long, value_name = "SIZES", value_delimiter = ',')]
    pub at: Vec<u64>,
    /// How often to run each. The sizes take turns.
    #[arg(long, default_value_t = 3)]
    pub runs: u32,
    /// The commit and the machines, in a few words, to be recorded with each run.
    #[arg(long, value_name = "TEXT")]
    pub note: String,
    /// Where the figures and the plots are.
    #[arg(long, value_name = "DIR", default_value = FOLDER)]
    pub folder: PathBuf,
    /// For `group` and `nodes`. The first host records.
    #[command(flatten)]
    pub hosts: HostOptions,
}

/// How a plot looks.
struct Layout {
    file: &'static str,
    title: &'static str,
    varied: &'static str,
    sizes: &'static [u64],
    /// Names in the scenario's report. All are in seconds.
    figures: &'static [&'static str],
    target: f64,
}

impl Plot {
    fn layout(self) -> Layout {
        match self {
            Self::Difference => Layout {
                file: "difference",
                title: "One tablet returns: time against the difference",
                varied: "changed rows",
                sizes: &[4_000, 12_000, 40_000, 120_000, 400_000, 800_000],
                figures: &["time", "link floor"],
                target: 20.0,
            },
            Self::Table => Layout {
                file: "table",
                title: "One tablet returns: time against the tables",
                varied: "rows on the depot",
                sizes: &[4_000_000, 12_000_000, 40_000_000],
                figures: &["time", "link floor"],
                target: 20.0,
            },
            Self::Group => Layout {
                file: "group",
                title: "The end of a shift: time against the group",
                varied: "tablets",
                sizes: &[1, 5, 20, 40, 75],
                figures: &["slowest tablet", "depot shows all", "link floor"],
                target: 30.0,
            },
            Self::Nodes => Layout {
                file: "nodes",
                title: "A split heals: convergence against the fleet",
                varied: "nodes",
                sizes: &[100, 304, 760, 1520, 3040],
                figures: &["identical after", "depots identical after"],
                target: 60.0,
            },
        }
    }

    fn run(self, size: u64, options: &Options, hosts: &HostOptions) -> Result<Report> {
        let (share_of, hosts) = (
            |full_size: u64| size as f64 / full_size as f64,
            hosts.clone(),
        );
        let plain = ReturnOptions::plain(Profile::POOR);
        match self {
            Self::Difference => {
                let table_scale = options.table_scale.or(Some(options.scale));
                bench::tablet_return(
                    &Options {
                        scale: share_of(400_000),
                        table_scale,
                        ..options.clone()
                    },
                    &plain,
                )
            }
            Self::Table => bench::tablet_return(
                &Options {
                    table_scale: Some(share_of(40_000_000)),
                    ..options.clone()
                },
                &plain,
            ),
            Self::Group => {
                let (tablets, link) = (size.try_into()?, Profile::POOR);
                bench::shift_end(
                    options,
                    &GroupOptions {
                        tablets,
                        link,
                        stall: false,
                        latecomer: false,
                        stragglers: false,
                        link_scale: None,
                        device: Default::default(),
                        crews: Default::default(),
                        releases: Default::default(),
                        regions: None,
                        hosts,
                    },
                )
            }
            Self::Nodes => {
                let phases = FleetOptions {
                    connected: 60,
                    split: 600,
                    haste: 1,
                    hosts,
                };
                bench::fleet(
                    &Options {
                        scale: share_of(3040),
                        ..options.clone()
                    },
                    &phases,
                )
            }
        }
    }
}

/// Measures a plot anew. The file and the picture are brought up to date after every run.
pub fn sweep(options: &Options, sweep: &SweepOptions) -> Result<()> {
    ensure!(
        !sweep.note.contains(['\t', '\n']),
        "--note must be one line, without tabs"
    );
    let layout = sweep.plot.layout();
    let sizes = if sweep.at.is_empty() {
        layout.sizes
    } else {
        &sweep.at
    };
    let mut runs = figures::read(&sweep.folder, &layout)?;
    runs.retain(|run| !sizes.contains(&run.size));
    for &size in (0..sweep.runs).flat_map(|_| sizes) {
        let report = sweep.plot.run(size, options, &sweep.hosts)?;
        print!("{report}");
        let seconds = layout
            .figures
            .iter()
            .map(|name| report.figure(name).expect("the scenario reports it"))
            .collect();
        runs.push(Run {
            size,
            seconds,
            note: format!("seed {}; {}", options.seed, sweep.note),
        });
        runs.sort_by_key(|run| run.size);
        if sweep.hosts.host == 0 {
            figures::write(&sweep.folder, &layout, &runs)?;
            drawing::draw(&sweep.folder, &layout, &runs)?;
        }
    }
    Ok(())
}

/// Draws every plot that has figures in `folder`.
pub fn draw_all(folder: &Path) -> Result<()> {
    let mut drawn = 0;
    for layout in Plot::value_variants().iter().map(|plot| plot.layout()) {
        let runs = figures::read(folder, &layout)?;
        if !runs.is_empty() {
            drawing::draw(folder, &layout, &runs)?;
            drawn += 1;
        }
    }
    ensure!(
        drawn > 0,
        "{} has no figures; give --folder, or measure some with `sweep`",
        folder.display()
    );
    Ok(())
}
