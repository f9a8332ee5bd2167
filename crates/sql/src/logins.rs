//! Where roles and privileges are kept, and who may connect to this node.
//!
//! Each [fact](Fact) belongs to one [`Layer`], by what it mentions. The node's rights are the fleet's with its own laid over them.

mod edition;
mod fleet_spare;
mod secrets;
mod verifier;

pub use secrets::{can_become_superuser, is_kept_off_depots};

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use siding_net::Network;
use siding_store::NodeId;
use siding_tables::catalog::is_temporary;
use siding_tables::rights::{
    ADMINISTRATOR, Attribute, Fact, Rights, RightsChange, RoleId, Subject, Topic, Value,
    ids_for_role, is_fleets_role, is_own_role,
};
use siding_tables::{Database, Transaction, from_members};
use siding_values::{Result, bail, timestamp_now};

use edition::Edition;
use secrets::Keyring;
pub use secrets::Secret;
pub use verifier::Verifier;

/// A role, as a client that wants to connect meets it.
#[derive(Clone, Debug, Default)]
pub struct Login {
    pub name: String,
    pub role: RoleId,
    /// `None` for a role that has no valid password, or may not log in on this node.
    pub verifier: Option<Verifier>,
    /// Whether this is a depot, and the role [may not use one](is_kept_off_depots).
    pub is_kept_off: bool,
}

/// Who keeps a fact.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Layer {
    /// It is about a temporary object.
    Session,
    /// It mentions one of the node's own roles.
    Node,
    Fleet,
}

impl Layer {
    pub fn of(fact: &Fact) -> Self {
        Self::of_topic(fact.subject, &fact.topic)
    }

    pub fn of_topic(subject: Subject, topic: &Topic) -> Self {
        // What is granted to the first login, or by it, is every node's first login's.
        let is_known_only_here = |role| role != ADMINISTRATOR && is_own_role(role);
        let is_own = match (subject, topic) {
            (Subject::Object(object), _) if is_temporary(object) => return Self::Session,
            (
                subject,
                &Topic::Grant {
                    grantee, grantor, ..
                }
                | &Topic::Standing {
                    grantee, grantor, ..
                },
            ) => {
                matches!(subject, Subject::Role(role) if is_known_only_here(role))
                    || is_known_only_here(grantee)
                    || is_known_only_here(grantor)
            }
            // Only the fleet's grants can be concurrent.
            (_, Topic::Revoked { .. } | Topic::AdminOptionRevoked(_)) => false,
            (_, &Topic::MemberOf(group)) if is_own_role(group) => true,
            (Subject::Role(role), _) => is_own_role(role),
            (Subject::Object(_), _) => false,
        };
        if is_own { Self::Node } else { Self::Fleet }
    }
}

/// What a transaction has stated.
#[derive(Clone)]
pub struct Change {
    pub fact: Fact,
    /// What it saw on that topic.
    pub before: Option<Value>,
}

/// The id for a new role.
pub fn free_id(rights: &Rights, name: &str, is_fleets: bool) -> RoleId {
    let mut ids = ids_for_role(name, is_fleets);
    ids.find(|id| rights.topics(Subject::Role(*id)).next().is_none())
        .expect("there are more ids than roles")
}

/// The node's rights, in memory and on disk.
pub struct Logins {
    database: Arc<Database>,
    network: Arc<Network>,
    known: RwLock<Known>,
    /// Held while a change is written, so that readers need not wait for the disk.
    writing: Mutex<()>,
}

struct Known {
    own: Arc<[Fact]>,
    /// The fleet's rights of this version, with `own`.
    all: (u64, Arc<Rights>),
}

fn with_facts(rights: &Rights, facts: &[Fact]) -> Arc<Rights> {
    let mut all = rights.clone();
    facts.iter().for_each(|it| all.state(it.clone()));
    for role in superseded_logins(&all) {
        all.state(Fact {
            subject: Subject::Role(role),
            topic: Topic::Dropped,
            value: Value::Restricted(true),
        });
    }
    Arc::new(all)
}

/// The logins from before the feature whose names the fleet has given to roles of its own. Each reads every table, and nobody
/// chose that it should hide that role, so it counts as dropped. It stays so if that role is dropped in turn.
fn superseded_logins(rights: &Rights) -> Vec<RoleId> {
    let is_earlier = |role| {
        role != ADMINISTRATOR
            && rights.has(role, Attribute::Unbound)
            && !rights.has(role, Attribute::Superuser)
    };
    let is_fleets_name = |name: &str| {
        let stated = |role| rights.value(Subject::Role(role), &Topic::Name);
        let mut taken = ids_for_role(name, true).map_while(stated);
        taken.any(|it| matches!(it, Value::Text(Some(it)) if it == name))
    };
    let roles = rights.roles();
    let roles = roles.filter(|(role, name)| is_earlier(*role) && is_fleets_name(name));
    roles.map(|it| it.0).collect()
}

impl Known {
    fn new(own: Arc<[Fact]>, database: &Database) -> Self {
        let fleet = Arc::clone(Database::rights_of(&database.store().snapshot()));
        let all = (fleet.version(), with_facts(&fleet, &own));
        Self { own, all }
    }
}

impl Logins {
    pub fn open(database: Arc<Database>, network: Arc<Network>) -> Result<Self> {
        fleet_spare::restate_lost_changes(&database)?;
        let store = database.store();
        let edition = match edition::edition_after_damage(store)? {
            Some(edition) => {
                match edition::write(store, &edition) {
                    // The next start tries again.
                    Err(error) if error.is_bad_disk() => {}
                    written => written.map_err(siding_tables::from_store)?,
                }
                edition
            }
            None => {
                let edition = edition::read(store)?;
                edition::keep_spare(store, &edition);
                edition
            }
        };
        Ok(Self {
            known: RwLock::new(Known::new(edition.facts.into(), &database)),
            database,
            network,
            writing: Mutex::new(()),
        })
    }

    /// The newest.
    pub fn rights(&self) -> Arc<Rights> {
        let version = Database::rights_of(&self.database.store().snapshot()).version();
        if let (known, all) = &self.known.read().all
            && *known >= version
        {
            return Arc::clone(all);
        }
        let mut known = self.known.write();
        if known.all.0 < version {
            *known = Known::new(Arc::clone(&known.own), &self.database);
        }
        Arc::clone(&known.all.1)
    }

    /// Another version of the fleet's rights, with the node's own facts.
    pub fn with_own(&self, fleet: &Rights) -> Arc<Rights> {
        with_facts(fleet, &self.known.read().own)
    }

    pub fn login(&self, name: &str) -> Result<Option<Login>> {
        let rights = self.rights();
        let Some(role) = rights.role_named(name) else {
            return Ok(None);
        };
        let until = rights.limit(role, &Topic::ValidUntil);
        let is_valid = until.is_none_or(|it| timestamp_now() <= it);
        let is_depot = is_fleets_role(role) && self.own_role()?.is_some_and(|it| it.is_depot());
        let verifier = if !is_valid || !rights.has(role, Attribute::Login) {
            None
        } else if is_fleets_role(role) && !is_depot {
            secrets::published(&rights, role)
        } else {
            self.verifiers(&rights)(role)
        };
        Ok(Some(Login {
            name: name.to_owned(),
            role,
            verifier,
            is_kept_off: is_depot && is_kept_off_depots(&rights, role),
        }))
    }

    /// Gives each role's verifier, if this node can read it.
    pub fn verifiers<'r>(&self, rights: &'r Rights) -> impl Fn(RoleId) -> Option<Verifier> + 'r {
        let keyring = self.keyring(rights);
        move |role| keyring.verifier(rights, role)
    }

    fn keyring(&self, rights: &Rights) -> Keyring {
        Keyring::of(self.database.store().key(), rights)
    }

    fn own_role(&self) -> Result<Option<siding_store::NodeRole>> {
        let own = self.network.membership().roster().local();
        Ok(own.map_err(from_members)?.map(|it| it.role()))
    }

    /// This node and the other depots in good standing.
    fn depots(&self) -> Result<BTreeSet<NodeId>> {
        let mut directory = self
            .network
            .membership()
            .directory()
            .map_err(from_members)?;
        let census = directory.census();
        let standing = census.all_depots().filter(|it| directory.is_standing(*it));
        Ok(standing.chain([self.database.store().node()]).collect())
    }

    /// Commits a transaction, and what it has stated for the node and for the fleet, in one step.
    ///
    /// It fails if another has changed one of those topics meanwhile, since this one did not know what it would replace.
    ///
    /// `end_sessions` is called with each of the node's own roles that is dropped, before anybody can read the new rights.
    pub fn commit(
        &self,
        transaction: &Transaction,
        changes: Vec<Change>,
        end_sessions: impl Fn(RoleId),
    ) -> Result<()> {
        if changes.is_empty() {
            return transaction.commit();
        }
        // Before the lock is taken, since a check may wait for a transaction that wants it.
        transaction.set_constraints(None, false)?;
        let began = std::time::Instant::now();
        let _writing = self.writing.lock();
        // Or a strict node would refuse such transactions one after another, each at its own time-out.
        transaction.note_wait(began.elapsed());
        let rights = self.rights();
        let (own, fleets): (Vec<_>, Vec<_>) = last_statements(changes, &rights)?
            .into_iter()
            .partition(|it| Layer::of(it) == Layer::Node);
        let changes_roles = fleets
            .iter()
            .any(|it| matches!(it.subject, Subject::Role(_)));
        if !fleets.is_empty() {
            transaction.change_rights(self.change_of_fleet(fleets, &rights)?);
        }
        if changes_roles {
            fleet_spare::count_change(self.database.store(), transaction)?;
        }
        let outcome = self.commit_with_own(transaction, own, end_sessions);
        if changes_roles {
            fleet_spare::keep(&self.database);
        }
        outcome
    }

    fn commit_with_own(
        &self,
        transaction: &Transaction,
        own: Vec<Fact>,
        end_sessions: impl Fn(RoleId),
    ) -> Result<()> {
        if own.is_empty() {
            return transaction.commit();
        }

        let dropped = Vec::from_iter(own.iter().filter_map(|it| match (it.subject, &it.topic) {
            (Subject::Role(role), Topic::Dropped) => Some(role),
            _ => None,
        }));
        let (store, old) = (self.database.store(), Arc::clone(&self.known.read().own));
        let next = Edition::next(store, &old, own)?;
        let outcome = transaction.commit_with(edition::KEY, next.encode());
        // In strict mode, a commit can have happened in spite of an error.
        if edition::read(store)? == next {
            edition::keep_spare(store, &next);
            let mut known = self.known.write();
            dropped.into_iter().for_each(end_sessions);
            *known = Known::new(next.facts.into(), &self.database);
        }
        outcome
    }

    fn change_of_fleet(&self, facts: Vec<Fact>, before: &Rights) -> Result<RightsChange> {
        let (mut change, mut after) = (RightsChange::default(), before.clone());
        let roles = BTreeSet::from_iter(facts.iter().filter_map(|it| match it.subject {
            Subject::Role(role) => Some(role),
            Subject::Object(_) => None,
        }));
        let (mut keyring, depots) = (self.keyring(before), self.depots()?);
        for mut fact in facts {
            keyring.seal(&mut fact.value, before, &depots);
            after.state(fact.clone());
            change.state(fact, before);
        }
        keyring.complete(&mut change, &after, &depots, roles.into_iter());
        Ok(change)
    }

    /// On a full depot, commits the keys and verifiers that a merge or a new depot has left missing.
    pub fn complete_secrets(&self) -> Result<()> {
        if !self.own_role()?.is_some_and(|it| it.does_chores()) {
            return Ok(());
        }
        let _writing = self.writing.lock();
        let (rights, mut change) = (self.rights(), RightsChange::default());
        let published = rights.verifiers_for_tablets().keys().copied();
        let roles = BTreeSet::from_iter(rights.roles().map(|it| it.0).chain(published));
        let (keyring, depots) = (self.keyring(&rights), self.depots()?);
        keyring.complete(&mut change, &rights, &depots, roles.into_iter());
        if change.is_empty() {
            return Ok(());
        }
        self.database.complete_rights(&change)
    }

    /// On a full depot, commits the [echoes](RightsChange::echoes) that a merge has made necessary.
    pub fn echo_revocations(&self) -> Result<()> {
        if !self.rights().needs_echoes() || !self.own_role()?.is_some_and(|it| it.does_chores()) {
            return Ok(());
        }
        let _writing = self.writing.lock();
        let change = RightsChange::echoes(&self.rights());
        if change.is_empty() {
            return Ok(());
        }
        self.database.complete_rights(&change)
    }

    pub fn has_own_roles(&self) -> bool {
        self.known
            .read()
            .own
            .iter()
            .any(|it| it.topic == Topic::Name)
    }

    /// Makes or mends one of the node's own superusers.
    pub fn set_administrator(&self, name: &str, password: &str) -> Result<()> {
        let _writing = self.writing.lock();
        let (rights, old) = (self.rights(), Arc::clone(&self.known.read().own));
        let role = match rights.role_named(name).filter(|it| is_own_role(*it)) {
            Some(role) => role,
            None if old.is_empty() => ADMINISTRATOR,
            None => free_id(&rights, name, false),
        };
        let mut topics = vec![
            (Topic::Name, Value::Text(Some(name.to_owned()))),
            (
                Topic::Password,
                Secret::plain(Some(Verifier::new(password))),
            ),
            (Topic::Attribute(Attribute::Login), Value::Allowed(true)),
            (Topic::Attribute(Attribute::Superuser), Value::Allowed(true)),
        ];
        if rights.limit(role, &Topic::ValidUntil).is_some() {
            topics.push((Topic::ValidUntil, Value::Limit(i64::MAX)));
        }
        let facts = topics.into_iter().map(|(topic, value)| Fact {
            subject: Subject::Role(role),
            topic,
            value,
        });
        let next = Edition::next(self.database.store(), &old, facts.collect())?;
        match edition::write(self.database.store(), &next) {
            // The node must start on a full disk. It is given the password again at its next start.
            Err(error) if error.is_bad_disk() && self.has_own_roles() => {}
            written => written.map_err(siding_tables::from_store)?,
        }
        *self.known.write() = Known::new(next.facts.into(), &self.database);
        Ok(())
    }
}

/// The last on each topic. Fails if the first did not see what `committed` has.
fn last_statements(changes: Vec<Change>, committed: &Rights) -> Result<Vec<Fact>> {
    let mut last = BTreeMap::new();
    for Change { fact, before } in changes {
        let (subject, topic) = (fact.subject, fact.topic.clone());
        let is_outdated = committed.value(subject, &topic) != before.as_ref()
            || matches!(subject, Subject::Role(role) if committed.is_dropped(role) && role != ADMINISTRATOR);
        if last.insert((subject, topic), fact).is_none() && is_outdated {
            bail!(
                SERIALIZATION_FAILURE,
                "a role or a privilege was changed by another transaction"
            );
        }
    }
    Ok(last.into_values().collect())
}
