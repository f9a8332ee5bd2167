//! The options of `siding serve`. A flag beats a `SIDING_*` variable, which beats a key of the TOML file.
//!
//! The file's keys simply become the flags' defaults, so every option is declared and checked in one place.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail};
use clap::{Args, Command, ValueEnum};
use tracing_subscriber::filter::Targets;

const AFTER_HELP: &str = "\
The first login's password comes from SIDING_PASSWORD. Without it, one is generated at the first start and shown once.

An empty folder with no --peer and no --join founds a new fleet:
  siding serve --data depot --name depot --sync-listen 0.0.0.0:7432 --http-listen 127.0.0.1:8432

Every other node joins with an invite. On a depot, SELECT siding.create_invite() makes one for a node that holds everything,
and SELECT siding.create_invite(ARRAY['3']) one for a node that holds only scope 3:
  siding serve --data tablet --name tablet-17 --peer depot.example:7432 --join INVITE";

#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Options {
    #[command(flatten)]
    pub node: siding_node::Settings,
    /// A TOML file whose keys are these options' names.
    #[arg(long, env = "SIDING_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Run as a service, which logs to the Application log. Only for the command line that is given to `sc create`.
    #[cfg(windows)]
    #[arg(long)]
    pub service: bool,

    /// What to log: a level, or levels by module, such as info,siding_net=debug.
    #[arg(
        long,
        env = "SIDING_LOG",
        value_name = "FILTER",
        default_value = "info",
        help_heading = "Logging"
    )]
    #[arg(value_parser = siding_node::parse_log_filter)]
    pub log: Targets,
    /// How to write the log to standard error.
    #[arg(
        long,
        env = "SIDING_LOG_FORMAT",
        value_name = "FORMAT",
        default_value = "text",
        help_heading = "Logging"
    )]
    pub log_format: LogFormat,
}

/// For the commands that talk to a running node.
#[derive(clap::Args)]
pub struct Folder {
    /// The folder of the running node.
    #[arg(
        long,
        env = "SIDING_DATA",
        value_name = "DIR",
        default_value = "/var/lib/siding"
    )]
    pub data: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// The `SIDING_*` variables that are no option's. They are not refused, because Kubernetes sets some
/// for any service called "siding".
pub fn unknown_variables() -> Vec<String> {
    let serve = Options::augment_args(Command::new("serve"));
    let mut unknown = Vec::new();
    for (name, _) in std::env::vars_os() {
        let is_option = serve
            .get_arguments()
            .any(|option| option.get_env() == Some(&name));
        let name = name.to_string_lossy();
        if name.starts_with("SIDING_") && name != "SIDING_PASSWORD" && !is_option {
            unknown.push(name.into_owned());
        }
    }
    unknown
}

/// Gives `serve` the defaults of the file that the command line or the environment names, if any.
pub fn with_file_defaults(command: Command) -> Result<Command> {
    let lenient = command
        .clone()
        .ignore_errors(true)
        .try_get_matches()
        .unwrap_or_default();
    let serve = lenient.subcommand().filter(|(name, _)| *name == "serve");
    let Some(path) = serve.and_then(|(_, serve)| serve.get_one::<PathBuf>("config")) else {
        return Ok(command);
    };
    let apply = || -> Result<Command> {
        let file: toml::Table = parse_file(&std::fs::read_to_string(path)?)?;
        file.iter().try_fold(command, |command, (key, value)| {
            set_default(command, key, value)
        })
    };
    apply().with_context(|| format!("could not use {}", path.display()))
}

/// The parser's own error would quote the faulty line, which may hold an invite or a password.
fn parse_file(text: &str) -> Result<toml::Table> {
    text.parse().map_err(|error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let before = text.bytes().take(offset);
        let line = 1 + before.filter(|byte| *byte == b'\n').count();
        anyhow!("TOML parse error at line {line}: {}", error.message())
    })
}

fn set_default(command: Command, key: &str, value: &toml::Value) -> Result<Command> {
    let option = key.replace('-', "_");
    let serve = command
        .find_subcommand("serve")
        .expect("there is such a command");
    let Some(known) = serve
        .get_arguments()
        .find(|known| *known.get_id() == option && option != "config")
    else {
        bail!("\"{key}\" is not an option; `siding serve --help` lists them")
    };
    let text = |value: &toml::Value| {
        value
            .as_str()
            .map_or_else(|| value.to_string(), str::to_owned)
    };
    let values: Vec<_> = match value.as_array() {
        Some(values) if option == "peer" => values.iter().map(text).collect(),
        _ if value.is_array() || value.is_table() => bail!("\"{key}\" takes a single value"),
        _ => vec![text(value)],
    };
    // A debug build of clap panics at a default that is not valid, and a release build blames the command line.
    let trial = Command::new("siding")
        .arg(clap::Arg::new(option.clone()).value_parser(known.get_value_parser().clone()));
    if values.iter().any(|value| {
        trial
            .clone()
            .try_get_matches_from(["siding", "--", value])
            .is_err()
    }) {
        bail!("{value} is not a valid value for \"{key}\"; see `siding serve --help`");
    }
    let set = |option: clap::Arg| {
        option
            .required(false)
            .default_values(values)
            .hide_default_value(true)
    };
    Ok(command.mut_subcommand("serve", |serve| serve.mut_arg(&option, set)))
}
