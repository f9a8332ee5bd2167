//! The ways in which a scan finds its rows.

use std::sync::Arc;

use siding_tables::catalog::Index;
use siding_values::Expr;

/// The expressions here are evaluated when the scan starts, so they may read the slots of a join's left side.
#[derive(Clone, Debug)]
pub enum Access {
    Full,
    /// By `_row_id`.
    Rows(KeyValues),
    /// The rows that are in any of the ranges, once each. If the ranges share an index, the rows are in its order.
    Index {
        ranges: Vec<IndexRange>,
        backwards: bool,
        /// Whether the query may rely on the order of an expression in that index.
        sorts_by_expression: bool,
    },
    /// At least the rows that meet the conditions which the search was made from, in the order of their ids.
    Search(Search),
}

/// A use of inverted indexes.
#[derive(Clone, Debug)]
pub enum Search {
    Probe(Probe),
    All(Vec<Search>),
    Any(Vec<Search>),
}

/// Stands for the condition `part of the index's key` `operator` `operand`.
#[derive(Clone, Debug)]
pub struct Probe {
    pub index: Arc<Index>,
    pub part: usize,
    pub operator: &'static str,
    pub operand: Expr,
}

impl Search {
    pub fn probes(&self) -> Vec<&Probe> {
        match self {
            Self::Probe(probe) => vec![probe],
            Self::All(parts) | Self::Any(parts) => parts.iter().flat_map(Self::probes).collect(),
        }
    }

    fn operands_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Probe(probe) => vec![&mut probe.operand],
            Self::All(parts) | Self::Any(parts) => {
                parts.iter_mut().flat_map(Self::operands_mut).collect()
            }
        }
    }
}

/// Keys with given first parts, and the next part between bounds.
#[derive(Clone, Debug)]
pub struct IndexRange {
    pub index: Arc<Index>,
    pub equal: Vec<KeyValues>,
    pub lower: Option<KeyBound>,
    pub upper: Option<KeyBound>,
    /// Whether the next part must not be NULL, which a bound implies.
    pub not_null: bool,
}

/// The values that one part of a key may have. A NULL among them matches nothing.
#[derive(Clone, Debug, PartialEq)]
pub enum KeyValues {
    List(Vec<Expr>),
    /// The elements of an array.
    Array(Expr),
    /// `IS NULL`.
    Null,
}

#[derive(Clone, Debug, PartialEq)]
pub struct KeyBound {
    pub value: Expr,
    pub inclusive: bool,
}

impl KeyValues {
    pub fn expressions(&self) -> &[Expr] {
        match self {
            Self::List(list) => list,
            Self::Array(array) => std::slice::from_ref(array),
            Self::Null => &[],
        }
    }

    fn expressions_mut(&mut self) -> &mut [Expr] {
        match self {
            Self::List(list) => list,
            Self::Array(array) => std::slice::from_mut(array),
            Self::Null => &mut [],
        }
    }

    /// Whether there is one value at most, so that the next part of the key is in order.
    pub fn is_single(&self) -> bool {
        !matches!(self, Self::Array(_)) && self.expressions().len() <= 1
    }
}

impl Access {
    pub fn for_each_expression_mut(&mut self, visit: &mut impl FnMut(&mut Expr)) {
        match self {
            Self::Full => {}
            Self::Search(search) => search.operands_mut().into_iter().for_each(visit),
            Self::Rows(ids) => ids.expressions_mut().iter_mut().for_each(visit),
            Self::Index { ranges, .. } => {
                for range in ranges {
                    range
                        .equal
                        .iter_mut()
                        .flat_map(KeyValues::expressions_mut)
                        .for_each(&mut *visit);
                    range
                        .lower
                        .iter_mut()
                        .chain(&mut range.upper)
                        .for_each(|bound| visit(&mut bound.value));
                }
            }
        }
    }

    pub fn for_each_expression<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        match self {
            Self::Full => {}
            Self::Search(search) => search
                .probes()
                .into_iter()
                .for_each(|it| visit(&it.operand)),
            Self::Rows(ids) => ids.expressions().iter().for_each(visit),
            Self::Index { ranges, .. } => {
                for range in ranges {
                    range
                        .equal
                        .iter()
                        .flat_map(KeyValues::expressions)
                        .for_each(&mut *visit);
                    range
                        .lower
                        .iter()
                        .chain(&range.upper)
                        .for_each(|bound| visit(&bound.value));
                }
            }
        }
    }
}
