//! From a connection's first packet to a login whose password is proved.

use std::time::Instant;

use bytes::Bytes;
use siding_sql::{Engine, Login};
use siding_values::{Error, Result, bail, error};

use crate::channel::{Channel, Silence};
use crate::reply::Authentication;
use crate::request::{self, Opening};
use crate::scram::{self, Challenge};
use crate::socket::{Interruption, Wait};
use crate::tls::Tls;

type Parameters = Vec<(String, String)>;

/// Who a client is, and what it asked for.
pub(crate) struct Visitor {
    pub(crate) login: Login,
    pub(crate) database: String,
    pub(crate) parameters: Parameters,
}

pub(crate) struct Handshake<'a> {
    pub(crate) channel: &'a mut Channel,
    pub(crate) engine: &'a Engine,
    pub(crate) tls: Option<&'a Tls>,
    pub(crate) deadline: Instant,
}

impl Handshake<'_> {
    /// `None` means that the client came only to cancel a statement.
    pub(crate) fn run(mut self) -> Result<Option<Visitor>> {
        let Some(mut parameters) = self.receive_parameters()? else {
            return Ok(None);
        };
        let Some(user) = take(&mut parameters, "user") else {
            bail!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "no PostgreSQL user name specified in startup packet"
            )
        };
        let database = take(&mut parameters, "database").unwrap_or_else(|| user.clone());
        // Before the password, since pg_isready has none and takes a request for one as "ready".
        self.engine.readiness()?;
        if self.tls.is_some_and(|tls| tls.required) && !self.channel.socket.is_encrypted() {
            let error = error!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "this node accepts only encrypted connections"
            );
            return Err(error.with_hint("Connect with sslmode=require."));
        }
        Ok(Some(Visitor {
            login: self.authenticate(&user)?,
            database,
            parameters,
        }))
    }

    fn receive_parameters(&mut self) -> Result<Option<Parameters>> {
        // A client may ask for each of the two kinds of encryption before it starts.
        for _ in 0..3 {
            let packet = self.channel.receive_opening(self.wait()).map_err(failure)?;
            match Opening::read(&packet)? {
                Opening::Cancel { process_id, secret } => {
                    self.engine.cancel(process_id, secret);
                    return Ok(None);
                }
                Opening::Tls => self.answer_encryption_request(self.tls)?,
                Opening::Gss => self.answer_encryption_request(None)?,
                Opening::Startup {
                    minor_version,
                    mut parameters,
                } => {
                    let options = parameters.extract_if(.., |(name, _)| name.starts_with("_pq_."));
                    let options: Vec<_> = options.map(|(name, _)| name).collect();
                    if minor_version > 0 || !options.is_empty() {
                        self.channel.output.negotiate_version(&options);
                    }
                    return Ok(Some(parameters));
                }
            }
        }
        bail!(PROTOCOL_VIOLATION, "too many requests for encryption")
    }

    fn answer_encryption_request(&mut self, tls: Option<&Tls>) -> Result<()> {
        let tls = tls.filter(|_| !self.channel.socket.is_encrypted());
        // Such bytes could be a man in the middle's, and would later pass for encrypted ones.
        if tls.is_some() && self.channel.has_unread_input() {
            bail!(
                PROTOCOL_VIOLATION,
                "received unencrypted data after SSL request"
            );
        }
        self.channel
            .output
            .bytes
            .push(if tls.is_some() { b'S' } else { b'N' });
        self.channel.flush()?;
        tls.map_or(Ok(()), |tls| {
            self.channel
                .socket
                .start_tls(tls.config.clone())
                .map_err(Error::internal)
        })
    }

    fn authenticate(&mut self, user: &str) -> Result<Login> {
        let login = self.engine.login(user)?;
        let verifier = login
            .as_ref()
            .and_then(|login| login.verifier.clone())
            .unwrap_or_else(|| scram::decoy(user));
        let tls = self.tls.filter(|_| self.channel.socket.is_encrypted());
        let certificate_hash = tls.and_then(|tls| tls.certificate_hash.as_deref());

        let choice = self.ask(Authentication::Sasl, &scram::mechanisms(certificate_hash))?;
        let (mechanism, first) = request::read_sasl_initial_response(&choice)?;
        let challenge = Challenge::new(
            verifier,
            certificate_hash,
            mechanism,
            &first,
            &rand::random::<[u8; 18]>(),
        )?;
        let proof = self.ask(Authentication::SaslContinue, challenge.message())?;
        let (Some(own_proof), Some(login)) = (challenge.verify(&proof)?, login) else {
            bail!(
                INVALID_PASSWORD,
                "password authentication failed for user \"{user}\""
            )
        };
        self.channel
            .output
            .authentication(Authentication::SaslFinal, own_proof.as_bytes());
        self.channel.output.authentication(Authentication::Ok, &[]);
        Ok(login)
    }

    fn ask(&mut self, step: Authentication, data: &str) -> Result<Bytes> {
        self.channel.output.authentication(step, data.as_bytes());
        self.channel.flush()?;
        match self.channel.receive(self.wait()).map_err(failure)? {
            (b'p', body) => Ok(body),
            (b'X', _) => Err(failure(Silence::Interrupted(Interruption::Closed))),
            (tag, _) => bail!(
                PROTOCOL_VIOLATION,
                "expected SASL response, got message type {tag}"
            ),
        }
    }

    fn wait(&self) -> Wait {
        Wait {
            deadline: Some(self.deadline),
            wakeable: false,
        }
    }
}

fn take(parameters: &mut Parameters, name: &str) -> Option<String> {
    parameters
        .extract_if(.., |(key, _)| key == name)
        .map(|(_, value)| value)
        .last()
        .filter(|value| !value.is_empty())
}

fn failure(silence: Silence) -> Error {
    match silence {
        Silence::Garbled(error) | Silence::TooLarge(_, error) => error,
        Silence::Interrupted(Interruption::TimedOut) => {
            error!(QUERY_CANCELED, "canceling authentication due to timeout")
        }
        Silence::Interrupted(_) => {
            error!(CONNECTION_FAILURE, "the client left before it logged in")
        }
    }
}
