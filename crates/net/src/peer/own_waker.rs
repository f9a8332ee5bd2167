//! A connection runs many loops in one task, and a task polls them all whichever was woken. Every commit wakes every
//! connection, and to poll a loop that waits for a stream takes QUIC's lock. So each loop has a waker of its own.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;

struct Flag {
    is_woken: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::SeqCst);
        self.task.wake();
    }
}

/// Polls `future` once, and then only when it has been woken itself.
pub(crate) fn with_own_waker<F: Future>(future: F) -> impl Future<Output = F::Output> {
    let flag = Arc::new(Flag {
        is_woken: AtomicBool::new(true),
        task: AtomicWaker::new(),
    });
    let (mut future, waker) = (Box::pin(future), Waker::from(flag.clone()));
    poll_fn(move |context| {
        // First, so that a wake-up just after the look reaches the task.
        flag.task.register(context.waker());
        if !flag.is_woken.swap(false, Ordering::SeqCst) {
            return Poll::Pending;
        }
        future.as_mut().poll(&mut Context::from_waker(&waker))
    })
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_loop_is_not_polled_for_its_neighbours() {
        let ((sender, mut receiver), mut polls) = (oneshot::channel(), 0);
        let waiting = with_own_waker(poll_fn(|context| {
            polls += 1;
            Pin::new(&mut receiver).poll(context)
        }));
        let busy = with_own_waker(async {
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
            sender.send(7).unwrap();
        });
        assert_eq!(tokio::join!(waiting, busy).0, Ok(7));
        assert_eq!(polls, 2);
    }
}
