//! TLS to a reverse proxy or a proxy, checked against the system's certificates and `SSL_CERT_FILE`.
//!
//! This layer is there to get through networks that pass nothing but HTTPS. Nothing else relies on
//! it: the peers prove their own keys inside.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};
use tokio_rustls::TlsConnector;

use super::address::HostPort;
use super::dialler::DialError;
use super::socket::{Stream, buffered};

/// Starts TLS on connections. It reads the trusted certificates when it first needs them, and again
/// after one was not trusted, so that installing one takes no restart.
#[derive(Default)]
pub(super) struct Certificates(Mutex<Option<TlsConnector>>);

impl Certificates {
    /// `whom` names `server` for errors.
    pub async fn secure(
        &self,
        stream: Stream,
        server: &HostPort,
        whom: &str,
    ) -> Result<Stream, DialError> {
        let name = ServerName::try_from(server.host().to_owned()).map_err(|_| {
            DialError::Obstacle(format!("no certificate can have the name in {whom}"))
        })?;
        let error = match self.connector().await?.connect(name, stream).await {
            Ok(secured) => return Ok(buffered(secured)),
            Err(error) => error,
        };
        let text = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(Error::InvalidCertificate(fault)) => {
                *self.0.lock() = None;
                format!("the certificate at {whom} {}", explain(fault))
            }
            Some(Error::InvalidMessage(_)) => format!(
                "what answers at {whom} does not speak TLS, and shows no certificate; \
                 check the port, or log in to this network's captive portal"
            ),
            Some(other) => format!("TLS failed at {whom}: {other}"),
            None => format!("the connection to {whom} was closed before it showed a certificate"),
        };
        Err(DialError::Obstacle(text))
    }

    async fn connector(&self) -> Result<TlsConnector, DialError> {
        if let Some(connector) = &*self.0.lock() {
            return Ok(connector.clone());
        }
        let loaded = tokio::task::spawn_blocking(load_connector).await;
        let loaded = loaded.unwrap_or_else(|error| Err(io::Error::other(error)));
        let connector = loaded.map_err(|error| {
            DialError::Obstacle(format!(
                "could not load any trusted certificate: {error}; install the system's, or set SSL_CERT_FILE"
            ))
        })?;
        Ok(self.0.lock().insert(connector).clone())
    }
}

/// Completes "the certificate ...". It leaves out rustls's details, which change with the time.
fn explain(fault: &CertificateError) -> &'static str {
    use CertificateError::*;
    match fault {
        Expired | ExpiredContext { .. } => "has expired; renew it, or check this node's clock",
        NotValidYet | NotValidYetContext { .. } => "is not valid yet; check this node's clock",
        NotValidForName | NotValidForNameContext { .. } => {
            "is for another name; check the name, or log in to this network's captive portal"
        }
        _ => {
            "is not trusted; put its issuer in SSL_CERT_FILE, or log in to this network's captive portal"
        }
    }
}

fn load_connector() -> io::Result<TlsConnector> {
    // A post-quantum key share would add two packets to each try, and protect only ciphertext.
    let provider = Arc::new(CryptoProvider {
        kx_groups: vec![
            aws_lc_rs::kx_group::X25519,
            aws_lc_rs::kx_group::SECP256R1,
            aws_lc_rs::kx_group::SECP384R1,
        ],
        ..aws_lc_rs::default_provider()
    });
    let trusted = trusted_certificates();
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(trusted.iter().cloned());
    let chains = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
    let verifier = Verifier {
        chains: chains.build().map_err(io::Error::other)?,
        trusted,
    };
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

fn trusted_certificates() -> Vec<CertificateDer<'static>> {
    let found = rustls_native_certs::load_native_certs();
    for error in &found.errors {
        tracing::debug!(target: crate::LOG, %error, "could not read a trusted certificate");
    }
    #[cfg_attr(windows, expect(unused_mut))]
    let mut trusted = found.certs;
    // The library takes the file in place of the system's certificates, and we want both.
    #[cfg(target_os = "linux")]
    if std::env::var_os("SSL_CERT_FILE").is_some() {
        for directory in openssl_probe::candidate_cert_dirs() {
            trusted.extend(rustls_native_certs::load_certs_from_paths(None, Some(directory)).certs);
        }
    }
    trusted
}

/// The usual checks, but a server may also show a trusted certificate itself, as OpenSSL allows.
/// `openssl req -x509` makes such certificates, and webpki refuses them for being authorities.
#[derive(Debug)]
struct Verifier {
    chains: Arc<WebPkiServerVerifier>,
    trusted: Vec<CertificateDer<'static>>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verdict = self
            .chains
            .verify_server_cert(shown, intermediates, name, ocsp, now);
        let Err(Error::InvalidCertificate(CertificateError::Other(fault))) = &verdict else {
            return verdict;
        };
        // webpki has checked the dates by the time that it finds this fault.
        let is_authority = matches!(
            fault.0.downcast_ref(),
            Some(webpki::Error::CaUsedAsEndEntity)
        );
        if !is_authority || !self.trusted.contains(shown) {
            return verdict;
        }
        verify_server_name(&ParsedCertificate::try_from(shown)?, name)?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chains
            .verify_tls12_signature(message, shown, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chains
            .verify_tls13_signature(message, shown, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chains.supported_verify_schemes()
    }
}
