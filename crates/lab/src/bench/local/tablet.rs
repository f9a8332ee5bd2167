//! A node and PostgreSQL 15, each with a tablet's two cores and cache, for timing one statement after another on both.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::Client;
use postgres::error::SqlState;
use siding_fleet::{Fleet, Node, Postgres};

use super::answer;
use crate::bench::{Options, PATIENCE, Report, site};

const CORES: [usize; 2] = [0, 1];

/// What the scenarios on a tablet take.
#[derive(Clone, Debug, clap::Args)]
pub struct TabletOptions {
    /// The node's --cache-mb, and PostgreSQL's shared_buffers.
    #[arg(long, value_name = "N", default_value_t = 256)]
    pub cache_mb: u32,
    /// A statement is cut off after this long. It is then left out if PostgreSQL ran it, and otherwise counts as taking this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub limit: u64,
}

pub struct Pair {
    pub node: Node,
    _postgres: Postgres,
    /// The node's and PostgreSQL's.
    pub clients: [Client; 2],
    limit: Duration,
    speeds: Vec<(String, f64)>,
    cut_off: u64,
}

type Rows = Vec<Vec<Option<String>>>;

impl Pair {
    pub fn start(options: &Options, own: &TabletOptions) -> Result<Self> {
        let megabytes = own.cache_mb.to_string();
        let node = Fleet::temporary(&options.binary)?.node("node");
        let mut node = node.arguments(["--cache-mb", &megabytes, "--tls", "off"]);
        let postgres = Postgres::start(&[&format!("shared_buffers={megabytes}MB")])?;
        if !options.no_pinning {
            node = node.cores(CORES);
            postgres.pin(&CORES)?;
        }
        let node = node.patience(PATIENCE).start()?;
        Ok(Self {
            clients: [node.connect()?, postgres.connect()?],
            node,
            _postgres: postgres,
            limit: Duration::from_secs(own.limit),
            speeds: Vec::new(),
            cut_off: 0,
        })
    }

    pub fn run(&mut self, sql: &str) -> Result<()> {
        for client in &mut self.clients {
            client.batch_execute(sql)?;
        }
        Ok(())
    }

    /// Leaves both at their best, and with nothing to do in the background.
    pub fn settle(&mut self) -> Result<()> {
        self.clients[1].batch_execute("VACUUM ANALYZE")?;
        self.clients[1].batch_execute("CHECKPOINT")?;
        site::settle(&self.node)
    }

    /// Times a statement on each in turn, so many times, and fails unless they give the same rows. The best times count.
    pub fn race(&mut self, name: &str, sql: &str, rounds: u64) -> Result<()> {
        let mut best = [self.limit; 2];
        for _ in 0..rounds {
            let Some(theirs) = self.time(1, sql, &mut best[1])? else {
                eprintln!("{name}: left out, since PostgreSQL was cut off");
                return Ok(());
            };
            let Some(ours) = self.time(0, sql, &mut best[0])? else {
                self.cut_off += 1;
                break;
            };
            ensure!(
                ours == theirs,
                "wrong answer to {name}\nSiding: {ours:?}\nPostgreSQL: {theirs:?}"
            );
        }
        self.record(name, best);
        Ok(())
    }

    /// The rows in order, unless the statement is cut off. Lowers `best` to its time.
    fn time(&mut self, side: usize, sql: &str, best: &mut Duration) -> Result<Option<Rows>> {
        let client = &mut self.clients[side];
        client.batch_execute(&format!(
            "SET statement_timeout = {}",
            self.limit.as_millis()
        ))?;
        let start = Instant::now();
        let outcome = answer(client, sql);
        *best = start.elapsed().min(*best);
        client.batch_execute("RESET statement_timeout")?;
        let is_cut_off = |error: &anyhow::Error| {
            error.downcast_ref().and_then(postgres::Error::code) == Some(&SqlState::QUERY_CANCELED)
        };
        if outcome.as_ref().is_err_and(is_cut_off) {
            return Ok(None);
        }
        let mut rows = outcome?;
        rows.sort();
        Ok(Some(rows))
    }

    pub fn record(&mut self, name: &str, [ours, theirs]: [Duration; 2]) {
        eprintln!("{name}: {ours:.1?} against PostgreSQL's {theirs:.1?}");
        self.speeds
            .push((name.to_owned(), theirs.div_duration_f64(ours)));
    }

    /// Adds the figures of all that has been timed since the last call. Each is Siding's speed over PostgreSQL's.
    pub fn sum_up(&mut self, title: &str, report: &mut Report) -> Result<()> {
        let speeds = std::mem::take(&mut self.speeds);
        ensure!(!speeds.is_empty(), "nothing of {title} was timed");
        for (name, speed) in &speeds {
            report.add(name, *speed, "x");
        }
        let all = || speeds.iter().map(|(_, speed)| *speed);
        let mean = (all().map(f64::ln).sum::<f64>() / speeds.len() as f64).exp();
        report.add(
            format!("{title}, slowest"),
            all().fold(f64::INFINITY, f64::min),
            "x",
        );
        report.add(format!("{title}, geometric mean"), mean, "x");
        report.count(
            format!("{title}, cut off"),
            std::mem::take(&mut self.cut_off),
        );
        Ok(())
    }
}
