//! Ordinary values that this node took the rows of without the bytes, since the sender had lost them.
//!
//! The sender may only have carried the row, and its author may have a sound copy. The author takes
//! an ordinary value to be wherever its row is: it would say that its work has reached a depot, or
//! hand the scope over and delete the file. So this node confirms nothing to the author until it has
//! the bytes, or the author has said that it lacks them too.
//!
//! That is only one folder's word. A backup may stand in for a tablet that later turns up with the
//! bytes, so the author is asked again at each new contact.

use siding_store::{BlobId, NodeId, Snapshot, Store};

use super::records::{self, EXCUSED, Writes};
use super::reference::Reference;
use super::tend::Chores;
use super::wants::Answer;
use super::{Exchange, State};
use crate::error::Result;

/// Records the ordinary values that a folder lacks, once it has been made from a backup or a seed.
pub fn excuse_missing(store: &Store) -> Result<()> {
    let mut writes = Writes::default();
    for blob in store.snapshot().blobs(None) {
        let (id, is_attachment) = blob?;
        if !is_attachment && !store.blobs().has(&id) {
            writes.put(records::key(EXCUSED, id), &());
        }
    }
    writes.commit(store)
}

impl Exchange {
    /// Reads the records. It must be done before any peer is answered.
    pub(crate) fn load_excused(&self) -> Result<()> {
        let ids = records::list(&self.store.snapshot(), EXCUSED)?;
        let unknown_authors = ids.into_iter().map(|id| (id, None));
        self.state.lock().excused.extend(unknown_authors);
        Ok(())
    }

    /// Records that rows are about to be applied without a blob.
    pub(super) fn record_excuse(&self, id: BlobId) -> Result<()> {
        let writes = &mut self.chores.lock().writes;
        let mut state = self.state.lock();
        state.excused.insert(id, None);
        // The rows may be another author's.
        state.denied.remove(&id);
        drop(state);
        writes.put(records::key(EXCUSED, id), &());
        writes.commit(&self.store)
    }

    /// Whether this node has rows of `author` without an ordinary value which that node may yet supply.
    /// The answer covers all that was applied before the call. If in doubt, it has.
    pub fn awaits_values_of(&self, author: NodeId) -> bool {
        let mut candidates = Vec::new();
        let state = self.state.lock();
        for (id, known) in &state.excused {
            if known.is_none_or(|known| known == author) && !state.denied.contains(id) {
                candidates.push(*id);
            }
        }
        drop(state);
        candidates.into_iter().any(|id| {
            let found = Reference::find(&self.store.snapshot(), id);
            let is_authors = |it: Reference| !it.is_attachment && it.author == Some(author);
            found.map_or(true, |found| found.is_some_and(is_authors))
                && !self.store.blobs().has(&id)
        })
    }

    /// Asks at once for the excused values of `author`, which has just been heard of
    /// through another node. Questions that were in vain are otherwise repeated minutes apart.
    pub fn ask_for_values_of(&self, author: NodeId) {
        self.state.lock().ask_author_again(author);
    }

    /// Notes those that their authors lack, and forgets those that have come or that no row needs any
    /// more. Those that are still wanted are looked up in the store only if `is_thorough`.
    pub(super) fn review_excused(&self, chores: &mut Chores, is_thorough: bool) -> Result<()> {
        self.note_denials(chores);
        let (mut settled, mut doubtful) = (Vec::new(), Vec::new());
        let state = self.state.lock();
        for &id in state.excused.keys() {
            if is_thorough || !state.wants.contains_key(&id) {
                doubtful.push(id);
            }
        }
        drop(state);
        for id in doubtful {
            // Before the snapshot, since a batch pins its blobs until its rows are visible.
            let may_get_row = self.store.blobs().is_pinned(&id);
            let author = self.author_of_missing(&self.store.snapshot(), id)?;
            if author.is_some() {
                let mut state = self.state.lock();
                let earlier = state.excused.insert(id, author).flatten();
                // Another node has written the same bytes since.
                if earlier.is_some() && earlier != author {
                    state.denied.remove(&id);
                }
            } else if !may_get_row || self.store.blobs().has(&id) {
                settled.push(id);
            }
        }
        if settled.is_empty() {
            return Ok(());
        }
        for id in &settled {
            chores.writes.delete(records::key(EXCUSED, *id));
        }
        // A full disk must not hold the authors up. The records are then deleted later.
        _ = chores.writes.commit(&self.store);
        let mut state = self.state.lock();
        for id in &settled {
            state.excused.remove(id);
            state.denied.remove(id);
        }
        drop(state);
        (self.wake_rows)();
        Ok(())
    }

    fn note_denials(&self, chores: &mut Chores) {
        let mut news = Vec::new();
        let state = self.state.lock();
        for &id in state.excused.keys() {
            if !state.denied.contains(&id) && state.is_denied_by_author(id) {
                news.push((id, state.wants[&id].search));
            }
        }
        drop(state);
        if news.is_empty() {
            return;
        }
        // A statement of heads replaces an earlier one only if the store has moved on.
        for (id, search) in &news {
            chores.writes.put(records::key(EXCUSED, *id), search);
        }
        // A full disk must not hold the authors up.
        _ = chores.writes.commit(&self.store);
        let mut state = self.state.lock();
        for (id, _) in news {
            if state.is_denied_by_author(id) {
                state.denied.insert(id);
            }
        }
        drop(state);
        (self.wake_rows)();
    }

    /// The other node that wrote an ordinary value which a row refers to and this node lacks.
    fn author_of_missing(&self, snapshot: &Snapshot, id: BlobId) -> Result<Option<NodeId>> {
        let reference = Reference::find(snapshot, id)?;
        let missing = reference.filter(|it| !it.is_attachment && !self.store.blobs().has(&id));
        let author = missing.and_then(|it| it.author);
        Ok(author.filter(|author| *author != self.store.node()))
    }
}

impl State {
    /// Puts the question anew for each excused value of `author`, and forgets what it has said of them.
    pub(super) fn ask_author_again(&mut self, author: NodeId) {
        for id in Vec::from_iter(self.excused.keys().copied()) {
            if let Some(want) = self.wants.get_mut(&id)
                && want.author == Some(author)
            {
                want.denied_search = None;
                self.denied.remove(&id);
                self.repeat_question(id);
            }
        }
    }

    fn is_denied_by_author(&self, id: BlobId) -> bool {
        let Some(want) = self.wants.get(&id) else {
            return false;
        };
        let mut is_denied = want.has_signed_denial();
        for (link, answer) in &want.answers {
            let link = &self.links[link];
            let is_author = want.author == Some(link.peer);
            if *answer == Answer::Lacks {
                is_denied |= is_author;
            } else if !link.is_silent && (is_author || link.role.listens) {
                // Another copy of the author's folder may be there, or behind it.
                return false;
            }
        }
        is_denied
    }
}
