//! Which variables of a BEFORE trigger are computed from the total of its own row.
//!
//! That decides whether what it leaves in a `sum_or_set` column is an addition, as it does for a statement's assignment.

use std::collections::BTreeMap;

use siding_query::{Operand, SumInRow};
use siding_tables::Oid;

use super::{NEW, Variables};

const OLD: usize = 1;
/// No variable has this slot.
pub(super) const RETURNED: usize = usize::MAX;

/// What a value is made of.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    NoTotal,
    OwnTotal,
    /// A total that may or may not be this row's, or may not have been read.
    Unknown,
}

impl Source {
    /// Of a value that has only a part of this one, or has this one as a part.
    fn blurred(self) -> Self {
        match self {
            Self::NoTotal => Self::NoTotal,
            Self::OwnTotal | Self::Unknown => Self::Unknown,
        }
    }
}

/// Follows one column.
#[derive(Clone)]
pub(super) struct OwnTotal {
    pub column: Oid,
    position: usize,
    /// A field's entry overrides that of its variable.
    sources: BTreeMap<Operand, Source>,
}

impl OwnTotal {
    /// At the start of a trigger that is given `variables`.
    pub fn new(sum: &SumInRow, variables: &Variables) -> Self {
        let mut sources = BTreeMap::new();
        for &(slot, field, _) in variables.0.iter().filter(|it| it.2 == sum.column) {
            sources.insert((slot, field), Source::Unknown);
        }
        let assigned = match sum.adds.get() {
            Some(true) => Source::OwnTotal,
            Some(false) => Source::NoTotal,
            None => Source::Unknown,
        };
        sources.insert((NEW, Some(sum.position)), assigned);
        sources.insert((OLD, Some(sum.position)), Source::OwnTotal);
        Self {
            column: sum.column,
            position: sum.position,
            sources,
        }
    }

    pub fn source_of(&self, operand @ (slot, field): Operand) -> Source {
        let whole = self.sources.get(&(slot, None));
        let whole = whole.copied().unwrap_or(Source::NoTotal);
        if field.is_some() {
            return (self.sources.get(&operand).copied()).unwrap_or(whole.blurred());
        }
        let mut fields = self
            .sources
            .iter()
            .filter(|((it, field), _)| *it == slot && field.is_some());
        if fields.any(|(_, source)| *source != Source::NoTotal) {
            return Source::Unknown;
        }
        whole
    }

    pub fn assign(&mut self, operand @ (slot, field): Operand, source: Source) {
        if field.is_none() {
            self.sources.retain(|(it, _), _| *it != slot);
        }
        self.sources.insert(operand, source);
    }

    /// Gives the variable `to` what the variable `from` had in the `earlier` state.
    pub fn copy(&mut self, to: usize, (earlier, from): (&Self, usize)) {
        self.assign((to, None), Source::NoTotal);
        for (&(slot, field), source) in &earlier.sources {
            if slot == from {
                self.sources.insert((to, field), *source);
            }
        }
    }

    /// Takes in that what has been assigned since the `earlier` state went only to a part of its variable.
    pub fn keep_other_parts(&mut self, earlier: &Self) {
        for (operand, source) in &mut self.sources {
            if *source != earlier.source_of(*operand) {
                *source = Source::Unknown;
            }
        }
    }

    /// Whether the row that the trigger has returned adds to the column, if that is known.
    pub fn adds(&self) -> Option<bool> {
        let source = self.source_of((RETURNED, Some(self.position)));
        (source != Source::Unknown).then_some(source == Source::OwnTotal)
    }
}
