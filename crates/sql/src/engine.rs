//! What all of a node's sessions share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use parking_lot::Mutex;
use siding_net::Network;
use siding_query::MemoryPool;
use siding_tables::Database;
use siding_tables::rights::{DATABASE, Kind, Privilege, RoleId, Topic};
use siding_values::{Result, bail, error, timestamp_now};

use crate::activity::Activity;
use crate::logins::Logins;
use crate::roles::Authority;
use crate::unattended::Unattended;
use crate::{Login, Notification, Session, Verifier};

/// The SQL side of one node.
pub struct Engine {
    pub(crate) database: Arc<Database>,
    pub(crate) network: Arc<Network>,
    pub(crate) database_name: String,
    pub(crate) logins: Logins,
    pub(crate) ageing: crate::ageing::Ageing,
    pub(crate) memory: Arc<MemoryPool>,
    pub(crate) started_at: i64,
    pub(crate) catalog_cache: crate::system::Cache,
    /// The settings that describe this server, such as its port.
    pub(crate) facts: Mutex<Vec<(&'static str, String)>>,
    last_transaction_id: AtomicI64,
    /// Held from before the commit of a transaction that notifies until its notifications are delivered.
    pub(crate) notifying: Mutex<()>,
    sessions: Mutex<Sessions>,
}

#[derive(Default)]
struct Sessions {
    by_process_id: BTreeMap<i32, Arc<Activity>>,
    last_process_id: i32,
    shutting_down: bool,
}

/// What a client said about itself when it connected.
pub struct Startup {
    /// The login whose password the client has proved.
    pub login: Login,
    pub database: String,
    /// The other parameters of the startup message, `options` among them.
    pub parameters: Vec<(String, String)>,
    pub address: Option<std::net::SocketAddr>,
    /// The address that the client connected to.
    pub server_address: Option<std::net::SocketAddr>,
    /// Called from other threads when [`Session::poll`] has something to do. It must not block.
    pub wake: Box<dyn Fn() + Send + Sync>,
}

impl Engine {
    /// Serves `database` under the given name. Running statements may take `memory` bytes together.
    pub fn new(
        database: Arc<Database>,
        network: Arc<Network>,
        database_name: &str,
        memory: usize,
    ) -> Result<Arc<Self>> {
        let started_at = timestamp_now();
        let engine = Arc::new(Self {
            logins: Logins::open(Arc::clone(&database), Arc::clone(&network))?,
            database,
            network,
            database_name: database_name.to_owned(),
            memory: MemoryPool::new(memory),
            started_at,
            catalog_cache: Default::default(),
            // Starting from the clock keeps them rising across restarts.
            notifying: Mutex::new(()),
            ageing: Default::default(),
            last_transaction_id: AtomicI64::new(started_at),
            facts: Mutex::default(),
            sessions: Mutex::default(),
        });
        engine
            .database
            .start_upkeep(Arc::new(Unattended::new(Arc::downgrade(&engine))))?;
        crate::ageing::start(&engine);
        crate::merges::announce(&engine);
        crate::roles::upkeep::start(&engine);
        Ok(engine)
    }

    /// Says what sessions are to show for a setting that describes the server.
    pub fn describe(&self, setting: &'static str, value: impl ToString) {
        self.facts.lock().push((setting, value.to_string()));
    }

    /// The login with this name.
    pub fn login(&self, name: &str) -> Result<Option<Login>> {
        self.logins.login(name)
    }

    /// The login with this name, if this is its password. It takes as long for a name that is unknown.
    pub fn check_password(&self, name: &str, password: &str) -> Option<Login> {
        let login = self.logins.login(name).ok().flatten();
        let login = login.filter(|it| !it.is_kept_off);
        Verifier::fits(
            login.as_ref().and_then(|login| login.verifier.as_ref()),
            password,
        )
        .then_some(login?)
    }

    /// Some superuser, for the node's own queries.
    pub fn administrator(&self) -> Login {
        let rights = self.logins.rights();
        let name = crate::roles::administrator(&rights).and_then(|it| rights.name(it));
        name.and_then(|it| self.login(it).ok()?).unwrap_or_default()
    }

    pub fn database_name(&self) -> &str {
        &self.database_name
    }

    /// Whether any login was ever created.
    pub fn has_logins(&self) -> bool {
        self.logins.has_own_roles()
    }

    /// Creates an administrator's login, or sets its password if it exists.
    pub fn set_administrator(&self, name: &str, password: &str) -> Result<()> {
        self.logins.set_administrator(name, password)
    }

    /// Fails with 57P03 while the node is catching up or shutting down.
    pub fn readiness(&self) -> Result<()> {
        if self.sessions.lock().shutting_down {
            bail!(CANNOT_CONNECT_NOW, "the database system is shutting down");
        }
        let starting = |reason: String| {
            // The client has not logged in yet.
            let reason = self.network.without_addresses(&reason);
            error!(CANNOT_CONNECT_NOW, "the database system is starting up").with_detail(reason)
        };
        self.network.readiness().map_err(starting)
    }

    /// Opens a session. Fails as [`Self::readiness`] does, and with 3D000 for another database's name.
    pub fn connect(self: &Arc<Self>, mut startup: Startup) -> Result<Session> {
        self.readiness()?;
        self.database.finish_rescues()?;
        if startup.database != self.database_name {
            let hint = format!("This node's database is \"{}\".", self.database_name);
            return Err(error!(
                INVALID_CATALOG_NAME,
                "database \"{}\" does not exist", startup.database
            )
            .with_hint(hint));
        }
        let parameters = std::mem::take(&mut startup.parameters);
        let proven = startup.login.clone();
        let connection = self.database.connect();
        let activity = {
            let mut sessions = self.sessions.lock();
            let process_id = sessions.next_process_id();
            let activity = Arc::new(Activity::new(process_id, startup, &connection));
            sessions
                .by_process_id
                .insert(process_id, Arc::clone(&activity));
            if sessions.shutting_down {
                activity.terminate();
            }
            activity
        };
        let process_id = activity.process_id;
        // Only now that the session is listed would a DROP ROLE end it.
        self.check_unchanged(&proven)
            .and_then(|()| self.check_may_connect(&proven))
            .and_then(|()| Session::new(Arc::clone(self), connection, activity, &parameters))
            .inspect_err(|_| self.disconnect(process_id))
    }

    /// Fails if the login was dropped, or given another password, while its client was logging in, or if it may not use this node.
    fn check_unchanged(&self, proven: &Login) -> Result<()> {
        let now = self.login(&proven.name)?.unwrap_or_default();
        if (now.role, &now.verifier) != (proven.role, &proven.verifier) {
            bail!(
                INVALID_PASSWORD,
                "password authentication failed for user \"{}\"",
                proven.name
            );
        }
        if now.is_kept_off {
            let error = error!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "role \"{}\" is allowed on tablets and reaches every table, so it may not log in on a depot",
                proven.name
            );
            return Err(error.with_hint(
                "Whoever steals a tablet could guess its password. Use another role on depots.",
            ));
        }
        Ok(())
    }

    fn check_may_connect(&self, login: &Login) -> Result<()> {
        let authority = Authority::of_role(self.logins.rights(), login.role);
        if authority.is_superuser {
            return Ok(());
        } else if !authority.holds(DATABASE, Kind::Database, Privilege::Connect) {
            let name = &self.database_name;
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied for database \"{name}\""
            );
        }
        let sessions = self
            .activities()
            .into_iter()
            .filter(|it| it.role == login.role);
        let limit = authority.rights.limit(login.role, &Topic::ConnectionLimit);
        if limit.is_some_and(|limit| sessions.count() as i64 > limit) {
            let name = &login.name;
            bail!(
                TOO_MANY_CONNECTIONS,
                "too many connections for role \"{name}\""
            );
        }
        Ok(())
    }

    /// Ends those whose login is one of the roles that have been dropped.
    pub(crate) fn end_sessions(&self, is_dropped: impl Fn(RoleId) -> bool) {
        for activity in self.sessions.lock().by_process_id.values() {
            if is_dropped(activity.role) {
                activity.terminate();
            }
        }
    }

    /// The process ids of the sessions whose locks a session is waiting for.
    pub(crate) fn blockers_of(&self, process_id: i32) -> Vec<i32> {
        let blockers = self
            .activity(process_id)
            .map_or(Vec::new(), |it| self.database.blockers_of(it.connection));
        let sessions = self.sessions.lock();
        let blocking = sessions
            .by_process_id
            .values()
            .filter(|other| blockers.contains(&other.connection));
        blocking.map(|other| other.process_id).collect()
    }

    /// Cancels the running statement of the session that has this key, if there is one.
    pub fn cancel(&self, process_id: i32, secret: i32) {
        if let Some(activity) = self
            .activity(process_id)
            .filter(|activity| activity.secret == secret)
        {
            activity.cancel();
        }
    }

    /// Ends every session with 57P01, as soon as each looks up from its work.
    pub fn shut_down(&self) {
        let mut sessions = self.sessions.lock();
        sessions.shutting_down = true;
        sessions
            .by_process_id
            .values()
            .for_each(|activity| activity.terminate());
    }

    pub(crate) fn disconnect(&self, process_id: i32) {
        self.sessions.lock().by_process_id.remove(&process_id);
    }

    pub(crate) fn activity(&self, process_id: i32) -> Option<Arc<Activity>> {
        self.sessions.lock().by_process_id.get(&process_id).cloned()
    }

    pub(crate) fn activities(&self) -> Vec<Arc<Activity>> {
        self.sessions
            .lock()
            .by_process_id
            .values()
            .cloned()
            .collect()
    }

    /// The lock is held throughout, so that all listeners hear transactions in one order.
    pub(crate) fn notify(&self, notifications: &[Notification]) {
        self.sessions
            .lock()
            .by_process_id
            .values()
            .for_each(|activity| activity.deliver(notifications));
    }

    pub(crate) fn new_transaction_id(&self) -> i64 {
        self.last_transaction_id.fetch_add(1, Ordering::Relaxed) + 1
    }
}

impl Sessions {
    fn next_process_id(&mut self) -> i32 {
        loop {
            self.last_process_id = self.last_process_id.checked_add(1).unwrap_or(1);
            if !self.by_process_id.contains_key(&self.last_process_id) {
                return self.last_process_id;
            }
        }
    }
}
