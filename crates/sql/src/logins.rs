//! Who may connect to this node.

/// One of the node's logins.
#[derive(Clone, Debug)]
pub struct Login {
    pub name: String,
    /// `None` for a role that has no password or may not log in.
    pub verifier: Option<Verifier>,
}

/// What SCRAM-SHA-256 needs to check a password, without the password (RFC 5802).
#[derive(Clone, Debug)]
pub struct Verifier {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}
