//! How much a tablet may add to the membership.
//!
//! A statement goes to every node and is never deleted. Any tablet may write some: it records the
//! newcomers that it meets. A thief could do so without end, with keys that it certifies itself.
//!
//! Only the statements that the sender has signed are held against it, wherever this node got them.
//! So a mate is never refused for what it passes on, and gives the thief no fresh allowance.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{Cell, Document, Item, NodeId};

use crate::certificate::{Certificate, Claim, InviteId};
use crate::layout::{INVITES, Kind, NODES, RELEASES, decode};
use crate::{Error, Result, Roster};

/// An honest node records one key for an invite, and refuses the next.
const KEYS_FOR_ONE_INVITE: usize = 16;
/// Recording all 4,096 nodes of a full fleet takes less than half of this.
const BYTES_MAX: usize = 16 << 20;
/// About what a statement takes besides its value.
const STATEMENT_BYTES: usize = 200;

const REFUSAL: &str = "this node has added more to the list of members than an honest one does; \
    its software has probably been altered, so revoke it";

/// Tells the statements that one device has signed, with any of its keys.
struct Device<'a> {
    roster: &'a Roster,
    node: NodeId,
    has_key: BTreeMap<NodeId, bool>,
}

impl Device<'_> {
    fn has_signed(&mut self, cell: &Cell) -> Result<bool> {
        let Some(seal) = &cell.seal else {
            return Ok(false);
        };
        if let Some(known) = self.has_key.get(&seal.signer) {
            return Ok(*known);
        }
        let has_key = self.roster.share_an_invite(self.node, seal.signer)?;
        self.has_key.insert(seal.signer, has_key);
        Ok(has_key)
    }
}

/// Fails if `items` take `sender` beyond its allowance. They are among the arriving rows of `roster`.
pub(crate) fn check(roster: &Roster, sender: NodeId, items: &[&Item]) -> Result<()> {
    let mut device = Device {
        roster,
        node: sender,
        has_key: BTreeMap::new(),
    };
    let mut has_news = false;
    for item in items
        .iter()
        .filter(|it| [NODES, INVITES, RELEASES].contains(&it.key.table))
    {
        let is_hollow = item.key.table == RELEASES && states_nothing(&roster.document(item.key)?);
        for cell in &item.cells {
            // An honest tablet adds such a row only together with its statement.
            if is_hollow && device.has_signed(cell)? {
                return Err(Error::Denied(REFUSAL));
            }
            if !has_news && device.has_signed(cell)? {
                has_news = roster.snapshot.document(item.key)?.lacks(cell);
            }
        }
    }
    if !has_news {
        return Ok(());
    }

    let mut bytes = 0;
    let mut keys = BTreeMap::<InviteId, BTreeSet<NodeId>>::new();
    let mut count = |cells: &[Cell]| -> Result<()> {
        for cell in cells {
            if !device.has_signed(cell)? {
                continue;
            }
            bytes += STATEMENT_BYTES + cell.value.len();
            if let Some(claim) = claim_in(cell) {
                keys.entry(claim.invite).or_default().insert(claim.node);
            }
        }
        Ok(())
    };
    for document in roster.arriving.values() {
        count(document.cells())?;
    }
    for table in [NODES, INVITES, RELEASES] {
        for row in roster.snapshot.rows(table).documents() {
            let (key, document) = row?;
            if !roster.arriving.contains_key(&key) {
                count(document.cells())?;
            }
        }
    }
    if bytes > BYTES_MAX || keys.values().any(|it| it.len() > KEYS_FOR_ONE_INVITE) {
        return Err(Error::Denied(REFUSAL));
    }
    Ok(())
}

fn states_nothing(row: &Document) -> bool {
    row.cells().iter().all(|cell| cell.column.is_location())
}

/// The use of an invite that this statement records, if it is one that any node may write.
fn claim_in(cell: &Cell) -> Option<Claim> {
    if Kind::Claim.has(cell.column) {
        decode(&cell.value)
    } else if Kind::Witnessed.has(cell.column) {
        Certificate::decode(&cell.value).map(|certificate| certificate.claim)
    } else {
        None
    }
}
