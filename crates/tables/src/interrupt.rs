//! Ending a statement from outside: cancel requests, shutdown and time-outs.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_platform::machine::rough_milliseconds;
use siding_values::{Error, Result, bail};

/// Lets another thread, or a deadline, end a connection's statement. Lock waits and scans look at it.
pub struct Interrupt {
    /// When `check` must look at `state`, in [`rough_milliseconds`]. It saves a lock and an exact clock for each row.
    attention_at: AtomicU64,
    state: Mutex<State>,
    /// How long the transaction has waited for locks. Strict mode counts it against its time-out.
    pub(crate) waited: Mutex<Duration>,
}

const NEVER: u64 = u64::MAX;

#[derive(Default)]
struct State {
    raised: Option<Error>,
    deadline: Option<Instant>,
    lock_timeout: Option<Duration>,
    sleeper: Option<Thread>,
}

fn shortly_before(deadline: Instant) -> u64 {
    const ROUGHNESS: Duration = Duration::from_millis(20);
    let left = deadline.saturating_duration_since(Instant::now() + ROUGHNESS);
    rough_milliseconds().saturating_add(u64::try_from(left.as_millis()).unwrap_or(NEVER))
}

impl Default for Interrupt {
    fn default() -> Self {
        Self {
            attention_at: AtomicU64::new(NEVER),
            state: Mutex::default(),
            waited: Mutex::default(),
        }
    }
}

impl Interrupt {
    /// Makes the running statement fail with this error.
    pub fn raise(&self, error: Error) {
        let mut state = self.state.lock();
        state.raised = Some(error);
        self.attention_at.store(0, Ordering::Relaxed);
        if let Some(sleeper) = &state.sleeper {
            sleeper.unpark();
        }
    }

    /// Forgets what was raised, and the deadline.
    pub fn forget(&self) {
        let mut state = self.state.lock();
        (state.raised, state.deadline) = (None, None);
        self.attention_at.store(NEVER, Ordering::Relaxed);
    }

    /// Sets the time-outs of the next statement.
    pub fn set_limits(&self, deadline: Option<Instant>, lock_timeout: Option<Duration>) {
        let mut state = self.state.lock();
        (state.deadline, state.lock_timeout) = (deadline, lock_timeout);
        if state.raised.is_none() {
            self.attention_at
                .store(deadline.map_or(NEVER, shortly_before), Ordering::Relaxed);
        }
    }

    /// Changes the limit on waits for locks, in the middle of a statement.
    pub fn set_lock_timeout(&self, lock_timeout: Option<Duration>) {
        self.state.lock().lock_timeout = lock_timeout;
    }

    pub(crate) fn lock_timeout(&self) -> Option<Duration> {
        self.state.lock().lock_timeout
    }

    /// Fails if an error was raised or the deadline has passed. Cheap enough to call for every row.
    #[inline]
    pub fn check(&self) -> Result<()> {
        match self.attention_at.load(Ordering::Relaxed) {
            NEVER => Ok(()),
            at if rough_milliseconds() < at => Ok(()),
            _ => self.state.lock().check(),
        }
    }

    /// Sleeps until the thread is unparked, for a lock wait that began at `since`. It may wake for no reason.
    pub(crate) fn wait_for_lock(&self, since: Instant) -> Result<()> {
        let mut state = self.state.lock();
        state.check()?;
        let gives_up = state
            .lock_timeout
            .and_then(|timeout| since.checked_add(timeout));
        if gives_up.is_some_and(|at| at <= Instant::now()) {
            bail!(
                LOCK_NOT_AVAILABLE,
                "canceling statement due to lock timeout"
            );
        }
        let wakes = gives_up.into_iter().chain(state.deadline).min();
        state.sleeper = Some(thread::current());
        drop(state);
        match wakes {
            Some(at) => thread::park_timeout(at.saturating_duration_since(Instant::now())),
            None => thread::park(),
        }
        Ok(())
    }
}

impl State {
    fn check(&self) -> Result<()> {
        if let Some(error) = &self.raised {
            return Err(error.clone());
        }
        if self
            .deadline
            .is_some_and(|deadline| deadline <= Instant::now())
        {
            bail!(
                QUERY_CANCELED,
                "canceling statement due to statement timeout"
            );
        }
        Ok(())
    }
}
