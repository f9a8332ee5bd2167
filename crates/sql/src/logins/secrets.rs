//! How the verifier of a fleet's role reaches only the nodes where the role may log in.
//!
//! No scope is held by all depots and by no tablet, so every node gets the verifier, but sealed with a key that only depots have.
//! A full depot wraps that key for each depot's public key, also for one that joins later. It seals no new password with a key
//! that a node has had which is no longer a depot in good standing.
//!
//! For a role that may log in on tablets, a full depot also publishes the verifier as it is, and takes that back when it no longer may.
//! Both follow from the facts and the list of nodes, so whichever full depot finds one missing [adds it](Keyring::complete).

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use aws_lc_rs::digest;
use num_bigint::BigUint;
use serde::{Deserialize, Serialize};
use siding_store::{NodeId, NodeKey};
use siding_tables::rights::{
    Attribute, KeyId, READ_ALL_DATA, Rights, RightsChange, RoleId, Value, WRITE_ALL_DATA,
    is_fleets_role,
};

use super::Verifier;

type Key = [u8; 32];

/// A role's password, as its fact has it.
#[derive(Serialize, Deserialize)]
pub enum Secret {
    /// That of a node's own role, or one that is not committed yet.
    Plain(Verifier),
    Sealed(KeyId, Vec<u8>),
}

/// What tablets check a password by.
#[derive(Serialize, Deserialize)]
struct Published {
    /// The hash of the secret that it was taken from. It counts only while that is the role's.
    source: [u8; 32],
    verifier: Verifier,
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("bytes and numbers can be serialised")
}

impl Secret {
    pub fn plain(verifier: Option<Verifier>) -> Value {
        Value::Secret(verifier.map(|it| encode(&Self::Plain(it))))
    }
}

/// By `SET ROLE`, if it is none itself.
pub fn can_become_superuser(rights: &Rights, role: RoleId) -> bool {
    let mut roles = rights.roles_of(role, false).into_iter();
    roles.any(|it| rights.has(it, Attribute::Superuser))
}

pub fn may_log_in_on_tablets(rights: &Rights, role: RoleId) -> bool {
    rights.has(role, Attribute::OnTablets)
        && rights.has(role, Attribute::Login)
        && !can_become_superuser(rights, role)
}

/// Whether a role's password can be guessed at on any tablet, and would open every table on a depot.
pub fn is_kept_off_depots(rights: &Rights, role: RoleId) -> bool {
    let opens_all = |it: &RoleId| {
        [READ_ALL_DATA, WRITE_ALL_DATA].contains(it) || rights.has(*it, Attribute::Superuser)
    };
    rights.has(role, Attribute::OnTablets) && rights.roles_of(role, false).iter().any(opens_all)
}

/// The published verifier of a role's present password.
pub fn published(rights: &Rights, role: RoleId) -> Option<Verifier> {
    let found: Published = postcard::from_bytes(rights.verifiers_for_tablets().get(&role)?).ok()?;
    let is_current = blake3::hash(rights.password(role)?) == found.source;
    (is_current && may_log_in_on_tablets(rights, role)).then_some(found.verifier)
}

/// The keys that one node can read.
pub struct Keyring(BTreeMap<KeyId, Key>);

impl Keyring {
    pub fn of(node: &NodeKey, rights: &Rights) -> Self {
        let own = rights
            .wrapped_keys()
            .iter()
            .filter(|it| it.0.1 == node.id());
        let keys = own.filter_map(|((id, _), wrapped)| Some((*id, unwrap_key(wrapped, node)?)));
        Self(keys.collect())
    }

    pub fn verifier(&self, rights: &Rights, role: RoleId) -> Option<Verifier> {
        match postcard::from_bytes(rights.password(role)?).ok()? {
            Secret::Plain(verifier) => Some(verifier),
            Secret::Sealed(id, sealed) if let Some(key) = self.0.get(&id) => {
                postcard::from_bytes(&open(key, &sealed)?).ok()
            }
            Secret::Sealed(..) => published(rights, role),
        }
    }

    /// Seals a password that is about to be committed. It makes a new key if it has none that only `depots` know.
    pub fn seal(&mut self, value: &mut Value, rights: &Rights, depots: &BTreeSet<NodeId>) {
        let Value::Secret(Some(secret)) = value else {
            return;
        };
        let Ok(Secret::Plain(verifier)) = postcard::from_bytes(secret) else {
            return;
        };
        let known_to_others = rights
            .wrapped_keys()
            .keys()
            .filter(|it| !depots.contains(&it.1));
        let spoilt = BTreeSet::from_iter(known_to_others.map(|it| it.0));
        let good = self.0.keys().copied().find(|id| !spoilt.contains(id));
        let id = good.unwrap_or_else(rand::random);
        let key = self.0.entry(id).or_insert_with(rand::random);
        *secret = encode(&Secret::Sealed(id, seal(key, &encode(&verifier))));
    }

    /// Adds to `change` the keys that `depots` lack, and what tablets must get or give up for `roles`.
    pub fn complete(
        &self,
        change: &mut RightsChange,
        rights: &Rights,
        depots: &BTreeSet<NodeId>,
        roles: impl Iterator<Item = RoleId>,
    ) {
        for (&id, key) in &self.0 {
            for &depot in depots {
                if !rights.wrapped_keys().contains_key(&(id, depot)) {
                    (change.keys).extend(wrap_key(key, depot).map(|it| (id, depot, it)));
                }
            }
        }
        for role in roles.filter(|it| is_fleets_role(*it) && published(rights, *it).is_none()) {
            let password = rights.password(role);
            match password.filter(|_| may_log_in_on_tablets(rights, role)) {
                // If this depot has yet to get the key, another will do it.
                Some(secret) => {
                    change
                        .verifiers
                        .extend(self.verifier(rights, role).map(|verifier| {
                            let source = blake3::hash(secret).into();
                            (role, encode(&Published { source, verifier }))
                        }))
                }
                None if rights.verifiers_for_tablets().contains_key(&role) => {
                    change.verifiers.push((role, Vec::new()))
                }
                None => {}
            }
        }
    }
}

fn cipher(key: &Key) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("it takes 32 bytes"))
}

/// Gives `| nonce: 12 | ciphertext | tag: 16 |`.
fn seal(key: &Key, plain: &[u8]) -> Vec<u8> {
    let (nonce, mut sealed) = (rand::random::<[u8; 12]>(), plain.to_vec());
    cipher(key)
        .seal_in_place_append_tag(Nonce::from(&nonce), Aad::empty(), &mut sealed)
        .expect("it is short");
    [&nonce[..], &sealed].concat()
}

fn open(key: &Key, sealed: &[u8]) -> Option<Vec<u8>> {
    let (nonce, rest) = sealed.split_first_chunk::<12>()?;
    let mut rest = rest.to_vec();
    let plain = cipher(key).open_in_place(Nonce::from(nonce), Aad::empty(), &mut rest);
    Some(plain.ok()?.to_vec())
}

fn shared_key(private: &PrivateKey, public: &[u8]) -> Option<Key> {
    let derive = |shared: &[u8]| Ok(blake3::derive_key("siding: the key of verifiers", shared));
    agreement::agree(private, UnparsedPublicKey::new(&X25519, public), (), derive).ok()
}

/// Gives `| a new X25519 public key: 32 | the sealed key |`.
fn wrap_key(key: &Key, depot: NodeId) -> Option<Vec<u8>> {
    let ephemeral = PrivateKey::generate(&X25519).ok()?;
    let sealed = seal(&shared_key(&ephemeral, &as_x25519(depot)?)?, key);
    Some([ephemeral.compute_public_key().ok()?.as_ref(), &sealed].concat())
}

fn unwrap_key(wrapped: &[u8], node: &NodeKey) -> Option<Key> {
    let (ephemeral, sealed) = wrapped.split_first_chunk::<32>()?;
    // The scalar of an Ed25519 key (RFC 8032, 5.1.5) serves X25519 too.
    let hash = digest::digest(&digest::SHA512, &node.secret());
    let private = PrivateKey::from_private_key(&X25519, &hash.as_ref()[..32]).ok()?;
    open(&shared_key(&private, ephemeral)?, sealed)?
        .try_into()
        .ok()
}

/// A node's Ed25519 public key on the other form of the same curve: u = (1 + y) / (1 - y) (RFC 7748, 4.1).
fn as_x25519(node: NodeId) -> Option<Vec<u8>> {
    let prime = (BigUint::from(1u8) << 255u8) - 19u8;
    let mut y = BigUint::from_bytes_le(&node.0);
    y.set_bit(255, false);
    y %= &prime;
    let divisor = (&prime + 1u8 - &y).modinv(&prime)?;
    let mut bytes = ((y + 1u8) * divisor % prime).to_bytes_le();
    bytes.resize(32, 0);
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_depot_unwraps_a_key() {
        for seed in 0..100 {
            let [depot, other] = [seed, seed + 100].map(|it| NodeKey::from_seed([it; 32]).unwrap());
            let wrapped = wrap_key(&[seed; 32], depot.id()).unwrap();
            assert_eq!(unwrap_key(&wrapped, &depot), Some([seed; 32]));
            assert_eq!(unwrap_key(&wrapped, &other), None);
        }
    }
}
