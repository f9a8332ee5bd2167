//! A key exchange that succeeds only within one fleet, so that a stranger never sees a node's key.
//!
//! TLS shows the listener's key to whoever calls, and the caller's to whoever answers. On a shared
//! hotspot that would let anybody recognise a tablet again. So the fleet's secret is mixed into the
//! result of X25519, as WireGuard does with its pre-shared key. All that follows the first two
//! messages is encrypted under that result, both nodes' keys included.
//!
//! ```text
//! dialler's share:   | X25519: 32 bytes |
//! listener's share:  | X25519: 32 bytes | confirmation: 16 bytes |
//! ```
//!
//! The confirmation lets a dialler tell another fleet from a bad link. The dialler sends none: a
//! listener that checked one would tell whoever played it again which fleet the listener is in.
//!
//! The secret only hides. Who is let in is still decided by the keys, since a revoked node knows it.

use std::fmt;

use ::aws_lc_rs::constant_time::verify_slices_are_equal;
use parking_lot::Mutex;
use rustls::crypto::aws_lc_rs::kx_group::X25519;
use rustls::crypto::{ActiveKeyExchange, CompletedKeyExchange, SharedSecret, SupportedKxGroup};
use rustls::ffdhe_groups::FfdheGroup;
use rustls::{Error, NamedGroup, PeerMisbehaved};

/// From the range for private use (RFC 8446, 4.2.7). It will never change, so that any two versions
/// get as far as the greeting, where they can say why they cannot talk.
const GROUP: NamedGroup = NamedGroup::Unknown(0xfe51);
const CONFIRMATION_BYTES: usize = 16;

/// X25519, within one fleet.
#[derive(Clone, Copy)]
pub struct FleetGroup {
    key: [u8; 32],
}

impl FleetGroup {
    pub fn new(fleet_secret: &[u8]) -> FleetGroup {
        FleetGroup {
            key: blake3::derive_key("siding key exchange", fleet_secret),
        }
    }

    /// rustls wants a group for ever, so each fleet's is kept once, however often its node is opened.
    pub fn for_ever(self) -> &'static Self {
        static KEPT: Mutex<Vec<&FleetGroup>> = Mutex::new(Vec::new());
        let mut kept = KEPT.lock();
        let known = kept.iter().find(|it| it.key == self.key).copied();
        known.unwrap_or_else(|| *kept.push_mut(Box::leak(Box::new(self))))
    }

    /// The secret for TLS, and the confirmation.
    fn mix(&self, shared: &SharedSecret) -> (SharedSecret, [u8; CONFIRMATION_BYTES]) {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        let mut output = hasher.update(shared.secret_bytes()).finalize_xof();
        let (mut secret, mut confirmation) = (vec![0; 32], [0; CONFIRMATION_BYTES]);
        output.fill(&mut secret);
        output.fill(&mut confirmation);
        (secret.into(), confirmation)
    }
}

impl fmt::Debug for FleetGroup {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("FleetGroup")
    }
}

impl SupportedKxGroup for FleetGroup {
    /// The dialler's side.
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        Ok(Box::new(Exchange {
            group: *self,
            x25519: X25519.start()?,
        }))
    }

    /// The listener's side.
    fn start_and_complete(&self, share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        let x25519 = X25519.start_and_complete(share)?;
        let (secret, confirmation) = self.mix(&x25519.secret);
        Ok(CompletedKeyExchange {
            group: GROUP,
            pub_key: [&x25519.pub_key[..], &confirmation].concat(),
            secret,
        })
    }

    fn ffdhe_group(&self) -> Option<FfdheGroup<'static>> {
        None
    }

    fn name(&self) -> NamedGroup {
        GROUP
    }
}

/// A dialler's exchange, until the listener's share arrives.
struct Exchange {
    group: FleetGroup,
    x25519: Box<dyn ActiveKeyExchange>,
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, share: &[u8]) -> Result<SharedSecret, Error> {
        let (public, confirmation) = share
            .split_last_chunk::<CONFIRMATION_BYTES>()
            .ok_or(PeerMisbehaved::InvalidKeyShare)?;
        let (secret, expected) = self.group.mix(&self.x25519.complete(public)?);
        verify_slices_are_equal(confirmation, &expected).map_err(|_| Error::DecryptError)?;
        Ok(secret)
    }

    fn pub_key(&self) -> &[u8] {
        self.x25519.pub_key()
    }

    fn ffdhe_group(&self) -> Option<FfdheGroup<'static>> {
        None
    }

    fn group(&self) -> NamedGroup {
        GROUP
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_fleet_arrives_at_the_listeners_secret() {
        let (ours, theirs) = (FleetGroup::new(b"ours"), FleetGroup::new(b"theirs"));

        let member = ours.start().unwrap();
        let answer = ours.start_and_complete(member.pub_key()).unwrap();
        let secret = member.complete(&answer.pub_key).unwrap();
        assert_eq!(secret.secret_bytes(), answer.secret.secret_bytes());

        let member = ours.start().unwrap();
        let answer = theirs.start_and_complete(member.pub_key()).unwrap();
        assert!(member.complete(&answer.pub_key).is_err());

        // A stranger with altered software would skip the confirmation.
        let stranger = X25519.start().unwrap();
        let answer = ours.start_and_complete(stranger.pub_key()).unwrap();
        let shared = stranger.complete(&answer.pub_key[..32]).unwrap();
        for guess in [&shared, &theirs.mix(&shared).0] {
            assert_ne!(guess.secret_bytes(), answer.secret.secret_bytes());
        }
        let secret = answer.secret.secret_bytes();
        assert!(
            !secret
                .windows(8)
                .any(|part| answer.pub_key[32..].starts_with(part))
        );
    }
}
