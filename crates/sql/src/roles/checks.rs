//! The privileges that statements on rows need.

use std::rc::Rc;
use std::sync::Arc;

use siding_query::{Needs, Prepared, RelationNeeds};
use siding_syntax::ast;
use siding_tables::catalog::{Policy, Relation};
use siding_tables::rights::{Kind, Place, Privilege, Privileges, READ_ALL_DATA};
use siding_tables::{Catalog, FeedSight, Oid};
use siding_values::{Error, Result, error};

use super::{Actor, Authority};
use crate::names::Found;
use crate::runner::Runner;

/// `pg_authid` and `pg_shadow`.
const CATALOGS_OF_PASSWORDS: [Oid; 2] = [1260, 12005];

pub fn kind_of(relation: &Relation) -> Kind {
    match relation {
        Relation::Sequence(_) => Kind::Sequence,
        _ => Kind::Table,
    }
}

pub fn permission_denied(noun: &str, name: &str) -> Error {
    error!(
        INSUFFICIENT_PRIVILEGE,
        "permission denied for {noun} {name}"
    )
}

fn would_hide_rows(table: &str) -> Error {
    error!(
        INSUFFICIENT_PRIVILEGE,
        "query would be affected by row-level security policy for table \"{table}\""
    )
}

fn denied(relation: &Relation) -> Error {
    permission_denied(crate::ddl::noun_of(relation), relation.name())
}

impl Authority {
    /// What the grants on a relation's columns are filed under, by position.
    pub fn places_of_columns(relation: &Relation) -> Vec<Place> {
        match relation {
            Relation::Table(table) => table
                .columns
                .iter()
                .map(|it| Place::Column(it.oid))
                .collect(),
            Relation::View(view) => (1..)
                .take(view.query.columns.len())
                .map(Place::Column)
                .collect(),
            Relation::Index(_) | Relation::Sequence(_) => Vec::new(),
        }
    }

    /// Whether it has a privilege on the columns at these positions, or with none given on any column.
    pub fn holds_on_columns(
        &self,
        relation: &Relation,
        privilege: Privilege,
        at: &[usize],
    ) -> bool {
        let (oid, kind) = (relation.oid(), kind_of(relation));
        if self.holds(oid, kind, privilege) {
            return true;
        }
        let places = Self::places_of_columns(relation);
        let holds = |place: &Place| {
            self.granted(oid, *place, kind)
                .privileges
                .contains(privilege)
        };
        match at {
            [] => places.iter().any(holds),
            _ => at.iter().all(|it| places.get(*it).is_some_and(holds)),
        }
    }

    pub fn may_read_catalog(&self, relation: Oid) -> bool {
        !CATALOGS_OF_PASSWORDS.contains(&relation) || self.acts_as(READ_ALL_DATA)
    }

    fn permit(&self, needs: &RelationNeeds, catalog: &Catalog) -> Result<()> {
        let Some(relation) = catalog.relation(needs.relation) else {
            return match self.may_read_catalog(needs.relation) {
                true => Ok(()),
                false if needs.relation == 1260 => Err(permission_denied("table", "pg_authid")),
                false => Err(permission_denied("view", "pg_shadow")),
            };
        };
        let all_columns = || Vec::from_iter(0..Self::places_of_columns(relation).len());
        let whole = (needs.reads_whole_rows && needs.reads.is_some()).then(all_columns);
        let wanted = [
            (Privilege::Select, whole.as_ref().or(needs.reads.as_ref())),
            (Privilege::Insert, needs.inserts.as_ref()),
            (Privilege::Update, needs.updates.as_ref()),
        ];
        let is_met = |(privilege, columns): (_, Option<&Vec<usize>>)| {
            columns.is_none_or(|it| self.holds_on_columns(relation, privilege, it))
        };
        let may_delete = || self.holds(needs.relation, Kind::Table, Privilege::Delete);
        if wanted.into_iter().all(is_met) && (!needs.deletes || may_delete()) {
            return Ok(());
        }
        Err(denied(relation))
    }

    fn permit_call(&self, function: Oid, catalog: &Catalog) -> Result<()> {
        match catalog.function(function) {
            Some(found) if !self.holds(function, Kind::Function, Privilege::Execute) => {
                let noun = crate::ddl::noun_of_routine(&found.routine);
                Err(permission_denied(noun, &found.name))
            }
            _ => Ok(()),
        }
    }

    pub fn may_use_schema(&self, schema: Oid, catalog: &Catalog) -> bool {
        catalog.schema(schema).is_none() || self.holds(schema, Kind::Schema, Privilege::Usage)
    }

    /// How much of a table it could read with `SELECT *`.
    pub fn sight_of(&self, table: Oid, catalog: &Catalog) -> FeedSight {
        let is_hidden = |it: &Arc<siding_tables::Table>| !self.may_use_schema(it.schema, catalog);
        // Nothing tells who could use the schema of a dropped table.
        let knows_dropped = self.is_unbound || self.owns(table) || self.inherits(READ_ALL_DATA);
        if !self.holds(table, Kind::Table, Privilege::Select)
            || catalog.table(table).map_or(!knows_dropped, is_hidden)
        {
            FeedSight::Nothing
        } else if self.is_subject_to_policies(table) {
            FeedSight::SomeRows
        } else {
            FeedSight::Everything
        }
    }

    /// The same for the feed, which has a reader of some columns copy those again.
    pub fn sight_in_feed(&self, table: Oid, catalog: &Catalog) -> FeedSight {
        let reads_columns = |it: &Arc<siding_tables::Table>| {
            self.may_use_schema(it.schema, catalog)
                && self.holds_on_columns(&Relation::Table(Arc::clone(it)), Privilege::Select, &[])
        };
        match self.sight_of(table, catalog) {
            FeedSight::Nothing if catalog.table(table).is_some_and(reads_columns) => {
                FeedSight::SomeRows
            }
            sight => sight,
        }
    }
}

impl Runner {
    /// The current role's, or `through` a view its owner's.
    pub fn authority_through(&self, through: Option<Oid>) -> Rc<Authority> {
        match through {
            Some(view) => self.authority_of(Actor::Owner(self.rights().owner(view))),
            None => self.authority(),
        }
    }

    /// Fails unless a query or a write may do all this.
    pub fn check_needs(&self, needs: &Needs) -> Result<()> {
        let (catalog, authority) = (self.catalog(), self.authority());
        for relation in &needs.relations {
            match relation.through {
                None if authority.is_superuser => {}
                through => self.authority_through(through).permit(relation, &catalog)?,
            }
        }
        for function in &needs.functions {
            authority.permit_call(*function, &catalog)?;
        }
        // A later grant may count on a later view or policy, which this transaction does not see.
        if let Some(older) = self.transaction.rights_of_older_schema() {
            let older = self.with_own_facts(&self.engine().logins.with_own(&older));
            for relation in &needs.relations {
                let owner = relation.through.map(|view| Actor::Owner(older.owner(view)));
                let actor = owner.unwrap_or_else(|| self.actor());
                (self.authority_under(Arc::clone(&older), actor)).permit(relation, &catalog)?;
            }
        }
        Ok(())
    }

    /// See [`siding_query::Host::policies`].
    pub fn policies_for(&self, table: Oid, through: Option<Oid>) -> Option<Vec<Arc<Policy>>> {
        let through = through.filter(|view| !self.rights().is_of_unknown_owner(*view));
        let authority = self.authority_through(through);
        let is_lifted = || (self.confinement.iter()).any(|it| it.lifts_policies(&authority, table));
        if !authority.is_subject_to_policies(table) || is_lifted() {
            return None;
        }
        let catalog = self.catalog();
        let all = catalog.policies_of(table).into_iter();
        let applies = |it: &&Arc<Policy>| it.roles.iter().any(|role| authority.inherits(*role));
        Some(all.filter(applies).cloned().collect())
    }

    /// With `row_security = off`, as `pg_dump` has it, a statement fails where it would leave rows out.
    pub fn check_sees_all_rows(&self, plan: &Prepared) -> Result<()> {
        let is_lent = || (self.confinement.iter()).any(|it| it.is_lent(&self.authority()));
        match plan.secured_table() {
            Some(table) if self.values().wants_all_rows && !is_lent() => {
                Err(would_hide_rows(&table.name))
            }
            Some(_) => self.transaction.come_under_policies(),
            None => Ok(()),
        }
    }

    /// Anybody can have the settings of a restore. They free from checks only in the role's own tables.
    pub fn limit_restoring(&self) {
        // Not a definer's, which would outlast its function.
        let authority = self.authority_of(Actor::Session(self.values().identity));
        let catalog = self.catalog();
        let others = match authority.owns_everything() {
            true => Vec::new(),
            false => Vec::from_iter(
                catalog
                    .relations()
                    .map(Relation::oid)
                    .filter(|it| !authority.owns(*it)),
            ),
        };
        self.transaction.bar_from_restoring(others);
    }

    pub fn check_may_call(&self, function: Oid) -> Result<()> {
        let authority = self.authority();
        if authority.is_superuser {
            return Ok(());
        }
        authority.permit_call(function, &self.catalog())
    }

    /// Fails if a name has a schema that the role may not use.
    pub fn check_may_name(&self, name: &ast::Name) -> Result<()> {
        let (Some(schema), catalog) = (&name.schema, self.catalog()) else {
            return Ok(());
        };
        match catalog.schema_named(schema) {
            Some(found) if !self.authority().may_use_schema(found.oid, &catalog) => {
                Err(name.position.blame(permission_denied("schema", schema)))
            }
            _ => Ok(()),
        }
    }

    /// Fails unless the role has one of these privileges on a relation, if that exists.
    pub fn check_any(&self, relation: Oid, wanted: &[Privilege]) -> Result<()> {
        self.check_any_through(None, relation, wanted)
    }

    pub fn check_any_through(
        &self,
        through: Option<Oid>,
        relation: Oid,
        wanted: &[Privilege],
    ) -> Result<()> {
        let authority = self.authority_through(through);
        if authority.is_superuser {
            return Ok(());
        }
        match self.catalog().relation(relation) {
            Some(found) if !authority.holds(relation, kind_of(found), Privileges::of(wanted)) => {
                Err(denied(found))
            }
            _ => Ok(()),
        }
    }

    /// The same before a lock is asked for, so that no role can make others queue behind one that it may not have.
    pub fn check_any_on_name(&self, name: &ast::Name, wanted: &[Privilege]) -> Result<()> {
        self.check_may_name(name)?;
        match self.find_relation(name)? {
            Some(Found::Stored(relation)) => self.check_any(relation.oid(), wanted),
            _ => Ok(()),
        }
    }

    pub fn check_columns(&self, relation: Oid, privilege: Privilege, at: &[usize]) -> Result<()> {
        match self.catalog().relation(relation) {
            Some(found) if !self.authority().holds_on_columns(found, privilege, at) => {
                Err(denied(found))
            }
            _ => Ok(()),
        }
    }

    pub fn check_may_copy_into(&self, table: &siding_tables::Table, at: &[usize]) -> Result<()> {
        self.check_columns(table.oid, Privilege::Insert, at)?;
        if !self.authority().is_subject_to_policies(table.oid) {
            return Ok(());
        } else if self.values().wants_all_rows {
            return Err(would_hide_rows(&table.name));
        }
        let error = error!(
            FEATURE_NOT_SUPPORTED,
            "COPY FROM not supported with row-level security"
        );
        Err(error.with_hint("Use INSERT statements instead."))
    }

    /// Takes from a constraint's error the values of rows that the role may not read. It is called where an error reaches a client or a handler.
    pub fn without_hidden_values(&self, mut error: Error) -> Error {
        let (Some(schema), Some(name)) = (&error.schema, &error.table) else {
            return error;
        };
        let (catalog, authority) = (self.catalog(), self.authority());
        let schema = self.schema_oid(schema);
        let Some(Relation::Table(table)) = schema.and_then(|it| catalog.relation_named(it, name))
        else {
            return error;
        };
        let key =
            (table.foreign_keys()).find(|(it, _)| Some(&it.name) == error.constraint.as_ref());
        let mut tables = key
            .map(|(_, key)| key.parent)
            .into_iter()
            .chain([table.oid]);
        if tables.any(|it| authority.sight_of(it, &catalog) != FeedSight::Everything) {
            error.detail = None;
        }
        error
    }
}
