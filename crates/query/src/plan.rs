//! The tree of steps that a statement becomes.
//!
//! Steps do not hand rows to each other. Every column that a statement reads or computes has one [`Slot`] in a flat
//! frame, and a step yields a row by writing its own slots there. So a join copies nothing, an expression means the
//! same wherever the planner moves it, and a lateral or correlated reference is an ordinary column.
//!
//! The binder makes a tree that is right but naive: full scans, and joins in the order written. The planner makes a
//! better tree of the same type.

mod access;
mod grouping;
mod slots;
mod write;

use std::sync::Arc;

use siding_tables::{RowLock, Table, Wait};
use siding_values::key::Order;
use siding_values::{Expr, ExprKind, Text, Type, Volatility};

pub use access::{Access, IndexRange, KeyBound, KeyValues, Probe, Search};
pub use grouping::{Aggregate, AggregateCall, Frame, FrameBound, Window, WindowCall};
pub use slots::{Slots, add_reads, reads_any, reads_only, substitute};
pub use write::{Action, Arbiters, Clause, OnConflict, Recheck, RowCheck, Write, WriteTarget};

use crate::VirtualRelation;

/// A place in the frame. `ExprKind::Column` holds one.
pub type Slot = usize;

/// What is known about a slot.
#[derive(Clone, Debug)]
pub struct SlotInfo {
    pub ty: Type,
    /// The alias of its relation and its own name, for EXPLAIN and for errors. Either may be empty.
    pub relation: Text,
    pub name: Text,
    /// The table and position, if a scan fills it.
    pub source: Option<(Arc<Table>, usize)>,
}

/// A whole statement, before or after planning.
#[derive(Clone, Debug)]
pub struct Plan {
    pub root: Node,
    /// The result's columns, evaluated against each row of the root.
    pub outputs: Vec<Expr>,
    /// By the id in `ExprKind::Subquery`. After planning, those that nothing uses are `None`.
    pub subqueries: Vec<Option<Subquery>>,
    /// The queries of all WITH clauses, likewise.
    pub common_tables: Vec<Option<CommonTable>>,
    pub slots: Arc<Vec<SlotInfo>>,
    /// Parts of conditions that are the same for all rows. They stand there as parameters, from [`FIRST_HOISTED`] on.
    pub hoisted: Vec<Expr>,
}

pub const FIRST_HOISTED: usize = 1 << 20;

impl Plan {
    /// Visits the nodes of the statement itself, of its subqueries and of its WITH clauses.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Node)) {
        let subqueries = self
            .subqueries
            .iter()
            .flatten()
            .map(|subquery| &subquery.node);
        let tables = self.common_tables.iter().flatten().map(|table| &table.node);
        [&self.root]
            .into_iter()
            .chain(subqueries)
            .chain(tables)
            .for_each(|root| root.walk(visit));
    }
}

/// A step with its inputs.
#[derive(Clone, Debug)]
pub struct Node {
    pub step: Step,
    pub inputs: Vec<Node>,
    pub estimate: Estimate,
    /// The length of the longest path down from here, which the binder limits.
    pub height: usize,
    /// Whether this is a subquery that PostgreSQL would not merge into the query around it. Its rows
    /// are not [rechecked](Recheck), unless they are locked themselves.
    pub stands_apart: bool,
    /// Whether the binder has put a query of WITH here. `FOR UPDATE` does not reach into those.
    pub is_named_query: bool,
    /// Whether this is a [`Step::Filter`] whose input has rows that the query above must not learn of. Only conditions that can
    /// neither fail nor tell what they are given may pass it.
    pub is_barrier: bool,
}

/// What the planner expects of one run of a node. Costs are roughly microseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    pub rows: f64,
    /// The cost before the first row.
    pub startup: f64,
    pub total: f64,
    /// How many leading keys of the order that was asked for the rows are in.
    pub sorted: usize,
}

#[derive(Clone, Debug)]
pub enum Step {
    /// One row with no columns.
    Unit,
    Scan(Scan),
    /// Reads further columns of the rows that a scan below has given, once it is known that they are needed.
    Fetch(Scan),
    /// Has other threads run its input, each on some of the rows of the leftmost scan, and yields the rows in their order.
    Gather(Gather),
    Virtual(VirtualScan),
    Values(Values),
    /// Reads a query of WITH.
    Common(CommonScan),
    /// Reads the rows of the last round of the [`Step::Recursive`] that has this generation slot.
    Work {
        name: Text,
        generation: Slot,
        slots: Vec<Slot>,
    },
    /// Keeps the rows for which all conditions hold.
    Filter(Vec<Expr>),
    /// Runs its input only if conditions hold that do not depend on it.
    Gate(Vec<Expr>),
    /// Gives this slot a new value each time that its input starts. A volatile query of WITH that reads outer values
    /// counts the slot among them, so that its rows are not kept for the next outer row, even if that one is equal.
    Restart(Slot),
    /// Computes further slots. None of the expressions reads another's slot.
    Project(Vec<(Slot, Expr)>),
    /// Repeats each row for the results of set-returning functions.
    Expand(Expand),
    Join(Join),
    Aggregate(Box<Aggregate>),
    Window(Box<Window>),
    Sort(Sort),
    /// Keeps the first row for each value of the keys. If `adjacent`, equal keys are known to arrive together.
    Distinct {
        keys: Vec<Expr>,
        adjacent: bool,
    },
    Limit(Box<Limit>),
    /// The rows of each input in turn. They all write the same slots.
    Append,
    /// INTERSECT or EXCEPT of two inputs that both write `slots`.
    Compare {
        intersect: bool,
        all: bool,
        slots: Vec<Slot>,
    },
    /// Runs its first input, and then its second until that adds nothing. Both write `slots`. `generation` gets a new
    /// value for each round, so that whatever was remembered about the last round is seen to be stale.
    Recursive {
        all: bool,
        generation: Slot,
        slots: Vec<Slot>,
    },
    Lock(Lock),
    Write(Box<Write>),
}

/// A table's columns in consecutive slots, followed by the row id.
#[derive(Clone, Debug)]
pub struct TableSlots {
    pub table: Arc<Table>,
    pub first: Slot,
}

impl TableSlots {
    pub fn row_id(&self) -> Slot {
        self.first + self.table.columns.len()
    }

    pub fn columns(&self) -> std::ops::Range<Slot> {
        self.first..self.row_id()
    }

    pub fn contains(&self, slot: Slot) -> bool {
        (self.first..=self.row_id()).contains(&slot)
    }
}

#[derive(Clone, Debug)]
pub struct Scan {
    pub slots: TableSlots,
    pub alias: Text,
    pub access: Access,
    /// The positions of the columns that anything reads.
    pub wanted: Vec<usize>,
}

#[derive(Clone, Debug)]
pub struct Gather {
    /// How many rows of the scan a thread takes at a time.
    pub portion: usize,
    /// The input's slots that are read later.
    pub carried: Vec<Slot>,
}

#[derive(Clone, Debug)]
pub struct VirtualScan {
    pub relation: Arc<VirtualRelation>,
    pub alias: Text,
    pub first: Slot,
    pub wanted: Vec<usize>,
    /// [`Access::Rows`] goes by the relation's [key](VirtualRelation::key).
    pub access: Access,
}

#[derive(Clone, Debug)]
pub struct Values {
    /// Shared, because a list may be very long and the planner copies steps.
    pub rows: Arc<Vec<Vec<Expr>>>,
    pub slots: Vec<Slot>,
}

#[derive(Clone, Debug)]
pub struct CommonScan {
    pub id: usize,
    pub name: Text,
    pub slots: Vec<Slot>,
    /// The slots of outer queries on which the rows depend.
    pub outer: Vec<Slot>,
}

/// Whether it is a call that can give any table's values, as one of `siding.row_data` does.
pub(crate) fn gives_listed_rows(call: &Expr) -> bool {
    let siding_values::ExprKind::Call { function, .. } = &call.kind else {
        return false;
    };
    let has_values = |ty: &Type| ty.is(&Type::JSONB) || ty.is(&Type::BYTEA);
    let mut fields = call.ty.fields().into_iter().flatten();
    function.schema == "siding" && (has_values(&call.ty) || fields.any(|it| has_values(&it.ty)))
}

/// Functions that run side by side; those that end early are padded with NULL.
#[derive(Clone, Debug)]
pub struct Expand {
    pub calls: Vec<SetCall>,
    pub ordinality: Option<Slot>,
}

#[derive(Clone, Debug)]
pub struct SetCall {
    pub call: Expr,
    pub slots: Vec<Slot>,
    /// Whether each result is a record whose fields go to the slots, rather than a value for the only slot.
    pub spread: bool,
    /// Whether it is called only once, however often its results are read: a volatile function in FROM that reads no slot.
    pub is_kept: bool,
}

/// Which rows a join yields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    /// Made only by the planner, when it hashes the preserved side of a left join.
    Right,
    Full,
    /// The left rows that have a match, once each.
    Semi,
    /// The left rows that have none.
    Anti,
    /// The last two with their sides changed, which the planner makes when it hashes the rows that they yield.
    RightSemi,
    RightAnti,
}

impl JoinKind {
    /// Whether it yields some rows of its right input only once the left one has ended.
    pub fn yields_leftovers(self) -> bool {
        matches!(self, Self::Right | Self::Full) || self.yields_only_leftovers()
    }

    pub fn yields_only_leftovers(self) -> bool {
        matches!(self, Self::RightSemi | Self::RightAnti)
    }
}

#[derive(Clone, Debug)]
pub struct Join {
    pub kind: JoinKind,
    pub conditions: Vec<Expr>,
    /// Pairs of a left and a right expression that must be equal, by which the right input is kept in a hash table.
    /// With no pairs it is simply kept. With `None` it is run anew for each left row, and may read that row's slots.
    pub hash: Option<Vec<(Expr, Expr)>>,
    /// Whether `hash` has one pair and both inputs ascend by it, so that they are read side by side and no table is needed.
    pub is_merge: bool,
    /// The slots of each input that are read later: those to keep, or to fill with NULL.
    pub carried: [Vec<Slot>; 2],
    /// The slots from outside that the right input and its keys read. What is kept of it is good for one value of these.
    pub outer: Vec<Slot>,
    /// Whether the right input has no effects, and always gives the same rows for the same outer values.
    pub is_repeatable: bool,
}

impl Join {
    pub fn new(kind: JoinKind, conditions: Vec<Expr>) -> Self {
        let (carried, outer) = Default::default();
        Self {
            kind,
            conditions,
            hash: None,
            is_merge: false,
            carried,
            outer,
            is_repeatable: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct SortKey {
    pub expr: Expr,
    pub order: Order,
}

impl SortKey {
    pub fn ascending(expr: Expr) -> Self {
        Self {
            expr,
            order: Order::ASCENDING,
        }
    }
}

/// A stable sort.
#[derive(Clone, Debug)]
pub struct Sort {
    pub keys: Vec<SortKey>,
    /// How many leading keys the input is already in order of.
    pub presorted: usize,
    /// The input's slots that are read later.
    pub carried: Vec<Slot>,
}

#[derive(Clone, Debug, Default)]
pub struct Limit {
    pub count: Option<Expr>,
    pub offset: Option<Expr>,
    /// For `WITH TIES`: rows past the limit are kept while these equal the last row's.
    pub ties: Vec<Expr>,
}

/// `FOR UPDATE` and its kin.
#[derive(Clone, Debug, Default)]
pub struct Lock {
    pub tables: Vec<(TableSlots, RowLock, Wait)>,
    /// The tables that the query has locked before a join or a sort. `WHERE CURRENT OF` finds their rows here.
    pub locked_below: Vec<TableSlots>,
    pub recheck: Vec<Recheck>,
    /// The slots that it fills from the rows that it has locked, so that no step below has to keep them.
    pub supplied: Vec<Slot>,
}

impl Lock {
    /// The tables whose rows are locked, here or below.
    pub fn all_tables(&self) -> impl Iterator<Item = &TableSlots> {
        let own = self.tables.iter().map(|(slots, ..)| slots);
        own.chain(&self.locked_below)
    }
}

/// A query within an expression. It runs in a frame of its own.
#[derive(Clone, Debug)]
pub struct Subquery {
    pub kind: SubqueryKind,
    pub node: Node,
    /// What `kind` makes of each row.
    pub result: Expr,
    /// The slots that the expression's first arguments go to: the outer columns that the query reads.
    pub outer: Vec<Slot>,
    /// The slots that its other arguments go to, which only `result` reads: the left side of `IN`.
    pub operands: Vec<Slot>,
    pub volatile: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubqueryKind {
    /// The result for the only row, or NULL if there is none.
    Scalar,
    Exists,
    /// The results of all rows.
    Array,
    /// Whether the result is true for any row.
    Any,
}

/// A query of WITH. It runs in a frame of its own, once and only as far as it is read.
#[derive(Clone, Debug)]
pub struct CommonTable {
    pub name: Text,
    pub node: Node,
    pub slots: Vec<Slot>,
    /// Whether the planner may put the query in the place of its only reference, which has the same slots.
    pub inline: bool,
    /// Whether that reference has been copied for a [`Recheck::Rerun`].
    pub is_rechecked: bool,
}

impl Node {
    pub fn new(step: Step, inputs: Vec<Node>) -> Self {
        let height = 1 + inputs.iter().map(|input| input.height).max().unwrap_or(0);
        Self {
            step,
            inputs,
            estimate: Estimate::default(),
            height,
            stands_apart: false,
            is_named_query: false,
            is_barrier: false,
        }
    }

    pub fn leaf(step: Step) -> Self {
        Self::new(step, Vec::new())
    }

    /// `step` over this node.
    pub fn then(self, step: Step) -> Self {
        Self::new(step, vec![self])
    }

    pub fn filter(self, conditions: Vec<Expr>) -> Self {
        if conditions.is_empty() {
            self
        } else {
            self.then(Step::Filter(conditions))
        }
    }

    pub fn barrier(self, conditions: Vec<Expr>) -> Self {
        Self {
            is_barrier: true,
            ..self.then(Step::Filter(conditions))
        }
    }

    pub fn project(self, assignments: Vec<(Slot, Expr)>) -> Self {
        if assignments.is_empty() {
            self
        } else {
            self.then(Step::Project(assignments))
        }
    }

    pub fn sort(self, keys: Vec<SortKey>) -> Self {
        if keys.is_empty() {
            self
        } else {
            self.then(Step::Sort(Sort {
                keys,
                presorted: 0,
                carried: Vec::new(),
            }))
        }
    }

    pub fn join(self, kind: JoinKind, right: Node, conditions: Vec<Expr>) -> Self {
        Self::new(Step::Join(Join::new(kind, conditions)), vec![self, right])
    }

    /// Leaves a [`Step::Unit`] in this node's place.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::leaf(Step::Unit))
    }

    /// Visits this node and then all below it.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Node)) {
        visit(self);
        self.inputs.iter().for_each(|input| input.walk(visit));
    }
}

/// Whether an expression calls a volatile function, itself or in a subquery.
pub fn is_volatile(expr: &Expr, subqueries: &[Option<Subquery>]) -> bool {
    let volatile_subquery = |id: usize| {
        subqueries[id]
            .as_ref()
            .is_some_and(|subquery| subquery.volatile)
    };
    expr.volatility() == Volatility::Volatile
        || (!subqueries.is_empty()
            && expr.any(&mut |part| matches!(part.kind, ExprKind::Subquery { id, .. } if volatile_subquery(id))))
}

/// The same, except that a subquery which reads nothing from outside does not count, since it is run only once.
pub fn varies_by_row(expr: &Expr, subqueries: &[Option<Subquery>]) -> bool {
    let is_run_anew =
        |it: &Subquery| it.volatile && !(it.outer.is_empty() && it.operands.is_empty());
    let varies = &mut |part: &Expr| matches!(part.kind, ExprKind::Subquery { id, .. } if subqueries[id].as_ref().is_some_and(is_run_anew));
    expr.volatility() == Volatility::Volatile || (!subqueries.is_empty() && expr.any(varies))
}
