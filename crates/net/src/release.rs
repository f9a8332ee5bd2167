//! Which release of Siding a node runs.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The version of the greeting. Releases that have the same one go by their [levels](siding_members::Levels), so it need never change again.
pub const VERSION: u16 = 8;

/// Each version of the greeting, with the first release that spoke it.
const FIRST_RELEASES: [(u16, &str); 6] = [
    (1, "0.1.0"),
    (3, "0.2.0"),
    (5, "0.3.0"),
    (6, "0.4.0"),
    (7, "0.5.0"),
    (8, "0.6.0"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Release {
    /// As its hello says: major, minor and patch.
    Numbered([u16; 3]),
    /// Its hello could not be read, since its greeting has this version.
    Speaking(u16),
}

impl Release {
    pub fn own() -> Self {
        let parts = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Self::Numbered(parts.map(|part| part.parse().expect("a version's parts are small")))
    }
}

impl fmt::Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Numbered([major, minor, patch]) => write!(out, "{major}.{minor}.{patch}"),
            Self::Speaking(version) => match FIRST_RELEASES.iter().find(|it| it.0 == version) {
                Some((_, release)) => out.write_str(release),
                None if version > VERSION => write!(out, "later than {}", Self::own()),
                None => write!(out, "earlier than {}", Self::own()),
            },
        }
    }
}

/// Which of two nodes must be upgraded before they can sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outdated {
    ThisNode,
    Peer,
}

impl Outdated {
    pub(crate) fn beside(peers_version: u16) -> Self {
        if peers_version > VERSION {
            Self::ThisNode
        } else {
            Self::Peer
        }
    }
}

impl fmt::Display for Outdated {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::ThisNode => "this node",
            Self::Peer => "the peer",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_present_greeting_has_a_release() {
        assert_eq!(FIRST_RELEASES.last().unwrap().0, VERSION);
    }
}
