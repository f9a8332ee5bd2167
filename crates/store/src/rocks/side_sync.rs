//! Syncing one file on a thread of its own, while the caller syncs another.

use std::fs::File;
use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, OnceLock};

/// Its thread starts with the first fsync, and ends when this is dropped.
#[derive(Default)]
pub(crate) struct SideSyncer(Option<Sender<Arc<SideSync>>>);

impl SideSyncer {
    pub(crate) fn begin(&mut self, file: &Arc<File>) -> Arc<SideSync> {
        let sender = self.0.get_or_insert_with(|| {
            let (sender, syncs) = mpsc::channel::<Arc<SideSync>>();
            let run = move || {
                for sync in syncs {
                    sync.outcome();
                }
            };
            // With no thread, each caller syncs for itself.
            _ = std::thread::Builder::new().name("fsync".into()).spawn(run);
            sender
        });
        let sync = Arc::new(SideSync {
            file: file.clone(),
            outcome: OnceLock::new(),
        });
        _ = sender.send(sync.clone());
        sync
    }
}

/// One fsync. Whoever asks for its outcome first does it, so nobody waits for a thread that has no core.
pub(crate) struct SideSync {
    file: Arc<File>,
    outcome: OnceLock<io::Result<()>>,
}

impl SideSync {
    fn outcome(&self) -> &io::Result<()> {
        self.outcome.get_or_init(|| self.file.sync_data())
    }

    pub(crate) fn finish(&self) -> io::Result<()> {
        match self.outcome() {
            Ok(()) => Ok(()),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }
}
