//! A *rider* is a local record that goes into the same commit as a change of the membership, so no crash can part the two.

use std::collections::HashMap;
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use siding_store::WriteSet;

/// A key and a value of the store's local key space.
pub type Rider = (Vec<u8>, Vec<u8>);

/// The record that each thread's changes take along. Other threads change the membership meanwhile, and take nothing.
#[derive(Default)]
pub struct Riders(Mutex<HashMap<ThreadId, Rider>>);

/// It ends a ride, also if the work panics.
struct Ride<'a>(&'a Riders);

impl Riders {
    /// Adds `record` to each change that `work` commits on this thread.
    pub fn during<T>(&self, record: Rider, work: impl FnOnce() -> T) -> T {
        self.0.lock().insert(thread::current().id(), record);
        let _ride = Ride(self);
        work()
    }

    pub(crate) fn add_to(&self, draft: &mut WriteSet) {
        if let Some((key, value)) = self.0.lock().get(&thread::current().id()) {
            draft.put_local(key, value);
        }
    }
}

impl Drop for Ride<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&thread::current().id());
    }
}
