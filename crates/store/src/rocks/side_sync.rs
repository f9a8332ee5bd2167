//! Syncing one file on a thread of its own, while the caller syncs another.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};

use parking_lot::Mutex;

/// Its thread starts with the first fsync, and ends when this is dropped.
#[derive(Default)]
pub(crate) struct SideSyncer(Option<Sender<SideSync>>);

impl SideSyncer {
    pub(crate) fn begin(&mut self, file: &Arc<File>) -> SideSync {
        let sender = self.0.get_or_insert_with(|| {
            let (sender, syncs) = mpsc::channel::<SideSync>();
            let run = move || {
                for sync in syncs {
                    sync.0.lock().run();
                }
            };
            // With no thread, each caller syncs for itself.
            _ = std::thread::Builder::new().name("fsync".into()).spawn(run);
            sender
        });
        let state = Arc::new(Mutex::new(State::Due(file.clone())));
        _ = sender.send(SideSync(state.clone()));
        SideSync(state)
    }
}

/// One fsync. Whoever locks it first does it, so nobody waits for a thread that has no core.
pub(crate) struct SideSync(Arc<Mutex<State>>);

enum State {
    Due(Arc<File>),
    Done(io::Result<()>),
}

impl State {
    fn run(&mut self) -> &mut io::Result<()> {
        if let Self::Due(file) = self {
            *self = Self::Done(file.sync_data());
        }
        match self {
            Self::Done(outcome) => outcome,
            Self::Due(_) => unreachable!("it has just been done"),
        }
    }
}

impl SideSync {
    pub(crate) fn finish(self) -> io::Result<()> {
        std::mem::replace(self.0.lock().run(), Ok(()))
    }
}
