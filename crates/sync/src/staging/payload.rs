//! The rows of a transfer. This is where a peer's frames are checked against their manifest.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use siding_crdt::Feature;
use siding_store::{
    Batch, Dependency, Dot, Head, Item, Link, LiveSet, NodeId, RowKey, ScopeId, ScopeSet, Store,
    VersionVector,
};

use crate::authority::{Authority, IMPOSSIBLE_TIME, ceiling_for, may_write_everywhere};
use crate::blobs::StagedWrite;
use crate::error::{Error, Result};
use crate::proto::frame::Frame;
use crate::proto::manifest::{Cursor, Manifest, Span};
use crate::reconcile::sets::position;
use crate::staging::files::{Finding, FramePart, StagingFile, UnflushedFile, assert_unlocked};
use crate::staging::head_allowance::weight;
use crate::staging::late_edits::Tablet;
use crate::staging::moves;
use crate::staging::transfer::{Addition, TransferHandle};

/// About what a head, or a cell of the catalog, takes in memory while it waits.
const KEPT_BYTES: usize = 256;

/// The most conditions and undecided transactions of a head, with which it still fits in a frame beside the
/// largest chunk. An honest one has a few hundred needs, and one transaction for each session.
const HEAD_CONDITION_BYTES_MAX: usize = size_of::<Dependency>() << 19;
const HEAD_UNDECIDED_MAX: usize = 1 << 16;

/// How much of a frame has to be checked.
#[derive(Clone, Copy)]
enum Trust {
    /// All of it.
    None,
    /// The frame is from a depot's own store, so its moves have been checked there.
    Depot,
    /// The frame is from a staging file, and so has been checked before.
    Staged,
}

/// What the frames of one transfer are checked against.
#[derive(Clone)]
pub(crate) struct Checker<'a> {
    store: &'a Store,
    manifest: &'a Manifest,
    /// With who is to say what it may bring. `None` if the frames are only read again for their rows.
    sender: Option<(&'a dyn Authority, NodeId)>,
    trust: Trust,
    /// The sender, unless it holds everything.
    tablet: Option<Arc<Tablet>>,
}

impl<'a> Checker<'a> {
    pub(crate) fn new(
        store: &'a Store,
        authority: &'a dyn Authority,
        transfer: &'a TransferHandle,
    ) -> Self {
        let trust =
            if !transfer.manifest.is_relayed && may_write_everywhere(authority, &transfer.peer) {
                Trust::Depot
            } else {
                Trust::None
            };
        let scopes = authority
            .rights(&transfer.peer)
            .map_or(ScopeSet::only([]), |it| it.write);
        let node = transfer.peer;
        Self {
            store,
            manifest: &transfer.manifest,
            sender: Some((authority, node)),
            trust,
            tablet: (scopes != ScopeSet::Everything).then(|| Arc::new(Tablet { node, scopes })),
        }
    }

    fn is_checked_already(&self) -> bool {
        matches!(self.trust, Trust::Staged)
    }

    /// Those of the [copies](Head::earlier_copies) of an earlier release's head that this node must wait for. It makes them itself if
    /// it holds all that they were copied from, and a sender that holds their scope has seen to them.
    fn earlier_copies(&self, head: &Head) -> Vec<Dependency> {
        if head.needs.is_empty() && head.redoable.is_empty() {
            return Vec::new();
        }
        let mut copies = head.earlier_copies();
        if let Some((authority, sender)) = self.sender.filter(|_| !copies.is_empty()) {
            let (shown, theirs) = (
                self.store.snapshot().shown_scopes(),
                authority.rights(&sender),
            );
            let can_copy = head.dependencies().all(|it| shown.contains(it.scope));
            let is_seen_to = |scope| theirs.as_ref().is_some_and(|it| it.read.contains(scope));
            copies.retain(|copy| !can_copy && !is_seen_to(copy.scope));
        }
        copies
    }

    /// Has `addition` wait for the ordinary large values of `item`. False if the item must be left out instead: it has come
    /// from elsewhere, and they may have been overwritten and freed since. To merge it without them would let a tablet
    /// refer to bytes that it never had.
    fn note_blobs(&self, item: &Item, addition: &mut Addition) -> Result<bool> {
        for cell in &item.cells {
            if let Some((id, false)) = cell.blob(item.key) {
                // All of a repair is behind the heads.
                let write = (!self.manifest.is_repair()).then(|| StagedWrite::of(cell));
                let awaited = addition.blobs.get_or_insert_default();
                if let Some(write) = write
                    && write.is_behind_head(&self.store.snapshot())?
                {
                    return Ok(false);
                }
                awaited.push((id, write));
            }
        }
        Ok(true)
    }

    /// Fails if `item` has a move that the sender itself has signed too late. Another node's only
    /// keeps the transfer from being applied, since an honest tablet cannot leave it out.
    fn note_late_move(&self, item: &Item, addition: &mut Addition) -> Result<()> {
        let Some((authority, sender)) = self.sender else {
            return Ok(());
        };
        let snapshot = || self.store.snapshot();
        let Some((signer, why)) = moves::find_late_mover(snapshot, authority, &sender, item)?
        else {
            return Ok(());
        };
        if signer == sender && !self.is_checked_already() {
            return Err(Error::Forbidden(why));
        }
        let mut links = item.clone();
        links.cells.retain(|cell| Link::of(cell).is_some());
        for cell in &links.cells {
            addition.memory += KEPT_BYTES + cell.value.len();
        }
        addition.requirements.late_moves.push(Arc::new(links));
        Ok(())
    }
}

/// What a transfer gives to the store when it is applied.
pub(crate) struct StagedRows {
    pub items: Batch,
    pub heads: VersionVector,
    pub live_sets: Vec<LiveSet>,
}

/// What has arrived of a transfer. It is in the inbox, unless somebody is doing I/O with it.
#[derive(Default)]
pub(crate) struct Payload {
    cursor: Cursor,
    heads: VersionVector,
    live_sets: Vec<LiveSet>,
    /// The start of a live set whose rest is yet to come. It counts for nothing until then.
    unfinished_live_set: Vec<u8>,
    /// `None` while the items are only in the file.
    items: Option<Batch>,
    /// For a repair, whose items come in any order: the row at each place that it has brought.
    repaired: HashMap<(ScopeId, Dot), RowKey>,
    file: Option<StagingFile>,
    is_taken: bool,
}

impl Payload {
    pub(crate) fn new(store: &Store) -> Self {
        Self {
            items: Some(store.batch()),
            ..Self::default()
        }
    }

    /// The same for a depot's batch, which may be [given a head start](Store::trusted_batch).
    pub(crate) fn from_depot(store: &Store) -> Self {
        Self {
            items: Some(store.trusted_batch()),
            ..Self::default()
        }
    }

    pub(crate) fn has_file(&self) -> bool {
        self.file.is_some()
    }

    /// `file` must have every frame with rows that this has had.
    pub(crate) fn set_file(&mut self, file: StagingFile) {
        assert!(self.file.is_none());
        self.file = Some(file);
    }

    /// Checks a frame, whose encoding is `bytes`, and stages it. After an error the payload may
    /// hold part of the frame, and must be thrown away.
    pub(crate) fn receive(
        &mut self,
        checker: &Checker,
        frame: Frame,
        bytes: &[u8],
    ) -> Result<Addition> {
        assert_unlocked();
        // The file's header has the manifest, as it is after trimming.
        let is_written = !frame.is_heading();
        if let Some(file) = self.file.as_mut().filter(|_| is_written) {
            file.append(bytes)?;
        }
        let mut addition = self.add(checker, frame)?;
        addition.bytes += bytes.len() as u64;
        if let Some(file) = self.file.as_mut().filter(|_| is_written) {
            let added = &addition.requirements;
            let has_signers = !added.signers.is_empty()
                || !added.catalog.is_empty()
                || !added.warnings.is_empty()
                || !added.late_edits.is_empty();
            let finding = if !has_signers && addition.blobs.is_none() {
                Finding::Plain
            } else {
                Finding::HasRequirements
            };
            file.approve(bytes, finding)?;
            addition.file_length = file.length();
        }
        Ok(addition)
    }

    /// Keeps a part of the next frame, if there is a file to keep it in.
    pub(crate) fn receive_partial(&mut self, part: &FramePart) -> Result<()> {
        if let Some(file) = &mut self.file {
            file.append_partial(part)?;
        }
        Ok(())
    }

    /// Its file, if it is time to flush that.
    pub(crate) fn take_due_flush(&mut self, now: Instant) -> Option<UnflushedFile> {
        self.file.as_mut()?.take_due_flush(now)
    }

    /// How much of the next frame is kept.
    pub(crate) fn partial_bytes(&self) -> usize {
        self.file.as_ref().map_or(0, StagingFile::partial_bytes)
    }

    pub(crate) fn read_partial(&self) -> Result<Vec<u8>> {
        match &self.file {
            Some(file) => file.read_partial(),
            None => Ok(Vec::new()),
        }
    }

    /// Takes in a frame from a staging file at the start. Its rows are left there, and are read
    /// only if they have requirements or were never checked.
    pub(crate) fn recover(
        &mut self,
        checker: &Checker,
        mut frame: Frame,
        finding: Finding,
    ) -> Result<Addition> {
        assert!(self.items.is_none());
        let mut checker = checker.clone();
        if finding != Finding::Unchecked {
            checker.trust = Trust::Staged;
        }
        if finding == Finding::Plain {
            frame.chunk = &[];
        }
        self.add(&checker, frame)
    }

    /// Frees the memory of its items, which have all come and must wait their turn.
    pub(crate) fn set_aside(&mut self) -> Result<()> {
        assert_unlocked();
        Ok(self.items.as_mut().map_or(Ok(()), Batch::set_aside)?)
    }

    /// Gives up the items, with their memory and scratch space, if the file has them too.
    pub(crate) fn shelve(&mut self) -> Option<Batch> {
        self.items.take_if(|_| self.file.is_some())
    }

    /// False once its rows have been taken.
    pub(crate) fn is_intact(&self) -> bool {
        !self.is_taken
    }

    /// All that has arrived, from the file if need be. With `stays_intact`, a payload that has a file can be taken again.
    pub(crate) fn take_rows(
        &mut self,
        store: &Store,
        manifest: &Manifest,
        stays_intact: bool,
    ) -> Result<StagedRows> {
        assert_unlocked();
        assert!(self.is_intact());
        self.is_taken = !(stays_intact && self.has_file());
        let items = match self.items.take() {
            Some(items) => items,
            None => self.read_items(store, manifest)?,
        };
        let (heads, live_sets) = if self.is_taken {
            (
                std::mem::take(&mut self.heads),
                std::mem::take(&mut self.live_sets),
            )
        } else {
            (self.heads.clone(), self.live_sets.clone())
        };
        Ok(StagedRows {
            items,
            heads,
            live_sets,
        })
    }

    fn read_items(&self, store: &Store, manifest: &Manifest) -> Result<Batch> {
        let cut_short = || siding_store::Error::Damaged("a staging file is cut short".into());
        let checker = Checker {
            store,
            manifest,
            sender: None,
            trust: Trust::Staged,
            tablet: None,
        };
        let file = self.file.as_ref().expect("its items were shelved there");
        let (_, mut records) = file.read().ok_or_else(cut_short)?;
        let mut again = Self::new(store);
        while again.cursor < self.cursor {
            let record = records.next_record().ok_or_else(cut_short)?;
            again.add(&checker, Frame::decode(&record.frame)?)?;
        }
        if again.cursor != self.cursor {
            return Err(cut_short().into());
        }
        Ok(again.items.expect("a new payload has items"))
    }

    /// Frees all that it holds, its file included.
    pub(crate) fn delete(self) {
        if let Some(file) = self.file {
            file.remove();
        }
    }

    fn add(&mut self, checker: &Checker, frame: Frame) -> Result<Addition> {
        let manifest = checker.manifest;
        let start = self.cursor;
        let end = frame.reach.unwrap_or(manifest.end());
        if end < start
            || !manifest.is_valid(end)
            || manifest.begun_between(start, end).count() != frame.heads.len()
        {
            return Err(Error::Malformed("it does not fit its batch"));
        }
        let mut addition = Addition {
            cursor: end,
            is_last: frame.reach.is_none(),
            ..Addition::default()
        };
        for (_, part) in manifest.between(start, end) {
            addition.positions = addition.positions.saturating_add(part.len());
        }
        for piece in frame.live_sets {
            self.unfinished_live_set.extend_from_slice(piece.bytes);
            if piece.has_more {
                addition.memory += piece.bytes.len();
            } else {
                let live_set = LiveSet::decode(&std::mem::take(&mut self.unfinished_live_set))
                    .ok_or(Error::Malformed("its live set is unreadable"))?;
                self.add_live_set(checker, live_set, &mut addition)?;
            }
        }
        if !self.unfinished_live_set.is_empty() && (end > start || addition.is_last) {
            return Err(Error::Malformed("its live set is cut short"));
        }
        for (span, head) in manifest.begun_between(start, end).zip(frame.heads) {
            self.add_head(checker, span, head, &mut addition)?;
        }
        if !frame.chunk.is_empty() {
            let mut bounds = Bounds {
                store: checker.store,
                manifest,
                start,
                end,
                current: None,
                last: None,
            };
            frame.encoding.decode(frame.chunk, |item| {
                bounds.check(&item)?;
                self.add_item(checker, item, &mut addition)
            })?;
        }
        self.cursor = end;
        Ok(addition)
    }

    fn add_live_set(
        &mut self,
        checker: &Checker,
        live_set: LiveSet,
        addition: &mut Addition,
    ) -> Result<()> {
        let scope = live_set.scope();
        let is_next = self
            .live_sets
            .last()
            .is_none_or(|last| last.scope() < scope);
        let span = checker
            .manifest
            .spans
            .binary_search_by_key(&scope, |it| it.lane.0);
        if !is_next || span.is_err() {
            return Err(Error::Malformed(
                "it has a live set that is no part of its batch",
            ));
        }
        // The sender will be told of those rows, so it must be one that may still read them.
        let rights = checker
            .sender
            .and_then(|(authority, sender)| authority.rights(&sender));
        if checker.tablet.is_some() && rights.is_some_and(|it| it.read.contains(scope)) {
            addition
                .requirements
                .collected
                .add(&checker.store.snapshot(), &live_set)?;
        }
        addition.has_live_set = true;
        addition.memory += live_set.bytes();
        self.live_sets.push(live_set);
        Ok(())
    }

    fn add_head(
        &mut self,
        checker: &Checker,
        span: Span,
        mut head: Head,
        addition: &mut Addition,
    ) -> Result<()> {
        let (scope, writer) = span.lane;
        head.position = span.to;
        if head.condition_bytes() > HEAD_CONDITION_BYTES_MAX
            || head.undecided.len() > HEAD_UNDECIDED_MAX
        {
            return Err(Error::Malformed("it has a head that is too large"));
        }
        if !checker.is_checked_already() && !head.is_authentic(checker.store.fleet(), scope, writer)
        {
            return Err(Error::Forbidden(
                "a head is not signed by its writer".into(),
            ));
        }
        if checker.tablet.is_some() {
            let stored = checker.store.snapshot().head(scope, writer)?;
            if stored.as_ref().is_none_or(|it| it.position < head.position) {
                let growth = weight(&head) - stored.as_ref().map_or(0, weight);
                if growth != 0 {
                    *addition
                        .requirements
                        .head_growth
                        .entry(head.origin.node)
                        .or_default() += growth;
                }
            }
        }
        let required = &mut addition.requirements;
        required.dependencies.extend(head.dependencies());
        required.dependencies.extend(checker.earlier_copies(&head));
        if head.reaches_other_scopes() {
            required
                .across_scopes
                .push(Arc::new((span.lane, head.clone())));
            addition.memory += KEPT_BYTES + head.condition_bytes();
        }
        required.writers.insert((head.origin.node, scope));
        required.authors.insert(span.lane.1, head.origin.node);
        addition.memory += KEPT_BYTES + head.list_bytes();
        self.heads.insert(span.lane, head);
        Ok(())
    }

    fn add_item(&mut self, checker: &Checker, item: Item, addition: &mut Addition) -> Result<()> {
        let Checker { store, trust, .. } = *checker;
        let ceiling = ceiling_for(matches!(trust, Trust::Depot));
        if !checker.is_checked_already() && !store.is_under(ceiling, item.key, &item.cells)? {
            return Err(Error::Forbidden(IMPOSSIBLE_TIME.into()));
        }
        if !siding_store::fit_in_one_item(&item.cells) {
            return Err(Error::Malformed("it has a row that is too large"));
        }
        if checker.manifest.is_repair() {
            let other = self.repaired.insert((item.scope, item.place), item.key);
            if other.is_some_and(|other| other != item.key) {
                return Err(Error::Malformed("it has two rows at one place"));
            }
            addition.memory += 2 * size_of::<(ScopeId, Dot, RowKey)>();
        }
        let cell_bytes: usize = item.cells.iter().map(|cell| 4 + cell.value.len()).sum();
        let bytes = 32 + cell_bytes;
        addition.items += 1;
        addition.bytes += bytes as u64;
        let is_needed = checker.note_blobs(&item, addition)?;
        addition.requirements.may_withdraw |= crate::blobs::may_withdraw(&item);
        if item.key.table.is_catalog() {
            let is_signed =
                |cell: &siding_store::Cell| cell.verified_signer(store.fleet(), item.key).is_some();
            if !checker.is_checked_already() && !item.cells.iter().all(is_signed) {
                return Err(Error::Forbidden(
                    "a change to the schema or the membership has no good signature".into(),
                ));
            }
            if let Some((authority, _)) = checker.sender
                && let Some(feature) = Feature::stated_in(item.key, &item.cells)
                && feature.level > authority.level(&store.node())
            {
                return Err(Error::TooOld(feature));
            }
            addition.memory += bytes + KEPT_BYTES * item.cells.len();
            addition.requirements.catalog.push(Arc::new(item.clone()));
        }
        if siding_store::LossWarning::is_row(item.key, item.scope) {
            addition.memory += bytes + KEPT_BYTES * item.cells.len();
            addition.requirements.warnings.push(Arc::new(item.clone()));
        }
        if matches!(trust, Trust::None) {
            moves::check_signatures(store, &item)?;
        }
        if !matches!(trust, Trust::Depot) {
            addition.requirements.signers.add(&item);
            checker.note_late_move(&item, addition)?;
        }
        let head = self.heads.get(&(item.scope, item.place.writer));
        let author = head.map(|head| head.origin.node);
        let late_edits = &mut addition.requirements.late_edits;
        late_edits.add(store, checker.tablet.as_deref(), author, &item)?;
        if is_needed && let Some(items) = &mut self.items {
            items.add(item)?;
        }
        Ok(())
    }
}

/// The dots that one frame may bring items for.
struct Bounds<'a> {
    store: &'a Store,
    manifest: &'a Manifest,
    start: Cursor,
    end: Cursor,
    current: Option<Span>,
    /// The place of the frame's latest item.
    last: Option<(ScopeId, Dot)>,
}

impl Bounds<'_> {
    fn check(&mut self, item: &Item) -> Result<()> {
        const STRAY: Error = Error::Malformed("it has a row that is no part of its batch");
        let place = Some((item.scope, item.place));
        if std::mem::replace(&mut self.last, place) >= place && !self.manifest.is_repair() {
            return Err(Error::Malformed("its rows are out of order"));
        }
        let lane = (item.scope, item.place.writer);
        let span = match self.current.filter(|span| span.lane == lane) {
            Some(span) => span,
            // What is behind a head can be merged at any time: it is either here already, or
            // overwritten, or was lost.
            None if self
                .manifest
                .repairs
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
