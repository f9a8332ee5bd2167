//! What this crate asks of the session that it runs in.
//!
//! A query knows nothing of search paths, system catalogs or procedural languages. The [`Host`] gives names their
//! meaning while a statement is bound, and runs whatever is not a table or a built-in function while it executes.

use std::sync::Arc;

use siding_syntax::ast;
use siding_tables::catalog::{Policy, Timing, Trigger, View};
use siding_tables::{Oid, Snapshot, Table, Transaction};
use siding_values::{Context, Field, Function, Result, Type, Value};

use crate::{Memory, Needs};

/// The session. Its methods may run further statements, so none of them may hold a lock or a borrow for long.
pub trait Host: Context {
    fn transaction(&self) -> &Transaction;

    /// The relation with this name in the search path, or 42P01.
    fn relation(&self, name: &ast::Name) -> Result<Relation>;

    /// Stays the same for as long as the next three methods give the same answers.
    fn rights_version(&self) -> u64;

    /// Fails with 42501 unless the current role may do all this.
    fn permit(&self, needs: &Needs) -> Result<()>;

    /// Fails with 42501 if the name has a schema that the current role may not use.
    fn permit_name(&self, name: &ast::Name) -> Result<()>;

    /// If row-level security applies, the policies for the current role or, `through` a view, for its owner.
    fn policies(&self, table: Oid, through: Option<Oid>) -> Option<Vec<Arc<Policy>>>;

    /// The type with this name and modifier, or 42704.
    fn data_type(&self, name: &ast::TypeName) -> Result<Type>;

    /// The collation with this name, or 42704. `None` for one that orders text by its bytes.
    fn collation(&self, name: &ast::Name) -> Result<Option<siding_values::Collation>>;

    /// Every function with this name, built-in ones included, in the order of the search path.
    fn functions(&self, name: &ast::Name) -> Result<Vec<Arc<Function>>>;

    /// Whether this name must not be taken for an extension's function, in SQL that has not been stored.
    fn hides_extensions_function(&self, _name: &ast::Name) -> bool {
        false
    }

    /// Whether the operators of `citext` are off the search path, for SQL that `is_stored` in the schema or that is not.
    fn hides_citext(&self, _is_stored: bool) -> bool {
        false
    }

    /// Told of each operand that is cast to `text` for that reason.
    fn note_citext_as_text(&self, _operand: &ast::Expr) {}

    /// Writes out the bodies of users' functions in place of their calls, as was done in the expressions of indexes.
    fn inline_functions(&self, expr: &mut siding_values::Expr);

    /// The rows of a [`VirtualRelation`]. A statement asks once for each relation that it reads.
    fn virtual_rows(&self, relation: Oid, snapshot: &Snapshot) -> Result<Arc<Vec<Vec<Value>>>>;

    /// Begins to read a [`VirtualRelation`] that is too large for [`Self::virtual_rows`]. `None` for any other.
    fn open_virtual(
        &self,
        relation: Oid,
        snapshot: &Snapshot,
        read: &VirtualRead,
    ) -> Result<Option<VirtualCursor>>;

    /// Told that a query uses a *listed row* of this table. That is a row of a [`VirtualRelation`] which has a table's
    /// values as `jsonb`, and the table's OID after its last column.
    fn note_listed_row(&self, table: Oid, was_private: bool) -> Result<()>;

    /// Told of each row that a statement has inserted, and of both versions of each that it has updated.
    fn note_stored_row(
        &self,
        _table: &Arc<siding_tables::Table>,
        _id: siding_tables::RowId,
        _versions: &[&[Value]],
    ) -> Result<()> {
        Ok(())
    }

    /// Whether a function, a variable or a trigger's row may have brought the total of this `sum_or_set` column into what the
    /// running statement assigns to it.
    fn is_assigned_its_total(&self, _column: Oid) -> bool {
        false
    }

    /// Whether a row that a BEFORE INSERT trigger has returned to the running statement may be made of that total.
    fn has_trigger_returned_total(&self, _column: Oid) -> bool {
        false
    }

    /// Told before the first BEFORE or INSTEAD OF trigger of each row.
    fn begin_triggered_row(&self, _relation: Oid, _event: crate::Event) {}

    /// Whether a trigger's `WHEN` condition holds.
    fn trigger_condition_holds(&self, firing: Firing) -> Result<bool>;

    /// Fires a trigger if its `WHEN` condition holds, or queues it if it is deferred. For an AFTER trigger of a row the
    /// caller has tested that already, when the row was written.
    ///
    /// Only for a row trigger that is BEFORE or INSTEAD OF does the result matter: it is the row to go on with (the
    /// new one, or for a DELETE the old one, if the trigger did not fire), or `None` to skip the row.
    fn fire_trigger(&self, firing: Firing) -> Result<Option<Vec<Value>>>;

    /// Carries out a referential action on a table, whose triggers it may fire as the owner. `pg_trigger_depth()` counts it as a trigger.
    fn within_action(&self, table: Oid, act: Box<dyn FnOnce() -> Result<()> + '_>) -> Result<()>;

    /// The session's budget, which sorts, hash tables and buffers draw on.
    fn memory(&self) -> &Memory;
}

/// Something that FROM can name.
#[derive(Clone, Debug)]
pub enum Relation {
    Table(Arc<Table>),
    View(Arc<View>),
    Virtual(Arc<VirtualRelation>),
}

impl Relation {
    pub fn oid(&self) -> Oid {
        match self {
            Self::Table(table) => table.oid,
            Self::View(view) => view.oid,
            Self::Virtual(relation) => relation.oid,
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) => &table.name,
            Self::View(view) => &view.name,
            Self::Virtual(relation) => &relation.name,
        }
    }
}

/// A relation whose rows the host computes: a system catalog, a sequence, or one of the `siding` schema's.
#[derive(Clone, Debug)]
pub struct VirtualRelation {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub columns: Vec<Field>,
    /// The position of a column by which the host can [look rows up](VirtualRead::keys), also for a join.
    pub key: Option<usize>,
}

/// What a query needs of a [`VirtualRelation`]. The host may give it more.
pub struct VirtualRead<'a> {
    /// The positions of the columns that it reads.
    pub wanted: &'a [usize],
    /// The values among which its [key](VirtualRelation::key) must be, if the query says so.
    pub keys: Option<&'a [Value]>,
    /// The value that the column at a position must equal, if the query says so.
    pub required_value: &'a dyn Fn(usize) -> Result<Option<Value>>,
    /// Whether the statement has begun to read the relation before.
    pub is_repeated: bool,
}

/// Gives the next row of a [`VirtualRelation`].
pub type VirtualCursor = Box<dyn FnMut() -> Result<Option<Vec<Value>>>>;

/// One firing of a trigger.
#[derive(Clone, Copy)]
pub struct Firing<'a> {
    /// It is enabled, and its events and `UPDATE OF` columns match.
    pub trigger: &'a Arc<Trigger>,
    pub event: Event,
    /// The row type of the table or view, which carries its schema and name.
    pub row_type: &'a Type,
    pub old: Option<&'a [Value]>,
    pub new: Option<&'a [Value]>,
    /// All that the statement wrote, for an AFTER trigger that has a `REFERENCING` clause.
    pub old_table: &'a [Vec<Value>],
    pub new_table: &'a [Vec<Value>],
    /// For a BEFORE trigger of an updated row.
    pub sums: &'a [SumInRow],
}

/// A `sum_or_set` column of a row that BEFORE triggers may change.
pub struct SumInRow {
    pub position: usize,
    pub column: Oid,
    /// Whether its new value is computed from the row's own total, if that is known. Each trigger brings it up to date.
    pub adds: std::cell::Cell<Option<bool>>,
}

/// The three things that can happen to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Insert,
    Update,
    Delete,
}

/// Whether a trigger is one for this time and this event.
pub(crate) fn fires(trigger: &Trigger, timing: Timing, event: Event) -> bool {
    let events = trigger.events;
    trigger.timing == timing && [events.insert, events.update, events.delete][event as usize]
}

/// Implements the session's part of [`Context`] for a type whose `host` field is a `&dyn Host`.
macro_rules! forward_to_host {
    () => {
        fn settings(&self) -> &siding_values::Settings {
            self.host.settings()
        }

        fn transaction_time(&self) -> i64 {
            self.host.transaction_time()
        }

        fn statement_time(&self) -> i64 {
            self.host.statement_time()
        }

        fn check_interrupt(&self) -> Result<()> {
            self.host.check_interrupt()
        }

        fn note_large_value(&self, value: &siding_values::Value) -> Result<()> {
            self.host.note_large_value(value)
        }

        fn check_room(&self, bytes: usize) -> Result<()> {
            self.host.check_room(bytes)
        }

        fn note_literal(&self, text: &str, ty: &siding_values::Type) {
            self.host.note_literal(text, ty)
        }

        fn check_label(
            &self,
            label: &siding_values::EnumLabel,
            ty: &siding_values::Type,
        ) -> Result<()> {
            self.host.check_label(label, ty)
        }

        fn check_may_seed(&self, function: &siding_values::Function) -> Result<()> {
            self.host.check_may_seed(function)
        }

        fn is_strict(&self, function: &siding_values::Function) -> bool {
            self.host.is_strict(function)
        }

        fn call_host(&self, call: &siding_values::Call) -> Result<siding_values::Value> {
            self.host.call_host(call)
        }

        fn undoing_on_error(
            &self,
            work: &dyn Fn() -> Result<siding_values::Value>,
        ) -> Result<siding_values::Value> {
            self.host.undoing_on_error(work)
        }

        fn host(&self) -> Option<&dyn std::any::Any> {
            self.host.host()
        }

        fn search_setting(&self, name: &str) -> Result<String> {
            self.host.search_setting(name)
        }

        fn object_oid(&self, ty: &siding_values::Type, name: &str) -> Result<u32> {
            self.host.object_oid(ty, name)
        }

        fn object_name(&self, ty: &siding_values::Type, oid: u32) -> Option<String> {
            self.host.object_name(ty, oid)
        }
    };
}

pub(crate) use forward_to_host;
