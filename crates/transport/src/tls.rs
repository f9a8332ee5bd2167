//! TLS 1.3 in which each side proves that it holds a node key (RFC 7250, raw public keys).
//!
//! There are no certificates and no names here. Any key may finish a handshake, if its holder
//! knows the fleet's secret. All that the handshake settles is *which* key is at the other end.
//! Whether that key belongs to the fleet is decided afterwards, from its hello.

mod key_exchange;

use std::io;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};

use key_exchange::FleetGroup;

/// The protocol's version is not part of this name but of the hello, so that a mismatch can be explained.
const APPLICATION_PROTOCOL: &[u8] = b"siding";

/// The DER that precedes the 32 bytes of an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410).
const KEY_PREFIX: [u8; 12] = [
    0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00,
];

/// The Ed25519 key in what a peer presented in place of a certificate.
pub fn public_key(presented: &[u8]) -> Option<[u8; 32]> {
    presented.strip_prefix(&KEY_PREFIX)?.try_into().ok()
}

/// What a node shows in handshakes, and to whom.
#[derive(Clone)]
pub struct Identity {
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

impl Identity {
    /// The key in `pkcs8`, which is shown only to those who know `fleet_secret`.
    pub fn new(pkcs8: &[u8], fleet_secret: &[u8]) -> io::Result<Identity> {
        // With one share of X25519's size, each flight of the handshake is one packet, so a lossy
        // link has fewer chances to delay it.
        let provider = Arc::new(CryptoProvider {
            kx_groups: vec![FleetGroup::new(fleet_secret).for_ever()],
            ..aws_lc_rs::default_provider()
        });
        Ok(Identity {
            client: client(pkcs8, &provider).map_err(io::Error::other)?.into(),
            server: server(pkcs8, &provider).map_err(io::Error::other)?.into(),
        })
    }
}

/// The node that answered a call does not know our fleet's secret. Neither side has seen the other's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node there belongs to another fleet")]
pub struct OtherFleet;

impl OtherFleet {
    /// Whether this is why a call failed.
    pub fn caused(error: &io::Error) -> bool {
        error
            .get_ref()
            .is_some_and(|cause| cause.is::<OtherFleet>())
    }
}

/// The error of a call whose handshake has failed.
pub(crate) fn explain(error: s2n_quic::connection::Error) -> io::Error {
    // rustls raises this alert when a key exchange fails (RFC 9001, 4.8).
    let illegal_parameter = 0x100 + u64::from(u8::from(rustls::AlertDescription::IllegalParameter));
    match error {
        s2n_quic::connection::Error::Transport {
            code, initiator, ..
        } if initiator.is_local() && code.as_u64() == illegal_parameter => {
            io::Error::other(OtherFleet)
        }
        error => error.into(),
    }
}

fn client(pkcs8: &[u8], provider: &Arc<CryptoProvider>) -> Result<ClientConfig, Error> {
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyNodeKey(
            provider.signature_verification_algorithms,
        )))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own_key(
            pkcs8,
        )?)));
    config.alpn_protocols = vec![APPLICATION_PROTOCOL.to_vec()];
    config.resumption = Resumption::disabled();
    Ok(config)
}

fn server(pkcs8: &[u8], provider: &Arc<CryptoProvider>) -> Result<ServerConfig, Error> {
    let mut config = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(AnyNodeKey(
            provider.signature_verification_algorithms,
        )))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own_key(
            pkcs8,
        )?)));
    config.alpn_protocols = vec![APPLICATION_PROTOCOL.to_vec()];
    config.send_tls13_tickets = 0;
    Ok(config)
}

fn own_key(pkcs8: &[u8]) -> Result<Arc<CertifiedKey>, Error> {
    let key = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(pkcs8))?;
    let public = key
        .public_key()
        .ok_or(CertificateError::BadEncoding)?
        .to_vec();
    Ok(Arc::new(CertifiedKey::new(vec![public.into()], key)))
}

/// Accepts whoever can sign the handshake with the Ed25519 key that it presents.
#[derive(Debug)]
struct AnyNodeKey(WebPkiSupportedAlgorithms);

impl AnyNodeKey {
    fn check_key(presented: &CertificateDer) -> Result<(), Error> {
        public_key(presented)
            .map(drop)
            .ok_or(CertificateError::BadEncoding.into())
    }

    fn check_signature(
        &self,
        message: &[u8],
        presented: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = SubjectPublicKeyInfoDer::from(presented.as_ref());
        rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.0)
    }
}

/// The two verifier traits of rustls ask the same four questions.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.check_signature(message, presented, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyNodeKey {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Self::check_key(presented).map(|()| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for AnyNodeKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Self::check_key(presented).map(|()| ClientCertVerified::assertion())
    }

    signature_checks!();
}
