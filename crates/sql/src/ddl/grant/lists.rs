//! The lists of grants of one object, or a role's default ones, as a statement changes them.
//!
//! [`Lists`] follows PostgreSQL step by step. [`Runner::state_lists`] then states the difference, and each revocation as it was
//! made, even one that has changed nothing here: another depot may be granting what it covers.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_tables::rights::{
    AclItem, Fact, Hold, Kind, OWNER, PUBLIC, Place, Privilege, Privileges, Rights, RoleId,
    Subject, Topic, Value, is_fleets_role,
};
use siding_values::{Result, bail, error};

use crate::logins::Layer;
use crate::roles::Authority;
use crate::runner::Runner;

/// Some privileges of one item of one list.
#[derive(Clone, Copy)]
pub struct Entry {
    pub place: Place,
    pub grantee: RoleId,
    pub grantor: RoleId,
    pub privileges: Privileges,
}

pub struct Lists {
    /// As they were before the statement.
    rights: Arc<Rights>,
    subject: Subject,
    pub kind: Kind,
    /// Whom [`OWNER`] stands for.
    owner: RoleId,
    changed: BTreeMap<Place, Vec<AclItem>>,
    granted: Vec<Entry>,
    /// Each with the most that is left of it.
    revoked: Vec<(Entry, Hold)>,
}

impl Entry {
    fn has(&self, place: Place, item: &AclItem, privilege: Privilege) -> bool {
        (self.place, self.grantee, self.grantor) == (place, item.grantee, item.grantor)
            && self.privileges.contains(privilege)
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

pub fn add(items: &mut Vec<AclItem>, more: AclItem) -> &mut AclItem {
    let item = item_of(items, more.grantee, more.grantor);
    item.privileges = item.privileges | more.privileges;
    item.options = item.options | more.options;
    item
}

impl Lists {
    pub fn new(rights: Arc<Rights>, subject: Subject, kind: Kind) -> Self {
        let owner = match subject {
            Subject::Object(object) => rights.owner(object),
            Subject::Role(creator) => creator,
        };
        Self {
            rights,
            subject,
            kind,
            owner,
            changed: BTreeMap::new(),
            granted: Vec::new(),
            revoked: Vec::new(),
        }
    }

    /// What a role goes by in these lists.
    pub fn as_listed(&self, role: RoleId) -> RoleId {
        if role == self.owner { OWNER } else { role }
    }

    pub fn items(&mut self, place: Place) -> &mut Vec<AclItem> {
        let before = || self.rights.acl(self.subject, place, self.kind);
        self.changed.entry(place).or_insert_with(before)
    }

    pub fn grant(&mut self, entry: Entry, with_option: bool) -> Result<()> {
        if with_option {
            self.check_may_get_option(entry)?;
        }
        let items = self.items(entry.place);
        let item = item_of(items, entry.grantee, entry.grantor);
        item.privileges = item.privileges | entry.privileges;
        if with_option {
            item.options = item.options | entry.privileges;
        }
        items.retain(|it| !it.privileges.is_empty());
        self.granted.push(entry);
        Ok(())
    }

    /// Leaves at most `to`. What the grantee has passed on in that list goes with its option, unless it has the option otherwise.
    pub fn revoke(&mut self, entry: Entry, to: Hold, cascade: bool) -> Result<()> {
        self.revoked.push((entry, to));
        let items = self.items(entry.place);
        let item = item_of(items, entry.grantee, entry.grantor);
        let lost = item.options & entry.privileges;
        item.set(item.privileges & entry.privileges, to);
        items.retain(|it| !it.privileges.is_empty());
        if lost.is_empty() {
            return Ok(());
        }
        let lost = lost - self.options_of(entry.grantee, entry.place);
        let depends =
            |it: &&AclItem| it.grantor == entry.grantee && !(it.privileges & lost).is_empty();
        while let Some(&dependent) = self.items(entry.place).iter().find(depends) {
            if !cascade {
                let error = error!(DEPENDENT_OBJECTS_STILL_EXIST, "dependent privileges exist");
                return Err(error.with_hint("Use CASCADE to revoke them too."));
            }
            let passed_on = Entry {
                place: entry.place,
                grantee: dependent.grantee,
                grantor: dependent.grantor,
                privileges: dependent.privileges & lost,
            };
            self.revoke(passed_on, Hold::Not, cascade)?;
        }
        Ok(())
    }

    /// What one list lets a role pass on, also through its groups.
    fn options_of(&mut self, role: RoleId, place: Place) -> Privileges {
        let authority = Authority::of_role(Arc::clone(&self.rights), role);
        if role == OWNER || authority.acts_as(self.owner) {
            return self.kind.privileges();
        }
        let own = self.items(place).iter();
        let own = own.filter(|it| authority.acts_as(it.grantee));
        own.fold(Privileges::NONE, |all, it| all | it.options)
    }

    /// The grantor must have the option without all that the grantee has passed on.
    fn check_may_get_option(&mut self, entry: Entry) -> Result<()> {
        if entry.grantee == PUBLIC {
            bail!(
                INVALID_GRANT_OPERATION,
                "grant options can only be granted to roles"
            );
        } else if entry.grantor == OWNER {
            return Ok(());
        }
        let items = self.items(entry.place).clone();
        let mut without = Self::new(Arc::clone(&self.rights), self.subject, self.kind);
        without.changed.insert(entry.place, items.clone());
        for item in items {
            if item.grantee == entry.grantee && !item.options.is_empty() {
                let held = Entry {
                    grantor: item.grantor,
                    privileges: item.privileges,
                    ..entry
                };
                without.revoke(held, Hold::Not, true)?;
            }
        }
        if !(entry.privileges - without.options_of(entry.grantor, entry.place)).is_empty() {
            bail!(
                INVALID_GRANT_OPERATION,
                "grant options cannot be granted back to your own grantor"
            );
        }
        Ok(())
    }

    /// Puts the owner in the place of `heir`, who has become that.
    pub fn merge_into_owner(&mut self, heir: RoleId) {
        let listed = |role| if role == heir { OWNER } else { role };
        for place in self.rights.places(self.subject) {
            let old = std::mem::take(self.items(place));
            for item in &old {
                let (grantee, grantor) = (listed(item.grantee), listed(item.grantor));
                let known = old
                    .iter()
                    .find(|it| (it.grantee, it.grantor) == (grantee, grantor));
                let renamed = AclItem {
                    grantee,
                    grantor,
                    ..*item
                };
                add(self.items(place), renamed).rank = known.unwrap_or(item).rank;
            }
        }
    }

    /// Marks as [standing](AclItem::standing) what the statement has left without its grantor's option, and nothing else.
    fn mark_standing(&mut self) {
        if self.changed.contains_key(&Place::Whole) {
            // A grant on a column may have counted on an option on the table.
            for place in self.rights.places(self.subject) {
                self.items(place);
            }
        }
        for place in Vec::from_iter(self.changed.keys().copied()) {
            let above = match place {
                Place::Column(_) => self.items(Place::Whole).clone(),
                _ => Vec::new(),
            };
            AclItem::mark_standing(self.items(place), &above);
        }
    }

    /// The items that there are, were or that the statement has named, each as it now is.
    fn items_to_state(&self, place: Place, stated: &[AclItem]) -> Vec<AclItem> {
        let mut all = self.changed[&place].clone();
        for item in stated {
            item_of(&mut all, item.grantee, item.grantor);
        }
        for (entry, _) in self.revoked.iter().filter(|it| it.0.place == place) {
            item_of(&mut all, entry.grantee, entry.grantor);
        }
        all
    }

    fn fact(&self, topic: Topic, value: Value) -> Fact {
        let subject = self.subject;
        Fact {
            subject,
            topic,
            value,
        }
    }
}

impl Runner {
    pub(super) fn state_lists(&self, mut lists: Lists) -> Result<()> {
        lists.mark_standing();
        for &place in lists.changed.keys() {
            self.state_list(&lists, place)?;
        }
        for &(entry, to) in &lists.revoked {
            self.state_revocation(&lists, entry, to)?;
        }
        Ok(())
    }

    fn state_list(&self, lists: &Lists, place: Place) -> Result<()> {
        let rights = &lists.rights;
        let stated = rights.stated_acl(lists.subject, place, lists.kind);
        let counted = rights.acl(lists.subject, place, lists.kind);
        for item in lists.items_to_state(place, &stated) {
            let is_same = |it: &&AclItem| (it.grantee, it.grantor) == (item.grantee, item.grantor);
            let [stated, counted] =
                [&stated, &counted].map(|it| it.iter().find(is_same).copied().unwrap_or_default());
            for privilege in lists.kind.privileges().iter() {
                let hold = item.hold(privilege);
                let rank = if hold == Hold::Not { 0 } else { item.rank };
                let [topic, of_standing] = item.topics(place, privilege);
                let fact = lists.fact(topic, Value::Held { hold, rank });
                let names = |entry: &Entry| entry.has(place, &item, privilege);
                // A grant that no longer counts is cleared away, but only by a node that may.
                let is_so = hold == counted.hold(privilege);
                // To say of a withdrawn option that nothing is held would beat a concurrent plain grant too.
                let is_revoked =
                    (lists.revoked.iter()).any(|(entry, to)| names(entry) && hold == *to);
                if hold != stated.hold(privilege) || is_revoked {
                    self.state_again(fact, is_so)?;
                } else if lists.granted.iter().any(names) {
                    self.give_again(fact, is_so)?;
                }
                let stands = item.standing.contains(privilege);
                if stands
                    != (rights.value(lists.subject, &of_standing) == Some(&Value::Allowed(true)))
                {
                    self.state_again(lists.fact(of_standing, Value::Allowed(stands)), !stands)?;
                }
            }
        }
        Ok(())
    }

    /// Records a revocation for the grants that this node has not seen.
    pub(super) fn state_revocation(&self, lists: &Lists, entry: Entry, to: Hold) -> Result<()> {
        let item = AclItem {
            grantee: entry.grantee,
            grantor: entry.grantor,
            ..AclItem::default()
        };
        let mut grantees = vec![entry.grantee];
        // Where the object has got another owner, this one goes by its own id.
        if entry.grantee == OWNER && is_fleets_role(lists.owner) {
            grantees.push(lists.owner);
        }
        let seen = Value::Seen(lists.rights.latest_cells(lists.subject));
        for privilege in entry.privileges.iter() {
            let [of_grant, _] = item.topics(entry.place, privilege);
            if Layer::of_topic(lists.subject, &of_grant) != Layer::Fleet {
                continue;
            }
            for &grantee in &grantees {
                let topic = Topic::Revoked {
                    place: entry.place,
                    grantee,
                    privilege,
                    to,
                };
                self.state_again(lists.fact(topic, seen.clone()), true)?;
            }
        }
        Ok(())
    }
}
