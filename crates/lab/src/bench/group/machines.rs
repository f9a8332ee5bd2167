//! How fast each host was, beside its nodes' times. Rented machines differ by twice, so the slowest tablet may only be on the slowest host.

use std::hint::black_box;
use std::num::NonZero;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::outcome::Outcome;
use crate::bench::Report;
use crate::bench::hosts::Hosts;
use crate::parallel;

/// More than a core's cache holds, as the rows of a merge are.
const NUMBERS: usize = 8_000_000;

/// How long each host takes to sort the same numbers on all of its cores at once. A host that is alone is not tested.
pub(super) fn test_cpu(hosts: &Hosts) -> Result<Vec<Duration>> {
    if hosts.count == 1 {
        return Ok(Vec::new());
    }
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let times = parallel::map(0..cores, cores, |_| {
        let mut numbers = vec![0_u64; NUMBERS];
        StdRng::seed_from_u64(0).fill(&mut numbers[..]);
        let start = Instant::now();
        black_box(&mut numbers).sort_unstable();
        Ok(start.elapsed())
    })?;
    hosts.gather([times.into_iter().sum::<Duration>() / cores as u32])
}

/// `tests` are those of [`test_cpu`].
pub(super) fn report(tests: &[Duration], outcomes: &[Outcome], report: &mut Report) {
    for (host, test) in tests.iter().enumerate() {
        let name = |figure: &str| format!("host {host}: {figure}");
        report.add(name("test of cpu"), test.as_secs_f64() * 1e3, "ms");
        let own = outcomes.iter().filter(|it| it.host == host);
        if let Some(slowest) = own.max_by_key(|it| it.time) {
            report.seconds(name("slowest node"), slowest.time);
            report.cpu_for_a_row(&name("its cpu for a row"), [(slowest.cpu, slowest.rows)]);
        }
    }
}
