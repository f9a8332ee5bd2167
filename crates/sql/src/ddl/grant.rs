//! GRANT, REVOKE and `ALTER DEFAULT PRIVILEGES`. Each finds what it names and who grants it, and changes the [`Lists`].

mod lists;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_syntax::ast::{self, FutureKind, GrantTarget, Object, RelationKind, RoutineKind};
use siding_tables::catalog::{Relation, is_users};
use siding_tables::rights::{
    AclItem, Attribute, Hold, Kind, OWNER, PUBLIC, Place, Privilege, Privileges, RoleId, Subject,
};
use siding_tables::{Catalog, Oid};
use siding_values::{Error, Result, bail, error};

use super::authorize::Owned;
use crate::names::column_position;
use crate::roles::{Authority, WITHOUT_FEATURE, needs_feature, permission_denied, undefined_role};
use crate::runner::Runner;
use lists::{Entry, Lists, add};

/// What a statement names: the privileges on whole objects, and those on each column. `None` is ALL.
#[derive(Default)]
struct Named<'a> {
    whole: Option<Option<Privileges>>,
    columns: BTreeMap<&'a String, Option<Privileges>>,
}

impl<'a> Named<'a> {
    fn by(grant: &'a ast::Grant) -> Result<Self> {
        let mut named = Self {
            whole: grant.privileges.is_empty().then_some(None),
            ..Self::default()
        };
        for (name, columns) in &grant.privileges {
            let unknown = || error!(SYNTAX_ERROR, "unrecognized privilege type \"{name}\"");
            let privilege = (name != "all").then(|| Privilege::named(name).ok_or_else(unknown));
            let privilege = privilege.transpose()?;
            let add = |old: Option<Privileges>| Some(old? | privilege?.into());
            if columns.is_empty() {
                named.whole = Some(add(named.whole.unwrap_or(Some(Privileges::NONE))));
            }
            for column in columns {
                let known = named
                    .columns
                    .entry(column)
                    .or_insert(Some(Privileges::NONE));
                *known = add(*known);
            }
        }
        Ok(named)
    }
}

fn check_fit(privileges: Privileges, possible: Privileges, noun: &str) -> Result<()> {
    match (privileges - possible).iter().next().map(Privilege::name) {
        Some(name) => bail!(
            INVALID_GRANT_OPERATION,
            "invalid privilege type {name} for {noun}"
        ),
        None => Ok(()),
    }
}

/// Does to one list what a statement says, for each grantee.
fn carry_out(
    lists: &mut Lists,
    (statement, grantees): (&ast::Grant, &[RoleId]),
    place: Place,
    (grantor, privileges): (RoleId, Privileges),
) -> Result<()> {
    for &grantee in grantees {
        let entry = Entry {
            place,
            grantee: lists.as_listed(grantee),
            grantor,
            privileges,
        };
        match (statement.revoke, statement.grant_option) {
            (true, true) => lists.revoke(entry, Hold::Plainly, statement.cascade)?,
            (true, false) => lists.revoke(entry, Hold::Not, statement.cascade)?,
            (false, with_option) => lists.grant(entry, with_option)?,
        }
    }
    Ok(())
}

impl Runner {
    pub(super) fn grant(&self, grant: &ast::Grant) -> Result<()> {
        if !self.rights().is_enabled() {
            return self.grant_before_feature(grant);
        }
        if let Some(grantor) = &grant.grantor
            && self.role_id(grantor)? != self.authority().role
        {
            bail!(FEATURE_NOT_SUPPORTED, "grantor must be current user");
        }
        let objects = self.granted_objects(grant)?;
        let mut grantees = Vec::new();
        for grantee in &grant.grantees {
            match self.grantee_id(grantee) {
                Ok(role) => grantees.push(role),
                Err(unknown) => self.refuse_unless_restoring(unknown)?,
            }
        }
        let named = Named::by(grant)?;
        if let GrantTarget::Future {
            roles,
            schemas,
            kind,
        } = &grant.target
        {
            return self.grant_on_future(grant, &grantees, &named, (roles, schemas, *kind));
        }
        for object in objects {
            match self.owned(object, &self.catalog()) {
                Some(owned) => self.grant_on(&owned, grant, &grantees, &named)?,
                None => self.grant_on_builtin(object, grant, &named)?,
            }
        }
        self.warn_of_unbound_grantees(grant, &grantees);
        Ok(())
    }

    fn granted_objects(&self, grant: &ast::Grant) -> Result<Vec<Oid>> {
        let catalog = self.catalog();
        let schemas = match &grant.target {
            GrantTarget::Future { .. } => return Ok(Vec::new()),
            GrantTarget::Objects(objects) => {
                return objects
                    .iter()
                    .map(|it| self.granted_object(it, &catalog))
                    .collect();
            }
            GrantTarget::AllTablesIn(schemas)
            | GrantTarget::AllSequencesIn(schemas)
            | GrantTarget::AllRoutinesIn(_, schemas) => schemas,
        };
        let is_meant = |oid: &Oid| match (&grant.target, catalog.relation(*oid)) {
            (GrantTarget::AllTablesIn(_), Some(Relation::Table(_) | Relation::View(_)))
            | (GrantTarget::AllSequencesIn(_), Some(Relation::Sequence(_))) => true,
            (GrantTarget::AllRoutinesIn(kind, _), _) => catalog.function(*oid).is_some_and(|it| {
                *kind == RoutineKind::Routine
                    || it.routine.is_procedure == (*kind == RoutineKind::Procedure)
            }),
            _ => false,
        };
        let mut objects = Vec::new();
        for name in schemas {
            self.check_may_name(&ast::Name::qualified(name, ""))?;
            let schema = self.find_object(&Object::Schema(name.clone()))?;
            if catalog.schema(schema).is_none() && grant.revoke {
                return Err(Error::unsupported("a privilege on a built-in object"));
            }
            objects.extend(
                super::contents_of_schema(&catalog, schema)
                    .into_iter()
                    .filter(is_meant),
            );
        }
        Ok(objects)
    }

    fn granted_object(&self, object: &Object, catalog: &Catalog) -> Result<Oid> {
        if let Object::Function(signature) = object
            && signature.kind == RoutineKind::Function
            && let Ok(aggregate) = self.function(&ast::Signature {
                kind: RoutineKind::Aggregate,
                ..signature.clone()
            })
        {
            return self.check_may_name(&signature.name).map(|()| aggregate.oid);
        }
        if let Object::Function(signature) = object
            && self.function(signature).is_err()
            && (self.functions_named(&signature.name)?.iter()).any(|it| !is_users(it.oid))
        {
            let error = Error::unsupported("a privilege on a built-in function");
            return Err(error.with_hint("To lend one, call it from a SECURITY DEFINER function."));
        }
        let oid = self.find_object(object)?;
        match (object, catalog.relation(oid)) {
            (Object::Relation(..), Some(Relation::Index(index))) => {
                bail!(WRONG_OBJECT_TYPE, "\"{}\" is an index", index.name)
            }
            (Object::Relation(RelationKind::Sequence, name), _)
                if catalog.sequence(oid).is_none() =>
            {
                bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", name.name)
            }
            (Object::Domain(name), _) => self.domain(name).map(|it| it.oid),
            _ => Ok(oid),
        }
    }

    /// Every role may read the system's relations and use its schemas. A statement that says no more than that passes.
    fn grant_on_builtin(&self, object: Oid, grant: &ast::Grant, named: &Named) -> Result<()> {
        let reading = Privileges::of(&[Privilege::Select, Privilege::Usage]);
        let only_reads = named
            .whole
            .flatten()
            .is_some_and(|it| (it - reading).is_empty());
        let is_public = Authority::of_role(self.rights(), PUBLIC).may_read_catalog(object);
        if grant.revoke || grant.grant_option || !only_reads || !is_public {
            return Err(Error::unsupported("a privilege on a built-in object"));
        }
        Ok(())
    }

    fn grant_on(
        &self,
        object: &Owned,
        statement: &ast::Grant,
        grantees: &[RoleId],
        named: &Named,
    ) -> Result<()> {
        let (Some(kind), catalog) = (object.kind, self.catalog()) else {
            return Err(Error::unsupported("a privilege on this kind of object"));
        };
        let mut lists = Lists::new(self.rights(), Subject::Object(object.oid), kind);
        let relation = catalog.relation(object.oid);
        let mut columns = BTreeMap::new();
        if let Some(wanted) = named.whole {
            let wanted = wanted
                .map(|it| self.fitting(it, object, statement))
                .transpose()?;
            self.grant_on_list(
                object,
                (&mut lists, Place::Whole),
                (statement, grantees),
                wanted,
                true,
            )?;
            // What is revoked on a table is revoked on its columns too.
            let of_columns = wanted.unwrap_or(Privileges::OF_COLUMN) & Privileges::OF_COLUMN;
            let own = self.authority().granted(object.oid, Place::Whole, kind);
            let has_none = ((own.privileges | own.options) & Privileges::OF_COLUMN).is_empty();
            if statement.revoke && kind == Kind::Table && !of_columns.is_empty() && has_none {
                return Err(permission_denied(object.noun, &object.name));
            }
            for place in self.rights().places(Subject::Object(object.oid)) {
                if statement.revoke && place != Place::Whole && !of_columns.is_empty() {
                    columns.insert(place, (Some(of_columns), false));
                }
            }
        }
        for (name, wanted) in &named.columns {
            check_fit(wanted.unwrap_or_default(), Privileges::OF_COLUMN, "column")?;
            let position = match relation {
                Some(Relation::Table(table)) => column_position(table, name)?,
                Some(Relation::View(view))
                    if let Some(found) =
                        view.query.columns.iter().position(|it| it.0 == **name) =>
                {
                    found
                }
                Some(relation) => bail!(
                    UNDEFINED_COLUMN,
                    "column \"{name}\" of relation \"{}\" does not exist",
                    relation.name()
                ),
                None => bail!(
                    INVALID_GRANT_OPERATION,
                    "column privileges are only valid for relations"
                ),
            };
            let place = Vec::from_iter(relation.into_iter().flat_map(Authority::places_of_columns))
                [position];
            let implied = columns.get(&place).and_then(|it| it.0).unwrap_or_default();
            columns.insert(place, (wanted.map(|it| it | implied), true));
        }
        for (place, (wanted, is_named)) in columns {
            self.grant_on_list(
                object,
                (&mut lists, place),
                (statement, grantees),
                wanted,
                is_named,
            )?;
        }
        self.state_lists(lists)
    }

    /// `GRANT ON TABLE` takes a sequence too, and then passes over what a sequence does not have.
    fn fitting(
        &self,
        wanted: Privileges,
        object: &Owned,
        statement: &ast::Grant,
    ) -> Result<Privileges> {
        let possible = object.kind.map_or(Privileges::NONE, Kind::privileges);
        let says_table = matches!(&statement.target, GrantTarget::Objects(all)
            if matches!(all[..], [Object::Relation(RelationKind::Table, _), ..]));
        if !says_table || object.kind != Some(Kind::Sequence) {
            return check_fit(wanted, possible, object.noun).map(|()| wanted);
        }
        check_fit(wanted, possible | Kind::Table.privileges(), "relation")?;
        if wanted & possible != wanted {
            self.warn(error!(
                INVALID_GRANT_OPERATION,
                "sequence \"{}\" only supports USAGE, SELECT, and UPDATE privileges", object.name
            ));
        }
        Ok(wanted & possible)
    }

    /// `wanted` is `None` for ALL. `is_named` unless this is a column that a REVOKE on its table takes along.
    fn grant_on_list(
        &self,
        object: &Owned,
        (lists, place): (&mut Lists, Place),
        (statement, grantees): (&ast::Grant, &[RoleId]),
        wanted: Option<Privileges>,
        is_named: bool,
    ) -> Result<()> {
        let kind = lists.kind;
        let possible = match place {
            Place::Whole => kind.privileges(),
            _ => Privileges::OF_COLUMN,
        };
        let all = wanted.unwrap_or(possible);
        let authority = self.authority();
        let (grantor, privileges) = self.best_grantor(object.oid, (place, kind), all);
        let has_some = [Place::Whole, place].into_iter().any(|place| {
            let granted = authority.granted(object.oid, place, kind);
            !((granted.privileges | granted.options) & possible).is_empty()
        });
        if !has_some && is_named {
            return Err(permission_denied(object.noun, &object.name));
        }
        if is_named && (privileges.is_empty() || privileges != all && wanted.is_some()) {
            let some = if privileges.is_empty() {
                "no"
            } else {
                "not all"
            };
            let name = &object.name;
            self.warn(match statement.revoke {
                true => error!(
                    PRIVILEGE_NOT_REVOKED,
                    "{some} privileges could be revoked for \"{name}\""
                ),
                false => error!(
                    PRIVILEGE_NOT_GRANTED,
                    "{some} privileges were granted for \"{name}\""
                ),
            });
        }
        carry_out(lists, (statement, grantees), place, (grantor, privileges))
    }

    /// Of the roles that the current one acts as, the first that may pass on most of `wanted`, and what that is.
    fn best_grantor(
        &self,
        object: Oid,
        (place, kind): (Place, Kind),
        wanted: Privileges,
    ) -> (RoleId, Privileges) {
        let authority = self.authority();
        if authority.owns_everything()
            || authority.role == authority.rights.owner(object) && authority.owns(object)
        {
            return (OWNER, wanted);
        }
        let acls =
            [Place::Whole, place].map(|it| authority.rights.acl(Subject::Object(object), it, kind));
        let mut best = (authority.role, Privileges::NONE);
        for role in authority.inherited() {
            let own = acls.iter().flatten().filter(|it| it.grantee == role);
            let candidate = match role == authority.rights.owner(object) && authority.owns(object) {
                true => (OWNER, wanted),
                false => (
                    role,
                    own.fold(Privileges::NONE, |all, it| all | it.options) & wanted,
                ),
            };
            if candidate.1.iter().count() > best.1.iter().count() {
                best = candidate;
            }
        }
        best
    }

    /// After a change of an object's owner.
    pub(super) fn hand_grants_over(&self, object: Oid, kind: Kind) -> Result<()> {
        let mut lists = Lists::new(self.rights(), Subject::Object(object), kind);
        lists.merge_into_owner(self.rights().owner(object));
        self.state_lists(lists)
    }

    /// For DROP OWNED. As in PostgreSQL it is a `REVOKE ALL .. CASCADE`, and so leaves what others have granted.
    pub(super) fn revoke_all(&self, object: &Owned, role: RoleId) -> Result<()> {
        let Some(kind) = object.kind else {
            return Ok(());
        };
        if self.has_grants_on(object, role) {
            let statement = ast::Grant {
                revoke: true,
                privileges: Vec::new(),
                target: GrantTarget::Objects(Vec::new()),
                grantees: Vec::new(),
                grant_option: false,
                grantor: None,
                cascade: true,
            };
            return self.grant_on(object, &statement, &[role], &Named::by(&statement)?);
        }
        // Another depot may be giving the role its first privilege here.
        let (grantor, privileges) =
            self.best_grantor(object.oid, (Place::Whole, kind), kind.privileges());
        let entry = Entry {
            place: Place::Whole,
            grantee: role,
            grantor,
            privileges,
        };
        let lists = Lists::new(self.rights(), Subject::Object(object.oid), kind);
        self.state_revocation(&lists, entry, Hold::Not)
    }

    fn grant_on_future(
        &self,
        statement: &ast::Grant,
        grantees: &[RoleId],
        named: &Named,
        (creators, schemas, kind): (&[ast::Role], &[String], FutureKind),
    ) -> Result<()> {
        let (kind, noun) = match kind {
            FutureKind::Tables => (Kind::Table, "relation"),
            FutureKind::Sequences => (Kind::Sequence, "sequence"),
            FutureKind::Functions => (Kind::Function, "function"),
            FutureKind::Types => (Kind::Type, "type"),
            FutureKind::Schemas => (Kind::Schema, "schema"),
        };
        let (Some(wanted), true) = (named.whole, named.columns.is_empty()) else {
            bail!(
                INVALID_GRANT_OPERATION,
                "default privileges cannot be set for columns"
            );
        };
        let privileges = wanted.unwrap_or(kind.privileges());
        check_fit(privileges, kind.privileges(), noun)?;
        if kind == Kind::Schema && !schemas.is_empty() {
            bail!(
                INVALID_GRANT_OPERATION,
                "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS"
            );
        }
        let schemas = schemas
            .iter()
            .map(|it| self.find_object(&Object::Schema(it.clone())));
        let mut schemas = schemas.collect::<Result<Vec<_>>>()?;
        schemas.extend(schemas.is_empty().then_some(0));
        for creator in creators
            .iter()
            .chain(creators.is_empty().then_some(&ast::Role::Current))
        {
            let creator = match self.role_id(creator) {
                Ok(creator) => creator,
                Err(unknown) => {
                    self.refuse_unless_restoring(unknown)?;
                    continue;
                }
            };
            self.check_member_of(creator)?;
            let mut lists = Lists::new(self.rights(), Subject::Role(creator), kind);
            for &schema in &schemas {
                let place = Place::Future { schema, kind };
                carry_out(
                    &mut lists,
                    (statement, grantees),
                    place,
                    (OWNER, privileges),
                )?;
            }
            self.state_lists(lists)?;
        }
        Ok(())
    }

    /// The lists of a role's default privileges that make a difference.
    pub fn default_privileges_of(&self, creator: RoleId) -> Vec<(Place, Kind)> {
        let (rights, subject, mut lists) = (self.rights(), Subject::Role(creator), Vec::new());
        for place in rights.places(subject) {
            if let Place::Future { schema, kind } = place
                && rights.name(creator).is_some()
                && (schema == 0 || self.catalog().schema(schema).is_some())
            {
                let usual = if schema == 0 {
                    kind.usual_acl()
                } else {
                    Vec::new()
                };
                let same = |it: &AclItem| (it.grantee, it.privileges, it.options);
                let acl = rights.acl(subject, place, kind);
                let is_usual = acl.len() == usual.len()
                    && acl
                        .iter()
                        .all(|it| usual.iter().any(|other| same(other) == same(it)));
                lists.extend((!is_usual).then_some((place, kind)));
            }
        }
        lists
    }

    pub(super) fn grant_by_default(&self, object: &Owned, creator: RoleId) -> Result<()> {
        let (Some(kind), rights) = (object.kind, self.rights()) else {
            return Ok(());
        };
        let mut places = vec![Place::Future { schema: 0, kind }];
        places.extend((object.schema != 0).then_some(Place::Future {
            schema: object.schema,
            kind,
        }));
        if !places
            .iter()
            .any(|it| rights.has_own_acl(Subject::Role(creator), *it))
        {
            return Ok(());
        }
        let mut all = Vec::from_iter(
            places
                .iter()
                .flat_map(|it| rights.acl(Subject::Role(creator), *it, kind)),
        );
        // PostgreSQL sorts them by the grantees' OIDs, which ours do not follow.
        all.sort_by_key(|it| it.grantee.min(OWNER + 1));
        let mut items = Vec::new();
        for item in all {
            add(&mut items, item);
        }
        items
            .iter_mut()
            .for_each(|it| it.rank += u32::from(it.grantee != PUBLIC));
        let mut lists = Lists::new(rights, Subject::Object(object.oid), kind);
        *lists.items(Place::Whole) = items;
        self.state_lists(lists)
    }

    /// For DROP OWNED. Another depot may be giving the role its first default privilege, from any of these `creators`.
    pub(super) fn revoke_unseen_default_privileges(
        &self,
        role: RoleId,
        creators: &BTreeSet<RoleId>,
    ) -> Result<()> {
        let entry = Entry {
            place: Place::Whole,
            grantee: role,
            grantor: OWNER,
            privileges: Privileges::of(&Privilege::ALL.map(|it| it.0)),
        };
        for &creator in creators {
            let lists = Lists::new(self.rights(), Subject::Role(creator), Kind::Table);
            self.state_revocation(&lists, entry, Hold::Not)?;
        }
        Ok(())
    }

    /// For DROP OWNED: those of these roles, and what others' give them.
    pub(super) fn forget_default_privileges(&self, roles: &[RoleId]) -> Result<()> {
        for (creator, _) in self.rights().roles() {
            for (place, kind) in self.default_privileges_of(creator) {
                let mut lists = Lists::new(self.rights(), Subject::Role(creator), kind);
                let is_theirs = roles.contains(&creator);
                let usual = match place {
                    Place::Future { schema: 0, .. } => kind.usual_acl(),
                    _ => Vec::new(),
                };
                for item in lists.items(place).clone() {
                    let is_usual = usual.iter().any(|it| it.grantee == item.grantee);
                    if roles.contains(&item.grantee) || is_theirs && !is_usual {
                        let entry = Entry {
                            place,
                            grantee: item.grantee,
                            grantor: item.grantor,
                            privileges: kind.privileges(),
                        };
                        lists.revoke(entry, Hold::Not, true)?;
                    }
                }
                if is_theirs {
                    *lists.items(place) = usual;
                }
                self.state_lists(lists)?;
            }
        }
        Ok(())
    }

    fn warn_of_unbound_grantees(&self, grant: &ast::Grant, grantees: &[RoleId]) {
        let rights = self.rights();
        for &role in grantees.iter().filter(|_| grant.revoke) {
            if rights.has(role, Attribute::Unbound) && !rights.has(role, Attribute::Superuser) {
                let name = rights.name(role).unwrap_or_default();
                let warning = error!(
                    WARNING,
                    "role \"{name}\" is from before the feature \"roles\", and may still read every table"
                );
                self.warn(warning.with_hint("Revoke pg_read_all_data from it to end that."));
            }
        }
    }

    /// Until the feature is enabled, privileges on objects are not kept, and many drivers hide warnings. So a statement fails if it
    /// suggests that one of this node's roles may do more or less than it may.
    fn grant_before_feature(&self, grant: &ast::Grant) -> Result<()> {
        let rights = self.rights();
        if !self.authority().owns_everything() {
            return Err(permission_denied("database", &self.engine().database_name));
        }
        let names_tables = matches!(&grant.target, GrantTarget::Objects(objects)
            if objects.iter().any(|it| matches!(it, Object::Relation(..))));
        let is_on_tables = names_tables || matches!(grant.target, GrantTarget::AllTablesIn(_));
        let reading = ["select", "usage", "connect", "execute"];
        let only_reads = !grant.privileges.is_empty()
            && grant
                .privileges
                .iter()
                .all(|it| reading.contains(&it.0.as_str()));
        let is_public = grant.grantees.contains(&ast::Role::Public);
        let names = Vec::from_iter(grant.grantees.iter().map(|it| self.role_name(it)));
        let misleads = |(role, name): (RoleId, &str)| {
            let (authority, is_named) = (
                Authority::of_role(Arc::clone(&rights), role),
                names.iter().any(|it| it == name),
            );
            let is_true = (only_reads || authority.owns_everything()) && !names_tables;
            match grant.revoke {
                _ if authority.is_superuser => false,
                true => is_named || is_public && authority.has(Attribute::Login),
                false => (is_named || is_public && is_on_tables) && !is_true,
            }
        };
        if !self.values().is_restoring() {
            // A role of that name could be made later, and would have more than the statement gave it.
            let is_unknown = |it: &&String| *it != "public" && rights.role_named(it).is_none();
            if let Some(name) = names.iter().find(is_unknown).filter(|_| is_on_tables) {
                return Err(undefined_role(name));
            } else if rights.roles().any(misleads) {
                return Err(needs_feature("a privilege on single objects"));
            }
        }
        let warning = error!(WARNING, "privileges on single objects are not kept");
        self.warn(warning.with_hint(WITHOUT_FEATURE));
        Ok(())
    }
}
