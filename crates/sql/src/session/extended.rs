//! The extended protocol: Parse, Bind, Describe, Execute, Close and Sync.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use siding_query::OutputColumn;
use siding_syntax::ast::{self, DataStatement};
use siding_values::{Result, Type, Value, bail, error, timestamp_now};

use super::{Session, output};
use crate::memory::Budget;
use crate::portal::Portal;
use crate::runner::Runner;
use crate::statement::locate;
use crate::{Client, Format, Reply};

impl Session {
    /// Prepares a statement. A type OID of 0 is inferred. The caller sends ParseComplete.
    pub fn parse(&mut self, name: &str, sql: &str, parameter_types: &[u32]) -> Result<()> {
        self.guard(|session| {
            if name.is_empty() && session.reuse_parse(sql, parameter_types)? {
                return Ok(());
            }
            // What is kept of it is counted once it is known.
            Budget::to_parse_request(&session.state, sql)?;
            let mut statements = siding_syntax::parse(sql)?;
            if statements.len() > 1 {
                bail!(
                    SYNTAX_ERROR,
                    "cannot insert multiple commands into a prepared statement"
                );
            }
            let tree = statements
                .pop()
                .map(|parsed| parsed.statement)
                .transpose()?;
            session.start_statement(tree.as_ref(), timestamp_now())?;
            let is_kept = name.is_empty() && matches!(tree, Some(ast::Statement::Data(_)));
            let prepare = |runner: &Runner| {
                let find = |&oid| match oid {
                    0 => Ok(Type::UNKNOWN),
                    oid => runner.type_by_oid(oid).ok_or_else(|| {
                        error!(UNDEFINED_OBJECT, "type with OID {oid} does not exist")
                    }),
                };
                let types = parameter_types.iter().map(find).collect::<Result<_>>()?;
                runner
                    .prepare(sql.into(), tree, types)
                    .map_err(|error| locate(error, sql))
            };
            let Some(runner) = session.runner.as_ref().filter(|_| is_kept) else {
                return session
                    .with_any_runner(|runner| runner.keep_statement(name, prepare(runner)?));
            };
            let statement = session
                .templates
                .keep_parse(runner, parameter_types, || prepare(runner))?;
            session
                .state
                .statements
                .borrow_mut()
                .insert(String::new(), statement);
            Ok(())
        })
    }

    /// Makes an earlier statement the unnamed one again, if it is what this Parse would give.
    fn reuse_parse(&mut self, sql: &str, parameter_types: &[u32]) -> Result<bool> {
        if self.failed_block().is_some() || !self.templates.knows_parse(sql) {
            return Ok(false);
        }
        self.start_statement(None, timestamp_now())?;
        let runner = self.runner.as_ref().expect("a statement has started");
        let Some(statement) = self.templates.find_parse(runner, sql, parameter_types) else {
            return Ok(false);
        };
        if !statement.reserve(runner)? {
            return Ok(false);
        }
        runner.pin_snapshot();
        self.state
            .statements
            .borrow_mut()
            .insert(String::new(), statement);
        Ok(true)
    }

    /// Lends a transaction even where there is none: in a failed block, whose ROLLBACK must be prepared and bound too.
    fn with_any_runner<T>(&self, work: impl FnOnce(&Runner) -> Result<T>) -> Result<T> {
        match &self.runner {
            Some(runner) => work(runner),
            None => work(&Runner::begin(&self.state, timestamp_now())),
        }
    }

    /// Makes a portal. Each list of formats is empty (all text), one for all, or one for each. The caller sends BindComplete.
    pub fn bind(
        &mut self,
        portal: &str,
        statement: &str,
        parameter_formats: &[Format],
        parameters: &[Option<Bytes>],
        result_formats: &[Format],
    ) -> Result<()> {
        self.guard(|session| {
            let prepared = session.state.prepared_statement(statement)?;
            let now = session.announce(Arc::clone(&prepared.text));
            session.start_statement(prepared.tree.as_ref(), now)?;
            let (given, wanted) = (parameters.len(), prepared.parameter_types.len());
            if given != wanted {
                bail!(
                    PROTOCOL_VIOLATION,
                    "bind message supplies {given} parameters, but prepared statement \"{statement}\" requires {wanted}"
                );
            }
            check_formats(parameter_formats, given, "parameter")?;
            let bound = session.with_any_runner(|runner| {
                prepared.pin_snapshot(runner)?;
                prepared.revalidate(runner).map_err(|error| locate(error, &prepared.text))?;
                let columns = match &prepared.tree {
                    Some(tree) => runner.columns_of(tree, prepared.columns.clone())?,
                    None => None,
                };
                if let Some(columns) = &columns {
                    check_formats(result_formats, columns.len(), "result")?;
                }
                let arguments = decode(runner, &prepared.current_types(runner), parameter_formats, parameters)?;
                let mut bound = Portal::new(runner, Arc::clone(&prepared.text), columns, result_formats.to_vec());
                if !portal.is_empty() {
                    let kept = arguments.iter().map(Value::memory_size).sum::<usize>();
                    bound.reserve(runner, portal.len() + prepared.text.len() + kept)?;
                }
                bound.bound = Some((Rc::clone(&prepared), arguments));
                Ok(bound)
            })?;
            // A query sees the data as of Bind. Only a named portal can be left while another statement runs.
            if !portal.is_empty() && matches!(prepared.tree, Some(ast::Statement::Data(DataStatement::Query(_)))) {
                bound.resume(session.runner()?)?;
            }
            session.state.keep_portal(portal, bound)
        })
    }

    /// Sends ParameterDescription, then RowDescription or NoData.
    pub fn describe_statement(&mut self, name: &str, client: &mut dyn Client) -> Result<()> {
        self.answer(client, |session, client| {
            let statement = session.state.prepared_statement(name)?;
            let types: Vec<u32> = statement.parameter_types.iter().map(Type::oid).collect();
            client.send(Reply::ParameterDescription(&types))?;
            session.describe(statement.columns.as_deref(), &[], client)
        })
    }

    /// Sends RowDescription or NoData.
    pub fn describe_portal(&mut self, name: &str, client: &mut dyn Client) -> Result<()> {
        self.answer(client, |session, client| {
            let portal = session.state.portal(name, "portal")?;
            session.describe(portal.columns.as_deref(), &portal.formats, client)
        })
    }

    fn describe(
        &self,
        columns: Option<&[OutputColumn]>,
        formats: &[Format],
        client: &mut dyn Client,
    ) -> Result<()> {
        match (columns, self.failed_block()) {
            (None, _) => client.send(Reply::NoData),
            (Some(_), Some(error)) => Err(error),
            (Some(columns), None) => output::describe(columns, formats, client),
        }
    }

    /// Runs a portal to its end, or for `max_rows` rows if that is not 0.
    pub fn execute(&mut self, portal: &str, max_rows: u64, client: &mut dyn Client) -> Result<()> {
        self.answer(client, |session, client| {
            // A failed transaction has closed its portals, and that it failed is what the client should hear.
            let portal = session
                .state
                .portal(portal, "portal")
                .map_err(|error| session.failed_block().unwrap_or(error))?;
            let tree = match &portal.bound {
                Some((statement, _)) if statement.tree.is_none() => {
                    return client.send(Reply::EmptyQuery);
                }
                Some((statement, _)) => statement.tree.as_ref(),
                None => None,
            };
            session.start_statement(tree, timestamp_now())?;
            if let Some(tag) = tree
                .map(|tree| session.control_or_copy(tree, client))
                .transpose()?
                .flatten()
            {
                return session.complete(&tag, client);
            }
            session.failed_block().map_or(Ok(()), Err)?;
            session
                .send_rows(&portal, max_rows, client)
                .map_err(|error| locate(error, &portal.text))
        })
    }

    fn send_rows(&mut self, portal: &Portal, max_rows: u64, client: &mut dyn Client) -> Result<()> {
        let runner = self.runner.as_ref().expect("a statement has started");
        let mut cursor = portal.resume(runner)?;
        cursor.check_not_done()?;
        let mut sent = 0;
        while let Some((row, columns)) = cursor.next(runner)? {
            output::send_row(
                runner,
                row,
                columns,
                &portal.formats,
                &mut self.row_buffer,
                client,
            )?;
            sent += 1;
            if sent == max_rows {
                cursor.suspend(runner);
                return client.send(Reply::PortalSuspended);
            }
        }
        self.complete(&cursor.results.tag(sent), client)
    }

    /// Forgets a prepared statement, if it exists. The caller sends CloseComplete.
    pub fn close_statement(&mut self, name: &str) {
        self.state.statements.borrow_mut().remove(name);
    }

    /// Forgets a portal, if it exists. The caller sends CloseComplete.
    pub fn close_portal(&mut self, name: &str) {
        self.state.portals.borrow_mut().remove(name);
    }

    /// Commits the implicit transaction, if one is open. [`Session::ready`] comes next, whatever the result.
    pub fn sync(&mut self, client: &mut dyn Client) -> Result<()> {
        self.answer(client, |session, _| session.commit_implicit())
    }
}

fn check_formats(formats: &[Format], wanted: usize, kind: &str) -> Result<()> {
    if formats.len() > 1 && formats.len() != wanted {
        bail!(
            PROTOCOL_VIOLATION,
            "bind message has {} {kind} formats but needs {wanted}",
            formats.len()
        );
    }
    Ok(())
}

fn decode(
    runner: &Runner,
    types: &[Type],
    formats: &[Format],
    parameters: &[Option<Bytes>],
) -> Result<Vec<Value>> {
    let decode = |(index, (bytes, ty)): (usize, (&Option<Bytes>, &Type))| {
        crate::copy::read_value(
            runner,
            bytes.as_deref(),
            ty,
            output::format_at(formats, index),
        )
        .map_err(|error| error.with_context(format!("parameter ${}", index + 1)))
    };
    parameters
        .iter()
        .zip(types)
        .enumerate()
        .map(decode)
        .collect()
}
