//! The one timer of an endpoint's probes and time-outs.

use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::{Sleep, sleep_until};

use crate::probe::{TICK, next_multiple};
use siding_platform::events;

/// Each ring has every route looked at, so a depot's thousands share their deadlines.
const GRAIN: Duration = Duration::from_millis(32);

/// When the router must next look at its routes. Anyone may bring that forward.
#[derive(Default)]
pub struct Alarm(Mutex<Setting>);

#[derive(Default)]
struct Setting {
    deadline: Option<Instant>,
    waker: Option<Waker>,
}

impl Alarm {
    pub fn ring_by(&self, time: Instant) {
        let just_before = time.checked_sub(Duration::from_nanos(1)).unwrap_or(time);
        let time = next_multiple(just_before, GRAIN);
        let mut setting = self.0.lock();
        if setting.deadline.is_none_or(|deadline| time < deadline) {
            setting.deadline = Some(time);
            if let Some(waker) = setting.waker.take() {
                waker.wake();
            }
        }
    }

    /// For what is not urgent.
    pub fn ring_soon(&self) {
        self.ring_by(next_multiple(Instant::now(), TICK));
    }
}

/// Waits for an [`Alarm`], in the endpoint's task.
pub struct Bell {
    timer: Timer,
    /// The deadline that the timer has.
    set_for: Option<Instant>,
}

enum Timer {
    Precise(events::Timer),
    Tokio(Pin<Box<Sleep>>),
}

impl Bell {
    /// A precise one saves wake-ups, and costs a file descriptor. Must be called inside a runtime.
    pub fn new(is_precise: bool) -> Bell {
        let timer = match is_precise.then(events::Timer::new) {
            Some(Ok(timer)) => Timer::Precise(timer),
            _ => Timer::Tokio(Box::pin(sleep_until(Instant::now().into()))),
        };
        Bell {
            timer,
            set_for: None,
        }
    }

    /// Tells whether the alarm has rung, which clears it. If not, the task is woken when it does.
    pub fn has_rung(&mut self, alarm: &Alarm, context: &mut Context) -> bool {
        loop {
            let deadline = {
                let mut setting = alarm.0.lock();
                let now = Instant::now();
                if setting.deadline.take_if(|time| *time <= now).is_some() {
                    setting.waker = None;
                    return true;
                }
                match &mut setting.waker {
                    Some(waker) => waker.clone_from(context.waker()),
                    None => setting.waker = Some(context.waker().clone()),
                }
                match setting.deadline {
                    Some(deadline) => deadline,
                    None => return false,
                }
            };
            let is_new = self.set_for.replace(deadline) != Some(deadline);
            let passed = match &mut self.timer {
                Timer::Precise(timer) => {
                    if is_new {
                        timer.set(deadline);
                    }
                    timer.poll(context)
                }
                Timer::Tokio(sleep) => {
                    if is_new {
                        sleep.as_mut().reset(deadline.into());
                    }
                    sleep.as_mut().poll(context)
                }
            };
            if passed.is_pending() {
                return false;
            }
            self.set_for = None;
        }
    }
}
