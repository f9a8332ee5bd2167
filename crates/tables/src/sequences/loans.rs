//! Values from a depot's bank, for a node that is running out.
//!
//! The node writes a *request*, and whoever answers writes a loan into the same row. Each depot
//! lends only what is its own, so no two need to agree, and two answers to one request do no harm.
//!
//! The row is in one of the borrower's scopes, so it reaches the depots and the borrower's crew,
//! and not the whole fleet. It belongs to a data directory, so two clones never share a new loan.

use serde::{Deserialize, Serialize};
use siding_store::{ColumnId, Document, Location, NodeId, RowKey, Snapshot, WriteSet};
use siding_values::Result;

use super::address_set::AddressSet;
use super::records::{self, LOANS};
use crate::catalog::Oid;
use crate::catalog::stored::to_bytes;
use crate::errors::from_store;

const REQUEST: ColumnId = ColumnId::FIRST_USER;

#[derive(Serialize, Deserialize)]
pub(super) struct Request {
    /// Tells it from the requests before it.
    id: u64,
    pub layout_id: u64,
    pub wanted: u64,
    /// A depot that should answer at once, as the founder does. A node with no slot names its
    /// inviter, since it has nothing to live on meanwhile.
    pub lender: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct Loan {
    request: u64,
    layout_id: u64,
    values: AddressSet,
}

/// All that has been lent under a layout: to one directory, or to any.
pub(super) fn lent(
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
        wanted: u64,
        lender: Option<NodeId>,
    ) -> Self {
        let open = Self::open_in(document)
            .filter(|open| open.layout_id == layout_id && open.wanted >= wanted);
        Self {
            id: open.map_or_else(rand::random, |open| open.id),
            layout_id,
            wanted,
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
