//! Keeping a node's files from the machine's other users. Its key and its logins are among them.

use std::path::Path;

use anyhow::{Context, Result};

/// Call it before anything is written into `folder`.
pub fn keep_files_private(folder: &Path) -> Result<()> {
    siding_platform::process::keep_files_private(folder)
        .with_context(|| format!("could not shut other users out of {}", folder.display()))
}
