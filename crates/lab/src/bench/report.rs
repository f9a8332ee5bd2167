//! The figures of a run, one to a line, so that people and `grep` can both read them.

use std::fmt;
use std::time::Duration;

/// A scenario's figures, in the order in which they are printed.
pub struct Report {
    title: String,
    figures: Vec<(String, f64, &'static str)>,
}

impl Report {
    pub(super) fn new(title: impl Into<String>) -> Self {
        Self {
            title: title.into(),
            figures: Vec::new(),
        }
    }

    /// The figure with this name.
    pub fn figure(&self, name: &str) -> Option<f64> {
        self.figures
            .iter()
            .find(|(known, ..)| known == name)
            .map(|&(_, value, _)| value)
    }

    /// The figures so far, for showing while a long check runs.
    pub(super) fn unchecked(&self) -> String {
        let figures: Vec<_> = self
            .figures
            .iter()
            .map(|(name, value, _)| format!("{name} {value:.2}"))
            .collect();
        format!("not yet checked: {}", figures.join("; "))
    }

    pub(super) fn add(&mut self, name: impl Into<String>, value: f64, unit: &'static str) {
        self.figures.push((name.into(), value, unit));
    }

    /// Adds all figures of `other`.
    pub(super) fn append(&mut self, other: Self) {
        self.figures.extend(other.figures);
    }

    pub(super) fn count(&mut self, name: impl Into<String>, count: u64) {
        self.add(name, count as f64, "");
    }

    pub(super) fn seconds(&mut self, name: impl Into<String>, time: Duration) {
        self.add(name, time.as_secs_f64(), "s");
    }

    /// Adds the most CPU for a row among `nodes`, each given with its CPU and its rows. Those with no rows do not count.
    pub(super) fn cpu_for_a_row(
        &mut self,
        name: &str,
        nodes: impl IntoIterator<Item = (Duration, u64)>,
    ) {
        let busy = nodes.into_iter().filter(|(_, rows)| *rows > 0);
        let micros = busy.map(|(cpu, rows)| cpu.as_secs_f64() * 1e6 / rows as f64);
        if let Some(most) = micros.max_by(f64::total_cmp) {
            self.add(name, most, "µs");
        }
    }

    pub(super) fn megabytes(&mut self, name: impl Into<String>, bytes: u64) {
        self.add(name, bytes as f64 / 1e6, "MB");
    }

    /// Adds the median, the 99th percentile and the maximum.
    pub(super) fn latencies(&mut self, name: &str, times: Vec<Duration>) {
        for percent in [50, 99, 100] {
            self.percentile(name, times.clone(), percent);
        }
    }

    /// Adds the time that `percent` of `times` are within, unless there are none.
    pub(super) fn percentile(&mut self, name: &str, mut times: Vec<Duration>, percent: usize) {
        times.sort();
        let label = if percent == 100 {
            "max".to_owned()
        } else {
            format!("p{percent}")
        };
        if let Some(time) = times.get((times.len() * percent).div_ceil(100).saturating_sub(1)) {
            self.add(format!("{name} {label}"), time.as_secs_f64() * 1e3, "ms");
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{}: every answer was right", self.title)?;
        self.figures.iter().try_for_each(|(name, value, unit)| {
            let decimals = if value.fract() == 0.0 { 0 } else { 2 };
            writeln!(
                formatter,
                "{}",
                format!("  {name:<40}{value:>12.decimals$} {unit}").trim_end()
            )
        })
    }
}
