//! An object's list of grants, as PostgreSQL has it: the usual ones for its kind, with what has been granted and revoked since.

use std::collections::BTreeMap;
use std::ops::{BitAnd, BitOr, Sub};

use super::{Hold, Kind, OWNER, PUBLIC, Place, Privilege, Rights, RoleId, Subject, Topic, Value};
use crate::schema::catalog::PUBLIC_SCHEMA;

/// A set of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Privileges(u16);

/// What one role has granted to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AclItem {
    pub grantee: RoleId,
    pub grantor: RoleId,
    pub privileges: Privileges,
    /// Those that the grantee may pass on.
    pub options: Privileges,
    /// Those that count although the grantor has no option of its own. PostgreSQL leaves a grant if one of the grantor's groups
    /// has the option, or if it is on a column and the option was on the table. The statement that leaves it says so.
    pub standing: Privileges,
    pub rank: u32,
}

impl Privilege {
    pub const ALL: [(Self, &str, char); 12] = [
        (Self::Insert, "INSERT", 'a'),
        (Self::Select, "SELECT", 'r'),
        (Self::Update, "UPDATE", 'w'),
        (Self::Delete, "DELETE", 'd'),
        (Self::Truncate, "TRUNCATE", 'D'),
        (Self::References, "REFERENCES", 'x'),
        (Self::Trigger, "TRIGGER", 't'),
        (Self::Execute, "EXECUTE", 'X'),
        (Self::Usage, "USAGE", 'U'),
        (Self::Create, "CREATE", 'C'),
        (Self::Temporary, "TEMPORARY", 'T'),
        (Self::Connect, "CONNECT", 'c'),
    ];

    pub fn named(name: &str) -> Option<Self> {
        if name.eq_ignore_ascii_case("temp") {
            return Some(Self::Temporary);
        }
        let found = Self::ALL.iter().find(|it| it.1.eq_ignore_ascii_case(name));
        found.map(|it| it.0)
    }

    pub fn name(self) -> &'static str {
        Self::ALL[self as usize].1
    }

    pub fn letter(self) -> char {
        Self::ALL[self as usize].2
    }
}

impl Privileges {
    pub const NONE: Self = Self(0);
    /// Those that a column can have.
    pub const OF_COLUMN: Self = {
        use Privilege::*;
        Self::of(&[Insert, Select, Update, References])
    };

    pub const fn of(mut list: &[Privilege]) -> Self {
        let mut bits = 0;
        while let [first, rest @ ..] = list {
            (bits, list) = (bits | 1 << *first as u16, rest);
        }
        Self(bits)
    }

    pub fn contains(self, privilege: Privilege) -> bool {
        !(self & privilege.into()).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn iter(self) -> impl Iterator<Item = Privilege> {
        let all = Privilege::ALL.into_iter().map(|it| it.0);
        all.filter(move |it| self.contains(*it))
    }
}

impl From<Privilege> for Privileges {
    fn from(privilege: Privilege) -> Self {
        Self::of(&[privilege])
    }
}

impl BitOr for Privileges {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Privileges {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Privileges {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl Kind {
    pub fn privileges(self) -> Privileges {
        use Privilege::*;
        Privileges::of(match self {
            Self::Table => &[
                Insert, Select, Update, Delete, Truncate, References, Trigger,
            ],
            Self::Sequence => &[Select, Update, Usage],
            Self::Function => &[Execute],
            Self::Type => &[Usage],
            Self::Schema => &[Usage, Create],
            Self::Database => &[Create, Temporary, Connect],
        })
    }

    /// The grants that a new object has.
    pub fn usual_acl(self) -> Vec<AclItem> {
        let public = match self {
            Self::Table | Self::Sequence | Self::Schema => Privileges::NONE,
            Self::Function | Self::Type => self.privileges(),
            Self::Database => self.privileges() - Privilege::Create.into(),
        };
        let items = [(PUBLIC, public, 0), (OWNER, self.privileges(), 1)];
        let items = items.into_iter().filter(|it| !it.1.is_empty());
        items.map(AclItem::by_owner).collect()
    }
}

impl AclItem {
    fn by_owner((grantee, privileges, rank): (RoleId, Privileges, u32)) -> Self {
        Self {
            grantee,
            grantor: OWNER,
            privileges,
            rank,
            ..Self::default()
        }
    }

    pub fn hold(&self, privilege: Privilege) -> Hold {
        match (self.privileges, self.options) {
            (_, options) if options.contains(privilege) => Hold::ToPassOn,
            (privileges, _) if privileges.contains(privilege) => Hold::Plainly,
            _ => Hold::Not,
        }
    }

    pub fn set(&mut self, privileges: Privileges, hold: Hold) {
        let changed = |old: Privileges, from: Hold| match hold >= from {
            true => old | privileges,
            false => old - privileges,
        };
        self.privileges = changed(self.privileges, Hold::Plainly);
        self.options = changed(self.options, Hold::ToPassOn);
    }

    /// Those of how it holds a privilege, and of whether that is standing.
    pub fn topics(&self, place: Place, privilege: Privilege) -> [Topic; 2] {
        let (grantee, grantor) = (self.grantee, self.grantor);
        [
            Topic::Grant {
                place,
                grantee,
                grantor,
                privilege,
            },
            Topic::Standing {
                place,
                grantee,
                grantor,
                privilege,
            },
        ]
    }

    /// Marks what would not count otherwise.
    pub fn mark_standing(items: &mut [Self], above: &[Self]) {
        for item in &mut *items {
            item.standing = Privileges::NONE;
        }
        let founded = Self::founded(items, above);
        for (item, founded) in items.iter_mut().zip(founded) {
            item.standing = item.privileges - founded.privileges;
        }
    }

    /// Of each of `items`, what is standing or goes back to the owner by grant options. `above` are the table's, for those of a column.
    fn founded(items: &[Self], above: &[Self]) -> Vec<Self> {
        let mut founded = items.to_vec();
        for item in founded.iter_mut().filter(|it| it.grantor != OWNER) {
            item.set(item.privileges, Hold::Not);
        }
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for (place, item) in items.iter().enumerate() {
                if founded[place] == *item {
                    continue;
                }
                let sources = founded.iter().chain(above);
                let sources = sources.filter(|it| it.grantee == item.grantor);
                let allowed = sources.fold(item.standing, |all, it| all | it.options);
                has_grown |= item.privileges & allowed != founded[place].privileges;
                founded[place].privileges = item.privileges & allowed;
                founded[place].options = item.options & allowed;
            }
        }
        founded
    }
}

impl Rights {
    /// The grants that count. One does not if its grantor has lost the option by a statement that did not know of it.
    pub fn acl(&self, subject: Subject, place: Place, kind: Kind) -> Vec<AclItem> {
        let mut items = self.stated_acl(subject, place, kind);
        let exists = |role| role <= OWNER || !self.is_dropped(role);
        items.retain(|it| exists(it.grantee) && exists(it.grantor));
        if items.iter().all(|it| it.grantor == OWNER) {
            return items;
        }
        let above = match place {
            Place::Column(_) => self.acl(subject, Place::Whole, kind),
            _ => Vec::new(),
        };
        for item in &mut items {
            for privilege in item.privileges.iter() {
                let [_, of_standing] = item.topics(place, privilege);
                if self.value(subject, &of_standing) == Some(&Value::Allowed(true)) {
                    item.standing = item.standing | privilege.into();
                }
            }
        }
        let mut founded = AclItem::founded(&items, &above);
        founded.retain(|it| !it.privileges.is_empty());
        founded
    }

    /// All that have been made and not revoked, in that order.
    pub fn stated_acl(&self, subject: Subject, place: Place, kind: Kind) -> Vec<AclItem> {
        let usual = match place {
            Place::Whole if subject == Subject::Object(PUBLIC_SCHEMA) => {
                let everyones = (PUBLIC, Privilege::Usage.into(), 2);
                [kind.usual_acl(), vec![AclItem::by_owner(everyones)]].concat()
            }
            Place::Whole | Place::Future { schema: 0, .. } => kind.usual_acl(),
            _ => Vec::new(),
        };
        let usual = usual.into_iter().map(|it| ((it.grantee, it.grantor), it));
        let mut items = BTreeMap::from_iter(usual);
        for (topic, value) in self.grants(subject, place) {
            if let (
                &Topic::Grant {
                    grantee,
                    grantor,
                    privilege,
                    ..
                },
                &Value::Held { hold, rank },
            ) = (topic, value)
            {
                let item = items.entry((grantee, grantor)).or_default();
                (item.grantee, item.grantor) = (grantee, grantor);
                item.set(privilege.into(), hold);
                if hold != Hold::Not {
                    item.rank = item.rank.max(rank);
                }
            }
        }
        let mut items = Vec::from_iter(items.into_values().filter(|it| !it.privileges.is_empty()));
        items.sort_by_key(|it| it.rank);
        items
    }

    /// Whether anything has been granted or revoked there.
    pub fn has_own_acl(&self, subject: Subject, place: Place) -> bool {
        self.grants(subject, place).next().is_some()
    }

    /// Those of a subject for which that holds.
    pub fn places(&self, subject: Subject) -> Vec<Place> {
        let mut places = Vec::new();
        for (topic, _) in self.topics(subject) {
            if let Topic::Grant { place, .. } = topic
                && places.last() != Some(place)
            {
                places.push(*place);
            }
        }
        places
    }

    fn grants(&self, subject: Subject, place: Place) -> impl Iterator<Item = (&Topic, &Value)> {
        let end = move |role, privilege| Topic::Grant {
            place,
            grantee: role,
            grantor: role,
            privilege,
        };
        let range = move || end(0, Privilege::Insert)..=end(RoleId::MAX, Privilege::Connect);
        let topics = self.subjects.get(&subject).into_iter();
        topics.flat_map(move |it| {
            it.range(range())
                .map(|(topic, stated)| (topic, &stated.value))
        })
    }
}
