//! The keys of the entries that are derived from rows, which have no values. `derive/sample.rs`, `derive/closing.rs`,
//! `derive/refreshes.rs`, `renumbering.rs`, `derive/unreadable.rs`, `derive/failures.rs` and `derive/lost_updates/index.rs` have more kinds.
//!
//! ```text
//! in an index:   | index's OID: 4 | each part, in its order | row id: 16 |
//! inverted:      | index's OID: 4 | which part: 1 | one of its terms | row id: 16 |
//! a flawed row:  | 0: 4 | table's OID: 4 | row id: 16 |
//! ```
//!
//! Entries of unique indexes end in the row's id as well, because a merge can bring two rows with one key.

use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use siding_store::{RowId, RowKey};
use siding_values::key::{self, Order};
use siding_values::terms::TermClass;
use siding_values::{Category, Coercion, Error, NoSession, Result, Type, Value};
use smallvec::SmallVec;

use super::catalog::{Catalog, Constraint, ForeignKey, Index, IndexKey, KeySource, Oid, Table};
use super::layout::evaluate;

pub(crate) const OID_LEN: usize = 4;
pub(crate) const ROW_ID_LEN: usize = 16;

/// What the entries of flawed rows start with. No index has this OID.
pub(crate) const FLAWS: [u8; 4] = [0; 4];

pub(crate) fn flaw(key: RowKey) -> [u8; 4 + RowKey::LEN] {
    let mut entry = [0; 4 + RowKey::LEN];
    entry[FLAWS.len()..].copy_from_slice(&key.to_bytes());
    entry
}

/// An entry's key and its row.
#[inline]
pub(crate) fn split(entry: &[u8]) -> Result<(&[u8], RowId)> {
    let parts = entry.split_last_chunk::<ROW_ID_LEN>();
    let (key, row) =
        parts.ok_or_else(|| siding_values::Error::corrupt("an index entry is too short"))?;
    Ok((key, RowId(u128::from_be_bytes(*row))))
}

pub(crate) fn push_row_id(key: &mut Vec<u8>, row: RowId) {
    key.extend_from_slice(&row.0.to_be_bytes());
}

/// Replaces `out` with the key of a term in an inverted index.
pub(crate) fn write_term_key(index: Oid, part: usize, term: &[u8], out: &mut Vec<u8>) {
    out.clear();
    out.extend_from_slice(&index.to_be_bytes());
    out.push(part as u8);
    out.extend_from_slice(term);
}

/// How a row stands in an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Membership {
    /// The index is partial, and the row is not in it.
    Absent,
    /// Other rows may have the same key.
    Shared,
    /// No other row should have the same key.
    Exclusive,
}

impl IndexKey {
    pub fn order(&self) -> Order {
        Order {
            descending: self.descending,
            nulls_first: self.nulls_first,
        }
    }

    /// In an [inverted](Index::is_inverted) index, how its values are taken apart.
    pub fn term_class(&self) -> TermClass {
        TermClass::of(self.operator_class.as_deref())
    }

    pub fn data_type<'a>(&'a self, table: &'a Table) -> &'a Type {
        match &self.source {
            KeySource::Column(position) => &table.columns[*position].data_type,
            KeySource::Expression(_, data_type) => data_type,
        }
    }

    pub(crate) fn value(&self, row: &[Value]) -> Result<Value> {
        match &self.source {
            KeySource::Column(position) => Ok(row[*position].clone()),
            KeySource::Expression(expression, _) => evaluate(&expression.bound, row, &NoSession),
        }
    }
}

impl Index {
    /// Whether a row has an entry for each of its terms, rather than one for its key. Such an index is never unique.
    pub fn is_inverted(&self) -> bool {
        let is_of_text = |key: &IndexKey| {
            matches!(
                key.operator_class.as_deref(),
                Some("tsvector_ops" | "gist_trgm_ops")
            )
        };
        self.method == "gin" || self.method == "gist" && self.keys.iter().any(is_of_text)
    }

    /// Whether each entry has all of a row's keys, in their order, so that it can be found by them.
    pub fn is_ordered(&self) -> bool {
        !self.is_inverted() && !self.is_exclusion()
    }

    fn admits(&self, row: &[Value]) -> Result<bool> {
        match &self.predicate {
            Some(predicate) => evaluate(&predicate.bound, row, &NoSession).map(|it| it.is_true()),
            None => Ok(true),
        }
    }

    /// Visits all of a row's keys in order, each in `buffer`, for an index of either kind. Tells whether the row is known
    /// to have no [`Failure`].
    pub(crate) fn for_each_key(
        &self,
        row: &[Value],
        buffer: &mut Vec<u8>,
        mut visit: impl FnMut(&mut Vec<u8>),
    ) -> bool {
        if !self.is_inverted() {
            let (membership, is_sound) = self.key_and_soundness(row, buffer);
            if membership != Membership::Absent {
                visit(buffer);
            }
            return is_sound;
        }
        match self.admits(row) {
            Ok(true) => {}
            outcome => return outcome.is_ok(),
        }
        let mut is_sound = true;
        for (place, part) in self.keys.iter().enumerate() {
            let value = part.value(row);
            is_sound &= value.is_ok();
            for term in part.term_class().terms(&value.unwrap_or_default()) {
                write_term_key(self.oid, place, &term, buffer);
                visit(buffer);
            }
        }
        is_sound
    }

    /// Replaces `out` with a row's key, which lacks only the row id. A merge cannot fail, so a part that does is encoded
    /// as NULL is. Readers go by the row's [`Failure`] then.
    #[inline]
    pub(crate) fn key(&self, row: &[Value], out: &mut Vec<u8>) -> Membership {
        self.key_and_soundness(row, out).0
    }

    /// The same, and whether the row is known to have no [`Failure`].
    pub(crate) fn key_and_soundness(&self, row: &[Value], out: &mut Vec<u8>) -> (Membership, bool) {
        match self.admits(row) {
            Ok(true) => {}
            outcome => return (Membership::Absent, outcome.is_ok()),
        }
        out.clear();
        out.extend_from_slice(&self.oid.to_be_bytes());
        let (mut has_null, mut has_failed) = (false, false);
        let mut encode = |value: &Value, order| {
            has_null |= value.is_null();
            key::encode(value, order, out);
        };
        for (place, part) in self.keys.iter().enumerate() {
            match part.source {
                _ if self.exclusion.get(place)
                    == Some(&super::catalog::ExclusionOperator::Overlap) => {}
                KeySource::Column(position) => encode(&row[position], part.order()),
                KeySource::Expression(..) => {
                    let value = part.value(row);
                    has_failed |= value.is_err();
                    encode(&value.unwrap_or_default(), part.order())
                }
            }
        }
        let is_comparable = !has_null || self.nulls_not_distinct && !has_failed;
        let membership = match self.forbids_collisions() && is_comparable {
            true => Membership::Exclusive,
            false => Membership::Shared,
        };
        // The ranges of an exclusion constraint have not been evaluated.
        (membership, !has_failed && !self.is_exclusion())
    }

    /// How the index fails for a row, if it does.
    pub(crate) fn failure(&self, row: &[Value]) -> Option<Failure> {
        let of_predicate = match self.admits(row) {
            Ok(false) => return None,
            outcome => outcome.err(),
        };
        let is_absent = of_predicate.is_some();
        let (mut error, mut known) = (of_predicate, Vec::new());
        for part in &self.keys {
            match part.value(row) {
                Ok(value) => known.extend(self.is_ordered().then_some(value)),
                Err(of_part) => {
                    error.get_or_insert(of_part);
                    break;
                }
            }
        }
        Some(Failure {
            error: error?,
            place: Span::prefixed(&self.prefix(&known)),
            parts: self.keys.iter().map(|it| it.value(row).ok()).collect(),
            is_absent,
        })
    }

    /// Fails where [`Self::key`] would have to overlook an error, as a local write must.
    pub(crate) fn evaluate(&self, row: &[Value]) -> Result<()> {
        if self
            .predicate
            .as_ref()
            .map_or(Ok(true), |predicate| predicate.bound.test(row, &NoSession))?
        {
            self.keys
                .iter()
                .filter(|part| part.position().is_none())
                .try_for_each(|part| part.value(row).map(drop))?;
        }
        Ok(())
    }

    /// What the entries start with whose first parts are `values`.
    pub(crate) fn prefix<'a>(&self, values: impl IntoIterator<Item = &'a Value>) -> Vec<u8> {
        let mut prefix = Vec::with_capacity(48);
        prefix.extend_from_slice(&self.oid.to_be_bytes());
        values
            .into_iter()
            .zip(&self.keys)
            .for_each(|(value, part)| key::encode(value, part.order(), &mut prefix));
        prefix
    }
}

/// An expression of an index that cannot be evaluated for a row. Only a merge can bring such a row.
pub(crate) struct Failure {
    pub error: Error,
    /// The keys that start with the parts before the one that fails. There is no telling where among them the row belongs.
    place: Span,
    /// The parts of its key, as far as they do not fail.
    parts: Vec<Option<Value>>,
    /// Whether the predicate fails, so that the row has no entry at all.
    is_absent: bool,
}

impl Failure {
    /// Whether the entries in `span` may not be the rows that were asked for, or not in order if that is relied on.
    pub fn bears_on(&self, span: &Span, is_order_relied_on: bool) -> bool {
        let overlaps = span.start < self.place.end && self.place.start < span.end;
        let covers = span.start <= self.place.start && self.place.end <= span.end;
        overlaps && (self.is_absent || !covers || is_order_relied_on)
    }

    /// False if a part that does not fail puts the row outside `range`, whatever the others were meant to be.
    pub fn may_be_in(&self, range: &KeyRange) -> bool {
        let encoded = |value: &Value| {
            let mut bytes = Vec::new();
            key::encode(value, key::Order::ASCENDING, &mut bytes);
            bytes
        };
        let mut pairs = self.parts.iter().zip(&range.equal);
        let bounds = [&range.lower, &range.upper].map(|it| it.as_ref().map(encoded));
        let is_within = |part: &Value| {
            let [lower, upper] = bounds;
            match part.is_null() {
                true => !range.not_null,
                false => (lower, upper).contains(&encoded(part)),
            }
        };
        let next = self.parts.get(range.equal.len()).and_then(Option::as_ref);
        pairs.all(|(part, wanted)| {
            part.as_ref()
                .is_none_or(|it| encoded(it) == encoded(wanted))
        }) && next.is_none_or(is_within)
    }
}

/// Part of an index: keys that start with `equal`, and whose next part is between the bounds.
///
/// A NULL in `equal` matches NULL. The bounds are in the order of values, whichever way the index runs, and if there is
/// one, NULL is outside it. Values have the key's type, or one with the same key encoding.
#[derive(Clone, Debug)]
pub struct KeyRange {
    pub equal: Vec<Value>,
    pub lower: Bound<Value>,
    pub upper: Bound<Value>,
    /// Leaves NULL out even if there is no bound.
    pub not_null: bool,
}

/// Entries from `start` up to, but not including, `end`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Span {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
    /// Whether these are the entries with one whole key, which is `start`.
    pub is_one_key: bool,
}

impl Span {
    pub fn prefixed(prefix: &[u8]) -> Self {
        let mut span = Self {
            start: prefix.to_vec(),
            end: prefix.to_vec(),
            is_one_key: false,
        };
        pass(&mut span.end);
        span
    }

    /// Makes it the entries with one whole key.
    pub fn set_key(&mut self, key: &[u8]) {
        key.clone_into(&mut self.start);
        key.clone_into(&mut self.end);
        pass(&mut self.end);
        self.is_one_key = true;
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }
}

/// Turns a prefix into the first key after all that start with it.
fn pass(prefix: &mut Vec<u8>) {
    while prefix.pop_if(|byte| *byte == u8::MAX).is_some() {}
    *prefix
        .last_mut()
        .expect("keys start with an OID, which is below 2^31") += 1;
}

impl KeyRange {
    pub fn equal(equal: Vec<Value>) -> Self {
        Self {
            equal,
            lower: Bound::Unbounded,
            upper: Bound::Unbounded,
            not_null: false,
        }
    }

    /// Replaces a span with this range's, in the memory that it has.
    pub(crate) fn write_span(
        &self,
        index: &Index,
        Span {
            start,
            end,
            is_one_key,
        }: &mut Span,
    ) {
        start.clear();
        start.reserve(32);
        start.extend_from_slice(&index.oid.to_be_bytes());
        self.equal
            .iter()
            .zip(&index.keys)
            .for_each(|(value, part)| key::encode(value, part.order(), start));
        end.clone_from(start);
        *is_one_key = self.equal.len() == index.keys.len();
        let is_bounded = self.not_null
            || !matches!(
                (&self.lower, &self.upper),
                (Bound::Unbounded, Bound::Unbounded)
            );
        let Some(order) = index
            .keys
            .get(self.equal.len())
            .filter(|_| is_bounded)
            .map(IndexKey::order)
        else {
            return pass(end);
        };
        let (first, last) = if order.descending {
            (&self.upper, &self.lower)
        } else {
            (&self.lower, &self.upper)
        };
        if [first, last].iter().any(|bound| {
            matches!(
                bound,
                Bound::Included(Value::Null) | Bound::Excluded(Value::Null)
            )
        }) {
            return end.clear();
        }
        // A NULL's first byte is the lowest or the highest.
        for (bound, key, open, is_start) in [(first, start, 1, true), (last, end, u8::MAX, false)] {
            match bound {
                Bound::Included(value) | Bound::Excluded(value) => key::encode(value, order, key),
                Bound::Unbounded => key.push(open),
            }
            if matches!(
                (bound, is_start),
                (Bound::Excluded(_), true) | (Bound::Included(_), false)
            ) {
                pass(key);
            }
        }
    }
}

/// Reads columns out of an index's keys, which saves fetching the rows.
pub(crate) struct KeyDecoder {
    /// The leading parts of the key, each with its column's position if that is wanted.
    parts: SmallVec<[(key::Readable, Order, Option<usize>); 2]>,
}

impl KeyDecoder {
    /// `None` unless the index at `place` has all of the `wanted` columns, in a form that can be read back.
    pub fn new(
        table: &Table,
        place: usize,
        wanted: impl Iterator<Item = usize> + Clone,
    ) -> Option<Self> {
        if table.indexes[place].is_exclusion() {
            return None;
        }
        let keys = &table.indexes[place].keys;
        let part_of = |position| {
            keys.iter()
                .position(|part| part.position() == Some(position))
        };
        let count = wanted
            .clone()
            .try_fold(0, |count, position| Some(count.max(part_of(position)? + 1)))?;
        let part = |part: &IndexKey| {
            let position = part
                .position()
                .filter(|position| wanted.clone().any(|wanted| wanted == *position));
            Some((
                key::Readable::of(part.data_type(table))?,
                part.order(),
                position,
            ))
        };
        Some(Self {
            parts: keys[..count].iter().map(part).collect::<Option<_>>()?,
        })
    }

    /// `key` is without the index's OID. False if it cannot be read after all.
    #[inline]
    pub fn decode(&self, mut key: &[u8], row: &mut [Value]) -> bool {
        self.parts.iter().all(|(readable, order, position)| {
            let value = readable.decode(&mut key, *order);
            value
                .map(|value| position.map(|position| row[position] = value))
                .is_some()
        })
    }
}

/// Whether equal values of the two types have equal keys.
pub(crate) fn share_keys(left: &Type, right: &Type) -> bool {
    let (left, right) = (left.base(), right.base());
    let is_text = |ty: &Type| {
        ty.category() == Category::String && !ty.is(&Type::BPCHAR) && !ty.is(&Type::CITEXT)
    };
    let are_alike = left.is(right)
        || left.is_integer() && right.is_integer()
        || is_text(left) && is_text(right);
    are_alike && left.collation() == right.collation()
}

/// A foreign key with the tables at both ends.
#[derive(Clone, Copy)]
pub(crate) struct Link<'a> {
    pub constraint: &'a Constraint,
    pub key: &'a ForeignKey,
    pub child: &'a Arc<Table>,
    pub parent: &'a Arc<Table>,
    pub index: &'a Index,
}

/// What a child row asks of the parent table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reference {
    /// Nothing, because of NULLs.
    None,
    /// A row with the key.
    Key,
    /// What no row can give: NULLs mixed with values under MATCH FULL, or a value outside the parent's type.
    Impossible,
}

impl Link<'_> {
    /// Replaces `out` with the key in the parent's index that a child row points to.
    pub fn parent_key(&self, child: &[Value], out: &mut Vec<u8>) -> Reference {
        out.clear();
        let nulls = self
            .key
            .columns
            .iter()
            .filter(|position| child[**position].is_null())
            .count();
        if nulls > 0 {
            return if self.key.match_full && nulls < self.key.columns.len() {
                Reference::Impossible
            } else {
                Reference::None
            };
        }
        out.extend_from_slice(&self.index.oid.to_be_bytes());
        for part in &self.index.keys {
            let position = self.key.columns[self.pair_of(part)];
            let (value, from, to) = (
                &child[position],
                &self.child.columns[position].data_type,
                part.data_type(self.parent),
            );
            if share_keys(from, to) {
                key::encode(value, part.order(), out);
            } else if let Ok(value) = value.clone().cast(
                from,
                &to.base().without_typmod(),
                // With no foreign key, a column of text may have a parent's number.
                if self.constraint.name.is_empty() {
                    Coercion::Explicit
                } else {
                    Coercion::Assignment
                },
                &NoSession,
            ) {
                key::encode(&value, part.order(), out);
            } else {
                out.clear();
                return Reference::Impossible;
            }
        }
        Reference::Key
    }

    /// Whether a row of an earlier version of the parent table has the referenced values in their places.
    pub fn has_parent_like(&self, earlier: &Table) -> bool {
        let mut positions = self.key.parent_columns.iter();
        self.parent.extends(earlier) && positions.all(|position| *position < earlier.columns.len())
    }

    /// Whether the child takes its scope from the parent.
    pub fn decides_scope(&self) -> bool {
        super::scopes::keys(self.child)
            .filter_map(|constraint| constraint.foreign_key())
            .any(|key| (key.parent, &key.columns) == (self.key.parent, &self.key.columns))
    }

    /// False if the key only stands for a scope rule.
    pub(crate) fn is_enforced(&self) -> bool {
        self.child.constraint(self.constraint.oid).is_some()
    }

    /// The values of a parent row that children point to, pairwise with the foreign key's columns.
    pub fn referenced(&self, parent: &[Value]) -> Vec<Value> {
        self.key
            .parent_columns
            .iter()
            .map(|position| parent[*position].clone())
            .collect()
    }

    /// The key in the parent's index of a row with these [referenced](Self::referenced) values.
    pub fn key_of(&self, referenced: &[Value]) -> Vec<u8> {
        self.index.prefix(
            self.index
                .keys
                .iter()
                .map(|part| &referenced[self.pair_of(part)]),
        )
    }

    fn pair_of(&self, part: &IndexKey) -> usize {
        let pair = self
            .key
            .parent_columns
            .iter()
            .position(|column| Some(*column) == part.position());
        pair.expect("the catalog keeps only foreign keys that fit their index")
    }

    /// The range of one of the child's indexes that holds all the children of a parent, if an index helps.
    pub fn child_range(&self, referenced: &[Value]) -> Option<(Oid, KeyRange)> {
        let value = |part: &IndexKey| {
            let pair = self
                .key
                .columns
                .iter()
                .position(|column| Some(*column) == part.position())?;
            let parent_type = &self.parent.columns[self.key.parent_columns[pair]].data_type;
            let (value, own_type) = (referenced[pair].clone(), part.data_type(self.child));
            if share_keys(own_type, parent_type) {
                return Some(value);
            }
            // Deterministic collations agree on what is equal.
            let recollated = parent_type.with_collation(own_type.collation());
            let serves = own_type.is_deterministic()
                && parent_type.is_deterministic()
                && share_keys(own_type, &recollated);
            serves.then(|| {
                value
                    .cast(parent_type, &recollated, Coercion::Implicit, &NoSession)
                    .ok()
            })?
        };
        let whole = self
            .child
            .indexes
            .iter()
            .filter(|index| index.predicate.is_none() && index.is_ordered());
        let ranges = whole.map(|index| {
            (
                index.oid,
                KeyRange::equal(index.keys.iter().map_while(value).collect()),
            )
        });
        ranges
            .filter(|(_, range)| !range.equal.is_empty())
            .max_by_key(|(_, range)| range.equal.len())
    }
}

impl Catalog {
    /// The foreign key with this OID, if it still exists.
    pub(crate) fn link_by_oid(&self, constraint: Oid) -> Option<Link<'_>> {
        self.link(
            self.table(self.objects.any(constraint)?.heading().parent)?
                .constraint(constraint)?,
        )
    }

    /// The same, or else the link of an [unenforced key](super::scopes::unenforced_keys).
    pub(crate) fn any_link_by_oid(&self, constraint: Oid) -> Option<Link<'_>> {
        self.link_by_oid(constraint).or_else(|| {
            let table = self.table(self.objects.any(constraint)?.heading().parent)?;
            self.link(super::scopes::unenforced_keys(table).find(|it| it.oid == constraint)?)
        })
    }

    /// `None` if the constraint is not a foreign key.
    pub(crate) fn link<'a>(&'a self, constraint: &'a Constraint) -> Option<Link<'a>> {
        let key = constraint.foreign_key()?;
        let parent = self.table(key.parent)?;
        Some(Link {
            constraint,
            key,
            child: self.table(constraint.table)?,
            parent,
            index: parent.index(key.parent_index)?,
        })
    }
}
