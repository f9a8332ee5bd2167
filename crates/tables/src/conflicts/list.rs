//! Reading `siding.conflicts`. There can be millions of entries, so only the rows that a query is after are read, a few at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use siding_members::Roster;
use siding_store::{RowId, RowKey, TableId};
use siding_values::Result;

use super::hearing::Hearing;
use super::verify::{self, Suspect, index_of};
use super::{
    Conflict, Describer, dropped_definitions, flawed_rows, incomplete, late_deletes, lost_values,
    overruled_scopes, removals, repeated_undos, salvage_losses, suspects,
};
use crate::derive::lost_updates::Columns;
use crate::derive::lost_updates::index::{self, Part, Pointer};
use crate::derive::undone;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Oid;
use crate::schema::keys::Membership;

/// So many are sorted together.
const ENTRIES_AT_ONCE: usize = 1024;

/// What the entry of an ordinary large value says when this node could not supply it to a peer.
const UNSENDABLE_HINT: &str = "This value is damaged on this node, and a peer that lacks it has asked for it. Write it again, overwrite it or delete the row.";

/// Which conflicts a query is after. It may be given others too.
#[derive(Default)]
pub struct ConflictQuery {
    pub row: Option<RowId>,
    pub table_name: Option<String>,
    /// If not, `row_data` may be NULL.
    pub wants_data: bool,
}

/// A reason to look at a row.
enum Lead {
    /// It has been found guilty.
    Duplicate(Suspect),
    Suspect(Suspect),
    Flaws,
    UpdatesToReview(Pointer),
}

/// For each table, its leads.
type Leads = BTreeMap<Oid, Vec<(RowId, Lead)>>;

impl Snapshot {
    /// `siding.conflicts`, in an order that is the same on every node.
    pub fn conflicts(
        &self,
        query: &ConflictQuery,
    ) -> Result<impl Iterator<Item = Result<Conflict>> + use<>> {
        let mut tables = Vec::from_iter(self.leads(query)?);
        tables.sort_by_cached_key(|(table, _)| (self.catalog().listed_name(*table), *table));
        let in_order = |(table, mut leads): (Oid, Vec<(RowId, Lead)>)| {
            leads.sort_by_key(|(row, _)| *row);
            let leads = leads.into_iter();
            leads.map(move |(row, lead)| (RowKey::new(TableId(table), row), lead))
        };
        let mut leads = tables.into_iter().flat_map(in_order).peekable();
        let (snapshot, wants_data) = (self.clone(), query.wants_data);
        let mut rare = self.rare_conflicts()?;
        let mut describe_more = move || {
            let mut describer = Describer::new(&snapshot);
            describer.wants_data = wants_data;
            // Nodes differ in their innocent suspects, so only entries are counted.
            while describer.conflicts.len() < ENTRIES_AT_ONCE
                && let Some(&(key, _)) = leads.peek()
            {
                snapshot.check_interrupt()?;
                while let Some((_, lead)) = leads.next_if(|it| it.0 == key) {
                    snapshot.follow(key, lead, &mut describer)?;
                }
            }
            let mut conflicts = describer.conflicts;
            conflicts.append(&mut rare);
            conflicts.sort_by(|left, right| left.order().cmp(&right.order()));
            Ok(conflicts)
        };
        let (mut ready, dismissed) = (VecDeque::new(), self.dismissed.clone());
        let all = std::iter::from_fn(move || {
            if ready.is_empty() {
                match describe_more() {
                    Ok(described) => ready = described.into(),
                    Err(error) => return Some(Err(error)),
                }
            }
            ready.pop_front().map(Ok)
        });
        let is_dismissed = move |it: &Conflict| {
            const KINDS: [&str; 5] = ["update_delete", "schema", "incomplete", "scopes", "removed"];
            KINDS.contains(&it.kind) && dismissed.contains(&it.row_id)
        };
        Ok(all.filter(move |it| !it.as_ref().is_ok_and(&is_dismissed)))
    }

    /// The tables with rows that are listed for breaking a constraint.
    pub fn tables_that_break_constraints(&self) -> Result<BTreeSet<Oid>> {
        // A value that is listed as `schema` reads as NULL, which a constraint may forbid.
        const KINDS: [&str; 6] = [
            "check",
            "exclusion",
            "foreign_key",
            "not_null",
            "schema",
            "unique",
        ];
        let mut tables = BTreeSet::new();
        for conflict in self.conflicts(&ConflictQuery::default())? {
            let conflict = conflict?;
            tables.extend(conflict.table.filter(|_| KINDS.contains(&conflict.kind)));
        }
        // A dump has no rows of a materialized view.
        let catalog = self.catalog();
        tables.retain(|it| {
            catalog
                .table(*it)
                .is_none_or(|it| it.materialized.is_none())
        });
        Ok(tables)
    }

    fn follow(&self, key: RowKey, lead: Lead, describer: &mut Describer) -> Result<()> {
        match lead {
            Lead::Duplicate(suspect) => describer.add_suspect(&suspect, key.row),
            Lead::Suspect(suspect) => {
                let rows = self.guilty_rows(&suspect)?;
                (rows.into_iter()).try_for_each(|row| describer.add_suspect(&suspect, row))
            }
            Lead::Flaws => describer.add_flaws(key),
            Lead::UpdatesToReview(pointer) => {
                let (document, entries) = self.lost_updates_at(key, &[pointer])?;
                let mut to_review = entries.iter().filter(|it| it.needs_review);
                let wants_data = describer.wants_data;
                to_review
                    .try_for_each(|it| describer.add_lost_update((key, &document), it, wants_data))
            }
        }
    }

    fn guilty_rows(&self, suspect: &Suspect) -> Result<Vec<RowId>> {
        let rows = verify::guilty_rows(self, suspect)?;
        if let Some(database) = self.reader.database.as_ref().filter(|_| rows.is_empty()) {
            database.review_suspects();
        }
        Ok(rows)
    }

    /// It reads no rows but those of duplicate keys.
    fn leads(&self, query: &ConflictQuery) -> Result<Leads> {
        let catalog = self.catalog();
        let mut tables = self.tables_ever();
        if let Some(name) = &query.table_name {
            tables.retain(|it| catalog.listed_name(*it).as_ref() == Some(name));
        }
        let is_wanted = |table: Oid| query.table_name.is_none() || tables.contains(&table);
        let mut leads = Leads::new();
        let mut add = |table: Oid, row: RowId, lead: Lead| {
            if is_wanted(table) && query.row.is_none_or(|it| it == row) {
                leads.entry(table).or_default().push((row, lead));
            }
        };

        let keys = query.row.map(|it| self.unique_keys_of(it)).transpose()?;
        for suspect in self.suspects()? {
            match &suspect {
                Suspect::Duplicate { key } => {
                    let table = catalog
                        .index(index_of(key))
                        .and_then(|it| catalog.table(it.table));
                    // A row that is set aside has no key to be found by.
                    let is_other_rows = keys.as_ref().is_some_and(|it| !it.contains(key))
                        && table.is_some_and(|it| it.set_aside.is_none());
                    if is_other_rows || table.is_some_and(|it| !is_wanted(it.oid)) {
                        continue;
                    }
                    for row in self.guilty_rows(&suspect)? {
                        let table = table.expect("it was verified").oid;
                        add(table, row, Lead::Duplicate(suspect.clone()));
                    }
                }
                &Suspect::Orphan { constraint, row } => match catalog.any_link_by_oid(constraint) {
                    Some(link) => add(link.child.oid, row, Lead::Suspect(suspect)),
                    None => _ = self.guilty_rows(&suspect)?,
                },
                &Suspect::Faulty { table, row } => add(table, row, Lead::Suspect(suspect)),
            }
        }

        let mut flawed = self.children_of_local_rows()?;
        flawed.extend(Hearing::new(self).faulty_by_other_tables()?);
        for key in flawed {
            add(key.table.0, key.row, Lead::Flaws);
        }
        for key in self.flawed_rows_for(query, &tables) {
            self.check_interrupt()?;
            let key = key?;
            if !undone::is_record(key) {
                add(key.table.0, key.row, Lead::Flaws);
            }
        }

        let may_need_review = |it: &&Oid| Columns::new(catalog, **it).may_need_review();
        for &table in tables.iter().filter(may_need_review) {
            let of_row = |row| Part::Row(RowKey::new(TableId(table), row));
            for found in index::read(&self.stored, query.row.map_or(Part::Table(table), of_row)) {
                self.check_interrupt()?;
                let (key, pointer) = found?;
                if matches!(pointer, Pointer::InRow(summary) if summary.needs_review) {
                    add(table, key.row, Lead::UpdatesToReview(pointer));
                }
            }
        }
        Ok(leads)
    }

    /// `tables` are those that have the name which it is after, if it is after one.
    fn flawed_rows_for(
        &self,
        query: &ConflictQuery,
        tables: &[Oid],
    ) -> Box<dyn Iterator<Item = Result<RowKey>>> {
        match (query.row, &query.table_name) {
            (Some(row), _) => Box::new(super::flawed_rows_with_id(&self.stored, row)),
            (None, Some(_)) => {
                let of_tables = tables.iter().map(|it| flawed_rows(&self.stored, Some(*it)));
                Box::new(Vec::from_iter(of_tables).into_iter().flatten())
            }
            (None, None) => Box::new(flawed_rows(&self.stored, None)),
        }
    }

    /// Those that are stored, and those that the notes have yet to be boiled down to.
    fn suspects(&self) -> Result<BTreeSet<Suspect>> {
        let mut suspects = suspects::stored(&self.stored).collect::<Result<BTreeSet<_>>>()?;
        let mut pages = self.stored.notes();
        while let Some(batch) = verify::next_batch(&self.stored, &mut pages)? {
            if let Some(database) = &self.reader.database {
                database.hurry_checker();
            }
            suspects.extend(verify::suspects(self, &batch)?);
        }
        Ok(suspects)
    }

    /// The keys that the row with this id has in its table's indexes.
    fn unique_keys_of(&self, row: RowId) -> Result<BTreeSet<Vec<u8>>> {
        let mut keys = BTreeSet::new();
        for table in self.catalog().tables() {
            let all = Vec::from_iter(0..table.columns.len());
            let Some(values) = self.row(table, row, &all)? else {
                continue;
            };
            for index in &table.indexes {
                let mut key = Vec::new();
                if index.key(&values, &mut key) == Membership::Exclusive {
                    keys.insert(key);
                }
            }
        }
        Ok(keys)
    }

    /// The entries that no index leads to. There are few.
    fn rare_conflicts(&self) -> Result<Vec<Conflict>> {
        let mut describer = Describer::new(self);
        // Once a keeper has listed such a value, its entry is the same on every node.
        let mut unsendable = self.stored.blob_store().unsendable();
        if !unsendable.is_empty() {
            let given_up = self.stored.lost_blobs().map_err(from_store)?;
            unsendable.retain(|id| !given_up.contains(id));
        }
        for id in unsendable {
            describer.add_lost_value(id, Some(UNSENDABLE_HINT))?;
        }
        for (loss, _) in lost_values(&self.stored)? {
            describer.add_lost_value(loss, None)?;
        }
        for (row_id, loss) in salvage_losses(&self.stored)? {
            describer.add_salvage_loss(row_id, &loss, &Roster::new(&self.stored))?;
        }

        let mut conflicts = describer.conflicts;
        conflicts.extend(incomplete(&self.stored)?);
        conflicts.extend(dropped_definitions(&self.stored)?);
        conflicts.extend(repeated_undos(&self.stored)?);
        conflicts.extend(removals::entries(&self.stored)?);
        conflicts.extend(late_deletes::entries(self)?.into_iter().map(|it| it.0));
        conflicts.extend(overruled_scopes(&self.stored)?);
        Ok(conflicts)
    }

    /// Those that 0.4.0 has stored are not among the flawed rows until their table's rule changes.
    fn children_of_local_rows(&self) -> Result<BTreeSet<RowKey>> {
        let (catalog, mut rows) = (self.catalog(), BTreeSet::new());
        for table in catalog.tables().filter(|it| !it.is_local()) {
            if catalog.scope_ancestors(table).any(|it| it.is_local()) {
                for row in self.stored.rows(TableId(table.oid)).documents() {
                    let (key, document) = row.map_err(from_store)?;
                    rows.extend(document.is_local().then_some(key));
                }
            }
        }
        Ok(rows)
    }
}
