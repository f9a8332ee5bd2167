//! Each crate's modules depend on each other in one direction only.
//!
//! A crate's `layers.txt` lists its top-level modules, lowest first, with `#` before a comment. A
//! module may use those on its own line and on earlier ones. A name that the crate's root imports
//! counts as the module that it is from. What the root itself defines is above all of them, unless
//! `lib` or `main` is listed.

mod paths;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::read_to_string;
use std::path::{Path, PathBuf};

use crate::{EXEMPT, files_under};

/// In these crates a module names the module that it uses, and takes nothing through the root.
const DIRECT: [&str; 1] = ["sync"];

/// Each listed module, with the number of its line.
fn ranks(layers: &str) -> BTreeMap<&str, usize> {
    let mut ranks = BTreeMap::new();
    for (rank, line) in layers.lines().enumerate() {
        for module in line.split('#').next().unwrap().split_whitespace() {
            let earlier = ranks.insert(module, rank);
            assert!(earlier.is_none(), "{module} is listed twice");
        }
    }
    ranks
}

/// A source file.
struct File {
    path: PathBuf,
    /// The top-level module that it belongs to.
    module: String,
    names_from_root: BTreeSet<String>,
}

fn source_files(src: &Path) -> Vec<File> {
    let mut files = Vec::new();
    for path in files_under(src) {
        if path.extension().is_none_or(|extension| extension != "rs") {
            continue;
        }
        let relative = path.strip_prefix(src).unwrap();
        let top = Path::new(relative.iter().next().unwrap());
        let depth = relative.iter().count() - usize::from(relative.ends_with("mod.rs"));
        files.push(File {
            path: relative.to_owned(),
            module: top.file_stem().unwrap().to_str().unwrap().to_owned(),
            names_from_root: paths::names_from_root(&read_to_string(&path).unwrap(), depth),
        });
    }
    files
}

fn breaches(folder: &Path, layers: &str) -> BTreeSet<String> {
    let src = folder.join("src");
    let root = if src.join("lib.rs").exists() {
        "lib"
    } else {
        "main"
    };
    let imports = paths::imports(&read_to_string(src.join(root).with_extension("rs")).unwrap());
    let is_direct = DIRECT.iter().any(|name| folder.ends_with(name));
    let files = source_files(&src);
    let modules = BTreeSet::from_iter(files.iter().map(|file| file.module.as_str()));
    let mut ranks = ranks(layers);
    ranks.entry(root).or_insert(usize::MAX);

    let mut breaches = BTreeSet::new();
    for listed in ranks.keys().filter(|listed| !modules.contains(*listed)) {
        breaches.insert(format!("layers.txt lists {listed}, which is no module"));
    }
    for file in files.iter().filter(|file| file.module != root) {
        let Some(own) = ranks.get(file.module.as_str()) else {
            breaches.insert(format!("give {} its place in layers.txt", file.module));
            continue;
        };
        let path = file.path.display();
        for name in &file.names_from_root {
            let used = if modules.contains(name.as_str()) {
                name
            } else if is_direct {
                breaches.insert(format!("{path} takes {name} through the crate's root"));
                continue;
            } else {
                imports.get(name).map_or(root, String::as_str)
            };
            // What has no rank is another crate, or a module that is reported above.
            if ranks.get(used).is_some_and(|rank| rank > own) {
                breaches.insert(format!("{path} uses {used}, a later layer (crate::{name})"));
            }
        }
    }
    breaches
}

#[test]
fn no_module_uses_a_later_layer() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let mut all = BTreeSet::new();
    for entry in crates.read_dir().unwrap() {
        let folder = entry.unwrap().path();
        let name = folder.file_name().unwrap().display();
        if let Ok(layers) = read_to_string(folder.join("layers.txt")) {
            let breaches = breaches(&folder, &layers);
            all.extend(breaches.iter().map(|breach| format!("{name}: {breach}")));
        } else if !EXEMPT.iter().any(|exempt| folder.ends_with(exempt)) {
            all.insert(format!("{name}: list its modules in layers.txt"));
        }
    }
    assert!(all.is_empty(), "{all:#?}");
}
