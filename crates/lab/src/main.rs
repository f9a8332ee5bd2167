//! The command line of the lab.

// The node's allocator with its settings, so that `replay` measures what a node would do.
#[path = "../../siding/src/allocator.rs"]
#[allow(dead_code, reason = "the lab needs only some of it")]
mod allocator;

use anyhow::Result;
use clap::Parser;
use siding_lab::bench::{
    self, FailoverOptions, FleetOptions, GroupOptions, LocalOptions, Options, ReturnOptions,
    SoakOptions,
};
use siding_lab::compare;
use siding_lab::faults;
use siding_lab::harrowgate::{Dataset, Target};
use siding_lab::migrations;
use siding_lab::plots;
use siding_lab::regress;

/// Siding's data set and benchmarks. A benchmark shows its progress on standard error, and prints its figures last.
#[derive(Parser)]
#[command(name = "siding-lab", version)]
enum Command {
    /// Print Harrowgate Rail's schema.
    Schema,
    /// Load Harrowgate Rail's schema and rows into a running node.
    Load {
        /// Such as postgresql://siding:siding@127.0.0.1:5432/siding.
        url: String,
        /// Every seed makes new data.
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// How many regions there are.
        #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
        regions: u32,
        /// The rows that a tablet with one region holds.
        #[arg(long, default_value_t = 10_000)]
        rows: u64,
        /// The database is PostgreSQL, so set no scopes.
        #[arg(long)]
        postgres: bool,
    },
    /// A tablet brings a week's work to its depot.
    Return(Scenario<ReturnOptions>),
    /// A tablet brings a week's work and its photographs, and a mate opens one.
    PhotoWeek(Scenario<bench::PhotoWeekOptions>),
    /// Large values cross a link that keeps breaking, and both sides are killed once.
    PhotoPatchy(Scenario<bench::PhotoPatchyOptions>),
    /// A week goes up and one comes down in short windows of signal, and urgent transactions pass them.
    Windows(Scenario<bench::WindowsOptions>),
    /// `return` where UDP is blocked, through an HTTP proxy.
    Fallback(Scenario<bench::FallbackOptions>),
    /// The same in a fleet that has worked for a year, against a new fleet.
    Aged(Scenario<bench::AgedOptions>),
    /// A tablet commits transactions of every size, while it is idle and while it merges.
    CommitSizes(Scenario<bench::CommitSizesOptions>),
    /// Two nodes with a long history reconnect.
    Idle(Options),
    /// The bytes and wake-ups of a tablet that is idle, and of one whose depot does not answer.
    Quiet(Options),
    /// A tablet finds and mends rows that it has lost.
    Repair(Options),
    /// Tablets and TCP flows share one bottleneck.
    Fairness(Scenario<bench::FairnessOptions>),
    /// An empty tablet joins.
    Enrol(Scenario<bench::DeviceOptions>),
    /// One client, and then 32, commit in strict mode.
    Strict(Options),
    /// A group of tablets brings a shift each to one depot.
    ShiftEnd(Scenario<GroupOptions>),
    /// A group of tablets brings a week each to one depot.
    WeekEnd(Scenario<GroupOptions>),
    /// The same over one link that the whole group shares.
    Yard(Scenario<GroupOptions>),
    /// A depot commits 50 times a second, and each commit goes to 75 tablets.
    Live(Options),
    /// The merges of `week-end` are replayed from a recording, on one machine.
    Replay(Scenario<bench::ReplayOptions>),
    /// Three depots are split from each other while their tablets bring a shift, and are healed.
    SplitDepots(Scenario<GroupOptions>),
    /// Tablets that have two depots bring a shift, and one depot is killed at the peak.
    Failover(Scenario<FailoverOptions>),
    /// A whole fleet writes, is split, and heals.
    Fleet(Scenario<FleetOptions>),
    /// Every tablet of a fleet of regional depots brings a week, with the head office down, and a depot dies.
    Monday(Scenario<bench::MondayOptions>),
    /// What a list of 30,000 members costs a newcomer, a tablet and a depot.
    Members(bench::Options),
    /// A depot and its tablets insert and delete for a long time. Fails if memory or disk keeps growing.
    Soak(Scenario<SoakOptions>),
    /// Run a scenario at several sizes, record its figures, and draw their plot.
    Sweep(Scenario<plots::SweepOptions>),
    /// Draw every plot from its recorded figures.
    Plot {
        /// Where the figures and the plots are.
        #[arg(long, value_name = "DIR", default_value = plots::FOLDER)]
        folder: std::path::PathBuf,
    },
    /// The changes of `return` through PostgreSQL's logical replication and SQLite's sessions, over the same link.
    Baselines(Scenario<bench::BaselineOptions>),
    /// One node against PostgreSQL 15: COPY, the application's queries and pgbench.
    Local(Scenario<LocalOptions>),
    /// One node against PostgreSQL 15: inserts of one row, TPC-B and one large COPY.
    Writes(Scenario<LocalOptions>),
    /// Filters and sums over more rows than a tablet's cache holds, against PostgreSQL 15.
    Scan(Scenario<bench::ScanOptions>),
    /// TPC-H and TPC-DS with a tablet's cores and cache, against PostgreSQL 15. Run scripts/standard-data first.
    Standard(Scenario<bench::StandardOptions>),
    /// Reports, bulk changes and migrations over a whole large table, against PostgreSQL 15.
    Chores(Scenario<bench::TabletOptions>),
    /// Count the keys that small queries read: in large tables, of a hot row, and of a queue.
    Reads(Scenario<bench::ReadsOptions>),
    /// Run random queries and writes on a node and on PostgreSQL 15, and fail if any answer differs.
    Compare(compare::Options),
    /// Run random migrations while tablets write offline, and fail if a value ends unlike PostgreSQL's
    /// without good reason.
    Migrations(migrations::Options),
    /// Hurt a fleet while clients use it, and fail if what they saw breaks a promise.
    Faults(faults::Options),
    /// Check the record that a fault run left behind.
    CheckRecord { record: std::path::PathBuf },
    /// Run PostgreSQL's regression files on a node and on PostgreSQL, and compare.
    Regress(regress::Options),
}

#[derive(clap::Args)]
struct Scenario<Own: clap::Args> {
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    own: Own,
}

fn main() -> Result<()> {
    siding_fleet::raise_open_file_limit()?;
    match Command::parse() {
        Command::Schema => Target::Siding
            .schema()
            .iter()
            .for_each(|statement| println!("{statement};")),
        Command::Load {
            url,
            seed,
            regions,
            rows,
            postgres,
        } => {
            let dataset = Dataset::new(seed, regions, rows);
            dataset.load(
                &url,
                if postgres {
                    Target::Postgres
                } else {
                    Target::Siding
                },
                &dataset.regions(),
            )?;
        }
        Command::Return(Scenario { options, own }) => {
            print!("{}", bench::tablet_return(&options, &own)?)
        }
        Command::Windows(Scenario { options, own }) => {
            print!("{}", bench::windows(&options, &own)?)
        }
        Command::PhotoWeek(Scenario { options, own }) => {
            print!("{}", bench::photo_week(&options, &own)?)
        }
        Command::PhotoPatchy(Scenario { options, own }) => {
            print!("{}", bench::photo_patchy(&options, &own)?)
        }
        Command::Fallback(Scenario { options, own }) => {
            print!("{}", bench::fallback(&options, &own)?)
        }
        Command::CommitSizes(Scenario { options, own }) => {
            print!("{}", bench::commit_sizes(&options, &own)?)
        }
        Command::Compare(options) => {
            let tally = compare::compare(&options)?;
            print!("{tally}");
            anyhow::ensure!(
                tally.differences.is_empty(),
                "some answers differ from PostgreSQL's"
            );
        }
        Command::Migrations(options) => {
            let tally = migrations::run(&options)?;
            print!("{tally}");
            anyhow::ensure!(tally.failures.is_empty(), "some late writes ended wrongly");
        }
        Command::Faults(options) => {
            let mut failed = Vec::new();
            for seed in options.seed..options.seed + options.runs {
                let verdict = faults::run(&options, seed)?;
                print!("seed {seed}: {verdict}");
                failed.extend((!verdict.is_clean()).then_some(seed));
            }
            anyhow::ensure!(
                failed.is_empty(),
                "promises were broken with the seeds {failed:?}"
            );
        }
        Command::CheckRecord { record } => {
            let verdict = faults::check_record(&record)?;
            print!("{verdict}");
            anyhow::ensure!(verdict.is_clean(), "promises were broken");
        }
        Command::Aged(Scenario { options, own }) => print!("{}", bench::aged(&options, &own)?),
        Command::Idle(options) => print!("{}", bench::idle(&options)?),
        Command::Regress(options) => print!("{}", regress::run(&options)?),
        Command::Live(options) => print!("{}", bench::live(&options)?),
        Command::Quiet(options) => print!("{}", bench::quiet(&options)?),
        Command::Repair(options) => print!("{}", bench::repair(&options)?),
        Command::Strict(options) => print!("{}", bench::strict(&options)?),
        Command::Fairness(Scenario { options, own }) => {
            print!("{}", bench::fairness(&options, &own)?)
        }
        Command::Enrol(Scenario { options, own }) => print!("{}", bench::enrol(&options, own)?),
        Command::ShiftEnd(Scenario { options, own }) => {
            print!("{}", bench::shift_end(&options, &own)?)
        }
        Command::Yard(Scenario { options, own }) => print!("{}", bench::yard(&options, &own)?),
        Command::WeekEnd(Scenario { options, own }) => {
            print!("{}", bench::week_end(&options, &own)?)
        }
        Command::Replay(Scenario { options, own }) => {
            allocator::keep_freed_memory(own.cache_bytes());
            print!("{}", bench::replay(&options, &own)?)
        }
        Command::SplitDepots(Scenario { options, own }) => {
            print!("{}", bench::split_depots(&options, &own)?)
        }
        Command::Failover(Scenario { options, own }) => {
            print!("{}", bench::failover(&options, &own)?)
        }
        Command::Soak(Scenario { options, own }) => print!("{}", bench::soak(&options, &own)?),
        Command::Sweep(Scenario { options, own }) => plots::sweep(&options, &own)?,
        Command::Plot { folder } => plots::draw_all(&folder)?,
        Command::Local(Scenario { options, own }) => print!("{}", bench::local(&options, &own)?),
        Command::Writes(Scenario { options, own }) => print!("{}", bench::writes(&options, &own)?),
        Command::Baselines(Scenario { options, own }) => {
            print!("{}", bench::baselines(&options, &own)?)
        }
        Command::Standard(Scenario { options, own }) => {
            print!("{}", bench::standard(&options, &own)?)
        }
        Command::Chores(Scenario { options, own }) => print!("{}", bench::chores(&options, &own)?),
        Command::Scan(Scenario { options, own }) => print!("{}", bench::scan(&options, &own)?),
        Command::Reads(Scenario { options, own }) => print!("{}", bench::reads(&options, &own)?),
        Command::Members(options) => print!("{}", bench::members(&options)?),
        Command::Monday(Scenario { options, own }) => print!("{}", bench::monday(&options, &own)?),
        Command::Fleet(Scenario { options, own }) => print!("{}", bench::fleet(&options, &own)?),
    }
    Ok(())
}
