//! Says on standard error how long work is getting on: in place on a terminal, and otherwise in a line now and then.

use std::io::{IsTerminal, stderr};
use std::time::{Duration, Instant};

/// One step of a command. Its last state is printed when it is dropped.
pub struct Progress {
    what: &'static str,
    started: Instant,
    shown: Instant,
    line: String,
    is_terminal: bool,
}

impl Progress {
    pub fn start(what: &'static str) -> Self {
        let now = Instant::now();
        Self {
            what,
            started: now,
            shown: now,
            line: String::new(),
            is_terminal: stderr().is_terminal(),
        }
    }

    /// `total` may be an estimate, or 0 if there is none.
    pub fn show(&mut self, done: u64, total: u64, unit: &str) {
        let elapsed = self.started.elapsed().as_secs_f64();
        self.line = format!("{}: {done} {unit} in {elapsed:.0} s", self.what);
        if (1..total).contains(&done) {
            let (share, left) = (
                done as f64 / total as f64,
                (total - done) as f64 / done as f64 * elapsed,
            );
            self.line += &format!(" ({:.0}%, about {left:.0} s left)", (share * 100.0).floor());
        }
        if self.shown.elapsed() >= Duration::from_millis(if self.is_terminal { 100 } else { 2000 })
        {
            self.shown = Instant::now();
            self.print(if self.is_terminal { "" } else { "\n" });
            if !self.is_terminal {
                self.line.clear();
            }
        }
    }

    fn print(&self, end: &str) {
        eprint!(
            "{}{}{end}",
            if self.is_terminal { "\r\x1b[K" } else { "" },
            self.line
        );
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if !self.line.is_empty() {
            self.print("\n");
        }
    }
}
