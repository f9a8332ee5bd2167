//! Who may connect to this node.
//!
//! Roles belong to the node, and are kept in the store's local key space as one value. A password is kept only as a
//! SCRAM verifier, from which it cannot be recovered.
//!
//! A damaged database is replaced by what can be read of it, which may be an earlier value: a dropped login would be
//! back. So spare copies are kept in two files, and count if the database has been replaced since they were written.
//! They also count if they have a later edition, since a database can lose its last commits and be kept.
//! If both are lost as well, nothing says which logins were dropped, and so none is kept.
//!
//! ```text
//! | BLAKE3 of the rest: 32 | the database's replacement number: 8 | the edition |
//! ```

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;

use aws_lc_rs::{constant_time, digest, hmac, pbkdf2};
use base64::prelude::{BASE64_STANDARD, Engine as _};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use siding_store::Store;
use siding_tables::Transaction;
use siding_values::{Error, Result, bail};

const KEY: &[u8] = b"sql/roles";

/// The local key with the database's replacement number when its roles were last known to be the latest.
const SOUND_UNDER: &[u8] = b"sql/roles-sound-under";

/// Files in the node's folder, in the order in which they are written.
const SPARES: [&str; 2] = ["logins", "logins.copy"];

/// PostgreSQL's choice. Clients do this work at every connection.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).expect("it is not zero");

/// One of the node's logins.
#[derive(Clone, Debug)]
pub struct Login {
    pub name: String,
    /// `None` for a role that has no password or may not log in.
    pub verifier: Option<Verifier>,
}

/// What SCRAM-SHA-256 needs to check a password, without the password (RFC 5802).
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Verifier {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

/// A role. Each may read all that the node holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Role {
    pub oid: u32,
    pub name: String,
    pub verifier: Option<Verifier>,
    pub can_login: bool,
    /// It may do anything, administration of the fleet and of roles included.
    pub superuser: bool,
    /// It may write rows and change the schema.
    pub writes: bool,
    /// What `ALTER ROLE .. SET` has set.
    pub settings: BTreeMap<String, String>,
}

pub type Roles = BTreeMap<String, Role>;

/// The creation, alteration or dropping of a role.
#[derive(Clone)]
pub struct RoleChange {
    pub name: String,
    pub before: Option<Role>,
    pub after: Option<Role>,
}

impl RoleChange {
    pub fn apply(self, roles: &mut Roles) {
        match self.after {
            Some(role) => roles.insert(self.name, role),
            None => roles.remove(&self.name),
        };
    }
}

impl Role {
    pub fn login(&self) -> Login {
        Login {
            name: self.name.clone(),
            verifier: self.verifier.clone().filter(|_| self.can_login),
        }
    }

    /// All but the OID, which is settled at the commit.
    fn terms(&self) -> Self {
        Self {
            oid: 0,
            ..self.clone()
        }
    }

    /// An OID that none of these has. The first is that of PostgreSQL's first superuser, and the rest are below those
    /// of the schema's objects.
    pub fn free_oid(roles: &Roles) -> u32 {
        roles
            .values()
            .map(|role| role.oid.max(15_100) + 1)
            .max()
            .unwrap_or(10)
    }
}

impl std::fmt::Debug for Verifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Verifier")
    }
}

impl Verifier {
    /// From a password, or from a verifier that the client has worked out itself, as psql's `\password` does.
    pub(crate) fn new(password: &str) -> Self {
        Self::parse(password).unwrap_or_else(|| {
            Self::derive(password, rand::random::<[u8; 16]>().to_vec(), ITERATIONS)
        })
    }

    /// Whether `password` is the one of `verifier`. With none, the same work is done for nothing.
    pub(crate) fn fits(verifier: Option<&Self>, password: &str) -> bool {
        let iterations = verifier
            .and_then(|verifier| NonZeroU32::new(verifier.iterations))
            .unwrap_or(ITERATIONS);
        let given = Self::derive(
            password,
            verifier
                .map(|verifier| verifier.salt.clone())
                .unwrap_or_default(),
            iterations,
        );
        verifier.is_some_and(|it| {
            constant_time::verify_slices_are_equal(&it.stored_key, &given.stored_key).is_ok()
        })
    }

    fn derive(password: &str, salt: Vec<u8>, iterations: NonZeroU32) -> Self {
        let password = stringprep::saslprep(password).unwrap_or(password.into());
        let mut salted = [0; 32];
        pbkdf2::derive(
            pbkdf2::PBKDF2_HMAC_SHA256,
            iterations,
            &salt,
            password.as_bytes(),
            &mut salted,
        );
        let sign = |label: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &salted), label);
        let mut verifier = Self {
            iterations: iterations.get(),
            salt,
            stored_key: [0; 32],
            server_key: [0; 32],
        };
        verifier.stored_key.copy_from_slice(
            digest::digest(&digest::SHA256, sign(b"Client Key").as_ref()).as_ref(),
        );
        verifier
            .server_key
            .copy_from_slice(sign(b"Server Key").as_ref());
        verifier
    }

    /// Reads `SCRAM-SHA-256$iterations:salt$stored key:server key`.
    fn parse(text: &str) -> Option<Self> {
        let parts: Vec<&str> = text
            .strip_prefix("SCRAM-SHA-256$")?
            .split([':', '$'])
            .collect();
        let [iterations, salt, stored_key, server_key] = parts[..] else {
            return None;
        };
        let decode = |text| BASE64_STANDARD.decode(text).ok();
        Some(Self {
            iterations: iterations.parse().ok()?,
            salt: decode(salt)?,
            stored_key: decode(stored_key)?.try_into().ok()?,
            server_key: decode(server_key)?.try_into().ok()?,
        })
    }
}

/// The roles as one change has left them.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Edition {
    roles: Roles,
    /// Counts the changes.
    number: u64,
}

impl Edition {
    /// The one that follows the stored one.
    fn next(store: &Store, roles: Roles) -> Result<Self> {
        let number = read(store)?.number + 1;
        Ok(Self { roles, number })
    }
}

/// The node's roles, in memory and on disk.
pub struct Logins {
    store: Arc<Store>,
    roles: RwLock<Arc<Roles>>,
    /// Held while a change is written, so that readers need not wait for the disk.
    writing: Mutex<()>,
}

impl Logins {
    pub fn open(store: Arc<Store>) -> Result<Self> {
        let edition = match edition_after_damage(&store)? {
            Some(edition) => {
                match write(&store, &edition) {
                    // The next start tries again.
                    Err(error) if error.is_bad_disk() => {}
                    written => written.map_err(siding_tables::from_store)?,
                }
                edition
            }
            None => {
                let edition = read(&store)?;
                keep_spare(&store, &edition);
                edition
            }
        };
        Ok(Self {
            roles: RwLock::new(Arc::new(edition.roles)),
            store,
            writing: Mutex::new(()),
        })
    }

    pub fn roles(&self) -> Arc<Roles> {
        Arc::clone(&self.roles.read())
    }

    /// Commits a transaction and its changes to roles in one step.
    ///
    /// It fails if another has changed one of those roles meanwhile. Otherwise a user could keep a change of password
    /// open, and by committing it take back rights that had been taken away.
    ///
    /// `end_sessions` is called with each dropped role, before anybody can read the new roles.
    pub fn commit(
        &self,
        transaction: &Transaction,
        changes: Vec<RoleChange>,
        end_sessions: impl Fn(&str),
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
        let mut roles = Roles::clone(&self.roles());
        let mut dropped = Vec::new();
        for mut change in changes {
            if roles.get(&change.name).map(Role::terms) != change.before.as_ref().map(Role::terms) {
                bail!(
                    SERIALIZATION_FAILURE,
                    "role \"{}\" was changed by another transaction",
                    change.name
                );
            }
            let oid = roles
                .get(&change.name)
                .map_or_else(|| Role::free_oid(&roles), |role| role.oid);
            match &mut change.after {
                Some(role) => role.oid = oid,
                None => dropped.push(change.name.clone()),
            }
            change.apply(&mut roles);
        }
        let edition = Edition::next(&self.store, roles)?;
        let outcome = transaction.commit_with(KEY, encode(&edition));
        // In strict mode, a commit can have happened in spite of an error.
        if read(&self.store)? == edition {
            keep_spare(&self.store, &edition);
            let mut published = self.roles.write();
            for name in &dropped {
                end_sessions(name);
            }
            *published = Arc::new(edition.roles);
        }
        outcome
    }

    pub fn set_administrator(&self, name: &str, password: &str) -> Result<()> {
        let _writing = self.writing.lock();
        let mut roles = Roles::clone(&self.roles());
        let oid = roles
            .get(name)
            .map_or_else(|| Role::free_oid(&roles), |role| role.oid);
        let verifier = Some(Verifier::new(password));
        let settings = roles
            .get(name)
            .map(|role| role.settings.clone())
            .unwrap_or_default();
        let role = Role {
            oid,
            name: name.to_owned(),
            verifier,
            can_login: true,
            superuser: true,
            writes: true,
            settings,
        };
        roles.insert(name.to_owned(), role);
        let edition = Edition::next(&self.store, roles)?;
        match write(&self.store, &edition) {
            // The node must start on a full disk. It is given the password again at its next start.
            Err(error) if error.is_bad_disk() && !self.roles().is_empty() => {}
            written => written.map_err(siding_tables::from_store)?,
        }
        *self.roles.write() = Arc::new(edition.roles);
        Ok(())
    }
}

fn encode(edition: &Edition) -> Vec<u8> {
    postcard::to_stdvec(edition).expect("roles can be serialised")
}

fn write(store: &Store, edition: &Edition) -> siding_store::Result<()> {
    let mut draft = store.draft(&store.snapshot());
    draft.put_local(KEY, &encode(edition));
    draft.put_local(SOUND_UNDER, &store.snapshot().replacement()?.to_be_bytes());
    store.commit(draft)?;
    keep_spare(store, edition);
    Ok(())
}

/// Brings the spares up to date with the stored `edition`. If it cannot, it removes them, since an old one would do harm.
fn keep_spare(store: &Store, edition: &Edition) {
    for name in SPARES {
        let kept = store.snapshot().replacement().and_then(|replacement| {
            let content = [&replacement.to_be_bytes()[..], &encode(edition)].concat();
            let hash = blake3::hash(&content);
            store.keep_spare(name, &[hash.as_bytes(), &content[..]].concat())
        });
        if kept.is_err() {
            _ = std::fs::remove_file(store.folder().join(name));
        }
    }
}

/// The roles to take in the place of the stored ones, if those may have gone back.
fn edition_after_damage(store: &Store) -> Result<Option<Edition>> {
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
            postcard::from_bytes::<Edition>(edition).ok()?,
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

fn read(store: &Store) -> Result<Edition> {
    let stored = store
        .snapshot()
        .local(KEY)
        .map_err(siding_tables::from_store)?;
    let roles = stored.map(|bytes| postcard::from_bytes(&bytes)).transpose();
    Ok(roles
        .map_err(|_| Error::corrupt("the node's logins cannot be read"))?
        .unwrap_or_default())
}
