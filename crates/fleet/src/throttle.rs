//! Makes a process as slow as it would be on a weak or busy device.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::process::Usage;

/// The kernel counts CPU time in ticks of this length.
const TICK: Duration = Duration::from_millis(10);
/// A process that has been idle may run at full speed for its share of this long.
const PERIOD: Duration = Duration::from_millis(100);

/// Pauses a process whenever it has used more than its share of a core, until dropped. Unlike a
/// control group, this needs no privilege.
pub struct Throttle {
    stop: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Throttle {
    /// Holds the process with this id to `share` of one core.
    pub fn start(process: u32, share: f64) -> Result<Self> {
        let id = Pid::from_raw(process.try_into()?).context("no process has that id")?;
        // Unlike the id, this never comes to mean another process.
        let handle = pidfd_open(id, PidfdFlags::empty())?;
        let (stop, stopped) = mpsc::channel();
        let (mut used, mut since) = (Usage::of(process)?.cpu, Instant::now());
        let thread = std::thread::spawn(move || {
            let (mut credit, mut is_paused) = (0.0, false);
            while stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
                let Ok(usage) = Usage::of(process) else { break };
                credit += since.elapsed().as_secs_f64() * share;
                credit -= usage.cpu.saturating_sub(used).as_secs_f64();
                credit = credit.min(PERIOD.as_secs_f64() * share);
                (used, since) = (usage.cpu, Instant::now());
                if is_paused != (credit < 0.0) {
                    is_paused = !is_paused;
                    let signal = if is_paused {
                        Signal::STOP
                    } else {
                        Signal::CONT
                    };
                    _ = pidfd_send_signal(&handle, signal);
                }
            }
            _ = pidfd_send_signal(&handle, Signal::CONT);
        });
        Ok(Self {
            stop,
            thread: Some(thread),
        })
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        _ = self.stop.send(());
        if let Some(thread) = self.thread.take() {
            _ = thread.join();
        }
    }
}
