//! Feeds arbitrary bytes to every decoder that reads from a socket or a disk. Any panic, on any thread, is a bug.
//!
//! A [`Target`] starts from real inputs, which it takes from a running [`Specimen`]. Two drivers alter them: libFuzzer,
//! guided by coverage, in `scripts/fuzz`; and seeded mutation, which needs no special build, in this crate's test.

mod clients;
mod disk;
mod peers;
mod specimen;
mod values;

pub use specimen::Specimen;

/// One way in for untrusted bytes.
pub struct Target {
    pub name: &'static str,
    /// Inputs that are good.
    pub seeds: fn(&Specimen) -> Vec<Vec<u8>>,
    /// Says whether the input was accepted, by which a test knows that the seeds get past the first check.
    pub run: fn(&Specimen, &[u8]) -> bool,
}

pub const TARGETS: &[Target] = &[
    clients::LOGIN,
    clients::MESSAGES,
    clients::COPY,
    clients::SQL,
    values::TEXT,
    values::BINARY,
    values::CELLS,
    peers::INVITES,
    peers::GREETINGS,
    peers::STRICT,
    peers::CONTROL,
    peers::BULK,
    peers::PARCELS,
    peers::BLOBS,
    peers::POOL,
    peers::ROWS,
    disk::DOCUMENTS,
    disk::DEFINITIONS,
    disk::PACKS,
    disk::SEGMENTS,
    disk::HISTORY,
    disk::BUCKETS,
];
