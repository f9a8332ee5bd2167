//! Materialized views: tables that only REFRESH writes.
//!
//! A view of unscoped tables replicates as they do, and any node may refresh it.
//!
//! A row of a view of scoped tables may be made from the rows of any scopes, so no tablet may have
//! it. Such a view gets [`ScopeRule::Depots`], for good. A tablet runs its query at each read, over
//! the rows that the tablet holds, and so has nothing to refresh.

use siding_query::{Loader, Parameters, Prepared};
use siding_syntax::ast::{self, Object, RelationKind};
use siding_tables::catalog::{
    Definition, Index, Materialized, ScopeRule, Sources, TableDefinition,
};
use siding_tables::{Oid, TableLock};
use siding_values::{Error, Result, bail, error};

use crate::runner::Runner;
use crate::statement::{Inputs, PlanCache};

impl Runner {
    /// Makes the table that `CREATE MATERIALIZED VIEW` has just created into one.
    pub(super) fn materialize(&self, table: Oid, create: &ast::CreateTableAs) -> Result<()> {
        let (query, reads_temporary) = self.view_query(&create.query, &create.columns)?;
        if reads_temporary || self.table(table)?.is_temporary() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "materialized views must not use temporary tables or views"
            );
        }
        let materialized = Some(Materialized {
            query,
            populated: create.with_data,
            sources: Sources::default(),
        });
        self.store(Definition::Table(TableDefinition {
            materialized,
            ..self.table(table)?.definition.clone()
        }))?;
        self.record_sources(table)
    }

    /// Adds what the view's query reads now to its sources, which decide where its rows are stored.
    /// They change if an ordinary view that it reads is replaced.
    fn record_sources(&self, view: Oid) -> Result<()> {
        let parameters = Parameters {
            used: self.used_by(view),
            ..Parameters::default()
        };
        let query = Prepared::new(self, &self.statement_of(view)?, &parameters)?;
        let mut definition = self.table(view)?.definition.clone();
        if let Some(materialized) = &mut definition.materialized {
            materialized.sources.add(&query.sources());
        }
        self.store(Definition::Table(definition))?;
        if !self.catalog().is_private(view) {
            for table in query.sources().tables {
                (self.transaction).require_no_private_rows(table, "a materialized view")?;
            }
        }
        Ok(())
    }

    /// What the view's query depended on when it was stored. It must not see the columns that were added later.
    fn used_by(&self, view: Oid) -> Option<Vec<Oid>> {
        Some(self.catalog().query(view)?.depends_on.clone())
    }

    fn statement_of(&self, view: Oid) -> Result<ast::DataStatement> {
        let query = crate::system::view_query(self, view)
            .ok_or_else(|| Error::corrupt("a view has no query"))?;
        Ok(ast::DataStatement::Query(query))
    }

    pub(super) fn refresh(
        &self,
        name: &ast::Name,
        with_data: bool,
        concurrently: bool,
    ) -> Result<()> {
        if concurrently && !with_data {
            bail!(
                SYNTAX_ERROR,
                "CONCURRENTLY and WITH NO DATA options cannot be used together"
            );
        }
        let mode = if concurrently {
            TableLock::Exclusive
        } else {
            TableLock::AccessExclusive
        };
        let oid = self.locked_object(
            &Object::Relation(RelationKind::MaterializedView, name.clone()),
            mode,
        )?;
        let mut definition = self.table(oid)?.definition.clone();
        let is_stored_here =
            definition.scope != ScopeRule::Depots || self.transaction.holds_everything();
        if with_data && !is_stored_here {
            return Ok(());
        }
        if concurrently
            && definition
                .materialized
                .as_ref()
                .is_some_and(|view| !view.populated)
        {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "CONCURRENTLY cannot be used when the materialized view is not populated"
            );
        }
        let is_key = |index: &Index| {
            index.unique
                && index.predicate.is_none()
                && index.keys.iter().all(|key| key.position().is_some())
        };
        if concurrently && !self.table(oid)?.indexes.iter().any(|index| is_key(index)) {
            let error = error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot refresh materialized view \"{}\" concurrently", name.name
            );
            return Err(error.with_hint(
                "Create a unique index with no WHERE clause on one or more of its columns.",
            ));
        }
        if let Some(view) = definition
            .materialized
            .as_mut()
            .filter(|view| view.populated != with_data)
        {
            view.populated = with_data;
            self.store(Definition::Table(definition))?;
        }
        self.transaction.truncate(oid)?;
        if !with_data {
            return Ok(());
        }
        self.record_sources(oid)?;
        // Restored rows that break their own table's key may break the view's too.
        for source in self
            .table(oid)?
            .materialized
            .iter()
            .flat_map(|it| &it.sources.tables)
        {
            if self.transaction.take_listed_rows(*source)? {
                self.transaction.expect_conflicts_in(oid);
            }
        }
        self.populate(oid)
    }

    fn populate(&self, view: Oid) -> Result<()> {
        let load = || self.foreign_if(true, || self.load_from_query(view));
        match self.rights().stated_owner(view) {
            Some(owner) => self.confined_to(owner, load),
            None => load(),
        }
    }

    fn load_from_query(&self, view: Oid) -> Result<()> {
        let table = self.table(view)?;
        let (cache, used) = (PlanCache::default(), self.used_by(view));
        let inputs = Inputs {
            used: used.as_deref(),
            ..Inputs::new(&cache, &[], &[])
        };
        let mut results = self.start(&self.statement_of(view)?, inputs)?;
        let types = results
            .columns()
            .unwrap_or_default()
            .iter()
            .map(|column| column.ty.oid());
        if !types.eq(table.columns.iter().map(|column| column.data_type.oid())) {
            bail!(
                DATATYPE_MISMATCH,
                "the query of materialized view \"{}\" no longer gives its columns",
                table.name
            );
        }
        let mut loader = Loader::new(self, &table, &Vec::from_iter(0..table.columns.len()))?;
        while let Some(row) = results.next(self)? {
            loader.insert(self, &mut row.to_vec())?;
        }
        loader.finish(self).map(drop)
    }
}
