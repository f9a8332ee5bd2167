//! Has mates take the same steps, so that each chunk is encoded once, and crosses their pooled links once.
//!
//! Each session sizes its steps by its own measurements, which never quite agree. So the first to take a step from some place sets its
//! size for the others.

use std::collections::VecDeque;

use parking_lot::Mutex;
use siding_store::Seq;

use crate::proto::manifest::Lane;

const STRIDES_KEPT: usize = 1024;
/// A session keeps to its own size if another's is so many times larger or smaller.
const DIFFERENCE_MAX: u64 = 8;

/// The latest steps: where each began, and its rows.
#[derive(Default)]
pub(crate) struct Strides(Mutex<VecDeque<((Lane, Seq), u64)>>);

impl Strides {
    /// The rows of a step from `start`, for a session that would take `wanted`.
    pub(crate) fn agree(&self, start: (Lane, Seq), wanted: u64) -> u64 {
        let mut strides = self.0.lock();
        let fits = |size: u64| size.max(wanted) / DIFFERENCE_MAX < size.min(wanted);
        if let Some((_, size)) = strides.iter().rfind(|it| it.0 == start && fits(it.1)) {
            return *size;
        }
        if strides.len() == STRIDES_KEPT {
            strides.pop_front();
        }
        strides.push_back((start, wanted));
        wanted
    }
}
