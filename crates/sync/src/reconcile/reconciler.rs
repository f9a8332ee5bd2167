//! Range-based set reconciliation: two sides find where their sets differ, at a cost that follows
//! the difference.
//!
//! The sides take turns. A turn makes claims about ranges of points. One whose fingerprint matches
//! is done with. One that does not is cut into parts, each with its fingerprint, or listed if it
//! has few members; a list settles its range.
//!
//! ```text
//! A:  |------------------ fingerprint ------------------|
//! B:  |--- same ---|--- differs ---|--- same ---|--same-|
//! A:               |same|list|same|
//! B:                    answers
//! ```
//!
//! A side may also list *guesses* in its first turn: the members most likely to differ. Both sides
//! leave those out of every fingerprint from then on, so a good guess ends the reconciliation at
//! once.
//!
//! The same reconciliation runs over heads and over items; see `reconcile/sets.rs`.

use std::collections::BTreeMap;
use std::ops::Range;

use siding_store::{Dot, Fingerprint, ScopeId};

use crate::error::{Error, Result};
use crate::proto::codec::{ByteReader, Put};

/// Where a member of a set stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Point {
    pub scope: ScopeId,
    pub place: Dot,
}

impl Point {
    /// No member stands at the very last point, so this range has them all.
    pub(crate) const ALL: Range<Point> = Point {
        scope: ScopeId(0),
        place: Dot::MIN,
    }..Point {
        scope: ScopeId(u64::MAX),
        place: Dot::MAX,
    };
}

/// A point, and what tells two members at that point apart. 0 stands for no member.
pub(crate) type Member = (Point, u64);

/// One side's set, which must not change during a reconciliation.
pub(crate) trait Set {
    /// The most members that are listed rather than fingerprinted again.
    const LIST_LIMIT: u64;
    /// How many differences one reconciliation looks for. Another finds the rest.
    const DIFFERENCE_LIMIT: usize;

    fn fingerprint(&self, range: &Range<Point>) -> Result<Fingerprint>;
    /// The first `limit` members of `range`.
    fn members(&self, range: &Range<Point>, limit: usize) -> Result<Vec<Member>>;
    /// The value of the member at `point`, and its share of a fingerprint.
    fn member(&self, point: Point) -> Result<(u64, Fingerprint)>;
    /// Ascending points strictly inside `range` at which to cut it.
    fn cuts(&self, range: &Range<Point>) -> Result<Vec<Point>>;
    /// Whether the side whose value is `one` has something to send to the side whose value is
    /// `other`.
    fn is_owed(one: u64, other: u64) -> bool;
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Claim {
    Fingerprint(u64),
    Members(Vec<Member>),
}

/// What one side says at a time. Each list ascends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Turn {
    guesses: Vec<Member>,
    claims: Vec<(Range<Point>, Claim)>,
    /// The speaker's values at the points where the listener owes it something.
    answers: Vec<Member>,
}

/// Far more turns than the 48 hexadecimal digits of a point can take.
const MAX_TURNS: u32 = 64;
const MAX_GUESSES: usize = 256;

/// One side of a reconciliation.
pub(crate) struct Reconciler<S> {
    set: S,
    /// Mixed into the fingerprints, which are short, so that an accidental match does not recur.
    salt: u64,
    /// The guesses of both sides, with our share of each in a fingerprint.
    settled: BTreeMap<Point, Fingerprint>,
    /// The peer's values where we owe it something.
    owed: BTreeMap<Point, u64>,
    turns: u32,
    finished: bool,
}

impl<S: Set> Reconciler<S> {
    pub(crate) fn new(set: S, salt: u64) -> Self {
        Self {
            set,
            salt,
            settled: BTreeMap::new(),
            owed: BTreeMap::new(),
            turns: 0,
            finished: false,
        }
    }

    /// The first turn.
    pub(crate) fn open(&mut self, guesses: Vec<Point>) -> Result<Turn> {
        let mut turn = Turn::default();
        if self.set.fingerprint(&Point::ALL)?.count <= S::LIST_LIMIT {
            turn.claims
                .push((Point::ALL, Claim::Members(self.unsettled(&Point::ALL)?)));
        } else {
            turn.guesses = self.guess(guesses)?;
            turn.claims.push((
                Point::ALL,
                Claim::Fingerprint(self.shorten(self.fingerprint(&Point::ALL)?)),
            ));
        }
        Ok(turn)
    }

    /// Takes the peer's turn and returns ours, if it calls for one. `guesses` are for the reply to
    /// the first turn.
    pub(crate) fn receive(
        &mut self,
        turn: Turn,
        guesses: impl FnOnce() -> Vec<Point>,
    ) -> Result<Option<Turn>> {
        self.turns += 1;
        if self.finished
            || self.turns > MAX_TURNS
            || self.settled.len() + turn.guesses.len() > MAX_GUESSES
        {
            return Err(Error::Malformed("the comparison does not end"));
        }
        let calls_for_reply = turn.calls_for_reply();
        let mut reply = Turn::default();
        for (point, theirs) in turn.answers {
            self.compare(point, self.set.member(point)?.0, theirs, &mut Vec::new());
        }
        for (point, theirs) in turn.guesses {
            let (ours, fingerprint) = self.set.member(point)?;
            self.settled.insert(point, fingerprint);
            self.compare(point, ours, theirs, &mut reply.answers);
        }
        let mut differing = Vec::new();
        for (range, claim) in turn.claims {
            match claim {
                Claim::Members(theirs) => self.compare_lists(&range, theirs, &mut reply.answers)?,
                Claim::Fingerprint(theirs) => {
                    let ours = self.fingerprint(&range)?;
                    differing.extend((theirs != self.shorten(ours)).then_some((range, ours.count)));
                }
            }
        }
        if differing
            .first()
            .is_some_and(|(range, _)| *range == Point::ALL)
        {
            reply.guesses = self.guess(guesses())?;
        }
        for (range, count) in differing
            .into_iter()
            .take(S::DIFFERENCE_LIMIT / S::LIST_LIMIT as usize)
        {
            self.narrow(range, count, &mut reply.claims)?;
        }
        reply.answers.sort_unstable();
        self.finished = !reply.calls_for_reply();
        Ok(calls_for_reply.then_some(reply))
    }

    pub(crate) fn set(&self) -> &S {
        &self.set
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.finished
    }

    /// Our set, and the peer's values where we owe it something.
    pub(crate) fn into_result(self) -> (S, BTreeMap<Point, u64>) {
        (self.set, self.owed)
    }

    fn guess(&mut self, mut points: Vec<Point>) -> Result<Vec<Member>> {
        points.sort_unstable();
        let mut guesses = Vec::new();
        for point in points {
            let (value, fingerprint) = self.set.member(point)?;
            if self.settled.insert(point, fingerprint).is_none() {
                guesses.push((point, value));
            }
        }
        Ok(guesses)
    }

    /// Says more about a range that differs, and in which we have `count` members.
    fn narrow(
        &self,
        range: Range<Point>,
        count: u64,
        claims: &mut Vec<(Range<Point>, Claim)>,
    ) -> Result<()> {
        let cuts = if count > S::LIST_LIMIT {
            self.set.cuts(&range)?
        } else {
            Vec::new()
        };
        if cuts.is_empty() {
            claims.push((range.clone(), Claim::Members(self.unsettled(&range)?)));
            return Ok(());
        }
        let mut start = range.start;
        for end in cuts.into_iter().chain([range.end]) {
            let fingerprint = self.fingerprint(&(start..end))?;
            // An empty list is shorter than a fingerprint, and saves a turn.
            let claim = match fingerprint {
                Fingerprint::EMPTY => Claim::Members(Vec::new()),
                _ => Claim::Fingerprint(self.shorten(fingerprint)),
            };
            claims.push((start..end, claim));
            start = end;
        }
        Ok(())
    }

    fn compare_lists(
        &mut self,
        range: &Range<Point>,
        theirs: Vec<Member>,
        answers: &mut Vec<Member>,
    ) -> Result<()> {
        let mut theirs = BTreeMap::from_iter(theirs);
        for (point, ours) in self.unsettled(range)? {
            self.compare(point, ours, theirs.remove(&point).unwrap_or(0), answers);
        }
        for (point, theirs) in theirs {
            self.compare(point, 0, theirs, answers);
        }
        Ok(())
    }

    fn compare(&mut self, point: Point, ours: u64, theirs: u64, answers: &mut Vec<Member>) {
        if S::is_owed(ours, theirs) && self.owed.len() < S::DIFFERENCE_LIMIT {
            self.owed.insert(point, theirs);
        }
        if S::is_owed(theirs, ours) {
            answers.push((point, ours));
        }
    }

    fn unsettled(&self, range: &Range<Point>) -> Result<Vec<Member>> {
        let room = (S::DIFFERENCE_LIMIT - self.owed.len()).max(S::LIST_LIMIT as usize);
        let mut members = self.set.members(range, room)?;
        members.retain(|(point, _)| !self.settled.contains_key(point));
        Ok(members)
    }

    fn fingerprint(&self, range: &Range<Point>) -> Result<Fingerprint> {
        Ok(self.set.fingerprint(range)?
            - self
                .settled
                .range(range.clone())
                .map(|(_, fingerprint)| *fingerprint)
                .sum())
    }

    fn shorten(&self, fingerprint: Fingerprint) -> u64 {
        shorten(fingerprint, self.salt)
    }
}

/// Eight bytes that stand for a fingerprint. Never 0.
pub(crate) fn shorten(fingerprint: Fingerprint, salt: u64) -> u64 {
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(&salt.to_le_bytes())
        .update(&fingerprint.count.to_le_bytes())
        .update(&fingerprint.sum.to_le_bytes());
    u64::from_le_bytes(
        *hasher
            .finalize()
            .as_bytes()
            .first_chunk()
            .expect("a hash has 32 bytes"),
    )
    .max(1)
}

/// ```text
/// turn:    | guesses: members | count | claim ... | answers: members |
/// members: | count | (point, value: varint) ... |
/// claim:   | flags | start, unless it is the last claim's end | end | fingerprint: 8, or members |
/// point:   | bytes shared with the point before | bytes that follow | those bytes |     the rest are zeros
/// ```
impl Turn {
    const ADJOINS: u8 = 1;
    const LISTS: u8 = 2;

    fn calls_for_reply(&self) -> bool {
        !self.guesses.is_empty() || !self.claims.is_empty()
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        put_members(&mut bytes, Point::ALL.start, &self.guesses);
        bytes.put_varint(self.claims.len() as u64);
        let mut last = Point::ALL.start;
        for (range, claim) in &self.claims {
            let (adjoins, lists) = (range.start == last, matches!(claim, Claim::Members(_)));
            bytes.push(
                if adjoins { Self::ADJOINS } else { 0 } | if lists { Self::LISTS } else { 0 },
            );
            if !adjoins {
                put_point(&mut bytes, &mut last, range.start);
            }
            put_point(&mut bytes, &mut last, range.end);
            match claim {
                Claim::Fingerprint(fingerprint) => bytes.put_u64(*fingerprint),
                Claim::Members(members) => put_members(&mut bytes, range.start, members),
            }
        }
        put_members(&mut bytes, Point::ALL.start, &self.answers);
        bytes
    }

    /// Ranges must ascend, so that no turn can make the other side read anything twice.
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let guesses = read_members(&mut reader, &Point::ALL)?;
        let mut last = Point::ALL.start;
        let claims = reader.list(|reader| {
            let flags = reader.byte()?;
            let start = if flags & Self::ADJOINS == 0 {
                read_point(reader, &mut last)?
            } else {
                last
            };
            let range = start..read_point(reader, &mut last)?;
            let claim = match flags & Self::LISTS {
                0 => Claim::Fingerprint(reader.u64()?),
                _ => Claim::Members(read_members(reader, &range)?),
            };
            if range.is_empty() {
                Err(DISORDER)
            } else {
                Ok((range, claim))
            }
        })?;
        let answers = read_members(&mut reader, &Point::ALL)?;
        reader.finish()?;
        Ok(Self {
            guesses,
            claims,
            answers,
        })
    }
}

const DISORDER: Error = Error::Malformed("its ranges are out of order");

fn put_members(bytes: &mut Vec<u8>, mut last: Point, members: &[Member]) {
    bytes.put_varint(members.len() as u64);
    for (point, value) in members {
        put_point(bytes, &mut last, *point);
        bytes.put_varint(*value);
    }
}

fn read_members(reader: &mut ByteReader, range: &Range<Point>) -> Result<Vec<Member>> {
    let mut last = range.start;
    let members = reader.list(|reader| Ok((read_point(reader, &mut last)?, reader.varint()?)))?;
    if range.contains(&last) {
        Ok(members)
    } else {
        Err(DISORDER)
    }
}

fn point_bytes(point: Point) -> [u8; 24] {
    let parts = [point.scope.0, point.place.writer.0, point.place.position].map(u64::to_be_bytes);
    parts
        .as_flattened()
        .try_into()
        .expect("three parts of eight bytes")
}

fn put_point(bytes: &mut Vec<u8>, last: &mut Point, point: Point) {
    let (before, now) = (
        point_bytes(std::mem::replace(last, point)),
        point_bytes(point),
    );
    let end = now
        .iter()
        .rposition(|byte| *byte != 0)
        .map_or(0, |index| index + 1);
    let shared = before
        .iter()
        .zip(&now[..end])
        .take_while(|(before, now)| before == now)
        .count();
    bytes.push(shared as u8);
    bytes.put_bytes(&now[shared..end]);
}

fn read_point(reader: &mut ByteReader, last: &mut Point) -> Result<Point> {
    let (shared, rest) = (usize::from(reader.byte()?), reader.bytes()?);
    let mut bytes = point_bytes(*last);
    bytes
        .get_mut(shared..shared + rest.len())
        .ok_or(DISORDER)?
        .copy_from_slice(rest);
    bytes[shared + rest.len()..].fill(0);
    let mut parts = ByteReader::new(&bytes);
    let point = Point {
        scope: ScopeId(parts.u64()?),
        place: Dot::from_number(u128::from_be_bytes(parts.array()?)),
    };
    if point < std::mem::replace(last, point) {
        Err(DISORDER)
    } else {
        Ok(point)
    }
}
