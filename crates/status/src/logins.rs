//! Who is logged in to the page. The logins are the node's SQL logins.
//!
//! A cookie holds only a random token. It stops working when its time is up, when the node restarts, and at once when its
//! login is dropped, barred or given another password.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_sql::{Engine, Login};

const LIFETIME: Duration = Duration::from_secs(12 * 3600);
/// Beyond this, the oldest is logged out.
const TOKENS_MAX: usize = 1000;

#[derive(Default)]
pub(crate) struct Logins(Mutex<VecDeque<(u128, Login, Instant)>>);

impl Logins {
    /// A new token, if the password is right.
    pub fn log_in(&self, engine: &Engine, user: &str, password: &str) -> Option<u128> {
        let (login, token) = (engine.check_password(user, password)?, rand::random());
        let mut tokens = self.0.lock();
        tokens.truncate(TOKENS_MAX - 1);
        tokens.push_front((token, login, Instant::now()));
        Some(token)
    }

    pub fn find(&self, engine: &Engine, token: u128) -> Option<Login> {
        let (_, login, since) = self
            .0
            .lock()
            .iter()
            .find(|(known, ..)| *known == token)?
            .clone();
        engine
            .login(&login.name)
            .ok()?
            .filter(|now| now.verifier == login.verifier && since.elapsed() < LIFETIME)
    }

    pub fn log_out(&self, token: u128) {
        self.0.lock().retain(|(known, ..)| *known != token);
    }
}
