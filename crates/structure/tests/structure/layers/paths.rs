//! Finds the names that a source file takes from the root of its crate.

use std::collections::{BTreeMap, BTreeSet};

use proc_macro2::{Delimiter, TokenStream, TokenTree};

/// A token, with all that lies between brackets as one. Comments are gone.
enum Token {
    Word(String),
    /// `::`
    Separator,
    Mark(char),
    Braces(Vec<Token>),
    Brackets(Vec<Token>),
    Literal,
}

use Token::{Braces, Brackets, Literal, Mark, Separator, Word};

fn tokens_of(stream: TokenStream) -> Vec<Token> {
    let mut tokens = Vec::new();
    for tree in stream {
        let token = match tree {
            TokenTree::Ident(word) => Word(word.to_string()),
            TokenTree::Literal(_) => Literal,
            TokenTree::Punct(mark) => match (tokens.last(), mark.as_char()) {
                (Some(Mark(':')), ':') => {
                    tokens.pop();
                    Separator
                }
                (_, mark) => Mark(mark),
            },
            TokenTree::Group(group) => match group.delimiter() {
                Delimiter::Brace => Braces(tokens_of(group.stream())),
                _ => Brackets(tokens_of(group.stream())),
            },
        };
        tokens.push(token);
    }
    tokens
}

/// The first name of every path in `source` that passes through the crate's root, or `*` for all of
/// them. The file's own module is `depth` below the root.
pub fn names_from_root(source: &str, depth: usize) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    search(&tokens_of(source.parse().unwrap()), depth, &mut names);
    names
}

fn search(tokens: &[Token], depth: usize, names: &mut BTreeSet<String>) {
    for (at, token) in tokens.iter().enumerate() {
        match (&tokens[..at], token) {
            ([.., Word(keyword), Word(_)], Braces(module)) if keyword == "mod" => {
                search(module, depth + 1, names);
            }
            // The rest of a path, which is followed from its start.
            ([.., Separator], Word(_) | Braces(_)) => {}
            (_, Braces(inner) | Brackets(inner)) => search(inner, depth, names),
            (_, Word(word)) if word == "crate" || word == "super" => {
                follow(&tokens[at..], depth, names);
            }
            _ => {}
        }
    }
}

/// Follows a path, which so far has led to a module `depth` below the root.
fn follow(path: &[Token], depth: usize, names: &mut BTreeSet<String>) {
    match path {
        [Word(word), Separator, rest @ ..] if word == "crate" => follow(rest, 0, names),
        [Word(word), Separator, rest @ ..] if word == "super" => follow(rest, depth - 1, names),
        [Braces(group), ..] => {
            for branch in group.split(|token| matches!(token, Mark(','))) {
                follow(branch, depth, names);
            }
        }
        [Word(name), ..] if depth == 0 => {
            names.insert(name.clone());
        }
        [Mark('*'), ..] if depth == 0 => {
            names.insert("*".to_owned());
        }
        _ => {}
    }
}

/// Each name that a crate's root imports, with the module or the other crate that it is from.
pub fn imports(root: &str) -> BTreeMap<String, String> {
    let tokens = tokens_of(root.parse().unwrap());
    let mut origins = BTreeMap::new();
    for item in tokens.split(|token| matches!(token, Mark(';'))) {
        let is_use = |token: &Token| matches!(token, Word(word) if word == "use");
        if let Some(at) = item.iter().position(is_use) {
            import(&item[at + 1..], None, &mut origins);
        }
    }
    origins
}

fn import(path: &[Token], origin: Option<&str>, origins: &mut BTreeMap<String, String>) {
    let origin = origin.or_else(|| {
        path.iter().find_map(|token| match token {
            Word(word) if word != "crate" && word != "self" => Some(word.as_str()),
            _ => None,
        })
    });
    match (path.last(), origin) {
        (Some(Braces(group)), _) => {
            for branch in group.split(|token| matches!(token, Mark(','))) {
                import(branch, origin, origins);
            }
        }
        (Some(Word(name)), Some(origin)) => {
            origins.insert(name.clone(), origin.to_owned());
        }
        _ => {}
    }
}

#[test]
fn every_way_to_the_root_is_seen() {
    let source = r#"
        use crate::{a, b::{inner, Other}};
        use super::{sibling, super::c};
        pub(crate) fn f(x: crate::d::X) { g!(super::super::e::Y, "crate::text"); } // crate::comment
        mod tests {
            use super::super::cousin;
            use super::super::super::*;
        }
    "#;
    let names = Vec::from_iter(names_from_root(source, 2));
    assert_eq!(names, ["*", "a", "b", "c", "d", "e"]);
}

#[test]
fn an_import_is_traced_to_its_origin() {
    let origins =
        imports("mod a; pub use a::{b::B, C as D}; use crate::e::E; pub use far as near;");
    let origins = Vec::from_iter(origins.iter().map(|(name, from)| format!("{from}:{name}")));
    assert_eq!(origins, ["a:B", "a:D", "e:E", "far:near"]);
}
