//! The tokens by which a caller proves to a crowded listener that it receives at its address.
//!
//! The listener answers a first packet with a token and forgets it, and the caller starts again with
//! the token in hand (RFC 9000, 8.1.2). s2n-quic's own tokens expire within two seconds, so over a
//! longer round trip they always come back too late. These last at least [`KEY_LIFETIME`].
//!
//! ```text
//! token:  | length: u8 | the first packet's connection id, padded to 20 bytes | MAC: 16 bytes |
//! ```
//!
//! The MAC covers the caller's address too. A token lets its holder past the limits on handshakes,
//! so it is good only once.

use std::collections::HashSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use s2n_quic::provider::address_token::{Context, Format, Provider};
use s2n_quic_core::connection::{InitialId, LocalId};

/// A key signs for this long, and is accepted for as long again.
const KEY_LIFETIME: Duration = Duration::from_secs(15);
/// How many of one key's tokens are accepted. Their MACs then take about 2 MB.
const MOST_USES: usize = 100_000;
const BODY_BYTES: usize = 21;
const MAC_BYTES: usize = 16;

type Body = [u8; BODY_BYTES];
type Token = [u8; BODY_BYTES + MAC_BYTES];

/// Issues and checks one listener's tokens.
pub struct Tokens {
    /// The one that signs, and the one before it.
    keys: [Key; 2],
    rotated_at: Instant,
}

struct Key {
    secret: [u8; 32],
    used: HashSet<[u8; MAC_BYTES]>,
}

impl Key {
    fn new() -> Key {
        Key {
            secret: rand::random(),
            used: HashSet::new(),
        }
    }

    fn mac(&self, body: &Body, caller: SocketAddr) -> [u8; MAC_BYTES] {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        hasher.update(body);
        hasher.update(caller.to_string().as_bytes());
        let mut mac = [0; MAC_BYTES];
        hasher.finalize_xof().fill(&mut mac);
        mac
    }
}

impl Tokens {
    pub fn new() -> Tokens {
        Tokens {
            keys: [Key::new(), Key::new()],
            rotated_at: Instant::now(),
        }
    }

    fn rotate_keys(&mut self, now: Instant) {
        let age = now.duration_since(self.rotated_at);
        if age >= 2 * KEY_LIFETIME {
            self.keys = [Key::new(), Key::new()];
            self.rotated_at = now;
        } else if age >= KEY_LIFETIME {
            self.keys[1] = std::mem::replace(&mut self.keys[0], Key::new());
            self.rotated_at += KEY_LIFETIME;
        }
    }

    fn issue(&mut self, id: InitialId, caller: SocketAddr, now: Instant) -> Token {
        self.rotate_keys(now);
        let mut body = [0; BODY_BYTES];
        body[0] = id.len() as u8;
        body[1..=id.len()].copy_from_slice(id.as_bytes());
        let mut token = [0; BODY_BYTES + MAC_BYTES];
        token[..BODY_BYTES].copy_from_slice(&body);
        token[BODY_BYTES..].copy_from_slice(&self.keys[0].mac(&body, caller));
        token
    }

    /// The connection id that the token was issued for, unless it is forged, old or used.
    fn redeem(&mut self, token: &[u8], caller: SocketAddr, now: Instant) -> Option<InitialId> {
        self.rotate_keys(now);
        let (body, mac) = token.split_first_chunk::<BODY_BYTES>()?;
        let mac: [u8; MAC_BYTES] = mac.try_into().ok()?;
        for key in &mut self.keys {
            let is_authentic = verify_slices_are_equal(&key.mac(body, caller), &mac).is_ok();
            if is_authentic && key.used.len() < MOST_USES && key.used.insert(mac) {
                return InitialId::try_from_bytes(body.get(1..=usize::from(body[0]))?);
            }
        }
        None
    }
}

impl Provider for Tokens {
    type Format = Tokens;
    type Error = Infallible;

    fn start(self) -> Result<Tokens, Infallible> {
        Ok(self)
    }
}

impl Format for Tokens {
    const TOKEN_LEN: usize = size_of::<Token>();

    /// None is given for later connections.
    fn generate_new_token(&mut self, _: &mut Context, _: &LocalId, _: &mut [u8]) -> Option<()> {
        None
    }

    fn generate_retry_token(
        &mut self,
        context: &mut Context,
        id: &InitialId,
        output: &mut [u8],
    ) -> Option<()> {
        let caller = SocketAddr::from(&context.remote_address);
        output.copy_from_slice(&self.issue(*id, caller, Instant::now()));
        Some(())
    }

    fn validate_token(&mut self, context: &mut Context, token: &[u8]) -> Option<InitialId> {
        let caller = SocketAddr::from(&context.remote_address);
        self.redeem(token, caller, Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id() -> InitialId {
        InitialId::try_from_bytes(&[7; 20]).unwrap()
    }

    fn caller(port: u16) -> SocketAddr {
        SocketAddr::from(([192, 0, 2, 1], port))
    }

    #[test]
    fn a_token_is_good_once_unchanged_and_from_its_own_address() {
        let (mut tokens, now) = (Tokens::new(), Instant::now());
        let token = tokens.issue(id(), caller(1), now);
        for index in 0..token.len() {
            let mut changed = token;
            changed[index] ^= 0x80;
            assert_eq!(tokens.redeem(&changed, caller(1), now), None);
            assert_eq!(tokens.redeem(&token[..index], caller(1), now), None);
        }
        assert_eq!(tokens.redeem(&token, caller(2), now), None);
        assert_eq!(tokens.redeem(&token, caller(1), now), Some(id()));
        assert_eq!(tokens.redeem(&token, caller(1), now), None);
        assert_eq!(tokens.redeem(&token, caller(1), now + KEY_LIFETIME), None);
    }

    #[test]
    fn a_token_lasts_for_one_lifetime_of_a_key_and_not_for_two() {
        for issued_after in 0..60 {
            for (lifetimes, outcome) in [(1, Some(id())), (2, None)] {
                let mut tokens = Tokens::new();
                let issued_at = tokens.rotated_at + Duration::from_secs(issued_after);
                let token = tokens.issue(id(), caller(1), issued_at);
                let now = issued_at + lifetimes * KEY_LIFETIME;
                assert_eq!(tokens.redeem(&token, caller(1), now), outcome);
            }
        }
    }
}
