//! The messages of a client that has logged in.
//!
//! A Query is a whole exchange. In the extended protocol a client sends any number of messages without waiting, and
//! then Sync. After an error, the rest up to that Sync are skipped, so that both sides know where they are.

use std::time::Instant;

use bytes::Bytes;
use siding_sql::Session;
use siding_values::{Error, Result, SqlState};

use crate::channel::{Channel, Silence};
use crate::reply::Complete;
use crate::request::{Bind, Request, Target};
use crate::socket::{Interruption, Wait};

/// Serves a session until its client leaves. An error is fatal, and has not been reported yet.
pub(crate) fn converse(channel: &mut Channel, session: Session) -> Result<()> {
    channel.output.backend_key(session.cancel_key());
    channel.watch = Some(session.watch());
    let mut conversation = Conversation {
        channel,
        session,
        skipping: false,
    };
    conversation.ready()?;
    while let Some((tag, body)) = conversation.next_message()? {
        conversation.answer(tag, body)?;
    }
    Ok(())
}

struct Conversation<'a> {
    channel: &'a mut Channel,
    session: Session,
    /// Whether an error has come since the last Sync.
    skipping: bool,
}

impl Conversation<'_> {
    /// Waits for a message, and meanwhile passes on notifications. `None` means that the client has left.
    fn next_message(&mut self) -> Result<Option<(u8, Result<Bytes>)>> {
        let limit = self.session.idle_limit();
        let deadline = limit
            .as_ref()
            .and_then(|(limit, _)| Instant::now().checked_add(*limit));
        loop {
            match self.channel.receive(Wait {
                deadline,
                wakeable: true,
            }) {
                Ok((b'X', _)) | Err(Silence::Interrupted(Interruption::Closed)) => return Ok(None),
                Ok((tag, body)) => return Ok(Some((tag, Ok(body)))),
                // What is left of a COPY that has failed.
                Err(Silence::TooLarge(b'd', _)) => {}
                Err(Silence::TooLarge(tag, error)) => return Ok(Some((tag, Err(error)))),
                Err(Silence::Garbled(error)) => return Err(error),
                Err(Silence::Interrupted(Interruption::TimedOut)) => {
                    return limit.map_or(Ok(None), |limit| Err(limit.1));
                }
                Err(Silence::Interrupted(Interruption::Woken)) => {
                    self.session.poll(self.channel)?;
                    self.channel.flush()?;
                }
            }
        }
    }

    fn answer(&mut self, tag: u8, body: Result<Bytes>) -> Result<()> {
        if self.skipping && tag != b'S' {
            return Ok(());
        }
        let ends_exchange = matches!(tag, b'Q' | b'S' | b'F');
        let request = body
            .as_ref()
            .map_err(Error::clone)
            .and_then(|body| Request::read(tag, body));
        let request = request.inspect_err(|_| self.session.abort());
        if let Err(error) = request.and_then(|request| self.carry_out(request)) {
            if self.channel.is_broken() || error.state == SqlState::ADMIN_SHUTDOWN {
                return Err(error);
            }
            self.channel.output.error(&error);
            if !ends_exchange {
                // The client may be waiting on a Flush that is about to be skipped.
                self.skipping = true;
                return self.channel.flush();
            }
        }
        if ends_exchange { self.ready() } else { Ok(()) }
    }

    fn carry_out(&mut self, request: Request<'_>) -> Result<()> {
        let (session, channel) = (&mut self.session, &mut *self.channel);
        match request {
            Request::Query(sql) => session.simple_query(sql, channel)?,
            Request::Parse {
                name,
                sql,
                parameter_types,
            } => {
                session.parse(name, sql, &parameter_types)?;
                channel.output.complete(Complete::Parse);
            }
            Request::Bind(Bind {
                portal,
                statement,
                parameter_formats,
                parameters,
                result_formats,
            }) => {
                session.bind(
                    portal,
                    statement,
                    &parameter_formats,
                    &parameters,
                    &result_formats,
                )?;
                channel.output.complete(Complete::Bind);
            }
            Request::Describe(Target::Statement(name)) => {
                session.describe_statement(name, channel)?
            }
            Request::Describe(Target::Portal(name)) => session.describe_portal(name, channel)?,
            Request::Execute { portal, max_rows } => session.execute(portal, max_rows, channel)?,
            Request::Close(target) => {
                match target {
                    Target::Statement(name) => session.close_statement(name),
                    Target::Portal(name) => session.close_portal(name),
                }
                channel.output.complete(Complete::Close);
            }
            Request::Flush => {
                session.pause();
                channel.flush()?;
            }
            Request::Sync => session.sync(channel)?,
            Request::FunctionCall => {
                session.abort();
                return Err(Error::unsupported("the fast-path function call protocol"));
            }
            // The rest of a COPY that has failed.
            Request::CopyData | Request::CopyDone | Request::CopyFail(_) => {}
            Request::Terminate => unreachable!("a conversation ends at Terminate"),
        }
        channel.flush_if_full()
    }

    fn ready(&mut self) -> Result<()> {
        self.skipping = false;
        let status = self.session.ready(self.channel)?;
        self.channel.output.ready_for_query(status);
        self.channel.flush()
    }
}
