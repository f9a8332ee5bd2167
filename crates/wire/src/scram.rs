//! The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), by which a client proves a password without sending it.
//!
//! ```text
//! client: n,,n=,r=<its nonce>                     the part up to the second comma is the header
//! server: r=<both nonces>,s=<salt>,i=<iterations>
//! client: c=<header and channel binding>,r=<both nonces>,p=<proof>
//! server: v=<its own proof>
//! ```
//!
//! With SCRAM-SHA-256-PLUS the proof also covers a hash of the certificate that the client saw. So even a client that
//! cannot verify a generated certificate finds out a man in the middle.

use std::sync::LazyLock;

use aws_lc_rs::{constant_time, digest, hmac};
use base64::prelude::{BASE64_STANDARD, Engine as _};
use siding_sql::Verifier;
use siding_values::{Error, Result, bail, error};

const PLAIN: &str = "SCRAM-SHA-256";
const PLUS: &str = "SCRAM-SHA-256-PLUS";

/// The body of the message that lists the mechanisms on offer.
pub(crate) fn mechanisms(certificate_hash: Option<&[u8]>) -> String {
    if certificate_hash.is_some() {
        format!("{PLUS}\0{PLAIN}\0\0")
    } else {
        format!("{PLAIN}\0\0")
    }
}

/// A verifier that no password fits, so that an unknown login is refused just as a wrong password is.
pub(crate) fn decoy(login: &str) -> Verifier {
    static SECRET: LazyLock<[u8; 32]> = LazyLock::new(rand::random);
    let salt = sign(&*SECRET, login).as_ref()[..16].to_vec();
    Verifier {
        iterations: 4096,
        salt,
        stored_key: rand::random(),
        server_key: rand::random(),
    }
}

/// An exchange that waits for the client's proof.
pub(crate) struct Challenge {
    verifier: Verifier,
    /// What the client must repeat: `c=...,r=...`.
    expected: String,
    client_first: String,
    server_first: String,
}

impl Challenge {
    /// Takes the client's first message.
    pub(crate) fn new(
        verifier: Verifier,
        certificate_hash: Option<&[u8]>,
        mechanism: &str,
        message: &[u8],
        server_nonce: &[u8],
    ) -> Result<Self> {
        let message = str::from_utf8(message).map_err(|_| malformed())?;
        let (flag, client_first) = message.split_once(",,").ok_or_else(malformed)?;
        let binding = match (mechanism, flag, certificate_hash) {
            (PLUS, "p=tls-server-end-point", Some(hash)) => hash,
            (PLAIN, "n", _) | (PLAIN, "y", None) => &[],
            // "y" says that the client saw no PLUS on offer. Since there was one, someone removed it.
            (PLAIN, "y", Some(_)) => {
                bail!(
                    INVALID_AUTHORIZATION_SPECIFICATION,
                    "SCRAM channel binding negotiation error"
                )
            }
            (PLAIN | PLUS, ..) => return Err(malformed()),
            _ => bail!(
                PROTOCOL_VIOLATION,
                "client selected an invalid SASL authentication mechanism"
            ),
        };
        let nonce = client_first
            .strip_prefix("n=")
            .and_then(|rest| rest.split(',').nth(1)?.strip_prefix("r="));
        let nonces = format!(
            "{}{}",
            nonce.ok_or_else(malformed)?,
            BASE64_STANDARD.encode(server_nonce)
        );
        let header_and_binding = BASE64_STANDARD.encode([flag.as_bytes(), b",,", binding].concat());
        Ok(Self {
            expected: format!("c={header_and_binding},r={nonces}"),
            client_first: client_first.into(),
            server_first: format!(
                "r={nonces},s={},i={}",
                BASE64_STANDARD.encode(&verifier.salt),
                verifier.iterations
            ),
            verifier,
        })
    }

    /// The server's first message.
    pub(crate) fn message(&self) -> &str {
        &self.server_first
    }

    /// Takes the client's last message, and returns the server's if the password was right.
    pub(crate) fn verify(self, message: &[u8]) -> Result<Option<String>> {
        let message = str::from_utf8(message).map_err(|_| malformed())?;
        let (repeated, proof) = message.rsplit_once(",p=").ok_or_else(malformed)?;
        let proof = BASE64_STANDARD
            .decode(proof)
            .ok()
            .filter(|proof| proof.len() == 32)
            .ok_or_else(malformed)?;
        if repeated != self.expected {
            bail!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "SCRAM nonce or channel binding check failed"
            );
        }
        let transcript = format!("{},{},{repeated}", self.client_first, self.server_first);
        let mask = sign(&self.verifier.stored_key, &transcript);
        let client_key: Vec<u8> = proof
            .iter()
            .zip(mask.as_ref())
            .map(|(proof, mask)| proof ^ mask)
            .collect();
        let stored_key = digest::digest(&digest::SHA256, &client_key);
        let right =
            constant_time::verify_slices_are_equal(stored_key.as_ref(), &self.verifier.stored_key)
                .is_ok();
        Ok(right.then(|| {
            format!(
                "v={}",
                BASE64_STANDARD.encode(sign(&self.verifier.server_key, &transcript))
            )
        }))
    }
}

fn sign(key: &[u8], text: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes())
}

fn malformed() -> Error {
    error!(PROTOCOL_VIOLATION, "malformed SCRAM message")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn challenge(hash: Option<&[u8]>, mechanism: &str, message: &str) -> Result<Challenge> {
        Challenge::new(decoy("ann"), hash, mechanism, message.as_bytes(), b"abc")
    }

    #[test]
    fn a_man_in_the_middle_can_neither_strip_nor_fake_the_binding() {
        assert!(challenge(None, PLAIN, "y,,n=,r=x").is_ok());
        assert!(challenge(Some(b"ours"), PLAIN, "y,,n=,r=x").is_err());

        let answer = |seen: &str| {
            let binding = BASE64_STANDARD.encode(format!("p=tls-server-end-point,,{seen}"));
            let message = format!("c={binding},r=xYWJj,p={}", BASE64_STANDARD.encode([0; 32]));
            challenge(Some(b"ours"), PLUS, "p=tls-server-end-point,,n=,r=x")
                .unwrap()
                .verify(message.as_bytes())
        };
        assert_eq!(answer("ours"), Ok(None));
        assert!(answer("theirs").is_err());
    }

    proptest! {
        #[test]
        fn no_message_logs_in_or_panics(message in "[nypcr=,xé]{0,24}") {
            let _ = challenge(None, PLAIN, &message);
            let verdict = challenge(None, PLAIN, "n,,n=,r=x").unwrap().verify(message.as_bytes());
            prop_assert!(!matches!(verdict, Ok(Some(_))));
        }
    }
}
