//! Rewriting PostgreSQL's "advanced regular expressions" in the syntax of Rust's engines.
//!
//! Every literal is written as an escape, so nothing that is special only in Rust's syntax keeps its meaning.

use std::fmt::{Display, Write};

use crate::{Error, Result, bail, error};

/// Compiling takes memory in proportion to the pattern.
const MAX_PATTERN_LENGTH: usize = 1 << 20;
const MAX_REPEAT: u32 = 255;
const CLASSES: &str = "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit";

pub(super) struct Translation {
    pub source: String,
    /// Whether the pattern as a whole prefers the shortest match.
    pub shortest: bool,
    /// Whether the first match that a backtracking engine finds may not be the preferred one.
    pub has_choices: bool,
}

pub(super) fn invalid(problem: impl Display) -> Error {
    error!(INVALID_REGULAR_EXPRESSION, "invalid regular expression: {problem}")
}

#[derive(Default)]
struct Translator<'a> {
    rest: &'a str,
    out: String,
    ignore_case: bool,
    /// `.` and `[^x]` do not match a newline.
    stop_at_newline: bool,
    /// `^` and `$` match at newlines.
    anchor_at_newline: bool,
    expanded: bool,
    literal: bool,
    /// Where in `out` each open group starts, and the last thing written if that is a group.
    open: Vec<usize>,
    last_group: Option<usize>,
    groups: u32,
    /// Whether the last thing written can take a quantifier.
    repeatable: bool,
    shortest: Option<bool>,
    has_choices: bool,
}

enum Escape {
    Character(char),
    Class(&'static str),
    Constraint(&'static str),
    BackReference(u32),
}

pub(super) fn translate(pattern: &str, flags: &str) -> Result<Translation> {
    if pattern.len() > MAX_PATTERN_LENGTH {
        return Err(invalid("regular expression is too complex"));
    }
    let mut translator = Translator { rest: pattern, ..Translator::default() };
    flags.chars().filter(|&flag| flag != 'g').try_for_each(|flag| translator.set_option(flag))?;
    translator.read_prefix()?;
    while let Some(character) = translator.next() {
        translator.step(character)?;
    }
    if !translator.open.is_empty() {
        return Err(invalid("parentheses () not balanced"));
    }
    let source = format!("{}{}", if translator.ignore_case { "(?i)" } else { "" }, translator.out);
    Ok(Translation { source, shortest: translator.shortest == Some(true), has_choices: translator.has_choices })
}

impl<'a> Translator<'a> {
    fn next(&mut self) -> Option<char> {
        let mut characters = self.rest.chars();
        let next = characters.next();
        self.rest = characters.as_str();
        next
    }

    fn take(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    /// Takes the text up to `end`, and `end` too.
    fn take_until(&mut self, end: &str) -> Option<&'a str> {
        let taken;
        (taken, self.rest) = self.rest.split_once(end)?;
        Some(taken)
    }

    fn take_number(&mut self, radix: u32, most_digits: usize) -> Option<u32> {
        let digits;
        (digits, self.rest) =
            self.rest.split_at(self.rest.chars().take(most_digits).take_while(|digit| digit.is_digit(radix)).count());
        u32::from_str_radix(digits, radix).ok()
    }

    fn set_option(&mut self, option: char) -> Result<()> {
        match option {
            'i' | 'c' => self.ignore_case = option == 'i',
            'x' | 't' => self.expanded = option == 'x',
            'q' => self.literal = true,
            'n' | 'm' | 'p' | 'w' | 's' => {
                (self.stop_at_newline, self.anchor_at_newline) = ("nmp".contains(option), "nmw".contains(option));
            }
            'b' | 'e' => return Err(Error::unsupported("a basic or extended regular expression")),
            _ => bail!(INVALID_PARAMETER_VALUE, "invalid regular expression option: \"{option}\""),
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
        if self.rest.strip_prefix("(?").is_some_and(|rest| rest.starts_with(|first: char| first.is_ascii_alphabetic()))
        {
            let options = self.take_until(")").ok_or_else(|| invalid("invalid embedded option"))?;
            options[2..]
                .chars()
                .try_for_each(|option| self.set_option(option))
                .map_err(|_| invalid("invalid embedded option"))?;
        }
        Ok(())
    }

    fn write(&mut self, text: impl Display, repeatable: bool) {
        write!(self.out, "{text}").expect("writing to memory cannot fail");
        (self.repeatable, self.last_group) = (repeatable, None);
    }

    fn write_literal(&mut self, character: char) {
        // Only the letters of ASCII have case in the C locale.
        match self.ignore_case && !character.is_ascii() {
            true => self.write(format_args!("(?-i:{character})"), true),
            false => self.write(quoted(character), true),
        }
    }

    fn step(&mut self, character: char) -> Result<()> {
        match character {
            _ if self.literal => self.write_literal(character),
            _ if self.expanded && character.is_ascii_whitespace() => {}
            '#' if self.expanded => self.rest = self.rest.split_once('\n').map_or("", |(_, rest)| rest),
            '.' => self.write(if self.stop_at_newline { "." } else { "(?s:.)" }, true),
            '^' => self.write(if self.anchor_at_newline { "(?m:^)" } else { r"\A" }, false),
            '$' => self.write(if self.anchor_at_newline { "(?m:$)" } else { r"\z" }, false),
            '|' => {
                self.has_choices = true;
                self.shortest = self.shortest.filter(|_| !self.open.is_empty()).or(Some(false));
                self.write('|', false);
            }
            '(' => self.open_group(),
            ')' => {
                let start = self.open.pop().ok_or_else(|| invalid("parentheses () not balanced"))?;
                self.write(')', true);
                self.last_group = Some(start);
            }
            '*' | '+' | '?' => self.quantify(&character.to_string(), false)?,
            '{' if self.rest.starts_with(|first: char| first.is_ascii_digit()) => self.bound()?,
            '[' if self.take("[:<:]]") => self.write(r"\<", false),
            '[' if self.take("[:>:]]") => self.write(r"\>", false),
            '[' => self.brackets()?,
            '\\' => match self.escape()? {
                Escape::Character(character) => self.write_literal(character),
                Escape::Class(class) => self.write(class, true),
                Escape::Constraint(constraint) => self.write(constraint, false),
                Escape::BackReference(number) => self.write(format_args!(r"(?:\{number})"), true),
            },
            _ => self.write_literal(character),
        }
        Ok(())
    }

    fn open_group(&mut self) {
        if self.take("?#") {
            self.rest = self.rest.split_once(')').map_or("", |(_, rest)| rest);
            return;
        }
        let kind = ["?:", "?=", "?!", "?<=", "?<!"].into_iter().find(|kind| self.take(kind));
        self.groups += u32::from(kind.is_none());
        self.open.push(self.out.len());
        self.write(format_args!("({}", kind.unwrap_or_default()), false);
    }

    fn bound(&mut self) -> Result<()> {
        let bound = self.take_until("}").ok_or_else(|| invalid("braces {} not balanced"))?;
        let (least, most) = bound.split_once(',').unwrap_or((bound, bound));
        match (least.parse::<u32>(), if most.is_empty() { Ok(MAX_REPEAT) } else { most.parse() }) {
            (Ok(least), Ok(most @ ..=MAX_REPEAT)) if least <= most => {
                self.quantify(&format!("{{{bound}}}"), !bound.contains(','))
            }
            _ => Err(invalid("invalid repetition count(s)")),
        }
    }

    /// An `exact` count has no preference of its own.
    fn quantify(&mut self, quantifier: &str, exact: bool) -> Result<()> {
        if !self.repeatable {
            return Err(invalid("quantifier operand invalid"));
        }
        let lazy = self.take("?");
        self.has_choices |= lazy || self.last_group.is_some();
        self.shortest = self.shortest.or((!exact).then_some(lazy));
        let empty = self.out.ends_with("(?:)") || self.out.ends_with("()");
        match quantifier {
            // This is how a whole group is asked to be as short as it can.
            "{1,1}"
                if lazy
                    && !empty
                    && let Some(start) = self.last_group =>
            {
                self.out.insert_str(start, "(?U:");
                self.write(')', false);
            }
            _ if empty || quantifier == "{1,1}" => self.repeatable = false,
            _ => self.write(format_args!("{quantifier}{}", if lazy { "?" } else { "" }), false),
        }
        Ok(())
    }

    fn brackets(&mut self) -> Result<()> {
        let unbalanced = || invalid("brackets [] not balanced");
        let negated = self.take("^");
        let mut items = String::new();
        while items.is_empty() || !self.take("]") {
            let first = match self.bracket_item()?.ok_or_else(unbalanced)? {
                Escape::Character(first) => first,
                Escape::Class(class) if class.starts_with('[') => {
                    items.push_str(class);
                    continue;
                }
                Escape::Class(name) => {
                    items.extend(["[:", name, ":]"]);
                    continue;
                }
                _ => return Err(invalid("invalid escape \\ sequence")),
            };
            items.push_str(&quoted(first));
            if !self.rest.starts_with("-]") && self.take("-") {
                match self.bracket_item()?.ok_or_else(unbalanced)? {
                    Escape::Character(last) if first <= last => items.extend(["-", &quoted(last)]),
                    _ => return Err(invalid("invalid character range")),
                }
            }
        }
        let (negation, newline) =
            (if negated { "^" } else { "" }, if negated && self.stop_at_newline { r"\n" } else { "" });
        self.write(format_args!("[{negation}{items}{newline}]"), true);
        Ok(())
    }

    fn bracket_item(&mut self) -> Result<Option<Escape>> {
        if self.take("[:") {
            let class = self.take_until(":]").and_then(|name| CLASSES.split(' ').find(|&class| class == name));
            return class.map(|class| Some(Escape::Class(class))).ok_or_else(|| invalid("invalid character class"));
        }
        if let Some((_, end)) = [("[.", ".]"), ("[=", "=]")].into_iter().find(|(start, _)| self.take(start)) {
            let element = self.take_until(end).and_then(|element| element.parse().ok());
            return element
                .map(|element| Some(Escape::Character(element)))
                .ok_or_else(|| invalid("invalid collating element"));
        }
        if self.take("\\") { self.escape().map(Some) } else { Ok(self.next().map(Escape::Character)) }
    }

    /// Reads what follows a backslash.
    fn escape(&mut self) -> Result<Escape> {
        let bad = || invalid("invalid escape \\ sequence");
        let code = |code: Option<u32>| code.and_then(char::from_u32).map(Escape::Character).ok_or_else(bad);
        let start = self.rest;
        Ok(match self.next().ok_or_else(bad)? {
            'd' => Escape::Class("[0-9]"),
            'D' => Escape::Class("[^0-9]"),
            's' => Escape::Class("[[:space:]]"),
            'S' => Escape::Class("[^[:space:]]"),
            'w' => Escape::Class("[[:word:]]"),
            'W' => Escape::Class("[^[:word:]]"),
            'A' => Escape::Constraint(r"\A"),
            'Z' => Escape::Constraint(r"\z"),
            'm' => Escape::Constraint(r"\<"),
            'M' => Escape::Constraint(r"\>"),
            'y' => Escape::Constraint(r"\b"),
            'Y' => Escape::Constraint(r"\B"),
            'c' => code(self.next().map(|control| u32::from(control) & 0x1f))?,
            'u' => code(self.take_number(16, 4))?,
            'U' | 'x' => code(self.take_number(16, 8))?,
            first @ '0'..='9' => {
                self.rest = start;
                match self.take_number(10, 3).unwrap_or(0) {
                    number if first != '0' && number <= self.groups => Escape::BackReference(number),
                    1..=9 if first != '0' => return Err(invalid("invalid backreference number")),
                    _ => {
                        self.rest = start;
                        code(self.take_number(8, 3))?
                    }
                }
            }
            letter if letter.is_ascii_alphabetic() => {
                code("abBefnrtv".find(letter).map(|at| b"\x07\x08\\\x1b\x0c\n\r\t\x0b"[at].into()))?
            }
            other => Escape::Character(other),
        })
    }
}

fn quoted(character: char) -> String {
    if character.is_ascii_alphanumeric() { character.to_string() } else { format!("\\x{{{:x}}}", u32::from(character)) }
}
