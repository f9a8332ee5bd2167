//! What is stored of the scopes that a node has hidden or given up. `store/forget.rs` does both.

use std::borrow::Cow;
use std::collections::BTreeSet;

use siding_crdt::bytes::Reader;
use siding_crdt::{Dependency, ScopeId, ScopeSet, WriterId};
use siding_disk::{Error, Result};

use crate::keys::{self, Sink};
use crate::read::snapshot::Snapshot;

/// The local key under which the last position of one of this node's own writers outlives its scope.
pub(crate) fn dropped_head_key(writer: WriterId, scope: ScopeId) -> Vec<u8> {
    [&dropped_heads_prefix(writer)[..], &scope.0.to_be_bytes()].concat()
}

/// The local key under which it does if a client has written in that lane.
pub(crate) fn own_write_key(scope: ScopeId, writer: WriterId) -> Vec<u8> {
    [OWN_WRITES, &scope.0.to_be_bytes(), &writer.0.to_be_bytes()].concat()
}

const OWN_WRITES: &[u8] = b"store/handed over/";

fn dropped_heads_prefix(writer: WriterId) -> Vec<u8> {
    [&b"store/dropped/"[..], &writer.0.to_be_bytes()].concat()
}

/// The local key with the hidden scopes. A backup has it, and not the setting that says that their rows are hidden.
pub(crate) const TO_HIDE: &[u8] = b"store/hidden";

/// The scopes that rows may be forwarded to.
pub fn without_hidden<'a>(holdings: &'a ScopeSet, hidden: &BTreeSet<ScopeId>) -> Cow<'a, ScopeSet> {
    match holdings {
        ScopeSet::Only(held) if !hidden.is_empty() => {
            Cow::Owned(ScopeSet::of_list(held.minus(&hidden.into())))
        }
        _ => Cow::Borrowed(holdings),
    }
}

pub(crate) fn record_hidden(scopes: &BTreeSet<ScopeId>, sink: &mut impl Sink) {
    let encoded = postcard::to_stdvec(scopes).expect("scopes serialise");
    sink.put(keys::HIDDEN, &encoded);
    sink.put(&keys::prefixed(keys::LOCAL, TO_HIDE), &encoded);
}

impl Snapshot {
    /// The scopes that are held only until they can be handed over. See [`Store::hide_scopes`](crate::Store::hide_scopes).
    pub fn hidden_scopes(&self) -> &BTreeSet<ScopeId> {
        &self.facts().hidden
    }

    /// The holdings, less the hidden scopes.
    pub fn shown_scopes(&self) -> ScopeSet {
        without_hidden(self.holdings(), self.hidden_scopes()).into_owned()
    }

    /// How far one of this node's own writers had got in each scope that was then given up.
    pub fn dropped_heads(&self, writer: WriterId) -> Result<Vec<Dependency>> {
        let mut heads = Vec::new();
        let mut cursor = self.locals(&dropped_heads_prefix(writer));
        while let Some((key, value)) = cursor.advance()? {
            let (Some(scope), Some(position)) = (key.last_chunk(), value.first_chunk()) else {
                return Err(Error::damaged("the head of a scope that was given up"));
            };
            heads.push(Dependency {
                scope: ScopeId(u64::from_be_bytes(*scope)),
                writer,
                position: u64::from_be_bytes(*position),
            });
        }
        Ok(heads)
    }

    /// How far this node's clients had written in the scopes that it has given up, when it last did so.
    pub fn handed_over_writes(&self) -> Result<Vec<Dependency>> {
        let mut writes = Vec::new();
        let mut cursor = self.locals(OWN_WRITES);
        while let Some((key, value)) = cursor.advance()? {
            let mut lane = Reader(key.last_chunk::<16>().map_or(&[], |lane| &lane[..]));
            let (Some(scope), Some(writer), Some(position)) =
                (lane.u64(), lane.u64(), Reader(value).u64())
            else {
                return Err(Error::damaged("the head of a scope that was given up"));
            };
            writes.push(Dependency {
                scope: ScopeId(scope),
                writer: WriterId(writer),
                position,
            });
        }
        Ok(writes)
    }
}
