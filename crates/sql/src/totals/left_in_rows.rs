//! The totals that triggers put into the rows of a statement. No plan shows those.

use std::collections::BTreeMap;

use siding_query::{Event, Recipe};
use siding_tables::Oid;
use siding_tables::catalog::{Timing, Trigger};

use super::{Columns, NEW, Variables};

/// By relation, each as the fields of NEW.
#[derive(Clone, Default)]
pub(super) struct LeftInRows(BTreeMap<Oid, Left>);

#[derive(Clone, Default)]
struct Left {
    /// What is done to the latest row.
    event: Option<Event>,
    /// For that row's next trigger.
    in_latest: Variables,
    /// For AFTER triggers and RETURNING.
    in_any: Variables,
}

/// Whether the row that it returns is the one to go on with.
fn passes_row_on(trigger: &Trigger) -> bool {
    trigger.for_each_row && trigger.timing != Timing::After
}

impl LeftInRows {
    pub fn begin_row(&mut self, relation: Oid, event: Event) {
        let left = self.0.entry(relation).or_default();
        // The update of ON CONFLICT may take its values from the row that was proposed.
        if (left.event, event) != (Some(Event::Insert), Event::Update) {
            left.in_latest.0.clear();
        }
        left.event = Some(event);
    }

    pub fn add(&mut self, trigger: &Trigger, row: &Variables) {
        if passes_row_on(trigger)
            && let Some(left) = self.0.get_mut(&trigger.table)
            && left.event != Some(Event::Delete)
        {
            left.in_latest.0.extend(&row.0);
            left.in_any.0.extend(&row.0);
        }
    }

    pub fn extend(&mut self, other: &Self) {
        for (relation, left) in &other.0 {
            let own = self.0.entry(*relation).or_default();
            own.in_any.0.extend(&left.in_any.0);
        }
    }

    pub fn shown_to(&self, trigger: &Trigger) -> Option<&Variables> {
        let left = self.0.get(&trigger.table)?;
        Some(match passes_row_on(trigger) {
            true => &left.in_latest,
            false => &left.in_any,
        })
    }

    /// Those that RETURNING may bring into a value.
    pub fn returned_in(&self, recipe: &Recipe) -> Columns {
        let mut columns = Columns::new();
        for (relation, field) in &recipe.returned_columns {
            if let Some(left) = self.0.get(relation) {
                columns.extend(left.in_any.get(NEW, Some(*field)));
            }
        }
        columns
    }
}
