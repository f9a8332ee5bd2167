//! GRANT, REVOKE and `ALTER DEFAULT PRIVILEGES`. Each works out an object's new list of grants as PostgreSQL does, and states the difference.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_syntax::ast::{self, FutureKind, GrantTarget, Object, RelationKind, RoutineKind};
use siding_tables::catalog::{Relation, is_users};
use siding_tables::rights::{
    AclItem, Attribute, Fact, Hold, Kind, OWNER, PUBLIC, Place, Privilege, Privileges, RoleId,
    Subject, Topic, Value,
};
use siding_tables::{Catalog, Oid};
use siding_values::{Error, Result, bail, error};

use super::authorize::Owned;
use crate::names::column_position;
use crate::roles::{Authority, WITHOUT_FEATURE, needs_feature, permission_denied, undefined_role};
use crate::runner::Runner;

/// One list of grants.
#[derive(Clone, Copy)]
struct List {
    subject: Subject,
    place: Place,
    kind: Kind,
}

/// What a statement does to one list.
struct Order<'a> {
    statement: &'a ast::Grant,
    grantees: &'a [RoleId],
    grantor: RoleId,
    privileges: Privileges,
}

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

/// The item of this grantee and grantor, which is added if there is none.
fn item_of(items: &mut Vec<AclItem>, grantee: RoleId, grantor: RoleId) -> &mut AclItem {
    let known = items
        .iter()
        .position(|it| (it.grantee, it.grantor) == (grantee, grantor));
    let place = known.unwrap_or_else(|| {
        let rank = items.iter().map(|it| it.rank + 1).max().unwrap_or_default();
        items.push(AclItem {
            grantee,
            grantor,
            rank,
            ..AclItem::default()
        });
        items.len() - 1
    });
    &mut items[place]
}

fn add(items: &mut Vec<AclItem>, more: AclItem) {
    let item = item_of(items, more.grantee, more.grantor);
    item.privileges = item.privileges | more.privileges;
    item.options = item.options | more.options;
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
        let list = |place| List {
            subject: Subject::Object(object.oid),
            place,
            kind,
        };
        let relation = catalog.relation(object.oid);
        let mut columns = BTreeMap::new();
        if let Some(wanted) = named.whole {
            let wanted = wanted
                .map(|it| self.fitting(it, object, statement))
                .transpose()?;
            self.grant_on_list(
                object,
                list(Place::Whole),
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
            self.grant_on_list(object, list(place), (statement, grantees), wanted, is_named)?;
        }
        Ok(())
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
        list: List,
        (statement, grantees): (&ast::Grant, &[RoleId]),
        wanted: Option<Privileges>,
        is_named: bool,
    ) -> Result<()> {
        let possible = match list.place {
            Place::Whole => list.kind.privileges(),
            _ => Privileges::OF_COLUMN,
        };
        let all = wanted.unwrap_or(possible);
        let (authority, owner) = (self.authority(), self.rights().owner(object.oid));
        let (grantor, privileges) = self.best_grantor(object.oid, list, all);
        let has_some = [Place::Whole, list.place].into_iter().any(|place| {
            let granted = authority.granted(object.oid, place, list.kind);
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
        let as_listed = |role: &RoleId| if *role == owner { OWNER } else { *role };
        let order = Order {
            statement,
            grantees: &Vec::from_iter(grantees.iter().map(as_listed)),
            grantor,
            privileges,
        };
        self.carry_out(&order, list, is_named)
    }

    /// Of the roles that the current one acts as, the first that may pass on most of `wanted`, and what that is.
    fn best_grantor(&self, object: Oid, list: List, wanted: Privileges) -> (RoleId, Privileges) {
        let authority = self.authority();
        if authority.owns_everything()
            || authority.role == authority.rights.owner(object) && authority.owns(object)
        {
            return (OWNER, wanted);
        }
        let acls =
            [Place::Whole, list.place].map(|it| authority.rights.acl(list.subject, it, list.kind));
        let mut best = (authority.role, Privileges::NONE);
        for role in [authority.role].into_iter().chain(authority.inherited()) {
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

    fn carry_out(&self, order: &Order, list: List, is_named: bool) -> Result<()> {
        let (rights, statement) = (self.rights(), order.statement);
        let mut items = rights.acl(list.subject, list.place, list.kind);
        let above = match list.place {
            Place::Column(_) => rights.acl(list.subject, Place::Whole, list.kind),
            _ => Vec::new(),
        };
        for &grantee in order.grantees {
            if !statement.revoke && statement.grant_option {
                check_may_get_option(order, grantee, &items, &above)?;
            }
            let item = item_of(&mut items, grantee, order.grantor);
            match (statement.revoke, statement.grant_option) {
                (true, true) => item.options = item.options - order.privileges,
                (true, false) => item.set(order.privileges, Hold::Not),
                (false, true) => item.set(order.privileges, Hold::ToPassOn),
                (false, false) => item.privileges = item.privileges | order.privileges,
            }
        }
        items.retain(|it| !it.privileges.is_empty());
        let founded = AclItem::founded(&items, &above);
        if founded != items && !statement.cascade {
            let error = error!(DEPENDENT_OBJECTS_STILL_EXIST, "dependent privileges exist");
            return Err(error.with_hint("Use CASCADE to revoke them too."));
        }
        self.state_acl(list, &founded, Some(order).filter(|_| is_named))
    }

    /// States what it takes for a list to have `items`, and again whatever else `order` names.
    fn state_acl(&self, list: List, items: &[AclItem], order: Option<&Order>) -> Result<()> {
        let mut pairs = BTreeMap::<_, [AclItem; 2]>::new();
        let old = self
            .rights()
            .stated_acl(list.subject, list.place, list.kind);
        for (side, items) in [&old[..], items].into_iter().enumerate() {
            for item in items {
                pairs.entry((item.grantee, item.grantor)).or_default()[side] = *item;
            }
        }
        for (order, grantee) in order
            .iter()
            .flat_map(|it| it.grantees.iter().map(move |role| (it, role)))
        {
            pairs.entry((*grantee, order.grantor)).or_default();
        }
        for ((grantee, grantor), [old, new]) in pairs {
            let named = order.filter(|it| it.grantor == grantor && it.grantees.contains(&grantee));
            for privilege in list.kind.privileges().iter() {
                let hold = new.hold(privilege);
                let is_so = hold == old.hold(privilege);
                if is_so && !named.is_some_and(|it| it.privileges.contains(privilege)) {
                    continue;
                }
                let topic = Topic::Grant {
                    place: list.place,
                    grantee,
                    grantor,
                    privilege,
                };
                let rank = if hold == Hold::Not { 0 } else { new.rank };
                let fact = Fact {
                    subject: list.subject,
                    topic,
                    value: Value::Held { hold, rank },
                };
                self.state_again(fact, is_so)?;
            }
        }
        Ok(())
    }

    /// Puts other roles in the place of some in all of an object's grants. A grant goes if there is none for one of its roles.
    pub(super) fn rewrite_grants(
        &self,
        subject: Subject,
        kind: Kind,
        replace: impl Fn(RoleId) -> Option<RoleId>,
    ) -> Result<()> {
        for place in self.rights().places(subject) {
            self.rewrite_list(
                List {
                    subject,
                    place,
                    kind,
                },
                &replace,
            )?;
        }
        Ok(())
    }

    fn rewrite_list(&self, list: List, replace: &impl Fn(RoleId) -> Option<RoleId>) -> Result<()> {
        let (rights, mut items) = (self.rights(), Vec::new());
        let old = rights.stated_acl(list.subject, list.place, list.kind);
        for item in &old {
            if let Some((grantee, grantor)) = replace(item.grantee).zip(replace(item.grantor)) {
                add(
                    &mut items,
                    AclItem {
                        grantee,
                        grantor,
                        ..*item
                    },
                );
                let added = item_of(&mut items, grantee, grantor);
                let known = old
                    .iter()
                    .find(|it| (it.grantee, it.grantor) == (grantee, grantor));
                added.rank = known.unwrap_or(item).rank;
            }
        }
        if items == old {
            return Ok(());
        }
        let above = rights.acl(list.subject, Place::Whole, list.kind);
        let above = if matches!(list.place, Place::Column(_)) {
            &above[..]
        } else {
            &[]
        };
        self.state_acl(list, &AclItem::founded(&items, above), None)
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
            let as_listed = |role: &RoleId| if *role == creator { OWNER } else { *role };
            let order = Order {
                statement,
                grantees: &Vec::from_iter(grantees.iter().map(as_listed)),
                grantor: OWNER,
                privileges,
            };
            for &schema in &schemas {
                let (subject, place) = (Subject::Role(creator), Place::Future { schema, kind });
                self.carry_out(
                    &order,
                    List {
                        subject,
                        place,
                        kind,
                    },
                    true,
                )?;
            }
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
        all.into_iter().for_each(|it| add(&mut items, it));
        items
            .iter_mut()
            .for_each(|it| it.rank += u32::from(it.grantee != PUBLIC));
        let (subject, place) = (Subject::Object(object.oid), Place::Whole);
        self.state_acl(
            List {
                subject,
                place,
                kind,
            },
            &items,
            None,
        )
    }

    /// For DROP OWNED: those of these roles, and what others' give them.
    pub(super) fn forget_default_privileges(&self, roles: &[RoleId]) -> Result<()> {
        for (creator, _) in self.rights().roles() {
            for (place, kind) in self.default_privileges_of(creator) {
                let subject = Subject::Role(creator);
                let list = List {
                    subject,
                    place,
                    kind,
                };
                match place {
                    _ if !roles.contains(&creator) => self
                        .rewrite_list(list, &|role| Some(role).filter(|it| !roles.contains(it)))?,
                    Place::Future { schema: 0, .. } => {
                        self.state_acl(list, &kind.usual_acl(), None)?
                    }
                    _ => self.state_acl(list, &[], None)?,
                }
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
                    "role \"{name}\" is from before the feature \"roles\", and keeps the rights that it had"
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

fn check_may_get_option(
    order: &Order,
    grantee: RoleId,
    items: &[AclItem],
    above: &[AclItem],
) -> Result<()> {
    if grantee == PUBLIC {
        bail!(
            INVALID_GRANT_OPERATION,
            "grant options can only be granted to roles"
        );
    }
    let mut without = items.to_vec();
    for item in without.iter_mut().filter(|it| it.grantee == grantee) {
        item.options = Privileges::NONE;
    }
    let left = AclItem::founded(&without, above);
    let own = left
        .iter()
        .chain(above)
        .filter(|it| it.grantee == order.grantor);
    let options = own.fold(Privileges::NONE, |all, it| all | it.options);
    if order.grantor != OWNER && !(order.privileges - options).is_empty() {
        bail!(
            INVALID_GRANT_OPERATION,
            "grant options cannot be granted back to your own grantor"
        );
    }
    Ok(())
}
