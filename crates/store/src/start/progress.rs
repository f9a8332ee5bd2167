//! Telling how far an upgrade has come: in the log, and in a file for `siding status`, which no node answers yet.

use std::fs::{self, File};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_disk::Result;
use siding_platform::files::FileExt;

use crate::repair::check::Step;
use crate::start::upgrade::WORK;

const FILE: &str = "PROGRESS";
/// A file of its own, since on Windows nobody else can read one that is locked.
const LOCK_FILE: &str = "RUNNING";
const INTERVAL: Duration = Duration::from_secs(2);

/// What the upgrade of this folder is doing, if one is running.
pub fn upgrade_progress(folder: &Path) -> Option<String> {
    let work = folder.join(WORK);
    // One that was killed has left the file, but not its lock.
    File::open(work.join(LOCK_FILE))
        .ok()?
        .try_lock_shared()
        .err()?;
    Some(
        fs::read_to_string(work.join(FILE))
            .ok()?
            .trim_end()
            .to_owned(),
    )
}

pub(crate) struct Progress {
    file: File,
    lock: File,
    shown_at: Mutex<Instant>,
}

impl Progress {
    pub(crate) fn start(work: &Path) -> Result<Self> {
        let progress = Self {
            file: File::create(work.join(FILE))?,
            lock: File::create(work.join(LOCK_FILE))?,
            shown_at: Mutex::new(Instant::now()),
        };
        progress.write("reading the database");
        progress.lock.lock()?;
        Ok(progress)
    }

    /// `rows` is about how many there are.
    pub(crate) fn show(&self, step: Step, rows: u64) {
        self.say(|| match step {
            Step::Read { rows: done } => {
                format!("step 2 of 4, {} of {rows} rows read", done.min(rows))
            }
            Step::Compared { keys } => format!("step 3 of 4, {keys} index entries compared"),
        });
    }

    /// For a `step` that tells nothing of itself.
    pub(crate) fn while_running<T>(&self, step: &str, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        std::thread::scope(|threads| {
            let (_running, ended) = mpsc::channel::<()>();
            threads.spawn(move || {
                while ended.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    self.say(|| format!("{step}, for {} s so far", began.elapsed().as_secs()));
                }
            });
            work()
        })
    }

    pub(crate) fn say(&self, text: impl FnOnce() -> String) {
        let mut shown_at = self.shown_at.lock();
        if shown_at.elapsed() < INTERVAL {
            return;
        }
        *shown_at = Instant::now();
        let text = text();
        tracing::info!("upgrading the folder: {text}");
        self.write(&text);
    }

    /// The text is padded to cover the last one.
    fn write(&self, text: &str) {
        _ = self.file.write_all_at(format!("{text:80}").as_bytes(), 0);
    }
}
