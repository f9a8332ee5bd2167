//! Telling when a referential action has overwritten a parent that another node chose for a child.
//!
//! A tablet moves a survey from bridge 1 to bridge 2. Later, and unaware of that, a depot renumbers
//! bridge 1. Its cascade is the later write of the survey's key, and takes the survey back.
//!
//! The write that lost would leave no trace. So an UPDATE of such a key also writes the value to a
//! second cell, which no action touches. An action notes in a third which of those *choices* it saw.
//! If the key is the action's, and the choice is another than it saw, the row is listed.
//!
//! ```text
//! the choice:          | the value, as in the column's own cell |
//! the action's note:   | the number of the choice's write, or 0: 16 |
//! ```

use std::sync::Arc;

use siding_store::{BlobRef, ColumnId, Document};

use super::catalog::identity::{WITNESS_CELLS, hash_within};
use super::catalog::{Column, Constraint, ReferentialAction};
use super::renumbering::{is_same_write, write_number};
use super::row_version::push_change;

/// The cells of one column that a referential action can write.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Choice {
    pub position: usize,
    pub column: ColumnId,
    pub chosen: ColumnId,
    note: ColumnId,
}

impl Choice {
    pub fn of(columns: &[Column], position: usize) -> Self {
        let column = columns[position].storage.cell;
        let cell = |role| {
            ColumnId(hash_within(
                &(role, column.0),
                WITNESS_CELLS.start,
                WITNESS_CELLS.end,
            ))
        };
        Self {
            position,
            column,
            chosen: cell("choice"),
            note: cell("action"),
        }
    }

    /// One for each column that an action of these constraints can write.
    pub fn all(columns: &[Column], constraints: &[Arc<Constraint>]) -> Vec<Self> {
        let sets = |action| {
            matches!(
                action,
                ReferentialAction::SetNull | ReferentialAction::SetDefault
            )
        };
        let mut positions: Vec<usize> = Vec::new();
        for key in constraints.iter().filter_map(|it| it.foreign_key()) {
            if sets(key.on_delete)
                || sets(key.on_update)
                || key.on_update == ReferentialAction::Cascade
            {
                positions.extend(&key.columns);
            }
        }
        positions.sort_unstable();
        positions.dedup();
        positions
            .into_iter()
            .map(|it| Self::of(columns, it))
            .collect()
    }

    /// Adds to an UPDATE's changes that it has chosen this value for the column.
    pub fn choose(&self, value: &[u8], changes: &mut Vec<u8>) {
        // A reference stays in its cell.
        let value = if BlobRef::decode(value).is_some() {
            &[]
        } else {
            value
        };
        push_change(changes, self.chosen, |out| out.extend(value));
    }

    /// Adds to an action's changes which choice it has seen. A row that is listed stays so.
    pub fn overrule(&self, seen: &Document, changes: &mut Vec<u8>) {
        let number = match seen.cell(self.chosen) {
            Some(chosen) if !self.is_overruled(seen) => write_number(chosen.version),
            _ => 0,
        };
        push_change(changes, self.note, |out| out.extend(number.to_be_bytes()));
    }

    pub fn is_overruled(&self, document: &Document) -> bool {
        let Some(note) = document.cell(self.note) else {
            return false;
        };
        let (Some(key), Some(chosen)) = (document.cell(self.column), document.cell(self.chosen))
        else {
            return false;
        };
        let [key_write, note_write, choice] =
            [key, note, chosen].map(|it| write_number(it.version));
        let seen_choice = note.value[..].try_into().map_or(0, u128::from_be_bytes);
        !chosen.value.is_empty()
            && chosen.value != key.value
            && is_same_write(key_write, note_write)
            && !is_same_write(choice, key_write)
            && !is_same_write(choice, seen_choice)
    }
}
