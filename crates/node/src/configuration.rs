//! What each part of a node makes of the settings.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use siding_net::Strict;
use siding_platform::machine::{host_name, open_file_limit};
use siding_wire::{Limits, Tls};

use crate::settings::{Settings, TlsMode};

pub fn store_options(settings: &Settings) -> siding_store::Options {
    siding_store::Options {
        cache_bytes: megabytes(settings.cache_mb),
        history_days: settings.history_days,
        history_bytes: settings.history_mb.map(|it| megabytes(it) as u64),
        ..Default::default()
    }
}

pub fn megabytes(count: impl Into<u64>) -> usize {
    (count.into() << 20) as usize
}

pub fn network_config(settings: &Settings) -> Result<siding_net::Config> {
    let resolve = |address: &String| -> Result<SocketAddr> {
        let first = address
            .to_socket_addrs()
            .ok()
            .and_then(|mut addresses| addresses.next());
        first.with_context(|| {
            format!("--sync-listen needs a HOST:PORT of this machine, and \"{address}\" is not one")
        })
    };
    let timeout = Duration::from_millis(settings.strict_timeout_ms.into());
    let is_strict = settings.strict || settings.strict_quorum.is_some();
    let proxy = settings.proxy.as_deref().filter(|url| !url.is_empty());
    Ok(siding_net::Config {
        proxy: proxy
            .map(str::parse)
            .transpose()
            .map_err(anyhow::Error::msg)?,
        // The other half is for the store and for SQL clients.
        most_tcp_callers: open_file_limit().unwrap_or(1 << 20) as usize / 2,
        listen: settings.sync_listen.as_ref().map(resolve).transpose()?,
        // A service manager's unset variable often arrives as an empty one.
        join: settings.join.clone().filter(|invite| !invite.is_empty()),
        advertise: settings.advertise.clone().filter(|it| !it.is_empty()),
        discover: settings.discover,
        may_found: settings.found,
        skips_absent_peers: settings.skip_absent_peers,
        peers: settings
            .peer
            .iter()
            .filter(|peer| !peer.is_empty())
            .cloned()
            .collect(),
        strict: is_strict.then_some(Strict {
            quorum: settings.strict_quorum,
            timeout,
        }),
        daily_bytes_per_scope: megabytes(settings.peer_quota_mb) as u64,
        attachment_bytes: settings.attachments_mb.map(|it| megabytes(it) as u64),
        staging_bytes_per_peer: megabytes(settings.staging_mb) as u64,
        cache_bytes: megabytes(settings.cache_mb) / 8,
        collection_interval: Duration::from_millis(settings.collect_every_ms.into()),
        ..siding_net::Config::new(&settings.name, settings.data.join("staging"))
    })
}

pub fn limits(settings: &Settings) -> Limits {
    Limits {
        connections: settings.max_connections.into(),
        message_size: megabytes(settings.max_message_mb),
        handshake_time: Duration::from_millis(settings.login_timeout_ms.into()),
    }
}

pub fn check_tls_options(settings: &Settings) -> Result<()> {
    let has_certificate = settings.tls_certificate.is_some();
    ensure!(
        has_certificate == settings.tls_key.is_some(),
        "--tls-certificate and --tls-key go together"
    );
    ensure!(
        !has_certificate || settings.tls != TlsMode::Off,
        "--tls-certificate has no effect with --tls off; leave one of them out"
    );
    Ok(())
}

pub fn tls(settings: &Settings) -> Result<Option<Tls>> {
    let tls = match (&settings.tls_certificate, &settings.tls_key) {
        _ if settings.tls == TlsMode::Off => return Ok(None),
        (Some(certificate), Some(key)) => Tls::load(certificate, key),
        _ => Tls::generated(
            &settings.data,
            vec![host_name(), "localhost".into(), "127.0.0.1".into()],
        ),
    };
    Ok(Some(
        tls.context("could not set up TLS")?
            .required(settings.tls == TlsMode::Required),
    ))
}
