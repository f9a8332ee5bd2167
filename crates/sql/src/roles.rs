//! Who a session is, and what it may do.
//!
//! Every question about a privilege is put to an [`Authority`]: one role under one version of the [`Rights`]. The newest
//! version is fetched for each question, so a REVOKE reaches open transactions and prepared statements as soon as it arrives.
//!
//! | | |
//! | --- | --- |
//! | `checks.rs` | What queries, writes and the other statements on rows need |
//! | `lists.rs` | What Siding's own lists and functions show of a table |
//! | `statements.rs` | `CREATE ROLE` and its kin |
//! | `ddl/authorize.rs`, `ddl/grant.rs`, `ddl/owner.rs`, `ddl/policy.rs` | What DDL needs, and the statements that give rights |

mod authority;
mod checks;
mod lists;
mod statements;
pub mod upkeep;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use siding_syntax::ast;
use siding_tables::rights::{
    ADMINISTRATOR, Attribute, Fact, NOBODY, PUBLIC, Rights, RoleId, Subject,
};
use siding_tables::{Catalog, Oid};
use siding_values::{Error, Result, bail, error};

use crate::logins::{Change, Layer};
use crate::runner::{Effect, Runner};
pub use authority::Authority;
pub use checks::{kind_of, permission_denied};

pub const WITHOUT_FEATURE: &str = "Until SELECT siding.enable_feature('roles'), every login reads everything, \
    and writes once it is granted pg_write_all_data.";

/// How many roles' authorities a session keeps.
const AUTHORITIES_MAX: usize = 16;

/// Whom the session runs as, by `SET SESSION AUTHORIZATION` and `SET ROLE`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Identity {
    pub session: RoleId,
    pub current: RoleId,
}

/// Whom a `SECURITY DEFINER` function, or something else that its owner answers for, runs as.
#[derive(Clone)]
pub struct Definer {
    pub name: Rc<str>,
    /// `None` for a function from before the feature, which has only its caller's rights.
    pub owner: Option<RoleId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Actor {
    Session(Identity),
    Owner(RoleId),
}

/// What a session keeps about rights.
#[derive(Default)]
pub struct Access {
    /// The committed facts about its temporary objects.
    temporary: RefCell<Vec<Fact>>,
    has_uncommitted: Cell<bool>,
    /// The node's rights of this version, with both of those.
    own_view: RefCell<Option<(u64, Arc<Rights>)>>,
    /// All are under one version of the rights.
    authorities: RefCell<Vec<(Actor, Rc<Authority>)>>,
    /// The sequences that the running statement of DDL has stored.
    pub stored_sequences: RefCell<Vec<Oid>>,
}

impl Access {
    /// After a rollback of something that was stated.
    pub fn forget_view(&self) {
        self.own_view.take();
    }

    /// After a commit, with all that the transaction has stated.
    pub fn keep(&self, changes: Vec<Change>, catalog: impl FnOnce() -> Arc<Catalog>) {
        if !self.has_uncommitted.take() {
            return;
        }
        let (mut temporary, catalog) = (self.temporary.borrow_mut(), catalog());
        let facts = changes.into_iter().map(|it| it.fact);
        temporary.extend(facts.filter(|it| Layer::of(it) == Layer::Session));
        temporary.retain(
            |it| matches!(it.subject, Subject::Object(oid) if catalog.definition(oid).is_some()),
        );
        self.forget_view();
    }
}

pub fn undefined_role(name: &str) -> Error {
    error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
}

/// The error for what an upgraded fleet cannot do yet.
pub fn needs_feature(what: &str) -> Error {
    let error = error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "{what} needs the feature \"roles\", which this fleet has not enabled"
    );
    error.with_hint(WITHOUT_FEATURE)
}

impl Runner {
    /// The newest, with this session's and this transaction's own.
    pub fn rights(&self) -> Arc<Rights> {
        let (shared, access) = (self.engine().logins.rights(), &self.session.access);
        if !access.has_uncommitted.get() && access.temporary.borrow().is_empty() {
            return shared;
        }
        let mut view = access.own_view.borrow_mut();
        view.take_if(|it| it.0 != shared.version());
        let make = || (shared.version(), self.with_own_facts(&shared));
        Arc::clone(&view.get_or_insert_with(make).1)
    }

    fn with_own_facts(&self, shared: &Rights) -> Arc<Rights> {
        let (mut rights, temporary) = (shared.clone(), self.session.access.temporary.borrow());
        let uncommitted = self.changes_of_rights().into_iter().map(|it| it.fact);
        for fact in temporary.iter().cloned().chain(uncommitted) {
            rights.state(fact);
        }
        Arc::new(rights)
    }

    /// Makes a fact so, if the transaction commits. Fails if it is the fleet's, and this node cannot state those.
    pub fn state(&self, fact: Fact) -> Result<()> {
        let rights = self.rights();
        if Layer::of(&fact) == Layer::Fleet {
            if !rights.is_enabled() {
                return Err(needs_feature("this statement"));
            }
            self.transaction.require_full_depot()?;
        }
        let before = rights.value(fact.subject, &fact.topic).cloned();
        drop(rights);
        let access = &self.session.access;
        access.has_uncommitted.set(true);
        if let Some((_, view)) = &mut *access.own_view.borrow_mut() {
            Arc::make_mut(view).state(fact.clone());
        }
        self.defer(Effect::Right(Box::new(Change { fact, before })));
        Ok(())
    }

    /// The same for a fact that may be so already. Any node may repeat it then, and a full depot records it all the same,
    /// since another may be stating the opposite.
    pub fn state_again(&self, fact: Fact, is_so: bool) -> Result<()> {
        if is_so && Layer::of(&fact) == Layer::Fleet && !self.may_state_for_fleet() {
            return Ok(());
        }
        self.state(fact)
    }

    /// The same for a fact that takes nothing away. It need not beat anything in a merge, so a program that repeats it does not
    /// make the record grow.
    pub fn give_again(&self, fact: Fact, is_so: bool) -> Result<()> {
        if !is_so || !self.rights().has_settled(&fact) {
            return self.state_again(fact, is_so);
        }
        if Layer::of(&fact) == Layer::Fleet && self.may_state_for_fleet() {
            self.transaction.note_schema_attempt();
        }
        Ok(())
    }

    pub fn may_state_for_fleet(&self) -> bool {
        self.rights().is_enabled() && self.transaction.require_full_depot().is_ok()
    }

    fn actor(&self) -> Actor {
        match self.definer.borrow().as_ref().and_then(|it| it.owner) {
            Some(owner) => Actor::Owner(owner),
            None if self.session.activity.process_id == 0 => Actor::Owner(ADMINISTRATOR),
            None => Actor::Session(self.values().identity),
        }
    }

    /// What `current_user` may do.
    pub fn authority(&self) -> Rc<Authority> {
        self.authority_of(self.actor())
    }

    fn authority_of(&self, actor: Actor) -> Rc<Authority> {
        let rights = self.rights();
        let mut known = self.session.access.authorities.borrow_mut();
        let is_outdated = |it: &(_, Rc<Authority>)| it.1.rights.version() != rights.version();
        if known.len() > AUTHORITIES_MAX || known.first().is_some_and(is_outdated) {
            known.clear();
        }
        if let Some((_, found)) = known.iter().find(|it| it.0 == actor) {
            return Rc::clone(found);
        }
        let authority = Rc::new(self.authority_under(rights, actor));
        known.push((actor, Rc::clone(&authority)));
        authority
    }

    fn authority_under(&self, rights: Arc<Rights>, actor: Actor) -> Authority {
        let Identity { session, current } = match actor {
            Actor::Owner(owner) => return Authority::of_owner(rights, owner),
            Actor::Session(identity) => identity,
        };
        // The login may have lost the right to a role since it took that on.
        let login = self.session.activity.role;
        let is_allowed = (session == login || rights.has(login, Attribute::Superuser))
            && is_member(&rights, session, current);
        Authority::of_role(rights, if is_allowed { current } else { NOBODY })
    }

    /// Runs `work` with the rights of the owner of something.
    pub fn as_owner<T>(&self, owner: RoleId, work: impl FnOnce() -> T) -> T {
        let rights = self.rights();
        let name = rights.name(shown_owner(&rights, owner)).unwrap_or_default();
        let definer = Definer {
            name: name.into(),
            owner: Some(owner),
        };
        self.as_definer(definer, work)
    }

    /// The same for code that its caller has not chosen to trust. It may leave nothing in the session that would act with the caller's rights.
    pub fn confined_to<T>(&self, owner: RoleId, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if owner == ADMINISTRATOR || owner == self.authority().role {
            return self.as_owner(owner, work);
        }
        let (values, lasting) = (self.values(), self.lasting_values());
        let was_confined = self.is_confined.replace(true);
        let outcome = self.as_owner(owner, work).and_then(|it| {
            if !values.agree_with(&self.values()) || !lasting.agree_with(&self.lasting_values()) {
                self.check_unconfined("change a setting")?;
            }
            Ok(it)
        });
        self.is_confined.set(was_confined);
        outcome
    }

    pub fn check_unconfined(&self, action: &str) -> Result<()> {
        match self.is_confined.get() {
            true => Err(error!(
                INSUFFICIENT_PRIVILEGE,
                "cannot {action} within security-restricted operation"
            )),
            false => Ok(()),
        }
    }

    pub fn as_definer<T>(&self, mut definer: Definer, work: impl FnOnce() -> T) -> T {
        definer.owner = (definer.owner).or_else(|| self.definer.borrow().as_ref()?.owner);
        let outer = self.definer.replace(Some(definer));
        let outcome = work();
        self.definer.replace(outer);
        outcome
    }

    /// The owner whose rights are in force, if any is.
    pub fn lender(&self) -> Option<Rc<str>> {
        let owner = self.definer.borrow().as_ref()?.owner?;
        Some(self.rights().name(owner).unwrap_or_default().into())
    }

    pub fn session_user(&self) -> String {
        self.values()
            .get("session_authorization")
            .unwrap_or_default()
            .to_owned()
    }

    /// What `current_user` and `"$user"` mean in SQL.
    pub fn current_user(&self) -> Rc<str> {
        let definer = self.definer.borrow().as_ref().map(|it| Rc::clone(&it.name));
        definer.unwrap_or_else(|| Rc::clone(&self.values().current_user))
    }

    pub fn role_name(&self, role: &ast::Role) -> String {
        match role {
            ast::Role::Named(name) => name.clone(),
            ast::Role::Current => self.current_user().to_string(),
            ast::Role::Session => self.session_user(),
            ast::Role::Public => "public".to_owned(),
        }
    }

    /// Fails for `PUBLIC`.
    pub fn role_id(&self, role: &ast::Role) -> Result<RoleId> {
        let found = match role {
            ast::Role::Named(name) => self.rights().role_named(name),
            ast::Role::Current => Some(self.authority().role).filter(|it| *it != NOBODY),
            ast::Role::Session => Some(self.values().identity.session),
            ast::Role::Public => None,
        };
        found.ok_or_else(|| undefined_role(&self.role_name(role)))
    }

    pub fn grantee_id(&self, role: &ast::Role) -> Result<RoleId> {
        match role {
            ast::Role::Public => Ok(PUBLIC),
            role => self.role_id(role),
        }
    }

    /// A session with no client evaluates defaults, which any owner can have defined, so it administers nothing.
    pub fn is_superuser(&self) -> bool {
        self.session.activity.process_id != 0 && self.authority().is_superuser
    }

    pub fn may_become_superuser(&self) -> bool {
        let rights = self.rights();
        let roles = rights.roles_of(self.session.activity.role, false);
        roles.iter().any(|it| rights.has(*it, Attribute::Superuser))
    }

    pub fn check_superuser(&self, action: &str) -> Result<()> {
        self.session.activity.check_alive()?;
        if !self.is_superuser() {
            bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to {action}");
        }
        Ok(())
    }

    /// Who the session is once `role` or `session_authorization` is given this value. `is_reset` if it is the one that it began with.
    pub fn identity_after(&self, setting: &str, name: &str, is_reset: bool) -> Result<Identity> {
        if matches!(self.actor(), Actor::Owner(_)) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "cannot set parameter \"{setting}\" within security-definer function"
            );
        }
        let (rights, login) = (self.rights(), self.session.activity.role);
        let old = self.values().identity.session;
        let missing = || error!(INVALID_PARAMETER_VALUE, "role \"{name}\" does not exist");
        let named = || rights.role_named(name).ok_or_else(missing);
        let (session, current) = match setting {
            "role" if name == "none" => (old, old),
            "role" => (old, named()?),
            _ if is_reset => (login, login),
            _ => (named()?, named()?),
        };
        if session != old && session != login && !rights.has(login, Attribute::Superuser) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to set session authorization \"{name}\""
            );
        } else if !is_member(&rights, session, current) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to set role \"{name}\""
            );
        }
        Ok(Identity { session, current })
    }
}

/// Whether `member` may `SET ROLE` to `role`.
pub fn is_member(rights: &Rights, member: RoleId, role: RoleId) -> bool {
    member == role
        || rights.has(member, Attribute::Superuser)
        || rights.roles_of(member, false).contains(&role)
}

/// One of the node's own superusers: the first login, if that still is one.
pub fn administrator(rights: &Rights) -> Option<RoleId> {
    let own = rights.roles().map(|it| it.0);
    let own = own.filter(|it| siding_tables::rights::is_own_role(*it));
    let mut all = [ADMINISTRATOR].into_iter().chain(own);
    all.find(|it| rights.has(*it, Attribute::Superuser))
}

/// The role that the catalogs name as an owner. Tools need one that they can find there.
pub fn shown_owner(rights: &Rights, owner: RoleId) -> RoleId {
    let listed = rights.name(owner).and_then(|it| rights.role_named(it));
    listed
        .or_else(|| administrator(rights))
        .unwrap_or(ADMINISTRATOR)
}
