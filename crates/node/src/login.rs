//! A node's first login.

use anyhow::{Result, bail};
use rand::distr::{Alphanumeric, SampleString};
use siding_sql::Engine;

/// Where the first login's password comes from.
pub enum Password {
    /// It is set at every start, which is also the way back in when one has been forgotten.
    Given(String),
    /// If the node has no login yet, one is made up, and shown once on standard output.
    Printed,
    /// A node with no login yet fails to start, with this advice.
    Missing(&'static str),
}

impl Password {
    pub(crate) fn set_first_login(&self, engine: &Engine, user: &str) -> Result<()> {
        match self {
            Self::Given(password) => engine.set_administrator(user, password)?,
            _ if engine.has_logins() => {}
            Self::Printed => {
                let password = Alphanumeric.sample_string(&mut rand::rng(), 24);
                // Not in the log; and first, so that a crash cannot leave it unknown.
                println!(
                    "The login \"{user}\" has this password, which is not shown again: {password}"
                );
                engine.set_administrator(user, &password)?;
            }
            Self::Missing(advice) => bail!("the login \"{user}\" needs a password; {advice}"),
        }
        Ok(())
    }
}
