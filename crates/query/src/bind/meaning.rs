//! What the names in a statement's own text mean, in a form that does not depend on what anything is called.
//!
//! Stored SQL is text, and is bound again each time that it is used. If two bindings have the same [`Meaning`], they are the same
//! tree. The views, defaults and policies that a statement takes in have meanings of their own, and are left out.
//!
//! A column is known by the source that it comes from, counted in the order of the text. A subquery that only gives other names to
//! the columns of one source does not count, since that is how the catalog has a query follow a rename.

use std::collections::BTreeMap;

use siding_syntax::ast;
use siding_tables::Oid;
use siding_tables::catalog::row_type_oid;
use siding_values::{Expr, ExprKind, Result, Text, Type};

use super::Binder;
use super::scope::{Column, Item};
use crate::{Host, Parameters};

/// One column of one source.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Label {
    source: usize,
    /// A relation and the column's number in it, or else no relation and a position.
    member: (Oid, i16),
}

/// What one name means. A column that a join has merged has no label.
#[derive(Debug, PartialEq)]
enum Referent {
    Relation(Oid),
    Column(Option<Label>),
    Star(Vec<Option<Label>>),
    WholeRow(Option<usize>),
    Parameter(usize),
    /// The OID of a table's column, or else a position.
    Field(usize),
    /// The fields that the values of a `ROW(...)` or a string go to, which are matched by position.
    Fields(Vec<Referent>),
    /// How many columns tell rows apart, in DISTINCT or a set operation.
    Width(usize),
    /// `None` for a built-in one, which the types of its arguments choose.
    Function(Option<Oid>),
}

/// Another way to write a name, which no other column can take over.
#[derive(Debug)]
pub enum FullName {
    /// A column of the source that is called this. It `hides` an outer column or a variable, which it would mean if it were renamed.
    Column {
        source: Text,
        hides: bool,
    },
    WholeRow,
    /// The parameter with this index. The name's last `fields` parts are fields within it.
    Variable {
        index: usize,
        fields: usize,
    },
}

/// What each name in a statement means.
#[derive(Debug, Default)]
pub struct Meaning {
    referents: Vec<Referent>,
    sources: usize,
    full_names: BTreeMap<u32, FullName>,
}

impl Meaning {
    /// For a statement, or the body of a routine.
    pub fn of(
        host: &dyn Host,
        statement: &ast::DataStatement,
        parameters: &Parameters,
    ) -> Result<Self> {
        Binder::new(host, parameters).meaning_of(statement)
    }

    /// For what is bound as a part of other statements: a view, a policy, a default or a condition.
    pub fn of_part(
        host: &dyn Host,
        statement: &ast::DataStatement,
        parameters: &Parameters,
    ) -> Result<Self> {
        let mut binder = Binder::new(host, parameters);
        binder.is_in_stored_expression = true;
        binder.meaning_of(statement)
    }

    /// Whether each name means the same in `later`. A `*` may have gained the columns that a view has.
    pub fn is_kept_by(&self, later: &Self) -> bool {
        let is_kept = |pair: (&Referent, &Referent)| match pair {
            (Referent::Star(old), Referent::Star(new)) => {
                let mut new = new.iter();
                old.iter().all(|column| new.any(|it| it == column))
            }
            (old, new) => old == new,
        };
        self.referents.len() == later.referents.len()
            && self.referents.iter().zip(&later.referents).all(is_kept)
    }

    pub fn has_whole_rows(&self) -> bool {
        let mut referents = self.referents.iter();
        referents.any(|it| matches!(it, Referent::WholeRow(_)))
    }

    /// For a variable, or a name with no qualifier.
    pub fn full_name(&self, position: ast::Position) -> Option<&FullName> {
        self.full_names.get(&position.0?)
    }
}

impl Binder<'_> {
    fn meaning_of(mut self, statement: &ast::DataStatement) -> Result<Meaning> {
        self.meaning = Some(Meaning::default());
        self.statement(statement)?;
        Ok(self.meaning.unwrap_or_default())
    }

    /// `None` unless a meaning is wanted, and the statement's own text is being bound.
    fn own_meaning(&mut self) -> Option<&mut Meaning> {
        self.meaning.as_mut().filter(|_| self.views.is_empty())
    }

    fn note(&mut self, referent: impl FnOnce(&Self) -> Referent) {
        if self.own_meaning().is_some() {
            let referent = referent(self);
            if let Some(meaning) = self.own_meaning() {
                meaning.referents.push(referent);
            }
        }
    }

    pub(super) fn note_relation(&mut self, relation: Oid) {
        self.note(|_| Referent::Relation(relation));
    }

    pub(super) fn note_function(&mut self, function: Oid) {
        self.note(|binder| Referent::Function(binder.catalog.function(function).map(|it| it.oid)));
    }

    pub(super) fn note_column(&mut self, column: &Column) {
        self.note(|_| Referent::Column(column.label));
    }

    pub(super) fn note_star(&mut self, columns: &[Column]) {
        self.note(|_| Referent::Star(columns.iter().map(|it| it.label).collect()));
    }

    /// Here it does matter if a `*` gains a column.
    pub(super) fn note_compared_rows(&mut self, width: usize) {
        self.note(|_| Referent::Width(width));
    }

    pub(super) fn note_whole_row(&mut self, item: &Item) {
        let first = || item.columns.iter().find_map(|it| it.label);
        self.note(|_| Referent::WholeRow(first().map(|it| it.source)));
    }

    pub(super) fn note_field(&mut self, record: &Type, name: &str) {
        self.note(|binder| {
            let fields = record.base().fields().unwrap_or_default();
            let position = fields.iter().position(|it| it.name == name);
            binder.field_at(record, position.unwrap_or(usize::MAX))
        });
    }

    pub(super) fn note_cast(&mut self, operand: &ast::Expr, ty: &Type) {
        if let ast::Expr::Row(_) | ast::Expr::Literal(ast::Literal::String(_), _) = operand
            && let Some(fields) = ty.base().fields()
        {
            let positions = 0..fields.len();
            self.note(|binder| {
                Referent::Fields(positions.map(|it| binder.field_at(ty, it)).collect())
            });
        }
    }

    /// A table's columns move up when one is dropped.
    fn field_at(&self, record: &Type, position: usize) -> Referent {
        let relation = record.base().oid().checked_sub(row_type_oid(0));
        let column = relation.and_then(|it| self.catalog.table(it)?.columns.get(position));
        Referent::Field(column.map_or(position, |it| it.oid as usize))
    }

    /// For a name that has turned out to mean a variable, or a field within one.
    pub(super) fn note_variable(&mut self, mut value: &Expr, position: ast::Position) {
        let mut fields = 0;
        while let ExprKind::Field { record, index } = &value.kind {
            self.note(|binder| binder.field_at(&record.ty, *index));
            (value, fields) = (record, fields + 1);
        }
        if let ExprKind::Parameter(index) = value.kind {
            self.note(|_| Referent::Parameter(index));
            self.note_full_name(position, FullName::Variable { index, fields });
        }
    }

    /// For a name with no qualifier that has turned out to mean a column or a whole row.
    pub(super) fn note_bare_name(&mut self, name: &String, position: ast::Position) {
        if self.own_meaning().is_none() {
            return;
        }
        let levels = self.levels.iter().rev();
        let mut levels = levels.filter(|it| !matches!(it.column(name), Ok(None)));
        let Some(level) = levels.next() else {
            return self.note_full_name(position, FullName::WholeRow);
        };
        let hides = levels.next().is_some() || self.variable(std::slice::from_ref(name)).is_some();
        let Ok(Some(Column { expr, .. })) = level.column(name) else {
            return;
        };
        let has_it = |item: &&Item| {
            let mut columns = item.columns.iter();
            !item.name.is_empty() && columns.any(|it| it.name == name && it.expr == expr)
        };
        if let Some(item) = level.visible().iter().find(has_it) {
            let source = item.name.clone();
            self.note_full_name(position, FullName::Column { source, hides });
        }
    }

    fn note_full_name(&mut self, position: ast::Position, name: FullName) {
        if let Some((meaning, offset)) = self.own_meaning().zip(position.0) {
            meaning.full_names.insert(offset, name);
        }
    }

    /// Labels the columns of a relation or a function that has just been bound.
    pub(super) fn label_columns(&mut self, columns: &mut [Column]) {
        if self.own_meaning().is_some() {
            columns.iter_mut().for_each(|it| it.label = None);
            self.label_new_columns(columns);
        }
    }

    /// The same for a subquery in FROM, whose plain columns keep their labels.
    pub(super) fn label_results(&mut self, query: &ast::Query, columns: &mut [Column]) {
        if columns.iter().any(|it| it.label.is_none()) {
            self.label_new_columns(columns);
        } else if let Some(meaning) = self.own_meaning()
            && only_renames(query)
        {
            let kept = meaning.referents.len().saturating_sub(columns.len());
            meaning.referents.truncate(kept);
        }
    }

    fn label_new_columns(&mut self, columns: &mut [Column]) {
        let Some(meaning) = self.own_meaning() else {
            return;
        };
        let source = meaning.sources;
        meaning.sources += 1;
        let unlabelled = columns.iter_mut().filter(|it| it.label.is_none());
        for (position, column) in (0..i16::MAX).zip(unlabelled) {
            let member = column.origin.unwrap_or((0, position));
            column.label = Some(Label { source, member });
        }
    }
}

/// Whether it is `SELECT a, b AS c FROM source`.
fn only_renames(query: &ast::Query) -> bool {
    let ast::QueryBody::Select(select) = &query.body else {
        return false;
    };
    let plain = ast::Select {
        targets: select.targets.clone(),
        from: select.from.clone(),
        ..ast::Select::default()
    };
    let is_column = |it: &ast::Target| matches!(it.expr, ast::Expr::Column(..));
    select.from.len() == 1
        && select.targets.iter().all(is_column)
        && *query == ast::QueryBody::Select(Box::new(plain)).into()
}
