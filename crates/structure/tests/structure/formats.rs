//! No type that is stored or sent changes unnoticed.
//!
//! Postcard writes positions and no names, so a field or a variant that moves changes what old bytes mean. `formats.txt` has the
//! shape of every type that derives serde's traits. Where one must change, extend the migration from the last release, and then
//! run this test with `SIDING_WRITE_FORMATS=1`.

use std::collections::BTreeSet;
use std::fs::{self, read_to_string};
use std::path::Path;

use proc_macro2::{Delimiter, TokenStream, TokenTree};

use crate::{EXEMPT, files_under};

/// Its JSON has names, and is neither stored nor sent to a peer.
const STATUS: &str = "status";
/// Of the syntax tree, only these are in definitions.
const STORED_SYNTAX: [&str; 3] = ["ParameterMode", "ReferentialAction", "Timing"];

/// The tokens, without visibility, trailing commas and any attribute but serde's.
fn shape(tokens: impl IntoIterator<Item = TokenTree>) -> String {
    let mut words = Vec::new();
    let mut tokens = tokens.into_iter().peekable();
    let is_group = |token: &TokenTree, start: &str| token.to_string().starts_with(start);
    while let Some(token) = tokens.next() {
        match (token.to_string().as_str(), &token) {
            ("pub", _) => {
                _ = tokens.next_if(|it| {
                    ["(crate", "(super", "(in "]
                        .iter()
                        .any(|start| is_group(it, start))
                })
            }
            ("#", _) if tokens.next_if(|it| it.to_string() == "!").is_some() => _ = tokens.next(),
            ("#", _) if tokens.next_if(|it| !is_group(it, "[serde")).is_some() => {}
            (",", _) if tokens.peek().is_none() => {}
            (_, TokenTree::Group(group)) => {
                let inner = shape(group.stream());
                words.push(match group.delimiter() {
                    Delimiter::Brace => format!("{{ {inner} }}"),
                    Delimiter::Bracket => format!("[{inner}]"),
                    _ => format!("({inner})"),
                });
            }
            (word, _) => words.push(word.to_owned()),
        }
    }
    let spaced = words.join(" ");
    let tidy = [
        (" : : ", "::"),
        (" :", ":"),
        (" ,", ","),
        (" < ", "<"),
        (" >", ">"),
        (" ;", ";"),
        ("# ", "#"),
    ];
    tidy.iter()
        .fold(spaced, |text, (from, to)| text.replace(from, to))
}

#[derive(Default)]
struct Shapes {
    /// Each after its name.
    serialised: BTreeSet<(String, String)>,
    aliases: BTreeSet<(String, String)>,
}

impl Shapes {
    /// Takes in the items of a module, and those that lie inside them.
    fn read(&mut self, tokens: TokenStream) {
        let tokens = Vec::from_iter(tokens);
        let ends_item = |token: &TokenTree| match token {
            TokenTree::Group(group) => group.delimiter() == Delimiter::Brace,
            _ => token.to_string() == ";",
        };
        for item in tokens.split_inclusive(ends_item) {
            let words = Vec::from_iter(item.iter().map(ToString::to_string));
            let has_attribute = |start: &str, word: &str| {
                words
                    .iter()
                    .any(|it| it.starts_with(start) && it.contains(word))
            };
            let name_after = |keyword: &str| {
                Some(
                    words
                        .get(words.iter().position(|it| it == keyword)? + 1)?
                        .clone(),
                )
            };
            let entry = |name: String| (name, shape(item.iter().cloned()));
            if has_attribute("[cfg", "(test)") {
                continue;
            }
            if has_attribute("[derive", "erialize") {
                self.serialised
                    .extend(name_after("struct").or(name_after("enum")).map(entry));
            } else if name_after("formats").is_some_and(|it| it == "!") {
                // The fields of each kind of definition.
                self.serialised.insert(entry("formats".into()));
            } else if let Some(name) = name_after("type") {
                self.aliases.insert(entry(name));
            } else if let Some(TokenTree::Group(body)) = item.last() {
                self.read(body.stream());
            }
        }
    }
}

fn present_formats(crates: &Path) -> BTreeSet<String> {
    let mut lines = BTreeSet::new();
    for entry in crates.read_dir().unwrap() {
        let folder = entry.unwrap().path();
        let of_crate = folder.file_name().unwrap().to_str().unwrap();
        if EXEMPT.contains(&of_crate) || of_crate == STATUS {
            continue;
        }
        let mut shapes = Shapes::default();
        for file in files_under(&folder.join("src")) {
            if file.extension().is_some_and(|it| it == "rs") && !file.ends_with("tests.rs") {
                shapes.read(read_to_string(file).unwrap().parse().unwrap());
            }
        }
        let line = |(name, shape): &(String, String)| format!("{of_crate} {name}: {shape}");
        let is_stored = |(name, _): &&(String, String)| {
            of_crate != "syntax" || STORED_SYNTAX.contains(&name.as_str())
        };
        let types = Vec::from_iter(shapes.serialised.iter().filter(is_stored));
        // An alias counts if one of those types uses it, or its name says that it is stored.
        let words = types
            .iter()
            .flat_map(|(_, shape)| shape.split(|it: char| !it.is_alphanumeric()));
        let words = BTreeSet::from_iter(words);
        let is_used = |(name, _): &&(String, String)| {
            words.contains(name.as_str()) || name.starts_with("Stored")
        };
        lines.extend(shapes.aliases.iter().filter(is_used).map(line));
        lines.extend(types.into_iter().map(line));
    }
    lines
}

#[test]
fn what_is_stored_or_sent_has_its_recorded_shape() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (present, path) = (
        present_formats(folder.parent().unwrap()),
        folder.join("formats.txt"),
    );
    if std::env::var_os("SIDING_WRITE_FORMATS").is_some() {
        fs::write(
            &path,
            String::from_iter(present.iter().flat_map(|line| [line, "\n"])),
        )
        .unwrap();
    }
    let recorded = BTreeSet::from_iter(read_to_string(path).unwrap().lines().map(str::to_owned));
    let was = Vec::from_iter(recorded.difference(&present));
    let is = Vec::from_iter(present.difference(&recorded));
    assert!(
        present == recorded,
        "a format has changed: extend the migration, and then run this with SIDING_WRITE_FORMATS=1\nwas: {was:#?}\nis: {is:#?}"
    );
}

/// What one node says to another, besides all that these types hold.
const SENT: [&str; 21] = [
    "crdt Feature",
    "crdt Moves",
    "crdt Testimony",
    "crdt Archiver",
    "members Admission",
    "members Booking",
    "members DepotState",
    "members Invite",
    "members StatedPolicy",
    "net Hello",
    "net Notice",
    "sync Abbreviation",
    "sync Control",
    "sync ControlMessage",
    "sync Data",
    "sync Early",
    "sync Message",
    "sync PassedOn",
    "crdt Dependency",
    "crdt Origin",
    "store CollectedRows",
];
/// Each with the crates in which the types that it names are looked for, in order.
const PEERS_CRATES: [(&str, &[&str]); 5] = [
    ("net", &["net", "members", "crdt", "sync", "transport"]),
    ("sync", &["sync", "crdt", "store"]),
    ("members", &["members", "crdt"]),
    ("store", &["crdt", "store"]),
    ("crdt", &["crdt"]),
];

/// The lines of `formats` that [`SENT`] leads to.
fn sent_formats(formats: &BTreeSet<String>) -> BTreeSet<&String> {
    let named = |name: String| {
        formats
            .iter()
            .find(|it| it.starts_with(&format!("{name}: ")))
    };
    let mut found = BTreeSet::new();
    let mut waiting = Vec::from(SENT.map(|name| named(name.to_owned()).expect(name)));
    while let Some(line) = waiting.pop() {
        let crates = PEERS_CRATES.iter().find(|it| line.starts_with(it.0));
        if found.insert(line)
            && let Some((_, crates)) = crates
        {
            for word in line.split(|it: char| !it.is_alphanumeric()) {
                waiting.extend(crates.iter().find_map(|it| named(format!("{it} {word}"))));
            }
        }
    }
    found
}

/// A migration cannot help these, since 0.6.0 goes on sending and reading them. An enum may gain variants at its end, for a later level.
#[test]
fn what_level_0_sends_has_its_pinned_shape() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (present, path) = (
        present_formats(folder.parent().unwrap()),
        folder.join("level-0.txt"),
    );
    if std::env::var_os("SIDING_WRITE_PINS").is_some() {
        let lines = sent_formats(&present)
            .into_iter()
            .flat_map(|line| [line, "\n"]);
        fs::write(&path, String::from_iter(lines)).unwrap();
    }
    for pinned in read_to_string(path).unwrap().lines() {
        let variants = pinned
            .strip_suffix(" }")
            .filter(|it| it.contains(": enum "));
        let has_grown =
            |line: &String| variants.is_some_and(|it| line.starts_with(&format!("{it}, ")));
        assert!(
            present.contains(pinned) || present.iter().any(has_grown),
            "0.6.0 would misread this type now; add a variant with a later level instead: {pinned}"
        );
    }
}

#[test]
fn a_shape_has_the_order_of_fields_and_nothing_that_serde_ignores() {
    let read = |source: &str| {
        let mut shapes = Shapes::default();
        shapes.read(source.parse().unwrap());
        shapes.serialised
    };
    let plain = read("#[derive(Serialize)] struct Head { at: u64, by: Vec<u8> }");
    assert_eq!(
        plain.first().unwrap().1,
        "struct Head { at: u64, by: Vec<u8> }"
    );
    let dressed = "mod inner { /** A head. */ #[derive(Clone, Serialize)] pub struct Head { pub(crate) at: u64, by: Vec<u8>, } }";
    assert_eq!(plain, read(dressed));
    assert_ne!(
        plain,
        read("#[derive(Serialize)] struct Head { by: Vec<u8>, at: u64 }")
    );
    assert_ne!(
        plain,
        read("#[derive(Serialize)] struct Head { #[serde(skip)] at: u64, by: Vec<u8> }")
    );
    assert!(read("#[derive(Clone)] struct Head;").is_empty());
}
