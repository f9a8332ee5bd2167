//! Cutting a text into tokens, where PostgreSQL's default parser does.
//!
//! Each shape of token has a function that takes a text, and gives what follows the token if the text starts with one.

use std::collections::VecDeque;

use super::vector::LEXEME_BYTES_MAX;
use super::{eat_while, is_letter, is_letter_or_digit};

/// As much of a token's type as makes a difference.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    /// Letters alone, which are stemmed.
    Word,
    /// A word with digits, a host, a path or an address, which is kept as it is.
    Name,
    Number,
    /// Each of these three is followed by its parts.
    HyphenatedWord,
    HyphenatedName,
    Url,
    /// An entity, or the protocol of a URL.
    Markup,
    Tag,
    Blank,
}

impl Kind {
    pub fn is_compound(self) -> bool {
        matches!(
            self,
            Self::HyphenatedWord | Self::HyphenatedName | Self::Url
        )
    }
}

#[derive(Clone, Copy)]
pub(super) struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
}

impl Token<'_> {
    /// Whether it takes a place in a document.
    pub fn counts(&self) -> bool {
        !matches!(self.kind, Kind::Markup | Kind::Tag | Kind::Blank)
            && self.text.len() <= LEXEME_BYTES_MAX
    }
}

pub(super) struct Tokens<'a> {
    rest: &'a str,
    parts: VecDeque<Token<'a>>,
    /// Inside a `script` or a `style`, only tags count.
    is_in_code: bool,
    /// How many bytes follow the last `-->`. It saves searching them again for each `<!--`.
    after_comments: usize,
}

type Found<'a> = Option<(Kind, &'a str)>;

impl<'a> Iterator for Tokens<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        if let Some(part) = self.parts.pop_front() {
            return Some(part);
        }
        let (all, first) = (self.rest, self.rest.chars().next()?);
        let found = match first {
            '<' if all.starts_with("<!--") && all.len() <= self.after_comments => None,
            '<' => tag(all).map(|rest| (Kind::Tag, rest)),
            _ if self.is_in_code => None,
            '&' => entity(all).map(|rest| (Kind::Markup, rest)),
            '-' | '+' => signed_number(&all[1..]).map(|rest| (Kind::Number, rest)),
            '/' | '~' | '.' => path(all).map(|rest| (Kind::Name, rest)),
            '0'..='9' => from_digit(all),
            _ => from_letter(all),
        };
        let (kind, rest) = found.unwrap_or_else(|| {
            let is_blank = |it| {
                it != '<' && (self.is_in_code || !(is_letter_or_digit(it) || "-+&/".contains(it)))
            };
            (
                Kind::Blank,
                all[first.len_utf8()..].trim_start_matches(is_blank),
            )
        });
        let token = Token {
            kind,
            text: before(all, rest),
        };
        self.rest = rest;
        self.look_into(token);
        Some(token)
    }
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a str) -> Self {
        Self {
            rest: text,
            parts: VecDeque::new(),
            is_in_code: false,
            after_comments: text.len() - text.rfind("-->").unwrap_or(0),
        }
    }

    fn look_into(&mut self, Token { kind, text }: Token<'a>) {
        match kind {
            Kind::Url => {
                let parts: [&str; 2] = text
                    .split_at(text.find('/').expect("a URL has a path"))
                    .into();
                self.parts.extend(parts.map(|text| Token {
                    kind: Kind::Name,
                    text,
                }));
            }
            Kind::HyphenatedWord | Kind::HyphenatedName => {
                for text in text.split('-') {
                    let kind = if text.contains(is_digit) {
                        Kind::Name
                    } else {
                        Kind::Word
                    };
                    self.parts.extend([
                        Token { kind, text },
                        Token {
                            kind: Kind::Blank,
                            text: "-",
                        },
                    ]);
                }
                // A hyphen after the last part is not the sign of a number.
                match self.rest.strip_prefix('-') {
                    Some(rest) if rest.starts_with(is_letter_or_digit) => self.rest = rest,
                    _ => _ = self.parts.pop_back(),
                }
            }
            Kind::Tag => {
                let name = eat_while(&mut &text[1..], |it| it != '>' && !it.is_whitespace());
                if ["script", "style"]
                    .iter()
                    .any(|it| it.eq_ignore_ascii_case(name.trim_start_matches('/')))
                {
                    self.is_in_code = !name.starts_with('/');
                }
            }
            _ => {}
        }
    }
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

/// What a text has before `rest`, which is its end.
fn before<'a>(text: &'a str, rest: &str) -> &'a str {
    &text[..text.len() - rest.len()]
}

/// One or more characters that match.
fn run(mut text: &str, matches: impl Fn(char) -> bool) -> Option<&str> {
    (!eat_while(&mut text, matches).is_empty()).then_some(text)
}

fn from_letter(text: &str) -> Found<'_> {
    let after = run(text, is_letter_or_digit)?;
    if !after.starts_with(['.', '-', '_', '@', ':', '/']) {
        return word(text);
    }
    let start = before(text, after);
    if start.bytes().all(|it| it.is_ascii_alphabetic())
        && let Some(rest) = after.strip_prefix("://")
    {
        return Some((Kind::Markup, rest));
    }
    if !start.is_ascii() && !start.contains(is_digit) {
        return word(text);
    }
    address(text, true)
        .or_else(|| Some((Kind::Name, mailbox(after).or_else(|| rest_of_path(after))?)))
        .or_else(|| word(text))
}

fn from_digit(text: &str) -> Found<'_> {
    let after = run(text, is_digit)?;
    if let Some(rest) = exponent(after) {
        return Some((Kind::Number, rest));
    } else if after.starts_with(is_letter) {
        return from_letter(text);
    }
    let file = || Some((Kind::Name, path(after).filter(|_| after.starts_with('/'))?));
    address(text, true).or_else(file).or_else(|| {
        Some((
            Kind::Number,
            version(after).unwrap_or_else(|| decimals(after)),
        ))
    })
}

/// A word, and any others that hyphens join to it.
fn word(text: &str) -> Found<'_> {
    let mut rest = run(text, is_letter_or_digit)?;
    while let Some(part) = rest.strip_prefix('-')
        && part.trim_start_matches(is_digit).starts_with(is_letter)
    {
        rest = run(part, is_letter_or_digit)?;
    }
    let word = before(text, rest);
    let kind = match (word.contains('-'), word.contains(is_digit)) {
        (false, false) => Kind::Word,
        (false, true) => Kind::Name,
        (true, false) => Kind::HyphenatedWord,
        (true, true) => Kind::HyphenatedName,
    };
    Some((kind, rest))
}

fn fraction(text: &str) -> Option<&str> {
    run(text.strip_prefix('.')?, is_digit)
}

fn exponent(text: &str) -> Option<&str> {
    let rest = text.strip_prefix(['e', 'E'])?;
    run(rest.strip_prefix(['+', '-']).unwrap_or(rest), is_digit)
}

/// Any fraction and exponent.
fn decimals(text: &str) -> &str {
    let rest = fraction(text).unwrap_or(text);
    exponent(rest).unwrap_or(rest)
}

/// What follows the first number of `1.2.3`.
fn version(text: &str) -> Option<&str> {
    std::iter::successors(fraction(fraction(text)?), |rest| fraction(rest)).last()
}

/// After the sign. A version has none.
fn signed_number(text: &str) -> Option<&str> {
    run(text, is_digit)
        .filter(|after| version(after).is_none())
        .map(decimals)
}

/// The longest host, whose last label is two or more letters. With `goes_on`, a URL or an e-mail address too.
fn address(text: &str, goes_on: bool) -> Found<'_> {
    let (mut rest, mut host, mut follows_dot) = (text, None, false);
    // The limit keeps a long chain of labels from being read again for each of them.
    while let Some(after) = run(rest, |it| it.is_ascii_alphanumeric())
        && before(text, after).len() <= LEXEME_BYTES_MAX
    {
        let label = before(rest, after);
        if goes_on && let Some(rest) = mailbox(after) {
            return Some((Kind::Name, rest));
        } else if follows_dot && label.len() >= 2 && !label.contains(is_digit) {
            host = Some(after);
        }
        follows_dot = after.starts_with('.');
        let Some(next) = after.strip_prefix(['.', '-', '_']) else {
            break;
        };
        rest = next;
    }
    let rest = host?
        .strip_prefix(':')
        .and_then(|port| run(port, is_digit))
        .or(host)?;
    let is_in_url = |it: char| it.is_ascii_graphic() && !"\"<>\\^`{|}".contains(it);
    match rest
        .strip_prefix('/')
        .filter(|_| goes_on)
        .and_then(|path| run(path, is_in_url))
    {
        Some(rest) => Some((Kind::Url, rest)),
        None => Some((Kind::Name, rest)),
    }
}

/// `@` and a host.
fn mailbox(text: &str) -> Option<&str> {
    address(text.strip_prefix('@')?, false).map(|(_, rest)| rest)
}

fn file_name(text: &str) -> Option<&str> {
    run(text, |it| {
        it.is_ascii_alphanumeric() || matches!(it, '_' | '-')
    })
    .filter(|_| !text.starts_with('-'))
}

/// A path that starts with `/`, `~`, `./` or `..`.
fn path(text: &str) -> Option<&str> {
    let rest = path_step(text)?;
    Some(rest_of_path(rest).unwrap_or(rest))
}

/// Any `/`, `./`, `~/` and `~`, up to the end of a name or of `..`.
fn path_step(text: &str) -> Option<&str> {
    let mut rest = text.strip_prefix('/').unwrap_or(text);
    while let Some(after) = rest.strip_prefix("./").or(rest.strip_prefix("~/"))
        && before(text, after).len() <= LEXEME_BYTES_MAX
    {
        rest = after;
    }
    match rest.strip_prefix("..") {
        Some(after) => after
            .chars()
            .next()
            .is_none_or(|it| it == '/' || it.is_whitespace())
            .then_some(after),
        None if rest.starts_with('.') && rest.len() == text.len() => None,
        None => file_name(rest.strip_prefix(['.', '~']).unwrap_or(rest)),
    }
}

/// After a name, at least one extension or further step.
fn rest_of_path(text: &str) -> Option<&str> {
    fn step<'a>(text: &&'a str) -> Option<&'a str> {
        if text.starts_with('/') {
            path_step(text)
        } else {
            file_name(text.strip_prefix('.')?)
        }
    }
    std::iter::successors(step(&text), step).last()
}

fn xml_name(text: &str) -> Option<&str> {
    let rest = text.strip_prefix(|it: char| it.is_ascii_alphabetic() || matches!(it, ':' | '_'))?;
    Some(rest.trim_start_matches(|it| is_letter_or_digit(it) || ":_.-".contains(it)))
}

fn entity(text: &str) -> Option<&str> {
    let rest = match text.strip_prefix("&#") {
        Some(number) if number.starts_with(['x', 'X']) => {
            run(&number[1..], |it| it.is_ascii_hexdigit())
        }
        Some(number) => run(number, is_digit),
        None => xml_name(&text[1..]),
    };
    rest?.strip_prefix(';')
}

fn tag(text: &str) -> Option<&str> {
    match text.strip_prefix("<!--") {
        Some(comment) => Some(comment.split_once("-->")?.1),
        None => element(&text[1..]),
    }
}

/// A tag that is no comment, after its `<`.
fn element(text: &str) -> Option<&str> {
    let mut rest = match text.as_bytes() {
        [b'!', b'd' | b'D', ..] | [b'?', b'x', ..] => &text[2..],
        _ => {
            let rest = xml_name(text.strip_prefix('/').unwrap_or(text))?;
            (rest.starts_with("/>") || rest.starts_with(|it: char| it == '>' || it.is_whitespace()))
                .then_some(rest)?
        }
    };
    loop {
        eat_while(&mut rest, |it| {
            it.is_ascii_alphanumeric() || it.is_whitespace() || "=-_#/:.&?%~".contains(it)
        });
        let mut characters = rest.chars();
        let quote = match characters.next()? {
            '>' => return Some(characters.as_str()),
            quote @ ('\'' | '"') => quote,
            _ => return None,
        };
        while characters.find(|it| [quote, '\\'].contains(it))? != quote {
            characters.next();
        }
        rest = characters.as_str();
    }
}
