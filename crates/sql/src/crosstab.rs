//! `crosstab` of the extension `tablefunc`, which turns rows of a name, a category and a value into columns.

use siding_syntax::ast::DataStatement;
use siding_tables::catalog::ScopeRule;
use siding_values::{Call, Error, Library, Result, Rows, Value, bail};

use crate::Format;
use crate::copy::read_value;
use crate::functions::runner;
use crate::statement::{Inputs, PlanCache};

type TextRow = Vec<Option<String>>;

pub fn declare(library: &mut Library) {
    for arguments in ["text", "text, int4", "text, text"] {
        library
            .set(&format!("crosstab({arguments}) -> record"), crosstab)
            .volatile();
    }
}

fn crosstab(call: &Call) -> Result<Rows> {
    let runner = runner(call)?;
    // Values are not traced through its queries, so a copy of its result could take a scope's rows to every tablet.
    if runner
        .catalog()
        .tables()
        .any(|it| it.scope != ScopeRule::Global)
    {
        return Err(Error::unsupported("crosstab in a database with scopes")
            .with_hint("Use aggregates with FILTER."));
    }
    let Some(fields) = call.result.fields() else {
        return Err(Error::unsupported(
            "crosstab without a column definition list",
        ));
    };
    let categories = call
        .values
        .get(1)
        .and_then(Value::as_str)
        .map(|sql| query(call, sql))
        .transpose()?;
    let (source, mut rows) = (query(call, call.text(0))?, Vec::new());
    for group in source.chunk_by(|one, next| one.first() == next.first()) {
        let texts = match &categories {
            Some(categories) => by_category(group, categories),
            None => in_order(group, fields.len()),
        };
        let Some(texts) = texts.filter(|it| it.len() == fields.len()) else {
            bail!(
                SYNTAX_ERROR,
                "the queries of crosstab do not fit its return type"
            );
        };
        let values = texts.iter().zip(fields).map(|(text, field)| {
            read_value(
                runner,
                text.as_deref().map(str::as_bytes),
                &field.ty,
                Format::Text,
            )
        });
        rows.push(call.record(values.collect::<Result<_>>()?));
    }
    call.rows(rows)
}

fn in_order(group: &[TextRow], width: usize) -> Option<TextRow> {
    let [name, _, _] = &group[0][..] else {
        return None;
    };
    let mut texts = vec![name.clone()];
    texts.extend(group.iter().map(|row| row[2].clone()));
    texts.resize(width, None);
    Some(texts)
}

fn by_category(group: &[TextRow], categories: &[TextRow]) -> Option<TextRow> {
    let place = group[0].len().checked_sub(3)? + 1;
    let mut texts = group[0][..place].to_vec();
    for category in categories {
        let [category] = &category[..] else {
            return None;
        };
        let last = group.iter().rfind(|row| row[place] == *category);
        texts.push(last.and_then(|row| row[place + 1].clone()));
    }
    Some(texts)
}

fn query(call: &Call, sql: &str) -> Result<Vec<TextRow>> {
    let runner = runner(call)?;
    runner.check_stack()?;
    let statements = crate::ddl::statements(sql)?;
    let [statement @ DataStatement::Query(_)] = &statements[..] else {
        bail!(INVALID_PARAMETER_VALUE, "crosstab takes one query");
    };
    runner.foreign_if(call.function.is_in_stored_sql, || {
        let mut results = runner.start(statement, Inputs::new(&PlanCache::default(), &[], &[]))?;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while let Some((row, columns)) = results.next_with_columns(runner)? {
            let mut texts = Vec::new();
            for (value, column) in row.iter().zip(columns) {
                let value = value.lend_loaded(runner)?;
                bytes += value.memory_size();
                texts.push((!value.is_null()).then(|| value.to_text(&column.ty, runner)));
            }
            call.context.check_room(bytes)?;
            rows.push(texts);
        }
        Ok(rows)
    })
}
