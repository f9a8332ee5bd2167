//! Each crate's modules, and those of its large folders, depend on each other in one direction only.
//!
//! A crate's `layers.txt` lists its top-level modules, lowest first, with `#` before a comment. A
//! module may use those on its own line and on earlier ones. A name that the crate's root imports
//! counts as the module that it is from. What the root itself defines is above all of them, unless
//! `lib` or `main` is listed.
//!
//! A line such as `[write]` or `[database/transaction]` begins the same kind of list for the modules of that
//! folder. The folder's own file is their root, and is listed as `self`.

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

/// The lists of a `layers.txt`, each with its folder. The crate's own has none.
fn sections(layers: &str) -> impl Iterator<Item = (Vec<&str>, &str)> {
    let mut sections = layers.split("\n[");
    let of_crate = sections.next().map(|list| (Vec::new(), list));
    of_crate.into_iter().chain(sections.map(|section| {
        let (folder, list) = section.split_once(']').unwrap();
        (folder.split('/').collect(), list)
    }))
}

/// A source file.
struct File {
    path: PathBuf,
    /// The module of the list that it belongs to.
    module: String,
    names_from_root: BTreeSet<String>,
}

/// Those inside `folder`.
fn source_files(src: &Path, folder: &[&str]) -> Vec<File> {
    let mut files = Vec::new();
    for path in files_under(&src.join(folder.join("/"))) {
        if path.extension().is_none_or(|extension| extension != "rs") {
            continue;
        }
        let relative = path.strip_prefix(src).unwrap();
        let stem = relative.with_extension("");
        let mut own = Vec::from_iter(stem.iter().map(|part| part.to_str().unwrap()));
        own.pop_if(|last| *last == "mod");
        files.push(File {
            path: relative.to_owned(),
            module: own.get(folder.len()).unwrap_or(&"self").to_string(),
            names_from_root: paths::names_from(folder, &read_to_string(&path).unwrap(), &own),
        });
    }
    files
}

/// What goes against the list `layers` of a `folder` in the crate at `path`.
fn breaches(path: &Path, folder: &[&str], layers: &str) -> BTreeSet<String> {
    let src = path.join("src");
    let (root, root_file) = if !folder.is_empty() {
        ("self", folder.join("/"))
    } else if src.join("lib.rs").exists() {
        ("lib", "lib".to_owned())
    } else {
        ("main", "main".to_owned())
    };
    let imports =
        paths::imports(&read_to_string(src.join(root_file).with_extension("rs")).unwrap());
    let is_direct = folder.is_empty() && DIRECT.iter().any(|name| path.ends_with(name));
    let files = source_files(&src, folder);
    let mut modules = BTreeSet::from_iter(files.iter().map(|file| file.module.as_str()));
    modules.insert(root);
    let mut ranks = ranks(layers);
    ranks.entry(root).or_insert(usize::MAX);

    let mut breaches = BTreeSet::new();
    for listed in ranks.keys().filter(|listed| !modules.contains(*listed)) {
        breaches.insert(format!("layers.txt lists {listed}, which is no module"));
    }
    for file in files.iter().filter(|file| file.module != root) {
        let path = file.path.display();
        let Some(own) = ranks.get(file.module.as_str()) else {
            let module = [folder, &[&file.module]].concat().join("/");
            breaches.insert(format!("give {module} its place in layers.txt"));
            continue;
        };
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
                breaches.insert(format!("{path} uses {used}, a later layer (for {name})"));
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
            for (inner, list) in sections(&layers) {
                let breaches = breaches(&folder, &inner, list);
                all.extend(breaches.iter().map(|breach| format!("{name}: {breach}")));
            }
        } else if !EXEMPT.iter().any(|exempt| folder.ends_with(exempt)) {
            all.insert(format!("{name}: list its modules in layers.txt"));
        }
    }
    assert!(all.is_empty(), "{all:#?}");
}
