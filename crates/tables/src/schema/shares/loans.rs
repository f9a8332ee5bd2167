//! Values from a depot's bank, for a node that is running out.
//!
//! The node writes a *request*, and whoever answers writes a loan into the same row. Each depot
//! lends only what is its own or what it has inherited, so no two need to agree, and two answers to one request do no harm.
//!
//! The row is in one of the borrower's scopes, so it reaches the depots and the borrower's crew,
//! and not the whole fleet. It belongs to a data directory, so two clones never share a new loan.

use serde::{Deserialize, Serialize};
use siding_store::{ColumnId, Document, Location, NodeId, RowKey, Snapshot, WriteSet};
use siding_values::Result;

use super::address_set::AddressSet;
use super::records::{self, LOANS};
use crate::errors::from_store;
use crate::schema::catalog::Oid;
use crate::schema::catalog::stored::to_bytes;

const REQUEST: ColumnId = ColumnId::FIRST_USER;

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    /// Tells it from the requests before it.
    id: u64,
    pub layout_id: u64,
    pub need: Need,
    /// A depot that should answer at once, as the founder does. A node with no slot names its
    /// inviter, since it has nothing to live on meanwhile.
    pub lender: Option<NodeId>,
}

/// How a node stands that asks for values.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Need {
    pub wanted: u64,
    /// How many it has.
    pub left: u64,
    /// How many it has taken since it started.
    pub taken: u64,
}

impl Need {
    /// How many values it gets from a depot that has `free`, in a fleet that has had so many nodes.
    ///
    /// Most reserves are never used, and are lost with their nodes. So a node is filled up only to a
    /// part of what is free, unless it is using values up, and the last to join still gets some.
    pub fn allowance(self, free: u64, fleet: u64) -> u64 {
        let ration = free.div_ceil((fleet / 6).max(4));
        let most = ration.max(self.taken.saturating_mul(2));
        self.wanted.min(most.saturating_sub(self.left))
    }
}

#[derive(Serialize, Deserialize)]
struct Loan {
    request: u64,
    layout_id: u64,
    values: AddressSet,
}

/// All that has been lent under a layout: to one directory, or to any.
pub(crate) fn lent(
    snapshot: &Snapshot,
    sequence: Oid,
    directory: Option<u64>,
    layout_id: u64,
) -> Result<AddressSet> {
    let mut values = AddressSet::default();
    for document in records::documents(snapshot, LOANS, sequence, directory) {
        for (_, loan) in records::read_all::<Loan>(&document?) {
            if loan.layout_id == layout_id {
                values.insert_all(&loan.values);
            }
        }
    }
    Ok(values)
}

/// The rows of all requests that have not been answered.
pub(crate) fn open_requests(snapshot: &Snapshot) -> Result<Vec<RowKey>> {
    let mut keys = Vec::new();
    for row in snapshot.rows(LOANS).documents() {
        let (key, document) = row.map_err(from_store)?;
        if has_open_request(key, &document) {
            keys.push(key);
        }
    }
    Ok(keys)
}

/// Whether some depot should look at this row.
pub(crate) fn has_open_request(key: RowKey, document: &Document) -> bool {
    key.table == LOANS && Request::open_in(document).is_some()
}

impl Request {
    /// The request in a row, unless it has been answered.
    pub fn open_in(document: &Document) -> Option<Self> {
        let request: Self = postcard::from_bytes(document.value(REQUEST)?).ok()?;
        let loans = records::read_all::<Loan>(document);
        let is_open = loans.iter().all(|(_, loan)| loan.request != request.id);
        is_open.then_some(request)
    }

    /// The request to write into a row. One that is still open is only said again, unless more is
    /// wanted now: an answer to it may be on its way already.
    pub fn next_in(
        document: &Document,
        layout_id: u64,
        need: Need,
        lender: Option<NodeId>,
    ) -> Self {
        let open = Self::open_in(document)
            .filter(|open| open.layout_id == layout_id && open.need.wanted >= need.wanted);
        Self {
            id: open.map_or_else(rand::random, |open| open.id),
            layout_id,
            need,
            lender,
        }
    }

    pub fn write(
        &self,
        key: RowKey,
        seen: &Document,
        location: Location,
        draft: &mut WriteSet,
    ) -> Result<()> {
        draft
            .update(key, seen, location, [(REQUEST, to_bytes(self))])
            .map_err(from_store)
    }

    pub fn answer(
        &self,
        key: RowKey,
        seen: &Document,
        values: AddressSet,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let Some(location) = seen.location() else {
            return Ok(());
        };
        let loan = Loan {
            request: self.id,
            layout_id: self.layout_id,
            values,
        };
        let cell = (records::column_for(&loan), to_bytes(&loan));
        draft
            .update(key, seen, location, [cell])
            .map_err(from_store)
    }
}
