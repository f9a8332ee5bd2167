//! What Siding's own lists and functions show a role. They show no more of a table than `SELECT *` would.
//!
//! Under row-level security that is decided by a query: an entry shows if the role can select its row now, and the entry
//! has no other value in a column that a policy reads. Rows that are gone, and earlier versions of rows, thus never show.

use std::collections::BTreeMap;

use siding_query::{VirtualCursor, VirtualRead};
use siding_tables::rights::{Attribute, Kind, Privilege, READ_ALL_DATA, WRITE_ALL_DATA};
use siding_tables::{FeedSight, Oid, RowId, Snapshot, Table};
use siding_values::{Json, Result, SqlState, Type, Value, bail, quote_identifier};

use crate::administration;
use crate::memory::Budget;
use crate::runner::Runner;
use crate::statement::{Inputs, PlanCache};

/// Decides about many rows, with one plan for each table.
pub struct RowJudge<'a> {
    runner: &'a Runner,
    queries: BTreeMap<Oid, (siding_syntax::ast::Statement, PlanCache)>,
    /// What follows each query.
    clause: &'static str,
}

/// The lists of entries about rows as they are now. The others have earlier versions.
const ABOUT_PRESENT_ROWS: [&str; 2] = ["conflicts", "lost_updates"];
const ABOUT_PAST_ROWS: [&str; 2] = ["history", "removed"];

/// The positions of two columns of the former.
const ROW_ID: usize = 3;
const ROW_DATA: usize = 4;

fn as_oid(value: &Value) -> Option<Oid> {
    value.as_int()?.try_into().ok()
}

impl RowJudge<'_> {
    /// `listed` has values of the row as `jsonb`, or is NULL.
    pub fn shows(&mut self, table: Oid, row: RowId, listed: &Value) -> Result<bool> {
        let catalog = self.runner.catalog();
        Ok(match self.runner.authority().sight_of(table, &catalog) {
            FeedSight::Everything => true,
            FeedSight::SomeRows if let Some(table) = catalog.table(table) => {
                self.is_selected(table, row)? && self.agrees(table, row, listed)?
            }
            _ => false,
        })
    }

    fn is_selected(&mut self, table: &Table, row: RowId) -> Result<bool> {
        let runner = self.runner;
        if !self.queries.contains_key(&table.oid) {
            let sql = format!(
                "SELECT FROM {}.{} WHERE _row_id OPERATOR(pg_catalog.=) $1 {}",
                quote_identifier(runner.catalog().schema_name(table.schema)),
                quote_identifier(&table.name),
                self.clause
            );
            let query = (siding_syntax::parse_statement(&sql)?, PlanCache::default());
            self.queries.insert(table.oid, query);
        }
        let (query, cache) = &self.queries[&table.oid];
        let (types, values) = ([Type::UUID], [Value::Uuid(row.0.to_be_bytes())]);
        let run = || {
            runner
                .execute(query, Inputs::new(cache, &types, &values))?
                .finish(runner)
        };
        match runner.resuming(&mut None, run) {
            Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => Ok(false),
            count => Ok(count? > 0),
        }
    }

    fn agrees(&self, table: &Table, row: RowId, listed: &Value) -> Result<bool> {
        if listed.is_null() {
            return Ok(true);
        }
        let (runner, catalog) = (self.runner, self.runner.catalog());
        let listed = listed.clone().loaded(runner)?;
        let present = runner
            .transaction
            .snapshot()
            .row_data(row)?
            .loaded(runner)?;
        let (Value::Jsonb(listed), Value::Jsonb(present)) = (listed, present) else {
            return Ok(false);
        };
        let policies = catalog.policies_of(table.oid);
        let conditions = policies.iter().flat_map(|it| it.conditions());
        let inputs = Vec::from_iter(conditions.flat_map(|it| &it.inputs).copied());
        let is_input = |oid| inputs.contains(&oid) || inputs.contains(&table.oid);
        let differs = |name: &str| {
            let listed: Option<&Json> = listed.get(name);
            listed.is_some() && listed != present.get(name)
        };
        Ok(!table
            .columns
            .iter()
            .any(|it| is_input(it.oid) && differs(&it.name)))
    }

    fn shows_entry(&mut self, entry: &[Value], width: usize) -> Result<bool> {
        match (as_oid(&entry[width]), &entry[ROW_ID]) {
            (Some(table), Value::Uuid(row)) => {
                self.shows(table, RowId(u128::from_be_bytes(*row)), &entry[ROW_DATA])
            }
            // It has no table's values.
            (table, _) => Ok(table.is_none()),
        }
    }
}

impl Runner {
    pub fn row_judge(&self) -> RowJudge<'_> {
        RowJudge {
            runner: self,
            queries: BTreeMap::new(),
            clause: "",
        }
    }

    pub fn sees_all_rows(&self) -> bool {
        let authority = self.authority();
        let is_unhindered = |it: &std::sync::Arc<Table>| !authority.is_subject_to_policies(it.oid);
        authority.is_superuser
            || authority.is_unbound
            || authority.inherits(READ_ALL_DATA)
                && (authority.has(Attribute::BypassRowSecurity)
                    || self.catalog().tables().all(is_unhindered))
    }

    /// If it is one of the lists of rows, its name and the position of the table's OID in its entries.
    fn list_to_sift(&self, relation: Oid) -> Option<(&'static str, usize)> {
        let authority = self.authority();
        let list = administration::relations()
            .iter()
            .find(|it| it.oid == relation)?;
        let name = list.name.as_str();
        let has_rows = ABOUT_PRESENT_ROWS.contains(&name) || ABOUT_PAST_ROWS.contains(&name);
        (has_rows && !authority.is_superuser && !authority.is_unbound)
            .then_some((name, list.columns.len()))
    }

    /// The rows that the role may see of one of the `siding` schema's short relations.
    pub fn listed_rows(
        &self,
        relation: Oid,
        snapshot: &Snapshot,
    ) -> Option<Result<Vec<Vec<Value>>>> {
        let rows = administration::rows(self, relation, snapshot)?;
        let Some((_, width)) = self.list_to_sift(relation) else {
            return Some(rows);
        };
        Some(rows.and_then(|rows| self.sifted(rows.into_iter().map(Ok), width)))
    }

    /// The same for a long one.
    pub fn open_list(
        &self,
        relation: Oid,
        snapshot: &Snapshot,
        read: &VirtualRead,
    ) -> Option<Result<VirtualCursor>> {
        let Some((name, width)) = self.list_to_sift(relation) else {
            return administration::open(self, relation, snapshot, read);
        };
        let (authority, catalog) = (self.authority(), self.catalog());
        let has_policies = catalog
            .tables()
            .any(|it| authority.is_subject_to_policies(it.oid));
        if has_policies && ABOUT_PRESENT_ROWS.contains(&name) {
            let wanted = &[read.wanted, &[ROW_DATA]].concat();
            let all =
                administration::open(self, relation, snapshot, &VirtualRead { wanted, ..*read })?;
            let shown = all
                .and_then(|mut next| self.sifted(std::iter::from_fn(|| next().transpose()), width));
            return Some(shown.map(|rows| {
                let mut rows = rows.into_iter();
                Box::new(move || Ok(rows.next())) as _
            }));
        }
        let all = administration::open(self, relation, snapshot, read)?;
        let is_shown = move |entry: &Vec<Value>| {
            as_oid(&entry[width])
                .is_none_or(|table| authority.sight_of(table, &catalog) == FeedSight::Everything)
        };
        Some(all.map(|mut next| {
            let shown = move || {
                let mut entries = std::iter::from_fn(|| next().transpose());
                entries
                    .find(|it| it.as_ref().map_or(true, &is_shown))
                    .transpose()
            };
            Box::new(shown) as _
        }))
    }

    fn sifted(
        &self,
        entries: impl Iterator<Item = Result<Vec<Value>>>,
        width: usize,
    ) -> Result<Vec<Vec<Value>>> {
        let (mut judge, mut budget, mut shown) = (self.row_judge(), Budget::new(self), Vec::new());
        for entry in entries {
            let entry = entry?;
            if judge.shows_entry(&entry, width)? {
                budget.spend(&entry)?;
                shown.push(entry);
            }
        }
        Ok(shown)
    }

    /// For a function that is given a row's id. It treats a row that the role may not see as one that does not exist.
    pub fn may_see_row(&self, row: RowId) -> Result<bool> {
        if self.authority().is_superuser {
            return Ok(true);
        }
        match self.transaction.snapshot().table_of_row(row)? {
            Some(table) => self.row_judge().shows(table, row, &Value::Null),
            None => Ok(self.sees_all_rows()),
        }
    }

    /// The same for one that settles an entry, which takes a privilege on the row's table. An entry that is about no row
    /// may be all that is left of many, and takes the rights to read and to write all data.
    pub fn may_settle_row(&self, row: RowId, privilege: Privilege) -> Result<bool> {
        let authority = self.authority();
        if authority.owns_everything() {
            return Ok(true);
        }
        let Some(table) = self.transaction.snapshot().table_of_row(row)? else {
            if !(self.sees_all_rows() && authority.inherits(WRITE_ALL_DATA)) {
                bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied: only a role that may read and write all data can settle an entry that is about no row"
                );
            }
            return Ok(true);
        };
        self.check_any(table, &[Privilege::Select])?;
        self.check_any(table, &[privilege])?;
        // A dropped table has its grants still.
        if !authority.holds(table, Kind::Table, privilege) {
            return Err(super::permission_denied("table", "that has been dropped"));
        }
        let mut judge = RowJudge {
            clause: "FOR KEY SHARE",
            ..self.row_judge()
        };
        judge.shows(table, row, &Value::Null)
    }
}
