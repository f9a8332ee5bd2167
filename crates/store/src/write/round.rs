//! Applying changes to a few rows in memory, with the children that must follow them.
//!
//! A group commit is one round. A large publish uses rounds too, on top of what it has [`Staged`]: to merge again the
//! rows that were written while it worked, and to move children.
//!
//! One move can take a million children along, so they are looked into in *waves* of neighbours, which are read together.

use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::provenance::Mover;
use siding_crdt::{Document, Dot, NodeKey, RowId, RowKey, ScopeId, ScopeSet, TableId, WriterId};
use siding_disk::{Error, Result};

use crate::gc::forget::without_hidden;
use crate::gc::sieve::Sieve;
use crate::input::changes::value_bytes;
use crate::item_room::{displace, displace_overfull};
use crate::keys::{self, Sink};
use crate::moves::follow::Follow;
use crate::moves::forwarding::{
    drag, followed_parent, has_lost_track_of, has_wandered, scope_under, sources_of_delete,
};
use crate::read::children::stored_children;
use crate::read::snapshot::Snapshot;
use crate::write::cost::cost_of;
use crate::write::placer::{Placer, needs_place};
use crate::write::rewrite::Rewriter;
use crate::write::settle::Settler;
use crate::write::staged::{Prepared, Staged};

/// A wave starts small and doubles while its rows turn out to be.
const WAVE_ROWS: std::ops::RangeInclusive<usize> = 4..=1024;
const WAVE_BYTES: usize = 2 << 20;
const PARENTS_AT_ONCE: usize = 4096;

/// Chooses how many rows are read together.
#[derive(Default)]
pub(crate) struct Waves {
    table: Option<TableId>,
    len: usize,
}

impl Waves {
    /// How many rows the next wave may have, all of them of `table`.
    pub(crate) fn next_len(&mut self, table: TableId) -> usize {
        if self.table.replace(table) != Some(table) {
            self.len = *WAVE_ROWS.start();
        }
        self.len
    }

    /// Takes in how many bytes the last wave came to.
    pub(crate) fn note_read(&mut self, bytes: usize) {
        let len = if bytes < WAVE_BYTES {
            2 * self.len
        } else {
            self.len / 2
        };
        self.len = len.clamp(*WAVE_ROWS.start(), *WAVE_ROWS.end());
    }
}

struct Row {
    stored: Document,
    prepared: Option<Prepared>,
    new: Document,
}

pub(crate) struct Round<'a> {
    now: &'a Snapshot,
    staged: Option<&'a Staged>,
    /// Signs the moves of children.
    key: &'a NodeKey,
    rows: BTreeMap<RowKey, Row>,
    /// Of `rows`, as in `cost.rs`. It is also about what they take in memory.
    cost: usize,
    /// How many more stored children it may list. If it finds more, it stops following and must be thrown away.
    pub(super) children_left: usize,
    /// The other rows that the current wave has read.
    wave: BTreeMap<RowKey, Row>,
    /// The children among `rows` that no stored list has yet.
    new_children: BTreeMap<RowKey, Vec<RowKey>>,
    /// The places that rows have [given up](Self::give_way), each with the row that keeps it.
    vacated: Vec<((ScopeId, Dot), RowKey)>,
    /// The places that the round has given to rows which it then changed again.
    interim_places: Vec<(RowKey, (ScopeId, Dot))>,
    has_wanderers: bool,
    pub(crate) to_follow: Follow,
}

impl<'a> Round<'a> {
    pub(crate) fn new(now: &'a Snapshot, staged: Option<&'a Staged>, key: &'a NodeKey) -> Self {
        let has_wanderers = now.facts().has_wanderers || staged.is_some_and(Staged::has_wanderers);
        let (rows, wave, new_children, to_follow) = Default::default();
        Self {
            now,
            staged,
            key,
            rows,
            cost: 0,
            children_left: usize::MAX,
            wave,
            new_children,
            vacated: Vec::new(),
            interim_places: Vec::new(),
            has_wanderers,
            to_follow,
        }
    }

    /// Merges what `sieve` lets through of a change.
    pub(crate) fn admit(
        &mut self,
        key: RowKey,
        mut change: Document,
        sieve: &mut Sieve<'_>,
        placer: &mut Placer,
    ) -> Result<()> {
        let (hidden, is_write) = (self.hidden(), needs_place(&change));
        let stored = &mut self.load(key)?.new;
        sieve.sift(key, (stored, &mut change), hidden)?;
        let was_in = stored.scope();
        let has_taken_position = self.merge(key, change, was_in, placer)?;
        if is_write && !has_taken_position {
            placer.note_lost_write();
        }
        Ok(())
    }

    /// Merges `change` into the row `key`, which this node has so far known to be in the scope `was_in`.
    /// Says whether the row has taken a position.
    fn merge(
        &mut self,
        key: RowKey,
        change: Document,
        was_in: Option<ScopeId>,
        placer: &mut Placer,
    ) -> Result<bool> {
        let (now, hidden) = (self.now, self.hidden());
        let holdings = &*without_hidden(self.holdings(), hidden);
        self.note_interim_places(key, placer.writer())?;
        let document = &mut self.load(key)?.new;
        let location = document
            .location_cell()
            .map(|cell| (cell.version, cell.value.clone()));
        let withdrawn = document.values_withdrawn_by(&change);
        let mut sources = sources_of_delete(document, &change);
        document.join(change);
        document.review_fragments(key);
        document.hide(hidden);
        let settler = Settler {
            now,
            shown: holdings,
            live_sets: &[],
            to_redo: placer.scopes_to_redo(),
            writers: &placer.new_writers,
        };
        sources.extend(settler.settle(key, document, withdrawn)?);
        let takes_position = needs_place(document);
        placer.place(key, document, &sources, was_in)?;
        if location
            != document
                .location_cell()
                .map(|cell| (cell.version, cell.value.clone()))
        {
            self.look_into(key);
        }
        Ok(takes_position)
    }

    /// To be called before the row `key` is changed. `writer` is the one whose places the round gives out.
    fn note_interim_places(&mut self, key: RowKey, writer: WriterId) -> Result<()> {
        let row = self.load(key)?;
        let stored = row.stored.places();
        for place @ (_, dot) in row.new.places() {
            if dot.writer == writer && !stored.contains(&place) {
                self.interim_places.push((key, place));
            }
        }
        Ok(())
    }

    /// Takes in that the rows of `wave` were written after the publish read them. Each may also have become the child of
    /// a row that the publish moves, or the parent of one that it brings. Says how many bytes it read.
    pub(crate) fn catch_up(&mut self, wave: &[RowKey], placer: &mut Placer) -> Result<usize> {
        let bytes = self.read(wave.iter().copied())?;
        self.give_way(wave)?;
        for &key in wave {
            let row = self.load(key)?;
            displace_overfull(key, &mut row.new);
            let was_in = row.stored.scope();
            self.merge(key, Document::default(), was_in, placer)?;
            self.look_into(key);
            // Its children were with it in the last round, and those that were written since look for it themselves.
            if self.to_follow.parents.contains(&key) && self.has_stayed_put(key)? {
                self.to_follow.parents.remove(&key);
            }
        }
        Ok(bytes)
    }

    /// Whether all that decides where the children of the row `key` belong is as the publish last had it.
    fn has_stayed_put(&self, key: RowKey) -> Result<bool> {
        let staged = self.staged.expect("only a publish catches up");
        let Row { prepared, new, .. } = &self.rows[&key];
        let earlier = match prepared {
            Some(prepared) => &prepared.document,
            None => &staged.basis.document(key)?,
        };
        let scopes = |row: &Document| Vec::from_iter(row.fragments().map(|cells| cells[0].scope));
        Ok(earlier.location_cell() == new.location_cell()
            && earlier.is_here() == new.is_here()
            && scopes(earlier) == scopes(new))
    }

    /// Displaces the cells of `wave` that a smaller merge has put where the publish has another row.
    fn give_way(&mut self, wave: &[RowKey]) -> Result<()> {
        let Some(staged) = self.staged else {
            return Ok(());
        };
        let mut doubtful = BTreeMap::new();
        for &key in wave {
            let row = self.rows.get(&key).unwrap_or_else(|| &self.wave[&key]);
            let prepared = row.prepared.as_ref().map(|it| it.document.places());
            for place in row.stored.places() {
                let is_agreed = prepared.as_ref().is_some_and(|it| it.contains(&place));
                if !is_agreed && staged.plan.extent.contains(place) {
                    doubtful.insert(place, key);
                }
            }
        }
        let owners = staged.rows_at(&Vec::from_iter(doubtful.keys().copied()))?;
        for ((place, key), owner) in doubtful.into_iter().zip(owners) {
            if let Some(owner) = owner.filter(|owner| *owner != key) {
                displace(key, &mut self.load(key)?.new, place);
                self.vacated.push((place, owner));
            }
        }
        Ok(())
    }

    /// Moves children to their parents' scopes, until none is left or the round has cost more than `cost_max`.
    pub(crate) fn follow(&mut self, placer: &mut Placer, cost_max: usize) -> Result<()> {
        if !self.has_wanderers {
            self.to_follow = Follow::default();
        }
        let mut waves = Waves::default();
        while self.cost <= cost_max && !self.to_follow.is_empty() {
            while !self.to_follow.parents.is_empty() {
                if !self.list_children()? {
                    return Ok(());
                }
            }
            let Some(table) = self.to_follow.children.first().map(|first| first.table) else {
                break;
            };
            let wave = self
                .to_follow
                .children
                .extract_if(..=RowKey::new(table, RowId(u128::MAX)), |_| true)
                .take(waves.next_len(table));
            let wave = Vec::from_iter(wave);
            waves.note_read(self.drag_wave(&wave, placer)?);
        }
        Ok(())
    }

    /// Moves those of `children` that are not with their parents, and says how many bytes it read.
    fn drag_wave(&mut self, children: &[RowKey], placer: &mut Placer) -> Result<usize> {
        let mut bytes = self.read(children.iter().copied())?;
        bytes += self.read(Vec::from_iter(
            children.iter().filter_map(|key| parent_of(self.peek(*key))),
        ))?;
        let mover = Mover {
            key: self.key,
            fleet: self.now.fleet(),
            holdings: self.holdings(),
        };
        let (schema, hidden) = match self.staged {
            Some(staged) => (&staged.plan.schema, &staged.plan.hidden),
            None => (self.now.schema(), self.now.hidden_scopes()),
        };
        for &key in children {
            let child = self.peek(key);
            if let Some(parent) = followed_parent(child)
                && has_lost_track_of(self.now, (parent, self.peek(parent)), child)?
            {
                continue;
            }
            let dragged = followed_parent(child).and_then(|parent| {
                let parent = self.peek(parent);
                let to = scope_under(child, parent, schema.has_own_periods(key.table))?;
                // A tablet may have given up that period of the other region. A depot then sees to the child.
                let is_shown = mover.holdings.contains(to) && !hidden.contains(&to);
                (is_shown || parent.scope() == Some(to))
                    .then(|| drag(key, child, (parent, to), mover))?
            });
            if let Some(change) = dragged {
                let child = &mut self.load(key)?.new;
                child.discard_premature_cells(&change, |_| Ok::<_, Error>(true))?;
                let was_in = child.scope();
                self.merge(key, change, was_in, placer)?;
                // It is with its parent now, which looks for it again if it moves on.
                self.to_follow.children.remove(&key);
            }
        }
        self.wave.clear();
        Ok(bytes)
    }

    /// Writes out all that the round changed, and lists the rows.
    pub(crate) fn write(self, out: &mut Rewriter<'_, impl Sink>) -> Vec<RowKey> {
        let stored_schema = &**self.now.schema();
        let schema = self
            .staged
            .map_or(stored_schema, |staged| &*staged.plan.schema);
        let outdated = self.staged.and_then(|staged| staged.plan.outdated.as_ref());
        let mut vacated = self.vacated;
        vacated.retain(|(place, owner)| {
            self.rows
                .get(owner)
                .is_none_or(|row| row.new.places().contains(place))
        });
        // These were overwritten before they had an item. The removal shows a salvage that none has been lost.
        for (key, (scope, place)) in self.interim_places {
            if !self.rows[&key].new.places().contains(&(scope, place)) {
                out.sink.delete(&keys::item(scope, place));
            }
        }
        let mut written = Vec::new();
        for (
            key,
            Row {
                stored,
                prepared,
                new,
            },
        ) in self.rows
        {
            let outdated = outdated.filter(|outdated| outdated.tables.contains(&key.table));
            let prepared_schema = outdated.map_or(schema, |outdated| &*outdated.schema);
            match prepared {
                None if new == stored => continue,
                None => out.row(schema, key, &stored, &new),
                Some(Prepared { document, base })
                    if new == document && stored == base && outdated.is_none() =>
                {
                    continue;
                }
                // Earlier files took the row from `base` to `document`, and will land on top of `stored`. So take away
                // the keys of both, write all of the new ones, and count only the way from `stored`.
                Some(Prepared { document, base }) => {
                    // Notes of that would say that the row has lost all of its keys, and make suspects of its children.
                    out.without_notes(|out| {
                        for (gone, schema) in
                            [(&document, prepared_schema), (&stored, stored_schema)]
                        {
                            out.document(key, gone, Document::EMPTY);
                            out.pointers(schema, key, gone, Document::EMPTY);
                        }
                    });
                    // This notes the keys that it really loses.
                    out.derive(|out| schema.derive(key, &stored, &new, out));
                    out.document(key, Document::EMPTY, &new);
                    out.pointers(schema, key, Document::EMPTY, &new);
                    out.sums(key, &document, &base);
                    out.sums(key, &stored, &new);
                    out.keep(key, &stored, &new);
                    if let Some(recorder) = &mut out.recorder {
                        recorder.row_again(schema, (key, &stored, &new), &mut out.sink);
                    }
                }
            }
            written.push(key);
        }
        // The row that has left such a place has just deleted its item.
        for ((scope, place), owner) in vacated {
            out.sink.put(&keys::item(scope, place), &owner.to_bytes());
        }
        written
    }

    /// Each row that the round has changed, as it is stored and as it is now. Nothing is written.
    pub(crate) fn into_changed_rows(self) -> impl Iterator<Item = (RowKey, Document, Document)> {
        assert!(self.staged.is_none(), "staged rows have a third form");
        let changed = self
            .rows
            .into_iter()
            .filter(|(_, row)| row.new != row.stored);
        changed.map(|(key, row)| (key, row.stored, row.new))
    }

    /// Takes in that the row `key` is stored as `stored`, which spares the round a read.
    pub(crate) fn note_stored(&mut self, key: RowKey, stored: &Document) {
        assert!(self.staged.is_none(), "staged rows have a third form");
        if !self.rows.contains_key(&key) {
            let row = Row {
                stored: stored.clone(),
                prepared: None,
                new: stored.clone(),
            };
            self.wave.insert(key, row);
        }
    }

    /// The row `key` with all that the round has merged into it.
    pub(crate) fn document(&mut self, key: RowKey) -> Result<&Document> {
        Ok(&self.load(key)?.new)
    }

    pub(super) fn cost(&self) -> usize {
        self.cost
    }

    pub(super) fn charge(&mut self, cost: usize) {
        self.cost += cost;
    }

    fn hidden(&self) -> &'a BTreeSet<ScopeId> {
        self.staged
            .map_or(self.now.hidden_scopes(), |staged| &staged.plan.hidden)
    }

    fn holdings(&self) -> &'a ScopeSet {
        self.staged
            .map_or(self.now.holdings(), |staged| &staged.plan.holdings)
    }

    fn look_into(&mut self, key: RowKey) {
        let document = &self.rows[&key].new;
        self.has_wanderers |= has_wandered(document);
        self.to_follow
            .add_move(key, document, parent_of(document).is_some());
        if let Some(parent) = parent_of(document) {
            self.new_children.entry(parent).or_default().push(key);
        }
    }

    fn load(&mut self, key: RowKey) -> Result<&mut Row> {
        self.read([key])?;
        if let Some(row) = self.wave.remove(&key) {
            self.cost += cost_of(&row.new);
            self.rows.insert(key, row);
        }
        Ok(self.rows.get_mut(&key).expect("the row has been read"))
    }

    /// A row that has been read.
    fn peek(&self, key: RowKey) -> &Document {
        &self.rows.get(&key).unwrap_or_else(|| &self.wave[&key]).new
    }

    /// Adds to the wave those of `keys` that have not been read, and says how many bytes their values have.
    fn read(&mut self, keys: impl IntoIterator<Item = RowKey>) -> Result<usize> {
        let is_unread = |key: &RowKey| !self.rows.contains_key(key) && !self.wave.contains_key(key);
        let mut keys = Vec::from_iter(keys.into_iter().filter(is_unread));
        keys.sort_unstable();
        keys.dedup();
        let stored = match keys[..] {
            [] => return Ok(0),
            [key] => vec![self.now.document(key)?],
            _ => self.now.documents(&keys)?.collect::<Result<_>>()?,
        };
        let prepared = self
            .staged
            .map(|staged| staged.prepared(&keys, self.now, &stored))
            .transpose()?;
        let (mut prepared, mut bytes) = (prepared.into_iter().flatten(), 0);
        for (key, stored) in keys.into_iter().zip(stored) {
            let (mut new, prepared) = (stored.clone(), prepared.next().flatten());
            if let Some(staged) = self.staged {
                if let Some(Prepared { document, base }) = &prepared {
                    new.join_since(document.clone(), base);
                }
                staged.plan.strip(key, &mut new);
            }
            bytes += value_bytes(&new);
            self.wave.insert(
                key,
                Row {
                    stored,
                    prepared,
                    new,
                },
            );
        }
        Ok(bytes)
    }

    /// Turns some of the parents to follow into every row that may be a child of one. Its own document says whether it still is.
    /// Returns false if there are more than it may list.
    fn list_children(&mut self) -> Result<bool> {
        let parents = Vec::from_iter(
            std::iter::from_fn(|| self.to_follow.parents.pop_first()).take(PARENTS_AT_ONCE),
        );
        let children = &mut self.to_follow.children;
        for of_one_table in parents.chunk_by(|one, next| one.table == next.table) {
            let limit = self.children_left.saturating_add(1);
            let stored = stored_children(self.now, of_one_table, limit)?;
            if stored.len() > self.children_left {
                self.to_follow.parents.extend(&parents);
                return Ok(false);
            }
            self.children_left -= stored.len();
            children.extend(stored);
        }
        if let Some(staged) = self.staged {
            children.extend(staged.children(&parents)?);
        }
        children.extend(
            parents
                .iter()
                .filter_map(|parent| self.new_children.get(parent))
                .flatten(),
        );
        Ok(true)
    }
}

fn parent_of(document: &Document) -> Option<RowKey> {
    document.location()?.parent
}
