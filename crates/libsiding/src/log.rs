//! Giving the log to the application.
//!
//! The subscriber and the panic's hook are this library's own copies, so even a host that is written in Rust keeps its own.

use std::ffi::{CString, c_char};
use std::io::{self, Write};

use anyhow::Result;
use tracing_subscriber::prelude::*;

pub type Sink = extern "C" fn(line: *const c_char);

pub fn start(sink: Sink, filter: &str) -> Result<()> {
    let filter = siding_node::parse_log_filter(filter).map_err(anyhow::Error::msg)?;
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(move || Lines(sink))
        .log_internal_errors(false);
    tracing_subscriber::registry()
        .with(lines)
        .with(filter)
        .try_init()?;
    siding_node::log_panics();
    Ok(())
}

/// Each write is a whole line.
struct Lines(Sink);

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        (self.0)(for_c(String::from_utf8_lossy(line).trim_end()).as_ptr());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn for_c(text: &str) -> CString {
    CString::new(text.replace('\0', "\\0")).expect("it has no zero")
}
