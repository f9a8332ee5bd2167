//! COPY between a client and a table, in text, CSV or binary.

mod encoding;
mod options;
mod read_ahead;
mod reader;
mod writer;

use std::sync::Arc;

use options::{CopyFormat, Header, Options};
use read_ahead::{Batch, ReadAhead};
use reader::{Reader, Record};
use siding_query::Loader;
use siding_syntax::ast::{self, CopyDirection, CopyStatement, DataStatement, NamedOption};
use siding_tables::{Table, TableLock};
use siding_values::{
    Coercion, Context, Error, Expr, Field, Result, Type, Value, bail, error, validate_utf8,
};

use crate::names::column_position;
use crate::privacy::Filling;
use crate::runner::Runner;
use crate::statement::{Inputs, PlanCache};
use crate::{Client, Format, Reply};

/// For a domain or an array of one: the type that reads its values unchecked.
fn without_domain(ty: &Type) -> Option<Type> {
    let element = ty.base().element().and_then(|it| without_domain(&it));
    match element {
        Some(element) => element.array().ok(),
        None => ty.as_domain().map(|_| ty.base().clone()),
    }
}

/// Reads a value as a client sends it, in a parameter or a field of COPY.
pub fn read_value(
    runner: &dyn Context,
    bytes: Option<&[u8]>,
    ty: &Type,
    format: Format,
) -> Result<Value> {
    match (bytes, format) {
        (Some(bytes), Format::Text) => {
            Value::from_text(validate_utf8(bytes)?, ty, runner)?.unless_too_large(bytes)
        }
        (Some(bytes), Format::Binary) => {
            Value::from_binary(bytes, ty, runner)?.unless_too_large(bytes)
        }
        (None, _) if ty.as_domain().is_some() => {
            Value::Null.cast(ty.base(), ty, Coercion::Assignment, runner)
        }
        (None, _) => Ok(Value::Null),
    }
}

impl Options {
    fn value_format(&self) -> Format {
        if self.format == CopyFormat::Binary {
            Format::Binary
        } else {
            Format::Text
        }
    }
}

/// The positions of the named columns, or of all that are not generated.
fn copied_columns(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    if names.is_empty() {
        return Ok((0..table.columns.len())
            .filter(|&position| table.columns[position].generated.is_none())
            .collect());
    }
    let mut positions = Vec::new();
    for name in names {
        let position = column_position(table, name)?;
        if table.columns[position].generated.is_some() {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "column \"{name}\" is a generated column"
            );
        } else if positions.contains(&position) {
            bail!(
                DUPLICATE_COLUMN,
                "column \"{name}\" specified more than once"
            );
        }
        positions.push(position);
    }
    Ok(positions)
}

impl Runner {
    /// Runs a COPY, and says how many rows it copied.
    pub fn copy(&self, copy: &CopyStatement, client: &mut dyn Client) -> Result<u64> {
        match &copy.direction {
            CopyDirection::IntoTable {
                table,
                columns,
                filter,
            } => {
                self.check_may_write("COPY FROM")?;
                if let Ok(siding_query::Relation::View(view)) = self.readable_relation(table)
                    && !self.catalog().triggers(view.oid).is_empty()
                {
                    bail!(
                        FEATURE_NOT_SUPPORTED,
                        "COPY into a view with triggers is not supported"
                    );
                }
                self.check_may_name(table)?;
                let table = self.lock_table(table, TableLock::RowExclusive)?;
                self.check_may_copy_into(&table, &copied_columns(&table, columns)?)?;
                self.catalog().require_readable(table.oid, true)?;
                self.transaction.note_write_attempt(table.oid);
                // Stable functions in defaults, checks and triggers see none of the rows that are being copied.
                self.snapshot();
                Import::new(self, table, columns, filter.as_ref(), &copy.options)?.run(client)
            }
            CopyDirection::OutOfTable {
                table: name,
                columns,
            } => {
                let table = self.lock_exported_table(name, columns)?;
                let target = |position: usize| ast::Target {
                    expr: ast::Expr::column(&table.columns[position].name),
                    alias: None,
                };
                let select = ast::Select {
                    targets: copied_columns(&table, columns)?
                        .into_iter()
                        .map(target)
                        .collect(),
                    from: vec![ast::FromItem::Table {
                        name: name.clone(),
                        alias: None,
                    }],
                    ..ast::Select::default()
                };
                let query =
                    DataStatement::Query(Box::new(ast::QueryBody::Select(Box::new(select)).into()));
                self.export(&query, &copy.options, client)
            }
            CopyDirection::OutOfQuery(query) => self.export(query, &copy.options, client),
        }
    }

    /// A reader with two schemas takes its node's newer one if that has the table and its columns, else its snapshot's.
    fn lock_exported_table(&self, name: &ast::Name, columns: &[String]) -> Result<Arc<Table>> {
        if self.transaction.has_two_schemas() {
            self.transaction.take_newer_schema();
            let has_all = matches!(
                self.readable_relation(name),
                Ok(siding_query::Relation::Table(table)) if copied_columns(&table, columns).is_ok()
            );
            if !has_all {
                self.transaction.take_snapshots_schema();
            }
        }
        self.lock_table(name, TableLock::AccessShare)
    }

    fn export(
        &self,
        query: &DataStatement,
        options: &[NamedOption],
        client: &mut dyn Client,
    ) -> Result<u64> {
        let mut results = self.start(query, Inputs::new(&PlanCache::default(), &[], &[]))?;
        let Some(columns) = results.columns() else {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "COPY query must have a RETURNING clause"
            );
        };
        let names: Vec<String> = columns.iter().map(|column| column.name.clone()).collect();
        let options = Options::new(options, &names, false)?;
        client.send(Reply::CopyOut {
            format: options.value_format(),
            columns: names.len(),
        })?;
        let mut writer = writer::Writer::new(&options, client);
        writer.start(&names)?;
        let mut count = 0;
        while let Some((row, columns)) = results.next_with_columns(self)? {
            writer.row(self, row, columns)?;
            count += 1;
        }
        writer.finish()?;
        client.send(Reply::CopyDone)?;
        Ok(count)
    }
}

/// A COPY FROM.
struct Import<'a> {
    runner: &'a Runner,
    table: Arc<Table>,
    positions: Vec<usize>,
    fields: Vec<Field>,
    filter: Option<Expr>,
    options: Options,
}

impl<'a> Import<'a> {
    fn new(
        runner: &'a Runner,
        table: Arc<Table>,
        names: &[String],
        filter: Option<&ast::Expr>,
        options: &[NamedOption],
    ) -> Result<Self> {
        let positions = copied_columns(&table, names)?;
        let columns = table.columns.iter();
        let row = Vec::from_iter(columns.map(|it| Field::new(&it.name, it.data_type.clone())));
        let mut fields = Vec::from_iter(positions.iter().map(|it| row[*it].clone()));
        let names: Vec<String> = fields.iter().map(|field| field.name.clone()).collect();
        let bind = |filter| {
            let bound = siding_query::bind_new_expression(
                runner,
                filter,
                (&table.name, &row),
                "COPY FROM WHERE conditions",
                None,
            )?;
            let is_generated = |it: usize| table.columns[it].generated.is_some();
            if bound.columns().into_iter().any(is_generated) {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "generated columns are not supported in COPY FROM WHERE conditions"
                );
            }
            bound.require(&Type::BOOL, "WHERE", runner)
        };
        let (filter, options) = (
            filter.map(bind).transpose()?,
            Options::new(options, &names, true)?,
        );
        for field in &mut fields {
            if let Some(plain) = without_domain(&field.ty)
                && runner.transaction.take_listed_rows(table.oid)?
            {
                field.ty = plain;
            }
        }
        Ok(Self {
            runner,
            table,
            positions,
            fields,
            filter,
            options,
        })
    }

    fn run(&self, client: &mut dyn Client) -> Result<u64> {
        let mut intake = Intake {
            import: self,
            loader: Loader::new(self.runner, &self.table, &self.positions)?,
            line: 1,
            values: Vec::new(),
        };
        client.send(Reply::CopyIn {
            format: self.options.value_format(),
            columns: self.fields.len(),
        })?;
        self.runner
            .trace_filling(self.table.oid, Filling::NewRows, || {
                std::thread::scope(|scope| intake.take_all(scope, client))?;
                intake.loader.finish(self.runner)
            })
    }

    fn place(&self, line: u64) -> String {
        format!("COPY {}, line {line}", self.table.name)
    }

    fn check_header(&self, record: &Record) -> Result<()> {
        let names = self.fields.iter().map(|field| Some(field.name.as_bytes()));
        if self.options.header == Header::Matching && !record.fields().eq(names) {
            bail!(BAD_COPY_FILE_FORMAT, "column name mismatch in header line");
        }
        Ok(())
    }

    /// An error's context, with the text that it is about.
    fn quoting(&self, place: String, text: &[u8]) -> String {
        const SHOWN_BYTES: usize = 100;
        if self.options.format == CopyFormat::Binary {
            return place;
        }
        let text = String::from_utf8_lossy(text).replace('\0', "");
        let more = if text.len() > SHOWN_BYTES { "..." } else { "" };
        format!(
            "{place}: \"{}{more}\"",
            &text[..text.floor_char_boundary(SHOWN_BYTES)]
        )
    }

    /// `ready` has the values that have been read already, if any.
    fn convert(
        &self,
        (record, ready): (&Record, &mut [Option<Value>]),
        line: u64,
        values: &mut Vec<Value>,
    ) -> Result<()> {
        let in_line =
            |error: Error| Err(error.with_context(self.quoting(self.place(line), &record.misfit)));
        let count = record.fields().len();
        let no_columns = self.fields.is_empty()
            && record
                .fields()
                .all(|field| field.is_none_or(<[u8]>::is_empty));
        if count > self.fields.len() && !no_columns {
            return in_line(error!(
                BAD_COPY_FILE_FORMAT,
                "extra data after last expected column"
            ));
        }
        values.clear();
        for (bytes, field) in record.fields().zip(&self.fields) {
            if let Some(value) = ready.get_mut(values.len()).and_then(Option::take) {
                values.push(value);
                continue;
            }
            let value = read_value(self.runner, bytes, &field.ty, self.options.value_format());
            values.push(value.map_err(|error| {
                let place = format!("{}, column {}", self.place(line), field.name);
                error.with_context(match bytes {
                    Some(bytes) => self.quoting(place, bytes),
                    None => place + ": null input",
                })
            })?);
        }
        match self.fields.get(count) {
            Some(field) => in_line(error!(
                BAD_COPY_FILE_FORMAT,
                "missing data for column \"{}\"", field.name
            )),
            None => Ok(()),
        }
    }
}

/// The records of a COPY FROM on their way into the table.
struct Intake<'a> {
    import: &'a Import<'a>,
    loader: Loader,
    /// That of the next record to be inserted.
    line: u64,
    values: Vec<Value>,
}

impl<'a> Intake<'a> {
    /// A shorter COPY is not worth a thread.
    const LINES_BEFORE_HELP: u64 = 4096;

    fn take_all<'scope>(
        &mut self,
        scope: &'scope std::thread::Scope<'scope, '_>,
        client: &mut dyn Client,
    ) -> Result<()>
    where
        'a: 'scope,
    {
        let import @ Import {
            runner, options, ..
        } = self.import;
        let (mut reader, mut record) = (Reader::new(options), Record::default());
        let mut helper = None;
        loop {
            let piece = client.receive_copy_data()?;
            runner.check_interrupt()?;
            reader.check_room(*runner)?;
            reader.push(piece.as_deref())?;
            loop {
                match reader.next(&mut record) {
                    Ok(true) => self.take(&mut record, helper.as_mut())?,
                    Ok(false) => break,
                    Err(error) => {
                        // An earlier line's error comes first.
                        self.catch_up(helper.as_mut())?;
                        return Err(error.with_context(import.place(self.line)));
                    }
                }
                if self.line == Self::LINES_BEFORE_HELP && helper.is_none() {
                    helper =
                        ReadAhead::start(scope, *runner, &import.fields, options.value_format());
                }
            }
            if piece.is_none() {
                return self.catch_up(helper.as_mut());
            }
        }
    }

    fn take(&mut self, record: &mut Record, helper: Option<&mut ReadAhead>) -> Result<()> {
        match helper {
            Some(helper) if !ReadAhead::is_too_large(record) => match helper.push(record) {
                Some(batch) => self.insert_batch(batch, helper),
                None => Ok(()),
            },
            helper => {
                self.catch_up(helper)?;
                self.insert((record, &mut []))?;
                // Or its buffer would go round among the helper's.
                if ReadAhead::is_too_large(record) {
                    *record = Record::default();
                }
                Ok(())
            }
        }
    }

    fn catch_up(&mut self, mut helper: Option<&mut ReadAhead>) -> Result<()> {
        while let Some(helper) = &mut helper
            && let Some(batch) = helper.pop()
        {
            self.insert_batch(batch, helper)?;
        }
        Ok(())
    }

    fn insert_batch(&mut self, mut batch: Batch, helper: &mut ReadAhead) -> Result<()> {
        for (record, ready) in batch.rows() {
            let is_usable = helper.agrees_with(self.import.runner);
            self.insert((record, if is_usable { ready } else { &mut [] }))?;
        }
        helper.reuse(batch);
        Ok(())
    }

    fn insert(&mut self, row: (&Record, &mut [Option<Value>])) -> Result<()> {
        let (import, line) = (self.import, self.line);
        import.runner.check_interrupt()?;
        self.line += 1;
        if line == 1 && import.options.header != Header::Absent {
            return import.check_header(row.0);
        }
        import.convert(row, line, &mut self.values)?;
        let inserted =
            (self.loader).insert_if(import.runner, &mut self.values, import.filter.as_ref());
        inserted.map_err(|error| error.with_context(import.place(line)))
    }
}
