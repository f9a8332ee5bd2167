//! Runs any statement but those that need the client or end a transaction, which the session runs itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_query::{ExplainOptions, OutputColumn};
use siding_syntax::ast::{self, Discard, NamedOption, OptionValue, Statement, TransactionControl};
use siding_tables::catalog::{Deferral, Relation, TEMPORARY_SCHEMA};
use siding_tables::rights::Privilege;
use siding_tables::{Oid, TableLock, Wait};
use siding_values::{Error, Result, Type, Value, bail, error};

use crate::Notification;
use crate::names::{Found, column_position, undefined_relation, undefined_schema};
use crate::runner::{Effect, Runner};
use crate::settings::{DEFINITIONS, parse_boolean};
use crate::statement::{Inputs, PlanCache, Results};

/// Whether a statement takes its transaction's one snapshot, as all do in PostgreSQL but these.
fn counts_as_query(statement: &Statement) -> bool {
    !matches!(
        statement,
        Statement::Transaction(_)
            | Statement::Lock { .. }
            | Statement::Set { .. }
            | Statement::Reset(_)
            | Statement::Show(_)
            | Statement::SetConstraints { .. }
            | Statement::Fetch { .. }
            | Statement::Listen(_)
            | Statement::Unlisten(_)
            | Statement::Notify { .. }
            | Statement::Checkpoint
    )
}

fn changes_the_session(statement: &Statement) -> bool {
    match statement {
        Statement::Declare(cursor) => cursor.hold,
        Statement::Prepare { .. }
        | Statement::Deallocate(_)
        | Statement::Discard(_)
        | Statement::Listen(_)
        | Statement::Unlisten(_) => true,
        _ => false,
    }
}

impl Runner {
    /// Runs a statement, or for a query or a write only starts it.
    pub fn execute(&self, statement: &Statement, inputs: Inputs) -> Result<Results> {
        self.forget_snapshot();
        self.show_hidden_rows_to_dump();
        let results = self.dispatch(statement, inputs)?;
        if self.in_block.get() && self.depth.get() == 0 && counts_as_query(statement) {
            self.pin_snapshot();
        }
        Ok(results)
    }

    fn dispatch(&self, statement: &Statement, inputs: Inputs) -> Result<Results> {
        if self.is_confined.get() && changes_the_session(statement) {
            self.check_unconfined("change the session")?;
        }
        match statement {
            Statement::Data(statement) => self.start(statement, inputs),
            Statement::Definition(definition) => self.define(definition, inputs).map(Results::done),
            Statement::Show(name) => self.show_rows(name.as_deref()),
            Statement::Fetch {
                cursor,
                direction,
                discard,
            } => self.fetch(cursor, *direction, *discard),
            Statement::Execute { name, arguments } => {
                self.execute_prepared(name, arguments, inputs)
            }
            Statement::Call(call) => self.call_procedure(call, inputs),
            Statement::Explain { options, statement } => {
                self.explain(statement, explain_options(options)?, inputs)
            }
            _ => self.command(statement, inputs).map(Results::done),
        }
    }

    /// Runs a statement that gives only a tag.
    fn command(&self, statement: &Statement, inputs: Inputs) -> Result<&'static str> {
        self.check_not_attempting()?;
        let (outcome, tag) = match statement {
            Statement::Set { name, value, local } => {
                self.needs_block("SET LOCAL")
                    .filter(|_| *local)
                    .into_iter()
                    .for_each(|warning| self.warn(warning));
                (
                    self.set(name, self.setting_text(name, value)?.as_deref(), *local),
                    "SET",
                )
            }
            Statement::Reset(Some(name)) => (self.set(name, None, false), "RESET"),
            Statement::Reset(None) => (self.reset_all(), "RESET"),
            Statement::Transaction(TransactionControl::Set(modes)) => {
                self.needs_block("SET TRANSACTION")
                    .into_iter()
                    .for_each(|warning| self.warn(warning));
                (self.set_modes(*modes), "SET")
            }
            Statement::Transaction(TransactionControl::SetDefault(modes)) => {
                (self.set_default_modes(*modes), "SET")
            }
            Statement::SetConstraints { names, deferred } => {
                (self.set_constraints(names, *deferred), "SET CONSTRAINTS")
            }
            Statement::Discard(what) => return self.discard(*what),
            Statement::Declare(cursor) => (self.declare(cursor, inputs), "DECLARE CURSOR"),
            Statement::Close(None) => (self.close(None), "CLOSE CURSOR ALL"),
            Statement::Close(name) => (self.close(name.as_deref()), "CLOSE CURSOR"),
            Statement::Prepare {
                name,
                parameters,
                statement,
            } => (self.prepare_as(name, parameters, statement), "PREPARE"),
            Statement::Deallocate(None) => (self.deallocate(None), "DEALLOCATE ALL"),
            Statement::Deallocate(name) => (self.deallocate(name.as_deref()), "DEALLOCATE"),
            Statement::Listen(channel) => (self.listen(channel), "LISTEN"),
            Statement::Unlisten(channel) => (self.unlisten(channel.as_deref()), "UNLISTEN"),
            Statement::Notify { channel, payload } => (self.notify(channel, payload), "NOTIFY"),
            Statement::Do { language, body } => {
                self.transaction.note_script();
                (self.run_block(language.as_deref(), body), "DO")
            }
            Statement::Lock {
                tables,
                mode,
                no_wait,
            } => (self.lock(tables, *mode, *no_wait), "LOCK TABLE"),
            Statement::Truncate {
                tables,
                restart_identity,
                cascade,
            } => (
                self.truncate(tables, *restart_identity, *cascade),
                "TRUNCATE TABLE",
            ),
            Statement::Vacuum {
                analyze_only: true,
                tables,
                ..
            } => (self.check_names(tables), "ANALYZE"),
            Statement::Vacuum {
                options, tables, ..
            } => (self.vacuum(options, tables), "VACUUM"),
            Statement::Reindex { target, .. } => (self.reindex(target), "REINDEX"),
            // Every commit is on disk already.
            Statement::Checkpoint => (Ok(()), "CHECKPOINT"),
            Statement::Copy(_) => bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot COPY to or from the client in a function"
            ),
            _ => bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot begin or end a transaction in a function"
            ),
        };
        outcome.map(|()| tag)
    }

    /// The columns of a statement's result, given those of the query within it.
    pub fn columns_of(
        &self,
        statement: &Statement,
        planned: Option<Vec<OutputColumn>>,
    ) -> Result<Option<Vec<OutputColumn>>> {
        Ok(match statement {
            Statement::Data(_) => planned,
            Statement::Call(_) => {
                planned.filter(|columns| !columns.iter().all(|column| column.ty.is(&Type::VOID)))
            }
            Statement::Show(name) => Some(show_columns(name.as_deref())),
            Statement::Explain { options, .. } => Some(explain_columns(explain_options(options)?)),
            Statement::Execute { name, .. } => self
                .session
                .prepared_statement(name)
                .ok()
                .and_then(|found| found.columns.clone()),
            Statement::Fetch {
                cursor,
                discard: false,
                ..
            } => self
                .session
                .portal(cursor, "cursor")
                .ok()
                .and_then(|portal| portal.columns.clone()),
            _ => None,
        })
    }

    fn show_rows(&self, name: Option<&str>) -> Result<Results> {
        let rows = match name {
            Some(name) => {
                let secrecy = self.secrecy_of_setting(name);
                self.session.secrets.borrow_mut().produce(secrecy);
                vec![vec![self.show(name)?.into()]]
            }
            None => self
                .settings_list()
                .into_iter()
                .map(|(name, value)| vec![name.into(), value.into(), "".into()])
                .collect(),
        };
        Ok(Results::listed(show_columns(name), rows, "SHOW"))
    }

    fn prepare_as(
        &self,
        name: &str,
        types: &[ast::TypeName],
        statement: &ast::DataStatement,
    ) -> Result<()> {
        // It could take the name of one that the client is going to execute.
        if self.may_become_superuser() {
            self.check_own_code("prepare a statement for a superuser")?;
        }
        let types = types
            .iter()
            .map(|ty| Ok(self.resolve_type(ty)?.without_typmod()))
            .collect::<Result<_>>()?;
        let text = Arc::clone(&self.session.activity.progress.lock().query);
        let mut statement = self.prepare(text, Some(Statement::Data(statement.clone())), types)?;
        statement.from_sql = true;
        self.keep_statement(name, statement)
    }

    fn deallocate(&self, name: Option<&str>) -> Result<()> {
        if let Some(name) = name {
            self.session.prepared_statement(name)?;
        }
        let stays = |other: &str| other.is_empty() || name.is_some_and(|name| name != other);
        self.session
            .statements
            .borrow_mut()
            .retain(|other, _| stays(other));
        Ok(())
    }

    fn arguments(&self, name: &str, given: &[ast::Expr], inputs: Inputs) -> Result<Vec<Value>> {
        let statement = self.session.prepared_statement(name)?;
        let types = &*statement.current_types(self);
        if given.len() != types.len() && !types.is_empty() {
            bail!(
                SYNTAX_ERROR,
                "wrong number of parameters for prepared statement \"{name}\""
            );
        }
        let evaluate = |(argument, ty)| {
            self.evaluate(
                argument,
                Some(ty),
                Inputs {
                    cache: &PlanCache::default(),
                    ..inputs
                },
            )
        };
        let (totals, mut totals_in_arguments) = (&self.session.totals, Vec::new());
        let values = given.iter().zip(types).map(|pair| {
            let (value, _) = evaluate(pair)?;
            totals_in_arguments.push(totals.latest());
            Ok(value)
        });
        let values = values.collect();
        self.session.secrets.borrow_mut().execute_prepared();
        if totals_in_arguments.iter().any(|it| !it.is_empty()) {
            totals.execute(Default::default(), totals_in_arguments);
        }
        values
    }

    fn execute_prepared(
        &self,
        name: &str,
        arguments: &[ast::Expr],
        inputs: Inputs,
    ) -> Result<Results> {
        self.check_stack()?;
        let statement = self.session.prepared_statement(name)?;
        let Some(tree) = &statement.tree else {
            return Ok(Results::done("EXECUTE"));
        };
        let results = self.execute(
            tree,
            statement.inputs(
                &statement.current_types(self),
                &self.arguments(name, arguments, inputs)?,
            ),
        )?;
        crate::statement::check_columns(statement.columns.as_deref(), results.columns())?;
        Ok(results)
    }

    fn explain(
        &self,
        statement: &Statement,
        options: ExplainOptions,
        inputs: Inputs,
    ) -> Result<Results> {
        self.check_stack()?;
        let plan = match statement {
            Statement::Data(statement) => self.plan(statement, inputs)?,
            Statement::Declare(cursor) => self.plan(&cursor.statement, inputs)?,
            Statement::Execute { name, arguments } => {
                let (prepared, arguments) = (
                    self.session.prepared_statement(name)?,
                    self.arguments(name, arguments, inputs)?,
                );
                let tree = prepared
                    .tree
                    .as_ref()
                    .ok_or_else(|| Error::unsupported("EXPLAIN of an empty statement"))?;
                return self.explain(
                    tree,
                    options,
                    prepared.inputs(&prepared.current_types(self), &arguments),
                );
            }
            _ => return Err(Error::unsupported("EXPLAIN of this statement")),
        };
        if options.analyze {
            self.check_may_run(&plan)?;
        }
        let lines = plan.explain(self, self.snapshot(), inputs.values.to_vec(), options)?;
        Ok(Results::listed(
            explain_columns(options),
            lines.into_iter().map(|line| vec![line.into()]).collect(),
            "EXPLAIN",
        ))
    }

    /// NOTIFY and `pg_notify`. Only this node's sessions hear it.
    pub fn notify(&self, channel: &str, payload: &str) -> Result<()> {
        if channel.is_empty() || channel.len() > 63 {
            bail!(
                INVALID_PARAMETER_VALUE,
                "channel name {}",
                if channel.is_empty() {
                    "cannot be empty"
                } else {
                    "too long"
                }
            );
        } else if payload.len() >= 8000 {
            bail!(INVALID_PARAMETER_VALUE, "payload string too long");
        }
        let process_id = self.session.activity.process_id;
        let notification = Notification {
            process_id,
            channel: channel.into(),
            payload: payload.into(),
        };
        self.defer_holding(
            Effect::Notify(notification),
            &[channel.into(), payload.into()],
        )
    }

    fn discard(&self, what: Discard) -> Result<&'static str> {
        let drop_temporary = || {
            self.drop_quietly(crate::ddl::contents_of_schema(
                &self.catalog(),
                TEMPORARY_SCHEMA,
            ))
        };
        match what {
            // A plan is never stale, so there is nothing to gain by forgetting one.
            Discard::Plans => Ok("DISCARD PLANS"),
            Discard::Temporary => drop_temporary().map(|()| "DISCARD TEMP"),
            Discard::Sequences => {
                self.session.connection.forget_sequences();
                Ok("DISCARD SEQUENCES")
            }
            Discard::All => {
                self.check_outside_block("DISCARD ALL")?;
                self.close(None)?;
                self.set("session_authorization", None, false)?;
                self.set("role", None, false)?;
                self.reset_all()?;
                self.deallocate(None)?;
                self.defer(Effect::Unlisten(None));
                self.session.connection.unlock_all_advisory();
                self.session.connection.forget_sequences();
                drop_temporary().map(|()| "DISCARD ALL")
            }
        }
    }

    fn lock(&self, tables: &[ast::Name], mode: TableLock, no_wait: bool) -> Result<()> {
        self.needs_block("LOCK TABLE").map_or(Ok(()), Err)?;
        let wait = if no_wait { Wait::Fail } else { Wait::Block };
        for name in tables {
            self.check_any_on_name(name, privileges_to_lock(mode))?;
            let relation = self
                .lock_relation(name, mode, wait)?
                .ok_or_else(|| undefined_relation(name))?;
            self.check_any(relation.oid(), privileges_to_lock(mode))?;
            self.lock_sources(relation.oid(), mode, wait)?;
        }
        Ok(())
    }

    /// If a relation is a view, locks the tables and views that it reads, and theirs in turn.
    fn lock_sources(&self, relation: Oid, mode: TableLock, wait: Wait) -> Result<()> {
        let (mut waiting, mut seen) = (vec![relation], BTreeSet::from([relation]));
        while let Some(locked) = waiting.pop() {
            let catalog = self.catalog();
            let Some(Relation::View(view)) = catalog.relation(locked) else {
                continue;
            };
            for &source in &view.query.depends_on {
                let is_lockable = match catalog.relation(source) {
                    Some(Relation::Table(table)) => table.materialized.is_none(),
                    Some(Relation::View(_)) => true,
                    _ => false,
                };
                if is_lockable && seen.insert(source) {
                    let through =
                        (!siding_query::has_option(view, "security_invoker")).then_some(locked);
                    self.check_any_through(through, source, privileges_to_lock(mode))?;
                    self.transaction.lock_table(source, mode, wait)?;
                    waiting.push(source);
                }
            }
        }
        Ok(())
    }

    fn set_constraints(&self, names: &[ast::Name], deferred: bool) -> Result<()> {
        self.needs_block("SET CONSTRAINTS")
            .into_iter()
            .for_each(|warning| self.warn(warning));
        let catalog = self.catalog();
        let mut chosen = Vec::new();
        for name in names {
            self.check_schema_of(name)?;
            let in_schema = |schema| {
                let mut found = Vec::new();
                for table in catalog.tables().filter(|table| table.schema == schema) {
                    let constraints = table
                        .constraints
                        .iter()
                        .filter(|constraint| constraint.name == name.name);
                    found.extend(
                        constraints.map(|constraint| (constraint.oid, constraint.deferral)),
                    );
                    let triggers = catalog
                        .triggers(table.oid)
                        .iter()
                        .filter(|trigger| trigger.name == name.name);
                    found.extend(
                        triggers.filter_map(|trigger| Some((trigger.oid, trigger.deferral?))),
                    );
                }
                Some(found).filter(|found| !found.is_empty())
            };
            let Some(found) = self.schemas_for(name)?.into_iter().find_map(in_schema) else {
                bail!(
                    UNDEFINED_OBJECT,
                    "constraint \"{}\" does not exist",
                    name.name
                );
            };
            if deferred
                && found
                    .iter()
                    .any(|(_, deferral)| *deferral == Deferral::NotDeferrable)
            {
                bail!(
                    WRONG_OBJECT_TYPE,
                    "constraint \"{}\" is not deferrable",
                    name.name
                );
            }
            chosen.extend(found.iter().map(|(oid, _)| oid));
        }
        self.transaction
            .set_constraints((!names.is_empty()).then_some(&chosen), deferred)?;
        self.fire_postponed(false)
    }

    fn vacuum(&self, options: &[NamedOption], tables: &[(ast::Name, Vec<String>)]) -> Result<()> {
        self.check_outside_block("VACUUM")?;
        self.check_names(tables)?;
        if crate::vacuum::is_full(options)? {
            crate::vacuum::rewrite_files(self, tables)?;
        }
        Ok(())
    }

    /// All that a plain VACUUM and ANALYZE have to do: the store compacts itself, and plans use only exact counts.
    fn check_names(&self, tables: &[(ast::Name, Vec<String>)]) -> Result<()> {
        for (name, columns) in tables {
            let found = self
                .find_relation(name)?
                .ok_or_else(|| undefined_relation(name))?;
            if let Found::Stored(Relation::Table(table)) = found {
                columns
                    .iter()
                    .try_for_each(|column| column_position(&table, column).map(drop))?;
            }
        }
        Ok(())
    }

    /// An index never bloats, so applications that rebuild theirs by habit have nothing to wait for.
    fn reindex(&self, target: &ast::ReindexTarget) -> Result<()> {
        match target {
            ast::ReindexTarget::Index(name) | ast::ReindexTarget::Table(name) => {
                self.check_owner_of_relation(name)?;
                self.check_names(&[(name.clone(), Vec::new())])?
            }
            ast::ReindexTarget::Schema(name) => {
                _ = self
                    .schema_oid(name)
                    .ok_or_else(|| undefined_schema(name))?
            }
            ast::ReindexTarget::Database => {}
        }
        let notice = error!(
            SUCCESSFUL_COMPLETION,
            "no index was rebuilt, as the store keeps its indexes compact"
        );
        self.notice(
            notice.with_hint("SELECT * FROM siding.check() compares every index with its rows."),
        );
        Ok(())
    }
}

/// A lock takes one of these.
fn privileges_to_lock(mode: TableLock) -> &'static [Privilege] {
    use Privilege::*;
    match mode {
        TableLock::AccessShare => &[Select],
        TableLock::RowExclusive => &[Insert, Update, Delete, Truncate],
        _ => &[Update, Delete, Truncate],
    }
}

fn column(name: &str, ty: Type) -> OutputColumn {
    OutputColumn {
        name: name.to_owned(),
        ty,
        origin: None,
    }
}

fn show_columns(name: Option<&str>) -> Vec<OutputColumn> {
    let Some(name) = name else {
        return ["name", "setting", "description"]
            .map(|name| column(name, Type::TEXT))
            .into();
    };
    let known = DEFINITIONS
        .iter()
        .find(|setting| setting.name.eq_ignore_ascii_case(name));
    vec![column(
        known.map_or(name, |setting| setting.name),
        Type::TEXT,
    )]
}

fn explain_columns(options: ExplainOptions) -> Vec<OutputColumn> {
    vec![column(
        "QUERY PLAN",
        if options.json { Type::JSON } else { Type::TEXT },
    )]
}

fn explain_options(given: &[NamedOption]) -> Result<ExplainOptions> {
    let mut options = ExplainOptions {
        costs: true,
        ..ExplainOptions::default()
    };
    let (mut timing, mut summary) = (None, None);
    for NamedOption { name, value } in given {
        let text = if let OptionValue::Text(text) = value {
            text.as_str()
        } else {
            "on"
        };
        let flag = || {
            parse_boolean(text)
                .ok_or_else(|| error!(SYNTAX_ERROR, "{name} requires a Boolean value"))
        };
        match (name.as_str(), text) {
            ("analyze", _) => options.analyze = flag()?,
            ("verbose", _) => options.verbose = flag()?,
            ("costs", _) => options.costs = flag()?,
            ("timing", _) => timing = Some(flag()?),
            ("summary", _) => summary = Some(flag()?),
            ("buffers", _) => options.buffers = flag()?,
            // Each adds lines only where it has something to count, which here is nowhere.
            ("wal" | "settings", _) => _ = flag()?,
            ("format", "text" | "json") => options.json = text == "json",
            ("format", "xml" | "yaml") => {
                return Err(Error::unsupported(format_args!("EXPLAIN in {text}")));
            }
            ("format", _) => {
                bail!(
                    INVALID_PARAMETER_VALUE,
                    "unrecognized value for EXPLAIN option \"format\": \"{text}\""
                )
            }
            _ => bail!(SYNTAX_ERROR, "unrecognized EXPLAIN option \"{name}\""),
        }
    }
    (options.timing, options.summary) = (
        timing.unwrap_or(options.analyze),
        summary.unwrap_or(options.analyze),
    );
    Ok(options)
}
