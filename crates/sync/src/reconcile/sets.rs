//! The two sets that peers reconcile, as the reconciliation sees them: a snapshot's heads, and its
//! items.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use siding_store::{Dot, Fingerprint, ScopeId, ScopeSet, Seq, Snapshot, WriterId};

use crate::error::Result;
use crate::proto::manifest::{Lane, Span};
use crate::reconcile::reconciler::{Member, Point, Set, shorten};

pub(crate) const ALL_WRITERS: RangeInclusive<WriterId> = WriterId::MIN..=WriterId::MAX;

/// How far `snapshot` covers a lane.
pub(crate) fn position(snapshot: &Snapshot, lane: Lane) -> Result<Seq> {
    Ok(snapshot.head_position(lane)?)
}

pub(crate) fn is_within(inner: &ScopeSet, outer: &ScopeSet) -> bool {
    outer.includes(inner)
}

/// The part of a snapshot that a peer may learn about.
pub(crate) struct SharedSnapshot {
    pub snapshot: Snapshot,
    /// Those of the shared scopes that have any heads, in order.
    pub scopes: Vec<ScopeId>,
}

impl SharedSnapshot {
    pub(crate) fn new(snapshot: Snapshot, scopes: &ScopeSet) -> Result<Self> {
        let scopes = snapshot.scopes_in(scopes);
        Ok(Self { snapshot, scopes })
    }

    fn has(&self, scope: ScopeId) -> bool {
        self.scopes.binary_search(&scope).is_ok()
    }

    /// The part of `range` in each scope.
    fn parts(&self, range: &Range<Point>) -> impl Iterator<Item = (ScopeId, RangeInclusive<Dot>)> {
        let Range { start, end } = *range;
        let scopes = &self.scopes[self.scopes.partition_point(|scope| *scope < start.scope)..];
        scopes
            .iter()
            .take_while(move |scope| **scope <= end.scope)
            .filter_map(move |&scope| {
                let first = if scope == start.scope {
                    start.place
                } else {
                    Dot::MIN
                };
                let last = if scope == end.scope {
                    end.place.to_number().checked_sub(1)?
                } else {
                    u128::MAX
                };
                Some((scope, first..=Dot::from_number(last)))
            })
    }

    /// Cuts between scopes if `range` has several, and otherwise by `within`.
    fn cuts(
        &self,
        range: &Range<Point>,
        fan_out: usize,
        within: impl FnOnce(ScopeId, RangeInclusive<Dot>) -> Result<Vec<Dot>>,
    ) -> Result<Vec<Point>> {
        let parts = Vec::from_iter(self.parts(range));
        let mut cuts = if let [(scope, dots)] = &parts[..] {
            Vec::from_iter(
                within(*scope, dots.clone())?
                    .into_iter()
                    .map(|place| Point {
                        scope: *scope,
                        place,
                    }),
            )
        } else {
            let starts = parts
                .iter()
                .step_by(parts.len().div_ceil(fan_out).max(1))
                .skip(1);
            starts
                .map(|(scope, _)| Point {
                    scope: *scope,
                    place: Dot::MIN,
                })
                .collect()
        };
        cuts.retain(|cut| range.start < *cut && *cut < range.end);
        Ok(cuts)
    }
}

/// About `fan_out` round numbers after `first` and up to `last`. Round ones are short, and fall on
/// stored fingerprints.
fn even_cuts(first: u64, last: u64, fan_out: usize) -> impl Iterator<Item = u64> {
    let step = (last.saturating_sub(first) / fan_out as u64 + 1).next_power_of_two();
    (first / step..last / step).map(move |multiple| (multiple + 1) * step)
}

/// Writers' ids are hashes, so even cuts give even parts.
fn writer_cuts(dots: &RangeInclusive<Dot>, fan_out: usize) -> Vec<Dot> {
    even_cuts(dots.start().writer.0, dots.end().writer.0, fan_out)
        .map(|id| Dot::new(WriterId(id), 0))
        .collect()
}

/// A head stands at position 0 of its lane, and its value is its position.
pub(crate) struct HeadSet {
    pub shared: SharedSnapshot,
    /// The heads that count as further on than the snapshot has them.
    raised: BTreeMap<Point, RaisedHead>,
}

struct RaisedHead {
    position: Seq,
    /// Its share of a fingerprint, and that of the stored head which it replaces.
    share: Fingerprint,
    stored_share: Fingerprint,
}

pub(crate) fn head_point((scope, writer): Lane) -> Point {
    Point {
        scope,
        place: Dot::new(writer, 0),
    }
}

impl HeadSet {
    /// Wide, because every turn costs half a round trip while the user waits.
    const FAN_OUT: usize = 32;

    /// The heads of `shared`, as they would be with a batch of the spans `pending` applied.
    pub(crate) fn new(shared: SharedSnapshot, pending: &[Span]) -> Result<Self> {
        let mut set = Self {
            shared,
            raised: BTreeMap::new(),
        };
        let fleet = set.shared.snapshot.fleet();
        for span in pending {
            let (scope, writer) = span.lane;
            let point = head_point(span.lane);
            let (stored, stored_share) = set.member(point)?;
            if stored >= span.to {
                continue;
            }
            let raised = RaisedHead {
                position: span.to,
                share: Fingerprint::of_head_at(fleet, scope, writer, span.to),
                stored_share,
            };
            set.raised.insert(point, raised);
            if let Err(index) = set.shared.scopes.binary_search(&scope) {
                set.shared.scopes.insert(index, scope);
            }
        }
        Ok(set)
    }

    fn parts(
        &self,
        range: &Range<Point>,
    ) -> impl Iterator<Item = (ScopeId, RangeInclusive<WriterId>)> {
        self.shared.parts(range).filter_map(|(scope, dots)| {
            let first = dots
                .start()
                .writer
                .0
                .checked_add(u64::from(dots.start().position > 0))?;
            Some((scope, WriterId(first)..=dots.end().writer))
                .filter(|(_, writers)| !writers.is_empty())
        })
    }
}

impl Set for HeadSet {
    const LIST_LIMIT: u64 = 32;
    /// A batch must be whole.
    const DIFFERENCE_LIMIT: usize = usize::MAX;

    fn fingerprint(&self, range: &Range<Point>) -> Result<Fingerprint> {
        let mut sum = Fingerprint::EMPTY;
        for (scope, writers) in self.parts(range) {
            sum += self.shared.snapshot.head_summary(scope, writers)?;
        }
        for (_, raised) in self.raised.range(range.clone()) {
            sum += raised.share;
            sum = sum - raised.stored_share;
        }
        Ok(sum)
    }

    fn members(&self, range: &Range<Point>, limit: usize) -> Result<Vec<Member>> {
        let members = self.parts(range).flat_map(|(scope, writers)| {
            let heads = self.shared.snapshot.heads(scope, writers);
            heads.map(move |found| {
                found.map(|(writer, head)| (head_point((scope, writer)), head.position))
            })
        });
        let mut members: BTreeMap<Point, Seq> = members.take(limit).collect::<Result<_, _>>()?;
        for (point, raised) in self.raised.range(range.clone()) {
            members.insert(*point, raised.position);
        }
        Ok(members.into_iter().take(limit).collect())
    }

    fn member(&self, point @ Point { scope, place }: Point) -> Result<(u64, Fingerprint)> {
        if let Some(raised) = self.raised.get(&point) {
            return Ok((raised.position, raised.share));
        }
        let (snapshot, is_head) = (
            &self.shared.snapshot,
            point == head_point((scope, place.writer)),
        );
        let head = if is_head && self.shared.has(scope) {
            snapshot.head(scope, place.writer)?
        } else {
            None
        };
        let fingerprint = |head| Fingerprint::of_head(snapshot.fleet(), scope, place.writer, head);
        Ok(head.as_ref().map_or((0, Fingerprint::EMPTY), |head| {
            (head.position, fingerprint(head))
        }))
    }

    fn cuts(&self, range: &Range<Point>) -> Result<Vec<Point>> {
        self.shared.cuts(range, Self::FAN_OUT, |_, dots| {
            Ok(writer_cuts(&dots, Self::FAN_OUT))
        })
    }

    fn is_owed(one: u64, other: u64) -> bool {
        one > other
    }
}

/// An item stands at its dot, and its value is a hash of its cells.
pub(crate) struct ItemSet {
    pub shared: SharedSnapshot,
    pub salt: u64,
}

impl ItemSet {
    /// Narrow, because nobody waits for a repair and the bytes grow with the width.
    const FAN_OUT: usize = 16;

    /// Cuts between writers if `dots` has several, and otherwise between positions.
    fn cuts_within(&self, scope: ScopeId, dots: RangeInclusive<Dot>) -> Result<Vec<Dot>> {
        let (first, last) = (*dots.start(), *dots.end());
        let heads = self
            .shared
            .snapshot
            .heads(scope, first.writer..=last.writer)
            .take(Self::FAN_OUT + 1);
        Ok(match &heads.collect::<Result<Vec<_>, _>>()?[..] {
            [(writer, head)] => {
                let low = if first.writer == *writer {
                    first.position
                } else {
                    0
                };
                let high = if last.writer == *writer {
                    last.position.min(head.position)
                } else {
                    head.position
                };
                even_cuts(low, high, Self::FAN_OUT)
                    .map(|position| Dot::new(*writer, position))
                    .collect()
            }
            heads if heads.len() > Self::FAN_OUT => writer_cuts(&dots, Self::FAN_OUT),
            heads => heads
                .iter()
                .skip(1)
                .map(|(writer, _)| Dot::new(*writer, 0))
                .collect(),
        })
    }
}

impl Set for ItemSet {
    const LIST_LIMIT: u64 = 16;
    const DIFFERENCE_LIMIT: usize = 1 << 19;

    fn fingerprint(&self, range: &Range<Point>) -> Result<Fingerprint> {
        self.shared
            .parts(range)
            .map(|(scope, dots)| Ok(self.shared.snapshot.summary(scope, dots)?))
            .sum()
    }

    fn members(&self, range: &Range<Point>, limit: usize) -> Result<Vec<Member>> {
        let snapshot = &self.shared.snapshot;
        let items = self
            .shared
            .parts(range)
            .flat_map(|(scope, dots)| snapshot.items(scope, dots).without_tombstones());
        let member = |item: siding_store::Item| {
            (
                Point {
                    scope: item.scope,
                    place: item.place,
                },
                shorten(item.summary(snapshot.fleet()), self.salt),
            )
        };
        Ok(items
            .take(limit)
            .map(|item| item.map(member))
            .collect::<Result<_, _>>()?)
    }

    fn member(&self, Point { scope, place }: Point) -> Result<(u64, Fingerprint)> {
        let fingerprint = if self.shared.has(scope) {
            self.shared.snapshot.summary(scope, place..=place)?
        } else {
            Fingerprint::EMPTY
        };
        Ok((
            if fingerprint == Fingerprint::EMPTY {
                0
            } else {
                shorten(fingerprint, self.salt)
            },
            fingerprint,
        ))
    }

    fn cuts(&self, range: &Range<Point>) -> Result<Vec<Point>> {
        self.shared.cuts(range, Self::FAN_OUT, |scope, dots| {
            self.cuts_within(scope, dots)
        })
    }

    /// Where both have an item and they differ, both send it, and the merge rule decides. A side
    /// that seems to have none may have a tombstone, which the other must hear of.
    fn is_owed(one: u64, other: u64) -> bool {
        one != other
    }
}
