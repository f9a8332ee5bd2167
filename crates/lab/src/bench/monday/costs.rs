//! What the average node spends over a stretch of time. None of it should grow with the number of depots.

use std::time::Instant;

use anyhow::Result;
use siding_fleet::{Access, Direction, Node};

use super::Setting;
use super::nodes::Nodes;
use crate::bench::Report;

const NAMES: [(&str, &str); 4] = [
    ("depot cpu", "ms"),
    ("depot backbone", "kB"),
    ("tablet cpu", "ms"),
    ("tablet radio", "kB"),
];

pub(super) struct Meter {
    started: Instant,
    before: [f64; 4],
}

impl Meter {
    pub(super) fn start(nodes: &Nodes) -> Result<Self> {
        Ok(Self {
            before: totals(nodes)?,
            started: Instant::now(),
        })
    }

    pub(super) fn report_totals(
        self,
        phase: &str,
        setting: &Setting,
        nodes: &Nodes,
        report: &mut Report,
    ) -> Result<()> {
        self.report(phase, 1.0, setting, nodes, report)
    }

    pub(super) fn report_rates(
        self,
        phase: &str,
        setting: &Setting,
        nodes: &Nodes,
        report: &mut Report,
    ) -> Result<()> {
        let minutes = self.started.elapsed().as_secs_f64() / 60.0;
        self.report(
            &format!("{phase}, a minute"),
            minutes,
            setting,
            nodes,
            report,
        )
    }

    fn report(
        self,
        phase: &str,
        divisor: f64,
        setting: &Setting,
        nodes: &Nodes,
        report: &mut Report,
    ) -> Result<()> {
        let (depots, tablets) = (setting.plan.depots, setting.plan.tablets.len());
        let after = totals(nodes)?;
        // The depot that dies is not among those whose CPU is read.
        for (figure, count) in [depots - 1, depots, tablets, tablets]
            .into_iter()
            .enumerate()
        {
            let used = (after[figure] - self.before[figure]) / divisor;
            let all: f64 = setting.hosts.gather([used])?.into_iter().sum();
            let (name, unit) = NAMES[figure];
            report.add(format!("{phase}: {name}"), all / count as f64, unit);
        }
        Ok(())
    }
}

/// This host's, in the order and the units of [`NAMES`].
fn totals(nodes: &Nodes) -> Result<[f64; 4]> {
    let cpu = |node: &Node| Ok(node.usage()?.cpu.as_secs_f64() * 1e3);
    let bytes = |it: &Access| (it.bytes(Direction::Up) + it.bytes(Direction::Down)) as f64 / 1e3;
    Ok([
        nodes.depots.values().map(cpu).sum::<Result<f64>>()?,
        // Each byte is sent by one depot and received by another.
        2.0 * nodes.backbone.iter().map(bytes).sum::<f64>(),
        nodes
            .tablets
            .iter()
            .map(|it| cpu(&it.node))
            .sum::<Result<f64>>()?,
        nodes.tablets.iter().map(|it| bytes(&it.radio)).sum(),
    ])
}
