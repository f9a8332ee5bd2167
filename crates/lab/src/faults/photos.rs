//! The photographs of a run, and what the record says of them.
//!
//! A row of `photos` has either an attachment, `jpeg`, or an ordinary large value, `scan`. Its
//! `content` is a number from which the bytes follow, and changes exactly when they do. Each content
//! has a length of its own, so the name of a file, which ends with that, tells what is in it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rand::prelude::*;
use serde::{Deserialize, Serialize};

use super::record::{Failure, Id, Micros, Region};

/// Stands for some bytes. It is that of one transaction, or one of the few that many rows share.
pub type Content = u32;

/// The contents under this are shared.
pub const SHARED_CONTENTS: Content = 3;
/// How the names begin of the tables that are made for one attachment each, whose row leaves its author.
pub const UNSENT_TABLE: &str = "unsent_";
/// A little more than any value that stays in its row.
const LEAST_BYTES: u32 = 33_000;
/// Every so many contents are longer by [`MORE_BYTES`], which no transaction's number reaches.
const LONG_EVERY: Content = 8;
const MORE_BYTES: u32 = 400_000;

/// The content that only this transaction writes.
pub fn own_content(id: Id) -> Content {
    SHARED_CONTENTS + id
}

pub fn length_of(content: Content) -> u32 {
    let is_long = content.is_multiple_of(LONG_EVERY);
    LEAST_BYTES + content + if is_long { MORE_BYTES } else { 0 }
}

pub fn bytes_of(content: Content) -> Vec<u8> {
    let mut bytes = vec![0; length_of(content) as usize];
    StdRng::seed_from_u64(content.into()).fill_bytes(&mut bytes);
    bytes
}

pub fn digest(bytes: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes)
}

/// The length of the value in the file with this name, unless the file has only a part of it.
pub fn length_in_file(name: &str) -> Option<u32> {
    let name = name.strip_suffix(".damaged").unwrap_or(name);
    name.rsplit('-').next()?.parse().ok()
}

/// A row, as a snapshot shows it without the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Photo {
    /// The transaction that inserted it.
    pub made: Id,
    pub region: Region,
    pub content: Content,
    pub length: u32,
    pub is_attachment: bool,
}

/// What a transaction did to the row that `made` inserted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhotoChange {
    pub made: Id,
    /// Where the row then was.
    pub region: Region,
    pub action: Action,
}

impl PhotoChange {
    pub fn moved_row(self) -> Option<Id> {
        (self.action == Action::Move).then_some(self.made)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// An insert, or with `replaced` an update, of bytes with this digest.
    Put {
        content: Content,
        digest: u64,
        replaced: Option<Content>,
    },
    /// An update of another column.
    Touch,
    Move,
    Delete,
}

/// A query for one row's bytes.
#[derive(Serialize, Deserialize)]
pub struct Viewing {
    pub node: usize,
    pub start: Micros,
    pub end: Micros,
    /// What the same snapshot said of the row.
    pub photo: Photo,
    /// The digest of the bytes.
    pub outcome: Result<u64, Failure>,
}
