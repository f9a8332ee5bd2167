//! Cuts a socket's bytes into messages, and gathers replies so that a batch of them takes one write.

use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use siding_sql::{Client, Reply, Watch};
use siding_values::{Error, Result, bail, error};

use crate::reply::Output;
use crate::request::{self, Request};
use crate::socket::{Interruption, Socket, Wait};

/// The most that one read takes.
const READ_SIZE: usize = 32 << 10;
/// A long answer is sent whenever this much has gathered.
const WRITE_SIZE: usize = 64 << 10;
/// How soon a session whose client does not read notices a cancel, a time-out or its end.
const BLOCKED_INTERVAL: Duration = Duration::from_millis(50);
/// The most that a client may send in one message before it has logged in, as in PostgreSQL.
const HANDSHAKE_MESSAGE_SIZE: usize = 10_000;
/// PostgreSQL's limit. A greater length is taken for garbage.
const LARGEST_MESSAGE_SIZE: usize = 1 << 30;

/// Why no message came.
#[derive(Debug)]
pub(crate) enum Silence {
    Interrupted(Interruption),
    /// Where the next message starts is unknown, so the connection cannot go on.
    Garbled(Error),
    /// A message with this tag was over the node's limit, and will be passed over.
    TooLarge(u8, Error),
}

pub(crate) struct Channel {
    pub(crate) socket: Socket,
    pub(crate) output: Output,
    /// Of the session, once there is one.
    pub(crate) watch: Option<Watch>,
    input: BytesMut,
    read_buffer: Box<[u8]>,
    /// The largest message allowed, once the client has logged in.
    message_size: Option<usize>,
    /// How many of the next bytes belong to a message that was refused.
    unwanted: usize,
    /// Whether a statement met something that ends the connection.
    broken: bool,
}

impl Channel {
    pub(crate) fn new(socket: Socket) -> Self {
        let read_buffer = vec![0; READ_SIZE].into();
        Self {
            socket,
            output: Output::default(),
            watch: None,
            input: BytesMut::new(),
            read_buffer,
            message_size: None,
            unwanted: 0,
            broken: false,
        }
    }

    /// From now on, expects the messages of a client that has logged in.
    pub(crate) fn admit(&mut self, message_size: usize) {
        self.message_size = Some(message_size);
    }

    pub(crate) fn is_broken(&self) -> bool {
        self.broken
    }

    pub(crate) fn has_unread_input(&self) -> bool {
        !self.input.is_empty()
    }

    /// The body of a packet with no tag, which is how a connection starts.
    pub(crate) fn receive_opening(&mut self, wait: Wait) -> Result<Bytes, Silence> {
        self.receive_body(0, wait)
    }

    /// The next message's tag and body. After an interruption, a later call goes on where this one stopped.
    pub(crate) fn receive(&mut self, wait: Wait) -> Result<(u8, Bytes), Silence> {
        self.discard(wait)?;
        self.fill(1, wait)?;
        let tag = self.input[0];
        if self.message_size.is_some() && !Request::TAGS.contains(&tag) {
            return Err(Silence::Garbled(request::unknown_tag(tag)));
        }
        Ok((tag, self.receive_body(1, wait)?))
    }

    pub(crate) fn flush(&mut self) -> Result<()> {
        self.flush_unless(|_| Ok(()))?
    }

    /// While the client does not read, asks `check` whether to go on waiting. The inner error is its own, and leaves the
    /// rest for the next flush. The outer one ends the connection.
    fn flush_unless(&mut self, check: impl Fn(&Watch) -> Result<()>) -> Result<Result<()>> {
        let (mut sent, mut verdict) = (0, Ok(()));
        while verdict.is_ok() && (sent < self.output.bytes.len() || self.socket.has_unsent()) {
            let rest = &self.output.bytes[sent..];
            let written = self.socket.write(&rest[..rest.len().min(2 * WRITE_SIZE)]);
            let count = written.map_err(|cause| {
                self.lose(error!(
                    CONNECTION_FAILURE,
                    "could not send data to client: {cause}"
                ))
            })?;
            sent += count;
            if count == 0 && (sent < self.output.bytes.len() || self.socket.has_unsent()) {
                self.watch
                    .iter()
                    .try_for_each(Watch::check_session)
                    .map_err(|error| self.lose(error))?;
                verdict = self.watch.iter().try_for_each(&check);
                self.socket.wait_for_room(if verdict.is_ok() {
                    BLOCKED_INTERVAL
                } else {
                    Duration::ZERO
                });
            }
        }
        self.output.bytes.drain(..sent);
        self.output.bytes.shrink_to(2 * WRITE_SIZE);
        Ok(verdict)
    }

    /// Gives up on a client that may have had part of a message, and so can be told nothing more.
    fn lose(&mut self, error: Error) -> Error {
        self.socket.close();
        self.output.bytes.clear();
        self.break_with(error)
    }

    pub(crate) fn flush_if_full(&mut self) -> Result<()> {
        if self.output.bytes.len() >= WRITE_SIZE {
            self.flush()
        } else {
            Ok(())
        }
    }

    fn receive_body(&mut self, tag_size: usize, wait: Wait) -> Result<Bytes, Silence> {
        self.fill(tag_size + 4, wait)?;
        let length = (&self.input[tag_size..]).get_u32() as usize;
        let limit = self.message_size.unwrap_or(HANDSHAKE_MESSAGE_SIZE);
        if self.message_size.is_some() && length > limit && length < LARGEST_MESSAGE_SIZE {
            let tag = self.input[0];
            self.unwanted = tag_size + length;
            let error = error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a message of {length} bytes is over this node's limit of {limit}"
            );
            return Err(Silence::TooLarge(
                tag,
                error.with_hint("The node's --max-message-mb sets the limit."),
            ));
        } else if !(4..=limit).contains(&length) {
            let detail = format!("It is {length} bytes, and must be from 4 to {limit}.");
            return Err(Silence::Garbled(
                error!(PROTOCOL_VIOLATION, "invalid message length").with_detail(detail),
            ));
        }
        self.fill(tag_size + length, wait)?;
        self.input.advance(tag_size + 4);
        let body = self.input.split_to(length - 4).freeze();
        if length > WRITE_SIZE {
            // Otherwise an idle connection would keep the memory of its largest message.
            self.input = BytesMut::from(&self.input[..]);
        }
        Ok(body)
    }

    /// Reads past what is left of a message that was too large, without keeping it.
    fn discard(&mut self, wait: Wait) -> Result<(), Silence> {
        while self.unwanted > 0 {
            self.fill(1, wait)?;
            let count = self.unwanted.min(self.input.len());
            self.input.advance(count);
            self.unwanted -= count;
        }
        Ok(())
    }

    /// Memory is taken as bytes arrive, never on the word of a length.
    fn fill(&mut self, size: usize, wait: Wait) -> Result<(), Silence> {
        while self.input.len() < size {
            let count = self
                .socket
                .read(&mut self.read_buffer, wait)
                .map_err(Silence::Interrupted)?;
            self.input.extend_from_slice(&self.read_buffer[..count]);
        }
        Ok(())
    }

    fn break_with(&mut self, error: Error) -> Error {
        self.broken = true;
        error
    }
}

impl Client for Channel {
    fn send(&mut self, reply: Reply<'_>) -> Result<()> {
        // A notice may be the progress of long work, and a client sends no COPY data until it is asked.
        let urgent = matches!(reply, Reply::Notice(_) | Reply::CopyIn { .. });
        let is_row = matches!(reply, Reply::DataRow(_) | Reply::CopyData(_));
        self.output.reply(reply);
        if !urgent && self.output.bytes.len() < WRITE_SIZE {
            return Ok(());
        }
        // Any other reply may follow a commit, which a cancel must not turn into an error.
        let verdict = self.flush_unless(Watch::check_statement)?;
        if is_row { verdict } else { Ok(()) }
    }

    fn receive_copy_data(&mut self) -> Result<Option<Bytes>> {
        loop {
            let (tag, body) = match self.receive(Wait {
                deadline: None,
                wakeable: true,
            }) {
                Ok(message) => message,
                Err(Silence::Interrupted(Interruption::Woken)) => return Ok(Some(Bytes::new())),
                Err(Silence::Interrupted(_)) => {
                    return Err(
                        self.break_with(error!(CONNECTION_FAILURE, "connection lost during COPY"))
                    );
                }
                Err(Silence::Garbled(error)) => return Err(self.break_with(error)),
                Err(Silence::TooLarge(_, error)) => return Err(error),
            };
            match Request::read(tag, &body)? {
                Request::CopyData => return Ok(Some(body)),
                Request::CopyDone => return Ok(None),
                Request::CopyFail(reason) => {
                    bail!(QUERY_CANCELED, "COPY from stdin failed: {reason}")
                }
                // Drivers send these after Execute, before they know that the statement is a COPY.
                Request::Flush | Request::Sync => {}
                _ => {
                    let error = error!(
                        PROTOCOL_VIOLATION,
                        "unexpected message type {tag:#04X} during COPY from stdin"
                    );
                    return Err(self.break_with(error));
                }
            }
        }
    }
}
