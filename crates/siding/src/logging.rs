//! The log: one line for each event, on standard error, with its facts as named fields.

use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::settings::{LogFormat, Settings};

/// Reads `--log`. The library's own parser takes any word for a module's name and leaves all other
/// modules silent, so a misspelt level would turn the log off.
pub fn parse_filter(text: &str) -> Result<Targets, String> {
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

pub fn start(settings: &Settings) {
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
        .log_internal_errors(false);
    let lines = match settings.log_format {
        LogFormat::Text => lines.boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(lines)
        .with(settings.log.clone())
        .init();
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        tracing::error!(thread = thread.name(), %backtrace, "this is a bug in Siding: {panic}");
    }));
}
