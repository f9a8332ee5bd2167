//! A node's key, and the signatures that let a relay carry what it could not have written.

use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::document::{Cell, format_2};
use crate::error::Unreadable;
use crate::ids::{FleetId, NodeId, RowKey, WriterId, digest};

/// An Ed25519 signature, in two halves because that is what serde can derive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

impl Signature {
    pub fn from_bytes(bytes: [u8; 64]) -> Self {
        Self(std::array::from_fn(|half| {
            std::array::from_fn(|index| bytes[half * 32 + index])
        }))
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    pub fn is_by(&self, signer: NodeId, message: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, signer.0)
            .verify(message, self.as_bytes())
            .is_ok()
    }
}

/// A node's private key. It stays the same for the life of the folder.
pub struct NodeKey {
    seed: [u8; 32],
    pair: Ed25519KeyPair,
    id: NodeId,
}

impl NodeKey {
    pub fn from_seed(seed: [u8; 32]) -> Result<Self, Unreadable> {
        let pair =
            Ed25519KeyPair::from_seed_unchecked(&seed).map_err(|_| Unreadable("the node's key"))?;
        let id = NodeId(
            pair.public_key()
                .as_ref()
                .try_into()
                .expect("an Ed25519 public key has 32 bytes"),
        );
        Ok(Self { seed, pair, id })
    }

    /// What [`NodeKey::from_seed`] takes.
    pub fn secret(&self) -> [u8; 32] {
        self.seed
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature::from_bytes(
            self.pair
                .sign(message)
                .as_ref()
                .try_into()
                .expect("an Ed25519 signature has 64 bytes"),
        )
    }

    /// The key as PKCS #8 (RFC 8410), which is how TLS libraries take it.
    pub fn to_pkcs8(&self) -> Vec<u8> {
        const HEADER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        [HEADER, &self.seed].concat()
    }
}

/// What a writer's id is made from. It proves whose writer that is without a register of writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub node: NodeId,
    pub nonce: u64,
}

impl Origin {
    pub fn writer(self) -> WriterId {
        WriterId(
            u64::from_be_bytes(digest("writer", &[&self.node.0, &self.nonce.to_be_bytes()])).max(1),
        )
    }
}

/// Who wrote a catalog cell. Whether that node had the right to is for the membership to say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellSignature {
    pub signer: NodeId,
    pub signature: Signature,
}

impl Cell {
    /// The node that signed this cell of the row `key`, if it has a signature and that is good.
    pub fn verified_signer(&self, fleet: FleetId, key: RowKey) -> Option<NodeId> {
        // No signed cell is an edit, so the signature need not cover that.
        let seal = self.seal.as_ref().filter(|_| self.edit.is_none())?;
        let signs = |message: &[u8; 32]| seal.signature.is_by(seal.signer, message);
        let is_good = signs(&self.signed_message(fleet, key))
            || format_2::signed_messages(self, fleet, key)
                .iter()
                .any(signs);
        is_good.then_some(seal.signer)
    }

    pub fn sign(&mut self, fleet: FleetId, key: RowKey, node: &NodeKey) {
        let signature = node.sign(&self.signed_message(fleet, key));
        self.seal = Some(Arc::new(CellSignature {
            signer: node.id(),
            signature,
        }));
    }

    /// The version is signed too, or a relay could make an old value win again.
    fn signed_message(&self, fleet: FleetId, key: RowKey) -> [u8; 32] {
        let header =
            postcard::to_stdvec(&(key, self.scope, self.column, self.version, self.erased));
        digest(
            "cell",
            &[&fleet.0, &header.expect("ids serialise"), &self.value],
        )
    }
}
