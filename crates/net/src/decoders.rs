//! The turns to decode a large frame. There are a few more than cores, so that none idles between two frames. The frame that is due first gets the next.
//!
//! Tablets that return together would otherwise advance side by side, and none of their batches could be passed on until nearly
//! all were whole.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::spell::Spell;

pub(crate) struct Decoders {
    count: usize,
    state: Mutex<State>,
    /// From when frames begin to queue, until most decoders are idle again.
    pub crowding: Spell,
}

#[derive(Default)]
struct State {
    running: usize,
    /// By when they are due, and then by when they came.
    waiting: BTreeMap<(Instant, u64), oneshot::Sender<Turn>>,
    arrivals: u64,
}

/// Leave to decode, until it is dropped.
pub(crate) struct Turn(Option<Arc<Decoders>>);

impl Decoders {
    pub fn new(count: usize) -> Arc<Self> {
        Arc::new(Self {
            count,
            state: Mutex::default(),
            crowding: Spell::default(),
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
            self.crowding.set(true);
        }
        async { receiver.await.expect("the decoders are borrowed") }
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
            decoders.crowding.set(false);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::{Pin, pin};
    use std::task::{Context, Poll, Waker};
    use std::time::Duration;

    use super::*;

    fn given(turn: Pin<&mut impl Future<Output = Turn>>) -> Option<Turn> {
        match turn.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(turn) => Some(turn),
            Poll::Pending => None,
        }
    }

    #[tokio::test]
    async fn a_lull_counts_from_the_last_queue() {
        const LULL: Duration = Duration::from_millis(40);
        let decoders = Decoders::new(1);
        let mut calm = pin!(decoders.crowding.until_over_for(LULL));
        assert!(
            calm.as_mut()
                .poll(&mut Context::from_waker(Waker::noop()))
                .is_pending()
        );
        std::thread::sleep(LULL / 2);
        let queued_at = Instant::now();
        drop([(); 2].map(|()| decoders.turn(queued_at)));
        calm.await;
        assert!(queued_at.elapsed() >= LULL);
    }

    #[test]
    fn a_turn_goes_to_the_waiter_that_is_due_first_and_still_there() {
        let decoders = Decoders::new(1);
        let turn = |seconds| decoders.turn(Instant::now() + Duration::from_secs(seconds));

        let first = given(pin!(turn(9000))).unwrap();
        assert!(!decoders.crowding.holds());
        let (mut late, mut early) = (pin!(turn(2000)), pin!(turn(1000)));
        drop(turn(0));
        drop(first);
        assert!(given(late.as_mut()).is_none());
        drop(given(early.as_mut()).unwrap());
        assert!(decoders.crowding.holds());
        drop(given(late.as_mut()).unwrap());
        assert!(!decoders.crowding.holds());
    }
}
