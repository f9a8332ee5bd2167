//! Which scopes the author of a definition has held. That is all of them, but for definitions from
//! the releases in which a node with scopes could change the schema.

use siding_members::Roster;
use siding_store::{ScopeSet, Snapshot};
use siding_values::{Expr, ExprKind, Result, bail};

use super::Transaction;
use crate::database::locks::{TableLock, Wait};
use crate::errors::{from_members, from_store};
use crate::schema::catalog::stored::{self, Cells};
use crate::schema::catalog::{Oid, is_users};

impl Transaction {
    /// The scopes that every node which has signed the code of this function or trigger has held. It is
    /// everything for one that is not committed.
    pub fn scopes_of_author(&self, oid: Oid) -> Result<ScopeSet> {
        scopes_of_author(&self.database().store().snapshot(), oid)
    }

    /// Whether this node holds some scope that is not among `scopes`.
    pub fn holds_more_than(&self, scopes: &ScopeSet) -> bool {
        holds_more_than(&self.database().store().snapshot(), scopes)
    }

    /// To be called when a function has been written anew, which makes this node its only author.
    pub fn forget_earlier_authors(&self, oid: Oid) -> Result<()> {
        let catalog = self.catalog();
        let object = catalog.objects.get(oid);
        if object.is_some_and(|it| it.cells.contains_key(&stored::EARLIER_AUTHORS)) {
            self.database().require_schema_rights()?;
            self.lock_table(oid, TableLock::AccessExclusive, Wait::Block)?;
            let everything = stored::to_bytes(&ScopeSet::Everything);
            self.stage(oid, Cells::from([(stored::EARLIER_AUTHORS, everything)]));
        }
        Ok(())
    }
}

/// Fails if `default`, with which `column` was added, could read a scope that the column's author has never held.
/// It is evaluated for late rows, so it would run with no client's doing.
pub(crate) fn check_author_of_default(
    snapshot: &Snapshot,
    column: Oid,
    default: &Expr,
) -> Result<()> {
    let may_read_rows = default.any(&mut |part| match &part.kind {
        ExprKind::Call { function, .. } => is_users(function.oid) || function.schema == "siding",
        _ => false,
    });
    if may_read_rows && holds_more_than(snapshot, &scopes_of_author(snapshot, column)?) {
        bail!(
            INSUFFICIENT_PRIVILEGE,
            "it calls a function, and the node that added the column lacks some of this node's scopes"
        );
    }
    Ok(())
}

fn scopes_of_author(snapshot: &Snapshot, oid: Oid) -> Result<ScopeSet> {
    let definition = snapshot.document(stored::key(oid)).map_err(from_store)?;
    let mut scopes = match definition.value(stored::EARLIER_AUTHORS) {
        Some(bytes) => postcard::from_bytes(bytes).unwrap_or(ScopeSet::only([])),
        None => ScopeSet::Everything,
    };
    for seal in stored::code_cells(&definition).filter_map(|cell| cell.seal.as_ref()) {
        let author = Roster::new(snapshot).member(seal.signer);
        if let Some(author) = author.map_err(from_members)? {
            scopes = scopes.intersection(&author.ever_held);
        }
    }
    Ok(scopes)
}

fn holds_more_than(snapshot: &Snapshot, scopes: &ScopeSet) -> bool {
    scopes.union(snapshot.holdings()) != *scopes
}
