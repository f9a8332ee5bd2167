//! Where the program of the previous release is, with which this one must sync.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// It names a ready program, in place of the one that `scripts/releases previous` builds.
pub(crate) const VARIABLE: &str = "SIDING_PREVIOUS";

/// Fails if it has not been built.
pub fn previous_binary() -> Result<PathBuf> {
    let built = || Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/releases/previous");
    let path = std::env::var_os(VARIABLE).map_or_else(built, PathBuf::from);
    path.canonicalize().with_context(|| {
        let path = path.display();
        format!("there is no {path}; run `scripts/releases previous`, or set {VARIABLE}")
    })
}
