//! `ts_headline`: the parts of a document that best show why it matches, with the query's words marked.

use std::ops::Range;

use super::matching::Hit;
use super::tokens::{Kind, Token, Tokens};
use super::{Query, SearchConfiguration, eat, eat_while};
use crate::value::check_room;
use crate::{Context, NoSession, Result, Type, Value, bail, error};

pub struct HeadlineOptions {
    start: String,
    stop: String,
    delimiter: String,
    min_words: usize,
    max_words: usize,
    short_word: usize,
    max_fragments: usize,
    shows_all: bool,
}

impl HeadlineOptions {
    /// From `MaxWords=10, StartSel="<b>"` and the like.
    pub fn parse(text: &str) -> Result<Self> {
        let mut options = Self {
            start: "<b>".into(),
            stop: "</b>".into(),
            delimiter: " ... ".into(),
            min_words: 15,
            max_words: 35,
            short_word: 3,
            max_fragments: 0,
            shows_all: false,
        };
        let mut rest = text.trim_start_matches(is_separator);
        while !rest.is_empty() {
            let (name, value) = read_option(&mut rest)
                .ok_or_else(|| error!(SYNTAX_ERROR, "invalid parameter list format: \"{text}\""))?;
            let count = || {
                let count = Value::from_text(&value, &Type::INT4, &NoSession)?.as_int();
                count
                    .and_then(|it| usize::try_from(it).ok())
                    .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "{name} should not be negative"))
            };
            match name.to_ascii_lowercase().as_str() {
                "startsel" => options.start = value,
                "stopsel" => options.stop = value,
                "fragmentdelimiter" => options.delimiter = value,
                "minwords" => options.min_words = count()?,
                "maxwords" => options.max_words = count()?,
                "shortword" => options.short_word = count()?,
                "maxfragments" => options.max_fragments = count()?,
                "highlightall" => {
                    options.shows_all = Value::from_text(&value, &Type::BOOL, &NoSession)
                        .is_ok_and(|it| it.is_true())
                }
                _ => bail!(
                    INVALID_PARAMETER_VALUE,
                    "unrecognized headline parameter: \"{name}\""
                ),
            }
            rest = rest.trim_start_matches(is_separator);
        }
        if !options.shows_all && !(1..options.max_words).contains(&options.min_words) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "MinWords should be positive, and less than MaxWords"
            );
        }
        Ok(options)
    }

    pub fn headline(
        &self,
        text: &str,
        query: &Query,
        configuration: &SearchConfiguration,
        context: &dyn Context,
    ) -> Result<String> {
        let document = Document::new(text, query, self, configuration, context)?;
        let mut excerpts = match self.max_fragments {
            _ if self.shows_all => Vec::from_iter(Some(0..document.pieces.len())),
            0 => Vec::from_iter(document.best_excerpt(document.covers(query, context)?)),
            _ => document.best_fragments(document.covers(query, context)?),
        };
        if excerpts.is_empty() {
            excerpts.push(0..document.end_after(0, self.min_words));
        }
        let mut headline = String::new();
        let mut push = |text: &str| {
            check_room(headline.len() + text.len(), context).map(|()| headline.push_str(text))
        };
        for (number, excerpt) in excerpts.iter().enumerate() {
            if number > 0 && excerpts[number - 1].end < excerpt.start {
                push(&self.delimiter)?;
            }
            for Piece { token, is_hit, .. } in &document.pieces[excerpt.clone()] {
                match token.kind {
                    kind if kind.is_compound() => {}
                    Kind::Tag if !self.shows_all => push(" ")?,
                    _ if *is_hit => [&self.start, token.text, &self.stop]
                        .into_iter()
                        .try_for_each(&mut push)?,
                    _ => push(token.text)?,
                }
            }
        }
        Ok(headline)
    }
}

fn is_separator(character: char) -> bool {
    character == ',' || character.is_whitespace()
}

fn read_option<'a>(rest: &mut &'a str) -> Option<(&'a str, String)> {
    let (name, after) = rest.split_once('=')?;
    let name = name.trim().trim_matches('"');
    *rest = after.trim_start();
    let quote = rest.chars().next()?;
    if !matches!(quote, '\'' | '"') {
        return Some((name, eat_while(rest, |it| !is_separator(it)).to_owned()));
    }
    // A doubled quote stands for one.
    let mut parts = Vec::new();
    while eat(rest, quote) {
        let part;
        (part, *rest) = rest.split_once(quote)?;
        parts.push(part);
    }
    Some((name, parts.join(&quote.to_string())))
}

struct Piece<'a> {
    token: Token<'a>,
    is_hit: bool,
}

/// Ranges here are of its pieces.
struct Document<'a> {
    options: &'a HeadlineOptions,
    pieces: Vec<Piece<'a>>,
    /// The pieces that count towards an excerpt's length.
    words: Vec<usize>,
    hits: Vec<Hit<'a>>,
    /// The piece of each hit.
    hit_pieces: Vec<usize>,
}

/// The places in a sorted list of the numbers that are within `range`.
fn among(sorted: &[usize], range: &Range<usize>) -> Range<usize> {
    sorted.partition_point(|it| *it < range.start)..sorted.partition_point(|it| *it < range.end)
}

impl<'a> Document<'a> {
    fn new(
        text: &'a str,
        query: &'a Query,
        options: &'a HeadlineOptions,
        configuration: &SearchConfiguration,
        context: &dyn Context,
    ) -> Result<Self> {
        context.check_room(text.len() * size_of::<Piece>())?;
        let (mut pieces, mut words, mut hits, mut hit_pieces, mut place) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new(), 0);
        for token in Tokens::new(text) {
            context.check_interrupt()?;
            place += usize::from(token.counts());
            let lexeme = token
                .counts()
                .then(|| configuration.lexeme(token))
                .flatten();
            let operands = lexeme.map(|it| query.operands_for(&it)).unwrap_or_default();
            let is_hit = !operands.is_empty();
            if is_hit {
                hits.push(Hit { place, operands });
                hit_pieces.push(pieces.len());
            }
            if matches!(
                token.kind,
                Kind::Word | Kind::Name | Kind::Number | Kind::Markup
            ) {
                words.push(pieces.len());
            }
            pieces.push(Piece { token, is_hit });
        }
        Ok(Self {
            options,
            pieces,
            words,
            hits,
            hit_pieces,
        })
    }

    fn word_count(&self, range: Range<usize>) -> usize {
        among(&self.words, &range).len()
    }

    /// Where an excerpt from `start` ends once it has `count` words.
    fn end_after(&self, start: usize, count: usize) -> usize {
        let last = (self.word_count(0..start) + count).checked_sub(1);
        last.map_or(start, |last| {
            self.words
                .get(last)
                .map_or(self.pieces.len(), |piece| start.max(piece + 1))
        })
    }

    /// The same, backwards.
    fn start_before(&self, end: usize, count: usize) -> usize {
        match self.word_count(0..end).checked_sub(count) {
            _ if count == 0 => end,
            Some(first) => self.words[first],
            None => 0,
        }
    }

    /// Whether an excerpt reads well if it starts or ends here.
    fn is_good_edge(&self, piece: usize) -> bool {
        let Piece { token, is_hit } = &self.pieces[piece];
        *is_hit
            || matches!(token.kind, Kind::Word | Kind::Name)
                && token.text.len() > self.options.short_word
    }

    /// From each hit on, the shortest stretch that matches, unless that is far too long to show.
    fn covers(&self, query: &Query, context: &dyn Context) -> Result<Vec<Range<usize>>> {
        let longest = (10 * self.options.max_words)
            .max(100)
            .saturating_mul(self.options.max_fragments.max(1));
        let mut covers = Vec::new();
        for (first, &start) in self.hit_pieces.iter().enumerate() {
            for last in among(&self.hit_pieces, &(start..start.saturating_add(longest))) {
                context.check_interrupt()?;
                if query.holds_among(&self.hits[first..=last]) {
                    covers.push(start..self.hit_pieces[last] + 1);
                    break;
                }
            }
        }
        Ok(covers)
    }

    /// The first of those that show a whole cover, have most hits, and end well.
    fn best_excerpt(&self, covers: Vec<Range<usize>>) -> Option<Range<usize>> {
        let excerpts = covers
            .into_iter()
            .rev()
            .map(|cover| (self.excerpt_for(&cover), cover));
        let best = excerpts.max_by_key(|(excerpt, cover)| {
            (
                excerpt.end >= cover.end,
                among(&self.hit_pieces, excerpt).len(),
                self.is_good_edge(excerpt.end - 1),
            )
        });
        best.map(|(excerpt, _)| excerpt)
    }

    fn excerpt_for(&self, &Range { start, end }: &Range<usize>) -> Range<usize> {
        let HeadlineOptions {
            min_words,
            max_words,
            ..
        } = *self.options;
        let furthest = self.end_after(start, max_words);
        if self.word_count(start..end) >= max_words {
            let (mut cut, mut words) = (furthest, max_words);
            // PostgreSQL starts to look one piece past the last that fits.
            for piece in (start + 1..=furthest.min(end - 1)).rev() {
                if words <= min_words || self.is_good_edge(piece) {
                    break;
                }
                words -= self.word_count(piece..piece + 1);
                cut = piece;
            }
            return start..cut;
        }
        let is_enough = |range| self.word_count(range) >= min_words;
        let end = (end..furthest)
            .find(|end| self.is_good_edge(end - 1) && is_enough(start..*end))
            .unwrap_or(furthest);
        if is_enough(start..end) {
            return start..end;
        }
        let earliest = self.start_before(end, max_words);
        (earliest..start)
            .rfind(|start| self.is_good_edge(*start) && is_enough(*start..end))
            .unwrap_or(earliest)..end
    }

    /// Those parts of covers that have most hits in fewest words, in the document's order.
    fn best_fragments(&self, covers: Vec<Range<usize>>) -> Vec<Range<usize>> {
        let mut candidates = Vec::new();
        for mut cover in covers {
            while let Some(&start) = self.hit_pieces[among(&self.hit_pieces, &cover)].first() {
                let furthest = cover
                    .end
                    .min(self.end_after(start, self.options.max_words) + 1);
                let hits = among(&self.hit_pieces, &(start..furthest));
                cover.start = self.hit_pieces[hits.end - 1] + 1;
                candidates.push((hits.len(), start..cover.start));
            }
        }
        candidates.sort_by_key(|(hits, range)| {
            (std::cmp::Reverse(*hits), self.word_count(range.clone()))
        });
        let mut chosen: Vec<Range<usize>> = Vec::new();
        for (_, core) in candidates {
            let place = chosen.partition_point(|it| it.end <= core.start);
            let room = chosen[..place].last().map_or(0, |it| it.end)
                ..chosen.get(place).map_or(self.pieces.len(), |it| it.start);
            if core.end <= room.end && chosen.len() < self.options.max_fragments {
                chosen.insert(place, self.stretched(core, room));
            }
        }
        chosen
    }

    /// Adds words on both sides, as far as there is `room`.
    fn stretched(&self, core: Range<usize>, room: Range<usize>) -> Range<usize> {
        let spare = |start| {
            self.options
                .max_words
                .saturating_sub(self.word_count(start..core.end))
        };
        let earliest = room
            .start
            .max(self.start_before(core.start, spare(core.start) / 2));
        let start = (earliest..core.start)
            .find(|it| self.is_good_edge(*it))
            .unwrap_or(core.start);
        let furthest = room.end.min(self.end_after(core.end, spare(start)));
        start
            ..(core.end..furthest)
                .rfind(|it| self.is_good_edge(*it))
                .map_or(core.end, |last| last + 1)
    }
}
