//! RAISE, ASSERT and GET DIAGNOSTICS: the errors that a program makes, and what it can learn of those that it catches.

use siding_values::{Error, Result, SqlState, Type, Value, bail, error};

use super::interpreter::Frame;
use super::program::{Raise, Sql};
use crate::memory::TextLimit;

impl Frame<'_> {
    fn text(&self, sql: &Sql) -> Result<Option<String>> {
        let (value, ty) = self.evaluate(sql)?;
        Ok((!value.is_null()).then(|| value.to_text(&ty, self.runner)))
    }

    /// Puts the arguments in the places of the percent signs.
    fn format(&self, format: &str, arguments: &[Sql]) -> Result<String> {
        let (mut message, mut arguments, mut characters) =
            (String::new(), arguments.iter(), format.chars().peekable());
        let mut limit = TextLimit::default();
        while let Some(character) = characters.next() {
            match (character == '%' && characters.next_if_eq(&'%').is_none())
                .then(|| arguments.next())
                .flatten()
            {
                Some(argument) => {
                    let text = self.text(argument)?;
                    let text = text.as_deref().unwrap_or("<NULL>");
                    limit.add(text.len(), self.runner)?;
                    message += text;
                }
                None => message.push(character),
            }
        }
        Ok(message)
    }

    pub fn raise(&self, raise: &Raise) -> Result<()> {
        let usual = match raise.severity {
            None => SqlState::RAISE_EXCEPTION,
            Some("WARNING") => SqlState::WARNING,
            Some(_) => SqlState::SUCCESSFUL_COMPLETION,
        };
        let (state, mut condition) = raise
            .condition
            .clone()
            .unwrap_or((usual, usual.to_string()));
        let mut message = raise
            .format
            .as_ref()
            .map(|format| self.format(format, &raise.arguments))
            .transpose()?;
        let mut report = Error::new(state, "");
        for (option, value) in &raise.options {
            let text = self.text(value)?.ok_or_else(|| {
                error!(
                    NULL_VALUE_NOT_ALLOWED,
                    "RAISE statement option cannot be null"
                )
            })?;
            let field = match option.as_str() {
                "errcode" => {
                    let state = SqlState::from_code(&text).or_else(|| SqlState::from_name(&text));
                    report.state = state.ok_or_else(|| {
                        error!(
                            UNDEFINED_OBJECT,
                            "unrecognized exception condition \"{text}\""
                        )
                    })?;
                    condition = text;
                    continue;
                }
                "message" => &mut message,
                "detail" => &mut report.detail,
                "hint" => &mut report.hint,
                "column" => &mut report.column,
                "constraint" => &mut report.constraint,
                "datatype" => &mut report.data_type,
                "table" => &mut report.table,
                "schema" => &mut report.schema,
                _ => bail!(
                    SYNTAX_ERROR,
                    "unrecognized RAISE statement option \"{option}\""
                ),
            };
            if field.replace(text).is_some() {
                bail!(
                    SYNTAX_ERROR,
                    "RAISE option already specified: {}",
                    option.to_uppercase()
                );
            }
        }
        report.message = message.unwrap_or(condition);
        let Some(severity) = raise.severity else {
            return Err(report);
        };
        self.runner
            .report(severity, report.with_context(self.context()));
        Ok(())
    }

    pub fn assert(&self, condition: &Sql, message: Option<&Sql>) -> Result<()> {
        if self.runner.values().get("plpgsql.check_asserts") == Some("off")
            || self.holds(condition)?
        {
            return Ok(());
        }
        let message = message
            .map(|message| self.text(message))
            .transpose()?
            .flatten();
        bail!(
            ASSERT_FAILURE,
            "{}",
            message.as_deref().unwrap_or("assertion failed")
        )
    }

    /// The error that is being handled, for a statement that needs one.
    pub fn caught(&self, statement: &str) -> Result<&Error> {
        let state = SqlState::from_code("0Z002").unwrap_or(SqlState::PLPGSQL_ERROR);
        self.caught.as_ref().ok_or_else(|| {
            Error::new(
                state,
                format!("{statement} cannot be used outside an exception handler"),
            )
        })
    }

    pub fn diagnostic(&self, item: &str, stacked: bool) -> Result<(Value, Type)> {
        let error = match item {
            "row_count" if !stacked => return Ok((Value::Int(self.row_count as i64), Type::INT8)),
            "pg_context" if !stacked => return Ok((self.context().into(), Type::TEXT)),
            _ => self.caught("GET STACKED DIAGNOSTICS")?,
        };
        let text = match item {
            "returned_sqlstate" => Some(error.state.as_str()),
            "message_text" => Some(error.message.as_str()),
            "pg_exception_detail" => error.detail.as_deref(),
            "pg_exception_hint" => error.hint.as_deref(),
            "pg_exception_context" => error.context.as_deref(),
            "column_name" => error.column.as_deref(),
            "constraint_name" => error.constraint.as_deref(),
            "pg_datatype_name" => error.data_type.as_deref(),
            "table_name" => error.table.as_deref(),
            "schema_name" => error.schema.as_deref(),
            _ => bail!(SYNTAX_ERROR, "unrecognized GET DIAGNOSTICS item \"{item}\""),
        };
        Ok((text.unwrap_or_default().into(), Type::TEXT))
    }
}
