//! The definitions of constraints, and of the indexes that keys rest on.

use serde::{Deserialize, Serialize};
use siding_syntax::ast::{ExclusionOperator, ReferentialAction};
use siding_values::Type;

use super::{Expression, Oid};

/// An index. That of a primary key or unique constraint is created first, and named by the constraint.
#[derive(Clone, Debug, PartialEq)]
pub struct Index {
    pub oid: Oid,
    pub table: Oid,
    pub name: String,
    /// The access method that was asked for. Every index is ordered, whatever this says.
    pub method: String,
    pub keys: Vec<IndexKey>,
    pub include: Vec<usize>,
    pub predicate: Option<Expression>,
    /// Local writes may not add duplicates. A merge may, so nothing can be concluded from this.
    pub unique: bool,
    pub nulls_not_distinct: bool,
    /// For an exclusion constraint, each key's operator. See `schema/exclusion.rs`.
    pub exclusion: Vec<ExclusionOperator>,
    pub options: Vec<(String, String)>,
}

impl Index {
    /// The expressions among its keys, and its predicate.
    pub fn expressions(&self) -> impl Iterator<Item = &Expression> {
        let keys = self.keys.iter().filter_map(|key| match &key.source {
            KeySource::Expression(expression, _) => Some(expression),
            KeySource::Column(_) => None,
        });
        keys.chain(&self.predicate)
    }

    pub fn expressions_mut(&mut self) -> impl Iterator<Item = &mut Expression> {
        let keys = self
            .keys
            .iter_mut()
            .filter_map(|key| match &mut key.source {
                KeySource::Expression(expression, _) => Some(expression),
                KeySource::Column(_) => None,
            });
        keys.chain(&mut self.predicate)
    }

    /// False if it casts a column back from a type that another node has given it, and that cast depends on settings.
    /// The index was computed under fixed ones, so a query with the same expression may mean something else.
    pub fn is_immutable(&self) -> bool {
        let mut expressions = self.expressions();
        expressions.all(|it| it.bound.volatility() == siding_values::Volatility::Immutable)
    }
}

/// One part of an index's key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexKey {
    pub source: KeySource,
    pub descending: bool,
    pub nulls_first: bool,
    pub operator_class: Option<String>,
    pub collation: Option<String>,
}

/// Where a part of a key comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum KeySource {
    Column(usize),
    Expression(Expression, Type),
}

impl IndexKey {
    /// A column in ascending order.
    pub fn column(position: usize) -> Self {
        let source = KeySource::Column(position);
        Self {
            source,
            descending: false,
            nulls_first: false,
            operator_class: None,
            collation: None,
        }
    }

    /// The column's position, unless this is an expression.
    pub fn position(&self) -> Option<usize> {
        match self.source {
            KeySource::Column(position) => Some(position),
            KeySource::Expression(..) => None,
        }
    }
}

/// A constraint of a table. NOT NULL is a property of the column.
#[derive(Clone, Debug, PartialEq)]
pub struct Constraint {
    pub oid: Oid,
    pub table: Oid,
    pub name: String,
    pub kind: ConstraintKind,
    pub deferral: Deferral,
    /// False while it is `NOT VALID`: only rows that are written after it are checked and listed.
    pub validated: bool,
}

/// What a constraint asks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ConstraintKind {
    PrimaryKey { index: Oid },
    Unique { index: Oid },
    ForeignKey(ForeignKey),
    Check(Expression),
    Exclusion { index: Oid },
}

impl Constraint {
    /// The index that a primary key or unique constraint owns.
    pub fn index(&self) -> Option<Oid> {
        match self.kind {
            ConstraintKind::PrimaryKey { index }
            | ConstraintKind::Unique { index }
            | ConstraintKind::Exclusion { index } => Some(index),
            ConstraintKind::ForeignKey(_) | ConstraintKind::Check(_) => None,
        }
    }

    /// The details, if this is a foreign key.
    pub fn foreign_key(&self) -> Option<&ForeignKey> {
        match &self.kind {
            ConstraintKind::ForeignKey(key) => Some(key),
            _ => None,
        }
    }
}

/// When a constraint is checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deferral {
    #[default]
    NotDeferrable,
    InitiallyImmediate,
    InitiallyDeferred,
}

/// A foreign key, as seen from the table that has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub columns: Vec<usize>,
    pub parent: Oid,
    /// Positions in the parent table, pairwise with `columns`.
    pub parent_columns: Vec<usize>,
    /// The parent's unique index on exactly those columns, in any order.
    pub parent_index: Oid,
    pub match_full: bool,
    pub on_update: ReferentialAction,
    pub on_delete: ReferentialAction,
    /// The columns of `ON DELETE SET NULL (...)` or `SET DEFAULT (...)`. Empty for all.
    pub on_delete_columns: Vec<usize>,
}
