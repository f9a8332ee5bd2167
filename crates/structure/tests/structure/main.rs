//! Tests that read the source of every shipped crate, and the documents.

mod formats;
mod layers;
mod links;

use std::path::{Path, PathBuf};

/// These are not shipped.
const EXEMPT: [&str; 3] = ["fuzz", "lab", "structure"];

fn files_under(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = path.read_dir() else {
        return vec![path.to_owned()];
    };
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.flat_map(|path| files_under(&path)).collect()
}
