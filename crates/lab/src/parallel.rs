//! Spreads work over threads.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::Result;
use parking_lot::Mutex;

/// How many connections to keep busy on one node.
pub(crate) fn connections() -> usize {
    thread::available_parallelism()
        .map_or(2, usize::from)
        .clamp(2, 16)
}

/// Applies `work` to the items on up to `threads` threads, and returns the results in order. The first failure stops
/// further items from being started.
pub(crate) fn map<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    threads: usize,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let items: Vec<_> = items.into_iter().collect();
    let threads = threads.min(items.len());
    let queue = Mutex::new(items.into_iter().enumerate());
    let (results, failed) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let next = || {
        queue
            .lock()
            .next()
            .filter(|_| !failed.load(Ordering::Relaxed))
    };
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((position, item)) = next() {
                    let result = work(item).inspect_err(|_| failed.store(true, Ordering::Relaxed));
                    results.lock().push((position, result));
                }
            });
        }
    });
    let mut results = results.into_inner();
    results.sort_by_key(|&(position, _)| position);
    results.into_iter().map(|(_, result)| result).collect()
}
