//! Making a group of pieces visible, once the membership has approved their signers; and giving scopes up.

use std::sync::Arc;

use siding_store::{Item, ScopeSet, VersionVector};

use crate::error::{Error, Result};
use crate::replica::Replica;
use crate::session::hand_over::HandOver;
use crate::staging::files::StagingFile;
use crate::staging::inbox::Stage;
use crate::staging::piece::{Contents, Fate, Piece};
use crate::staging::shortage::Unfitting;

pub(crate) enum Task {
    Merge(Merge),
    Drop(Box<HandOver>),
}

pub(crate) struct Merge {
    pub pieces: Vec<Arc<Piece>>,
    pub gained: Option<ScopeSet>,
    pub is_small: bool,
}

impl Task {
    /// Whether it takes the turn of small publications, and that of large ones. A change of scopes takes both, since
    /// every other publication is judged by the scopes.
    pub fn occupies(&self) -> (bool, bool) {
        match self {
            Self::Merge(Merge {
                gained: None,
                is_small,
                ..
            }) => (*is_small, !*is_small),
            _ => (true, true),
        }
    }
}

/// Work that [`Replica::next_publication`] hands out.
pub struct Publication {
    replica: Arc<Replica>,
    task: Task,
}

impl Publication {
    pub(crate) fn new(replica: Arc<Replica>, task: Task) -> Self {
        Self { replica, task }
    }

    /// Whether it takes about as long as a commit, rather than seconds.
    pub fn is_small(&self) -> bool {
        self.task.occupies() == (true, false)
    }

    /// A failure also ends the sessions concerned, so the caller only has to log it. A full or failing disk is no
    /// failure: those sessions wait for room.
    pub fn run(self) -> Result<()> {
        match &self.task {
            Task::Merge(merge) => self.merge(merge),
            Task::Drop(hand_over) => self.drop_scopes(hand_over),
        }
    }

    fn merge(&self, merge @ Merge { pieces, .. }: &Merge) -> Result<()> {
        let take = |piece: &Arc<Piece>| piece.contents.lock().take();
        let mut taken = Vec::from_iter(
            pieces
                .iter()
                .filter_map(|piece| Some((piece, take(piece)?))),
        );
        // A piece can have failed since it was judged, and the others may have counted on it.
        let outcome = if taken.len() < pieces.len() {
            Ok(Vec::new())
        } else {
            self.publish(&mut taken, merge)
        };
        for (piece, contents) in taken {
            *piece.contents.lock() = Some(contents);
        }
        if let Err((_, error)) = &outcome
            && let Some(error) = error.of_bad_disk()
        {
            let batches = Vec::from_iter(pieces.iter().map(|piece| Unfitting {
                peer: piece.peer,
                number: Some(piece.number),
                frame_bytes: 0,
            }));
            self.replica.wait_for_room(&batches, error);
            return Ok(());
        }
        if outcome.is_ok() {
            self.replica
                .note_fitted(pieces.iter().map(|piece| piece.peer));
        }
        let (resolved, fate) = match &outcome {
            Ok(shown) => (shown, Fate::Shown),
            Err((culprits, error)) => (culprits, Fate::Failed(error.clone())),
        };
        let mut inbox = self.replica.inbox.lock();
        resolved
            .iter()
            .for_each(|number| inbox.resolve(*number, fate.clone()));
        outcome.map(drop).map_err(|(_, error)| error)
    }

    /// Returns the numbers of the pieces that are shown, or of those that fail. The rest are left as they were.
    fn publish(
        &self,
        taken: &mut [(&Arc<Piece>, Contents)],
        merge: &Merge,
    ) -> Result<Vec<u64>, (Vec<u64>, Error)> {
        let Replica {
            store,
            authority,
            chunks,
            ..
        } = &*self.replica;
        let catalog: Vec<&Item> = taken
            .iter()
            .flat_map(|(_, contents)| &contents.catalog)
            .map(Arc::as_ref)
            .collect();
        let review = authority.review(&catalog);
        for (piece, contents) in &*taken {
            let items = contents.catalog.iter().map(|item| {
                review
                    .check_item(item)
                    .and_then(|()| authority.check_sender(&piece.peer, item))
            });
            let heads = contents
                .heads
                .iter()
                .map(|((scope, _), head)| review.check_writer(head.origin.node, *scope));
            items
                .chain(heads)
                .chain([contents.signers.check(&*review)])
                .collect::<Result<(), _>>()
                .map_err(|why| (vec![piece.number], Error::Forbidden(why)))?;
        }

        let numbers = Vec::from_iter(taken.iter().map(|(piece, _)| piece.number));
        let mut publication = siding_store::Publication::new(Vec::new(), VersionVector::new());
        publication.gained = merge.gained.clone();
        // Each repair has been compared with a snapshot of its own, and no batch counts on one.
        let mut repairs = Vec::new();
        for (piece, contents) in &mut *taken {
            let batch = contents
                .take_items(store, &piece.manifest)
                .map_err(|error| (numbers.clone(), error))?;
            if piece.manifest.mends.is_some() {
                let mut repair = siding_store::Publication::new(vec![batch], VersionVector::new());
                repair.mends = piece.manifest.compared;
                repairs.push(repair);
                continue;
            }
            publication.batches.push(batch);
            publication.censuses.append(&mut contents.censuses);
            for (lane, head) in std::mem::take(&mut contents.heads) {
                publication
                    .heads
                    .entry(lane)
                    .and_modify(|known| _ = known.join(&head))
                    .or_insert(head);
            }
        }
        for publication in (!publication.batches.is_empty())
            .then_some(publication)
            .into_iter()
            .chain(repairs)
        {
            let is_behind_heads = publication.heads.is_empty() || !publication.censuses.is_empty();
            store
                .publish(publication)
                .map_err(|error| (numbers.clone(), error.into()))?;
            if is_behind_heads {
                chunks.clear(store.snapshot().sequence());
            }
        }
        Ok(numbers)
    }

    /// Every piece and every round leaves out what this node had, so all of them go before it has less.
    fn drop_scopes(
        &self,
        HandOver {
            keep,
            delivered,
            bookmark,
            ..
        }: &HandOver,
    ) -> Result<()> {
        let replica = &self.replica;
        let mut inbox = replica.inbox.lock();
        inbox.is_dropping = true;
        inbox.discard_all();
        drop(inbox);
        let dropped = StagingFile::remove_all(&replica.config().staging_folder)
            .and_then(|()| Ok(replica.store.drop_scopes(keep, delivered)?));
        replica.chunks.clear(replica.store.snapshot().sequence());
        // Dropping scopes takes room too. Without a wait, each new round would hand them over and fail again.
        if let Some(error) = dropped.as_ref().err().and_then(Error::of_bad_disk) {
            let nothing = Unfitting {
                peer: bookmark.peer,
                number: None,
                frame_bytes: 0,
            };
            replica.wait_for_room(&[nothing], error);
        }
        let mut inbox = replica.inbox.lock();
        (inbox.is_dropping, inbox.epoch) = (false, inbox.epoch + 1);
        match dropped {
            // The new rounds deliver the rest, and then it is tried again.
            Err(Error::Store(siding_store::Error::ScopeChanged)) => Ok(()),
            other => other,
        }
    }
}

impl Drop for Publication {
    fn drop(&mut self) {
        let (mut schedule, mut inbox) = (self.replica.schedule.lock(), self.replica.inbox.lock());
        if let Task::Merge(Merge { pieces, .. }) = &self.task {
            for piece in pieces {
                match inbox.entries.get_mut(&piece.number) {
                    Some(entry) if entry.stage == Stage::Complete => entry.is_claimed = false,
                    // It may have missed frames while its contents were away.
                    _ => inbox.resolve(piece.number, Fate::Discarded),
                }
            }
        }
        let (is_small, is_large) = self.task.occupies();
        schedule.is_small_running &= !is_small;
        schedule.is_large_running &= !is_large;
        inbox.has_changed = true;
        drop((schedule, inbox));
        (self.replica.wake)();
    }
}
