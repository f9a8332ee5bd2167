//! What the code of a node with scopes may do on a node that holds other scopes.
//!
//! A tablet that may change the schema still reads only its own scopes. But its trigger runs on the
//! depot too, where it could copy any row to a table that every node holds. So wherever a function or a
//! trigger runs among rows that its author has never held, it is *limited*.
//!
//! It may do what its author could: use the unscoped tables, and the rows of its author's scopes. Beyond
//! that it may do only what takes no value out of its scope:
//!
//! - Read any row, if it stores nothing and its result is not stored: see [`Course`].
//! - As the trigger of another scope's row, change that row, and read and insert rows in that scope.
//!   It may also change that row's [`Relatives`] there. It then stores nothing anywhere else.
//!
//! The author is the node that signed the definition. A depot lifts the limits by writing it anew.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Arc;

use siding_query::{Prepared, Relation};
use siding_store::{ScopeId, ScopeSet};
use siding_tables::catalog::{
    ConstraintKind, Expression, Function, ScopeRule, Table, Timing, Trigger, UserType,
};
use siding_tables::{Catalog, LockedRow, Oid, RowId, Snapshot};
use siding_values::{Call, ExprKind, Result, Value, error};

use crate::relatives::Relatives;
use crate::runner::Runner;

/// Where the running code may store values, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// It has been handed values that may come from a scope which its author lacks.
    ScopeOfRow,
    ScopesOfAuthor,
    Everything,
}

/// Limited code, with all that it calls, either reads rows of other scopes or stores something. What it
/// does first decides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Course {
    Undecided,
    Reading,
    /// It has stored something, or its result may be stored.
    #[default]
    Storing,
}

/// What one call of limited code may do.
#[derive(Clone)]
pub struct Grant {
    reach: Reach,
    /// The scopes that its author has held, and those of all limited code that has called it.
    scopes: ScopeSet,
    /// The scope of the trigger's row, if that is not among them.
    scope_of_row: Option<ScopeId>,
    /// The rows of that scope that it may change besides.
    relatives: Relatives,
    /// Whether the trigger's old row has values that its author must not find in the new one.
    has_secrets_of_old_row: bool,
}

impl Grant {
    fn is_authors(&self, scope: Option<ScopeId>) -> bool {
        scope.is_some_and(|it| self.scopes.contains(it))
    }

    fn is_rows(&self, scope: Option<ScopeId>) -> bool {
        scope.is_some() && scope == self.scope_of_row
    }

    /// Whether it may store what it reads there.
    fn may_see(&self, scope: Option<ScopeId>) -> bool {
        match self.scope_of_row {
            Some(_) => self.is_rows(scope),
            None => self.is_authors(scope),
        }
    }

    fn may_change(&self, scope: Option<ScopeId>) -> bool {
        self.reach == Reach::ScopesOfAuthor && self.is_authors(scope)
    }
}

/// One transaction's part in all this.
#[derive(Default)]
pub struct Limits {
    /// `None` unless limited code is running.
    grant: RefCell<Option<Grant>>,
    course: Cell<Course>,
    /// Whether limited code has read a row of another scope, which it may have returned.
    has_read_others: Cell<bool>,
    /// Whether the running limited code has been refused a row.
    was_refused_a_row: Cell<bool>,
    /// Whether code without limits has read a table with scopes since the client's statement began.
    has_called_reader: Cell<bool>,
    /// The scopes whose rows limited code has been allowed to use in the same time. Another author may lack them.
    scopes_used: RefCell<BTreeSet<ScopeId>>,
    /// Whether a query is running for CREATE TABLE AS or a materialized view.
    fills_table: Cell<bool>,
    /// How often limited code has written a row, or kept a value for later code.
    stores: Cell<u64>,
}

impl Limits {
    pub fn stores(&self) -> u64 {
        self.stores.get()
    }
}

fn is_for_all_nodes(table: &Table) -> bool {
    table.scope == ScopeRule::Global && !table.is_temporary()
}

/// Whether a view, a check or an argument's default names `function`. They can tell it of a row with no
/// argument, as in `CASE letter WHEN 'a' THEN say_a() ... END`. A column's default has no row to tell of.
fn may_be_chosen_by_rows(catalog: &Catalog, function: &Function) -> bool {
    let calls_it = |expression: &Expression| {
        expression.bound.any(&mut |part| {
            matches!(&part.kind, ExprKind::Call { function: called, .. } if called.oid == function.oid)
        })
    };
    let mut constraints = catalog.tables().flat_map(|table| &table.constraints);
    let mut parameters = catalog.functions().flat_map(|it| &it.routine.parameters);
    catalog
        .queries()
        .any(|(_, query)| query.depends_on.contains(&function.oid))
        || constraints.any(|it| matches!(&it.kind, ConstraintKind::Check(check) if calls_it(check)))
        || parameters.any(|it| {
            it.default
                .as_ref()
                .is_some_and(|sql| may_name(sql, &function.name))
        })
        || catalog.types().any(|ty| match ty {
            UserType::Domain(domain) => domain.checks.iter().any(|it| calls_it(&it.condition)),
            _ => false,
        })
}

/// Whether an update changes more than its row's scope.
fn leaves_values_behind(table: &Table, [new, old]: &[Value; 2]) -> bool {
    let (Some(new), Some(old)) = (new.as_record(), old.as_record()) else {
        return false;
    };
    let deciding = siding_tables::deciding_columns(table);
    let values = new.values.iter().zip(&old.values);
    let mut columns = table.columns.iter().zip(values).enumerate();
    columns.any(|(position, (column, (new, old)))| {
        column.generated.is_none() && !deciding.contains(&position) && !new.is_identical(old)
    })
}

/// False only if `sql` cannot have `name` in it, which may be in quotes, or spelled with escapes after `U&`.
fn may_name(sql: &str, name: &str) -> bool {
    let [sql, name] = [sql, &name.replace('"', "\"\"")].map(str::to_ascii_lowercase);
    let is_within_word = |at: usize| sql[..at].ends_with(|it: char| it.is_ascii_alphabetic());
    sql.contains("u&") || sql.match_indices(&name).any(|(at, _)| !is_within_word(at))
}

impl Runner {
    fn running_grant(&self) -> Option<Grant> {
        self.limits.grant.borrow().clone()
    }

    pub fn reach(&self) -> Reach {
        let grant = self.limits.grant.borrow();
        grant.as_ref().map_or(Reach::Everything, |it| it.reach)
    }

    pub fn is_limited(&self) -> bool {
        self.reach() != Reach::Everything
    }

    /// Whether `holds` for the running statement, and it is the client's own.
    fn is_clients_statement(&self, holds: impl FnOnce(&Prepared) -> bool) -> bool {
        self.depth.get() == 0 && matches!(&self.running.borrow()[..], [plan] if holds(plan))
    }

    /// Whether the client's own statement is running, and has no value from a stored row with a scope,
    /// but for those that limited code has read in the scopes of `grant`.
    fn has_only_clients_values(&self, grant: &Grant) -> bool {
        let scopes_used = self.limits.scopes_used.borrow();
        scopes_used
            .iter()
            .all(|scope| grant.scopes.contains(*scope))
            && !self.limits.has_read_others.get()
            && !self.limits.has_called_reader.get()
            && self.is_clients_statement(|plan| plan.reads_only(is_for_all_nodes))
    }

    /// Takes in that `plan` is about to run. In `SELECT stash(note_of(2))` the client's own plan scans nothing.
    pub fn note_reads(&self, plan: &Prepared) {
        let has_called_reader = &self.limits.has_called_reader;
        if !has_called_reader.get() && !self.is_limited() {
            has_called_reader.set(!plan.reads_only(is_for_all_nodes));
        }
    }

    /// Takes in that limited code has the values of a row with these scopes, and may return them.
    fn note_use_of(&self, scopes: [Option<ScopeId>; 2]) {
        let mut scopes_used = self.limits.scopes_used.borrow_mut();
        scopes_used.extend(scopes.into_iter().flatten());
    }

    /// Takes in that the running code stores something.
    pub fn note_store(&self) {
        if self.is_limited() {
            self.limits.stores.set(self.limits.stores() + 1);
        }
    }

    /// To be called when a client's statement begins. A cursor that is under way may still hold what was read before.
    pub fn forget_reads(&self) {
        let mut scopes_used = self.limits.scopes_used.borrow_mut();
        if !self.limits.has_called_reader.get() && scopes_used.is_empty() {
            return;
        }
        let portals = self.session.portals.borrow();
        if !portals.values().any(|it| it.is_under_way()) {
            self.limits.has_called_reader.set(false);
            scopes_used.clear();
        }
    }

    /// The course on which a function that is called now starts. Its result is safe only in a client's own query.
    pub fn course_of_call(&self) -> Course {
        let is_only_shown = !self.limits.fills_table.get()
            && self.is_clients_statement(|plan| plan.targets().next().is_none());
        if is_only_shown {
            Course::Undecided
        } else {
            Course::Storing
        }
    }

    /// Runs `work`, which stores the result of a query in a table.
    pub fn filling_table<T>(&self, work: impl FnOnce() -> T) -> T {
        let outer = self.limits.fills_table.replace(true);
        let outcome = work();
        self.limits.fills_table.set(outer);
        outcome
    }

    /// Fails if limited code has taken the other course.
    fn take_course(&self, course: Course, action: impl Display) -> Result<()> {
        if ![Course::Undecided, course].contains(&self.limits.course.get()) {
            return self.check_reach(Reach::Everything, action);
        }
        self.limits.course.set(course);
        Ok(())
    }

    /// The running grant, narrowed to an author with these scopes.
    fn grant_for_author(&self, author: Option<ScopeSet>) -> Option<Grant> {
        let Some(scopes) = author else {
            return self.running_grant();
        };
        Some(match self.running_grant() {
            Some(outer) => Grant {
                scopes: outer.scopes.intersection(&scopes),
                ..outer
            },
            None => Grant {
                reach: Reach::ScopesOfAuthor,
                scopes,
                scope_of_row: None,
                relatives: Relatives::default(),
                has_secrets_of_old_row: false,
            },
        })
    }

    fn narrower_author_of(&self, function: &Function) -> Result<Option<ScopeSet>> {
        match self.narrower_author(function.oid)? {
            Some(scopes) if !self.is_own_function(function)? => Ok(Some(scopes)),
            _ => Ok(None),
        }
    }

    /// The scopes that both the trigger's author and its function's have held, if either lacks some.
    fn narrower_author_of_trigger(
        &self,
        trigger: &Trigger,
        function: &Function,
    ) -> Result<Option<ScopeSet>> {
        let authors = [
            self.narrower_author(trigger.oid)?,
            self.narrower_author_of(function)?,
        ];
        let authors = authors.into_iter().flatten();
        Ok(authors.reduce(|one, other| one.intersection(&other)))
    }

    /// A trigger's row, with the value that its scope's column will have if that is a generated one.
    fn with_generated_scope<'a>(&self, table: &Table, row: &'a [Value]) -> Cow<'a, [Value]> {
        let mut row = Cow::Borrowed(row);
        if row.len() != table.columns.len() {
            return row;
        }
        for &position in siding_tables::deciding_columns(table) {
            if let Some(generated) = &table.columns[position].generated {
                // If it fails, so will the write.
                let value = generated.bound.eval(&row, self).unwrap_or(Value::Null);
                row.to_mut()[position] = value;
            }
        }
        row
    }

    /// Whether the running code has no values but those that code with `grant` could get by itself, or
    /// that the client has sent.
    fn may_hand_values_to(&self, grant: &Grant) -> bool {
        match self.running_grant() {
            Some(outer) => outer.scopes == grant.scopes,
            None => self.has_only_clients_values(grant),
        }
    }

    /// What `function` may do in this call. `None` if it is not limited.
    pub fn grant_for_call(&self, function: &Function, call: &Call) -> Result<Option<Grant>> {
        let Some(mut grant) = self.grant_for_author(self.narrower_author_of(function)?) else {
            return Ok(None);
        };
        // A check or a generated column is given the values of any row.
        let is_for_any_row = call.function.is_in_stored_sql && !self.is_limited();
        let is_told_of_others = if call.values.is_empty() {
            is_for_any_row
                && may_be_chosen_by_rows(&self.catalog(), function)
                && !self.has_only_clients_values(&grant)
        } else {
            is_for_any_row || !self.may_hand_values_to(&grant)
        };
        if is_told_of_others {
            grant.reach = Reach::ScopeOfRow;
        }
        Ok(Some(grant))
    }

    /// What a trigger may do for these rows, the new and the old. It is limited if either it or its
    /// function is by such a node. An old row with secrets is taken away, unless the trigger names it.
    pub fn grant_for_trigger(
        &self,
        trigger: &Trigger,
        function: &Function,
        rows: &mut [Value; 2],
        has_transition_tables: bool,
    ) -> Result<Option<Grant>> {
        let author = self.narrower_author_of_trigger(trigger, function)?;
        let Some(mut grant) = self.grant_for_author(author) else {
            return Ok(None);
        };
        let catalog = self.catalog();
        let Some(table) = catalog.table(trigger.table).filter(|it| !it.is_temporary()) else {
            if !self.may_hand_values_to(&grant) {
                grant.reach = Reach::ScopeOfRow;
            }
            return Ok(Some(grant));
        };
        let mut scopes = Vec::new();
        for row in rows.iter().filter_map(Value::as_record) {
            let values = self.with_generated_scope(table, &row.values);
            scopes.push(self.transaction.scope_of_values(table, &values)?);
        }
        if has_transition_tables && !is_for_all_nodes(table) {
            (grant.reach, grant.scope_of_row) = (Reach::ScopeOfRow, None);
        } else if !scopes.iter().all(|scope| grant.is_authors(*scope)) {
            // Limited code can offer a row of any scope, and must not gain that scope by it.
            let scope = scopes[0];
            let is_open = self
                .running_grant()
                .is_none_or(|outer| outer.is_rows(scope) || outer.may_change(scope));
            (grant.reach, grant.scope_of_row) = (Reach::ScopeOfRow, scope.filter(|_| is_open));
            grant.relatives = if self.is_limited() {
                Relatives::of_row_of_trigger(table, rows)
            } else {
                Relatives::of_clients_row(&catalog, table, rows)
            };
        }
        let moves_to_author =
            matches!(scopes[..], [new, old] if grant.is_authors(new) && !grant.is_authors(old));
        if moves_to_author && leaves_values_behind(table, rows) {
            // A condition on the old row tells the function something by letting it run.
            let mut texts = trigger.condition.iter().chain([&function.routine.body]);
            if texts.any(|sql| may_name(sql, "old")) {
                (grant.scope_of_row, grant.has_secrets_of_old_row) = (None, true);
            } else {
                // It could still be read by its number, as `$2`.
                rows[1] = Value::Null;
            }
        }
        Ok(Some(grant))
    }

    /// Runs `work` with this grant. It starts on `course`, unless limited code has called it.
    pub fn within<T>(&self, grant: Option<Grant>, course: Course, work: impl FnOnce() -> T) -> T {
        let outer_reach = self.reach();
        let outer = self.limits.grant.replace(grant);
        assert!(
            self.reach() <= outer_reach,
            "code gains nothing by calling other code"
        );
        if outer.is_none() {
            self.limits.course.set(course);
            self.limits.was_refused_a_row.set(false);
        }
        let outcome = work();
        self.limits.grant.replace(outer);
        outcome
    }

    /// Fails if the running code has less reach than `needed`.
    pub fn check_reach(&self, needed: Reach, action: impl Display) -> Result<()> {
        if self.reach() >= needed {
            return Ok(());
        }
        Err(refusal(action))
    }

    /// Fails if the running code may not call this function of the session's.
    pub fn check_reach_to_call(&self, function: &siding_values::Function) -> Result<()> {
        let name = &*function.name;
        // They could keep a value for code that may write it.
        let keeps_value = matches!(name, "set_config" | "setval" | "setseed");
        if !self.is_limited() {
            // What a trigger or a function calls is marked as stored too, and that has an author.
            let has_no_author = function.is_in_stored_sql && !self.runs_foreign_code.get();
            if keeps_value && has_no_author && self.has_scoped_schema_author()? {
                return Err(error!(
                    INSUFFICIENT_PRIVILEGE,
                    "a view, a default or a check cannot call {name}(), since a node with scopes may change the schema"
                )
                .with_hint("Call it from a function that a superuser has created on a depot."));
            }
            return Ok(());
        }
        if function.schema == "siding" || name == "current_query" {
            return Err(refusal(format_args!("call {name}()")));
        }
        // Later code can find out which of these its session holds, by trying to unlock them.
        let is_lock_of_session = name.contains("_advisory_") && !name.contains("_xact_");
        if keeps_value || is_lock_of_session {
            self.check_reach_to_keep_value(name)?;
        } else if name == "nextval" || name.contains("_advisory_") {
            let action = format_args!("both read other scopes and call {name}()");
            self.take_course(Course::Storing, action)?;
        }
        Ok(())
    }

    /// Fails if limited code may have another scope's value, which the function `name` would keep for later code.
    fn check_reach_to_keep_value(&self, name: &str) -> Result<()> {
        if !self.is_limited() {
            return Ok(());
        }
        self.check_reach(Reach::ScopesOfAuthor, format_args!("call {name}()"))?;
        self.note_store();
        let action = format_args!("both read other scopes and call {name}()");
        self.take_course(Course::Storing, action)
    }

    /// A view, a default or a check has no author of its own, so any such node may have written it.
    fn has_scoped_schema_author(&self) -> Result<bool> {
        let roster = self.engine().network.membership().roster();
        let answer = roster.has_scoped_schema_author();
        answer.map_err(siding_tables::from_members)
    }

    pub fn check_reach_to_read(&self, relation: &Relation) -> Result<()> {
        if !self.is_limited() {
            return Ok(());
        }
        let is_open = match relation {
            // Each row of a scoped one is checked when it is read.
            Relation::Table(table) => !table.is_temporary(),
            // What it reads is checked in its turn.
            Relation::View(_) => true,
            Relation::Virtual(it) => {
                self.catalog().sequence(it.oid).is_some()
                    || self.triggers.transition_rows(it.oid).is_some()
            }
        };
        if is_open {
            return Ok(());
        }
        Err(refusal(format_args!("use \"{}\"", relation.name())))
    }

    pub fn check_reach_to_write(&self, plan: &Prepared) -> Result<()> {
        if !self.is_limited() || plan.targets().next().is_none() {
            return Ok(());
        }
        self.take_course(Course::Storing, "both read other scopes and write rows")
    }

    pub fn check_reach_to_see(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        id: RowId,
        row: &[Value],
    ) -> Result<()> {
        let Some(grant) = self.running_grant() else {
            return Ok(());
        };
        let scopes = self.transaction.scopes_of_row(snapshot, table, id, row)?;
        if scopes.iter().all(|scope| grant.may_see(*scope)) {
            self.note_use_of(scopes);
            return Ok(());
        }
        self.limits.has_read_others.set(true);
        let action = format_args!("read other scopes in \"{}\" and store anything", table.name);
        self.take_course(Course::Reading, action)
            .inspect_err(|_| self.limits.was_refused_a_row.set(true))
    }

    /// Whether the running code may handle an error. A refusal tells it that a row lies in the range
    /// which it has scanned, so by trying range after range it could spell a value out.
    pub fn may_catch_errors(&self) -> bool {
        !self.is_limited() || !self.limits.was_refused_a_row.get()
    }

    /// Fails if limited code is about to update or delete a row that its author could not.
    pub fn check_reach_to_change(&self, table: &Arc<Table>, row: &LockedRow) -> Result<()> {
        let Some(grant) = self.running_grant() else {
            return Ok(());
        };
        let scopes = self.transaction.scopes_of_locked_row(row)?;
        let is_relative = grant.relatives.contains(table, &row.values);
        let is_allowed = |scope| grant.may_change(scope) || (is_relative && grant.is_rows(scope));
        if scopes.into_iter().all(is_allowed) {
            // An upsert finds its row without a scan, and can return it.
            self.note_use_of(scopes);
            return Ok(());
        }
        Err(refusal(format_args!(
            "change this row of \"{}\"",
            table.name
        )))
    }

    /// Fails if limited code has put these values in a scope where it may store nothing.
    pub fn check_reach_to_keep(&self, table: &Arc<Table>, row: &[Value]) -> Result<()> {
        let Some(grant) = self.running_grant() else {
            return Ok(());
        };
        let scope = self.transaction.scope_of_values(table, row)?;
        if grant.may_change(scope) || grant.is_rows(scope) {
            return Ok(());
        }
        Err(refusal(format_args!("put this row in \"{}\"", table.name)))
    }

    /// Fails if a trigger that was given the row `new` has made `result` of it, and may not.
    pub fn check_reach_to_return(&self, table: Oid, new: &Value, result: &Value) -> Result<()> {
        let Some(grant) = self.running_grant() else {
            return Ok(());
        };
        let (Some(new), Some(result)) = (new.as_record(), result.as_record()) else {
            return Ok(());
        };
        let mut values = new.values.iter().zip(&result.values);
        if values.all(|(before, after)| before.is_identical(after)) {
            return Ok(());
        }
        if grant.has_secrets_of_old_row {
            return Err(refusal("use OLD and change a row that moves to its scope"));
        }
        self.take_course(Course::Storing, "both read other scopes and change its row")?;
        let catalog = self.catalog();
        let Some(table) = catalog.table(table) else {
            return Ok(());
        };
        let before = self.with_generated_scope(table, &new.values);
        let after = self.with_generated_scope(table, &result.values);
        let deciding = siding_tables::deciding_columns(table);
        for (position, (one, other)) in before.iter().zip(after.iter()).enumerate() {
            if deciding.contains(&position) && !one.is_identical(other) {
                return self.check_reach_to_keep(table, &after);
            }
        }
        Ok(())
    }

    /// Fails if a limited trigger may have aimed an upsert at a row of another scope.
    ///
    /// A client offers row 2, of scope B. The trigger gives it the key of row 1, of scope A, and
    /// `ON CONFLICT DO UPDATE` then copies B's values there with the client's own rights.
    pub fn check_reach_to_divert(
        &self,
        table: &Arc<Table>,
        offered: &[Value],
        existing: &LockedRow,
    ) -> Result<()> {
        let (catalog, transaction) = (self.catalog(), &self.transaction);
        for trigger in catalog.triggers(table.oid) {
            let can_change_row = trigger.for_each_row
                && trigger.timing == Timing::Before
                && trigger.events.insert
                && transaction.is_enabled(trigger);
            let Some(function) = catalog
                .function(trigger.function)
                .filter(|_| can_change_row)
            else {
                continue;
            };
            let Some(author) = self.narrower_author_of_trigger(trigger, function)? else {
                continue;
            };
            let from = transaction.scope_of_values(table, offered)?;
            let to = transaction.scopes_of_locked_row(existing)?;
            let is_authors = |scope: Option<ScopeId>| scope.is_some_and(|it| author.contains(it));
            let stays_within = |to| from == to || (is_authors(from) && is_authors(to));
            if !to.into_iter().all(stays_within) {
                return Err(refusal("give its row the key of a row in another scope"));
            }
        }
        Ok(())
    }

    /// Fails if a limited trigger has stored something for the row `seen`, which later triggers have
    /// made `new` and so taken out of its author's scopes.
    ///
    /// A client offers a row in scope A, by the column's default. A's trigger copies it to an unscoped
    /// table, as it may for A's rows. A depot's trigger then gives the row to scope B.
    pub fn check_reach_to_reroute(
        &self,
        table: &Arc<Table>,
        trigger: &Trigger,
        seen: &[Value],
        new: &[Value],
    ) -> Result<()> {
        // The trigger of a row that limited code offers can store it only where that code could.
        if self.is_limited() {
            return Ok(());
        }
        let function = self.stored_function(trigger.function)?;
        let Some(author) = self.narrower_author_of_trigger(trigger, &function)? else {
            return Ok(());
        };
        let scope_of = |row| {
            let values = self.with_generated_scope(table, row);
            self.transaction.scope_of_values(table, &values)
        };
        let (from, to) = (scope_of(seen)?, scope_of(new)?);
        // The trigger can have made the first scope unknown, by deleting the row's parent.
        let was_anothers = from.is_some_and(|it| !author.contains(it));
        let is_authors = to.is_some_and(|it| author.contains(it));
        if from == to || was_anothers || is_authors {
            return Ok(());
        }
        Err(refusal(
            "store anything for a row that a later trigger gives to another scope",
        ))
    }

    /// Tells whoever creates a function on a node with scopes that it will be limited elsewhere.
    pub fn warn_of_reach(&self) {
        if !self.transaction.holds_everything() {
            let warning = error!(
                WARNING,
                "this node has scopes, so its functions and triggers are limited in what they do with rows of other scopes"
            );
            self.warn(warning.with_hint(
                "Create them on a depot if they change such rows, or store what they read there in another scope.",
            ));
        }
    }
}

fn refusal(action: impl Display) -> siding_values::Error {
    let error = error!(
        INSUFFICIENT_PRIVILEGE,
        "a function or a trigger that a node with other scopes has written cannot {action} here"
    );
    error.with_hint(
        "If it is trusted, have a superuser on a depot run its CREATE OR REPLACE FUNCTION, and drop and create its trigger.",
    )
}
