//! Where a reader keeps an iterator between two reads.
//!
//! An iterator pins every file that the database had when it was made, and a client may leave a cursor open for days. So
//! writers close the parked ones now and then, and a reader that finds its own gone makes another.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub(crate) type Parked<T> = Arc<Mutex<Option<T>>>;

trait Closable: Send + Sync {
    fn close(&self);
}

impl<T: Send> Closable for Mutex<Option<T>> {
    fn close(&self) {
        *self.lock() = None;
    }
}

#[derive(Default)]
pub(crate) struct Parking(Mutex<Vec<Weak<dyn Closable>>>);

impl Parking {
    /// An empty place.
    pub(crate) fn reserve<T: Send + 'static>(&self) -> Parked<T> {
        let place = Parked::<T>::default();
        let mut places = self.0.lock();
        places.retain(|place| place.strong_count() > 0);
        places.push(Arc::downgrade(&place) as Weak<dyn Closable>);
        place
    }

    pub(crate) fn close_all(&self) {
        for place in self.0.lock().iter().filter_map(Weak::upgrade) {
            place.close();
        }
    }
}
