//! The settings of a node's sync, and the sizes that follow from them.

use std::path::PathBuf;

use crate::blobs::BlobConfig;
use crate::proto::manifest::Manifest;

/// What a [`Replica`](crate::Replica) is opened with.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where large batches wait. It is made if it is missing, and must be copied or restored with
    /// the store.
    pub staging_directory: PathBuf,
    /// Where tablets' batches are kept for other peers. It must be on the same file system, and is emptied at each start.
    pub relay_directory: PathBuf,
    /// What one peer's unapplied changes may take up whatever its quota says, and how far it may
    /// run into debt.
    pub staging_bytes_per_peer: u64,
    /// What a peer that is not a depot may send in a day, for each scope that it holds.
    pub daily_bytes_per_scope: u64,
    /// Of use only on a node that many peers fetch the same rows from.
    pub chunk_cache_bytes: usize,
    /// The rows in a large chunk, and in a step on a fast link. The other sizes follow from it.
    /// More compress better; fewer
    /// lose less when a link breaks.
    pub chunk_positions: u64,
    /// About the size of the pieces in which a tablet passes a held batch on.
    pub piece_bytes: u64,
    /// How the node deals with attachments.
    pub blobs: BlobConfig,
}

impl Config {
    /// The usual limits.
    pub fn new(staging_directory: PathBuf) -> Self {
        Self {
            relay_directory: staging_directory.with_file_name("relays"),
            staging_directory,
            staging_bytes_per_peer: 32 << 30,
            daily_bytes_per_scope: 4 << 30,
            chunk_cache_bytes: 0,
            chunk_positions: 1 << 15,
            piece_bytes: 32 << 10,
            blobs: BlobConfig::default(),
        }
    }

    /// For transfers so long that losing one to a break is a small share of them.
    pub(crate) fn longest_chunk_positions(&self) -> u64 {
        self.chunk_positions * 2
    }

    /// The first chunk is small, so that the link does not wait for it.
    pub(crate) fn first_chunk_positions(&self) -> u64 {
        self.chunk_positions.div_ceil(16)
    }

    /// Whether a batch has so many rows that it is staged on disk, and applied in a large turn. A step is too.
    pub(crate) fn is_large(&self, manifest: &Manifest) -> bool {
        manifest.positions() > self.first_chunk_positions() || manifest.is_step()
    }

    /// A part of a strict transaction is closed once it has this much, usually 256 KiB. It can be
    /// larger by one row.
    pub(crate) fn part_bytes(&self) -> usize {
        self.chunk_positions as usize * 8
    }

    /// How much of a batch's live sets goes in one frame, usually 16 MiB.
    pub(crate) fn live_set_bytes(&self) -> usize {
        self.chunk_positions as usize * 512
    }

    /// The rows of a backlog that are applied at a time: about a million, or a few seconds' work.
    pub(crate) fn portion_rows(&self) -> u64 {
        self.chunk_positions * 32
    }
}
