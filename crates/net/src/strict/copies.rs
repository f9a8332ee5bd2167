//! Copies of strict writers' transactions on this node's disk, and the settling of those that are in doubt.
//!
//! ```text
//! key                                                                  value
//! net/doubt/ | writer: 32 | era: 4 | micros: 8 | author: 8 | part: 4   Rows
//! net/doubt/ | writer: 32 | era: 4 | micros: 8 | author: 8             Header, once all parts are in
//! ```

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siding_members::Review;
use siding_store::{
    ColumnId, Document, Holdings, Item, Location, Need, NodeId, Place, ScopeId, Snapshot, Store, Time, Version,
    WriterId,
};
use siding_sync::Authority;

use super::{Rows, malformed};
use crate::error::Trouble;
use crate::local::DOUBT;
use crate::node::Node;
use crate::{Error, Result};

/// A strict writer's transaction that is stored here, unseen, and whose outcome this node has not heard.
#[derive(Clone, Debug)]
pub struct InDoubt {
    /// For [`Network::settle`](crate::Network::settle).
    pub id: String,
    /// The name of the node that wrote it.
    pub writer: String,
    pub written_at: SystemTime,
    pub rows: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub rows: u64,
    /// What the transaction may have seen and this node may have lacked.
    pub after: Vec<Need>,
}

#[derive(Clone, Copy)]
pub(super) struct CopyKey {
    pub writer: NodeId,
    pub id: Version,
}

impl CopyKey {
    /// Also the prefix of the keys of its parts.
    pub fn header(self) -> Vec<u8> {
        let Version { time, author } = self.id;
        [DOUBT, &self.writer.0, &time.era.to_be_bytes(), &time.micros.to_be_bytes(), &author.0.to_be_bytes()].concat()
    }

    pub fn part(self, number: u32) -> Vec<u8> {
        [&self.header()[..], &number.to_be_bytes()].concat()
    }

    /// The copy that a key belongs to, and whether the key is its header's.
    fn parse(key: &[u8]) -> siding_store::Result<(Self, bool)> {
        let parse = || {
            let (writer, rest) = key.strip_prefix(DOUBT)?.split_first_chunk()?;
            let (era, rest) = rest.split_first_chunk()?;
            let (micros, rest) = rest.split_first_chunk()?;
            let (author, part) = rest.split_first_chunk()?;
            let time = Time { era: u32::from_be_bytes(*era), micros: u64::from_be_bytes(*micros) };
            let id = Version { time, author: WriterId(u64::from_be_bytes(*author)) };
            Some((Self { writer: NodeId(*writer), id }, part.is_empty()))
        };
        parse().ok_or_else(damaged)
    }

    fn name(self) -> String {
        format!("{}-{}", self.writer, self.id.time.micros)
    }
}

fn damaged() -> siding_store::Error {
    siding_store::Error::Damaged("the copy of a strict transaction cannot be read".to_owned())
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> siding_store::Result<T> {
    postcard::from_bytes(bytes).map_err(|_| damaged())
}

/// Whether `snapshot` shows all that `needs` names.
pub(super) fn is_met(snapshot: &Snapshot, needs: &[Need]) -> Result<bool> {
    for need in needs {
        if snapshot.head(need.scope, need.writer)?.map_or(0, |head| head.position) < need.position {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The bytes of each of `writer`'s copies, whole or not.
pub(super) fn sizes(snapshot: &Snapshot, writer: NodeId) -> Result<BTreeMap<Version, u64>> {
    let (mut sizes, mut cursor) = (BTreeMap::new(), snapshot.locals(&[DOUBT, &writer.0].concat()));
    while let Some((key, value)) = cursor.advance()? {
        *sizes.entry(CopyKey::parse(key)?.0.id).or_default() += value.len() as u64;
    }
    Ok(sizes)
}

pub(super) fn remove(store: &Store, writer: NodeId, ids: &[Version]) -> Result<()> {
    let snapshot = store.snapshot();
    let mut draft = store.draft(&snapshot);
    for &id in ids {
        let mut cursor = snapshot.locals(&CopyKey { writer, id }.header());
        while let Some((key, _)) = cursor.advance()? {
            draft.delete_local(key);
        }
    }
    store.commit(draft)?;
    Ok(())
}

/// Refuses rows that `writer` could not have sent by sync. Settling commits them in this node's name.
pub(super) fn check_rows(node: &Node, writer: NodeId, rows: &Rows) -> Result<(), Trouble> {
    let member = node.authority.member(writer).ok_or_else(|| malformed("its writer is unknown"))?;
    let (snapshot, fleet) = (node.store.snapshot(), node.store.fleet());
    for (key, encoded) in rows {
        let cells = Document::decode(encoded).map_err(|_| malformed("a row cannot be read"))?.into_cells();
        for cell in &cells {
            if !member.writable(node.authority.now()).contains(cell.scope) {
                return Err(malformed("it writes outside its writer's scopes"));
            }
            let is_located = cell.column != ColumnId::LOCATION || Location::decode(&cell.value).is_some();
            let is_signed = !key.table.is_catalog() || cell.verified_signer(fleet, *key).is_some();
            if cell.version.time.micros == 0 || !is_located || !is_signed {
                return Err(malformed("a cell lacks its time, its location or its signature"));
            }
        }
        if key.table.is_catalog() {
            let item = Item { key: *key, scope: ScopeId::GLOBAL, place: Place::MIN, cells };
            let review = Review::new(fleet, siding_members::Roster::new(&snapshot), &[]);
            // A writer whose rights this node has yet to hear of is turned away, and comes back after it has synced.
            review.and_then(|review| review.check_item(&item)).map_err(|error| malformed(&error.to_string()))?;
            node.authority.check_sender(&writer, &item).map_err(|why| malformed(&why))?;
        }
    }
    Ok(())
}

/// Whether a node with these scopes can have seen the row, and leaves it within them. A commit made here is believed
/// everywhere, so it would get past the store's own guard against invented moves.
fn stays_within(scopes: &Holdings, stored: &Document, change: &Document) -> bool {
    let locations = change.cells().iter().filter(|cell| cell.column == ColumnId::LOCATION);
    let mut destinations = locations.filter_map(|cell| Location::decode(&cell.value));
    (stored.is_empty() || stored.cells().iter().any(|cell| scopes.contains(cell.scope)))
        && destinations.all(|location| scopes.contains(location.scope))
}

impl Node {
    /// A copy is listed from the moment that it is whole, so those of a healthy writer pass through the list.
    pub fn in_doubt(&self) -> Result<Vec<InDoubt>> {
        let roster = self.membership.roster();
        let describe = |(copy, header): (CopyKey, Header)| {
            let since_1970 = Duration::from_micros(copy.id.time.micros);
            let written_at = SystemTime::UNIX_EPOCH.checked_add(since_1970).unwrap_or(SystemTime::UNIX_EPOCH);
            Ok(InDoubt { id: copy.name(), writer: roster.name(copy.writer)?, written_at, rows: header.rows })
        };
        headers(&self.store.snapshot())?.into_iter().map(describe).collect()
    }

    pub fn settle(&self, name: &str, commit: bool) -> Result<bool> {
        let snapshot = self.store.snapshot();
        let Some((copy, header)) = headers(&snapshot)?.into_iter().find(|(copy, _)| copy.name() == name) else {
            return Ok(false);
        };
        if self.peers.lock().connection_to(copy.writer).is_some_and(|connection| !connection.line.is_lost()) {
            return Err(Error::Unsettled("its writer is connected, and will settle it by itself"));
        }
        if commit {
            if !is_met(&snapshot, &header.after)? {
                return Err(Error::Unsettled(
                    "this node lacks writes that came before it, so it never acknowledged it",
                ));
            }
            let mut draft = self.store.draft(&snapshot);
            let writer = self.authority.member(copy.writer).ok_or(Error::Unsettled("its writer is unknown"))?;
            let mut parts = snapshot.locals(&copy.header());
            parts.advance()?;
            while let Some((_, part)) = parts.advance()? {
                for (key, change) in decode::<Rows>(part)? {
                    let change = Document::decode(&change)?;
                    if !stays_within(writer.writable(self.authority.now()), &snapshot.document(key)?, &change) {
                        return Err(Error::Unsettled("it reaches a row outside its writer's scopes, so it is forged"));
                    }
                    draft.adopt(key, change)?;
                }
            }
            // The writer may well be one of this node's own required peers.
            draft.skip_gate();
            self.store.commit(draft)?;
        }
        // A crash just here leaves it listed. Committing it again changes nothing, since its cells keep their versions.
        remove(&self.store, copy.writer, &[copy.id])?;
        Ok(true)
    }
}

fn headers(snapshot: &Snapshot) -> Result<Vec<(CopyKey, Header)>> {
    let (mut headers, mut cursor) = (Vec::new(), snapshot.locals(DOUBT));
    while let Some((key, value)) = cursor.advance()? {
        if let (copy, true) = CopyKey::parse(key)? {
            headers.push((copy, decode(value)?));
        }
    }
    Ok(headers)
}
