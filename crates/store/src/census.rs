//! Keeping collected rows dead, when a node that missed their deletes turns up after all.
//!
//! Such a node cannot be sent the tombstones. It is sent a [`Census`] in their stead, with the batch that would have had them:
//! the sender's heads, and the places of all items that it still has. Once the batch is merged, a cell that the heads cover and
//! the census lacks cannot have been overwritten, since its successor would have replaced it. So its row was collected.
//!
//! ```text
//! all of the row's cells are such     the row goes
//! some are later writes               the row is deleted afresh, so that those are listed everywhere with its key
//! ```
//!
//! What that node sends does no harm either. Its later writes come without the row's [root](Document::has_root), which shows
//! them to be of a deleted row. The root itself is behind our heads, and a [`Sieve`] holds it back.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};

use roaring::RoaringTreemap;

use crate::bytes::{Reader, put_varint};
use crate::changes::Changes;
use crate::run::Run;
use crate::store::Shared;
use crate::{Cell, ColumnId, Document, Place, Position, Result, RowKey, Schema, ScopeId, Snapshot};
use crate::{TableId, WriterId};

/// Which items one snapshot has in one scope.
#[derive(Debug, PartialEq)]
pub struct Census {
    scope: ScopeId,
    writers: BTreeMap<WriterId, Survivors>,
}

#[derive(Debug, PartialEq)]
struct Survivors {
    head: Position,
    horizon: Position,
    positions: RoaringTreemap,
}

impl Snapshot {
    /// It reads the key of every item in the scope, but no row.
    pub fn census(&self, scope: ScopeId) -> Result<Census> {
        let (mut writers, mut items) = (BTreeMap::new(), self.item_keys(scope, Place::MIN..=Place::MAX).peekable());
        for head in self.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let ((writer, head), mut positions) = (head?, RoaringTreemap::new());
            while let Some(item) = items.next_if(|item| item.as_ref().map_or(true, |(at, _)| at.writer <= writer)) {
                positions.insert(item?.0.position);
            }
            positions.optimize();
            writers.insert(writer, Survivors { head: head.position, horizon: head.horizon, positions });
        }
        Ok(Census { scope, writers })
    }
}

impl Census {
    pub fn scope(&self) -> ScopeId {
        self.scope
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.writers.values().map(|it| 4 * size_of::<Survivors>() + it.positions.serialized_size()).sum()
    }

    /// ```text
    /// | scope: 8 | (writer: 8 | head: varint | horizon: varint | positions: a Roaring bitmap)* |
    /// ```
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.scope.0.to_be_bytes().to_vec();
        for (writer, survivors) in &self.writers {
            bytes.extend_from_slice(&writer.0.to_be_bytes());
            put_varint(&mut bytes, survivors.head);
            put_varint(&mut bytes, survivors.horizon);
            survivors.positions.serialize_into(&mut bytes).expect("writing to memory cannot fail");
        }
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut reader, mut writers) = (Reader(bytes), BTreeMap::new());
        let scope = ScopeId(reader.u64()?);
        while !reader.is_empty() {
            let (writer, head, horizon) = (WriterId(reader.u64()?), reader.varint()?, reader.varint()?);
            let positions = RoaringTreemap::deserialize_from(&mut reader.0).ok()?;
            writers.insert(writer, Survivors { head, horizon, positions });
        }
        Some(Self { scope, writers })
    }

    /// The receiver lacks the same tombstones as the sender, so it takes these on.
    pub(crate) fn horizons(&self) -> impl Iterator<Item = Place> {
        self.writers.iter().filter(|(_, it)| it.horizon > 0).map(|(writer, it)| Place::new(*writer, it.horizon))
    }

    /// An empty change for each row of `ours` that the sender may have collected, so that a publish looks at it.
    pub(crate) fn absentees(&self, shared: &Shared, ours: &Snapshot) -> Result<Vec<Run>> {
        let mut changes = Changes::new(shared);
        for item in ours.item_keys(self.scope, Place::MIN..=Place::MAX) {
            let (place, key) = item?;
            if self.lacks(place) {
                changes.add(key, Document::default())?;
            }
        }
        changes.into_runs()
    }

    /// Whether the sender covers this place and has no item there.
    fn lacks(&self, Place { writer, position }: Place) -> bool {
        self.writers
            .get(&writer)
            .is_some_and(|it| (1..=it.head).contains(&position) && !it.positions.contains(position))
    }

    /// Takes from `document`, which has the whole batch merged in, what the sender has collected. Tells whether there was any.
    pub(crate) fn apply(&self, key: RowKey, document: &mut Document, schema: &dyn Schema) -> bool {
        let is_gone = |cell: &Cell| cell.scope == self.scope && self.lacks(cell.place);
        let root = document.cell_in(self.scope, ColumnId::LOCATION);
        if key.table < TableId::FIRST_USER || root.is_some_and(|root| !is_gone(root) || !self.may_have_collected(root))
        {
            return false;
        }
        let (len, mut burial) = (document.cells().len(), Vec::new());
        if let Some(root) = root.filter(|_| !document.cells().iter().all(is_gone)) {
            let seen = Document::from_cells(document.cells().iter().filter(|cell| is_gone(cell)).cloned().collect());
            let keep = schema.key_columns(key.table);
            burial.extend(seen.columns().map(|cell| cell.erasure(self.scope, &keep)));
            burial.push(Cell {
                column: ColumnId::DELETED,
                place: Place::PENDING,
                value: seen.digests(),
                ..root.clone()
            });
        }
        document.retain(|cell| !is_gone(cell));
        let has_changed = document.cells().len() < len;
        document.join(Document::from_cells(burial));
        has_changed
    }

    /// If not, the sender has lost the row, and repair will give it back.
    fn may_have_collected(&self, root: &Cell) -> bool {
        self.writers.get(&root.place.writer).is_some_and(|it| root.place.position <= it.horizon)
    }
}

/// Holds back the old cells of collected rows. A batch can have them if it was overtaken on its way.
pub(crate) struct Sieve<'a> {
    snapshot: &'a Snapshot,
    is_open: bool,
    /// The position and horizon of each head that was looked up.
    heads: HashMap<(ScopeId, WriterId), (Position, Position)>,
}

impl<'a> Sieve<'a> {
    /// A repair is let through if nothing was collected since the snapshot `mends`. The sender had the same heads as that
    /// one, so it knew of every delete.
    pub(crate) fn new(snapshot: &'a Snapshot, mends: Option<u64>) -> Self {
        let is_open = mends.is_some_and(|sequence| snapshot.facts().last_collection <= sequence);
        Self { snapshot, is_open, heads: HashMap::new() }
    }

    pub(crate) fn sift(&mut self, key: RowKey, stored: &Document, change: &mut Document) -> Result<()> {
        if self.is_open || key.table < TableId::FIRST_USER || stored.has_root() {
            return Ok(());
        }
        let (mut has_root, mut may_be_collected) = (false, false);
        for root in change.cells().iter().filter(|cell| cell.column == ColumnId::LOCATION) {
            has_root = true;
            may_be_collected |= root.place != Place::PENDING && root.place.position <= self.head(root)?.1;
        }
        if has_root && !may_be_collected {
            return Ok(());
        }
        let mut news = Vec::new();
        for cell in std::mem::take(change).into_cells() {
            if cell.place == Place::PENDING || cell.place.position > self.head(&cell)?.0 {
                news.push(cell);
            }
        }
        *change = Document::from_cells(news);
        Ok(())
    }

    fn head(&mut self, cell: &Cell) -> Result<(Position, Position)> {
        Ok(*match self.heads.entry((cell.scope, cell.place.writer)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let head = self.snapshot.head(cell.scope, cell.place.writer)?;
                new.insert(head.map_or((0, 0), |head| (head.position, head.horizon)))
            }
        })
    }
}
