//! A node's small number, as an invite states it. `slots.rs` chooses it.

use serde::{Deserialize, Serialize};

/// Slots are below this. The founder has slot 0.
pub const SLOTS: u16 = 4096;

/// What an invite offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Slot {
    Given(u16),
    /// The slot `first`, and the right to hand out the others up to `end`.
    Territory {
        first: u16,
        end: u16,
    },
    Wished(u16),
    None,
}

impl Slot {
    pub const FOUNDER: Self = Self::Territory {
        first: 0,
        end: SLOTS,
    };

    /// Whether it is what the bytes of another kind of slot, as 0.1.0 wrote them, would be taken for (see `format_2.rs`).
    pub fn may_be_misread(self) -> bool {
        matches!(
            self,
            Self::Territory { end: 0 | 1, .. } | Self::Wished(0 | 1)
        )
    }

    pub fn number(self) -> Option<u16> {
        match self {
            Self::Given(slot) | Self::Wished(slot) | Self::Territory { first: slot, .. } => {
                Some(slot).filter(|slot| *slot < SLOTS)
            }
            Self::None => None,
        }
    }
}
