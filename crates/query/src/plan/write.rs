//! The step that writes rows. INSERT, UPDATE and DELETE are each a MERGE with one clause.

use std::sync::Arc;

use siding_tables::catalog::{Index, View};
use siding_tables::{Oid, Table};
use siding_values::{Expr, Text};

use super::Slot;
use crate::{Command, Event};

/// Applies to each input row the first clause that fits it.
#[derive(Clone, Debug)]
pub struct Write {
    pub command: Command,
    pub target: WriteTarget,
    /// The target's columns start here and its row id follows them, which is NULL where MERGE found no match. They
    /// hold the old row for the clauses, and then the new row for RETURNING.
    pub first: Slot,
    pub clauses: Vec<Clause>,
    pub on_conflict: Option<OnConflict>,
    pub recheck: Vec<Recheck>,
    /// The conditions of views `WITH CHECK OPTION`, each with its view's name.
    pub view_checks: Vec<(Text, Expr)>,
    pub row_checks: Vec<RowCheck>,
    pub returning: Vec<(Slot, Expr)>,
}

/// What row-level security demands of a row that is written. It reads the row from the target's slots.
#[derive(Clone, Debug)]
pub struct RowCheck {
    pub event: Event,
    /// Otherwise it is of the row that a MERGE or an ON CONFLICT has found.
    pub is_of_new_row: bool,
    /// Whether a found row that fails it may not even be looked at.
    pub hides_row: bool,
    /// The name of a restrictive policy.
    pub policy: Option<Text>,
    pub condition: Expr,
}

#[derive(Clone, Debug)]
pub enum WriteTarget {
    Table(Arc<Table>),
    /// A view with INSTEAD OF triggers.
    View(Arc<View>),
}

#[derive(Clone, Debug)]
pub struct Clause {
    pub matched: bool,
    pub condition: Option<Expr>,
    pub action: Action,
}

#[derive(Clone, Debug)]
pub enum Action {
    Nothing,
    /// One value for each column.
    Insert(Vec<Expr>),
    /// Computes `shared`, which are the rows of `SET (a, b) = (SELECT ..)`, and then the new values by position.
    Update {
        shared: Vec<(Slot, Expr)>,
        columns: Vec<(usize, Expr)>,
    },
    Delete,
}

#[derive(Clone, Debug)]
pub struct OnConflict {
    pub arbiters: Arbiters,
    /// Where the columns of `excluded` start.
    pub excluded: Slot,
    /// `DO UPDATE`.
    pub update: Option<Clause>,
    /// The conditions of the views that the row to update must be visible through, each with its view's name.
    pub visible: Vec<(Text, Expr)>,
}

/// The unique indexes that an ON CONFLICT watches.
#[derive(Clone, Debug)]
pub enum Arbiters {
    Known(Vec<Oid>),
    /// Those that have these keys, and cover the rows that meet these conditions. Either may have parameters.
    Described {
        keys: Vec<Expr>,
        conditions: Vec<Expr>,
        candidates: Vec<Index>,
    },
}

/// In READ COMMITTED, a row that changed while its lock was awaited is put into its slots, and all that led to its
/// being chosen is done again, with the rows that it was joined to as they were.
#[derive(Clone, Debug)]
pub enum Recheck {
    Test(Expr),
    Compute(Slot, Expr),
    /// The right side of a left join. If its steps fail, the row stays, with NULL in that side's slots.
    Optional {
        steps: Vec<Recheck>,
        slots: Vec<Slot>,
    },
    /// A UNION ALL, whose `rows` are an array of records. If what they depend on has changed, it is run again, as in
    /// PostgreSQL, and the first row that passes the later steps goes to `slots`.
    Rerun {
        rows: Expr,
        slots: Vec<Slot>,
        /// Other values that later steps test the row against. If only these have changed, the old row is tried first.
        tied_to: Vec<Expr>,
        /// False if a left join made the row up, so that there is none to keep.
        is_present: Expr,
    },
}

impl Action {
    pub fn event(&self) -> Option<Event> {
        match self {
            Self::Nothing => None,
            Self::Insert(_) => Some(Event::Insert),
            Self::Update { .. } => Some(Event::Update),
            Self::Delete => Some(Event::Delete),
        }
    }
}

impl Recheck {
    /// Whether a [`Self::Rerun`] here compares a slot with its old value.
    pub fn needs_old_value_of(&self, slot: Slot) -> bool {
        match self {
            Self::Test(_) | Self::Compute(..) => false,
            Self::Optional { steps, .. } => steps.iter().any(|step| step.needs_old_value_of(slot)),
            Self::Rerun { rows, tied_to, .. } => {
                let reads_it = |expr| super::reads_any(expr, |read| read == slot);
                reads_it(rows) || tied_to.iter().any(reads_it)
            }
        }
    }

    pub fn for_each_expression_mut(&mut self, visit: &mut impl FnMut(&mut Expr)) {
        match self {
            Self::Test(expr) | Self::Compute(_, expr) => visit(expr),
            Self::Rerun {
                rows,
                tied_to,
                is_present,
                ..
            } => {
                visit(rows);
                visit(is_present);
                tied_to.iter_mut().for_each(visit);
            }
            Self::Optional { steps, .. } => steps
                .iter_mut()
                .for_each(|step| step.for_each_expression_mut(visit)),
        }
    }

    pub fn for_each_expression<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        match self {
            Self::Test(expr) | Self::Compute(_, expr) => visit(expr),
            Self::Rerun {
                rows,
                tied_to,
                is_present,
                ..
            } => {
                visit(rows);
                visit(is_present);
                tied_to.iter().for_each(visit);
            }
            Self::Optional { steps, .. } => steps
                .iter()
                .for_each(|step| step.for_each_expression(visit)),
        }
    }
}

impl WriteTarget {
    pub fn oid(&self) -> Oid {
        match self {
            Self::Table(table) => table.oid,
            Self::View(view) => view.oid,
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) => &table.name,
            Self::View(view) => &view.name,
        }
    }

    pub fn width(&self) -> usize {
        match self {
            Self::Table(table) => table.columns.len(),
            Self::View(view) => view.query.columns.len(),
        }
    }
}

impl Write {
    pub fn row_id(&self) -> Slot {
        self.first + self.target.width()
    }

    pub fn all_clauses(&self) -> impl Iterator<Item = &Clause> + Clone {
        self.clauses.iter().chain(
            self.on_conflict
                .iter()
                .flat_map(|on_conflict| &on_conflict.update),
        )
    }

    pub fn for_each_expression<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        for clause in self.all_clauses() {
            clause.condition.iter().for_each(&mut *visit);
            match &clause.action {
                Action::Nothing | Action::Delete => {}
                Action::Insert(values) => values.iter().for_each(&mut *visit),
                Action::Update { shared, columns } => shared
                    .iter()
                    .chain(columns)
                    .for_each(|(_, expr)| visit(expr)),
            }
        }
        self.recheck
            .iter()
            .for_each(|step| step.for_each_expression(visit));
        let visible = self
            .on_conflict
            .iter()
            .flat_map(|on_conflict| &on_conflict.visible);
        self.view_checks
            .iter()
            .chain(visible)
            .for_each(|(_, expr)| visit(expr));
        self.row_checks.iter().for_each(|it| visit(&it.condition));
        self.returning.iter().for_each(|(_, expr)| visit(expr));
    }

    pub fn for_each_expression_mut(&mut self, visit: &mut impl FnMut(&mut Expr)) {
        let (update, visible) = match &mut self.on_conflict {
            Some(on_conflict) => (on_conflict.update.as_mut(), &mut on_conflict.visible[..]),
            None => (None, &mut [][..]),
        };
        for clause in self.clauses.iter_mut().chain(update) {
            clause.condition.iter_mut().for_each(&mut *visit);
            match &mut clause.action {
                Action::Nothing | Action::Delete => {}
                Action::Insert(values) => values.iter_mut().for_each(&mut *visit),
                Action::Update { shared, columns } => shared
                    .iter_mut()
                    .chain(columns)
                    .for_each(|(_, expr)| visit(expr)),
            }
        }
        self.recheck
            .iter_mut()
            .for_each(|step| step.for_each_expression_mut(visit));
        self.view_checks
            .iter_mut()
            .chain(visible)
            .for_each(|(_, expr)| visit(expr));
        for check in &mut self.row_checks {
            visit(&mut check.condition);
        }
        self.returning.iter_mut().for_each(|(_, expr)| visit(expr));
    }
}
