//! The certificate that the node shows to SQL clients.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::digest;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// How the node offers TLS.
#[derive(Clone)]
pub struct Tls {
    pub(crate) config: Arc<ServerConfig>,
    /// What SCRAM binds a login to, if the certificate's kind of signature defines it.
    pub(crate) certificate_hash: Option<Vec<u8>>,
    pub(crate) required: bool,
}

impl Tls {
    /// Uses a certificate chain and its key, both in PEM.
    pub fn load(certificate: &Path, key: &Path) -> io::Result<Self> {
        let unreadable = |path: &Path, cause| {
            io::Error::other(format!("could not read {}: {cause}", path.display()))
        };
        let chain = CertificateDer::pem_file_iter(certificate)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let chain = chain.map_err(|cause| unreadable(certificate, cause))?;
        let key = PrivateKeyDer::from_pem_file(key).map_err(|cause| unreadable(key, cause))?;
        let certificate_hash = chain
            .first()
            .and_then(|certificate| binding_hash(certificate));
        let mut config = ServerConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(io::Error::other)?;
        // PostgreSQL's clients do not resume sessions.
        config.send_tls13_tickets = 0;
        Ok(Self {
            config: Arc::new(config),
            certificate_hash,
            required: false,
        })
    }

    /// Uses `server.crt` and `server.key` in `folder`. If they cannot be used, it makes a self-signed pair for these host names.
    pub fn generated(folder: &Path, host_names: Vec<String>) -> io::Result<Self> {
        let (certificate, key) = (folder.join("server.crt"), folder.join("server.key"));
        // A start that was cut short, or damage, leaves a pair that is of no use to anyone.
        if Self::load(&certificate, &key).is_err() {
            let generated =
                rcgen::generate_simple_self_signed(host_names).map_err(io::Error::other)?;
            write_private(&key, &generated.signing_key.serialize_pem())?;
            write_private(&certificate, &generated.cert.pem())?;
        }
        Self::load(&certificate, &key)
    }

    /// Whether to refuse clients that do not ask for TLS.
    pub fn required(self, required: bool) -> Self {
        Self { required, ..self }
    }

    pub fn is_required(&self) -> bool {
        self.required
    }

    /// For another port that shows the same certificate.
    pub fn config(&self) -> Arc<ServerConfig> {
        self.config.clone()
    }
}

fn write_private(path: &Path, text: &str) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}

/// RFC 5929's `tls-server-end-point`: the certificate's hash, by the function that its own signature uses.
///
/// ```text
/// SEQUENCE { SEQUENCE { what is signed }, SEQUENCE { OBJECT IDENTIFIER of the signature, ... }, signature }
/// ```
fn binding_hash(certificate: &[u8]) -> Option<Vec<u8>> {
    const RSA: &[u8] = &[0x2a, 0x86, 0x48, 0x86, 0xf7, 0x0d, 0x01, 0x01];
    const ECDSA: &[u8] = &[0x2a, 0x86, 0x48, 0xce, 0x3d, 0x04, 0x03];
    let (parts, _) = split_element(certificate)?;
    let (_, after_signed) = split_element(parts)?;
    let (algorithm, _) = split_element(after_signed)?;
    let function = match split_element(algorithm)?.0.split_last()? {
        (11, RSA) | (2, ECDSA) => &digest::SHA256,
        (12, RSA) | (3, ECDSA) => &digest::SHA384,
        (13, RSA) | (4, ECDSA) => &digest::SHA512,
        _ => return None,
    };
    Some(digest::digest(function, certificate).as_ref().to_vec())
}

/// The contents of the first DER element, and what follows it.
fn split_element(der: &[u8]) -> Option<(&[u8], &[u8])> {
    match *der {
        [_, length @ ..=0x7f, ref rest @ ..] | [_, 0x81, length, ref rest @ ..] => {
            rest.split_at_checked(length.into())
        }
        [_, 0x82, high, low, ref rest @ ..] => {
            rest.split_at_checked(u16::from_be_bytes([high, low]).into())
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_generated_certificate_is_private_and_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let hash = || {
            Tls::generated(folder.path(), vec!["localhost".into()])
                .unwrap()
                .certificate_hash
                .unwrap()
        };
        assert_eq!(hash(), hash());
        assert_eq!(
            fs::metadata(folder.path().join("server.key"))
                .unwrap()
                .permissions()
                .mode()
                & 0o777,
            0o600
        );
    }
}
