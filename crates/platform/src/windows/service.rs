//! Talking to the service manager, and writing to the event log.

use std::io::{self, Write};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::time::Duration;

use windows_service::service::{
    ServiceControl, ServiceControlAccept, ServiceExitCode, ServiceState, ServiceStatus, ServiceType,
};
use windows_service::service_control_handler::{
    self, ServiceControlHandlerResult, ServiceStatusHandle,
};
use windows_service::service_dispatcher;
use windows_sys::Win32::System::EventLog::{
    DeregisterEventSource, EVENTLOG_ERROR_TYPE, EVENTLOG_INFORMATION_TYPE, RegisterEventSourceW,
    ReportEventW,
};

use super::wide;

/// The source of its events. The service itself may have any name, since it is alone in its process.
const NAME: &str = "Siding";

static STOP: OnceLock<fn()> = OnceLock::new();
/// `None` in a process that is no service.
static STATUS: OnceLock<Option<ServiceStatusHandle>> = OnceLock::new();

/// Tells the service manager that the service is running, if it was that which started the process.
pub(super) fn begin(stop: fn()) -> bool {
    extern "system" fn register(_: u32, _: *mut *mut u16) {
        let status = service_control_handler::register(NAME, |request| match request {
            ServiceControl::Stop | ServiceControl::Shutdown => {
                report(ServiceState::StopPending, ServiceExitCode::NO_ERROR);
                STOP.wait()();
                ServiceControlHandlerResult::NoError
            }
            ServiceControl::Interrogate => ServiceControlHandlerResult::NoError,
            _ => ServiceControlHandlerResult::NotImplemented,
        });
        _ = STATUS.set(status.ok());
    }
    _ = STOP.set(stop);
    std::thread::spawn(|| {
        // This fails unless the process is a service.
        _ = service_dispatcher::start(NAME, register);
        _ = STATUS.set(None);
    });
    report(ServiceState::Running, ServiceExitCode::NO_ERROR);
    has_begun()
}

pub(super) fn has_begun() -> bool {
    STATUS.get().is_some_and(Option::is_some)
}

/// The service manager may end the process from here on.
pub(super) fn end(failure: Option<String>) {
    let Some(failure) = failure else {
        return report(ServiceState::Stopped, ServiceExitCode::NO_ERROR);
    };
    log_event(EVENTLOG_ERROR_TYPE, &failure);
    report(ServiceState::Stopped, ServiceExitCode::ServiceSpecific(1));
}

fn report(state: ServiceState, exit_code: ServiceExitCode) {
    let Some(status) = STATUS.wait() else { return };
    let (controls_accepted, wait_hint) = match state {
        ServiceState::Running => (
            ServiceControlAccept::STOP | ServiceControlAccept::SHUTDOWN,
            Duration::ZERO,
        ),
        ServiceState::StopPending => (ServiceControlAccept::empty(), Duration::from_secs(30)),
        _ => (ServiceControlAccept::empty(), Duration::ZERO),
    };
    // If the service manager does not hear it, there is nobody else to tell.
    _ = status.set_service_status(ServiceStatus {
        service_type: ServiceType::OWN_PROCESS,
        current_state: state,
        controls_accepted,
        exit_code,
        checkpoint: 0,
        wait_hint,
        process_id: None,
    });
}

/// Each write is an event of the Application log.
pub(super) struct EventLog;

impl Write for EventLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        log_event(
            EVENTLOG_INFORMATION_TYPE,
            String::from_utf8_lossy(line).trim_end(),
        );
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn log_event(kind: u16, text: &str) {
    let (name, text) = (wide(NAME), wide(text));
    // SAFETY: both texts end with zeros and outlive the calls, which only fail if the source is null.
    unsafe {
        let source = RegisterEventSourceW(null(), name.as_ptr());
        ReportEventW(source, kind, 0, 0, null_mut(), 1, 0, &text.as_ptr(), null());
        DeregisterEventSource(source);
    }
}
