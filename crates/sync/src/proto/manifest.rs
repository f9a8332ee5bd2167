//! What a batch says of itself before its rows: which stretch of each writer's work it brings.
//!
//! A batch is all that one snapshot of the sender has and the receiver lacks. Its manifest has a
//! [`Span`] for every head of that snapshot that the receiver has not applied, so it is both the
//! table of contents and the condition on which any part of the batch may be applied.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use siding_store::{
    Dependency, DotSet, NodeId, Origin, ScopeId, ScopeSet, Seq, WriterId, without_hidden,
};

use crate::error::{Error, Result};
use crate::proto::codec::{ByteReader, Put, short_hash};
use crate::proto::glossary::LEAST_SAVING;

/// One writer's work in one scope: what a head is the head of.
pub(crate) type Lane = (ScopeId, WriterId);

/// The positions of a lane after `from`, up to and including `to`. The receiver has those up to
/// `from`, applied or staged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Span {
    pub lane: Lane,
    pub from: Seq,
    pub to: Seq,
}

impl Span {
    pub(crate) fn len(&self) -> u64 {
        self.to - self.from
    }

    /// That the lane be covered to the end of this span.
    pub(crate) fn dependency(&self) -> Dependency {
        Dependency {
            scope: self.lane.0,
            writer: self.lane.1,
            position: self.to,
        }
    }
}

/// How far a batch has come: all spans before `span` are done, and `positions` of that one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub span: usize,
    pub positions: u64,
}

impl Cursor {
    pub(crate) fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.put_varint(self.span as u64);
        bytes.put_varint(self.positions);
    }

    pub(crate) fn decode(reader: &mut ByteReader) -> Result<Self> {
        Ok(Self {
            span: reader.narrow()?,
            positions: reader.varint()?,
        })
    }
}

/// Names a batch between its sender and its receiver, across connections and restarts.
pub(crate) type Token = [u8; 8];

/// What a manifest is to a backlog that goes in steps (`session/backlog.rs`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Part {
    /// It is of a batch that goes in one piece, or that follows the steps.
    #[default]
    Whole,
    /// It is of the whole backlog, and has no rows.
    Promise,
    /// It is of an earlier snapshot, and more of the backlog follows.
    Step,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Manifest {
    pub part: Part,
    /// Tells the sender's snapshot from its others, if the batch can be resumed inside a frame.
    pub snapshot_id: Option<u64>,
    /// Strictly ordered by lane, which puts the schema and the membership first.
    pub spans: Vec<Span>,
    /// The scopes that the batch is whole in, if that is news: the receiver may start to hold them
    /// with it.
    pub whole_in: Option<ScopeSet>,
    /// On the way only: whether `whole_in` lists instead the scopes that the receiver asked for and does not get.
    pub is_inverted: bool,
    /// Those of `whole_in` that the sender has hidden. They have fallen behind the others.
    pub hidden: BTreeSet<ScopeId>,
    /// The scopes of a repair, which has no spans and brings items from behind the receiver's
    /// heads.
    pub repairs: Option<ScopeSet>,
    /// The writers of the spans that are the receiver's own. If it lacks any of those spans, its data
    /// directory is older than it once was.
    pub returned_writers: BTreeSet<WriterId>,
    /// Whether it is a tablet's batch, which the sender has not applied itself (`fanout/relay.rs`).
    pub is_relayed: bool,
    /// Whether it answers a request to pass the batches that are held back
    /// (`session/overtaking.rs`). It then waits for none of them, and is not counted among them.
    pub overtakes: bool,
    /// For an answer of early transactions. Its spans are of the writer that reissues them.
    pub early: Option<Early>,
    /// For a batch that the sender holds back itself (`session/passing.rs`), or a depot's relay to another. It is relayed too.
    pub passed_on: Option<PassedOn>,
    /// Not sent. For the sender, the scopes where it has collected tombstones that the batch would
    /// have had.
    pub collected_in: Vec<ScopeId>,
    /// Not sent. For the receiver of a repair, the sequence of its snapshot that had the same heads
    /// as the sender's.
    pub compared: Option<u64>,
}

/// What a batch that is passed on says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PassedOn {
    /// The node that made it.
    pub sender: NodeId,
    /// The heads of the batches before it, which must be covered too.
    pub conditions: Vec<Dependency>,
    /// Where it stops, if it was interrupted. Another batch then has the rest.
    pub reach: Option<Cursor>,
}

/// What a batch of early transactions says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Early {
    pub dots: DotSet,
    /// With the sender's key, these make the ids of the writers.
    pub nonces: BTreeSet<u64>,
    /// Whether it is worth asking again at once.
    pub has_more: bool,
}

impl Early {
    /// Other peers will be told that these dots are here, so `node` may name only its own, in
    /// the `scopes` where it may write.
    pub(crate) fn may_come_from(&self, node: NodeId, scopes: &ScopeSet) -> bool {
        let writer = |&nonce| Origin { node, nonce }.writer();
        let writers = BTreeSet::from_iter(self.nonces.iter().map(writer));
        let mut ranges = self.dots.ranges();
        ranges.all(|((scope, writer), _, _)| scopes.contains(scope) && writers.contains(&writer))
    }
}

/// How far a running transfer has come, in positions: about one for each row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How many have been covered.
    pub done: u64,
    /// How many the batch has.
    pub total: u64,
}

/// More positions than any writer can take, and few enough that adding them up cannot overflow.
const MAX_POSITION: Seq = 1 << 56;

impl Manifest {
    pub(crate) fn is_repair(&self) -> bool {
        self.repairs.is_some()
    }

    /// Whether it is one of the batches that follow each other, and that the receiver counts.
    pub(crate) fn is_numbered(&self) -> bool {
        !self.is_repair() && !self.overtakes && !self.is_passed_on() && !self.is_promise()
    }

    pub(crate) fn is_promise(&self) -> bool {
        self.part == Part::Promise
    }

    pub(crate) fn is_step(&self) -> bool {
        self.part == Part::Step
    }

    pub(crate) fn is_passed_on(&self) -> bool {
        self.passed_on.is_some()
    }

    /// Whether it is an interrupted batch that is passed on, and has no frame after `cursor`.
    pub(crate) fn stops_at(&self, cursor: Option<Cursor>) -> bool {
        let reach = self.passed_on.as_ref().and_then(|it| it.reach);
        reach.is_some() && reach <= cursor
    }

    /// Two batches with the same token have the same rows. It is taken after trimming.
    pub(crate) fn token(&self) -> Token {
        let mut bytes = Vec::new();
        bytes.put_u64(self.snapshot_id.unwrap_or(0));
        self.encode_spans(&mut bytes);
        short_hash(&bytes)
    }

    /// Says that the batch is whole in `scopes`, of those `asked_for`, in the shorter way.
    pub(crate) fn set_whole_in(&mut self, scopes: ScopeSet, asked_for: &ScopeSet) {
        assert!(
            asked_for.includes(&scopes),
            "no more is sent than is asked for"
        );
        self.whole_in = Some(match (scopes, asked_for) {
            (ScopeSet::Only(sent), ScopeSet::Only(asked))
                if 2 * sent.len() > asked.len() + LEAST_SAVING =>
            {
                self.is_inverted = true;
                ScopeSet::Only(asked.minus(&sent))
            }
            (scopes, _) => scopes,
        });
    }

    /// The receiver's part of [`Self::set_whole_in`].
    pub(crate) fn spell_out(&mut self, asked_for: &ScopeSet) {
        if std::mem::take(&mut self.is_inverted)
            && let (Some(ScopeSet::Only(listed)), ScopeSet::Only(asked)) =
                (&mut self.whole_in, asked_for)
        {
            *listed = asked.minus(listed);
        }
    }

    /// The scopes of `whole_in` that the sender shows.
    pub(crate) fn shown_in(&self) -> Option<ScopeSet> {
        Some(without_hidden(self.whole_in.as_ref()?, &self.hidden).into_owned())
    }

    pub(crate) fn end(&self) -> Cursor {
        Cursor {
            span: self.spans.len(),
            positions: 0,
        }
    }

    pub(crate) fn find(&self, lane: Lane) -> Option<usize> {
        self.spans
            .binary_search_by_key(&lane, |span| span.lane)
            .ok()
    }

    /// The part of a span that lies before `cursor`.
    pub(crate) fn part_before(&self, index: usize, cursor: Cursor) -> Span {
        let span = self.spans[index];
        let done = match index.cmp(&cursor.span) {
            std::cmp::Ordering::Less => span.len(),
            std::cmp::Ordering::Equal => cursor.positions,
            std::cmp::Ordering::Greater => 0,
        };
        Span {
            to: span.from + done,
            ..span
        }
    }

    /// The cursor just after `position` of the span numbered `index`.
    pub(crate) fn cursor_at(&self, index: usize, position: Seq) -> Cursor {
        match self.spans[index] {
            span if position == span.to => Cursor {
                span: index + 1,
                positions: 0,
            },
            span => Cursor {
                span: index,
                positions: position - span.from,
            },
        }
    }

    pub(crate) fn is_valid(&self, cursor: Cursor) -> bool {
        cursor == self.end()
            || self
                .spans
                .get(cursor.span)
                .is_some_and(|span| cursor.positions < span.len().max(1))
    }

    /// The non-empty parts of spans between two cursors, each with the number of its span.
    pub(crate) fn between(
        &self,
        start: Cursor,
        end: Cursor,
    ) -> impl Iterator<Item = (usize, Span)> {
        let part = move |index| Span {
            from: self.part_before(index, start).to,
            ..self.part_before(index, end)
        };
        let parts =
            (start.span..self.spans.len().min(end.span + 1)).map(move |index| (index, part(index)));
        parts.filter(|(_, part)| part.from < part.to)
    }

    /// The spans whose first position lies between two cursors.
    pub(crate) fn begun_between(&self, start: Cursor, end: Cursor) -> impl Iterator<Item = Span> {
        let begun = self
            .between(start, end)
            .filter(|(index, part)| part.from == self.spans[*index].from);
        begun.map(|(index, _)| self.spans[index])
    }

    pub(crate) fn positions(&self) -> u64 {
        self.spans
            .iter()
            .fold(0, |sum, span| sum.saturating_add(span.len()))
    }

    /// ```text
    /// | flags: varint | whole_in or repairs, if flagged | count | hidden scope: 8 ..., after whole_in |
    /// | early, if flagged | passed_on, if flagged |
    /// | snapshot id: 8, if flagged | count | returned writer: 8 ..., if flagged | count | span ... |
    /// span: | length << 1, +1 if a scope follows | scope: 8 | writer: 8 | from |
    /// ```
    ///
    /// A batch that fits in one small frame is never resumed, and goes without its id.
    pub(crate) fn encode(&self, bytes: &mut Vec<u8>, with_id: bool) {
        let snapshot_id = self.snapshot_id.filter(|_| with_id);
        let flags = [
            self.whole_in.is_some(),
            self.repairs.is_some(),
            !self.returned_writers.is_empty(),
            self.is_relayed,
            self.overtakes,
            self.early.is_some(),
            snapshot_id.is_some(),
            self.passed_on.is_some(),
            self.is_promise(),
            self.is_step(),
            self.is_inverted && self.whole_in.is_some(),
        ];
        bytes.put_varint(
            flags
                .into_iter()
                .rev()
                .fold(0, |bits, flag| bits << 1 | u64::from(flag)),
        );
        for scopes in self.whole_in.iter().chain(&self.repairs) {
            bytes.put_bytes(&postcard::to_stdvec(scopes).expect("scopes serialise"));
        }
        if self.whole_in.is_some() {
            bytes.put_varint(self.hidden.len() as u64);
            for scope in &self.hidden {
                bytes.put_u64(scope.0);
            }
        }
        if let Some(early) = &self.early {
            bytes.put_bytes(&postcard::to_stdvec(early).expect("places serialise"));
        }
        if let Some(passed_on) = &self.passed_on {
            bytes.put_bytes(&postcard::to_stdvec(passed_on).expect("heads serialise"));
        }
        if let Some(id) = snapshot_id {
            bytes.put_u64(id);
        }
        if !self.returned_writers.is_empty() {
            bytes.put_varint(self.returned_writers.len() as u64);
            for writer in &self.returned_writers {
                bytes.put_u64(writer.0);
            }
        }
        self.encode_spans(bytes);
    }

    fn encode_spans(&self, bytes: &mut Vec<u8>) {
        bytes.put_varint(self.spans.len() as u64);
        let mut scope = ScopeId::GLOBAL;
        for span in &self.spans {
            let is_new = std::mem::replace(&mut scope, span.lane.0) != span.lane.0;
            bytes.put_varint(span.len() << 1 | u64::from(is_new));
            if is_new {
                bytes.put_u64(scope.0);
            }
            bytes.put_u64(span.lane.1.0);
            bytes.put_varint(span.from);
        }
    }

    pub(crate) fn decode(reader: &mut ByteReader) -> Result<Self> {
        const BAD: Error = Error::Malformed("its manifest makes no sense");
        let flags = reader.varint()?;
        let part = match (flags >> 8, flags & 255) {
            (0, _) => Part::Whole,
            (4, low) if low & 1 == 1 => Part::Whole,
            (1, 0 | 8) => Part::Promise,
            (2, 0 | 8 | 64) => Part::Step,
            _ => return Err(BAD),
        };
        let mut scopes = |flag: u64| {
            (flags & flag != 0).then(|| postcard::from_bytes(reader.bytes()?).or(Err(BAD)))
        };
        let (whole_in, repairs) = (scopes(1).transpose()?, scopes(2).transpose()?);
        let mut hidden = BTreeSet::new();
        if whole_in.is_some() {
            hidden.extend(reader.list(|reader| reader.u64().map(ScopeId))?);
        }
        let mut early = None;
        if flags & 32 != 0 {
            early = Some(postcard::from_bytes::<Early>(reader.bytes()?).or(Err(BAD))?);
        }
        let mut passed_on = None;
        if flags & 128 != 0 {
            passed_on = Some(postcard::from_bytes::<PassedOn>(reader.bytes()?).or(Err(BAD))?);
        }
        let snapshot_id = (flags & 64 != 0).then(|| reader.u64()).transpose()?;
        let mut returned_writers = BTreeSet::new();
        if flags & 4 != 0 {
            returned_writers.extend(reader.list(|reader| reader.u64().map(WriterId))?);
        }
        let mut scope = ScopeId::GLOBAL;
        let spans = reader.list(|reader| {
            let length = reader.varint()?;
            if length & 1 == 1 {
                scope = ScopeId(reader.u64()?);
            }
            let (writer, from) = (WriterId(reader.u64()?), reader.varint()?);
            let to = from
                .checked_add(length >> 1)
                .filter(|to| *to <= MAX_POSITION)
                .ok_or(BAD)?;
            Ok(Span {
                lane: (scope, writer),
                from,
                to,
            })
        })?;
        let overtakes = flags & 16 != 0;
        let is_sound_answer = if overtakes {
            repairs.is_none() && whole_in.is_none()
        } else {
            early.is_none()
        };
        let is_sound = (passed_on.is_none() || flags == 128 | 8)
            && (snapshot_id.is_none() || (repairs.is_none() && !overtakes))
            && is_sound_answer
            && returned_writers.len() <= spans.len()
            && spans.is_sorted_by(|one, next| one.lane < next.lane)
            && (repairs.is_none() || (spans.is_empty() && whole_in.is_none()));
        let manifest = Self {
            part,
            snapshot_id,
            spans,
            whole_in,
            is_inverted: flags & 1024 != 0,
            hidden,
            repairs,
            returned_writers,
            is_relayed: flags & 8 != 0,
            overtakes,
            early,
            passed_on,
            ..Self::default()
        };
        if is_sound { Ok(manifest) } else { Err(BAD) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_can_name_only_its_own_places_in_its_own_scopes_as_early() {
        let (honest, thief, scope) = (NodeId([1; 32]), NodeId([2; 32]), ScopeId(7));
        let origin = Origin {
            node: honest,
            nonce: 5,
        };
        let mut early = Early::default();
        early.dots.insert_range((scope, origin.writer()), 0, 3);
        early.nonces.insert(origin.nonce);
        assert!(early.may_come_from(honest, &ScopeSet::only([scope])));
        assert!(!early.may_come_from(thief, &ScopeSet::only([scope])));
        assert!(!early.may_come_from(honest, &ScopeSet::only([ScopeId(8)])));
    }
}
