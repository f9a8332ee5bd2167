//! Has mates take the same steps, so that each chunk is encoded once, and crosses their pooled links once.
//!
//! Each session sizes its steps by its own measurements, which never quite agree. So the first to take a step from some place sets its
//! size for the others.
//!
//! A tablet also takes the same steps to its mates as to its depot, since encoding its week is a tenth of all its work. While it is
//! uploading over a good link, its mates get that link's large steps. Until then they get a chunk at a time, and the upload follows those.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::Seq;

use crate::proto::manifest::Lane;

const STRIDES_KEPT: usize = 1024;
/// A session keeps to its own size if another's is so many times larger or smaller.
const DIFFERENCE_MAX: u64 = 8;

/// How long a step shows what its session is doing. The largest takes half of this.
const LATELY: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(crate) struct Strides {
    latest: Mutex<VecDeque<Stride>>,
    /// When this tablet last began a step to a depot whose link may take large ones.
    uploaded_at: Mutex<Option<Instant>>,
}

struct Stride {
    start: (Lane, Seq),
    rows: u64,
    taken_at: Instant,
}

impl Strides {
    /// The rows of a step from `start`, for a session that would take `wanted`. It follows a far smaller step too, if that was
    /// taken lately and has the `least` rows that are worth it.
    pub(crate) fn agree(&self, start: (Lane, Seq), wanted: u64, least: u64, now: Instant) -> u64 {
        let fits = |it: &Stride| {
            it.rows.max(wanted) / DIFFERENCE_MAX < it.rows.min(wanted)
                || ((least..wanted).contains(&it.rows) && now < it.taken_at + LATELY)
        };
        let mut latest = self.latest.lock();
        if let Some(stride) = latest.iter().rfind(|it| it.start == start && fits(it)) {
            return stride.rows;
        }
        if latest.len() == STRIDES_KEPT {
            latest.pop_front();
        }
        latest.push_back(Stride {
            start,
            rows: wanted,
            taken_at: now,
        });
        wanted
    }

    /// Takes in when a step to a depot began, or `None` if that link takes only small ones.
    pub(crate) fn note_upload(&self, began_at: Option<Instant>) {
        *self.uploaded_at.lock() = began_at;
    }

    pub(crate) fn has_large_upload(&self, now: Instant) -> bool {
        self.uploaded_at.lock().is_some_and(|it| now < it + LATELY)
    }
}
