//! The log: one line for each event, with its facts as named fields.

use tracing_subscriber::prelude::*;

use crate::settings::{LogFormat, Options};

pub fn start(settings: &Options) {
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(siding_platform::process::log)
        .log_internal_errors(false);
    let lines = match settings.log_format {
        LogFormat::Text => lines.boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(lines)
        .with(settings.log.clone())
        .init();
    siding_node::log_panics();
}
