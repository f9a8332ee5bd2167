//! Finds the names that a source file takes from the root of its crate, or of a folder that it is in.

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

/// The first name of every path in `source` that passes through the module `root`, or `*` for all of
/// them. `own` is the file's own module, which is inside `root`. Both are paths from the crate's root.
pub fn names_from(root: &[&str], source: &str, own: &[&str]) -> BTreeSet<String> {
    let mut search = Search {
        root,
        names: BTreeSet::new(),
    };
    search.look_through(&tokens_of(source.parse().unwrap()), own);
    search.names
}

struct Search<'a> {
    root: &'a [&'a str],
    names: BTreeSet<String>,
}

impl Search<'_> {
    fn look_through(&mut self, tokens: &[Token], module: &[&str]) {
        for (at, token) in tokens.iter().enumerate() {
            match (&tokens[..at], token) {
                ([.., Word(keyword), Word(name)], Braces(inner)) if keyword == "mod" => {
                    self.look_through(inner, &[module, &[name]].concat());
                }
                // The rest of a path, which is followed from its start.
                ([.., Separator], Word(_) | Braces(_)) => {}
                (_, Braces(inner) | Brackets(inner)) => self.look_through(inner, module),
                (_, Word(word)) if word == "crate" || word == "super" => {
                    self.follow(&tokens[at..], module);
                }
                _ => {}
            }
        }
    }

    /// Follows a path, which so far has led to `module`.
    fn follow(&mut self, path: &[Token], module: &[&str]) {
        match path {
            [Word(word), Separator, rest @ ..] if word == "crate" => self.follow(rest, &[]),
            [Word(word), Separator, rest @ ..] if word == "super" => {
                self.follow(rest, &module[..module.len() - 1]);
            }
            [Braces(group), ..] => {
                for branch in group.split(|token| matches!(token, Mark(','))) {
                    self.follow(branch, module);
                }
            }
            [Word(name), ..] if module == self.root => {
                self.names.insert(name.clone());
            }
            [Mark('*'), ..] if module == self.root => {
                self.names.insert("*".to_owned());
            }
            [Word(name), Separator, rest @ ..] => self.follow(rest, &[module, &[name]].concat()),
            _ => {}
        }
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
    let names = Vec::from_iter(names_from(&[], source, &["folder", "file"]));
    assert_eq!(names, ["*", "a", "b", "c", "d", "e"]);
}

#[test]
fn every_way_to_a_folder_is_seen() {
    let source = "
        use crate::{outside::x, folder::{a, b::{inner, Other}}};
        use super::{c, super::folder::d::X, super::outside::y};
        mod tests {
            use super::own;
            use super::super::e;
        }
    ";
    let names = Vec::from_iter(names_from(&["folder"], source, &["folder", "file"]));
    assert_eq!(names, ["a", "b", "c", "d", "e"]);
}

#[test]
fn an_import_is_traced_to_its_origin() {
    let origins =
        imports("mod a; pub use a::{b::B, C as D}; use crate::e::E; pub use far as near;");
    let origins = Vec::from_iter(origins.iter().map(|(name, from)| format!("{from}:{name}")));
    assert_eq!(origins, ["a:B", "a:D", "e:E", "far:near"]);
}
