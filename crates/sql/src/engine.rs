//! What all of a node's sessions share.

use std::sync::Arc;

use siding_values::Result;

use crate::{Login, Session};

/// The SQL side of one node.
pub struct Engine {}

/// What a client said about itself when it connected.
pub struct Startup {
    /// The login whose password the client has proved.
    pub login: Login,
    pub database: String,
    /// The other parameters of the startup message, `options` among them.
    pub parameters: Vec<(String, String)>,
    pub address: Option<std::net::SocketAddr>,
    /// Called from other threads when [`Session::poll`] has something to do. It must not block.
    pub wake: Box<dyn Fn() + Send + Sync>,
}

impl Engine {
    /// The login with this name.
    pub fn login(&self, _name: &str) -> Result<Option<Login>> {
        todo!()
    }

    /// Creates an administrator's login, or sets its password if it exists.
    pub fn set_administrator(&self, _name: &str, _password: &str) -> Result<()> {
        todo!()
    }

    /// Fails with 57P03 while the node is catching up.
    pub fn readiness(&self) -> Result<()> {
        todo!()
    }

    /// Opens a session. Fails with 57P03 while the node is catching up, and with 3D000 for another database's name.
    pub fn connect(self: &Arc<Self>, _startup: Startup) -> Result<Session> {
        todo!()
    }

    /// Cancels the running statement of the session that has this key, if there is one.
    pub fn cancel(&self, _process_id: i32, _secret: i32) {
        todo!()
    }

    /// Ends every session with 57P01, as soon as each looks up from its work.
    pub fn shut_down(&self) {
        todo!()
    }
}
