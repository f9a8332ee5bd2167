//! A piece: as much of one batch as has arrived. This is where a peer's frames are checked against their manifest.
//!
//! A piece is not tied to the session that began it. A broken transfer leaves a piece that a later batch, from any
//! peer, can complete; `apply/readiness.rs` treats whole and broken batches alike.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use siding_store::{Batch, Dependency, Head, Item, LiveSet, NodeId, Store, VersionVector};

use crate::apply::moves::{self, Signers};
use crate::authority::{Authority, IMPOSSIBLE_TIME, ceiling_for, is_depot};
use crate::error::{Error, Result};
use crate::proto::chunk;
use crate::proto::frame::Frame;
use crate::proto::manifest::{Cursor, Manifest, Span};
use crate::reconcile::sets::position;
use crate::staging::files::{Finding, StagingFile};

/// About what a head, or a cell of the catalog, takes in memory while it waits.
const KEPT_BYTES: usize = 256;

/// How a piece left the inbox.
#[derive(Clone, Debug)]
pub(crate) enum Fate {
    /// All that its batch had is published, whoever brought it.
    Shown,
    /// Thrown away through no fault of its own. A new round fetches it again.
    Discarded,
    Failed(Error),
}

pub(crate) struct Piece {
    pub number: u64,
    pub peer: NodeId,
    pub manifest: Manifest,
    /// A batch leaves out what the one before it brought, which must therefore be shown first or with it. A piece in
    /// memory names that piece; one on disk may outlive it, and has its heads as `conditions`.
    pub after: Option<u64>,
    pub conditions: Vec<Dependency>,
    pub is_on_disk: bool,
    pub fate: OnceLock<Fate>,
    /// Whether it is complete, and waits for something that is not on its way to being published.
    pub is_held: AtomicBool,
    /// Held from a frame's arrival until the inbox knows of it. Taken after a session's lock, and before the inbox's.
    pub arrival: Mutex<()>,
    /// `None` once it has been taken for publishing, or thrown away.
    pub contents: Mutex<Option<Contents>>,
}

#[derive(Default)]
pub(crate) struct Contents {
    cursor: Cursor,
    pub heads: VersionVector,
    pub catalog: Vec<Arc<Item>>,
    pub censuses: Vec<LiveSet>,
    /// Of the moves that have to be checked.
    pub signers: Signers,
    /// `None` while the items are only in the file.
    items: Option<Batch>,
    pub file: Option<StagingFile>,
}

/// What one frame added to a piece.
#[derive(Default)]
pub(crate) struct Addition {
    pub cursor: Cursor,
    pub is_last: bool,
    pub positions: u64,
    pub items: u64,
    pub has_census: bool,
    pub needs: Vec<Dependency>,
    pub has_moves: bool,
    pub catalog: Vec<Arc<Item>>,
    /// About the room that it takes, as a frame and as items.
    pub bytes: u64,
    /// The part that stays in memory.
    pub memory: usize,
}

impl Piece {
    pub fn is_shown(&self) -> bool {
        matches!(self.fate.get(), Some(Fate::Shown))
    }

    /// How far to trust a frame that has not been checked yet.
    fn trust<'a>(&self, authority: &'a dyn Authority) -> Trust<'a> {
        if !self.manifest.is_relayed && is_depot(authority, &self.peer) {
            Trust::Depot
        } else {
            Trust::None(authority, self.peer)
        }
    }

    /// The heads that must be covered for this piece to be shown, those that a broken transfer lacks coming first.
    pub fn basis(&self) -> impl Iterator<Item = Dependency> {
        self.manifest
            .spans
            .iter()
            .rev()
            .map(Span::need)
            .chain(self.conditions.iter().copied())
    }

    /// Checks a frame and stages it. `None` if the contents have been taken, after which no frame may be added. After
    /// an error they are gone, since they may hold part of the frame.
    pub fn add(
        &self,
        store: &Store,
        authority: &dyn Authority,
        frame: Frame,
        bytes: &[u8],
    ) -> Result<Option<Addition>> {
        let trust = self.trust(authority);
        let mut contents = self.contents.lock();
        let added = contents
            .as_mut()
            .map(|contents| contents.receive(store, &self.manifest, frame, trust, bytes))
            .transpose();
        if let Some(file) = contents
            .take_if(|_| added.is_err())
            .and_then(|contents| contents.file)
        {
            file.remove();
        }
        added
    }
}

#[derive(Clone, Copy)]
enum Trust<'a> {
    /// With the sender, and who is to say what it may bring.
    None(&'a dyn Authority, NodeId),
    /// The frame is from a depot's own store, so its moves have been checked there.
    Depot,
    /// The frame is from a staging file, and so has been checked before.
    Staged,
}

impl Contents {
    pub fn new(store: &Store, file: Option<StagingFile>) -> Self {
        Self {
            items: Some(store.batch()),
            file,
            ..Self::default()
        }
    }

    fn receive(
        &mut self,
        store: &Store,
        manifest: &Manifest,
        frame: Frame,
        trust: Trust<'_>,
        bytes: &[u8],
    ) -> Result<Addition> {
        self.file
            .iter_mut()
            .try_for_each(|file| file.append(bytes))?;
        let mut addition = self.add(store, manifest, frame, trust)?;
        addition.bytes += bytes.len() as u64;
        if let Some(file) = &mut self.file {
            file.approve(bytes, addition.has_moves || !addition.catalog.is_empty())?;
            if addition.is_last {
                file.close();
            }
        }
        Ok(addition)
    }

    /// Takes in a frame from a staging file at the start, leaving its rows there unless they have signers.
    pub fn recover(
        &mut self,
        store: &Store,
        authority: &dyn Authority,
        piece: &Piece,
        mut frame: Frame,
        finding: Finding,
    ) -> Result<Addition> {
        if finding == Finding::Plain {
            frame.chunk = &[];
        }
        self.add(
            store,
            &piece.manifest,
            frame,
            if finding == Finding::Unchecked {
                piece.trust(authority)
            } else {
                Trust::Staged
            },
        )
    }

    /// Frees the memory and scratch space of the items, if the file has them too.
    pub fn shelve(&mut self) {
        if let Some(file) = &mut self.file {
            file.close();
            self.items = None;
        }
    }

    /// The items, from the file if need be.
    pub fn take_items(&mut self, store: &Store, manifest: &Manifest) -> Result<Batch> {
        if let Some(items) = self.items.take() {
            return Ok(items);
        }
        let mut again = Self::new(store, None);
        let records = self
            .file
            .as_ref()
            .and_then(StagingFile::read)
            .into_iter()
            .flat_map(|(_, _, records)| records);
        for record in records {
            if again.cursor < self.cursor {
                again.add(
                    store,
                    manifest,
                    Frame::decode(&record.frame)?,
                    Trust::Staged,
                )?;
            }
        }
        let items = again.items.filter(|_| again.cursor == self.cursor);
        Ok(items
            .ok_or_else(|| siding_store::Error::Damaged("a staging file is cut short".into()))?)
    }

    fn add(
        &mut self,
        store: &Store,
        manifest: &Manifest,
        frame: Frame,
        trust: Trust<'_>,
    ) -> Result<Addition> {
        let (start, end) = (self.cursor, frame.reach.unwrap_or(manifest.end()));
        if end < start
            || !manifest.is_valid(end)
            || manifest.begun_between(start, end).count() != frame.heads.len()
        {
            return Err(Error::Malformed("it does not fit its batch"));
        }
        let positions = manifest
            .between(start, end)
            .fold(0, |sum: u64, (_, part)| sum.saturating_add(part.len()));
        let mut addition = Addition {
            cursor: end,
            is_last: frame.reach.is_none(),
            positions,
            ..Addition::default()
        };
        for census in frame.censuses {
            let is_next = self
                .censuses
                .last()
                .is_none_or(|last| last.scope() < census.scope());
            if !is_next
                || manifest
                    .spans
                    .binary_search_by_key(&census.scope(), |span| span.lane.0)
                    .is_err()
            {
                return Err(Error::Malformed(
                    "it has a census that is no part of its batch",
                ));
            }
            (addition.has_census, addition.memory) = (true, addition.memory + census.bytes());
            self.censuses.push(census);
        }
        for (span, head) in manifest.begun_between(start, end).zip(frame.heads) {
            let head = Head {
                position: span.to,
                ..head
            };
            if !matches!(trust, Trust::Staged) {
                check_head(store, span, &head)?;
            }
            addition.needs.extend(&head.needs);
            addition.memory +=
                KEPT_BYTES + size_of_val(&head.undecided[..]) + 2 * size_of_val(&head.needs[..]);
            self.heads.insert(span.lane, head);
        }
        if !frame.chunk.is_empty() {
            let mut bounds = Bounds {
                store,
                manifest,
                start,
                end,
                current: None,
            };
            chunk::decode(frame.chunk, |item| {
                bounds.check(&item)?;
                self.add_item(store, item, trust, &mut addition)
            })?;
        }
        self.cursor = end;
        Ok(addition)
    }

    fn add_item(
        &mut self,
        store: &Store,
        item: Item,
        trust: Trust<'_>,
        addition: &mut Addition,
    ) -> Result<()> {
        let ceiling = ceiling_for(matches!(trust, Trust::Depot));
        if !matches!(trust, Trust::Staged) && !store.is_under(ceiling, item.key, &item.cells)? {
            return Err(Error::Forbidden(IMPOSSIBLE_TIME.into()));
        }
        let bytes = 32
            + item
                .cells
                .iter()
                .map(|cell| 4 + cell.value.len())
                .sum::<usize>();
        addition.items += 1;
        addition.bytes += bytes as u64;
        if item.key.table.is_catalog() {
            let is_sealed =
                |cell: &siding_store::Cell| cell.verified_signer(store.fleet(), item.key).is_some();
            if !matches!(trust, Trust::Staged) && !item.cells.iter().all(is_sealed) {
                return Err(Error::Forbidden(
                    "a change to the schema or the membership has no good signature".into(),
                ));
            }
            addition.memory += bytes + KEPT_BYTES * item.cells.len();
            addition.catalog.push(Arc::new(item.clone()));
            self.catalog.extend(addition.catalog.last().cloned());
        }
        if let Trust::None(authority, sender) = trust {
            moves::check_signatures(store, authority, &sender, &item)?;
        }
        if !matches!(trust, Trust::Depot) {
            let memory_before = self.signers.memory();
            addition.has_moves |= self.signers.add(&item);
            addition.memory += self.signers.memory() - memory_before;
        }
        self.items
            .as_mut()
            .map_or(Ok(()), |items| Ok(items.add(item)?))
    }
}

fn check_head(
    store: &Store,
    Span {
        lane: (scope, writer),
        ..
    }: Span,
    head: &Head,
) -> Result<()> {
    if !head.is_authentic(store.fleet(), scope, writer) {
        return Err(Error::Forbidden(
            "a head is not signed by its writer".into(),
        ));
    }
    Ok(())
}

/// The places that one frame may bring items for.
struct Bounds<'a> {
    store: &'a Store,
    manifest: &'a Manifest,
    start: Cursor,
    end: Cursor,
    current: Option<Span>,
}

impl Bounds<'_> {
    fn check(&mut self, item: &Item) -> Result<()> {
        const STRAY: Error = Error::Malformed("it has a row that is no part of its batch");
        let lane = (item.scope, item.place.writer);
        let span = match self.current.filter(|span| span.lane == lane) {
            Some(span) => span,
            // What is behind a head can be merged at any time: it is either here already, or overwritten, or was lost.
            None if self
                .manifest
                .mends
                .as_ref()
                .is_some_and(|scopes| scopes.contains(lane.0)) =>
            {
                Span {
                    lane,
                    from: 0,
                    to: position(&self.store.snapshot(), lane)?,
                }
            }
            None => {
                let part = |cursor| {
                    self.manifest
                        .find(lane)
                        .map(|index| self.manifest.part_before(index, cursor))
                };
                Span {
                    from: part(self.start).ok_or(STRAY)?.to,
                    ..part(self.end).ok_or(STRAY)?
                }
            }
        };
        self.current = Some(span);
        if span.from < item.place.position && item.place.position <= span.to {
            Ok(())
        } else {
            Err(STRAY)
        }
    }
}
