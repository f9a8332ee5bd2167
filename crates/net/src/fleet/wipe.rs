//! Passing on a [`WipeOrder`], and obeying one.
//!
//! A revoked node is told nothing but its refusal, so the order goes with that. Only the last frame of a connection has it:
//! everywhere else the refusal is an ordinary one.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::atomic::Ordering;

use siding_members::{Credential, Refusal, Restriction, WipeOrder};
use siding_platform::files::sync_directory;
use siding_store::{KEY_FILE, NodeId};

use crate::Result;
use crate::greeting::Rejection;
use crate::node::Node;

/// A file in the node's folder. Once it is there, the folder is only ever opened to erase the rest.
pub const WIPED: &str = "WIPED";

const KEY_BYTES: usize = 32;

pub(crate) const WIPING: &str = "a depot has revoked this node, and ordered it to erase its data";

/// Turns the node's key into the marker, which is one step and takes no room, and then writes the key's hash over it.
pub fn mark_wiped(folder: &Path) -> io::Result<()> {
    let path = folder.join(WIPED);
    match fs::rename(folder.join(KEY_FILE), &path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        renamed => renamed?,
    }
    let mut options = File::options();
    let mut marker = options
        .create(true)
        .truncate(false)
        .write(true)
        .open(&path)?;
    // Until the renaming is on disk, a power cut could leave the node with a hash for its key.
    sync_directory(folder)?;
    let key = fs::read(&path)?;
    if key.len() == KEY_BYTES && marker.write_all(hash_of(&key).as_bytes()).is_err() {
        // Even an overwrite can need room. An empty marker names no node.
        marker.set_len(0)?;
    }
    marker.sync_all()
}

/// Whether the folder has a key, and its marker is not known to be that node's.
pub fn has_other_node_than_wiped(folder: &Path) -> io::Result<bool> {
    match fs::read(folder.join(KEY_FILE)) {
        Ok(key) => {
            let marker = fs::read(folder.join(WIPED))?;
            // 0.7.0 wrote the hash as bytes.
            Ok(marker != hash_of(&key).as_bytes() && marker != blake3::hash(&key).as_bytes())
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error),
    }
}

/// It is longer than a key, by which a marker that still has the key is told.
fn hash_of(key: &[u8]) -> String {
    blake3::hash(key).to_string()
}

impl Node {
    /// How `rejection` is sent to the bearer of `credential`.
    pub fn with_wipe_order(&self, rejection: Rejection, credential: &Credential) -> Rejection {
        let Rejection::Membership(Refusal::Revoked, expulsion) = &rejection else {
            return rejection;
        };
        // A store that cannot be read leaves it to the next call.
        let stored = self.membership.roster().wipe_order(credential);
        let mut orders = Vec::from_iter(stored.unwrap_or_default());
        for hearsay in self.authority.hearsay().iter() {
            if let Restriction::Wipe(order) = &hearsay.restriction
                && order.is_for(credential)
            {
                orders.push(WipeOrder::clone(order));
            }
        }
        // A depot that has been revoked since may have been in a thief's hands.
        match orders.into_iter().find(|it| self.counts(it)) {
            Some(order) => Rejection::Wipe(Box::new(order), expulsion.clone()),
            None => rejection,
        }
    }

    fn counts(&self, order: &WipeOrder) -> bool {
        self.authority.may_revoke(order.signer()) && !self.authority.is_expelled(&order.signer())
    }

    /// Acts on what `peer` has sent with its refusal, and returns the refusal itself.
    pub fn hear_rejection(&self, peer: NodeId, rejection: Rejection) -> Result<Rejection> {
        match rejection {
            Rejection::Wipe(order, expulsion) => {
                if self.membership.roster().must_obey(&order)?
                    && !self.authority.is_expelled(&order.signer())
                {
                    self.begin_wipe();
                }
                Ok(Rejection::Membership(Refusal::Revoked, expulsion))
            }
            Rejection::Upgrading => {
                self.note_upgrading(peer);
                Ok(rejection)
            }
            _ => Ok(rejection),
        }
    }

    /// Has whoever runs the node end it, and erase its folder.
    fn begin_wipe(&self) {
        if self.is_wiped.swap(true, Ordering::AcqRel) {
            return;
        }
        tracing::error!("{WIPING}");
        // The erasing tries it again.
        _ = mark_wiped(self.store.folder());
        self.breakdown.send_replace(Some(WIPING.to_owned()));
    }
}
