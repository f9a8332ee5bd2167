//! The three sizes of change.

/// A change of more scopes than this is wide (`write/placer.rs`).
pub(crate) const NARROW_SCOPES_MAX: usize = 128;

/// Decides how a change is written, and what it may have to wait for. One change of each size is written at a time,
/// and a smaller one passes a larger one that is being prepared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Size {
    /// A commit or a merge that joins a group commit.
    Small,
    /// A local commit that is too large for that, and still within [`Options::medium_rows`](crate::Options::medium_rows).
    Medium,
    /// Any other change, every change of the scopes, and a change of the schema unless it passes a merge (`input/evolution.rs`).
    Large,
}
