//! A node's options, which the program and the library share.

use std::path::PathBuf;

use clap::builder::{BoolishValueParser, NonEmptyStringValueParser};
use clap::{ArgAction, ValueEnum, value_parser};
use siding_platform::machine::host_name;
use tracing_subscriber::filter::{LevelFilter, Targets};

/// It has no `Debug`, so that the invite and the proxy's password stay out of logs.
#[derive(clap::Args)]
pub struct Settings {
    /// The folder for everything that the node owns.
    #[arg(long, env = "SIDING_DATA", value_name = "DIR")]
    pub data: PathBuf,
    /// The node's name in the fleet.
    #[arg(long, env = "SIDING_NAME", default_value_t = host_name())]
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    pub name: String,
    /// Where PostgreSQL clients reach the node (TCP).
    #[arg(
        long,
        env = "SIDING_LISTEN",
        value_name = "HOST:PORT",
        default_value = "127.0.0.1:5432"
    )]
    pub listen: String,
    /// Where peers reach the node (UDP and TCP). Without it the node only dials out.
    #[arg(long, env = "SIDING_SYNC_LISTEN", value_name = "HOST:PORT")]
    pub sync_listen: Option<String>,
    /// Tell the fleet that this depot can be reached here. It takes the forms of --peer, and needs --sync-listen.
    ///
    /// Other depots then call it, and so does a tablet when none of its own peers has answered for 10 s.
    #[arg(long, env = "SIDING_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Enrol an empty folder in the invite's fleet, through a --peer.
    #[arg(
        long,
        env = "SIDING_JOIN",
        value_name = "INVITE",
        hide_env_values = true
    )]
    pub join: Option<String>,
    /// Whether an empty folder with no --join and no --peer founds a new fleet, rather than being refused.
    #[arg(
        long,
        env = "SIDING_FOUND",
        value_name = "BOOL",
        default_value_t = true
    )]
    #[arg(action = ArgAction::Set, value_parser = BoolishValueParser::new())]
    pub found: bool,
    /// Let a new or restored node answer although no holder of some of its scopes is in reach.
    #[arg(long, env = "SIDING_SKIP_ABSENT_PEERS", value_parser = BoolishValueParser::new())]
    pub skip_absent_peers: bool,
    /// A peer to stay in sync with. Repeat it, or separate several with commas.
    ///
    /// HOST:PORT uses UDP, and TCP while UDP does not work. ws://HOST:PORT/PATH and wss://HOST:PORT/PATH use TCP only.
    #[arg(
        long,
        env = "SIDING_PEER",
        value_name = "HOST:PORT",
        value_delimiter = ','
    )]
    pub peer: Vec<String>,
    /// An HTTP proxy for reaching peers by TCP: http://[USER:PASSWORD@]HOST:PORT.
    #[arg(long, env = "SIDING_PROXY", value_name = "URL", hide_env_values = true)]
    pub proxy: Option<String>,
    /// Find members of the fleet on the local network, and sync with them. Needs --sync-listen.
    #[arg(long, env = "SIDING_DISCOVER", value_parser = BoolishValueParser::new())]
    pub discover: bool,
    /// Commit a write only if every --peer has it on disk.
    #[arg(long, env = "SIDING_STRICT", value_parser = BoolishValueParser::new())]
    pub strict: bool,
    /// Strict mode in which this many of the peers are enough.
    #[arg(long, env = "SIDING_STRICT_QUORUM", value_name = "N")]
    pub strict_quorum: Option<usize>,
    /// A strict COMMIT answers within this time.
    #[arg(
        long,
        env = "SIDING_STRICT_TIMEOUT_MS",
        value_name = "N",
        default_value_t = 5000
    )]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub strict_timeout_ms: u32,
    /// The first login, which is an administrator.
    #[arg(
        long,
        env = "SIDING_USER",
        value_name = "NAME",
        default_value = "siding"
    )]
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    pub user: String,
    /// The database's name.
    #[arg(
        long,
        env = "SIDING_DATABASE",
        value_name = "NAME",
        default_value = "siding"
    )]
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    pub database: String,
    /// The memory for caches and write buffers.
    #[arg(long, env = "SIDING_CACHE_MB", value_name = "N", default_value_t = 512)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub cache_mb: u32,
    /// How much to keep of the attachments that are safe elsewhere, the last used first. By default a depot
    /// fetches and keeps all those of its scopes, and a tablet keeps 2,048.
    #[arg(long, env = "SIDING_ATTACHMENTS_MB", value_name = "N")]
    pub attachments_mb: Option<u32>,
    /// For how many days siding.history keeps all that a depot applies, or what a tablet's clients overwrite or delete. With 0 it keeps nothing.
    #[arg(
        long,
        env = "SIDING_HISTORY_DAYS",
        value_name = "N",
        default_value_t = 30
    )]
    pub history_days: u32,
    /// The most that siding.history keeps, with its large values. By default, a twentieth of the disk.
    #[arg(long, env = "SIDING_HISTORY_MB", value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub history_mb: Option<u32>,
    /// The memory that the node can count on, which limits statements and transactions. By default, all that the system allows.
    #[arg(long, env = "SIDING_MEMORY_MB", value_name = "N", value_parser = value_parser!(u32).range(64..))]
    pub memory_mb: Option<u32>,
    /// The time between two steps towards collecting deleted rows, which takes about six. Deleted large values are
    /// looked for half as often.
    #[arg(
        long,
        env = "SIDING_COLLECT_EVERY_MS",
        value_name = "N",
        default_value_t = 5000
    )]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub collect_every_ms: u32,
    /// Where to serve the status page, /metrics and /healthz.
    #[arg(long, env = "SIDING_HTTP_LISTEN", value_name = "HOST:PORT")]
    pub http_listen: Option<String>,

    /// Whether SQL clients may, or must, use TLS.
    #[arg(
        long,
        env = "SIDING_TLS",
        value_name = "MODE",
        default_value = "offered",
        help_heading = "Security"
    )]
    pub tls: TlsMode,
    /// A certificate chain in PEM. Without it, a self-signed one is kept as server.crt in the data folder.
    #[arg(
        long,
        env = "SIDING_TLS_CERTIFICATE",
        value_name = "FILE",
        help_heading = "Security"
    )]
    pub tls_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM.
    #[arg(
        long,
        env = "SIDING_TLS_KEY",
        value_name = "FILE",
        help_heading = "Security"
    )]
    pub tls_key: Option<PathBuf>,
    /// The most SQL sessions at once.
    #[arg(
        long,
        env = "SIDING_MAX_CONNECTIONS",
        value_name = "N",
        default_value_t = 500
    )]
    #[arg(value_parser = value_parser!(u16).range(1..), help_heading = "Security")]
    pub max_connections: u16,
    /// The largest message that a SQL client may send.
    #[arg(
        long,
        env = "SIDING_MAX_MESSAGE_MB",
        value_name = "N",
        default_value_t = 256
    )]
    #[arg(value_parser = value_parser!(u16).range(1..=1024), help_heading = "Security")]
    pub max_message_mb: u16,
    /// The time that a SQL client has to log in.
    #[arg(
        long,
        env = "SIDING_LOGIN_TIMEOUT_MS",
        value_name = "N",
        default_value_t = 15_000,
        help_heading = "Security"
    )]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub login_timeout_ms: u32,
    /// The disk space that one peer's unfinished transfers may take beyond its quota.
    #[arg(
        long,
        env = "SIDING_STAGING_MB",
        value_name = "N",
        default_value_t = 16_384,
        help_heading = "Security"
    )]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub staging_mb: u32,
    /// What a peer that is not a depot may send in a day, for each scope that it holds.
    #[arg(
        long,
        env = "SIDING_PEER_QUOTA_MB",
        value_name = "N",
        default_value_t = 4096,
        help_heading = "Security"
    )]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub peer_quota_mb: u32,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum TlsMode {
    Off,
    Offered,
    Required,
}

/// Reads `--log`. The library's own parser takes any word for a module's name and leaves all other
/// modules silent, so a misspelt level would turn the log off.
pub fn parse_log_filter(text: &str) -> Result<Targets, String> {
    let level = |word: &str| match word.trim().parse::<LevelFilter>() {
        Ok(level) if word.contains(char::is_alphabetic) => Ok(level),
        _ => Err(format!(
            "\"{word}\" is not one of the levels off, error, warn, info, debug and trace"
        )),
    };
    let mut filter = Targets::new().with_default(LevelFilter::INFO);
    for part in text.split(',').filter(|part| !part.trim().is_empty()) {
        filter = match part.split_once('=') {
            Some((module, word)) => filter.with_target(module.trim(), level(word)?),
            None => filter.with_default(level(part)?),
        };
    }
    Ok(filter)
}
