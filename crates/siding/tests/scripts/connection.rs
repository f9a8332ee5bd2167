//! A client that shows all of an answer: types, command tags, notices and notifications. Drivers hide some of these.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::Type;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{DataRowBody, ErrorFields, Message, RowDescriptionBody};
use postgres_protocol::message::frontend;

/// A statement that has not answered for this long is taken to be blocked.
const BLOCKED: Duration = Duration::from_millis(400);
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Server<'a> {
    pub address: SocketAddr,
    pub user: &'a str,
    pub database: &'a str,
}

pub struct Connection {
    socket: TcpStream,
    input: BytesMut,
    /// The texts of errors and notices. They are not compared, but explain a difference.
    pub messages: Vec<String>,
}

impl Connection {
    pub fn open(server: &Server) -> Result<Self> {
        let mut connection = Self {
            socket: TcpStream::connect(server.address)?,
            input: BytesMut::new(),
            messages: Vec::new(),
        };
        connection.socket.set_read_timeout(Some(PATIENCE))?;
        connection.socket.set_nodelay(true)?;
        connection.write(|out| {
            frontend::startup_message([("user", server.user), ("database", server.database)], out)
        })?;
        let mut scram = ScramSha256::new(
            siding_fleet::PASSWORD.as_bytes(),
            ChannelBinding::unsupported(),
        );
        loop {
            match connection
                .receive()?
                .context("the server closed the connection")?
            {
                Message::AuthenticationSasl(_) => {
                    connection.write(|out| {
                        frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out)
                    })?;
                }
                Message::AuthenticationSaslContinue(body) => {
                    scram.update(body.data())?;
                    connection.write(|out| frontend::sasl_response(scram.message(), out))?;
                }
                Message::ErrorResponse(body) => {
                    bail!(
                        "{} {:?}",
                        connection.report(body.fields())?,
                        connection.messages
                    )
                }
                Message::ReadyForQuery(_) => return Ok(connection),
                _ => {}
            }
        }
    }

    fn write(&mut self, encode: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) -> Result<()> {
        let mut output = BytesMut::new();
        encode(&mut output)?;
        Ok(self.socket.write_all(&output)?)
    }

    fn receive(&mut self) -> Result<Option<Message>> {
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(Some(message));
            }
            let mut buffer = [0; 8192];
            match self.socket.read(&mut buffer) {
                Ok(0) => return Ok(None),
                Ok(length) => self.input.extend_from_slice(&buffer[..length]),
                Err(error) if error.kind() == std::io::ErrorKind::ConnectionReset => {
                    return Ok(None);
                }
                // A read with a time-out is not restarted after a signal, as when another test's node exits.
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
                Err(error) => bail!("no answer came: {error}"),
            }
        }
    }

    pub fn send(&mut self, sql: &str) -> Result<()> {
        self.write(|out| frontend::query(sql, out))
    }

    /// Sends a statement, and fails if it answers at once.
    pub fn start_blocked(&mut self, sql: &str) -> Result<Vec<String>> {
        self.send(sql)?;
        self.socket.set_read_timeout(Some(BLOCKED))?;
        ensure!(
            self.socket.peek(&mut [0]).is_err(),
            "{sql} did not block: {:?}",
            self.answer("")?
        );
        self.socket.set_read_timeout(Some(PATIENCE))?;
        Ok(Vec::new())
    }

    /// The lines of all that the server says until it is ready again.
    pub fn answer(&mut self, copy_data: &str) -> Result<Vec<String>> {
        let (mut lines, mut result_start) = (Vec::new(), None);
        while let Some(message) = self.receive()? {
            match message {
                Message::RowDescription(body) => {
                    result_start = Some(lines.len());
                    lines.push(columns(&body)?);
                }
                Message::DataRow(body) => lines.push(row(&body)?),
                Message::CommandComplete(body)
                    if result_start.take().is_some() && body.tag()?.starts_with("SELECT") => {}
                Message::CommandComplete(body) => lines.push(body.tag()?.to_owned()),
                Message::ErrorResponse(body) => {
                    // How much of a result comes before its error depends on the plan.
                    lines.truncate(result_start.take().unwrap_or(lines.len()));
                    lines.push(self.report(body.fields())?);
                }
                Message::NoticeResponse(body) => lines.push(self.report(body.fields())?),
                Message::NotificationResponse(body) => lines.push(format!(
                    "NOTIFICATION {} {}",
                    body.channel()?,
                    body.message()?
                )),
                Message::CopyData(body) => lines.push(body.data().escape_ascii().to_string()),
                Message::CopyInResponse(_) => self.write(|out| {
                    // Pieces of three bytes split lines, escapes and characters.
                    copy_data.as_bytes().chunks(3).try_for_each(|piece| {
                        frontend::CopyData::new(piece).map(|data| data.write(out))
                    })?;
                    frontend::copy_done(out);
                    Ok(())
                })?,
                Message::ReadyForQuery(_) => break,
                _ => {}
            }
        }
        Ok(lines)
    }

    /// The severity and the SQLSTATE, and the message too if the script's own RAISE wrote it.
    fn report(&mut self, fields: ErrorFields) -> Result<String> {
        let fields: Vec<(u8, String)> = fields
            .map(|field| {
                Ok((
                    field.type_(),
                    String::from_utf8_lossy(field.value_bytes()).into(),
                ))
            })
            .collect()?;
        let field = |code| {
            fields
                .iter()
                .find(|(known, _)| *known == code)
                .map_or("", |(_, text)| text)
        };
        self.messages.push(field(b'M').to_owned());
        let is_raised = field(b'W')
            .lines()
            .next()
            .is_some_and(|line| line.ends_with("at RAISE"));
        Ok(format!(
            "{} {} {}",
            field(b'S'),
            field(b'C'),
            if is_raised { field(b'M') } else { "" }
        )
        .trim_end()
        .to_owned())
    }
}

/// A user's types have no fixed OIDs, and are all shown alike.
fn columns(body: &RowDescriptionBody) -> Result<String> {
    let type_name = |oid| Type::from_oid(oid).map_or("user".to_owned(), |ty| ty.name().to_owned());
    let columns: Vec<String> = body
        .fields()
        .map(|field| Ok(format!("{} {}", field.name(), type_name(field.type_oid()))))
        .collect()?;
    Ok(columns.join(" | "))
}

fn row(body: &DataRowBody) -> Result<String> {
    let text = |range: Option<std::ops::Range<usize>>| {
        range.map_or("NULL".into(), |range| {
            String::from_utf8_lossy(&body.buffer()[range])
        })
    };
    Ok(body
        .ranges()
        .map(|range| Ok(text(range)))
        .collect::<Vec<_>>()?
        .join(" | "))
}
