//! Writes the messages that the node sends. Each is `| tag u8 | length u32 | body |`.

use bytes::BufMut;
use siding_sql::{Field, Format, Reply, TransactionStatus};
use siding_values::Error;

/// Messages that have not been sent yet.
#[derive(Default)]
pub(crate) struct Output {
    pub(crate) bytes: Vec<u8>,
}

/// The steps of logging in, by their codes.
pub(crate) enum Authentication {
    Ok = 0,
    Sasl = 10,
    SaslContinue = 11,
    SaslFinal = 12,
}

/// Messages with no body, by their tags.
#[repr(u8)]
pub(crate) enum Complete {
    Parse = b'1',
    Bind = b'2',
    Close = b'3',
}

impl Output {
    pub(crate) fn reply(&mut self, reply: Reply<'_>) {
        match reply {
            Reply::RowDescription(fields) => self.message(b'T', |body| {
                body.put_u16(fields.len() as u16);
                fields.iter().for_each(|field| put_field(body, field));
            }),
            Reply::NoData => self.message(b'n', |_| ()),
            Reply::ParameterDescription(types) => self.message(b't', |body| {
                body.put_u16(types.len() as u16);
                types.iter().for_each(|&oid| body.put_u32(oid));
            }),
            Reply::DataRow(row) => self.message(b'D', |body| body.extend_from_slice(row)),
            Reply::CommandComplete(tag) => self.message(b'C', |body| put_text(body, tag)),
            Reply::EmptyQuery => self.message(b'I', |_| ()),
            Reply::PortalSuspended => self.message(b's', |_| ()),
            Reply::Notice(notice) => self.message(b'N', |body| {
                put_report(body, notice.severity, &notice.report)
            }),
            Reply::ParameterStatus { name, value } => self.message(b'S', |body| {
                put_text(body, name);
                put_text(body, value);
            }),
            Reply::Notification(notification) => self.message(b'A', |body| {
                body.put_i32(notification.process_id);
                put_text(body, &notification.channel);
                put_text(body, &notification.payload);
            }),
            Reply::CopyIn { format, columns } => {
                self.message(b'G', |body| put_copy_formats(body, format, columns))
            }
            Reply::CopyOut { format, columns } => {
                self.message(b'H', |body| put_copy_formats(body, format, columns))
            }
            Reply::CopyData(row) => self.message(b'd', |body| body.extend_from_slice(row)),
            Reply::CopyDone => self.message(b'c', |_| ()),
        }
    }

    pub(crate) fn complete(&mut self, what: Complete) {
        self.message(what as u8, |_| ());
    }

    pub(crate) fn error(&mut self, error: &Error) {
        self.message(b'E', |body| put_report(body, "ERROR", error));
    }

    /// An error after which the connection closes.
    pub(crate) fn fatal(&mut self, error: &Error) {
        self.message(b'E', |body| put_report(body, "FATAL", error));
    }

    pub(crate) fn ready_for_query(&mut self, status: TransactionStatus) {
        let status = match status {
            TransactionStatus::Idle => b'I',
            TransactionStatus::InBlock => b'T',
            TransactionStatus::Failed => b'E',
        };
        self.message(b'Z', |body| body.push(status));
    }

    pub(crate) fn authentication(&mut self, step: Authentication, data: &[u8]) {
        self.message(b'R', |body| {
            body.put_i32(step as i32);
            body.extend_from_slice(data);
        });
    }

    pub(crate) fn backend_key(&mut self, (process_id, secret): (i32, i32)) {
        self.message(b'K', |body| {
            body.put_i32(process_id);
            body.put_i32(secret);
        });
    }

    /// Tells a newer client that it gets version 3.0, without these protocol options.
    pub(crate) fn negotiate_version(&mut self, unknown_options: &[String]) {
        self.message(b'v', |body| {
            body.put_u32(3 << 16);
            body.put_u32(unknown_options.len() as u32);
            unknown_options
                .iter()
                .for_each(|option| put_text(body, option));
        });
    }

    fn message(&mut self, tag: u8, write_body: impl FnOnce(&mut Vec<u8>)) {
        self.bytes.extend_from_slice(&[tag, 0, 0, 0, 0]);
        let start = self.bytes.len() - 4;
        write_body(&mut self.bytes);
        let length = (self.bytes.len() - start) as u32;
        self.bytes[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }
}

/// A message may quote a client's bytes. A zero among them would end the string early and garble all that follows.
fn put_text(body: &mut Vec<u8>, text: &str) {
    text.split('\0')
        .for_each(|part| body.extend_from_slice(part.as_bytes()));
    body.push(0);
}

fn put_field(body: &mut Vec<u8>, field: &Field) {
    put_text(body, &field.name);
    body.put_u32(field.table_oid);
    body.put_i16(field.column_number);
    body.put_u32(field.type_oid);
    body.put_i16(field.type_size);
    body.put_i32(field.type_modifier);
    body.put_u16(format_code(field.format).into());
}

fn put_copy_formats(body: &mut Vec<u8>, format: Format, columns: usize) {
    body.push(format_code(format));
    body.put_u16(columns as u16);
    (0..columns).for_each(|_| body.put_u16(format_code(format).into()));
}

fn format_code(format: Format) -> u8 {
    match format {
        Format::Text => 0,
        Format::Binary => 1,
    }
}

fn put_report(body: &mut Vec<u8>, severity: &str, report: &Error) {
    let position = report.position.map(|position| position.to_string());
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(report.state.as_str())),
        (b'M', Some(report.message.as_str())),
        (b'D', report.detail.as_deref()),
        (b'H', report.hint.as_deref()),
        (b'P', position.as_deref()),
        (b'W', report.context.as_deref()),
        (b's', report.schema.as_deref()),
        (b't', report.table.as_deref()),
        (b'c', report.column.as_deref()),
        (b'd', report.data_type.as_deref()),
        (b'n', report.constraint.as_deref()),
        (b'R', report.routine.as_deref()),
    ];
    for (code, text) in fields {
        if let Some(text) = text {
            body.push(code);
            put_text(body, text);
        }
    }
    body.push(0);
}
