//! The one thing that can go wrong here.

/// Bytes that do not decode. It names what they should have been.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("stored data is damaged: {0} cannot be read")]
pub struct Unreadable(pub &'static str);
