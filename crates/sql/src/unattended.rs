//! Running the schema's SQL with no client, for rows that came from other nodes.
//!
//! An expression is to mean what it meant to its author, so names are found by the author's search path. What else it would
//! take from that session is not guessed: to read a custom setting, or a table of which policies hide rows, is an error, and
//! the row is listed.
//!
//! A default may do what its author may, or if it runs users' code, what its table's owner may. A check must give the same verdict
//! on every node, so the functions that it calls run *confined*:
//! they can bind no relation, and no built-in function that looks beyond its arguments and the time.
//! A judge that is given a snapshot lets them read the tables that sync, too, as far as the checked table's owner may.
//!
//! Both must end, so they have a [`StepLimit`]. A row for which a check needs more steps, or more than
//! a fixed amount of memory, is listed as one for which it fails.

use std::cell::Cell;
use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use siding_net::Effort;
use siding_query::{MemoryPool, Relation};
use siding_store::{Dependency, NodeId, ScopeId, Seq, Snapshot, WriterId};
use siding_tables::catalog::is_users;
use siding_tables::{Interpreter, Interrupt, Judge, Oid, Origin};
use siding_values::{
    Error, Expr, ExprKind, Function, Result, Settings, SqlState, Value, Volatility, builtins, cell,
    error, timestamp_now,
};

use crate::activity::Activity;
use crate::roles::Authority;
use crate::runner::Runner;
use crate::settings::Values;
use crate::state::SessionState;
use crate::steps::{StepLimit, out_of_steps};
use crate::{Engine, Startup};

/// A merge may be waiting, and must not do so for as long as some client holds a lock.
const LOCK_PATIENCE: Duration = Duration::from_millis(200);

/// The steps that a check may take for one row, and how many more for each byte that it reads there.
const CHECK_STEPS: u64 = 500_000;
const CHECK_STEPS_FOR_EACH_BYTE: u64 = 16;
/// Enough for a default that scans a large table.
const DEFAULT_STEPS: u64 = 50_000_000;

/// The size of a check's own pool, which is the same on every node. It may use half.
const CHECK_MEMORY_BYTES: usize = 256 << 20;

/// How many evaluations that ran out of steps are remembered.
const ENDLESS_MAX: usize = 1 << 18;

/// The digests of the evaluations that ran out of steps. To list a row takes several of them, at
/// every read of the list, and these are slow. A default that did is not tried for further rows.
#[derive(Default)]
struct Endless(Mutex<HashSet<blake3::Hash>>);

impl Endless {
    fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    fn has(&self, digest: &blake3::Hash) -> bool {
        self.0.lock().contains(digest)
    }

    fn add(&self, digest: blake3::Hash) {
        let mut digests = self.0.lock();
        if digests.is_empty() {
            tracing::warn!(
                hint = "the rows are in siding.conflicts; look for a loop that does not end",
                "a function in a CHECK or a default takes too many steps for some merged rows"
            );
        }
        if digests.len() == ENDLESS_MAX {
            digests.clear();
        }
        digests.insert(digest);
    }
}

pub struct Unattended {
    engine: Weak<Engine>,
    endless: Arc<Endless>,
}

impl Unattended {
    pub fn new(engine: Weak<Engine>) -> Self {
        Self {
            engine,
            endless: Arc::default(),
        }
    }

    fn engine(&self) -> Result<Arc<Engine>> {
        let engine = self.engine.upgrade();
        engine.ok_or_else(|| error!(ADMIN_SHUTDOWN, "the node is shutting down"))
    }

    fn session(&self, is_confined: bool, formats: Settings) -> Result<Rc<SessionState>> {
        let engine = self.engine()?;
        let login = engine.administrator();
        let (connection, mut values) = (
            engine.database.connect(),
            Values::new((&login.name, login.role), true),
        );
        (values.default_modes.read_only, values.lock_timeout) = (is_confined, Some(LOCK_PATIENCE));
        connection.interrupt().set_lock_timeout(values.lock_timeout);
        values.formats = Rc::new(formats);
        values.find_names_as_clients_do(&connection.catalog());
        let database = engine.database_name.clone();
        let startup = Startup {
            login,
            database,
            parameters: Vec::new(),
            address: None,
            server_address: None,
            wake: Box::new(|| ()),
        };
        let activity = Arc::new(Activity::new(0, startup, &connection));
        let pool = if is_confined {
            MemoryPool::new(CHECK_MEMORY_BYTES)
        } else {
            Arc::clone(&engine.memory)
        };
        Ok(Rc::new(SessionState::new(
            engine, connection, activity, values, &pool,
        )))
    }
}

impl Interpreter for Unattended {
    fn members(&self) -> Result<Vec<NodeId>> {
        Ok(self.engine()?.network.members())
    }

    fn are_safe(&self, heads: &[Dependency], patience: Duration) -> Result<bool> {
        let engine = self.engine()?;
        let safety = engine.network.safety(Effort::of(patience)).on_full_depots();
        let risk = safety.risk_to_heads(heads).map_err(Error::internal)?;
        Ok(risk.is_none())
    }

    fn backed_up(&self, scope: ScopeId) -> Result<BTreeMap<WriterId, Seq>> {
        let heads = self.engine()?.network.backed_up(scope);
        heads.map_err(Error::internal)
    }

    fn is_ready(&self) -> bool {
        self.engine
            .upgrade()
            .is_some_and(|engine| engine.network.readiness().is_ok())
    }

    fn default_value(
        &self,
        origin: Origin,
        default: &Expr,
        settings: &Settings,
        interrupt: &Arc<Interrupt>,
    ) -> Result<Value> {
        let session = self.session(false, settings.clone())?;
        let mut runner = Runner::begin(&session, timestamp_now());
        let catalog_version = runner.catalog().version();
        let path = runner.take_path_of(origin, None)?;
        let digest = || digest((catalog_version, &path), default, &[], None);
        if !self.endless.is_empty() && self.endless.has(&digest()) {
            return Err(out_of_steps());
        }
        runner.step_limit = Some(StepLimit::new(DEFAULT_STEPS, interrupt));
        let rights = runner.rights();
        let author = origin.author.map(|it| it.role);
        // Others can change what users' code does, and must not get the author's rights by that.
        let author =
            author.filter(|it| rights.name(*it).is_some() && !default.any(&mut may_run_users_code));
        let owner = rights.owner(origin.table);
        let evaluate = |role| runner.as_owner(role, || default.eval(&[], &runner));
        let is_denied = |it: &Error| it.state == SqlState::INSUFFICIENT_PRIVILEGE;
        // The author may have lost its rights since.
        let outcome = match author.filter(|it| *it != owner).map(evaluate) {
            Some(outcome) if !outcome.as_ref().is_err_and(is_denied) => outcome,
            _ => {
                if origin.author.is_none_or(|it| it.role != owner) {
                    runner.refuse_to_hide_rows()?;
                }
                evaluate(owner)
            }
        };
        // A function may have turned the node's stopping into an error of its own.
        interrupt.check()?;
        if runner.is_out_of_steps() {
            self.endless.add(digest());
            return Err(out_of_steps());
        }
        let value = outcome?;
        runner.commit().map(|()| value)
    }

    fn bind_condition(&self, table: &siding_tables::Table, sql: &str) -> Result<Expr> {
        let runner = Runner::begin(&self.session(false, Settings::default())?, timestamp_now());
        Ok(runner.retention_condition(table, sql)?.1)
    }

    fn check_schema(&self) -> Result<()> {
        let runner = Runner::begin(&self.session(false, Settings::default())?, timestamp_now());
        runner.recheck_schema()?;
        runner.commit()
    }

    fn judge(&self, interrupt: &Arc<Interrupt>, rows: Option<&Snapshot>) -> Result<Box<dyn Judge>> {
        Ok(Box::new(ConfinedSession {
            session: self.session(true, Settings::default())?,
            interrupt: Arc::clone(interrupt),
            // What a function does with tables holds for one snapshot only.
            endless: rows.map_or_else(|| Arc::clone(&self.endless), |_| Arc::default()),
            rows: rows.cloned(),
        }))
    }
}

struct ConfinedSession {
    session: Rc<SessionState>,
    interrupt: Arc<Interrupt>,
    endless: Arc<Endless>,
    rows: Option<Snapshot>,
}

impl Judge for ConfinedSession {
    fn evaluate(
        &self,
        condition: (Origin, &Expr),
        row: &[Value],
        now: i64,
        (settings, lacked_citext): (Option<&Settings>, bool),
    ) -> Result<Value> {
        let outcome = self.evaluate_without(None, condition, row, (now, settings));
        if outcome.as_ref().is_ok_and(|it| it.as_bool() != Some(false)) {
            return outcome;
        }
        // This session has every schema on its path. The row's writer may have compared `citext` as `text`.
        let runner = Runner::begin(&self.session, now);
        let hidden = match lacked_citext {
            true => runner.schema_of_citext(),
            false => runner.citext_unknown_to(condition.0.author),
        };
        drop(runner);
        let with_case =
            hidden.map(|it| self.evaluate_without(Some(&it), condition, row, (now, settings)));
        match with_case {
            Some(Ok(value)) if value.as_bool() != Some(false) => Ok(value),
            _ => outcome,
        }
    }
}

impl ConfinedSession {
    /// The schema `hidden` is left off the search path.
    fn evaluate_without(
        &self,
        hidden: Option<&str>,
        (origin, condition): (Origin, &Expr),
        row: &[Value],
        (now, settings): (i64, Option<&Settings>),
    ) -> Result<Value> {
        let mut runner = Runner::begin(&self.session, now);
        let path = runner.take_path_of(origin, hidden)?;
        if let Some(settings) = settings {
            runner.change_values(true, |values| {
                values.formats = Rc::new(settings.clone());
                Ok(())
            })?;
        }
        let inputs = Vec::from_iter(condition.columns().into_iter().map(|at| &row[at]));
        let catalog_version = runner.catalog().version();
        let digest = |now| digest((catalog_version, &path), condition, &inputs, now);
        if !self.endless.is_empty()
            && (self.endless.has(&digest(None)) || self.endless.has(&digest(Some(now))))
        {
            return Err(out_of_steps());
        }

        let bytes = inputs.iter().map(|value| value.memory_size() as u64);
        let steps = CHECK_STEPS + CHECK_STEPS_FOR_EACH_BYTE * bytes.sum::<u64>();
        runner.step_limit = Some(StepLimit::new(steps, &self.interrupt));
        if let Some(rows) = &self.rows {
            runner.transaction.read_as_of(rows);
            runner.refuse_to_hide_rows()?;
        }
        let owner = self
            .rows
            .as_ref()
            .map(|_| runner.rights().owner(origin.table));
        runner.confinement = Some(Confinement {
            reader: owner,
            ..Confinement::default()
        });
        let evaluate = || condition.eval(row, &runner);
        let outcome = match owner {
            Some(owner) => runner.as_owner(owner, evaluate),
            None => evaluate(),
        };
        self.session.notices.take();
        let confinement = runner.confinement.take().expect("it was just set");
        let has_written = outcome
            .as_ref()
            .is_err_and(|error| error.state == SqlState::READ_ONLY_SQL_TRANSACTION);
        if confinement.has_strayed.get() || has_written {
            return Err(strayed());
        }
        if runner.is_out_of_steps() {
            self.endless
                .add(digest(confinement.has_read_clock.get().then_some(now)));
            return Err(out_of_steps());
        }
        outcome
    }
}

impl Runner {
    /// Has this transaction search the author's path first, and gives the whole path. The schema `hidden` is left off it.
    fn take_path_of(&self, origin: Origin, hidden: Option<&str>) -> Result<Rc<[String]>> {
        let (catalog, usual) = (self.catalog(), Rc::clone(&self.values().search_path));
        let name_of = |oid: &Oid| Some(&catalog.schemas().find(|it| it.oid == *oid)?.name);
        let authors = origin.author.iter().flat_map(|it| &it.path);
        // An earlier release or a dump leaves no author's path. Then a name means what it does to a client with the database's, or
        // else to one that uses the table's schema.
        let mut database = Values::new(("", 0), false);
        database.use_database_path(&catalog);
        let shared = usual.iter().filter(|it| database.search_path.contains(it));
        let tables = (catalog.table(origin.table)).and_then(|it| name_of(&it.schema));
        let mut path = Vec::new();
        let first = authors.filter_map(name_of).chain(shared).chain(tables);
        for schema in first.chain(&*usual) {
            if Some(schema.as_str()) != hidden && !path.contains(schema) {
                path.push(schema.clone());
            }
        }
        let path: Rc<[String]> = path.into();
        if path != usual {
            self.change_values(true, |values| {
                values.search_path = Rc::clone(&path);
                Ok(())
            })?;
        }
        Ok(path)
    }

    /// Has this transaction fail where policies would leave rows out. They may not be the ones that the author saw.
    fn refuse_to_hide_rows(&self) -> Result<()> {
        self.change_values(true, |values| {
            values.wants_all_rows = true;
            Ok(())
        })
    }
}

/// A cast to a domain runs that domain's checks.
fn may_run_users_code(node: &Expr) -> bool {
    node.ty.definition().is_some()
        || matches!(&node.kind, ExprKind::Call { function, .. } if is_users(function.oid))
}

/// Names an evaluation by all that its outcome depends on. `now` is `None` if that is not the time.
fn digest(
    (catalog_version, path): (u64, &[String]),
    condition: &Expr,
    inputs: &[&Value],
    now: Option<i64>,
) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{catalog_version} {path:?} {now:?} {condition:?}").as_bytes());
    for value in inputs {
        hasher.update(blake3::hash(&cell::to_vec(value)).as_bytes());
    }
    hasher.finalize()
}

/// What a confined transaction has besides.
///
/// Its state is kept apart from the errors, which a function can catch.
#[derive(Default)]
pub struct Confinement {
    /// If it may read tables, the role as which it does.
    reader: Option<Oid>,
    has_strayed: Cell<bool>,
    has_read_clock: Cell<bool>,
}

impl Confinement {
    pub fn note_clock(&self) {
        self.has_read_clock.set(true);
    }

    /// Whether a policy that is forced on `table` is passed over. It would show the owner other rows than the writers saw, and
    /// the owner could as well lift it.
    pub fn lifts_policies(&self, authority: &Authority, table: Oid) -> bool {
        self.reader == Some(authority.role) && authority.owns(table)
    }

    /// Whether this is a `SECURITY DEFINER` function's authority, to which policies show the same rows whoever has written.
    pub fn is_lent(&self, authority: &Authority) -> bool {
        self.reader.is_some_and(|it| it != authority.role)
    }

    pub fn admit_relation(&self, found: Option<&Relation>, runner: &Runner) -> Result<()> {
        let is_shared = match found {
            Some(Relation::Table(table)) => {
                table.is_replicated()
                    && runner
                        .transaction
                        .require_held(&runner.catalog(), table)
                        .is_ok()
            }
            Some(Relation::View(_)) => true,
            Some(Relation::Virtual(_)) | None => false,
        };
        if self.reader.is_some() && is_shared {
            Ok(())
        } else {
            self.refuse()
        }
    }

    fn refuse(&self) -> Result<()> {
        self.has_strayed.set(true);
        Err(strayed())
    }

    pub fn admit(&self, function: &Function) -> Result<()> {
        let needs_no_session =
            function.volatility != Volatility::Volatile && builtins().find(function).is_some();
        let is_pure = function.volatility == Volatility::Immutable;
        if is_users(function.oid) || needs_no_session || is_pure {
            Ok(())
        } else {
            self.refuse()
        }
    }
}

fn strayed() -> Error {
    Error::unsupported("a check that depends on more than its row")
}
