//! What a session keeps from one transaction to the next.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use siding_query::{Memory, MemoryPool};
use siding_syntax::ast::OnCommit;
use siding_tables::{Connection, Oid};
use siding_values::{Result, bail, error};

use crate::activity::Activity;
use crate::memory::{Budget, LargeValues};
use crate::portal::Portal;
use crate::privacy::Secrets;
use crate::procedural::RoutineCache;
use crate::settings::Values;
use crate::statement::Statement;
use crate::totals::Totals;
use crate::{Engine, Notice};

/// The state of one session. Statements call functions that run statements, so it is shared, and no borrow of it may
/// be held while one runs.
pub struct SessionState {
    pub engine: Arc<Engine>,
    pub connection: Connection,
    pub activity: Arc<Activity>,
    /// What RESET goes back to.
    pub initial_values: Rc<Values>,
    /// The settings as the last commit left them.
    pub values: RefCell<Rc<Values>>,
    /// The names of the application's own settings that were ever set.
    pub own_settings: RefCell<BTreeSet<String>>,
    pub statements: RefCell<BTreeMap<String, Rc<Statement>>>,
    pub portals: RefCell<BTreeMap<String, Rc<Portal>>>,
    /// How many portals were ever opened, which tells a savepoint which of them are younger than it.
    pub portals_opened: Cell<u64>,
    /// Those that the client has yet to be sent.
    pub notices: RefCell<Vec<Notice>>,
    /// Their size, if there are any.
    pub notice_bytes: Cell<usize>,
    /// The temporary tables that a commit empties or drops.
    pub on_commit: RefCell<BTreeMap<Oid, OnCommit>>,
    pub routines: RoutineCache,
    pub access: crate::roles::Access,
    pub secrets: RefCell<Secrets>,
    pub totals: Totals,
    /// What its statements draw on, and all that it keeps between them.
    pub memory: Memory,
    pub large_values: RefCell<LargeValues>,
    /// For the channels that it listens on.
    pub channels_memory: RefCell<Option<Budget>>,
}

impl SessionState {
    pub fn new(
        engine: Arc<Engine>,
        connection: Connection,
        activity: Arc<Activity>,
        values: Values,
        pool: &Arc<MemoryPool>,
    ) -> Self {
        let initial_values = Rc::new(values);
        Self {
            engine,
            connection,
            activity,
            values: RefCell::new(Rc::clone(&initial_values)),
            initial_values,
            own_settings: RefCell::default(),
            statements: RefCell::default(),
            portals: RefCell::default(),
            portals_opened: Cell::new(0),
            notices: RefCell::default(),
            notice_bytes: Cell::new(0),
            on_commit: RefCell::default(),
            routines: RoutineCache::default(),
            access: Default::default(),
            secrets: RefCell::default(),
            totals: Totals::default(),
            memory: Memory::new(pool),
            large_values: RefCell::new(LargeValues::new(pool)),
            channels_memory: RefCell::default(),
        }
    }

    pub fn prepared_statement(&self, name: &str) -> Result<Rc<Statement>> {
        self.statements
            .borrow()
            .get(name)
            .cloned()
            .ok_or_else(|| match name {
                "" => error!(
                    INVALID_SQL_STATEMENT_NAME,
                    "unnamed prepared statement does not exist"
                ),
                name => error!(
                    INVALID_SQL_STATEMENT_NAME,
                    "prepared statement \"{name}\" does not exist"
                ),
            })
    }

    /// `noun` is what the caller knows it as: a portal or a cursor.
    pub fn portal(&self, name: &str, noun: &str) -> Result<Rc<Portal>> {
        let portal = self.portals.borrow().get(name).cloned();
        portal.ok_or_else(|| error!(INVALID_CURSOR_NAME, "{noun} \"{name}\" does not exist"))
    }

    pub fn keep_portal(&self, name: &str, portal: Portal) -> Result<()> {
        let mut portals = self.portals.borrow_mut();
        if !name.is_empty() && portals.contains_key(name) {
            bail!(DUPLICATE_CURSOR, "cursor \"{name}\" already exists");
        }
        portals.insert(name.to_owned(), Rc::new(portal));
        Ok(())
    }
}
