//! Working with nodes of other releases: what the fleet is told of their levels, and who is too old for its features.
//!
//! Sync itself keeps rows from a peer that is too old, and tells it so. This remembers that word, and explains it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_members::{Feature, Level, Levels, own_levels};
use siding_store::{NodeId, Store};
use siding_sync::Stream;
use siding_transport::{FrameWriter, Lanes};

use crate::greeting::{Hello, Notice, Rejection};
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::{Result, local};

/// How long a depot counts as present after it has said that it is upgrading. Its peers call more often than that.
const UPGRADE_PATIENCE: Duration = Duration::from_secs(120);

/// A depot's word that this node is too old.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Verdict {
    depot: NodeId,
    features: Vec<Feature>,
}

pub(crate) struct Releases {
    /// It is kept on disk, or a restart while offline would make the node look up to date.
    verdict: Mutex<Option<Verdict>>,
    has_warned: AtomicBool,
    has_noted_own_level: AtomicBool,
    /// When each depot last said that it is upgrading.
    upgrading: Mutex<BTreeMap<NodeId, Instant>>,
    told_upgrading: Mutex<BTreeSet<NodeId>>,
}

/// What one connection knows of its peer's release.
pub(crate) struct Agreement {
    pub level: Level,
    peers_newest: Level,
    /// Once is enough. Two copies of a folder that run different releases would otherwise take turns for ever.
    is_noted: AtomicBool,
}

impl Agreement {
    pub fn with(theirs: Levels) -> Result<Self, Rejection> {
        let refusing = own_levels();
        let level = refusing.agree(theirs).ok_or(Rejection::NoCommonLevel {
            refused: theirs,
            refusing,
        })?;
        Ok(Self {
            level,
            peers_newest: theirs.newest,
            is_noted: AtomicBool::new(false),
        })
    }

    /// Has each lane refuse a frame that the peer could not read. All frames leave by these.
    pub fn guard(&self, ours: &mut Lanes<FrameWriter>, [parcels, pool]: [&mut FrameWriter; 2]) {
        let level = self.level;
        // This program can make no such frame.
        if level == own_levels().newest {
            return;
        }
        let lanes = [
            (&mut ours.control, Stream::Control),
            (&mut ours.bulk, Stream::Bulk),
            (&mut ours.strict, Stream::Strict),
            (&mut ours.blobs.control, Stream::BlobControl),
            (&mut ours.blobs.data, Stream::BlobData),
            (parcels, Stream::Parcels),
            (pool, Stream::Pool),
        ];
        let failure = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        for (lane, stream) in lanes {
            lane.check_with(move |frame| stream.check(frame, level).map_err(failure));
        }
        ours.greeting
            .check_with(move |frame| match postcard::from_bytes::<Notice>(frame) {
                Ok(notice) if notice.level() <= level => Ok(()),
                _ => Err(failure(siding_sync::Error::AboveLevel)),
            });
    }
}

impl Releases {
    pub fn load(store: &Store) -> Result<Self> {
        match siding_members::check_features(&store.snapshot()) {
            // The node must start in order to be mended. Until it can read them, sync sends nothing.
            Err(siding_members::Error::Store(_)) => {}
            checked => checked?,
        }
        let verdict: Option<Option<Verdict>> =
            local::read(store, local::TOO_OLD).unwrap_or_default();
        Ok(Self {
            verdict: Mutex::new(verdict.flatten()),
            has_warned: AtomicBool::new(false),
            has_noted_own_level: AtomicBool::new(false),
            upgrading: Mutex::default(),
            told_upgrading: Mutex::default(),
        })
    }

    /// What a depot has said that this node is too old for. An upgrade leaves nothing of it.
    fn unknown_features(&self) -> Vec<Feature> {
        let verdict = self.verdict.lock();
        let features = verdict.as_ref().map_or(&[][..], |it| &it.features);
        Feature::beyond(own_levels().newest, features)
    }

    pub fn upgrading_depots(&self) -> BTreeSet<NodeId> {
        let mut upgrading = self.upgrading.lock();
        upgrading.retain(|_, at| at.elapsed() < UPGRADE_PATIENCE);
        upgrading.keys().copied().collect()
    }

    /// Whether those have changed since the last call.
    pub fn has_news_of_upgrades(&self) -> bool {
        let now = self.upgrading_depots();
        std::mem::replace(&mut *self.told_upgrading.lock(), now.clone()) != now
    }
}

impl Node {
    /// The enabled features that this node is too old for. A tablet is believed only while it is connected.
    pub fn unknown_features(&self) -> Vec<Feature> {
        let mut features = BTreeSet::from_iter(self.releases.unknown_features());
        for connection in self.connections() {
            features.extend(connection.status().too_old_for);
        }
        Vec::from_iter(features)
    }

    /// Why the sender of `hello` is turned away for its release, if it is. That is asked before its invite is used up.
    pub fn refusal_of_release(&self, hello: &Hello) -> Result<Option<Rejection>> {
        if let Err(rejection) = Agreement::with(hello.levels) {
            return Ok(Some(rejection));
        }
        // One that has a copy may have work to deliver.
        if !hello.joining {
            return Ok(None);
        }
        let mut enabled = self.releases.unknown_features();
        enabled.extend(self.membership.features()?.iter().cloned());
        let features = Feature::beyond(hello.levels.newest, &enabled);
        Ok((!features.is_empty()).then_some(Rejection::TooOldToJoin(features)))
    }

    /// Whether the peer is too old for an enabled feature. It goes by the store, which the session may not have looked at yet.
    pub fn is_too_old(&self, connection: &Connection) -> bool {
        let features = self.membership.features().unwrap_or_default();
        features
            .iter()
            .any(|it| it.level > connection.agreement.level)
    }

    /// Whether this node knows `peer` only by its hello.
    pub fn is_unlisted(&self, peer: NodeId) -> bool {
        matches!(self.membership.roster().member(peer), Ok(None))
    }

    /// Takes in that `peer` is converting its folder. Its copies are safe meanwhile, so no other depot need take them on.
    pub fn note_upgrading(&self, peer: NodeId) {
        if self.is_depot(peer) {
            self.releases.upgrading.lock().insert(peer, Instant::now());
            self.wakers.review.notify_one();
        }
    }

    pub fn review_releases(&self, connections: &[Arc<Connection>]) -> Result<()> {
        self.review_verdict(connections)?;
        let unknown = self.unknown_features();
        let has_warned = &self.releases.has_warned;
        if !has_warned.swap(!unknown.is_empty(), Ordering::Relaxed) && !unknown.is_empty() {
            tracing::warn!(
                hint = "it still serves its clients and delivers their work",
                "{}",
                must_be_upgraded(&unknown)
            );
        }
        match self.note_levels(connections) {
            // It is tried again at the next review.
            Err(siding_members::Error::Store(error)) if error.is_bad_disk() => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    fn review_verdict(&self, connections: &[Arc<Connection>]) -> Result<()> {
        let old = self.releases.verdict.lock().clone();
        let (mut new, mut is_repeated) = (old.clone(), false);
        for connection in connections.iter().filter(|it| self.is_depot(it.peer)) {
            let (depot, status) = (connection.peer, connection.status());
            if !status.too_old_for.is_empty() {
                let features = status.too_old_for;
                (new, is_repeated) = (Some(Verdict { depot, features }), true);
            } else if status.in_sync && !is_repeated {
                // The feature was lost in a restore, or a thief made it up. Another depot may only not have heard yet.
                new.take_if(|it| it.depot == depot || !self.is_depot(it.depot));
            }
        }
        if new != old {
            local::write_if_possible(&self.store, local::TOO_OLD, &new)?;
            *self.releases.verdict.lock() = new;
        }
        Ok(())
    }

    fn note_levels(&self, connections: &[Arc<Connection>]) -> siding_members::Result<()> {
        if self.catch_up.waiting().is_some() || self.shut_out().is_some() {
            return Ok(());
        }
        let note_once = |is_noted: &AtomicBool, node, level| {
            if !is_noted.load(Ordering::Relaxed) {
                self.membership.note_level(node, level)?;
                is_noted.store(true, Ordering::Relaxed);
            }
            Ok::<_, siding_members::Error>(())
        };
        let is_depot = self.authority.may_revoke(self.id);
        // A tablet leaves it to a depot if it can, since its own word would cost every node another lane.
        let has_only_mates =
            !connections.is_empty() && !connections.iter().any(|it| self.is_depot(it.peer));
        if is_depot || has_only_mates {
            let is_noted = &self.releases.has_noted_own_level;
            note_once(is_noted, self.id, own_levels().newest)?;
        }
        if is_depot {
            for connection in connections {
                let agreement = &connection.agreement;
                note_once(&agreement.is_noted, connection.peer, agreement.peers_newest)?;
            }
        }
        Ok(())
    }
}

/// For the log, the status and `siding.peers` of a node that is too old for `features`.
pub fn must_be_upgraded(features: &[Feature]) -> String {
    format!(
        "this node must be upgraded: it receives no rows, since its release is too old for the fleet's feature {}",
        Feature::list(features)
    )
}
