//! The part of a session that other sessions can reach: to cancel it, end it, notify it or see what it is doing.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use siding_tables::{Connection, Interrupt};
use siding_values::{Error, Result, error, timestamp_now};

use crate::{Notification, Startup, TransactionStatus};

/// A session that lets this many notifications pile up is ended, rather than miss some unawares.
const INBOX_LIMIT: usize = 100_000;

/// One session, as others see it.
pub struct Activity {
    pub process_id: i32,
    pub secret: i32,
    /// The id by which locks know it.
    pub connection: u32,
    pub user: String,
    /// The role that has logged in. A later one of the same name is another.
    pub role: siding_tables::rights::RoleId,
    pub address: Option<SocketAddr>,
    pub server_address: Option<SocketAddr>,
    pub connected_at: i64,
    pub progress: Mutex<Progress>,
    pub channels: Mutex<BTreeSet<String>>,
    inbox: Mutex<Vec<Notification>>,
    terminated: AtomicBool,
    interrupt: Arc<Interrupt>,
    wake: Box<dyn Fn() + Send + Sync>,
}

/// What a session is doing, for `pg_stat_activity`.
#[derive(Clone, Default)]
pub struct Progress {
    pub application_name: String,
    /// The running statement, or else the last one.
    pub query: Arc<str>,
    pub query_started_at: Option<i64>,
    pub transaction_started_at: Option<i64>,
    /// When it last began or ceased to be idle.
    pub changed_at: Option<i64>,
    /// `None` while a statement runs.
    pub idle: Option<TransactionStatus>,
}

impl Activity {
    pub fn new(process_id: i32, startup: Startup, connection: &Connection) -> Self {
        Self {
            process_id,
            secret: rand::random(),
            user: startup.login.name,
            role: startup.login.role,
            address: startup.address,
            server_address: startup.server_address,
            connected_at: timestamp_now(),
            progress: Mutex::default(),
            channels: Mutex::default(),
            inbox: Mutex::default(),
            terminated: AtomicBool::new(false),
            connection: connection.id(),
            interrupt: Arc::clone(connection.interrupt()),
            wake: startup.wake,
        }
    }

    /// Fails the running statement. Between statements it does nothing.
    pub fn cancel(&self) {
        self.interrupt.raise(error!(
            QUERY_CANCELED,
            "canceling statement due to user request"
        ));
        (self.wake)();
    }

    /// Ends the session as soon as it looks up from its work.
    pub fn terminate(&self) {
        self.terminated.store(true, Ordering::SeqCst);
        self.interrupt.raise(termination());
        (self.wake)();
    }

    /// Fails once the session was told to end. Unlike an interrupt, that is never forgotten.
    pub fn check_alive(&self) -> Result<()> {
        if self.terminated.load(Ordering::SeqCst) {
            Err(termination())
        } else {
            Ok(())
        }
    }

    /// Takes those of a transaction's notifications that the session listens for.
    pub fn deliver(&self, notifications: &[Notification]) {
        let channels = self.channels.lock();
        let mut inbox = self.inbox.lock();
        let waiting = inbox.len();
        inbox.extend(
            notifications
                .iter()
                .filter(|sent| channels.contains(&sent.channel))
                .cloned(),
        );
        if waiting > INBOX_LIMIT {
            self.terminate();
        } else if inbox.len() > waiting {
            (self.wake)();
        }
    }

    /// The same, less those that are waiting already.
    pub fn remind(&self, notifications: &[Notification]) {
        let inbox = self.inbox.lock();
        let news = Vec::from_iter(
            notifications
                .iter()
                .filter(|sent| !inbox.contains(sent))
                .cloned(),
        );
        drop(inbox);
        self.deliver(&news);
    }

    pub fn take_notifications(&self) -> Vec<Notification> {
        std::mem::take(&mut self.inbox.lock())
    }
}

/// Lets a connection that waits for its client to read find out that it should stop waiting.
pub struct Watch(pub(crate) Arc<Activity>);

impl Watch {
    /// Fails once the session was told to end.
    pub fn check_session(&self) -> Result<()> {
        self.0.check_alive()
    }

    /// Fails if the running statement was cancelled or has timed out.
    pub fn check_statement(&self) -> Result<()> {
        self.0.interrupt.check()
    }
}

fn termination() -> Error {
    error!(
        ADMIN_SHUTDOWN,
        "terminating connection due to administrator command"
    )
}
