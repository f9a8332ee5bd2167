//! What names mean: the relations in FROM at each level, and their columns.

use std::ops::Range;

use siding_syntax::ast;
use siding_tables::Oid;
use siding_tables::catalog::Parameter;
use siding_values::{Error, Expr, ExprKind, Field, Result, Test, Text, Type, bail, error};

use super::Binder;
use super::meaning::Label;
use super::privileges::Entry;
use super::with::NamedQuery;
use crate::OnAmbiguity;
use crate::plan::{AggregateCall, Slot, TableSlots, Window};

/// The hidden column that every table has.
pub const ROW_ID: &str = "_row_id";

/// Those that tell of a row's latest write. Each is a call of the function in `siding` that has its name but for the `_`.
const WRITE_COLUMNS: [&str; 2] = ["_written_at", "_written_by"];

/// The hidden column that holds a relation's own OID.
const TABLE_OID: &str = "tableoid";

/// PostgreSQL's hidden columns that describe its own storage, and so have no values here.
const STORAGE_COLUMNS: [&str; 5] = ["ctid", "xmin", "xmax", "cmin", "cmax"];

/// One query, as far as it has been bound.
#[derive(Default)]
pub struct Level {
    pub items: Vec<Item>,
    /// The tables inside joins that have an alias. They cannot be named, but GROUP BY still knows their primary keys.
    pub hidden_tables: Vec<TableSlots>,
    /// Items before this one are out of sight, as they are for an ON clause or a subquery that is not LATERAL.
    pub first_visible: usize,
    /// Items before this one may share a name with a new one, which is inside a join that an alias will hide.
    pub first_rival: usize,
    pub named_queries: Vec<NamedQuery>,
    /// The slot for a [`Step::Restart`](crate::plan::Step::Restart), if one of those queries needs it.
    pub restart: Option<Slot>,
    pub place: Place,
    /// How often a column of this level was named. An aggregate belongs to the nearest level whose columns it names.
    pub references: usize,
    pub aggregates: Vec<AggregateCall>,
    /// What ordered-set aggregates are given before WITHIN GROUP, which must be the same throughout a group.
    pub direct_arguments: Vec<Expr>,
    /// The slot and the arguments of each `GROUPING(..)`.
    pub groupings: Vec<(Slot, Vec<Expr>)>,
    pub named_windows: Vec<(String, ast::Window)>,
    pub windows: Vec<Window>,
    /// Whether a clause is being bound that may repeat an entry of the select list, as ORDER BY may. Only there does a
    /// volatile aggregate, window function or subquery stand for an equal one that came before.
    pub repeats_select_list: bool,
    /// Kept where two equal subqueries must be seen to be the same, as in a select list and GROUP BY.
    pub subqueries: Option<Vec<(ast::Expr, Expr)>>,
}

impl Level {
    /// The tables in FROM.
    pub fn tables(&self) -> impl Iterator<Item = &TableSlots> {
        let named = self.items.iter().filter_map(|item| item.table.as_ref());
        named.chain(&self.hidden_tables)
    }
}

/// The clause that is being bound, and what may be in it.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub name: &'static str,
    pub aggregates: bool,
    pub windows: bool,
    pub sets: bool,
    pub subqueries: bool,
}

impl Place {
    pub const SELECT_LIST: Self = Self {
        aggregates: true,
        windows: true,
        sets: true,
        ..Self::plain("SELECT")
    };
    pub const HAVING: Self = Self {
        aggregates: true,
        ..Self::plain("HAVING")
    };
    pub const GROUP_BY: Self = Self {
        sets: true,
        ..Self::plain("GROUP BY")
    };

    pub const fn plain(name: &'static str) -> Self {
        Self {
            subqueries: true,
            ..Self::stored(name)
        }
    }

    pub const fn stored(name: &'static str) -> Self {
        Self {
            name,
            aggregates: false,
            windows: false,
            sets: false,
            subqueries: false,
        }
    }
}

/// Something in FROM: a relation, a subquery, a function or a join.
#[derive(Clone, Default)]
pub struct Item {
    /// Empty for a join without an alias.
    pub name: Text,
    /// The relation, if it goes by its own name, which a schema may then qualify.
    pub relation: Option<Oid>,
    pub columns: Vec<Column>,
    /// Whether its columns must be qualified, as once it is part of a join.
    pub qualified_only: bool,
    pub table: Option<TableSlots>,
    pub whole_row: WholeRow,
    /// Whether its rows were in partitions before an import.
    pub was_partitioned: bool,
    /// On the nullable side of an outer join: a column that is NULL exactly where the join made the row up.
    pub presence: Option<Expr>,
    /// Columns that `*` leaves out: `xmax` in the RETURNING of an INSERT, and a recursive query's trail within itself.
    pub hidden: Vec<Column>,
    /// The slots that were handed out while it was bound.
    pub slots: Range<Slot>,
    /// For a relation, where what is needed of it is listed.
    pub entry: Option<Entry>,
}

/// What an item's name means as an expression.
#[derive(Clone, Default)]
pub enum WholeRow {
    #[default]
    Record,
    /// A row of this table or view.
    Relation(Oid),
    /// These columns, of which a view may see only some by name.
    Fields(Vec<Column>),
    /// The only column, as for a function that returns a scalar.
    Scalar,
}

#[derive(Clone)]
pub struct Column {
    pub name: Text,
    pub expr: Expr,
    pub origin: Option<(Oid, i16)>,
    /// For a relation's column, the [entry](Item::entry) and, unless it is hidden, its position.
    pub entry: Option<(Entry, Option<usize>)>,
    /// Set only while a [`Meaning`](super::Meaning) is being found.
    pub label: Option<Label>,
}

impl Column {
    pub fn new(name: &str, expr: Expr) -> Self {
        Self {
            name: Text::new(name),
            expr,
            origin: None,
            entry: None,
            label: None,
        }
    }
}

impl Item {
    pub fn new(name: &str, columns: Vec<Column>) -> Self {
        Self {
            name: Text::new(name),
            columns,
            ..Self::default()
        }
    }

    fn column(&self, name: &str) -> Result<Option<Column>> {
        let mut named = self.columns.iter().filter(|column| column.name == name);
        match (named.next(), named.next(), &self.table) {
            (Some(_), Some(_), _) => Err(ambiguous(name)),
            (None, _, Some(table)) if name == ROW_ID => Ok(Some(Column {
                entry: self.entry.map(|it| (it, None)),
                ..Column::new(name, Expr::column(table.row_id(), Type::UUID))
            })),
            (None, ..) if name == TABLE_OID && self.was_partitioned => Err(Error::unsupported(
                "tableoid of a table that was imported with partitions",
            )),
            (None, ..) if let (TABLE_OID, WholeRow::Relation(oid)) = (name, &self.whole_row) => {
                Ok(Some(Column {
                    entry: self.entry.map(|it| (it, None)),
                    ..Column::new(name, self.where_present(Expr::constant(*oid, Type::OID)))
                }))
            }
            (found, ..) => Ok(found.or_else(|| self.hidden_column(name)).cloned()),
        }
    }

    fn hidden_column(&self, name: &str) -> Option<&Column> {
        self.hidden.iter().find(|column| column.name == name)
    }

    /// `value`, or NULL where an outer join made this item's row up.
    fn where_present(&self, value: Expr) -> Expr {
        let Some(presence) = &self.presence else {
            return value;
        };
        let present = Expr::new(
            ExprKind::Is {
                operand: Box::new(presence.clone()),
                test: Test::NotNull,
            },
            Type::BOOL,
        );
        let ty = value.ty.clone();
        Expr::new(
            ExprKind::Case {
                branches: vec![(present, value)],
                otherwise: Box::new(Expr::null(ty.clone())),
            },
            ty,
        )
    }
}

impl Level {
    pub fn visible(&self) -> &[Item] {
        self.items.get(self.first_visible..).unwrap_or_default()
    }

    /// The column that an unqualified name means at this level.
    pub fn column(&self, name: &str) -> Result<Option<Column>> {
        let mut found = None;
        for item in self.visible() {
            // A join lists its sides' columns, but not their hidden ones.
            if (!item.qualified_only
                || name == ROW_ID
                || name == TABLE_OID
                || item.hidden_column(name).is_some())
                && let Some(column) = item.column(name)?
                && found.replace(column).is_some()
            {
                return Err(ambiguous(name));
            }
        }
        Ok(found)
    }
}

fn ambiguous(name: &str) -> Error {
    error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")
}

impl Binder<'_> {
    /// Resolves `a`, `t.a` or `s.t.a`, which may also be a variable, a variable's field or a whole row.
    pub(super) fn column(&mut self, names: &[String], position: ast::Position) -> Result<Column> {
        let Some((name, qualifiers)) = names.split_last() else {
            bail!(SYNTAX_ERROR, "a column has no name")
        };
        let column = match qualifiers {
            [] => self.unqualified_column(name)?,
            _ => self.qualified_column(qualifiers, name)?,
        };
        let variable = self.variable(names);
        // An application may have given such a name to a column, a parameter or a variable before there were any.
        let column = match column {
            None if WRITE_COLUMNS.contains(&name.as_str()) && !matches!(variable, Some(Ok(_))) => {
                self.write_column(qualifiers, name)?
            }
            column => column,
        };
        match (column, variable) {
            (Some(_), Some(Ok(_))) if self.parameters.on_ambiguity == OnAmbiguity::Fail => {
                Err(ambiguous(&names.join("."))
                    .with_detail("It could refer to either a PL/pgSQL variable or a table column."))
            }
            (_, Some(Ok(variable))) if self.parameters.on_ambiguity == OnAmbiguity::UseVariable => {
                Ok(Column::new(name, variable))
            }
            (Some(column), _) => {
                self.count_use(&column.expr)?;
                self.depend_on_column(&column);
                self.need_to_read(&column);
                self.note_column(&column);
                if qualifiers.is_empty() {
                    self.note_bare_name(name, position);
                }
                self.add_named_column(&column.expr, position);
                Ok(column)
            }
            (None, Some(variable)) => {
                let variable = variable?;
                self.note_variable(&variable, position);
                Ok(Column::new(name, variable))
            }
            (None, None) if STORAGE_COLUMNS.contains(&name.as_str()) && self.has_tables() => {
                Err(Error::unsupported(format_args!("the system column {name}"))
                    .with_hint("A row is identified by _row_id."))
            }
            (None, None) if qualifiers.is_empty() => {
                bail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist")
            }
            (None, None) => match self.item(qualifiers)? {
                Some(place) if let Some(call) = self.call_as_field(place, name, position) => {
                    Ok(Column::new(name, call))
                }
                Some(_) => bail!(
                    UNDEFINED_COLUMN,
                    "column {} does not exist",
                    names[names.len() - 2..].join(".")
                ),
                None => Err(self.missing_item(qualifiers)),
            },
        }
    }

    pub(super) fn add_named_column(&mut self, value: &Expr, position: ast::Position) {
        if let (Some(named), Some(offset)) = (&mut self.named_columns, position.0)
            && self.views.is_empty()
        {
            named.push((offset, value.clone()));
        }
    }

    /// One of [`WRITE_COLUMNS`], of the table whose `_row_id` the same qualifiers would mean.
    fn write_column(&mut self, qualifiers: &[String], name: &str) -> Result<Option<Column>> {
        let row_id = match qualifiers {
            [] => self.unqualified_column(&ROW_ID.to_owned()),
            _ => self.qualified_column(qualifiers, ROW_ID),
        };
        let row_id = row_id.map_err(|_| ambiguous(name))?;
        let row_id = row_id.inspect(|it| self.need_to_read(it)).map(|it| it.expr);
        let slot = row_id.as_ref().and_then(Expr::as_column);
        let found = self.levels.iter().find_map(|level| {
            let table = level.tables().find(|it| Some(it.row_id()) == slot)?;
            Some((table.table.oid, level.place.name == "RETURNING"))
        });
        let (Some(row_id), Some((table, is_returned))) = (row_id, found) else {
            return Ok(None);
        };
        let arguments = vec![
            row_id,
            Expr::constant(table, Type::REGCLASS),
            Expr::constant(is_returned, Type::BOOL),
        ];
        let function = ast::Name::qualified("siding", &name[1..]);
        let call = self.resolve_call(&function, arguments.into())?;
        Ok(Some(Column::new(name, crate::needs::implied(call))))
    }

    /// `t.f` can mean `f(t)`, if that is a plain function.
    fn call_as_field(
        &mut self,
        item: (usize, usize),
        name: &str,
        position: ast::Position,
    ) -> Option<Expr> {
        let row = self.whole_row(item).ok()?;
        // Stored SQL cannot give the schema here, and must not depend on its reader's search path.
        let used = self.used_when_stored().unwrap_or_default().iter();
        let mut functions = used.filter_map(|oid| self.catalog.function(*oid));
        let takes_row = |it: &Parameter| it.data_type.is(&row.ty) || it.data_type.is_polymorphic();
        let function = match functions
            .find(|it| it.name == name && it.routine.inputs().next().is_some_and(takes_row))
        {
            Some(used) => ast::Name::qualified(self.catalog.schema_name(used.schema), name),
            None => ast::Name::bare(name),
        };
        let call = self.resolve_call(&function, vec![row].into()).ok()?;
        self.note_call(&call, position);
        let is_plain =
            |function: &siding_values::Function| !function.is_aggregate() && !function.returns_set;
        matches!(&call.kind, ExprKind::Call { function, .. } if is_plain(function)).then_some(call)
    }

    fn has_tables(&self) -> bool {
        self.levels
            .iter()
            .flat_map(|level| &level.items)
            .any(|item| matches!(item.whole_row, WholeRow::Relation(_)))
    }

    fn unqualified_column(&mut self, name: &String) -> Result<Option<Column>> {
        for level in self.levels.iter_mut().rev() {
            if let Some(column) = level.column(name)? {
                level.references += 1;
                return Ok(Some(column));
            }
        }
        let Some(place) = self.item(std::slice::from_ref(name))? else {
            return Ok(None);
        };
        Ok(Some(Column::new(name, self.whole_row(place)?)))
    }

    fn qualified_column(&mut self, qualifiers: &[String], name: &str) -> Result<Option<Column>> {
        let Some((level, item)) = self.item(qualifiers)? else {
            return Ok(None);
        };
        self.levels[level].references += 1;
        self.levels[level].items[item].column(name)
    }

    /// The level and the position of the item that `t` or `s.t` names.
    fn item(&self, qualifiers: &[String]) -> Result<Option<(usize, usize)>> {
        let (name, relation) = match qualifiers {
            [name] => (name, None),
            [schema, name] | [_, schema, name] => {
                match self.host.relation(&ast::Name::qualified(schema, name)) {
                    Ok(relation) => (name, Some(relation.oid())),
                    Err(_) => return Ok(None),
                }
            }
            _ => bail!(
                SYNTAX_ERROR,
                "improper qualified name (too many dotted names): {}",
                qualifiers.join(".")
            ),
        };
        for (depth, level) in self.levels.iter().enumerate().rev() {
            let fits = |item: &Item| {
                item.name == name && (relation.is_none() || relation == item.relation)
            };
            let mut named = level
                .visible()
                .iter()
                .enumerate()
                .filter(|(_, item)| fits(item));
            match (named.next(), named.next()) {
                (Some(_), Some(_)) => {
                    bail!(AMBIGUOUS_ALIAS, "table reference \"{name}\" is ambiguous")
                }
                (Some((position, _)), None) => {
                    return Ok(Some((depth, level.first_visible + position)));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    fn missing_item(&self, qualifiers: &[String]) -> Error {
        let name = qualifiers.last().map_or("", String::as_str);
        let is_named = |item: &Item| {
            item.name == name || item.table.as_ref().is_some_and(|it| it.table.name == name)
        };
        if self
            .levels
            .iter()
            .flat_map(|level| &level.items)
            .any(is_named)
        {
            return error!(
                UNDEFINED_TABLE,
                "invalid reference to FROM-clause entry for table \"{name}\""
            );
        }
        error!(
            UNDEFINED_TABLE,
            "missing FROM-clause entry for table \"{name}\""
        )
    }

    /// The variable that the first one or two names mean, with the field that any further name picks.
    pub(super) fn variable(&self, names: &[String]) -> Option<Result<Expr>> {
        let variables = if self.views.is_empty() {
            self.parameters.variables.as_slice()
        } else {
            &[]
        };
        variables.iter().rev().find_map(|variable| {
            let value = || {
                Expr::parameter(
                    variable.index,
                    self.parameters.types[variable.index].clone(),
                )
            };
            let fields = match names {
                [label, name, fields @ ..]
                    if variable.label.as_ref() == Some(label) && variable.name == *name =>
                {
                    fields
                }
                [name, fields @ ..]
                    if variable.name == *name && (fields.is_empty() || value().ty.is_record()) =>
                {
                    fields
                }
                _ => return None,
            };
            Some(
                fields
                    .iter()
                    .try_fold(value(), |record, field| record.field(field)),
            )
        })
    }

    /// The columns of `*` or `t.*`.
    pub(super) fn star(&mut self, qualifiers: &[String]) -> Result<Vec<Column>> {
        let columns = if qualifiers.is_empty() {
            let level = self.level();
            if level.items.is_empty() {
                bail!(
                    SYNTAX_ERROR,
                    "SELECT * with no tables specified is not valid"
                );
            }
            level.references += 1;
            level
                .visible()
                .iter()
                .filter(|item| !item.qualified_only)
                .flat_map(|item| item.columns.clone())
                .collect()
        } else if let Some((level, item)) = self.item(qualifiers)? {
            self.levels[level].references += 1;
            self.levels[level].items[item].columns.clone()
        } else {
            fields_of(
                self.variable(qualifiers)
                    .ok_or_else(|| self.missing_item(qualifiers))??,
            )?
        };
        for column in &columns {
            self.count_use(&column.expr)?;
            self.depend_on_column(column);
            self.need_to_read(column);
        }
        self.note_star(&columns);
        Ok(columns)
    }

    /// `t.*` as one value.
    pub(super) fn star_as_row(&mut self, qualifiers: &[String]) -> Result<Expr> {
        match self.item(qualifiers)? {
            Some(place) => self.whole_row(place),
            None => self
                .variable(qualifiers)
                .ok_or_else(|| self.missing_item(qualifiers))?,
        }
    }

    fn whole_row(&mut self, (level, item): (usize, usize)) -> Result<Expr> {
        self.levels[level].references += 1;
        let mut item = self.levels[level].items[item].clone();
        self.need_whole_rows(&item);
        self.note_whole_row(&item);
        match &item.table {
            // Even in a view, this is the row as the table has it now, whatever columns have come or gone.
            Some(slots) => {
                let columns = (slots.first..).zip(&slots.table.columns);
                item.columns = columns
                    .map(|(slot, column)| Column::new(&column.name, self.read(slot)))
                    .collect();
            }
            None => item
                .columns
                .iter()
                .for_each(|column| self.depend_on_column(column)),
        }
        item.columns
            .iter()
            .try_for_each(|column| self.count_use(&column.expr))?;
        let named = match item.whole_row {
            WholeRow::Scalar => return Ok(item.columns[0].expr.clone()),
            WholeRow::Relation(oid) => {
                super::row_type(&self.catalog, oid).inspect(|ty| self.depend_on(ty.oid()))
            }
            WholeRow::Record => None,
            WholeRow::Fields(ref all) => {
                all.iter().for_each(|it| self.need_to_read(it));
                item.columns.clone_from(all);
                None
            }
        };
        let field = |column: &Column| Field::new(column.name.as_str(), column.expr.ty.clone());
        let ty = named
            .filter(|ty| {
                ty.fields()
                    .is_some_and(|fields| fields.len() == item.columns.len())
            })
            .unwrap_or_else(|| Type::new_record(item.columns.iter().map(field).collect()));
        let values = item
            .columns
            .iter()
            .map(|column| column.expr.clone())
            .collect();
        Ok(item.where_present(Expr::new(ExprKind::Row(values), ty)))
    }

    pub(super) fn depend_on_column(&mut self, column: &Column) {
        if let ExprKind::Column(slot) = column.expr.kind
            && let Some((table, position)) = &self.slots[slot].source
            && column
                .origin
                .is_some_and(|(relation, _)| relation == table.oid)
        {
            self.depend_on(table.columns[*position].oid);
        }
    }

    /// Adds an item to the current level, whose other items must have other names.
    pub(super) fn add_item(&mut self, item: Item) -> Result<()> {
        let clashes = |other: &Item| {
            other.name == item.name
                && !matches!((other.relation, item.relation), (Some(a), Some(b)) if a != b)
        };
        let level = self.level();
        if !item.name.is_empty() && level.items[level.first_rival..].iter().any(clashes) {
            bail!(
                DUPLICATE_ALIAS,
                "table name \"{}\" specified more than once",
                item.name
            );
        }
        level.items.push(item);
        Ok(())
    }

    /// Binds something from which only the current level's items from `first` on can be seen.
    pub(super) fn seeing_from<T>(
        &mut self,
        first: usize,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let before = std::mem::replace(&mut self.level().first_visible, first);
        let bound = bind(self)?;
        self.level().first_visible = before;
        Ok(bound)
    }
}

/// The columns of `(record).*`.
pub fn fields_of(record: Expr) -> Result<Vec<Column>> {
    let Some(fields) = record.ty.readable_fields() else {
        match record.ty.is_record() {
            true => bail!(WRONG_OBJECT_TYPE, "record type has not been registered"),
            false => bail!(WRONG_OBJECT_TYPE, "type {} is not composite", record.ty),
        }
    };
    let field = |index, field: &Field| {
        Expr::new(
            ExprKind::Field {
                record: Box::new(record.clone()),
                index,
            },
            field.ty.clone(),
        )
    };
    Ok(fields
        .iter()
        .enumerate()
        .map(|(index, it)| Column::new(&it.name, field(index, it)))
        .collect())
}
