//! Roles, owners and privileges, as one immutable value for each of their versions.
//!
//! All of it is [`Fact`]s: a subject, a topic and a value. The fleet's are signed rows among the schema's, so they reach a node
//! together with the objects that they are about. They are kept beside the [`Catalog`](super::catalog::Catalog) and not in it,
//! for two reasons. A transaction may go on with an older catalog, but never with older rights. And any full depot may change
//! them at any time, without the right to change the schema, since two statements that did not know of each other
//! [meet on the safer side](Value::safer), and a `REVOKE` [beats all that it covers](revocations).
//!
//! A node lays its own facts over the fleet's with [`Rights::state`], and a transaction its changes over those.

mod acl;
mod facts;
mod revocations;
pub(crate) mod stored;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use imbl::{OrdMap, OrdSet};
use siding_store::{ColumnId, NodeId};

use super::catalog::Oid;
pub use acl::{AclItem, Privileges};
pub use facts::*;
pub(crate) use stored::rows_of_roles;
pub use stored::{KeyId, RightsChange};

/// One version of the roles and of what they may do.
#[derive(Clone, Debug, Default)]
pub struct Rights {
    version: u64,
    is_enabled: bool,
    subjects: OrdMap<Subject, Arc<BTreeMap<Topic, Stated>>>,
    /// See [`Self::latest_cells`].
    latest: OrdMap<Subject, Vec<ColumnId>>,
    /// See [`RightsChange::echoes`].
    due_echoes: OrdMap<Subject, Vec<stored::Statement>>,
    /// Of the roles that exist. Of two with one name, a node's own has the lower id.
    names: OrdSet<(String, RoleId)>,
    /// See [`RightsChange::verifiers`].
    verifiers: OrdMap<RoleId, Arc<[u8]>>,
    /// See [`RightsChange::keys`].
    keys: OrdMap<(KeyId, NodeId), Arc<[u8]>>,
}

/// What is so of one topic.
#[derive(Clone, Debug)]
struct Stated {
    value: Value,
    /// Those of the stored statements that none has replaced.
    cells: Vec<ColumnId>,
    /// The same for the [echoes](stored), by which 0.7.0 goes too.
    echoes: Vec<ColumnId>,
}

impl Stated {
    fn new(value: Value) -> Self {
        let (cells, echoes) = Default::default();
        Self {
            value,
            cells,
            echoes,
        }
    }
}

fn new_version() -> u64 {
    static VERSIONS: AtomicU64 = AtomicU64::new(1);
    VERSIONS.fetch_add(1, Ordering::Relaxed)
}

impl Rights {
    /// Differs between any two of one process that differ.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Whether the fleet has enabled the feature `roles`.
    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Makes a fact so, in this version only.
    pub fn state(&mut self, fact: Fact) {
        self.change(fact.subject, |topics| {
            Arc::make_mut(topics).insert(fact.topic, Stated::new(fact.value));
        });
    }

    fn change(&mut self, subject: Subject, change: impl FnOnce(&mut Arc<BTreeMap<Topic, Stated>>)) {
        let listing = |rights: &Self| match subject {
            Subject::Role(role) => Some((rights.stated_name(role)?.to_owned(), role)),
            Subject::Object(_) => None,
        };
        if let Some(old) = listing(self) {
            self.names.remove(&old);
        }
        change(self.subjects.entry(subject).or_default());
        self.names.extend(listing(self));
        self.version = new_version();
    }

    pub fn value(&self, subject: Subject, topic: &Topic) -> Option<&Value> {
        Some(&self.subjects.get(&subject)?.get(topic)?.value)
    }

    /// The stored cells about a subject that no other came after. Whoever has seen these has seen them all.
    pub fn latest_cells(&self, subject: Subject) -> Vec<ColumnId> {
        self.latest.get(&subject).cloned().unwrap_or_default()
    }

    /// Whether 0.7.0 would take other grants to be in force, for want of [echoes](RightsChange::echoes).
    pub fn needs_echoes(&self) -> bool {
        !self.due_echoes.is_empty()
    }

    /// Whether this is so, by no more than one statement.
    pub fn has_settled(&self, fact: &Fact) -> bool {
        let topics = self.subjects.get(&fact.subject);
        let stated = topics.and_then(|it| it.get(&fact.topic));
        stated.is_some_and(|it| it.value == fact.value && it.cells.len() <= 1)
    }

    /// All that has been stated about a subject.
    pub fn topics(&self, subject: Subject) -> impl Iterator<Item = (&Topic, &Value)> {
        let topics = self.subjects.get(&subject).into_iter();
        topics.flat_map(|it| it.iter().map(|(topic, stated)| (topic, &stated.value)))
    }

    /// With dropped ones.
    pub fn subjects(&self) -> impl Iterator<Item = Subject> {
        self.subjects.keys().copied()
    }

    fn stated_name(&self, role: RoleId) -> Option<&str> {
        match self.value(Subject::Role(role), &Topic::Name)? {
            Value::Text(name) if !self.is_dropped(role) => name.as_deref(),
            _ => None,
        }
    }

    pub fn is_dropped(&self, role: RoleId) -> bool {
        self.is_restricted(Subject::Role(role), &Topic::Dropped)
    }

    pub fn is_restricted(&self, subject: Subject, topic: &Topic) -> bool {
        self.value(subject, topic) == Some(&Value::Restricted(true))
    }

    /// `None` unless the role exists.
    pub fn name(&self, role: RoleId) -> Option<&str> {
        let built_in = || BUILT_IN_ROLES.iter().find(|it| it.0 == role).map(|it| it.1);
        self.stated_name(role).or_else(built_in)
    }

    /// The role that a name means.
    pub fn role_named(&self, name: &str) -> Option<RoleId> {
        let built_in = || BUILT_IN_ROLES.iter().find(|it| it.1 == name).map(|it| it.0);
        let first = self.names.range((name.to_owned(), 0)..).next();
        let stated = first.filter(|it| it.0 == name).map(|it| it.1);
        stated.or_else(built_in)
    }

    /// By name, with those that another hides, and without the built-in ones.
    pub fn roles(&self) -> impl Iterator<Item = (RoleId, &str)> {
        self.names.iter().map(|(name, role)| (*role, name.as_str()))
    }

    pub fn has(&self, role: RoleId, attribute: Attribute) -> bool {
        match self.value(Subject::Role(role), &Topic::Attribute(attribute)) {
            _ if self.is_dropped(role) => false,
            Some(value) => *value == Value::Allowed(true),
            None => attribute == Attribute::Inherit,
        }
    }

    pub fn limit(&self, role: RoleId, topic: &Topic) -> Option<i64> {
        match self.value(Subject::Role(role), topic)? {
            Value::Limit(limit) => Some(*limit),
            _ => None,
        }
    }

    pub fn password(&self, role: RoleId) -> Option<&[u8]> {
        match self.value(Subject::Role(role), &Topic::Password)? {
            Value::Secret(secret) => secret.as_deref(),
            _ => None,
        }
    }

    /// What `ALTER ROLE .. SET` has set.
    pub fn settings(&self, role: RoleId) -> impl Iterator<Item = (&String, &String)> {
        self.topics(Subject::Role(role)).filter_map(|it| match it {
            (Topic::Setting(name), Value::Text(Some(value))) => Some((name, value)),
            _ => None,
        })
    }

    /// The roles that have been granted to `member`, and how.
    pub fn memberships(&self, member: RoleId) -> impl Iterator<Item = (RoleId, Hold)> {
        let all = self
            .topics(Subject::Role(member))
            .filter_map(|it| match it {
                (Topic::MemberOf(role), Value::Held { hold, .. }) => Some((*role, *hold)),
                _ => None,
            });
        all.filter(|(role, hold)| *hold != Hold::Not && self.name(*role).is_some())
    }

    /// `member`, and all roles that it is in through others. With `must_inherit`, only those whose privileges it has.
    pub fn roles_of(&self, member: RoleId, must_inherit: bool) -> BTreeSet<RoleId> {
        let database_owner = self.owner(DATABASE);
        let (mut found, mut waiting) = (BTreeSet::new(), vec![member]);
        // Two depots may have closed a circle.
        while let Some(role) = waiting.pop() {
            if found.insert(role) && (!must_inherit || self.has(role, Attribute::Inherit)) {
                waiting.extend(self.memberships(role).map(|it| it.0));
                waiting.extend((role == database_owner).then_some(DATABASE_OWNER));
            }
        }
        found
    }

    /// `None` for an object from before the feature, and for one that a node's own role has made.
    pub fn stated_owner(&self, object: Oid) -> Option<RoleId> {
        match self.value(Subject::Object(object), &Topic::Owner)? {
            Value::Owner(owner) => *owner,
            _ => None,
        }
    }

    /// Whether it has been recorded that nobody knows whose an object is.
    pub fn is_of_unknown_owner(&self, object: Oid) -> bool {
        self.value(Subject::Object(object), &Topic::Owner) == Some(&Value::Owner(None))
    }

    /// It may have been dropped by a depot that did not know of the object.
    pub fn owner(&self, object: Oid) -> RoleId {
        self.stated_owner(object).unwrap_or(match object {
            super::catalog::PUBLIC_SCHEMA => DATABASE_OWNER,
            _ => ADMINISTRATOR,
        })
    }

    /// See [`RightsChange::verifiers`].
    pub fn verifiers_for_tablets(&self) -> &OrdMap<RoleId, Arc<[u8]>> {
        &self.verifiers
    }

    /// See [`RightsChange::keys`].
    pub fn wrapped_keys(&self) -> &OrdMap<(KeyId, NodeId), Arc<[u8]>> {
        &self.keys
    }
}
