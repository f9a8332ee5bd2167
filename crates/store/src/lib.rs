//! Documents, the merge rule, snapshots, range summaries and atomic publishing.
