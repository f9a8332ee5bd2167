//! Turns results into the messages that a client is sent.

use siding_query::OutputColumn;
use siding_values::{Result, Type, Value, error};

use crate::memory::TextLimit;
use crate::runner::Runner;
use crate::state::SessionState;
use crate::{Client, Field, Format, Reply};

/// The format of one value, from a list that is empty, has one for all, or has one for each.
pub(super) fn format_at(formats: &[Format], index: usize) -> Format {
    formats
        .get(index)
        .or(formats.first())
        .copied()
        .unwrap_or(Format::Text)
}

pub(super) fn describe(
    columns: &[OutputColumn],
    formats: &[Format],
    client: &mut dyn Client,
) -> Result<()> {
    let field = |(index, column): (usize, &OutputColumn)| {
        let (ty, (table_oid, column_number)) =
            (column.ty.base(), column.origin.unwrap_or_default());
        let (type_oid, type_size, type_modifier) = (ty.oid(), ty.length(), ty.typmod());
        let (name, format) = (column.name.clone(), format_at(formats, index));
        Field {
            name,
            table_oid,
            column_number,
            type_oid,
            type_size,
            type_modifier,
            format,
        }
    };
    client.send(Reply::RowDescription(
        &columns.iter().enumerate().map(field).collect::<Vec<_>>(),
    ))
}

pub(super) fn send_row(
    runner: &Runner,
    row: &[Value],
    columns: &[OutputColumn],
    formats: &[Format],
    buffer: &mut Vec<u8>,
    client: &mut dyn Client,
) -> Result<()> {
    buffer.clear();
    encode_row(
        runner,
        row,
        columns.iter().map(|column| &column.ty),
        formats,
        buffer,
    )?;
    send_notices(&runner.session, client)?;
    client.send(Reply::DataRow(buffer))
}

/// Appends a row as DataRow and binary COPY both have it: a count, then each field's length and bytes.
pub(crate) fn encode_row<'a>(
    runner: &Runner,
    row: &[Value],
    types: impl ExactSizeIterator<Item = &'a Type>,
    formats: &[Format],
    buffer: &mut Vec<u8>,
) -> Result<()> {
    buffer.extend((types.len() as u16).to_be_bytes());
    let mut limit = TextLimit::default();
    for (index, (value, ty)) in row.iter().zip(types).enumerate() {
        buffer.extend((-1i32).to_be_bytes());
        let value = value.lend_loaded(runner)?;
        if value.is_null() {
            continue;
        }
        let start = buffer.len();
        match format_at(formats, index) {
            Format::Text => value.write_text(ty, runner, buffer),
            Format::Binary => value.write_binary(ty, runner, buffer)?,
        }
        limit.add(buffer.len() - start, runner)?;
        let length = i32::try_from(buffer.len() - start)
            .map_err(|_| error!(PROGRAM_LIMIT_EXCEEDED, "a value is too long to send"))?;
        buffer[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}

pub(super) fn send_notices(state: &SessionState, client: &mut dyn Client) -> Result<()> {
    state
        .notices
        .take()
        .iter()
        .try_for_each(|notice| client.send(Reply::Notice(notice)))
}
