//! Listing what a statement [needs](crate::Needs). Each use of a relation has an entry, which its columns point back to.

use siding_syntax::ast;
use siding_values::Result;

use super::Binder;
use super::scope::{Column, Item};
use super::target::Target;
use crate::plan::{Action, Clause, TableSlots};
use crate::{Event, Relation, RelationNeeds};

/// The place of an entry in [`Needs::relations`](crate::Needs::relations).
pub type Entry = usize;

/// The table or one of the views that a write goes through.
pub struct Layer {
    pub entry: Entry,
    /// For each of its columns, the position that it writes in the target's rows.
    pub positions: Vec<Option<usize>>,
}

fn add(list: &mut Option<Vec<usize>>, position: Option<usize>) {
    let list = list.get_or_insert_default();
    list.extend(position.filter(|it| !list.contains(it)));
}

impl Binder<'_> {
    pub(super) fn needs_of(&mut self, entry: Entry) -> &mut RelationNeeds {
        &mut self.uses.needs.relations[entry]
    }

    /// Comes before a relation is bound, and [`Self::end_entry`] after.
    pub(super) fn begin_entry(&mut self, relation: &Relation) -> Entry {
        self.uses.needs.relations.push(RelationNeeds {
            relation: relation.oid(),
            through: self.through,
            slots: self.slots.len()..self.slots.len(),
            ..RelationNeeds::default()
        });
        self.uses.needs.relations.len() - 1
    }

    pub(super) fn end_entry(&mut self, entry: Entry, item: &mut Item) {
        self.needs_of(entry).slots.end = self.slots.len();
        item.entry = Some(entry);
        for (position, column) in item.columns.iter_mut().enumerate() {
            column.entry = Some((entry, Some(position)));
        }
    }

    pub(super) fn need_to_read(&mut self, column: &Column) {
        if let Some((entry, position)) = column.entry {
            add(&mut self.needs_of(entry).reads, position);
        }
    }

    pub(super) fn need_whole_rows(&mut self, item: &Item) {
        item.columns.iter().for_each(|it| self.need_to_read(it));
        if let Some(entry) = item.entry {
            let needs = self.needs_of(entry);
            add(&mut needs.reads, None);
            needs.reads_whole_rows = true;
        }
    }

    /// For a position in the target's rows, or with `None` for the event as such.
    pub(super) fn need_to_write(&mut self, target: &Target, event: Event, position: Option<usize>) {
        for Layer { entry, positions } in &target.layers {
            let own = position.and_then(|_| positions.iter().position(|it| *it == position));
            let needs = self.needs_of(*entry);
            match event {
                Event::Insert => add(&mut needs.inserts, own),
                Event::Update => add(&mut needs.updates, own),
                Event::Delete => needs.deletes = true,
            }
        }
    }

    /// Once all of a write is bound. Tells whether it reads its target.
    pub(super) fn complete_needs<'c>(
        &mut self,
        target: &Target,
        clauses: impl Iterator<Item = &'c Clause>,
    ) -> bool {
        for event in clauses.map(|it| &it.action).filter_map(Action::event) {
            self.need_to_write(target, event, None);
        }
        let named = target.layers.last().expect("a statement names its target");
        let is_read = self.needs_of(named.entry).reads.is_some();
        for layer in &target.layers {
            // A view's own select list and conditions count only if the statement reads the view.
            let needs = self.needs_of(layer.entry);
            needs.reads = is_read.then(|| needs.reads.take().unwrap_or_default());
        }
        is_read
    }

    /// `FOR UPDATE` and its kin take the privilege to update the table, and each view on the way to it. Gives the table's entry.
    pub(super) fn need_to_lock(&mut self, table: &TableSlots) -> Option<Entry> {
        let mut innermost = None;
        for (entry, needs) in self.uses.needs.relations.iter_mut().enumerate() {
            if needs.slots.contains(&table.first) {
                add(&mut needs.updates, None);
                innermost = Some(entry);
            }
        }
        innermost
    }

    /// What stored SQL names was allowed when it was stored.
    pub(super) fn need_schema_of(&self, name: &ast::Name) -> Result<()> {
        if name.schema.is_none() || self.has_stored_names() {
            return Ok(());
        }
        self.host.permit_name(name)
    }
}
