//! The facts that are one node's own: its own roles, and what has been granted to them. They are one value in the store's local key space.
//!
//! A damaged database is replaced by what can be read of it, which may be an earlier value: a dropped login would be
//! back. So spare copies are kept in two files, and count if the database has been replaced since they were written.
//! They also count if they have a later edition, since a database can lose its last commits and be kept.
//! If both are lost as well, nothing says which logins were dropped, and so none is kept.
//!
//! ```text
//! edition   | roles as 0.6.0 had them, or none | its number | the facts, unless 0.6.0 wrote it |
//! spare     | BLAKE3 of the rest: 32 | the database's replacement number: 8 | the edition |
//! ```

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use siding_store::Store;
use siding_tables::rights::{
    Attribute, Fact, Hold, READ_ALL_DATA, RoleId, Subject, Topic, Value, WRITE_ALL_DATA,
};
use siding_values::{Error, Result};

use super::{Secret, Verifier};

pub const KEY: &[u8] = b"sql/roles";

/// The local key with the database's replacement number when its roles were last known to be the latest.
const SOUND_UNDER: &[u8] = b"sql/roles-sound-under";

/// Files in the node's folder, in the order in which they are written.
const SPARES: [&str; 2] = ["logins", "logins.copy"];

/// The facts as one change has left them.
#[derive(Default, PartialEq)]
pub struct Edition {
    pub facts: Vec<Fact>,
    /// Counts the changes.
    number: u64,
}

/// A role of 0.6.0 or earlier. Each could read all that the node held.
#[derive(Serialize, Deserialize)]
struct EarlierRole {
    oid: RoleId,
    name: String,
    verifier: Option<Verifier>,
    can_login: bool,
    superuser: bool,
    /// It could write rows and change the schema.
    writes: bool,
    settings: BTreeMap<String, String>,
}

type EarlierRoles = BTreeMap<String, EarlierRole>;

impl EarlierRole {
    fn into_facts(self) -> impl Iterator<Item = Fact> {
        let attribute = |attribute, has| (Topic::Attribute(attribute), Value::Allowed(has));
        let mut topics = vec![
            (Topic::Name, Value::Text(Some(self.name))),
            (Topic::Password, Secret::plain(self.verifier)),
            attribute(Attribute::Login, self.can_login),
            attribute(Attribute::Superuser, self.superuser),
            attribute(Attribute::Unbound, true),
        ];
        for (group, is_member) in [(READ_ALL_DATA, true), (WRITE_ALL_DATA, self.writes)] {
            let (hold, rank) = (Hold::Plainly, 0);
            topics
                .extend(is_member.then_some((Topic::MemberOf(group), Value::Held { hold, rank })));
        }
        for (name, value) in self.settings {
            topics.push((Topic::Setting(name), Value::Text(Some(value))));
        }
        topics.into_iter().map(move |(topic, value)| Fact {
            subject: Subject::Role(self.oid),
            topic,
            value,
        })
    }
}

impl Edition {
    /// The one that follows the stored one, with these changes.
    pub fn next(store: &Store, old: &[Fact], changes: Vec<Fact>) -> Result<Self> {
        let all = old.iter().cloned().chain(changes);
        let mut values = BTreeMap::from_iter(all.map(|it| ((it.subject, it.topic), it.value)));
        // Of a dropped role only that stays, so that its id is not used again.
        let dropped = values.keys().filter(|it| it.1 == Topic::Dropped);
        let dropped = Vec::from_iter(dropped.map(|it| it.0));
        values.retain(|(subject, topic), _| *topic == Topic::Dropped || !dropped.contains(subject));
        let facts = values.into_iter().map(|((subject, topic), value)| Fact {
            subject,
            topic,
            value,
        });
        Ok(Self {
            facts: facts.collect(),
            number: read(store)?.number + 1,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let parts = (EarlierRoles::new(), self.number, &self.facts);
        postcard::to_stdvec(&parts).expect("roles can be serialised")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let ((roles, number), rest): ((EarlierRoles, u64), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let facts = match rest {
            [] => Vec::from_iter(roles.into_values().flat_map(EarlierRole::into_facts)),
            _ => postcard::from_bytes(rest).ok()?,
        };
        Some(Self { facts, number })
    }
}

pub fn write(store: &Store, edition: &Edition) -> siding_store::Result<()> {
    let mut draft = store.draft(&store.snapshot());
    draft.put_local(KEY, &edition.encode());
    draft.put_local(SOUND_UNDER, &store.snapshot().replacement()?.to_be_bytes());
    store.commit(draft)?;
    keep_spare(store, edition);
    Ok(())
}

/// Brings the spares up to date with the stored `edition`. If it cannot, it removes them, since an old one would do harm.
pub fn keep_spare(store: &Store, edition: &Edition) {
    for name in SPARES {
        let kept = store.snapshot().replacement().and_then(|replacement| {
            let content = [&replacement.to_be_bytes()[..], &edition.encode()].concat();
            let hash = blake3::hash(&content);
            store.keep_spare(name, &[hash.as_bytes(), &content[..]].concat())
        });
        if kept.is_err() {
            _ = std::fs::remove_file(store.folder().join(name));
        }
    }
}

/// The roles to take in the place of the stored ones, if those may have gone back.
pub fn edition_after_damage(store: &Store) -> Result<Option<Edition>> {
    let snapshot = store.snapshot();
    let replacement = snapshot.replacement().map_err(siding_tables::from_store)?;
    let decode = |spare: Vec<u8>| {
        let (hash, content) = spare.split_first_chunk()?;
        let (written_under, edition) = content.split_first_chunk()?;
        if blake3::hash(content) != *hash {
            return None;
        }
        Some((
            u64::from_be_bytes(*written_under),
            Edition::decode(edition)?,
        ))
    };
    let mut spares = SPARES.into_iter().filter_map(|name| store.spare(name));
    if let Some((written_under, spare)) = spares.find_map(decode) {
        let counts = written_under != replacement || spare.number > read(store)?.number;
        return Ok(counts.then_some(spare));
    }
    let sound_under = snapshot
        .local(SOUND_UNDER)
        .map_err(siding_tables::from_store)?;
    if replacement == 0 || sound_under.is_some_and(|it| it == replacement.to_be_bytes()) {
        return Ok(None);
    }
    tracing::error!(
        hint = "log in as the first login, and create the others again",
        "the logins have been removed, since the database and both spare copies of them were damaged"
    );
    Ok(Some(Edition::default()))
}

pub fn read(store: &Store) -> Result<Edition> {
    let stored = store.snapshot().local(KEY);
    match stored.map_err(siding_tables::from_store)? {
        Some(bytes) => Edition::decode(&bytes)
            .ok_or_else(|| Error::corrupt("the node's logins cannot be read")),
        None => Ok(Edition::default()),
    }
}
