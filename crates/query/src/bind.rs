//! Binding: from a syntax tree to a [`Plan`] in which every name is resolved and every type is known.
//!
//! The binder keeps a stack of [`Level`]s, one for each query that it is inside. It hands out slots as it meets
//! columns, and leaves the typing rules to `siding_values`. Whatever PostgreSQL refuses before it reads a row is
//! refused here, with the same SQLSTATE.

mod call;
mod citext;
mod collation;
mod conflict;
mod expression;
mod from;
mod grouping;
mod join;
mod later_names;
mod lock;
mod meaning;
mod naming;
mod policies;
mod privileges;
mod query;
mod relation;
mod scope;
mod search;
mod select;
mod subquery;
mod target;
mod window;
mod with;
mod write;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_syntax::ast::{self, Position};
use siding_tables::catalog::View;
use siding_tables::{Catalog, Oid, TableLock};
use siding_values::{
    Coercion, Context, Error, Expr, ExprKind, Field, Result, Text, Type, bail, error,
};

pub use from::record_offset;
pub use later_names::columns_known_to;
pub use meaning::{FullName, Meaning};
pub use naming::column_name;
pub use policies::columns_of_policy;
pub use relation::{has_option, row_type};
use scope::{Column, Item, Level, Place};

use crate::host::forward_to_host;
use crate::plan::{CommonTable, Node, Plan, Slot, SlotInfo, Step, Subquery, is_volatile};
use crate::{Host, Needs, OutputColumn, Parameters};

/// How tall a plan may be. Every pass over it is recursive.
const HEIGHT_LIMIT: usize = 2000;

/// How many expressions and slots any statement may gain by copying: from views, named windows and row comparisons.
const COPY_ALLOWANCE: usize = 300_000;

/// How many expressions and columns it may gain besides by reading views again. These are small, so a wide view can be
/// read often. The queries and relations of such a view, which are large, draw on [`COPY_ALLOWANCE`].
const REREAD_ALLOWANCE: usize = 700_000;

/// How many more copies it may gain for each expression that it spells out.
const COPIES_PER_EXPRESSION: usize = 32;

/// What a part of a named window counts as, since the window's syntax tree is copied too.
const NAMED_WINDOW_WEIGHT: usize = 4;

/// How many bytes of a literal that is bound again count as one part.
const BYTES_PER_PART: usize = 64;

/// PostgreSQL's limit, which the wire protocol's counts rely on.
const PARAMETER_LIMIT: usize = 65_535;

/// A statement as the binder leaves it.
pub struct Bound {
    pub plan: Plan,
    pub columns: Vec<OutputColumn>,
    pub parameter_types: Vec<Type>,
    pub catalog: Arc<Catalog>,
    pub uses: Uses,
}

/// What a statement touches.
#[derive(Default)]
pub struct Uses {
    pub locks: Vec<(Oid, TableLock)>,
    pub dependencies: BTreeSet<Oid>,
    /// Whether it writes or locks rows of a table that is not temporary.
    pub writes: bool,
    /// Whether it may read tables that `locks` does not name: in a user's function, or through a
    /// system relation such as `siding.conflicts`.
    pub reads_indirectly: bool,
    /// Whether it reads a relation that is computed, such as `pg_class`.
    pub reads_catalogs: bool,
    /// Whether it has a USING that compares `citext` with case, since the search path lacks its schema.
    pub joins_citext_as_text: bool,
    /// Whether the node held every scope, if the plan depends on that.
    pub held_everything: Option<bool>,
    /// The functions in FROM and the operands of `.*` that give the rows of a table: the [place](crate::record_offset) of each, and the table.
    pub row_functions: Vec<(u32, Oid)>,
    pub calls: Calls,
    /// Kept only for a stored statement, which [has used](Parameters::used) something.
    pub operators: Operators,
    pub needs: Needs,
    /// [`Host::rights_version`] before anything was bound.
    pub rights_version: u64,
    /// The first table whose policies apply.
    pub secured: Option<Arc<siding_tables::Table>>,
    /// Why it must not run, though it can be prepared.
    pub refusal: Option<Error>,
}

/// The types that the operands of a statement's own operators and INs have been given, by their places in its text.
pub type Operators = BTreeMap<u32, Vec<Type>>;

/// The functions that a statement's own text calls, by the places of their names in it.
pub type Calls = BTreeMap<u32, Arc<siding_values::Function>>;

/// A bound query whose select list is not yet in slots: its user decides what types it needs, and where.
struct Output {
    node: Node,
    columns: Vec<Column>,
}

pub struct Binder<'a> {
    host: &'a dyn Host,
    catalog: Arc<Catalog>,
    parameters: &'a Parameters,
    parameter_types: RefCell<Vec<Type>>,
    levels: Vec<Level>,
    slots: Vec<SlotInfo>,
    subqueries: Vec<Option<Subquery>>,
    common_tables: Vec<Option<CommonTable>>,
    /// The views whose definitions are being bound, outermost first.
    views: Vec<Arc<View>>,
    /// [`Parameters::used`], except within a column's default.
    used: Option<&'a [Oid]>,
    /// Whether a default, a check or another stored expression is being bound.
    is_in_stored_expression: bool,
    /// Whether that has only just been written, so that no dropped function is kept for its sake.
    is_new_expression: bool,
    /// The operands of the expression that is being bound whose collations yield to a COLLATE clause.
    overruled: Vec<*const ast::Expr>,
    /// The operands that are yet to be bound, and that are compared as `text` if they are `citext`.
    compared: BTreeSet<*const ast::Expr>,
    /// The slots without a table's column that [are bytewise](Self::is_bytewise).
    bytewise_slots: BTreeSet<Slot>,
    uses: Uses,
    /// What is left of [`COPY_ALLOWANCE`].
    copies_left: Cell<usize>,
    /// How much of [`REREAD_ALLOWANCE`] is used.
    reread: Cell<usize>,
    /// Whether a named window's definition is being bound, which happens anew for each call over it.
    in_named_window: bool,
    /// The views that have been bound at least once.
    known_views: BTreeSet<Oid>,
    /// Whether a view is being bound that was bound before.
    in_repeated_view: bool,
    /// What [`Self::count_unknown_columns`] has found for each view.
    unknown_columns: BTreeMap<Oid, usize>,
    /// Within how many views the names are that count as dependencies.
    depth_of_dependencies: usize,
    /// See [`RelationNeeds::through`](crate::RelationNeeds::through).
    through: Option<Oid>,
    /// The tables whose policies are being bound, and what the parameters of the innermost stand for.
    secured_tables: Vec<Oid>,
    inputs_of_policy: Vec<Expr>,
    /// While there is a list, each column that the text names is added to it, with its place.
    named_columns: Option<Vec<(u32, Expr)>>,
    /// While there is one, what each name means is added to it.
    meaning: Option<Meaning>,
}

impl Context for Binder<'_> {
    forward_to_host!();

    fn note_copy(&self, expr: &Expr) -> Result<()> {
        self.count_copies(expr.size())
    }

    fn may_vary(&self, expr: &Expr) -> bool {
        is_volatile(expr, &self.subqueries)
    }

    fn infer_parameter(&self, index: usize, ty: &Type) -> Result<()> {
        let mut types = self.parameter_types.borrow_mut();
        let Some(known) = types.get_mut(index) else {
            return Ok(());
        };
        if known.is_unknown() {
            *known = ty.without_typmod();
        } else if !known.is(ty) {
            let error = error!(
                AMBIGUOUS_PARAMETER,
                "inconsistent types deduced for parameter ${}",
                index + 1
            );
            return Err(error.with_detail(format!("{known} versus {ty}")));
        }
        Ok(())
    }
}

impl<'a> Binder<'a> {
    pub fn new(host: &'a dyn Host, parameters: &'a Parameters) -> Self {
        Self {
            host,
            catalog: host.transaction().catalog(),
            parameters,
            parameter_types: RefCell::new(parameters.types.clone()),
            levels: Vec::new(),
            slots: Vec::new(),
            subqueries: Vec::new(),
            common_tables: Vec::new(),
            views: Vec::new(),
            is_in_stored_expression: false,
            is_new_expression: false,
            overruled: Vec::new(),
            compared: BTreeSet::new(),
            bytewise_slots: BTreeSet::new(),
            used: parameters.used.as_deref(),
            uses: Uses {
                rights_version: host.rights_version(),
                ..Uses::default()
            },
            through: None,
            secured_tables: Vec::new(),
            inputs_of_policy: Vec::new(),
            named_columns: None,
            meaning: None,
            copies_left: Cell::new(COPY_ALLOWANCE),
            reread: Cell::new(0),
            in_named_window: false,
            known_views: BTreeSet::new(),
            in_repeated_view: false,
            depth_of_dependencies: 0,
            unknown_columns: BTreeMap::new(),
        }
    }

    pub fn bind_statement(mut self, statement: &ast::DataStatement) -> Result<Bound> {
        let output = self.statement(statement)?;
        self.finish(output)
    }

    /// Binds `SELECT expr`, and casts the result as PL/pgSQL's assignments do: through text if there is no other way.
    pub fn bind_value(mut self, expr: &ast::Expr, target: Option<&Type>) -> Result<Bound> {
        let select = ast::Select {
            targets: vec![ast::Target {
                expr: expr.clone(),
                alias: None,
            }],
            ..ast::Select::default()
        };
        let mut output = self.query(&ast::QueryBody::Select(Box::new(select)).into())?;
        let [column] = output.columns.as_mut_slice() else {
            bail!(
                SYNTAX_ERROR,
                "query returned {} columns",
                output.columns.len()
            );
        };
        if let Some(ty) = target {
            let mut value = column.expr.clone();
            if !siding_values::can_coerce(&value.ty, ty, Coercion::Assignment) {
                value = value
                    .coerce(&Type::TEXT, Coercion::Explicit, &self)?
                    .coerce(ty, Coercion::Explicit, &self)?;
            }
            column.expr = value.coerce(ty, Coercion::Assignment, &self)?;
        }
        self.finish(output)
    }

    /// Binds an expression that is kept in the schema, in which column `n` is slot `n`.
    pub fn bind_stored(
        mut self,
        expr: &ast::Expr,
        relation: &str,
        fields: &[Field],
        place: &'static str,
    ) -> Result<Expr> {
        self.is_in_stored_expression = true;
        let columns = fields
            .iter()
            .map(|field| self.new_column(relation, &field.name, field.ty.clone()))
            .collect();
        self.levels.push(Level::default());
        self.level().items.push(Item::new(relation, columns));
        self.expression_in(Place::stored(place), expr)
    }

    /// Has [`Self::bind_stored`] choose its functions as a query does.
    pub fn for_new_expression(mut self) -> Self {
        self.is_new_expression = true;
        self
    }

    fn statement(&mut self, statement: &ast::DataStatement) -> Result<Output> {
        match statement {
            ast::DataStatement::Query(query) => self.query(query),
            ast::DataStatement::Insert(insert) => {
                self.within(&insert.with, |binder| binder.insert(insert))
            }
            ast::DataStatement::Update(update) => {
                self.within(&update.with, |binder| binder.update(update))
            }
            ast::DataStatement::Delete(delete) => {
                self.within(&delete.with, |binder| binder.delete(delete))
            }
            ast::DataStatement::Merge(merge) => {
                self.within(&merge.with, |binder| binder.merge(merge))
            }
        }
    }

    /// Binds a query or a write in a level of its own.
    fn within(
        &mut self,
        with: &Option<ast::With>,
        bind: impl FnOnce(&mut Self) -> Result<Output>,
    ) -> Result<Output> {
        crate::check_stack()?;
        self.levels.push(Level::default());
        if let Some(with) = with {
            self.with(with)?;
        }
        let mut output = bind(self)?;
        if let Some(slot) = self.levels.pop().and_then(|level| level.restart) {
            output.node = output.node.then(Step::Restart(slot));
        }
        check_height(&output.node)?;
        Ok(output)
    }

    fn finish(mut self, output: Output) -> Result<Bound> {
        if self.uses.refusal.is_none() && !self.uses.needs.is_empty() {
            self.uses.refusal = self.host.permit(&self.uses.needs).err();
        }
        let (mut outputs, mut columns) = (Vec::new(), Vec::new());
        for column in output.columns {
            let expr = column.expr.settle(&self)?;
            columns.push(OutputColumn {
                name: column.name.into(),
                ty: expr.ty.clone(),
                origin: column.origin,
            });
            outputs.push(expr);
        }
        let parameter_types = self.parameter_types.into_inner();
        if let Some(index) = parameter_types.iter().position(Type::is_unknown) {
            bail!(
                INDETERMINATE_DATATYPE,
                "could not determine data type of parameter ${}",
                index + 1
            );
        }
        let (subqueries, common_tables, slots) =
            (self.subqueries, self.common_tables, Arc::new(self.slots));
        let plan = Plan {
            root: output.node,
            outputs,
            subqueries,
            common_tables,
            slots,
            hoisted: Vec::new(),
        };
        Ok(Bound {
            plan,
            columns,
            parameter_types,
            catalog: self.catalog,
            uses: self.uses,
        })
    }

    fn count_copies(&self, count: usize) -> Result<()> {
        let left = self
            .copies_left
            .get()
            .checked_sub(count)
            .ok_or_else(too_complex)?;
        self.copies_left.set(left);
        Ok(())
    }

    /// Counts expressions or slots that are being made. Those of the statement's own text, and of each view's first
    /// use, are limited by the length of that text.
    fn count_parts(&self, count: usize) -> Result<()> {
        if self.in_named_window {
            return self.count_copies(count * NAMED_WINDOW_WEIGHT);
        }
        if self.in_repeated_view {
            let allowed = count.min(REREAD_ALLOWANCE - self.reread.get());
            self.reread.set(self.reread.get() + allowed);
            return self.count_copies(count - allowed);
        }
        self.copies_left
            .set(self.copies_left.get() + count * COPIES_PER_EXPRESSION);
        Ok(())
    }

    /// Counts the steps that a query, an item of FROM or a window adds to the plan, if it is in a view that was bound before.
    fn count_steps(&self, count: usize) -> Result<()> {
        if self.in_repeated_view {
            self.count_copies(count)?;
        }
        Ok(())
    }

    /// Counts a literal by its length, if it is being bound again.
    fn count_literal(&self, literal: &Expr) -> Result<()> {
        if let Some(value) = literal.as_constant()
            && (self.in_repeated_view || self.in_named_window)
        {
            self.count_parts(value.memory_size() / BYTES_PER_PART)?;
        }
        Ok(())
    }

    /// Counts the default of a function's parameter by its parts and the length of its literals.
    fn count_default(&self, default: &Expr) -> Result<()> {
        let mut parts = 0;
        default.walk(&mut |part| {
            let bytes = part.as_constant().map_or(0, |it| it.memory_size());
            parts += 1 + bytes / BYTES_PER_PART;
        });
        self.count_copies(parts)
    }

    /// Counts the use of a column, which through an updatable view is a copy of any expression.
    fn count_use(&self, column: &Expr) -> Result<()> {
        if matches!(column.kind, ExprKind::Column(_)) {
            self.count_parts(1)
        } else {
            self.note_copy(column)
        }
    }

    fn level(&mut self) -> &mut Level {
        self.levels
            .last_mut()
            .expect("binding happens within a level")
    }

    fn new_slot(&mut self, relation: &str, name: &str, ty: Type) -> Slot {
        self.slots.push(SlotInfo {
            ty,
            relation: Text::new(relation),
            name: Text::new(name),
            source: None,
        });
        self.slots.len() - 1
    }

    fn new_column(&mut self, relation: &str, name: &str, ty: Type) -> Column {
        let slot = self.new_slot(relation, name, ty);
        Column::new(name, self.read(slot))
    }

    /// The expression that reads a slot.
    fn read(&self, slot: Slot) -> Expr {
        Expr::column(slot, self.slots[slot].ty.clone())
    }

    /// Gives every column of a query a slot of its own that the query writes, so that an outer join or a grouping set
    /// can fill it with NULL.
    fn put_in_slots(&mut self, output: Output, relation: &str) -> Result<Output> {
        let mut outputs = output.columns.iter().map(|column| &column.expr);
        let stands_apart = lock::needs_own_plan(&output.node)
            || outputs.any(|it| is_volatile(it, &self.subqueries));
        let mut unclaimed = output.node.writes();
        let (mut assignments, mut columns) = (Vec::new(), output.columns);
        for column in &mut columns {
            if !matches!(column.expr.kind, ExprKind::Column(slot) if unclaimed.remove(&slot)) {
                let expr = column.expr.clone().settle(self)?;
                let slot = self.new_slot_for(relation, &column.name, &expr);
                column.expr = self.read(slot);
                assignments.push((slot, expr));
            }
        }
        let mut node = output.node.project(assignments);
        node.stands_apart |= stands_apart;
        Ok(Output { node, columns })
    }

    fn parameter(&self, number: u32) -> Result<Expr> {
        if let Some(input) = self.inputs_of_policy.get((number as usize).wrapping_sub(1)) {
            return Ok(input.clone());
        }
        let (number, mut types) = (number as usize, self.parameter_types.borrow_mut());
        if self.parameters.extensible && (types.len()..=PARAMETER_LIMIT).contains(&number) {
            types.resize(number, Type::UNKNOWN);
        }
        let (variables, name) = (&self.parameters.variables, format!("${number}"));
        let has_number = variables.is_empty() || variables.iter().any(|it| it.name == name);
        match number.checked_sub(1).and_then(|index| types.get(index)) {
            Some(ty) if has_number => Ok(Expr::parameter(number - 1, ty.clone())),
            _ => bail!(UNDEFINED_PARAMETER, "there is no parameter ${number}"),
        }
    }

    /// What the view or function body that is being bound depended on when it was stored.
    fn used_when_stored(&self) -> Option<&[Oid]> {
        self.views
            .last()
            .map(|view| view.query.depends_on.as_slice())
            .or(self.used)
    }

    /// Whether the text that is being bound comes from the schema, so that the search path has no say in what it means.
    fn has_stored_names(&self) -> bool {
        self.used_when_stored().is_some()
            || (self.is_in_stored_expression && !self.is_new_expression)
    }

    /// Notes that the statement itself, rather than a view that it reads, names an object.
    fn depend_on(&mut self, oid: Oid) {
        if self.views.len() == self.depth_of_dependencies {
            self.uses.dependencies.insert(oid);
        }
    }

    /// Whether running a query twice, or not at all, could be noticed.
    fn is_volatile<'e>(&self, node: &Node, outputs: impl IntoIterator<Item = &'e Expr>) -> bool {
        let is_volatile = |expr: &Expr| is_volatile(expr, &self.subqueries);
        let mut volatile = outputs.into_iter().any(is_volatile);
        node.walk(&mut |node| {
            volatile |= matches!(node.step, Step::Restart(_));
            node.step
                .for_each_expression(&mut |expr| volatile |= is_volatile(expr))
        });
        volatile
    }
}

fn check_height(node: &Node) -> Result<()> {
    if node.height > HEIGHT_LIMIT {
        return Err(too_complex());
    }
    Ok(())
}

fn too_complex() -> Error {
    error!(STATEMENT_TOO_COMPLEX, "the statement is too complex")
        .with_hint("Split it into several.")
}

/// Gives an error the place in the statement's text that it is about.
fn at(position: Position) -> impl Fn(Error) -> Error {
    move |error| position.blame(error)
}
