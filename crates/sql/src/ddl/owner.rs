//! Who owns an object, and all that a role has: `OWNER TO`, `REASSIGN OWNED` and `DROP OWNED`.
//!
//! An owner must mean the same on every node. So what one of a node's own superusers makes is recorded as the first login's, or
//! not at all, which comes to the same. Only a function needs the record, since a `SECURITY DEFINER` function that has none
//! runs with its caller's rights. Those are the functions of the writers from before the feature, and of earlier releases.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_syntax::ast;
use siding_tables::catalog::{
    Definition, Function, Policy, Relation, TEMPORARY_SCHEMA, is_temporary,
};
use siding_tables::rights::{
    ADMINISTRATOR, AclItem, Attribute, DATABASE, Fact, Kind, Place, Privilege, RoleId, Subject,
    Topic, Value, is_fleets_role, is_own_role,
};
use siding_tables::{Oid, TableLock, Wait};
use siding_values::{Error, Result, Type, bail, error};

use super::authorize::Owned;
use crate::roles::{Authority, Definer, permission_denied};
use crate::runner::Runner;

fn owned_by(object: Oid, owner: Option<RoleId>) -> Fact {
    Fact {
        subject: Subject::Object(object),
        topic: Topic::Owner,
        value: Value::Owner(owner),
    }
}

fn is_named(role: RoleId, acl: &[AclItem]) -> bool {
    acl.iter()
        .any(|it| it.grantee == role || it.grantor == role)
}

/// What to record of an object that is to be this role's.
fn recorded_owner(owner: &Authority, object: Oid) -> Result<Option<RoleId>> {
    Ok(match owner.role {
        role if !is_own_role(role) => Some(role),
        _ if owner.is_superuser => Some(ADMINISTRATOR),
        role if is_temporary(object) => Some(role),
        _ if owner.owns_everything() => None,
        role => {
            let name = owner.rights.name(role).unwrap_or_default();
            let error = error!(
                FEATURE_NOT_SUPPORTED,
                "role \"{name}\" belongs to this node, and cannot own what the fleet shares"
            );
            return Err(error.with_hint("Use a role that was created on a full depot."));
        }
    })
}

impl Runner {
    /// Stores a definition with `store`, if the role may. A new object gets its owner and its default privileges.
    pub fn storing(
        &self,
        definition: Definition,
        store: impl FnOnce(Definition) -> Result<()>,
    ) -> Result<()> {
        let old = self.catalog().definition(definition.oid());
        if old.as_ref() == Some(&definition) {
            return store(definition);
        }
        self.authorize_definition(&definition, old.as_ref())?;
        let owned = Owned::of(&definition);
        let has_new_code = match (&definition, &old) {
            (Definition::Function(new), Some(Definition::Function(old))) => {
                new.routine != old.routine
            }
            (Definition::View(new), Some(Definition::View(old))) => new.query != old.query,
            _ => false,
        };
        store(definition)?;
        match owned {
            Some(owned) if old.is_none() => self.note_creation(&owned),
            Some(owned) if has_new_code => self.note_new_code(&owned),
            Some(owned) => {
                self.note_sequence(&owned);
                Ok(())
            }
            None => Ok(()),
        }
    }

    fn note_sequence(&self, object: &Owned) {
        if object.kind == Some(Kind::Sequence) {
            let access = &self.session.access;
            access.stored_sequences.borrow_mut().push(object.oid);
        }
    }

    fn note_creation(&self, object: &Owned) -> Result<()> {
        self.note_sequence(object);
        let (creator, is_function) = (self.authority(), object.kind == Some(Kind::Function));
        let owner = recorded_owner(&creator, object.oid)?;
        let needs_record =
            owner != Some(ADMINISTRATOR) || is_function && creator.rights.is_enabled();
        if owner.is_some() && needs_record {
            self.state(owned_by(object.oid, owner))?;
        }
        self.grant_by_default(object, creator.role)
    }

    /// Nobody may have their own code run under another's rights.
    fn note_new_code(&self, object: &Owned) -> Result<()> {
        let author = self.authority();
        match author.rights.stated_owner(object.oid) {
            None => Ok(()),
            Some(_) if author.is_superuser => Ok(()),
            // If another depot is giving it to someone else, it ends up nobody's.
            Some(owner) if author.inherits(owner) => self.state(owned_by(object.oid, Some(owner))),
            Some(_) => Ok(()),
        }
    }

    /// At the end of a statement. A sequence that belongs to a column has the owner of its table.
    pub(super) fn settle_owners_of_sequences(&self) -> Result<()> {
        for sequence in self.session.access.stored_sequences.take() {
            let rights = self.rights();
            if let Some(table) = self.table_of_sequence(sequence)
                && rights.owner(table) != rights.owner(sequence)
            {
                self.check_owner(table)?;
                self.hand_over(sequence, rights.stated_owner(table))?;
            }
        }
        Ok(())
    }

    fn table_of_sequence(&self, sequence: Oid) -> Option<Oid> {
        let catalog = self.catalog();
        match catalog.definition(catalog.sequence(sequence)?.owner?)? {
            Definition::Column(column) => Some(column.table),
            _ => None,
        }
    }

    /// Runs a `SECURITY DEFINER` function.
    pub fn as_owner_of_function<T>(&self, function: &Function, work: impl FnOnce() -> T) -> T {
        match (
            self.rights().stated_owner(function.oid),
            &function.routine.owner,
        ) {
            (Some(owner), _) => self.as_owner(owner, work),
            (None, Some(name)) => {
                let (name, owner) = (name.as_str().into(), None);
                self.as_definer(Definer { name, owner }, work)
            }
            (None, None) => work(),
        }
    }

    /// Whom a foreign key's action fires a table's triggers as, if not as the current role. It is never a superuser, whose are all
    /// tables that have lost their owner or never had one. Nor does a function that has no recorded owner get anybody's rights.
    pub fn owner_for_triggers(&self, table: Oid) -> Option<RoleId> {
        let catalog = self.catalog();
        let triggers = catalog.triggers(table);
        if triggers.is_empty() {
            return None;
        }
        let rights = self.rights();
        let have_owners = (triggers.iter()).all(|it| rights.stated_owner(it.function).is_some());
        let owner = rights.owner(table);
        let is_superuser = owner == ADMINISTRATOR || rights.has(owner, Attribute::Superuser);
        // An owner that two depots have disputed, or that one has dropped, could do nothing at all.
        let exists = rights.name(owner).is_some();
        (have_owners && exists && !is_superuser).then_some(owner)
    }

    /// The name that is `current_user` in a function which has no recorded owner. Only a superuser changes one without taking it over.
    pub(super) fn owner_after_change(&self, old: Option<&Arc<Function>>) -> String {
        old.filter(|_| self.may_name_any_owner())
            .and_then(|it| it.routine.owner.clone())
            .unwrap_or_else(|| self.current_user().to_string())
    }

    fn may_name_any_owner(&self) -> bool {
        self.is_superuser() && !self.runs_foreign_code.get()
    }

    /// As the feature is enabled: the `SECURITY DEFINER` functions that are a superuser's begin to lend their owner's rights.
    pub fn record_owners_of_earlier_functions(&self) -> Result<()> {
        let rights = self.rights();
        for function in self.catalog().functions() {
            let named = function.routine.owner.as_ref();
            let owner = named.and_then(|it| rights.role_named(it));
            if function.routine.security_definer
                && rights.stated_owner(function.oid).is_none()
                && owner.is_some_and(|it| rights.has(it, Attribute::Superuser))
                && self.is_own_function(function)?
            {
                self.state(owned_by(function.oid, Some(ADMINISTRATOR)))?;
            }
        }
        Ok(())
    }

    /// As the feature is enabled: any writer may have made the views that there are, so none is to pass a policy.
    pub fn record_earlier_views(&self) -> Result<()> {
        let (rights, catalog) = (self.rights(), self.catalog());
        let mut views = catalog.views().map(|it| it.oid);
        views.try_for_each(
            |view| match is_temporary(view) || rights.stated_owner(view).is_some() {
                true => Ok(()),
                false => self.state(owned_by(view, None)),
            },
        )
    }

    /// `OWNER TO`, for a role that owns the object or names the owner that it has.
    pub(super) fn set_owner(&self, object: Oid, written: &ast::Role) -> Result<()> {
        if !self.rights().is_enabled() {
            return self.name_owner(object, written);
        }
        let heir = match self.role_id(written) {
            Err(unknown) => {
                self.refuse_unless_restoring(unknown)?;
                // It must not come to lend the rights of whoever restores it.
                return match self.catalog().definition(object) {
                    Some(Definition::Function(it))
                        if it.routine.security_definer || it.routine.returns.is(&Type::TRIGGER) =>
                    {
                        self.state(owned_by(object, None))
                    }
                    Some(Definition::View(view)) => self.store_lending_nothing(view),
                    _ => Ok(()),
                };
            }
            heir => heir?,
        };
        let (rights, catalog) = (self.rights(), self.catalog());
        let is_changed = rights.owner(object) != heir;
        if !is_changed && self.check_owner(object).is_err() {
            return Ok(());
        }
        self.check_owner(object)?;
        if let Some(Relation::Index(index)) = catalog.relation(object) {
            if rights.owner(index.table) != heir {
                let name = &index.name;
                self.warn(error!(WARNING, "cannot change owner of index \"{name}\""));
            }
            return Ok(());
        }
        let Some(owned) = self.owned(object, &catalog) else {
            return Err(Error::unsupported("changing the owner of this object"));
        };
        if is_changed && self.table_of_sequence(object).is_some() {
            let name = &owned.name;
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot change owner of sequence \"{name}\""
            );
        }
        self.give(&owned, heir)
    }

    fn give(&self, object: &Owned, heir: RoleId) -> Result<()> {
        let rights = self.rights();
        let new = Authority::of_role(Arc::clone(&rights), heir);
        let recorded = recorded_owner(&new, object.oid)?;
        let is_function = object.kind == Some(Kind::Function);
        let is_so = recorded == rights.stated_owner(object.oid)
            || !is_function && recorded.unwrap_or(ADMINISTRATOR) == rights.owner(object.oid);
        if is_so {
            // Another depot may be giving it to someone else.
            return match recorded {
                Some(_) => self.state_again(owned_by(object.oid, recorded), true),
                None => Ok(()),
            };
        }
        if !self.is_superuser() {
            self.check_member_of(heir)?;
            match object.schema {
                0 if object.oid == DATABASE => self.check_superuser("give the database away")?,
                0 | TEMPORARY_SCHEMA => self.check_may_create_in(object.schema)?,
                schema if !new.holds(schema, Kind::Schema, Privilege::Create) => {
                    let name = self.schema_name(schema).unwrap_or_default();
                    return Err(permission_denied("schema", &name));
                }
                _ => {}
            }
        }
        if is_function && new.is_superuser {
            self.check_own_code("give a function to a superuser")?;
        }
        self.hand_over(object.oid, recorded)?;
        for sequence in self.catalog().sequences() {
            if self.table_of_sequence(sequence.oid) == Some(object.oid) {
                self.hand_over(sequence.oid, recorded)?;
            }
        }
        Ok(())
    }

    fn hand_over(&self, object: Oid, owner: Option<RoleId>) -> Result<()> {
        self.state(owned_by(object, owner))?;
        let kind = self.owned(object, &self.catalog()).and_then(|it| it.kind);
        kind.map_or(Ok(()), |kind| self.hand_grants_over(object, kind))
    }

    /// `OWNER TO` before the feature is enabled. It changes nothing but the name that a function goes by.
    fn name_owner(&self, object: Oid, owner: &ast::Role) -> Result<()> {
        let (name, rights) = (self.role_name(owner), self.rights());
        let function = self.catalog().function(object).cloned();
        let Some(old) = function.filter(|it| it.routine.owner.as_ref() != Some(&name)) else {
            return Ok(());
        };
        let is_definer = old.routine.security_definer;
        let named = rights
            .role_named(&name)
            .map(|it| Authority::of_role(rights, it));
        if is_definer && named.is_some_and(|it| !it.owns_everything()) {
            let what = "limiting a SECURITY DEFINER function by its owner";
            self.refuse_unless_restoring(crate::roles::needs_feature(what))?;
        }
        let is_allowed = *name == *self.current_user() || self.may_name_any_owner();
        if !(is_definer || is_allowed && self.transaction.holds_everything()) {
            return Ok(());
        } else if !is_allowed {
            let refusal = error!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{name}\"");
            return self.refuse_unless_restoring(refusal);
        }
        self.transaction
            .lock_table(object, TableLock::AccessExclusive, Wait::Block)?;
        let mut function = Function::clone(&*self.stored_function(object)?);
        function.routine.owner = Some(name);
        self.keeping_inlined_bodies(|| self.store(Definition::Function(function.clone())))
    }

    /// A dump cannot be asked to leave a statement out, and gets a warning.
    pub(super) fn refuse_unless_restoring(&self, refusal: Error) -> Result<()> {
        if !self.values().is_restoring() {
            return Err(refusal);
        }
        self.warn(refusal);
        Ok(())
    }

    /// Every object that has an owner, and the database.
    fn all_owned(&self) -> Vec<Owned> {
        let catalog = self.catalog();
        let schemas = Vec::from_iter(catalog.schemas().map(|it| it.oid)).into_iter();
        let contents = |schema| super::contents_of_schema(&catalog, schema);
        let mut all = Vec::from_iter(schemas.clone().chain([TEMPORARY_SCHEMA]).flat_map(contents));
        all.extend(schemas.chain([DATABASE]));
        Vec::from_iter(all.into_iter().filter_map(|it| self.owned(it, &catalog)))
    }

    /// The first login, and the fleet's roles that own something, may create something or have default privileges.
    /// To record something for every role at each DROP OWNED would cost the square of their number.
    fn likely_creators(&self) -> BTreeSet<RoleId> {
        let (rights, catalog) = (self.rights(), self.catalog());
        let mut creators =
            BTreeSet::from_iter(self.all_owned().iter().map(|it| rights.owner(it.oid)));
        let schemas = catalog.schemas().map(|it| (it.oid, Kind::Schema));
        for (object, kind) in schemas.chain([(DATABASE, Kind::Database)]) {
            let acl = rights.acl(Subject::Object(object), Place::Whole, kind);
            let may_create = acl
                .iter()
                .filter(|it| it.privileges.contains(Privilege::Create));
            creators.extend(may_create.map(|it| it.grantee));
        }
        for (role, _) in rights.roles() {
            if rights.has(role, Attribute::Superuser)
                || !rights.places(Subject::Role(role)).is_empty()
            {
                creators.insert(role);
            }
        }
        creators.retain(|it| is_fleets_role(*it) && rights.name(*it).is_some());
        creators.extend(rights.name(ADMINISTRATOR).map(|_| ADMINISTRATOR));
        creators
    }

    /// The roles that REASSIGN OWNED or DROP OWNED names, if the current one may act as they.
    fn roles_to_clear(&self, written: &[ast::Role], verb: &str) -> Result<Vec<RoleId>> {
        let roles = written.iter().map(|it| self.role_id(it));
        let roles = roles.collect::<Result<Vec<_>>>()?;
        if !roles.iter().all(|it| self.authority().acts_as(*it)) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to {verb} objects"
            );
        }
        Ok(roles)
    }

    pub(super) fn reassign_owned(&self, written: &[ast::Role], heir: &ast::Role) -> Result<()> {
        let roles = self.roles_to_clear(written, "reassign")?;
        let heir = self.roles_to_clear(std::slice::from_ref(heir), "reassign")?[0];
        for object in self.all_owned() {
            let is_theirs = roles.contains(&self.rights().owner(object.oid));
            // The database is the first login's only for want of another owner.
            let is_meant = object.oid != DATABASE || !roles.contains(&ADMINISTRATOR);
            if is_theirs && is_meant && self.table_of_sequence(object.oid).is_none() {
                self.check_owner(object.oid)?;
                self.give(&object, heir)?;
            }
        }
        Ok(())
    }

    pub(super) fn drop_owned(&self, written: &[ast::Role], cascade: bool) -> Result<()> {
        let roles = self.roles_to_clear(written, "drop")?;
        if roles
            .iter()
            .any(|it| *it == ADMINISTRATOR || !is_own_role(*it) && !is_fleets_role(*it))
        {
            bail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop objects that are required by the database system"
            );
        }
        let (rights, mut doomed) = (self.rights(), Vec::new());
        let others = |role| Some(role).filter(|it| !roles.contains(it));
        for object in self.all_owned() {
            if roles.contains(&rights.owner(object.oid)) && object.oid != DATABASE {
                doomed.extend(
                    self.table_of_sequence(object.oid)
                        .is_none()
                        .then_some(object.oid),
                );
            } else {
                for &role in &roles {
                    self.revoke_all(&object, role)?;
                }
            }
        }
        self.forget_default_privileges(&roles)?;
        let creators = self.likely_creators();
        for &role in &roles {
            self.revoke_unseen_default_privileges(role, &creators)?;
        }
        for policy in self.catalog().policies() {
            let left = Vec::from_iter(policy.roles.iter().copied().filter_map(others));
            if left.is_empty() {
                doomed.push(policy.oid);
            } else if left != policy.roles {
                self.store(Definition::Policy(Policy {
                    roles: left,
                    ..Policy::clone(policy)
                }))?;
            }
        }
        if doomed.is_empty() {
            return Ok(());
        }
        for object in &doomed {
            self.transaction
                .lock_table(*object, TableLock::AccessExclusive, Wait::Block)?;
            if let Some(table) = self.catalog().table(*object) {
                self.check_not_in_use(table, "DROP TABLE")?;
            }
        }
        self.drop_with_dependents(doomed, cascade)
    }

    /// Before DROP ROLE. What is recorded as the first login's outlasts it.
    pub fn check_role_unused(&self, role: RoleId, name: &str) -> Result<()> {
        let (rights, catalog, mut uses) = (self.rights(), self.catalog(), Vec::new());
        for subject in rights.subjects().filter(|_| role != ADMINISTRATOR) {
            match subject {
                Subject::Object(oid) if let Some(it) = self.owned(oid, &catalog) => {
                    if rights.owner(oid) == role {
                        uses.push(format!("owner of {} {}", it.noun, it.name));
                    } else if self.has_grants_on(&it, role) {
                        uses.push(format!("privileges for {} {}", it.noun, it.name));
                    }
                }
                Subject::Object(_) => {}
                Subject::Role(creator) => {
                    let mut defaults = self.default_privileges_of(creator).into_iter();
                    if defaults.any(|(place, kind)| {
                        creator == role || is_named(role, &rights.acl(subject, place, kind))
                    }) {
                        let creator = rights.name(creator).unwrap_or_default();
                        uses.push(format!("default privileges of role {creator}"));
                    }
                }
            }
        }
        for policy in catalog.policies().filter(|it| it.roles.contains(&role)) {
            let table = catalog.relation(policy.table).map_or("", Relation::name);
            uses.push(format!("target of policy {} on table {table}", policy.name));
        }
        if uses.is_empty() {
            return Ok(());
        }
        let error = error!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "role \"{name}\" cannot be dropped because some objects depend on it"
        );
        Err(error.with_detail(uses.join("\n")))
    }

    /// Whether a role has been given a privilege on an object, or has given one.
    pub(super) fn has_grants_on(&self, object: &Owned, role: RoleId) -> bool {
        let (rights, catalog, subject) =
            (self.rights(), self.catalog(), Subject::Object(object.oid));
        let is_live = |place: &Place| self.is_live_place(object.oid, *place, &catalog);
        let mut places = rights.places(subject).into_iter().filter(is_live);
        (object.kind)
            .is_some_and(|kind| places.any(|it| is_named(role, &rights.acl(subject, it, kind))))
    }

    /// False for a column that has been dropped.
    fn is_live_place(&self, object: Oid, place: Place, catalog: &siding_tables::Catalog) -> bool {
        let columns = catalog.relation(object).map(Authority::places_of_columns);
        place == Place::Whole || columns.is_some_and(|it| it.contains(&place))
    }
}
