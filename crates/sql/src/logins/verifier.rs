//! A password is kept only as a SCRAM verifier, from which it cannot be recovered except by guessing.

use std::num::NonZeroU32;

use aws_lc_rs::{constant_time, digest, hmac, pbkdf2};
use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde::{Deserialize, Serialize};

/// PostgreSQL's choice. Clients do this work at every connection.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).expect("it is not zero");

/// What SCRAM-SHA-256 needs to check a password, without the password (RFC 5802).
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Verifier {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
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

    /// As `pg_authid` has it, and [`Self::new`] takes it.
    pub(crate) fn text(&self) -> String {
        let [salt, stored_key, server_key] = [&self.salt[..], &self.stored_key, &self.server_key]
            .map(|it| BASE64_STANDARD.encode(it));
        format!(
            "SCRAM-SHA-256${}:{salt}${stored_key}:{server_key}",
            self.iterations
        )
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
