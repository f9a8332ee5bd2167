//! PL/pgSQL's cursors. A cursor variable holds the name of one of the session's portals.

use siding_syntax::ast::{self, FetchDirection};
use siding_values::{Error, Result, Type, Value, bail, error};

use super::interpreter::Frame;
use super::program::{Slot, Source, Sql, Target};
use crate::memory::Budget;

impl<'a> Frame<'a> {
    pub fn cursor_name(&self, cursor: Slot) -> Result<&str> {
        let null = || {
            error!(
                NULL_VALUE_NOT_ALLOWED,
                "cursor variable \"{}\" is null", self.program.variables[cursor].name
            )
        };
        self.values[cursor].as_str().ok_or_else(null)
    }

    /// The query of a declared cursor, after its parameters are set.
    pub fn cursor_query(&mut self, cursor: Slot, arguments: &[Sql]) -> Result<&'a Sql> {
        let declared = self.program.variables[cursor].cursor.as_ref();
        let (parameters, query) =
            declared.ok_or_else(|| Error::internal("the cursor has no query"))?;
        parameters
            .iter()
            .zip(arguments)
            .try_for_each(|(slot, argument)| self.declare(*slot, Some(argument)))?;
        Ok(query)
    }

    pub fn open(&mut self, cursor: Slot, source: &Source) -> Result<()> {
        if self.values[cursor].is_null() {
            self.values[cursor] = format!(
                "<unnamed portal {}>",
                self.runner.session.portals_opened.get() + 1
            )
            .into();
        }
        let (runner, name) = (self.runner, self.cursor_name(cursor)?.to_owned());
        self.with_statement(source, |statement, inputs| {
            let ast::Statement::Data(statement) = statement.clone() else {
                bail!(
                    INVALID_CURSOR_DEFINITION,
                    "cannot open this statement as a cursor"
                );
            };
            runner.declare(
                &ast::DeclareCursor {
                    name,
                    binary: false,
                    scroll: None,
                    hold: false,
                    statement,
                },
                inputs,
            )
        })
    }

    /// A direction with its number computed.
    pub fn counted(
        &self,
        mut direction: FetchDirection,
        count: Option<&Sql>,
    ) -> Result<FetchDirection> {
        use FetchDirection::{Absolute, Backward, Forward, Relative};
        if let Some(count) = count {
            let (Absolute(number) | Backward(number) | Forward(number) | Relative(number)) =
                &mut direction;
            let null = || {
                error!(
                    NULL_VALUE_NOT_ALLOWED,
                    "relative or absolute cursor position is null"
                )
            };
            *number = self
                .evaluate_as(count, &Type::INT4)?
                .as_int()
                .ok_or_else(null)?;
        }
        Ok(direction)
    }

    /// FETCH, or MOVE if there are no targets.
    pub fn fetch(
        &mut self,
        cursor: Slot,
        direction: FetchDirection,
        targets: &[Target],
    ) -> Result<()> {
        let mut results = self
            .runner
            .fetch(self.cursor_name(cursor)?, direction, false)?;
        let rows: Vec<Vec<Value>> = results.rest(self.runner, &mut Budget::new(self.runner))?;
        self.row_count = rows.len() as u64;
        self.set_found(!rows.is_empty());
        self.assign_row(
            targets,
            rows.first().map(Vec::as_slice),
            results.columns().unwrap_or_default(),
        )
    }
}
