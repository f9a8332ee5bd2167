//! A condition that comes in waves, and counts as lasting through the lulls between them.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

#[derive(Default)]
pub(crate) struct Spell(watch::Sender<bool>);

impl Spell {
    pub fn set(&self, holds: bool) {
        (self.0).send_if_modified(|it| std::mem::replace(it, holds) != holds);
    }

    #[cfg(test)]
    pub fn holds(&self) -> bool {
        *self.0.borrow()
    }

    pub async fn until_begun(&self) {
        _ = self.0.subscribe().wait_for(|it| *it).await;
    }

    /// Waits until the condition has not held for the whole of a `lull`.
    pub async fn until_over_for(&self, lull: Duration) {
        let mut holds = self.0.subscribe();
        loop {
            _ = holds.wait_for(|it| !it).await;
            if timeout(lull, holds.changed()).await.is_err() {
                return;
            }
        }
    }
}
