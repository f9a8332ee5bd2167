//! Going on from where 0.1.0 left a sequence, once, at the first start of a converted folder.
//!
//! 0.1.0 gave the first quarter of the values to one node's plain count, and divided the rest otherwise than today.
//! So each node now starts above the furthest value that it knows of, and leaves an eighth of that rest free for the
//! nodes that are still away. The founder makes its own start the floor of the whole fleet.
//! With 64 bits no room is left, since every run of a node has leapt to a random place.

use std::collections::BTreeMap;

use serde::Deserialize;
use siding_members::{Lineage, Roster};
use siding_store::Store;
use siding_values::{Error, Result, Type};

use super::count::Terms;
use super::floors::{Change, Floor};
use super::running::Running;
use super::{Columns, Keys, Position, Sequences, Subject};
use crate::errors::{from_members, from_store};
use crate::schema::catalog::Sequence;
use crate::schema::shares::layout::steps_within;

/// What the keys of the converter's local records start with.
const PREFIX: &[u8] = b"format 2/";

/// A node's count as 0.1.0 saved it.
#[derive(Deserialize)]
struct EarlierCount {
    _run_turns_and_taken: [u64; 3],
    /// How many more values may have been taken before a crash.
    ahead: u64,
    _replacement: u64,
    _is_outlived: bool,
    position: (i64, bool),
    _furthest: Option<i64>,
    _lent: Vec<(i64, i64)>,
    has_borrowed: bool,
    _loans: Vec<u32>,
    anchor: Option<Anchor>,
    /// Whether no other node has been told of that anchor.
    has_news: bool,
}

/// The last `setval`, on whichever node.
#[derive(Clone, Copy, Deserialize)]
struct Anchor {
    id: u64,
    /// The seat of the node that counted on from it, one by one.
    owner: u64,
    position: (i64, bool),
    _limit_and_floor: [i128; 2],
}

/// The records that the converter has left, by their keys without the prefix.
pub(crate) struct EarlierCounts(BTreeMap<Vec<u8>, Vec<u8>>);

impl EarlierCounts {
    /// `None` unless the folder has just been converted.
    pub fn read(store: &Store) -> Result<Option<Self>> {
        let records = store.snapshot().locals(PREFIX);
        let records = records.decoded(|key, value| Ok((key[PREFIX.len()..].into(), value.into())));
        let records: BTreeMap<_, _> = records.collect::<Result<_, _>>().map_err(from_store)?;
        Ok((!records.is_empty()).then_some(Self(records)))
    }

    pub fn remove(self, store: &Store) -> Result<()> {
        let mut draft = store.draft(&store.snapshot());
        for key in self.0.keys() {
            draft.delete_local(&[PREFIX, key].concat());
        }
        store.commit(draft).map(drop).map_err(from_store)
    }

    fn get<'a, T: Deserialize<'a>>(&'a self, key: &[&[u8]]) -> Result<Option<T>> {
        let decoded = self.0.get(&key.concat()).map(|it| postcard::from_bytes(it));
        (decoded.transpose()).map_err(|_| Error::corrupt("the position of a sequence is damaged"))
    }

    /// Where this node stood, and whether the plain count was its own.
    fn position(&self, subject: Subject, terms: &Terms) -> Result<(Position, bool)> {
        let oid = subject.sequence.oid.to_be_bytes();
        // A node's seat was its slot, unless it had wished for that.
        let mut seats = vec![terms.seat | 1 << 63];
        seats.extend(terms.slot.map(u64::from));
        let mut count = None::<EarlierCount>;
        for seat in &seats {
            count = count.or(self.get(&[b"count/", &oid, &seat.to_be_bytes()])?);
        }
        let followed = count.as_ref().and_then(|count| count.anchor);
        // Any peer may have written it, and what makes no sense counted for nothing.
        let shared = self.get(&[b"anchor/", &oid]).unwrap_or_default();
        let has_news = count.as_ref().is_some_and(|count| count.has_news);
        let anchor: Option<Anchor> = shared.filter(|_| !has_news).or(followed);
        let is_owner = seats.contains(&anchor.map_or(0, |anchor| anchor.owner));

        let id = |anchor: Option<Anchor>| anchor.map_or(0, |anchor| anchor.id);
        let at = |(last, is_called)| Position { last, is_called };
        let Some(count) = count.filter(|_| id(followed) == id(anchor)) else {
            let start = Position::start_of(subject.sequence);
            return Ok((anchor.map_or(start, |it| at(it.position)), is_owner));
        };
        let mut position = at(count.position);
        for _ in 0..count.ahead {
            if position.advance(subject.sequence).is_err() {
                break;
            }
        }
        Ok((position, is_owner && !count.has_borrowed))
    }
}

impl Sequences {
    /// It can be repeated after a crash, since no client is served before the records are removed.
    pub fn take_over(
        &self,
        subject: Subject,
        earlier: &EarlierCounts,
        keys: &dyn Keys,
    ) -> Result<()> {
        self.with(subject, |running| {
            let (position, had_plain_count) = earlier.position(subject, &running.terms)?;
            running.count.position = position;
            running.count.plain.position = position;
            if !subject.sequence.cycle && !running.is_alone(&subject.store.snapshot()) {
                running.leave_earlier_lanes(subject, had_plain_count, keys)?;
            }
            running.turn();
            running.save(subject, 0)
        })
    }
}

/// Whether 0.1.0 spread the sequence's values over more than 44 bits.
fn was_wide(subject: Subject) -> bool {
    let Sequence {
        oid,
        start,
        increment,
        minimum,
        maximum,
        ..
    } = *subject.sequence;
    let end = if increment > 0 { maximum } else { minimum };
    let columns = Columns::of(subject.catalog).filled_by(oid);
    end.abs_diff(start) / increment.unsigned_abs() > 1 << 44
        && (columns.iter()).all(|(table, at)| table.columns[*at].data_type.base().is(&Type::INT8))
}

impl Running {
    fn leave_earlier_lanes(
        &mut self,
        subject: Subject,
        had_plain_count: bool,
        keys: &dyn Keys,
    ) -> Result<()> {
        let (layout, sequence) = (self.terms.layout, subject.sequence);
        let (start, reached) = (
            layout.rank(sequence.start),
            self.count.position.next_rank(&layout),
        );
        let mut floor = Floor::at(reached);
        if was_wide(subject) {
            // Today it would stay within an `integer` unless a `bigint` column owns it.
            floor.set_to = reached.max(1 << 31);
        } else if reached < layout.end {
            let quarter = (layout.end - start) / 4;
            // A key in the last quarter may be one that an application chose. To go above it would leave no values.
            let limit = layout.end - quarter;
            let key = keys.furthest(layout.value(limit), &|_| true)?;
            let furthest = key.map_or(reached, |key| reached.max(layout.rank(key)));
            let free = furthest.max(start + quarter) + 3 * quarter / 8;
            floor.narrow = reached.max(free.min(limit + 1));
        }

        let heirs = Roster::new(&subject.store.snapshot()).heirs();
        let is_founders_heir =
            heirs.map_err(from_members)?.of_founder == Some(subject.store.node());
        if is_founders_heir && self.viewpoint(sequence).may_sign {
            self.change_floor(sequence, Change::raise(floor));
        }
        self.count.checks_plain = true;
        if !had_plain_count || !self.terms.is_founder() {
            let first = start + steps_within(floor.narrow - start, layout.step) * layout.step;
            self.count.position = Position::before(first, &layout);
            self.count.plain.position = Position::before(layout.plain_end, &layout);
        }
        if Lineage::of(subject.store).map_err(from_members)?.generation > 0 {
            self.count.move_away(&self.terms);
        }
        Ok(())
    }
}
