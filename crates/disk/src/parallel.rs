//! Sharing a stream of work among a few threads that live only as long as it does.

use parking_lot::Mutex;

use crate::error::Result;

/// The stack for any thread that may call a `Schema`. Values and expressions nest a thousand deep, a peer can send
/// either, and an overflow ends the process. Only the pages that are touched take memory.
pub const STACK_BYTES: usize = 64 << 20;

/// Runs `work` on `threads` threads, this one among them. Each draws from `jobs` as fast as it can, and all stop drawing
/// at the first error.
pub fn share_out<J, T: Send>(
    threads: usize,
    jobs: impl Iterator<Item = Result<J>> + Send,
    work: impl Fn(&mut dyn Iterator<Item = J>) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let supply = Mutex::new(Ok(jobs.fuse()));
    let draw = || {
        let mut supply = supply.lock();
        let next = supply.as_mut().ok()?.next()?;
        next.map_err(|error| *supply = Err(error)).ok()
    };
    let run = || {
        work(&mut std::iter::from_fn(draw)).inspect_err(|error| *supply.lock() = Err(error.clone()))
    };
    let results = std::thread::scope(|scope| {
        // A thread that the system will not start leaves more for the others.
        let start = |_| {
            std::thread::Builder::new()
                .name("publish".into())
                .stack_size(STACK_BYTES)
                .spawn_scoped(scope, run)
                .ok()
        };
        let others: Vec<_> = (1..threads).filter_map(start).collect();
        let own = run();
        let joined = others.into_iter().map(|other| {
            other
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        joined.chain([own]).collect()
    });
    supply.into_inner().and(results)
}
