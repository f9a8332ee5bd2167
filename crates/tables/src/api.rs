//! The interface of databases, connections and transactions.
//!
//! A statement runs like this: `catalog()`, bind, `lock_table` for each table (and bind again if `catalog()` then has
//! another version), `snapshot()`, scans and writes, `check_constraints()`.

use std::sync::Arc;

use crate::{RowId, Store};
use siding_values::{Context, Result, Value};
use std::ops::Bound;

use crate::catalog::{Catalog, Column, Constraint, Definition, ObjectKind, Oid, ScopeRule, Table};
use crate::{AdvisoryKey, Interrupt, RowLock, TableLock, Wait};

/// A node's tables.
pub struct Database;

impl Database {
    /// The schema to open the store with.
    pub fn empty_schema() -> Arc<dyn std::any::Any> {
        todo!()
    }

    pub fn new(store: Arc<Store>) -> Result<Arc<Self>> {
        todo!()
    }

    pub fn store(&self) -> &Arc<Store> {
        todo!()
    }

    pub fn connect(self: &Arc<Self>) -> Connection {
        todo!()
    }
}

/// What lasts as long as a client's session: temporary tables, advisory locks and `currval`. Clones share it.
#[derive(Clone)]
pub struct Connection;

impl Connection {
    /// A connection has one transaction at a time.
    pub fn begin(&self, isolation: Isolation) -> Transaction {
        todo!()
    }

    pub fn interrupt(&self) -> &Arc<Interrupt> {
        todo!()
    }

    /// Releases one hold of an advisory lock of the session. False if there was none.
    pub fn unlock_advisory(&self, key: AdvisoryKey, shared: bool) -> bool {
        todo!()
    }

    pub fn unlock_all_advisory(&self) {
        todo!()
    }

    /// `currval`, or with no sequence `lastval`.
    pub fn current_value(&self, sequence: Option<Oid>) -> Option<i64> {
        todo!()
    }

    /// `DISCARD SEQUENCES`.
    pub fn forget_sequences(&self) {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// What [`Transaction::lock_row`] found.
pub enum Locked {
    /// The row is as the snapshot shows it.
    Same(LockedRow),
    /// It changed since, so the statement's conditions must be checked again. Only in READ COMMITTED.
    Changed(LockedRow),
    /// Another transaction deleted it. Only in READ COMMITTED.
    Deleted,
    /// This transaction has updated or deleted it, or inserted it, since the snapshot.
    WrittenHere,
    Skipped,
}

/// The latest version of a row whose lock is held.
pub struct LockedRow {
    pub id: RowId,
    /// Every column.
    pub values: Vec<Value>,
}

/// A point to roll back to. It needs no releasing.
#[derive(Clone, Debug)]
pub struct Savepoint;

/// A transaction. Dropping it rolls it back. After an error, roll it back whole or to a savepoint.
pub struct Transaction;

impl Transaction {
    pub fn connection(&self) -> &Connection {
        todo!()
    }

    pub fn isolation(&self) -> Isolation {
        todo!()
    }

    /// Fails with 25001 once a snapshot was taken.
    pub fn set_isolation(&self, isolation: Isolation) -> Result<()> {
        todo!()
    }

    /// The newest committed schema, with this transaction's changes and the connection's temporary objects.
    pub fn catalog(&self) -> Arc<Catalog> {
        todo!()
    }

    /// What a statement that starts now reads: this transaction's writes so far, and none that follow.
    pub fn snapshot(&self) -> Snapshot {
        todo!()
    }

    pub fn savepoint(&self) -> Savepoint {
        todo!()
    }

    /// Undoes writes, schema changes and locks. The savepoint stays good; later ones do not.
    pub fn roll_back_to(&self, savepoint: &Savepoint) {
        todo!()
    }

    /// Checks deferred constraints, and returns once the transaction is on disk. On an error it is rolled back.
    /// Either way it is over, and must not be used again.
    pub fn commit(&self) -> Result<()> {
        todo!()
    }

    /// Locks a table, view or sequence until the transaction ends.
    pub fn lock_table(&self, relation: Oid, mode: TableLock, wait: Wait) -> Result<()> {
        todo!()
    }

    /// Takes an advisory lock, for the session or else for the transaction. False if it was skipped.
    pub fn lock_advisory(&self, key: AdvisoryKey, shared: bool, for_session: bool, wait: Wait) -> Result<bool> {
        todo!()
    }

    /// Locks a row that `snapshot` or [`Self::find_conflict`] showed.
    pub fn lock_row(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        row: RowId,
        mode: RowLock,
        wait: Wait,
    ) -> Result<Locked> {
        todo!()
    }

    /// Inserts a row, given as one value of the right type for each column, and fills in its generated columns.
    /// `context` evaluates CHECK constraints.
    pub fn insert(&self, table: &Arc<Table>, values: &mut [Value], context: &dyn Context) -> Result<RowId> {
        todo!()
    }

    /// Gives a row new values, as [`Self::insert`] takes them.
    pub fn update(
        &self,
        table: &Arc<Table>,
        row: &LockedRow,
        values: &mut [Value],
        context: &dyn Context,
    ) -> Result<()> {
        todo!()
    }

    pub fn delete(&self, table: &Arc<Table>, row: &LockedRow) -> Result<()> {
        todo!()
    }

    /// For ON CONFLICT: the row that has the same key as `values` in one of these unique indexes, after waiting for
    /// transactions that write that key. With none, the keys stay reserved, so an insert cannot fail on them.
    /// Checks NOT NULL and CHECK first, and fills in generated columns.
    pub fn find_conflict(
        &self,
        table: &Arc<Table>,
        indexes: &[Oid],
        values: &mut [Value],
        context: &dyn Context,
    ) -> Result<Option<RowId>> {
        todo!()
    }

    /// For referential actions, after a parent with the values `parent` was deleted or its key updated: the children
    /// that this leaves without a parent, locked for update. A duplicate of the parent keeps them all.
    pub fn referencing_rows(&self, foreign_key: &Constraint, parent: &[Value]) -> Result<Vec<LockedRow>> {
        todo!()
    }

    /// Marks the start of a statement that writes, for [`Self::check_constraints`].
    pub fn start_writing(&self) -> PendingChecks {
        todo!()
    }

    /// Ends a statement that wrote, after its referential actions: checks foreign keys and deferrable unique keys,
    /// except those that are deferred.
    pub fn check_constraints(&self, since: PendingChecks) -> Result<()> {
        todo!()
    }

    /// `SET CONSTRAINTS`, for all of them if none are given.
    pub fn set_constraints(&self, constraints: Option<&[Oid]>, deferred: bool) -> Result<()> {
        todo!()
    }

    /// Whether a constraint or constraint trigger is deferred at the moment.
    pub fn is_deferred(&self, oid: Oid, deferral: crate::catalog::Deferral) -> bool {
        todo!()
    }

    /// Deletes every row. The caller sees to foreign keys.
    pub fn truncate(&self, table: Oid) -> Result<()> {
        todo!()
    }

    /// The OID for an object about to be created with this name in `parent`: a schema, table, type, or 0 for a
    /// schema. Another node that asks the same gets the same. A function's name should include its argument types.
    pub fn new_oid(&self, kind: ObjectKind, parent: Oid, name: &str) -> Result<Oid> {
        todo!()
    }

    /// Creates an object, or changes the one with its OID. Checks rights and that the name is free, takes the table's
    /// lock, and checks existing rows against a new unique index, validated constraint or NOT NULL.
    pub fn define(&self, definition: Definition, context: &dyn Context) -> Result<()> {
        todo!()
    }

    /// Adds a column in which rows that do not know it, now or when they arrive, hold `missing`. No row is written.
    pub fn add_column(&self, column: Column, missing: &Value, context: &dyn Context) -> Result<()> {
        todo!()
    }

    /// Changes a column's type to `column.data_type`. `convert` makes the new value from a row as it was. `is_cast`
    /// says that it only casts the column, so that late writes of the old type can be converted as well.
    /// Expressions that use the column must be defined anew afterwards.
    pub fn change_column_type(
        &self,
        column: Column,
        is_cast: bool,
        convert: &mut dyn FnMut(&[Value]) -> Result<Value>,
    ) -> Result<()> {
        todo!()
    }

    /// Drops an object. A table takes its rows and parts with it, and a constraint its index. The caller first drops
    /// whatever else depends on it.
    pub fn drop_object(&self, oid: Oid) -> Result<()> {
        todo!()
    }

    pub fn set_comment(&self, object: Oid, part: i16, text: Option<String>) -> Result<()> {
        todo!()
    }

    pub fn set_scope(&self, table: Oid, rule: ScopeRule) -> Result<()> {
        todo!()
    }

    /// `nextval`.
    pub fn next_value(&self, sequence: Oid) -> Result<i64> {
        todo!()
    }

    /// `setval`, and `RESTART`.
    pub fn set_value(&self, sequence: Oid, value: i64, is_called: bool) -> Result<()> {
        todo!()
    }

    /// A sequence's `last_value` and `is_called`.
    pub fn sequence_position(&self, sequence: Oid) -> Result<(i64, bool)> {
        todo!()
    }

    /// Warnings for the client that have come up since the last call.
    pub fn take_warnings(&self) -> Vec<String> {
        Vec::new()
    }

    /// `siding.dismiss`. False if the row has no entry that can be dismissed.
    pub fn dismiss(&self, row: RowId) -> Result<bool> {
        todo!()
    }
}

/// Where a statement's checks begin among the transaction's.
#[derive(Clone, Copy, Debug)]
pub struct PendingChecks(usize);

/// The rows that a statement reads. It is cheap to clone, and neither it nor its scans borrow anything.
#[derive(Clone)]
pub struct Snapshot;

impl Snapshot {
    /// All rows, in the order of their ids. `columns` are the positions to decode.
    pub fn scan(&self, table: &Arc<Table>, columns: &[usize]) -> Result<Scan> {
        todo!()
    }

    /// The rows in a range of an index, in its order (then by row id) or the reverse.
    pub fn scan_index(
        &self,
        table: &Arc<Table>,
        index: Oid,
        range: &KeyRange,
        backwards: bool,
        columns: &[usize],
    ) -> Result<Scan> {
        todo!()
    }

    /// The row with this `_row_id`, if there is one.
    pub fn scan_row(&self, table: &Arc<Table>, row: RowId, columns: &[usize]) -> Result<Scan> {
        todo!()
    }

    /// How many committed rows a table has (for a temporary table: how many rows). The same on nodes with the same
    /// data.
    pub fn committed_rows(&self, table: &Table) -> u64 {
        todo!()
    }

    /// `siding.conflicts`, in an order that is the same on every node.
    pub fn conflicts(&self) -> Result<Vec<Conflict>> {
        todo!()
    }

    /// `siding.check()`: every disagreement between rows, indexes and fingerprints.
    pub fn check(&self) -> Result<Vec<Disagreement>> {
        todo!()
    }
}

/// A stream of rows.
pub struct Scan;

impl Scan {
    /// Moves to the next row and writes each wanted column to `row[position]`, leaving the other slots alone.
    pub fn next(&mut self, row: &mut [Value]) -> Result<Option<RowId>> {
        todo!()
    }
}

/// One row of `siding.conflicts`.
#[derive(Clone, Debug, PartialEq)]
pub struct Conflict {
    pub kind: &'static str,
    pub table_name: String,
    pub constraint_name: Option<String>,
    pub row_id: RowId,
    /// jsonb.
    pub row_data: Value,
    pub written_by: Option<String>,
    /// timestamptz.
    pub written_at: Value,
}

/// One row of `siding.check()`.
#[derive(Clone, Debug, PartialEq)]
pub struct Disagreement {
    pub object: String,
    pub row_id: Option<RowId>,
    pub problem: String,
}
/// Part of an index: keys that start with `equal`, and whose next part is between the bounds.
///
/// A NULL in `equal` matches NULL. The bounds are in the order of values, whichever way the index runs, and if there is
/// one, NULL is outside it. Values have the key's type, or one with the same key encoding.
#[derive(Clone, Debug)]
pub struct KeyRange {
    pub equal: Vec<Value>,
    pub lower: Bound<Value>,
    pub upper: Bound<Value>,
}

impl KeyRange {
    pub fn equal(equal: Vec<Value>) -> Self {
        Self { equal, lower: Bound::Unbounded, upper: Bound::Unbounded }
    }
}
