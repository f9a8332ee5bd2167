//! Sleeping and time-outs for what an idle node waits for.
//!
//! Tokio wakes its thread at each level of its timer wheel, so a sleep of some seconds costs three
//! wake-ups. These cost one, and a file descriptor while they last. So they are for the node's few
//! tasks that wait all day, and not for each of a depot's connections.

use std::future::poll_fn;
use std::time::Duration;

use tokio::time::Instant;

use siding_platform::events::Timer;

/// The time was up first.
#[derive(Debug)]
pub struct Elapsed;

pub async fn sleep_until(deadline: Instant) {
    let Ok(mut timer) = Timer::new() else {
        return tokio::time::sleep_until(deadline).await;
    };
    timer.set(deadline.into_std());
    poll_fn(|context| timer.poll(context)).await;
}

pub async fn sleep(duration: Duration) {
    sleep_until(Instant::now() + duration).await;
}

/// Runs `work` for at most `limit`.
pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Result<T, Elapsed> {
    tokio::select! {
        biased;
        outcome = work => Ok(outcome),
        () = sleep(limit) => Err(Elapsed),
    }
}
