//! The text that lets one node join.
//!
//! An invite carries all that it promises, signed by its issuer, so it can be used at a peer that has not heard of it.
//!
//! ```text
//! "siding1" | base64url( secret: 16 bytes | fleet | issuer | slot | scopes | rights | two times | signature )
//! ```

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use siding_store::{FleetId, NodeKey};

use crate::certificate::{Certificate, Grant, InviteId, LONGEST_NAME, Offer, digest, encode};
use crate::{Error, Result};

const PREFIX: &str = "siding1";

/// A grant and the secret that uses it. It has no `Debug`, so that it stays out of logs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invite {
    secret: [u8; 16],
    grant: Grant,
}

impl Invite {
    pub(crate) fn issue(offer: Offer, issuer: &NodeKey) -> Result<(Self, InviteId)> {
        let secret = rand::random();
        let id = key_of(secret)?.id();
        Ok((
            Self {
                secret,
                grant: Grant::new(offer, id, issuer),
            },
            id,
        ))
    }

    /// Whether `text` begins as an invite does.
    pub fn is_meant_by(text: &str) -> bool {
        text.trim_start().starts_with(PREFIX)
    }

    pub(crate) fn id(&self) -> Result<InviteId> {
        Ok(key_of(self.secret)?.id())
    }

    pub fn fleet(&self) -> FleetId {
        self.grant.offer.fleet
    }

    /// The same node and name always make the same certificate, so an interrupted join can simply start again.
    pub(crate) fn certify(&self, node: &NodeKey, name: &str) -> Result<Certificate> {
        if name.is_empty() || name.len() > LONGEST_NAME {
            return Err(Error::Invalid(
                "a node's name must have from 1 to 255 bytes",
            ));
        }
        Ok(Certificate::new(
            self.grant.clone(),
            &key_of(self.secret)?,
            node,
            name,
        ))
    }
}

fn key_of(secret: [u8; 16]) -> Result<NodeKey> {
    Ok(NodeKey::from_seed(digest("invite", &secret))?)
}

impl fmt::Display for Invite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{PREFIX}{}",
            URL_SAFE_NO_PAD.encode(encode(self))
        )
    }
}

impl FromStr for Invite {
    type Err = Error;

    /// The signature serves as the checksum.
    fn from_str(text: &str) -> Result<Self> {
        let body = text.trim().strip_prefix(PREFIX).ok_or(Error::BadInvite)?;
        let bytes = URL_SAFE_NO_PAD.decode(body).map_err(|_| Error::BadInvite)?;
        match postcard::take_from_bytes::<Self>(&bytes) {
            Ok((invite, [])) if invite.grant.is_for(key_of(invite.secret)?.id()) => Ok(invite),
            _ => Err(Error::BadInvite),
        }
    }
}
