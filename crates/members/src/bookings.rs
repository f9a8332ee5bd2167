//! What the fleet's invites say about its slots.

use std::collections::BTreeMap;

use siding_store::{Document, RowKey};

use crate::layout::{self, Booking, Kind};
use crate::slot::{SLOTS, Slot};
use crate::slots::{Slots, Use};
use crate::{Result, Roster};

/// The slots of all known invites, each invite given by its row.
pub(crate) struct Bookings {
    pub slots: Slots,
    /// Those that have not been confirmed.
    pub wishes: Vec<(RowKey, u16)>,
    /// For each slot, the invites whose nodes have had it, and whether they have it still.
    holders: BTreeMap<u16, Vec<(RowKey, bool)>>,
}

impl Bookings {
    /// The invites whose nodes use a slot that another node has had too. The first of them must
    /// give it up as well, since it cannot know which values the other has used.
    pub fn newly_contested(&self) -> Vec<RowKey> {
        let mut rows = Vec::new();
        for holders in self.holders.values().filter(|holders| holders.len() > 1) {
            for (row, has_it_still) in holders {
                if *has_it_still {
                    rows.push(*row);
                }
            }
        }
        rows
    }
}

/// The slot that the node of an invite may use, given what was offered and the invite's row.
pub(crate) fn usable_slot(offered: Slot, invite: &Document) -> Option<u16> {
    let is_contested = invite.cell(layout::CONTESTED).is_some();
    if is_contested || is_open_wish(offered, invite) {
        return None;
    }
    offered.number()
}

fn is_used(invite: &Document) -> bool {
    invite.columns().any(|cell| Kind::Claim.has(cell.column))
}

fn is_open_wish(offered: Slot, invite: &Document) -> bool {
    matches!(offered, Slot::Wished(_)) && invite.cell(layout::CONFIRMED).is_none()
}

impl Roster {
    /// The slots whose shares some node may be using, including one that this node has not heard of.
    pub fn slots_in_use(&self) -> Result<Vec<u16>> {
        let slots = self.bookings(0)?.slots;
        Ok(Vec::from_iter(
            (0..SLOTS).filter(|slot| slots.may_be_in_use(*slot)),
        ))
    }

    /// Whether there is an invite that no node is known to have used, and that is not cancelled. One that has expired counts,
    /// since a member in the field may have let its holder in.
    pub(crate) fn has_unused_invite(&self) -> Result<bool> {
        for row in self.snapshot.rows(layout::INVITES).documents() {
            let (_, invite) = row?;
            let is_open = !is_used(&invite) && invite.cell(layout::REVOKED).is_none();
            if invite.cell(layout::BOOKING).is_some() && is_open {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `now` is in seconds since 1970.
    pub(crate) fn bookings(&self, now: u64) -> Result<Bookings> {
        let mut bookings = Bookings {
            slots: Slots::new(),
            wishes: Vec::new(),
            holders: BTreeMap::new(),
        };
        for row in self.snapshot.rows(layout::INVITES).documents() {
            let (key, invite) = row?;
            let Some(booking) = invite.value(layout::BOOKING).and_then(Booking::decode) else {
                continue;
            };
            let Some(slot) = booking.slot.number() else {
                continue;
            };
            if invite.cell(layout::DISOWNED).is_some() {
                bookings.slots.note(slot, Use::Taken);
                continue;
            }
            let is_used = is_used(&invite);
            if booking.expires_at < now && !is_used {
                bookings.slots.note(slot, Use::Lapsed);
                continue;
            }
            if is_open_wish(booking.slot, &invite) {
                bookings.slots.note(slot, Use::Wished);
                bookings.wishes.push((key, slot));
                continue;
            }
            bookings.slots.note(slot, Use::Taken);
            if let Slot::Territory { first, end } = booking.slot {
                bookings.slots.note_territory(first..end);
            }
            if is_used {
                let has_it_still = usable_slot(booking.slot, &invite).is_some();
                let holders = bookings.holders.entry(slot).or_default();
                holders.push((key, has_it_still));
            }
        }
        Ok(bookings)
    }
}
