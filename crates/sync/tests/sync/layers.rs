//! The crate's modules depend on each other in one direction only.

use std::path::{Path, PathBuf};

/// Each may use only those before it. `fanout` is for speed alone, so what decides on safety
/// (`staging` and `apply`) comes before it.
const LAYERS: [&str; 15] = [
    "error",
    "authority",
    "quota",
    "proto",
    "blobs",
    "inspect",
    "config",
    "reconcile",
    "staging",
    "apply",
    "fanout",
    "gc",
    "replica",
    "session",
    "strict",
];

fn files_under(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = path.read_dir() else {
        return vec![path.to_owned()];
    };
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.flat_map(|path| files_under(&path)).collect()
}

/// The first name after each `crate::` that is not in a comment.
fn modules_used(source: &str) -> Vec<&str> {
    let mut modules = Vec::new();
    for line in source.lines() {
        let code = line.split("//").next().unwrap();
        for path in code.split("crate::").skip(1) {
            modules.push(path.split(':').next().unwrap());
        }
    }
    modules
}

#[test]
fn no_module_uses_a_later_one_or_goes_through_the_crates_root() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let rank = |module: &str| LAYERS.iter().position(|layer| *layer == module);
    let mut breaches = Vec::new();
    for file in files_under(&root) {
        let relative = file.strip_prefix(&root).unwrap();
        let top = Path::new(relative.iter().next().unwrap());
        let layer = top.file_stem().unwrap().to_str().unwrap();
        if layer == "lib" {
            continue;
        }
        let own = rank(layer).unwrap_or_else(|| panic!("give {layer} its place in LAYERS"));
        for used in modules_used(&std::fs::read_to_string(&file).unwrap()) {
            if rank(used).is_none_or(|used| used > own) {
                breaches.push(format!("{} uses crate::{used}", relative.display()));
            }
        }
    }
    assert!(breaches.is_empty(), "{breaches:#?}");
}
