//! The turns to decode a large frame. There is one for each core, and the frame that is due first gets the next.
//!
//! Tablets that return together would otherwise advance side by side, and none of their batches could be passed on until nearly
//! all were whole.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub(crate) struct Decoders {
    count: usize,
    state: Mutex<State>,
    /// Told when frames begin to queue, and when most decoders are idle again.
    on_rush: Box<dyn Fn(bool) + Send + Sync>,
}

#[derive(Default)]
struct State {
    running: usize,
    /// By when they are due, and then by when they came.
    waiting: BTreeMap<(Instant, u64), oneshot::Sender<Turn>>,
    arrivals: u64,
    is_rush: bool,
}

/// Leave to decode, until it is dropped.
pub(crate) struct Turn(Option<Arc<Decoders>>);

impl Decoders {
    pub fn new(count: usize, on_rush: impl Fn(bool) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            count,
            state: Mutex::default(),
            on_rush: Box::new(on_rush),
        })
    }

    /// Waits for a turn. A free one is given at once, however late `due` is.
    pub fn turn(self: &Arc<Self>, due: Instant) -> impl Future<Output = Turn> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        if state.running < self.count {
            assert!(state.waiting.is_empty(), "a free turn goes to a waiter");
            state.running += 1;
            _ = sender.send(Turn(Some(self.clone())));
        } else {
            state.arrivals += 1;
            let place = (due, state.arrivals);
            state.waiting.insert(place, sender);
            self.set_rush(&mut state, true);
        }
        async { receiver.await.expect("the decoders are borrowed") }
    }

    fn set_rush(&self, state: &mut State, is_rush: bool) {
        if std::mem::replace(&mut state.is_rush, is_rush) != is_rush {
            (self.on_rush)(is_rush);
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(decoders) = self.0.take() else {
            return;
        };
        let mut state = decoders.state.lock();
        while let Some((_, waiter)) = state.waiting.pop_first() {
            match waiter.send(Turn(Some(decoders.clone()))) {
                Ok(()) => return,
                // Its connection has ended.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
        state.running -= 1;
        if 2 * state.running < decoders.count {
            decoders.set_rush(&mut state, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::{Pin, pin};
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::task::{Context, Poll, Waker};
    use std::time::Duration;

    use super::*;

    fn given(turn: Pin<&mut impl Future<Output = Turn>>) -> Option<Turn> {
        match turn.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(turn) => Some(turn),
            Poll::Pending => None,
        }
    }

    #[test]
    fn a_turn_goes_to_the_waiter_that_is_due_first_and_still_there() {
        let is_rush = Arc::new(AtomicBool::new(false));
        let told = is_rush.clone();
        let decoders = Decoders::new(1, move |it| told.store(it, Ordering::Relaxed));
        let turn = |seconds| decoders.turn(Instant::now() + Duration::from_secs(seconds));

        let first = given(pin!(turn(9000))).unwrap();
        assert!(!is_rush.load(Ordering::Relaxed));
        let (mut late, mut early) = (pin!(turn(2000)), pin!(turn(1000)));
        drop(turn(0));
        drop(first);
        assert!(given(late.as_mut()).is_none());
        drop(given(early.as_mut()).unwrap());
        assert!(is_rush.load(Ordering::Relaxed));
        drop(given(late.as_mut()).unwrap());
        assert!(!is_rush.load(Ordering::Relaxed));
    }
}
