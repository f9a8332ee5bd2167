//! The memory that sessions may take.
//!
//! A statement that outgrows its session's budget fails, and the node carries on. Rows go to disk
//! before it comes to that. Budgets draw on one pool, a step at a time, so that many sessions together cannot
//! do what one may not.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use siding_values::{Result, error};

/// How much a budget takes from the pool at once. Its first step is free, so small statements never
/// touch the pool.
const STEP: usize = 1 << 20;

/// What all of a node's sessions share. One may have half of it.
#[derive(Debug)]
pub struct MemoryPool {
    size: usize,
    drawn: AtomicUsize,
}

impl MemoryPool {
    pub fn new(bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            size: bytes,
            drawn: AtomicUsize::new(0),
        })
    }
}

/// One session's budget. Clones share it.
#[derive(Clone)]
pub struct Memory(Rc<Budget>);

struct Budget {
    pool: Arc<MemoryPool>,
    used: Cell<usize>,
    drawn: Cell<usize>,
}

impl Memory {
    pub fn new(pool: &Arc<MemoryPool>) -> Self {
        Self(Rc::new(Budget {
            pool: Arc::clone(pool),
            used: Cell::new(0),
            drawn: Cell::new(0),
        }))
    }

    pub fn limit(&self) -> usize {
        self.0.pool.size / 2
    }

    pub fn reserve(&self) -> Reservation {
        Reservation {
            memory: self.clone(),
            bytes: 0,
        }
    }

    /// Draws what is used, or gives back what is not. Says how much is then drawn by all.
    #[cold]
    fn settle(&self) -> usize {
        let drawn = self.0.used.get() / STEP * STEP;
        let change = drawn.wrapping_sub(self.0.drawn.replace(drawn));
        self.0
            .pool
            .drawn
            .fetch_add(change, Ordering::Relaxed)
            .wrapping_add(change)
    }

    /// Fails if a reservation of `bytes` would. It takes nothing, so no other session fails for it.
    pub fn check_room(&self, bytes: usize) -> Result<()> {
        let total = self.0.pool.drawn.load(Ordering::Relaxed);
        self.check(self.0.used.get() + bytes, total + bytes)
    }

    #[cold]
    fn draw(&self) -> Result<()> {
        self.check(self.0.used.get(), self.settle())
    }

    /// Fails if this session may not use so much, or all sessions together `total`.
    fn check(&self, used: usize, total: usize) -> Result<()> {
        let size = self.0.pool.size;
        let detail = match self.limit() {
            limit if used > limit => {
                format!(
                    "The session needs more than its limit of {} MB.",
                    limit >> 20
                )
            }
            _ if total > size => {
                format!(
                    "The sessions together need more than their limit of {} MB.",
                    size >> 20
                )
            }
            _ => return Ok(()),
        };
        let hint = "Work on less at a time, close the cursors and prepared statements that are \
                    not needed, or start the node with a larger --cache-mb.";
        Err(error!(OUT_OF_MEMORY, "out of memory")
            .with_detail(detail)
            .with_hint(hint))
    }
}

/// A share of a budget, which is given back when this is dropped.
pub struct Reservation {
    memory: Memory,
    bytes: usize,
}

impl Reservation {
    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether its owner should put further rows on disk. Two thirds of the budget are left for what cannot go there,
    /// and a small share is not worth a file.
    #[inline]
    pub fn should_spill(&self) -> bool {
        let limit = self.memory.limit();
        self.bytes > limit / 32 && self.memory.0.used.get() > limit / 3
    }

    #[inline]
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let budget = &*self.memory.0;
        self.bytes += bytes;
        budget.used.set(budget.used.get() + bytes);
        if budget.used.get() >= budget.drawn.get() + STEP {
            self.memory.draw()
        } else {
            Ok(())
        }
    }

    /// Grows or shrinks it to `bytes`.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.bytes {
            return self.grow(bytes - self.bytes);
        }
        self.shrink(self.bytes - bytes);
        Ok(())
    }

    pub fn release(&mut self) {
        self.shrink(self.bytes);
    }

    fn shrink(&mut self, bytes: usize) {
        let budget = &*self.memory.0;
        self.bytes -= bytes;
        budget.used.set(budget.used.get() - bytes);
        if budget.used.get() < budget.drawn.get() {
            self.memory.settle();
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release();
    }
}
