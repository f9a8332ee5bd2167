//! What reconciliation reads from a snapshot: heads, items, and the summaries of ranges of both.

use std::iter::Zip;
use std::ops::RangeInclusive;

use siding_crdt::bytes::Reader;
use siding_crdt::fingerprint::Set;
use siding_crdt::tombstone::is_tombstone_in;
use siding_crdt::{
    Cell, Document, Dot, Fingerprint, Head, Item, NodeId, RowKey, ScopeId, ScopeSet, Seq, Version,
    WriterId,
};
use siding_disk::{Error, Result};

use crate::keys;
use crate::read::lookup::{DocumentReader, Documents};
use crate::read::snapshot::{Snapshot, row_key};

/// A scan reads the rows of so many items together: few at first, since its caller may want no more, and while they are large.
/// Among a tablet's loose rows, only so many lie close enough for a cursor (journal/wire-cpu.md).
const ITEMS_AT_ONCE: RangeInclusive<usize> = 256..=65_536;
const BYTES_AT_ONCE: usize = 12 << 20;

impl Snapshot {
    /// The scopes in which anything was ever written, in order.
    pub fn scopes(&self) -> Result<Vec<ScopeId>> {
        Ok(self.facts().scopes.iter().copied().collect())
    }

    /// Those of them that are in `wanted`.
    pub fn scopes_in(&self, wanted: &ScopeSet) -> Vec<ScopeId> {
        let written = &self.facts().scopes;
        match wanted {
            ScopeSet::Only(named) if named.len() < written.len() => {
                let all = named.iter().copied().filter(|it| *it != ScopeId::GLOBAL);
                let all = std::iter::once(ScopeId::GLOBAL).chain(all);
                all.filter(|it| written.contains(it)).collect()
            }
            _ => (written.iter().copied().filter(|it| wanted.contains(*it))).collect(),
        }
    }

    pub fn head(&self, scope: ScopeId, writer: WriterId) -> Result<Option<Head>> {
        self.read(&keys::head(scope, writer), |bytes| {
            decode_head(bytes).map(|(_, head)| head)
        })?
        .transpose()
    }

    /// That [head](Self::head)'s position, or 0 if there is none. It decodes nothing else, and a head can name thousands of lanes.
    pub fn head_position(&self, (scope, writer): (ScopeId, WriterId)) -> Result<Seq> {
        let found = self.read(&keys::head(scope, writer), |bytes| {
            postcard::from_bytes::<(u64, Seq)>(bytes).map_err(|_| Error::damaged("a head"))
        })?;
        Ok(found.transpose()?.map_or(0, |(_, position)| position))
    }

    /// The heads of `writers` in `scope`, in order.
    pub fn heads(
        &self,
        scope: ScopeId,
        writers: RangeInclusive<WriterId>,
    ) -> impl Iterator<Item = Result<(WriterId, Head)>> + Send + use<> {
        let cursor = self.scan_between(
            &keys::head(scope, *writers.start()),
            &keys::head(scope, *writers.end()),
        );
        cursor.decoded(|key, value| Ok((head_key(key)?.1, decode_head(value)?.1)))
    }

    /// The fingerprint of the heads of `writers`. That of all writers is one read.
    pub fn head_summary(
        &self,
        scope: ScopeId,
        writers: RangeInclusive<WriterId>,
    ) -> Result<Fingerprint> {
        let (first, last) = (
            Dot::new(*writers.start(), 0),
            Dot::new(*writers.end(), u64::MAX),
        );
        self.add_up(Set::Heads, scope, first..=last, |edge| {
            let heads = self.heads(scope, edge.start().writer..=edge.end().writer);
            heads
                .map(|found| {
                    found.map(|(writer, head)| {
                        Fingerprint::of_head(self.fleet(), scope, writer, &head)
                    })
                })
                .sum()
        })
    }

    /// The fingerprint of the items at `places`. That of the whole scope is one read.
    pub fn summary(&self, scope: ScopeId, places: RangeInclusive<Dot>) -> Result<Fingerprint> {
        self.add_up(Set::Items, scope, places, |edge| {
            self.items(scope, edge)
                .without_tombstones()
                .map(|item| item.map(|item| item.summary(self.fleet())))
                .sum()
        })
    }

    /// About how many items are at `places`: some tombstones count, and others do not. It reads no row, as a summary must.
    pub fn estimate_items(&self, scope: ScopeId, places: RangeInclusive<Dot>) -> Result<u64> {
        let total = self.add_up(Set::Items, scope, places, |edge| {
            let keys = self.item_keys(scope, edge);
            keys.map(|key| key.map(|_| Fingerprint::ONE_ROW)).sum()
        });
        Ok(total?.count)
    }

    /// The fingerprint of all that this node holds.
    pub fn fingerprint(&self) -> Result<Fingerprint> {
        self.scopes()?
            .into_iter()
            .map(|scope| self.summary(scope, Dot::MIN..=Dot::MAX))
            .sum()
    }

    /// The items at `places`, in order.
    pub fn items(&self, scope: ScopeId, places: RangeInclusive<Dot>) -> Items {
        Items {
            snapshot: self.clone(),
            scope,
            unlisted: Some(self.item_keys(scope, places)),
            listed: None,
            at_once: *ITEMS_AT_ONCE.start(),
            has_tombstones: true,
        }
    }

    /// The places of the same items and their rows' keys, without reading the rows.
    pub fn item_keys(&self, scope: ScopeId, places: RangeInclusive<Dot>) -> ItemKeys {
        let first = keys::item(scope, *places.start());
        let last = keys::item(scope, *places.end());
        let bucket = |dot: &Dot| (dot.writer, dot.position / keys::ITEMS_IN_BUCKET);
        if bucket(places.start()) != bucket(places.end()) {
            return Box::new(self.scan_between(&first, &last).decoded(decode_item_key));
        }

        // This is the usual case for a commit that is being passed on, to each peer in turn.
        let mut found = Vec::new();
        let outcome = self.read_bucket(&first[..]..=&last[..], |key, value| {
            found.push(Ok(decode_item_key(key, value)?));
            Ok(())
        });
        if let Err(error) = outcome {
            found.push(Err(error));
        }
        Box::new(found.into_iter())
    }

    /// The node that wrote `cell`. Where an earlier release has moved the write from a scope that is not held, the node that did that.
    pub fn written_by(&self, document: &Document, cell: &Cell) -> Result<Option<NodeId>> {
        if let Some(origin) = super::authors::listed_author(document, cell.version) {
            return Ok(Some(origin.node));
        }
        let found = self.head_of_author(document, cell)?;
        Ok(found.map(|(head, _)| head.origin.node))
    }

    /// The node of a writer that has written in some scope that is held, and probably in `scope`.
    pub fn node_of(&self, writer: WriterId, scope: ScopeId) -> Result<Option<NodeId>> {
        if let Some(head) = self.head(scope, writer)? {
            return Ok(Some(head.origin.node));
        }
        for scope in self.scopes()? {
            if let Some(head) = self.head(scope, writer)? {
                return Ok(Some(head.origin.node));
            }
        }
        Ok(None)
    }

    /// Whether `cell` was committed in this very folder, which is that of `node`.
    ///
    /// A merge can bring writes under the node's own key too: a clone's, those that a restore had lost, and a refused
    /// strict commit that a peer has settled. The heads of the first two come signed, and no head covers the third.
    pub fn is_local_write(&self, node: NodeId, document: &Document, cell: &Cell) -> Result<bool> {
        let Some((head, write)) = self.head_of_author(document, cell)? else {
            return Ok(document.is_local());
        };
        // With no head of the author's, this is that of whoever placed the cell, as by settling a transaction.
        let is_authors = head.origin.writer() == write.author;
        let is_own_head = is_authors && head.origin.node == node && head.signature.is_none();
        let is_covered = head.origin.writer() == cell.place.writer || head.covers(write);
        Ok((is_own_head && is_covered) || document.is_local())
    }

    /// A head of the writer that [`Self::written_by`] names, and the version that the write had before any conversion.
    fn head_of_author(&self, document: &Document, cell: &Cell) -> Result<Option<(Head, Version)>> {
        // Only the head of a scope that the transaction wrote is sure to cover it.
        let scopes = || document.fragments().map(|fragment| fragment[0].scope);
        for source in cell.version.sources() {
            let mut heads = Vec::new();
            for scope in scopes() {
                heads.extend(self.head(scope, source.author)?);
            }
            // A row that was inserted anew has writes that were made in the global scope.
            if heads.is_empty() {
                heads.extend(self.head(ScopeId::GLOBAL, source.author)?);
            }
            if let Some(head) = heads.into_iter().max_by_key(|head| head.latest) {
                return Ok(Some((head, source)));
            }
        }
        let forwarder = self.head(cell.scope, cell.place.writer)?;
        Ok(forwarder.map(|head| (head, cell.version)))
    }

    fn add_up(
        &self,
        set: Set,
        scope: ScopeId,
        places: RangeInclusive<Dot>,
        of_edge: impl Fn(RangeInclusive<Dot>) -> Result<Fingerprint>,
    ) -> Result<Fingerprint> {
        let mut total = Fingerprint::EMPTY;
        for (level, points) in set.cover(places.start().to_number()..=places.end().to_number()) {
            let (low, high) = points.into_inner();
            total += match level.map(|level| {
                (
                    keys::summary(set, scope, level, low),
                    keys::summary(set, scope, level, high),
                )
            }) {
                Some((first, last)) if first == last => self
                    .read(&first, Fingerprint::decode)?
                    .transpose()?
                    .unwrap_or_default(),
                Some((first, last)) => self
                    .scan_between(&first, &last)
                    .decoded(|_, value| Ok(Fingerprint::decode(value)?))
                    .sum::<Result<_>>()?,
                None => of_edge(Dot::from_number(low)..=Dot::from_number(high))?,
            };
        }
        Ok(total)
    }
}

/// The dots of some items, each with its row. It ends after its first error.
pub type ItemKeys = Box<dyn Iterator<Item = Result<(Dot, RowKey)>> + Send>;

/// A scan over items. It ends after its first error.
pub struct Items {
    snapshot: Snapshot,
    scope: ScopeId,
    unlisted: Option<ItemKeys>,
    /// The next few places, with their rows.
    listed: Option<Zip<std::vec::IntoIter<(Dot, RowKey)>, Documents>>,
    /// How many are listed next.
    at_once: usize,
    has_tombstones: bool,
}

impl Items {
    /// Only the items that summaries count.
    pub fn without_tombstones(self) -> Self {
        Self {
            has_tombstones: false,
            ..self
        }
    }

    fn list_more(&mut self, mut unlisted: ItemKeys) -> Result<()> {
        let places = unlisted.by_ref().take(self.at_once);
        let places = places.collect::<Result<Vec<_>>>()?;
        let rows = Vec::from_iter(places.iter().map(|(_, row)| *row));
        // The last rows' memory is given back first. These may be larger than those were.
        self.listed = None;
        let mut reader = DocumentReader::new(&self.snapshot).holding(2 * BYTES_AT_ONCE);
        let documents = reader.documents(&rows)?;
        self.unlisted = (places.len() == self.at_once).then_some(unlisted);
        let at_once = documents
            .rows_that_fit(BYTES_AT_ONCE)
            .min(16 * self.at_once);
        self.at_once = at_once.clamp(*ITEMS_AT_ONCE.start(), *ITEMS_AT_ONCE.end());
        self.listed = Some(places.into_iter().zip(documents));
        Ok(())
    }

    fn read(&mut self) -> Result<Option<Item>> {
        loop {
            for ((place, key), document) in self.listed.iter_mut().flatten() {
                let document = document?;
                if !self.has_tombstones && is_tombstone_in(key, &document, self.scope) {
                    continue;
                }
                let mut cells = document.into_all_cells();
                cells.retain(|cell| cell.scope == self.scope && cell.place == place);
                // An item without cells is damage. Leaving it out lets the peers' fingerprints show it.
                if !cells.is_empty() {
                    return Ok(Some(Item {
                        key,
                        scope: self.scope,
                        place,
                        cells,
                    }));
                }
            }
            let Some(unlisted) = self.unlisted.take() else {
                return Ok(None);
            };
            self.list_more(unlisted)?;
        }
    }
}

impl Iterator for Items {
    type Item = Result<Item>;

    fn next(&mut self) -> Option<Result<Item>> {
        self.read()
            .inspect_err(|_| (self.unlisted, self.listed) = (None, None))
            .transpose()
    }
}

/// A stored head is the sequence of the snapshot that first showed it, then the head.
pub(crate) fn encode_head(sequence: u64, head: &Head) -> Vec<u8> {
    postcard::to_stdvec(&(sequence, head)).expect("heads serialise")
}

pub(crate) fn decode_head(bytes: &[u8]) -> Result<(u64, Head)> {
    postcard::from_bytes(bytes).map_err(|_| Error::damaged("a head"))
}

pub(crate) fn head_key(key: &[u8]) -> Result<(ScopeId, WriterId)> {
    let mut reader = Reader(key.get(1..).unwrap_or_default());
    reader
        .u64()
        .map(ScopeId)
        .zip(reader.u64().map(WriterId))
        .ok_or_else(|| Error::damaged("a head's key"))
}

fn decode_item_key(key: &[u8], value: &[u8]) -> Result<(Dot, RowKey)> {
    let (_, place) = keys::split_item(key).ok_or_else(|| Error::damaged("an item's key"))?;
    Ok((place, row_key(value)?))
}
