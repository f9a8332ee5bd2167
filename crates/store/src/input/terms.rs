//! Where a change comes from, and what it must satisfy to be written.

use std::collections::BTreeSet;

use siding_blobs::BlobPin;
use siding_crdt::{Dependency, Document, Origin, ScopeId, ScopeSet, Version, VersionVector};
use siding_disk::{Error, Result};

use crate::input::changes::stamp;
use crate::input::undecided::Ticket;
use crate::keys::Sink;
use crate::read::snapshot::Snapshot;
use crate::shared::CommitLock;
use crate::shared::writers::Writers;
use crate::size::Size;
use crate::urgent::footprint::FinishedFootprint;

/// All that there is to a change besides its rows.
#[derive(Default)]
pub(crate) struct Terms {
    /// See [`WriteSet::write_aside`](crate::WriteSet::write_aside).
    pub(crate) scope_aside: Option<ScopeId>,
    pub(crate) source: Source,
    pub(crate) scopes: BTreeSet<ScopeId>,
    /// As in a [`Publication`](crate::Publication).
    pub(crate) mends: Option<u64>,
    /// Whether its rows may lie behind the heads, as those of a repair or a salvage do.
    pub(crate) is_behind_heads: bool,
    pub(crate) must_bring_no_doubt: bool,
    pub(crate) is_reissue: bool,
    /// As in a [`WriteSet`](crate::WriteSet).
    pub(crate) needs_history: bool,
    /// For a local commit, the newest snapshot when its draft was begun.
    pub(crate) drafted_at: Option<Snapshot>,
    pub(crate) local: LocalWrites,
    /// The heads of this very node that a merge moves on.
    pub(crate) returned: Vec<Dependency>,
}

#[allow(
    clippy::large_enum_variant,
    reason = "there is one for each write, and it is hardly moved"
)]
pub(crate) enum Source {
    Local {
        checked_at: Option<u64>,
        is_clients: bool,
        is_settled: bool,
        version: Version,
        proposer: Origin,
        /// The scopes in which it says only that rows have left.
        left_scopes: Vec<ScopeId>,
        inherited: Vec<Dependency>,
        ticket: Ticket,
        footprint: Option<FinishedFootprint>,
        /// They keep the commit's large values until a snapshot refers to them.
        _blob_pins: Vec<BlobPin>,
    },
    Peer {
        heads: VersionVector,
    },
}

impl Default for Source {
    fn default() -> Self {
        Self::Peer {
            heads: VersionVector::new(),
        }
    }
}

impl Terms {
    pub(crate) fn is_merge(&self) -> bool {
        matches!(self.source, Source::Peer { .. })
    }

    /// Whether this is the transaction of one of this node's clients, and not a merge or the node's own housekeeping.
    pub(crate) fn is_clients(&self) -> bool {
        matches!(
            self.source,
            Source::Local {
                is_clients: true,
                ..
            }
        )
    }

    /// The writer that gives out this change's positions.
    ///
    /// A commit keeps the one that gave it its version even if that has been replaced since, so that a head has the times of
    /// its own writer alone. But that one would count from 1 again in a scope that has come back.
    pub(crate) fn origin(&self, writers: &Writers, size: Size, now: &Snapshot) -> Result<Origin> {
        let current = writers.origin(size);
        let proposer = match self.source {
            Source::Local { proposer, .. } if proposer != current => proposer,
            _ => return Ok(current),
        };
        let dropped = now.dropped_heads(proposer.writer())?;
        let has_come_back = dropped.iter().any(|it| now.holdings().contains(it.scope));
        Ok(if has_come_back { current } else { proposer })
    }

    /// Whether this is a user's work that only this node is sure to have.
    pub(crate) fn is_owed(&self) -> bool {
        self.is_clients()
            || matches!(
                self.source,
                Source::Local {
                    is_settled: true,
                    ..
                }
            )
    }

    /// The version of a client's transaction.
    pub(crate) fn clients_version(&self) -> Option<Version> {
        match self.source {
            Source::Local { version, .. } if self.is_clients() => Some(version.transaction()),
            _ => None,
        }
    }

    /// One of its changes, with the version of the transaction if that is local.
    pub(crate) fn stamped(&self, change: &Document) -> Document {
        let mut change = change.clone();
        if let Source::Local { version, .. } = self.source {
            stamp(&mut change, version);
        }
        change
    }

    /// A local commit has checked its constraints itself, so it needs notes only if a merge has landed since.
    pub(crate) fn wants_notes(&self, last_merge: u64) -> bool {
        !matches!(self.source, Source::Local { checked_at: Some(sequence), .. } if sequence >= last_merge)
    }

    pub(crate) fn check(
        &self,
        lock: &CommitLock,
        holdings: &ScopeSet,
        hidden: &BTreeSet<ScopeId>,
    ) -> Result<()> {
        // The node clears nothing for a hidden scope, so a position that it named there would leave it in doubt.
        let takes_positions = !self.is_merge() || self.is_reissue;
        let is_allowed = |scope| {
            holdings.contains(scope)
                && (self.is_merge() || lock.writable.contains(scope))
                && !(takes_positions && hidden.contains(&scope))
        };
        self.scopes
            .iter()
            .find(|scope| !is_allowed(**scope))
            .map_or(Ok(()), |scope| Err(Error::OutOfScope(*scope)))
    }
}

/// Writes that are not replicated: local keys, and the clearing of notes.
#[derive(Default)]
pub(crate) struct LocalWrites(Vec<(Vec<u8>, Option<Vec<u8>>)>);

impl LocalWrites {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn set(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        self.0.push((key, value));
    }

    pub(crate) fn write(&self, sink: &mut impl Sink) {
        for (key, value) in &self.0 {
            match value {
                Some(value) => sink.put(key, value),
                None => sink.delete(key),
            }
        }
    }
}
