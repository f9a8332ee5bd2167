//! What only a program may do, since it changes the whole process.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;
use std::sync::OnceLock;

use windows_sys::Win32::System::Console::{CTRL_BREAK_EVENT, CTRL_C_EVENT, SetConsoleCtrlHandler};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, TerminateProcess};

use super::{checked, files, service};

/// It is set once the process has been asked to end.
static REQUEST_TO_STOP: OnceLock<()> = OnceLock::new();

/// Runs `serve` for the service manager, which must have started the process. Linux needs nothing of the kind.
pub fn run_as_service<E: Display + From<io::Error>>(
    serve: impl FnOnce() -> Result<(), E>,
) -> Result<(), E> {
    if !service::begin(|| _ = REQUEST_TO_STOP.set(())) {
        return Err(io::Error::other("only the service manager can start a service").into());
    }
    let outcome = serve();
    service::end(outcome.as_ref().err().map(|error| format!("{error:#}")));
    outcome
}

pub fn log() -> Box<dyn Write> {
    if service::has_begun() {
        Box::new(service::EventLog)
    } else {
        Box::new(io::stderr())
    }
}

pub fn on_request_to_stop(stop: impl Fn() + Send + Sync + 'static) -> io::Result<()> {
    extern "system" fn on_console_event(event: u32) -> i32 {
        _ = REQUEST_TO_STOP.set(());
        if ![CTRL_C_EVENT, CTRL_BREAK_EVENT].contains(&event) {
            // The console is closing, and the process is ended as soon as this returns.
            std::thread::sleep(std::time::Duration::MAX);
        }
        1
    }
    if !service::has_begun() {
        // SAFETY: the handler is a function, and so lasts as long as the process.
        checked(unsafe { SetConsoleCtrlHandler(Some(on_console_event), 1) })?;
    }
    std::thread::Builder::new()
        .name("signals".into())
        .spawn(move || {
            REQUEST_TO_STOP.wait();
            tracing::info!("asked to stop");
            stop();
        })?;
    Ok(())
}

pub fn keep_files_private(folder: &Path) -> io::Result<()> {
    files::make_directory_private(folder)
}

pub fn raise_open_file_limit() -> io::Result<()> {
    Ok(())
}

pub fn exit_at_once(status: i32) -> ! {
    // SAFETY: it takes no pointer.
    unsafe { TerminateProcess(GetCurrentProcess(), status.cast_unsigned()) };
    std::process::abort()
}
