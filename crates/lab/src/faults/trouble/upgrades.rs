//! Upgrades, in a run whose nodes are of two releases.
//!
//! They come on top of the faults, from a thread and random numbers of their own. A third of the old nodes stay as they are, so the
//! releases must also agree at the end.

use std::fs;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use siding_fleet::NodeBuilder;

use super::Victim;
use crate::faults::clients::Clients;
use crate::faults::machines::Machines;
use crate::faults::record::Event;

pub(super) fn cause(
    fleet: &Machines,
    clients: &Clients,
    seed: u64,
    duration: Duration,
) -> Result<()> {
    let (started, mut random) = (Instant::now(), StdRng::seed_from_u64(seed ^ (1 << 40)));
    let mut nodes = fleet.begin_old.clone();
    nodes.shuffle(&mut random);
    nodes.truncate(nodes.len() - nodes.len().div_ceil(3));
    let mut times = Vec::from_iter(
        nodes
            .iter()
            .map(|_| duration.mul_f64(random.random_range(0.1..0.9))),
    );
    times.sort();
    for (node, time) in nodes.into_iter().zip(times) {
        thread::sleep(time.saturating_sub(started.elapsed()));
        let mut victim = Victim {
            fleet,
            clients,
            node,
            machine: &mut fleet.machines[node].lock(),
            random: &mut random,
        };
        victim.upgrade()?;
    }
    Ok(())
}

impl Victim<'_> {
    /// The old program is stopped or killed. Half of the time the power then fails, perhaps in the middle of the conversion.
    fn upgrade(&mut self) -> Result<()> {
        let (node, at) = (self.node, self.now());
        self.machine.node.reconfigure(NodeBuilder::present_release);
        if self.random.random() || !self.restart()? {
            self.crash(false)?;
        }
        if self.random.random() {
            self.wait(0.0, 0.5);
            self.crash(true)?;
        }
        // The next fault may fill the disk, on which no upgrade is promised to work.
        let format = self.machine.node.data().join("FORMAT");
        self.insist("has upgraded its folder", || {
            fs::read_to_string(&format)
                .is_ok_and(|it| it.trim().parse() == Ok(siding_store::FORMAT))
        });
        let name = "upgrade".into();
        self.record(Event::Fault { node, at, name });
        Ok(())
    }
}
