//! Reading PostgreSQL's "advanced regular expressions" into a tree. Letters and classes are ASCII's, as in the C locale.

use std::fmt::Display;
use std::rc::Rc;

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, Look, Repetition};

use crate::{Error, Result, bail, error};

/// Compiling takes memory in proportion to the pattern.
const MAX_PATTERN_LENGTH: usize = 1 << 20;
const MAX_REPEAT: u32 = 255;
/// These two bound the recursion over a tree, in which a back reference holds its group.
const MAX_DEPTH: usize = 100;
const MAX_GROUPS: usize = 1000;

/// Each with the first and last characters of its ranges.
const CLASSES: [(&str, &str); 14] = [
    ("alnum", "09AZaz"),
    ("alpha", "AZaz"),
    ("ascii", "\0\x7f"),
    ("blank", "\t\t  "),
    ("cntrl", "\0\x1f\x7f\u{9f}"),
    ("digit", "09"),
    ("graph", "!~"),
    ("lower", "az"),
    ("print", " ~"),
    ("punct", "!/:@[`{~"),
    ("space", "\t\r  "),
    ("upper", "AZ"),
    ("word", "09AZ__az"),
    ("xdigit", "09AFaf"),
];

pub(super) struct Pattern {
    pub tree: Tree,
    pub groups: usize,
    pub ignores_case: bool,
}

#[derive(Clone)]
pub(super) enum Tree {
    Class(ClassUnicode),
    Look(Look),
    Around {
        tree: Box<Tree>,
        is_behind: bool,
        is_negated: bool,
    },
    /// Groups are counted from 1.
    Group(usize, Rc<Tree>),
    BackReference(usize, Rc<Tree>),
    Sequence(Vec<Tree>),
    Alternatives(Vec<Tree>),
    Repeat {
        tree: Rc<Tree>,
        least: u32,
        most: Option<u32>,
        preference: Option<Preference>,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Preference {
    Longest,
    Shortest,
}

/// What decides how a part of a pattern shares a match with its neighbours.
#[derive(Clone, Copy, Default)]
pub(super) struct Traits {
    /// That of the first thing in it that has one.
    pub preference: Option<Preference>,
    /// Whether it has both preferences within it.
    pub is_mixed: bool,
    /// Or back references.
    pub has_groups: bool,
    pub has_back_references: bool,
}

impl Traits {
    pub fn then(self, next: Self) -> Self {
        let clashes = self
            .preference
            .zip(next.preference)
            .is_some_and(|(first, second)| first != second);
        Self {
            preference: self.preference.or(next.preference),
            is_mixed: self.is_mixed || next.is_mixed || clashes,
            has_groups: self.has_groups || next.has_groups,
            has_back_references: self.has_back_references || next.has_back_references,
        }
    }
}

impl Tree {
    pub fn traits(&self) -> Traits {
        let none = Traits::default();
        let of_all = |preference, all: &[Self]| {
            all.iter()
                .map(Self::traits)
                .fold(Traits { preference, ..none }, Traits::then)
        };
        match self {
            Self::Class(_) | Self::Look(_) | Self::Around { .. } => none,
            Self::Group(_, tree) => Traits {
                has_groups: true,
                ..tree.traits()
            },
            Self::BackReference(..) => Traits {
                has_groups: true,
                has_back_references: true,
                ..none
            },
            Self::Sequence(parts) => of_all(None, parts),
            Self::Alternatives(branches) => of_all(Some(Preference::Longest), branches),
            Self::Repeat {
                tree, preference, ..
            } => of_all(*preference, std::slice::from_ref(tree)),
        }
    }

    /// The same for Rust's engines, if they can do it.
    pub fn to_hir(&self) -> Option<Hir> {
        let all = |trees: &[Self]| trees.iter().map(Self::to_hir).collect::<Option<Vec<_>>>();
        Some(match self {
            Self::Class(class) => Hir::class(Class::Unicode(class.clone())),
            // That one can match within a character.
            Self::Look(Look::WordAsciiNegate) | Self::Around { .. } | Self::BackReference(..) => {
                return None;
            }
            Self::Look(look) => Hir::look(*look),
            Self::Group(_, tree) => tree.to_hir()?,
            Self::Sequence(parts) => Hir::concat(all(parts)?),
            Self::Alternatives(branches) => Hir::alternation(all(branches)?),
            Self::Repeat {
                tree, least, most, ..
            } => Hir::repetition(Repetition {
                min: *least,
                max: *most,
                greedy: false,
                sub: Box::new(tree.to_hir()?),
            }),
        })
    }
}

fn invalid(problem: impl Display) -> Error {
    error!(
        INVALID_REGULAR_EXPRESSION,
        "invalid regular expression: {problem}"
    )
}

pub(super) fn too_complex() -> Error {
    invalid("regular expression is too complex")
}

#[derive(Default)]
struct Parser<'a> {
    rest: &'a str,
    ignore_case: bool,
    /// `.` and `[^x]` do not match a newline.
    stop_at_newline: bool,
    /// `^` and `$` match at newlines.
    anchor_at_newline: bool,
    expanded: bool,
    literal: bool,
    /// Each group so far, once it is closed.
    groups: Vec<Option<Rc<Tree>>>,
    depth: usize,
    is_looking_around: bool,
}

/// The least and the greatest count. An exact one has no preference of its own.
type Quantifier = (u32, Option<u32>, Option<Preference>);

enum Escape {
    Character(char),
    Class(ClassUnicode),
    Constraint(Look),
    BackReference(usize),
}

pub(super) fn parse(pattern: &str, flags: &str) -> Result<Pattern> {
    if pattern.len() > MAX_PATTERN_LENGTH {
        return Err(too_complex());
    }
    let mut parser = Parser {
        rest: pattern,
        ..Parser::default()
    };
    flags
        .chars()
        .filter(|&flag| flag != 'g')
        .try_for_each(|flag| parser.set_option(flag))?;
    parser.read_prefix()?;
    let tree = match parser.literal {
        true => Tree::Sequence(
            std::mem::take(&mut parser.rest)
                .chars()
                .map(|it| parser.character(it))
                .collect(),
        ),
        false => parser.alternatives()?,
    };
    if !parser.rest.is_empty() {
        return Err(invalid("parentheses () not balanced"));
    }
    Ok(Pattern {
        tree,
        groups: parser.groups.len(),
        ignores_case: parser.ignore_case,
    })
}

fn range(first: char, last: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
}

fn named_class(name: &str) -> Result<ClassUnicode> {
    let (_, ends) = CLASSES
        .iter()
        .find(|(known, _)| *known == name)
        .ok_or_else(|| invalid("invalid character class"))?;
    let ends: Vec<char> = ends.chars().collect();
    Ok(ClassUnicode::new(
        ends.chunks(2)
            .map(|pair| ClassUnicodeRange::new(pair[0], pair[1])),
    ))
}

impl<'a> Parser<'a> {
    fn next(&mut self) -> Option<char> {
        let mut characters = self.rest.chars();
        let next = characters.next();
        self.rest = characters.as_str();
        next
    }

    fn take(&mut self, prefix: &str) -> bool {
        self.rest
            .strip_prefix(prefix)
            .map(|rest| self.rest = rest)
            .is_some()
    }

    /// Takes the text up to `end`, and `end` too.
    fn take_until(&mut self, end: &str) -> Option<&'a str> {
        let taken;
        (taken, self.rest) = self.rest.split_once(end)?;
        Some(taken)
    }

    fn take_number(&mut self, radix: u32, most_digits: usize) -> Option<u32> {
        let digits;
        (digits, self.rest) = self.rest.split_at(
            self.rest
                .chars()
                .take(most_digits)
                .take_while(|digit| digit.is_digit(radix))
                .count(),
        );
        u32::from_str_radix(digits, radix).ok()
    }

    fn set_option(&mut self, option: char) -> Result<()> {
        match option {
            'i' | 'c' => self.ignore_case = option == 'i',
            'x' | 't' => self.expanded = option == 'x',
            'q' => self.literal = true,
            'n' | 'm' | 'p' | 'w' | 's' => {
                (self.stop_at_newline, self.anchor_at_newline) =
                    ("nmp".contains(option), "nmw".contains(option));
            }
            'b' | 'e' => return Err(Error::unsupported("a basic or extended regular expression")),
            _ => bail!(
                INVALID_PARAMETER_VALUE,
                "invalid regular expression option: \"{option}\""
            ),
        }
        Ok(())
    }

    /// Reads `***=`, `***:` and options such as `(?i)`.
    fn read_prefix(&mut self) -> Result<()> {
        self.literal = self.literal || self.take("***=");
        if self.literal {
            return Ok(());
        }
        self.take("***:");
        if self
            .rest
            .strip_prefix("(?")
            .is_some_and(|rest| rest.starts_with(|first: char| first.is_ascii_alphabetic()))
        {
            let options = self
                .take_until(")")
                .ok_or_else(|| invalid("invalid embedded option"))?;
            options[2..]
                .chars()
                .try_for_each(|option| self.set_option(option))
                .map_err(|_| invalid("invalid embedded option"))?;
        }
        Ok(())
    }

    /// Passes over comments and, in the expanded syntax, blanks.
    fn skip(&mut self) {
        loop {
            let end = if self.take("(?#") {
                ')'
            } else if self.expanded && self.take("#") {
                '\n'
            } else {
                '\0'
            };
            match self
                .rest
                .strip_prefix(|first: char| self.expanded && first.is_ascii_whitespace())
            {
                _ if end != '\0' => {
                    self.rest = self.rest.split_once(end).map_or("", |(_, rest)| rest)
                }
                Some(rest) => self.rest = rest,
                None => return,
            }
        }
    }

    fn alternatives(&mut self) -> Result<Tree> {
        let mut branches = vec![self.sequence()?];
        while self.take("|") {
            branches.push(self.sequence()?);
        }
        Ok(if branches.len() == 1 {
            branches.remove(0)
        } else {
            Tree::Alternatives(branches)
        })
    }

    fn sequence(&mut self) -> Result<Tree> {
        let mut parts = Vec::new();
        loop {
            self.skip();
            if self.rest.is_empty() || self.rest.starts_with(['|', ')']) {
                return Ok(Tree::Sequence(parts));
            }
            let atom = self.atom()?;
            let is_constraint = matches!(atom, Tree::Look(_) | Tree::Around { .. });
            parts.push(if is_constraint {
                atom
            } else {
                self.quantified(atom)?
            });
        }
    }

    fn atom(&mut self) -> Result<Tree> {
        if self.quantifier()?.is_some() {
            return Err(invalid("quantifier operand invalid"));
        }
        Ok(match self.next().unwrap_or_default() {
            '.' => self.all_but(ClassUnicode::empty()),
            '^' => Tree::Look(if self.anchor_at_newline {
                Look::StartLF
            } else {
                Look::Start
            }),
            '$' => Tree::Look(if self.anchor_at_newline {
                Look::EndLF
            } else {
                Look::End
            }),
            '(' => self.parentheses()?,
            '[' if self.take("[:<:]]") => Tree::Look(Look::WordStartAscii),
            '[' if self.take("[:>:]]") => Tree::Look(Look::WordEndAscii),
            '[' => self.brackets()?,
            '\\' => match self.escape()? {
                Escape::Character(character) => self.character(character),
                Escape::Class(class) => Tree::Class(class),
                Escape::Constraint(look) => Tree::Look(look),
                Escape::BackReference(number) => {
                    let group = self.groups[number - 1]
                        .clone()
                        .filter(|_| !self.is_looking_around);
                    Tree::BackReference(
                        number,
                        group.ok_or_else(|| invalid("invalid backreference number"))?,
                    )
                }
            },
            character => self.character(character),
        })
    }

    fn character(&self, character: char) -> Tree {
        Tree::Class(self.in_both_cases(range(character, character)))
    }

    fn in_both_cases(&self, mut class: ClassUnicode) -> ClassUnicode {
        if self.ignore_case {
            let letters = class
                .iter()
                .flat_map(|range| range.start()..=range.end().min('z'))
                .filter(char::is_ascii_alphabetic);
            let others = letters.map(|letter| char::from(letter as u8 ^ b' '));
            class.union(&ClassUnicode::new(
                others.map(|letter| ClassUnicodeRange::new(letter, letter)),
            ));
        }
        class
    }

    fn all_but(&self, mut class: ClassUnicode) -> Tree {
        if self.stop_at_newline {
            class.union(&range('\n', '\n'));
        }
        class.negate();
        Tree::Class(class)
    }

    fn parentheses(&mut self) -> Result<Tree> {
        let kind = ["?:", "?=", "?!", "?<=", "?<!"]
            .into_iter()
            .find(|kind| self.take(kind));
        let (around, was_looking_around) =
            (kind.filter(|kind| *kind != "?:"), self.is_looking_around);
        let number = (kind.is_none() && !was_looking_around).then_some(self.groups.len() + 1);
        self.groups.extend(number.map(|_| None));
        if self.depth == MAX_DEPTH || self.groups.len() > MAX_GROUPS {
            return Err(too_complex());
        }
        (self.depth, self.is_looking_around) =
            (self.depth + 1, was_looking_around || around.is_some());
        let tree = self.alternatives()?;
        (self.depth, self.is_looking_around) = (self.depth - 1, was_looking_around);
        if !self.take(")") {
            return Err(invalid("parentheses () not balanced"));
        }
        Ok(match (number, around) {
            (Some(number), _) => Tree::Group(
                number,
                self.groups[number - 1].insert(Rc::new(tree)).clone(),
            ),
            (_, Some(kind)) => Tree::Around {
                tree: Box::new(tree),
                is_behind: kind.contains('<'),
                is_negated: kind.contains('!'),
            },
            _ => tree,
        })
    }

    fn quantified(&mut self, atom: Tree) -> Result<Tree> {
        self.skip();
        Ok(match self.quantifier()? {
            None => atom,
            Some((_, Some(0), _)) => Tree::Sequence(Vec::new()),
            Some((least, most, preference)) => Tree::Repeat {
                tree: Rc::new(atom),
                least,
                most,
                preference,
            },
        })
    }

    fn quantifier(&mut self) -> Result<Option<Quantifier>> {
        let is_bound = self
            .rest
            .strip_prefix('{')
            .is_some_and(|rest| rest.starts_with(|it: char| it.is_ascii_digit()));
        let bound = match [("*", "0,"), ("+", "1,"), ("?", "0,1")]
            .into_iter()
            .find(|(sign, _)| self.take(sign))
        {
            Some((_, bound)) => bound,
            None if is_bound => &self
                .take_until("}")
                .ok_or_else(|| invalid("braces {} not balanced"))?[1..],
            None => return Ok(None),
        };
        let preference = if self.take("?") {
            Preference::Shortest
        } else {
            Preference::Longest
        };
        let (least, most) = bound.split_once(',').unwrap_or((bound, bound));
        match (
            least.parse::<u32>(),
            Some(most)
                .filter(|most| !most.is_empty())
                .map(str::parse)
                .transpose(),
        ) {
            (Ok(least), Ok(most)) if (least..=MAX_REPEAT).contains(&most.unwrap_or(least)) => Ok(
                Some((least, most, bound.contains(',').then_some(preference))),
            ),
            _ => Err(invalid("invalid repetition count(s)")),
        }
    }

    fn brackets(&mut self) -> Result<Tree> {
        let unbalanced = || invalid("brackets [] not balanced");
        let (negated, mut ranges) = (self.take("^"), Vec::new());
        while ranges.is_empty() || !self.take("]") {
            let first = self.bracket_item()?.ok_or_else(unbalanced)?;
            let is_range = !self.rest.starts_with("-]") && self.take("-");
            let last = if is_range {
                Some(self.bracket_item()?.ok_or_else(unbalanced)?)
            } else {
                None
            };
            match (first, last) {
                (Escape::Character(only), None) => ranges.push(ClassUnicodeRange::new(only, only)),
                (Escape::Class(class), None) => ranges.extend(class.iter()),
                (Escape::Character(first), Some(Escape::Character(last))) if first <= last => {
                    ranges.push(ClassUnicodeRange::new(first, last));
                }
                (_, Some(_)) => return Err(invalid("invalid character range")),
                (_, None) => return Err(invalid("invalid escape \\ sequence")),
            }
        }
        let class = self.in_both_cases(ClassUnicode::new(ranges));
        Ok(if negated {
            self.all_but(class)
        } else {
            Tree::Class(class)
        })
    }

    fn bracket_item(&mut self) -> Result<Option<Escape>> {
        if self.take("[:") {
            return named_class(self.take_until(":]").unwrap_or_default())
                .map(|class| Some(Escape::Class(class)));
        }
        if let Some((_, end)) = [("[.", ".]"), ("[=", "=]")]
            .into_iter()
            .find(|(start, _)| self.take(start))
        {
            let element = self
                .take_until(end)
                .and_then(|element| element.parse().ok());
            return element
                .map(|element| Some(Escape::Character(element)))
                .ok_or_else(|| invalid("invalid collating element"));
        }
        if self.take("\\") {
            self.escape().map(Some)
        } else {
            Ok(self.next().map(Escape::Character))
        }
    }

    /// Reads what follows a backslash.
    fn escape(&mut self) -> Result<Escape> {
        let bad = || invalid("invalid escape \\ sequence");
        let code = |code: Option<u32>| {
            code.and_then(char::from_u32)
                .map(Escape::Character)
                .ok_or_else(bad)
        };
        let start = self.rest;
        Ok(match self.next().ok_or_else(bad)? {
            letter @ ('d' | 'D' | 's' | 'S' | 'w' | 'W') => {
                let name = if "dD".contains(letter) {
                    "digit"
                } else if "sS".contains(letter) {
                    "space"
                } else {
                    "word"
                };
                let mut class = named_class(name)?;
                if letter.is_ascii_uppercase() {
                    class.negate();
                }
                Escape::Class(class)
            }
            'A' => Escape::Constraint(Look::Start),
            'Z' => Escape::Constraint(Look::End),
            'm' => Escape::Constraint(Look::WordStartAscii),
            'M' => Escape::Constraint(Look::WordEndAscii),
            'y' => Escape::Constraint(Look::WordAscii),
            'Y' => Escape::Constraint(Look::WordAsciiNegate),
            'c' => code(self.next().map(|control| u32::from(control) & 0x1f))?,
            'u' => code(self.take_number(16, 4))?,
            'U' | 'x' => code(self.take_number(16, 8))?,
            first @ '0'..='9' => {
                self.rest = start;
                match self.take_number(10, 3).unwrap_or(0) as usize {
                    number if first != '0' && number <= self.groups.len() => {
                        Escape::BackReference(number)
                    }
                    1..=9 if first != '0' => return Err(invalid("invalid backreference number")),
                    _ => {
                        self.rest = start;
                        code(self.take_number(8, 3))?
                    }
                }
            }
            letter if letter.is_ascii_alphabetic() => code(
                "abBefnrtv"
                    .find(letter)
                    .map(|at| b"\x07\x08\\\x1b\x0c\n\r\t\x0b"[at].into()),
            )?,
            other => Escape::Character(other),
        })
    }
}
