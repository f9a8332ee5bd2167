//! Child processes that never outlive their launcher, and what they cost.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};

type Job = Box<dyn FnOnce() + Send>;

/// The kernel signals a child when the *thread* that started it ends, so all are started by one that never does.
static LAUNCHER: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
    let (sender, jobs) = mpsc::channel::<Job>();
    std::thread::spawn(move || jobs.into_iter().for_each(|job| job()));
    sender
});

fn on_launcher_thread<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, result) = mpsc::channel();
    LAUNCHER
        .send(Box::new(move || drop(sender.send(job()))))
        .expect("the launcher thread never ends");
    result.recv().expect("the launcher thread never ends")
}

/// A command to which the program and its arguments are still to be added. The program gets `signal` if the
/// launcher dies, even by SIGKILL.
pub(crate) fn tethered(signal: &str) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", signal]);
    command
}

/// Runs a program that must succeed, and returns what it printed.
pub(crate) fn output_of(command: &mut Command) -> Result<String> {
    let output = command
        .output()
        .with_context(|| format!("could not run {command:?}"))?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        bail!("{command:?} ended with {}: {complaint}", output.status);
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// A running child. It is killed when dropped.
pub(crate) struct Process(Child);

impl Process {
    /// Starts `command`, with all of its output appended to `log`.
    pub(crate) fn start(command: Command, log: &Path) -> Result<Self> {
        Self::start_with_input(command, Stdio::null(), log)
    }

    /// The same, with `input` as its standard input.
    pub(crate) fn start_with_input(mut command: Command, input: Stdio, log: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(input).stdout(log.try_clone()?).stderr(log);
        Ok(Self(
            on_launcher_thread(move || command.spawn())
                .context("could not run setpriv, from util-linux")?,
        ))
    }

    pub(crate) fn id(&self) -> u32 {
        self.0.id()
    }

    pub(crate) fn signal(&mut self, signal: Signal) -> Result<()> {
        // The id of a child that has been waited for may be someone else's by now.
        if self.exit_status()?.is_none() {
            rustix::process::kill_process(Pid::from_child(&self.0), signal)?;
        }
        Ok(())
    }

    pub(crate) fn exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        self.0.try_wait()
    }

    /// Unlike [`Self::exit_status`], this leaves the child to be waited for.
    pub(crate) fn is_alive(&self) -> bool {
        let how = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let ended = rustix::process::waitid(WaitId::Pid(Pid::from_child(&self.0)), how);
        matches!(ended, Ok(None))
    }

    pub(crate) fn wait(&mut self, patience: Duration) -> Result<ExitStatus> {
        wait_until("the process ends", patience, || {
            Ok(self.exit_status()?.is_some())
        })?;
        Ok(self.0.wait()?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// How often the threads of a process went to sleep and were woken.
pub struct WakeUps {
    /// By the threads' names, without those that slept on.
    pub by_thread: BTreeMap<String, u64>,
}

impl WakeUps {
    /// Watches the process with this id for `time`.
    pub fn during(process: u32, time: Duration) -> Result<Self> {
        // A thread's count ends with it, so it is read more often than an idle one is let go.
        const SAMPLE: Duration = Duration::from_millis(500);

        let started = Instant::now();
        let before = context_switches(process)?;
        let mut after = before.clone();
        while started.elapsed() < time {
            std::thread::sleep(SAMPLE.min(time.saturating_sub(started.elapsed())));
            after.extend(context_switches(process)?);
        }
        let mut by_thread = BTreeMap::new();
        for (thread, (name, count)) in after {
            let earlier = before.get(&thread).map_or(0, |(_, count)| *count);
            if count > earlier {
                *by_thread.entry(name).or_default() += count - earlier;
            }
        }
        Ok(Self { by_thread })
    }

    /// Of all threads together.
    pub fn total(&self) -> u64 {
        self.by_thread.values().sum()
    }
}

/// Each thread's name, and how often it has given up its core to wait, by the thread's folder.
fn context_switches(process: u32) -> Result<BTreeMap<PathBuf, (String, u64)>> {
    let mut threads = BTreeMap::new();
    for folder in fs::read_dir(format!("/proc/{process}/task"))? {
        let folder = folder?.path();
        // It may have ended just now.
        let Ok(status) = fs::read_to_string(folder.join("status")) else {
            continue;
        };
        let field = |key| {
            let line = status.lines().find_map(|line| line.strip_prefix(key));
            line.map(str::trim)
                .context("the kernel's status has changed")
        };
        let count = field("voluntary_ctxt_switches:")?.parse()?;
        threads.insert(folder, (field("Name:")?.to_owned(), count));
    }
    Ok(threads)
}

/// Whether a thread of the process with this id is in an uninterruptible sleep, which is how the kernel waits for a disk.
pub fn waits_for_disk(process: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{process}/task"));
    threads.into_iter().flatten().flatten().any(|thread| {
        let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        stat.rsplit_once(") ")
            .is_some_and(|(_, fields)| fields.starts_with('D'))
    })
}

/// What a process has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time since it started.
    pub cpu: Duration,
    /// Resident memory now, in bytes.
    pub resident: u64,
    /// The most that was resident since it started, in bytes.
    pub peak_resident: u64,
    /// Resident memory that no file backs, and so no other process shares, in bytes.
    pub private: u64,
}

impl Usage {
    /// What the process with this id has used.
    pub fn of(process: u32) -> Result<Self> {
        let status = fs::read_to_string(format!("/proc/{process}/status"))?;
        let bytes = |key: &str| -> Result<u64> {
            let line = status
                .lines()
                .find_map(|line| line.strip_prefix(key))
                .context("the process has ended")?;
            Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? * 1024)
        };
        // User and system time are the 12th and 13th fields after the command's name, which may itself hold spaces.
        let stat = fs::read_to_string(format!("/proc/{process}/stat"))?;
        let fields = stat
            .rsplit(')')
            .next()
            .unwrap_or_default()
            .split_whitespace();
        let ticks = fields
            .skip(11)
            .take(2)
            .map(str::parse::<u64>)
            .sum::<Result<u64, _>>()?;
        Ok(Self {
            cpu: Duration::from_secs_f64(
                ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            ),
            resident: bytes("VmRSS:")?,
            peak_resident: bytes("VmHWM:")?,
            private: bytes("RssAnon:")?,
        })
    }
}

/// Asks `condition` until it holds or fails. `what` completes the sentence "waited until ...".
pub fn wait_until(
    what: &str,
    patience: Duration,
    mut condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let start = Instant::now();
    while !condition()? {
        if start.elapsed() > patience {
            bail!("waited {patience:?} in vain until {what}");
        }
        std::thread::sleep(
            (start.elapsed() / 10).clamp(Duration::from_millis(2), Duration::from_millis(50)),
        );
    }
    Ok(())
}
