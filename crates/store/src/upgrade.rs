//! Reading what earlier releases have stored.
//!
//! Each earlier format has a file here that says how it differs from the next. A folder (`start/upgrade.rs`), a backup and a
//! damaged database all go through [`Format`], so a step is written once. To change something that is stored:
//!
//! | what changes | what to do |
//! | --- | --- |
//! | A head | Convert it in the last format's `StoredHead`. Its old signature must still verify. |
//! | A local record | Rewrite or remove it in that format's `upgrade_locals`. One that is added there can ask a higher layer for work. |
//! | A derived key, such as an index entry or a fingerprint | Set that format's `HAS_OTHER_DERIVED_KEYS`. |
//! | A document: a row, a definition or a member | Its decoder goes on reading the old bytes. |
//!
//! Documents are never rewritten, since they are signed and fingerprinted, and a node cannot sign for others. Postcard has no
//! names, so add a cell or an enum's last variant, and not a field.

mod format_2;
mod format_4;
mod format_7;
mod format_9;

use std::collections::BTreeMap;
use std::path::Path;

use siding_crdt::{Head, NodeId, NodeKey, VersionVector};
use siding_disk::{Error, Result};

use crate::read::ranges::encode_head;
use crate::rocks::data_directory::{FORMAT, KEY_FILE, read_format};
use crate::rocks::engine::Engine;

/// A node's local records, by the keys that [`Snapshot::local`](crate::Snapshot::local) takes.
pub type Locals = BTreeMap<Vec<u8>, Vec<u8>>;

/// The local record that asks the layer above to write what earlier releases left out of the rows.
pub const ROWS_TO_MEND: &[u8] = b"rows to mend";

/// The local record of how far the lanes go that may have updates of 0.3.0 or an earlier release, which have no edits.
pub(crate) const UNMARKED_HEADS: &[u8] = b"store/unmarked heads";

/// The node whose local records are upgraded.
pub struct Owner<'a> {
    pub node: NodeId,
    pub heads: &'a VersionVector,
    /// The [`Snapshot::replacement`](crate::Snapshot::replacement) under which those records are known to be the latest.
    pub replacement: u64,
}

/// A format that this release can read. Those between two releases were never anybody's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// That of 0.1.0. Its rows and local records go through [`DatabaseOfFormat2`](crate::DatabaseOfFormat2) first.
    Two,
    /// That of 0.2.0.
    Four,
    /// That of 0.3.0.
    Seven,
    /// That of 0.4.0. The next one only has more kinds of cells and records.
    Eight,
    /// That of 0.5.0.
    Nine,
    /// That of 0.6.0. The next one only has more kinds of cells and records.
    Ten,
    /// That of the first builds of 0.7.0. It is the last with packs in RocksDB (`start/packs.rs`).
    Eleven,
    /// That of 0.7.0. Its segments are read as they are (`segments/frame.rs`).
    Twelve,
    Present,
}

impl Format {
    pub fn from_number(number: u32) -> Result<Self> {
        match number {
            2 => Ok(Self::Two),
            4 => Ok(Self::Four),
            7 => Ok(Self::Seven),
            8 => Ok(Self::Eight),
            9 => Ok(Self::Nine),
            10 => Ok(Self::Ten),
            11 => Ok(Self::Eleven),
            12 => Ok(Self::Twelve),
            FORMAT => Ok(Self::Present),
            found if found > FORMAT => Err(Error::NewerFormat { found }),
            found => Err(Error::OlderFormat { found }),
        }
    }

    /// Decodes a [`Head`] as this format serialised it.
    pub fn decode_head(self, bytes: &[u8]) -> Result<Head> {
        let head = match self {
            Self::Two => postcard::from_bytes::<format_2::StoredHead>(bytes)
                .map(|head| format_7::StoredHead::from(head).into()),
            Self::Four => postcard::from_bytes::<format_4::StoredHead>(bytes)
                .map(|head| format_7::StoredHead::from(head).into()),
            Self::Seven => postcard::from_bytes::<format_7::StoredHead>(bytes).map(Head::from),
            Self::Eight | Self::Nine | Self::Ten | Self::Eleven | Self::Twelve | Self::Present => {
                postcard::from_bytes(bytes)
            }
        };
        head.map_err(|_| Error::damaged("a head"))
    }

    /// Brings all of a node's local records into the present format.
    pub fn upgrade_locals(self, locals: &mut Locals, owner: &Owner) -> Result<()> {
        if self <= Self::Four {
            format_4::upgrade_locals(locals, owner)?;
        }
        if self <= Self::Seven {
            format_7::upgrade_locals(locals)?;
        }
        if self <= Self::Nine {
            locals.insert(ROWS_TO_MEND.to_vec(), Vec::new());
            format_9::upgrade_locals(locals);
        }
        if self <= Self::Ten {
            note_unmarked_heads(locals, owner.heads);
        }
        Ok(())
    }

    /// The present form of the value under a head's key.
    pub(crate) fn upgrade_stored_head(self, value: &[u8]) -> Result<Vec<u8>> {
        let (sequence, head) =
            postcard::take_from_bytes(value).map_err(|_| Error::damaged("a head"))?;
        Ok(encode_head(sequence, &self.decode_head(head)?))
    }
}

/// No head of 0.3.0 or an earlier release says from where it is traceable. Many later ones do not either.
fn note_unmarked_heads(locals: &mut Locals, heads: &VersionVector) {
    let old = (heads.iter()).filter(|(_, head)| head.traceable_from.is_none() && !head.is_record());
    let positions = BTreeMap::from_iter(old.map(|(lane, head)| (lane, head.position)));
    if !positions.is_empty() {
        let record = postcard::to_stdvec(&positions).expect("positions serialise");
        locals.insert(UNMARKED_HEADS.to_vec(), record);
    }
}

/// `stored` is the database's copy of the node's key. A node with no key has no heads of its own, so any id will do.
pub(crate) fn node_id(engine: &Engine, stored: Option<Vec<u8>>) -> Result<NodeId> {
    let Some(seed) = stored.or(engine.folder.read(KEY_FILE)?) else {
        return Ok(NodeId([0; 32]));
    };
    Ok(NodeKey::from_seed(seed.try_into().map_err(|_| Error::KeyLost)?)?.id())
}

/// The format of a database that has been set aside.
pub(crate) fn format_of_damaged(database: &Path) -> Result<Format> {
    Format::from_number(read_format(database)?.unwrap_or(FORMAT))
}
