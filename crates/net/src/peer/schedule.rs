//! What the operator and the system have said about when to sync: the sync mode, and "now".

use std::str::FromStr;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_store::Store;
use tokio::sync::watch;

use crate::node::Node;
use crate::{Error, Result, local};

/// What `last_error` says of every peer while sync is paused.
pub(crate) const PAUSED: &str =
    "sync is paused on this node; to go on, run SELECT siding.set_sync_mode('all')";

/// The file with a copy of the mode, which outlives the database.
const SPARE_MODE: &str = "sync-mode";

/// How much a node syncs. It is the node's own, and is kept across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncMode {
    /// Rows and attachments.
    #[default]
    All,
    /// No attachment moves unless a query asks for it.
    Rows,
    /// Nothing is sent: the node neither dials nor answers.
    Paused,
}

impl SyncMode {
    /// What SQL calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::All => "all",
            Self::Rows => "rows",
            Self::Paused => "paused",
        }
    }
}

impl FromStr for SyncMode {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        for mode in [Self::All, Self::Rows, Self::Paused] {
            if mode.name().eq_ignore_ascii_case(name) {
                return Ok(mode);
            }
        }
        Err(Error::Options(format!(
            "there is no sync mode \"{name}\"; use 'all', 'rows' or 'paused'"
        )))
    }
}

/// The sync mode, and the signal to dial at once.
pub(crate) struct Schedule {
    /// The mode that is in force.
    mode: watch::Sender<SyncMode>,
    hurry: watch::Sender<()>,
    /// Held while the mode changes, so that the disk and memory agree on the last change.
    wishes: Mutex<Wishes>,
}

struct Wishes {
    mode: SyncMode,
    /// Whether the application that the node runs in has suspended it. That is not kept across restarts.
    is_suspended: bool,
    /// Whether a pause has been lifted only for a repair.
    pauses_when_mended: bool,
}

impl Wishes {
    fn in_force(&self) -> SyncMode {
        if self.is_suspended {
            SyncMode::Paused
        } else {
            self.mode
        }
    }
}

impl Schedule {
    /// A new or restored node takes no logins, so nobody could end a pause. It syncs.
    pub fn load(store: &Store, needs_peers: bool, is_suspended: bool) -> Result<Self> {
        let mut mode = local::read(store, local::SYNC_MODE)?.unwrap_or_default();
        // What was read from a damaged database may be an earlier mode.
        if let Some(spare) = store.spare(SPARE_MODE)
            && let Ok(spare) = postcard::from_bytes(&spare)
            && store.snapshot().replacement().is_ok_and(|it| it != 0)
        {
            mode = spare;
        }
        let pauses_when_mended = mode == SyncMode::Paused && store.needs_salvage();
        if needs_peers && mode == SyncMode::Paused {
            mode = SyncMode::Rows;
        }
        let wishes = Wishes {
            mode,
            is_suspended,
            pauses_when_mended,
        };
        Ok(Self {
            mode: watch::Sender::new(wishes.in_force()),
            hurry: watch::Sender::new(()),
            wishes: Mutex::new(wishes),
        })
    }

    pub fn mode(&self) -> SyncMode {
        *self.mode.borrow()
    }

    pub fn is_paused(&self) -> bool {
        self.mode() == SyncMode::Paused
    }

    /// For following the mode.
    pub fn modes(&self) -> watch::Receiver<SyncMode> {
        self.mode.subscribe()
    }

    /// Waits until sync is paused, or until it is not.
    pub async fn until_paused(&self, is_paused: bool) {
        let is_awaited = |mode: &SyncMode| (*mode == SyncMode::Paused) == is_paused;
        _ = self.modes().wait_for(is_awaited).await;
    }

    /// Has every absent peer dialled at once, whatever the back-off.
    pub fn hurry(&self) {
        self.hurry.send_replace(());
    }

    /// Changes at each later call of [`Schedule::hurry`].
    pub fn hurried(&self) -> watch::Receiver<()> {
        self.hurry.subscribe()
    }
}

impl Node {
    /// Returns once the mode is on disk.
    pub fn set_sync_mode(&self, mode: SyncMode) -> Result<()> {
        let mut wishes = self.dialling.wishes.lock();
        let spare = postcard::to_stdvec(&mode).expect("modes serialise");
        self.store.keep_spare(SPARE_MODE, &spare)?;
        local::write(&self.store, local::SYNC_MODE, &mode)?;
        (wishes.mode, wishes.pauses_when_mended) = (mode, false);
        self.follow_wishes(&wishes);
        Ok(())
    }

    /// To be called when the node has caught up.
    pub fn pause_again(&self) {
        let mut wishes = self.dialling.wishes.lock();
        if std::mem::take(&mut wishes.pauses_when_mended) {
            wishes.mode = SyncMode::Paused;
            self.follow_wishes(&wishes);
        }
    }

    pub fn set_suspended(&self, is_suspended: bool) {
        let mut wishes = self.dialling.wishes.lock();
        wishes.is_suspended = is_suspended;
        self.follow_wishes(&wishes);
    }

    fn follow_wishes(&self, wishes: &Wishes) {
        let mode = wishes.in_force();
        if self.dialling.mode.send_replace(mode) != mode {
            tracing::info!(mode = mode.name(), "the sync mode has changed");
        }
        self.follow_sync_mode();
        self.pause_routers();
        self.wakers.wake_all();
    }

    /// Keeps the sockets from answering anybody while sync is paused.
    pub fn pause_routers(&self) {
        for router in [&self.listening, &self.calling] {
            router.set_paused(self.dialling.is_paused());
        }
    }
}
