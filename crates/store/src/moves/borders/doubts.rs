//! The doubts that follow from a border.
//!
//! There is one for each pair of a named position and an arrival, so two depots that were apart can have millions between them. They
//! are therefore made only as they are asked for, and [`Border::new_doubts`] gives just enough to blame every head that has a part.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::version_vector::moves::{Awareness, Clearance, Record};
use siding_crdt::{Dependency, Head, NodeId, ScopeId, ScopeSet, Seq, WriterId};
use siding_disk::Fetch;

use crate::keys::Lane;
use crate::moves::borders::border::{Border, Destination, Naming, namings, raise};
use crate::read::snapshot::TableInDoubt;

type Arrival = (WriterId, Seq);

/// A reason why a state might show half of a transaction. It ends when a node that holds `from` and `to` has had that state's heads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Doubt {
    /// The scope that rows have left.
    pub from: ScopeId,
    /// The scope that they have gone to.
    pub to: ScopeId,
    /// What a head names.
    pub named: Dependency,
    /// The scope of that head.
    pub named_in: ScopeId,
    /// Whether it is named only because this node wrote it, in a scope that it has given up.
    pub is_handed_over: bool,
    /// The arrival whose rows are shown in `to`, and may lack writes. `None` if they are still shown in `from`.
    pub arrival: Option<Dependency>,
    /// Heads that name no more than this, or bring no later arrival than that, are not to blame.
    excused: (Seq, Seq),
}

impl From<Fetch> for Doubt {
    fn from(fetch: Fetch) -> Self {
        Self {
            from: fetch.from,
            to: fetch.arrival.scope,
            named: fetch.named,
            named_in: fetch.named_in,
            is_handed_over: false,
            arrival: Some(fetch.arrival),
            excused: (0, 0),
        }
    }
}

impl Doubt {
    /// Whether the arrival is not stored yet.
    pub fn has_new_arrival(&self) -> bool {
        self.arrival.is_some_and(|it| it.position > self.excused.1)
    }

    /// Whether `head` is one that names what is not cleared.
    pub fn is_named_by(&self, lane: Lane, head: &Head) -> bool {
        lane.0 == self.named_in && Suspects::of([(lane, head)]).name(self)
    }
}

/// Some heads that may be to blame for doubts.
#[derive(Default)]
pub struct Suspects<'a> {
    /// By the scope of the head, that of the border, and the lane.
    named: BTreeMap<(ScopeId, ScopeId, Lane), Seq>,
    /// By the scopes that rows have left and entered.
    clearances: BTreeMap<(ScopeId, ScopeId), Vec<&'a Clearance>>,
}

impl<'a> Suspects<'a> {
    pub fn of(heads: impl IntoIterator<Item = (Lane, &'a Head)>) -> Self {
        let mut all = Self::default();
        for ((scope, _), head) in heads {
            for (origin, naming, at) in namings(scope, head.dependencies(), &head.moves.crossings) {
                raise(&mut all.named, (scope, origin, naming.lane), at);
            }
            if let Some(Record::Clearance(clearance)) = head.moves.record.as_deref() {
                let pair = (clearance.from, scope);
                all.clearances.entry(pair).or_default().push(clearance);
            }
        }
        all
    }

    /// The scope of one that brings a side of `doubt`. If both sides are brought, it is the lesser.
    pub fn bring(&self, doubt: &Doubt) -> Option<ScopeId> {
        let naming = self.name(doubt).then_some(doubt.named_in);
        let arriving = self.bring_arrival(doubt).then_some(doubt.to);
        naming.into_iter().chain(arriving).min()
    }

    fn name(&self, doubt: &Doubt) -> bool {
        let named = (doubt.named_in, doubt.from, doubt.named.lane());
        self.named.get(&named) > Some(&doubt.excused.0)
    }

    fn bring_arrival(&self, doubt: &Doubt) -> bool {
        let clearances = self.clearances.get(&(doubt.from, doubt.to));
        doubt.arrival.zip(clearances).is_some_and(|(arrival, all)| {
            let news = (arrival.writer, doubt.excused.1.saturating_add(1));
            all.iter().any(|it| it.is_of(news))
        })
    }
}

/// A named position that may not be cleared for every arrival in one scope.
struct Gap<'a> {
    /// What its doubts have in common.
    doubt: Doubt,
    naming: Naming,
    destination: &'a Destination,
    /// The clearances that list its lane, each after how far it does. The furthest come first.
    reaches: Vec<(Seq, &'a Clearance)>,
    awareness: Option<&'a Awareness>,
}

impl Gap<'_> {
    fn doubt_with(&self, arrival: Arrival) -> Option<Doubt> {
        let clearing = self.reaches.iter().find(|(_, it)| it.is_of(arrival));
        let cleared = clearing.map_or(0, |(reach, _)| *reach);
        let is_in_doubt = cleared < self.doubt.named.position
            && self
                .aware_since(arrival)
                .is_none_or(|since| cleared < since);
        is_in_doubt.then_some(Doubt {
            arrival: Some(Dependency::at((self.doubt.to, arrival.0), arrival.1)),
            excused: (cleared, 0),
            ..self.doubt
        })
    }

    /// The position of its lane after which that has no write to the rows of `arrival`.
    fn aware_since(&self, arrival: Arrival) -> Option<Seq> {
        let awareness = self.awareness?;
        let by_route = || {
            let mut exits = self.destination.route_of(arrival)?.iter();
            exits.try_fold(0, |last, exit| Some(awareness.since(*exit)?.max(last)))
        };
        let directly = awareness.since(Dependency::at((self.doubt.to, arrival.0), arrival.1));
        directly.into_iter().chain(by_route()).min()
    }

    fn doubts(self) -> impl Iterator<Item = Doubt> {
        let arrivals = self.destination.arrivals();
        arrivals.filter_map(move |it| self.doubt_with(it))
    }
}

/// The state of one border that a change starts from.
pub(crate) struct Before<'a> {
    pub(crate) border: &'a Border,
    pub(crate) shown: &'a ScopeSet,
}

impl Border {
    /// What a node that shows the scopes `shown` finds named, and lacks the writes of. What `node` has handed over counts as named.
    fn unshown(&self, shown: &ScopeSet, node: Option<NodeId>) -> Vec<(Naming, Seq)> {
        let mut named = self.named_in(shown, node);
        named.retain(|(naming, _)| !shown.contains(naming.written_in));
        named
    }

    fn shown_destinations(&self, shown: &ScopeSet) -> impl Iterator<Item = ScopeId> {
        let all = self.destinations.keys().copied();
        all.filter(|to| shown.contains(*to))
    }

    /// All those of a node that shows the scopes `shown`. What `node` has handed over counts as named.
    pub(crate) fn doubts(&self, shown: &ScopeSet, node: Option<NodeId>) -> Vec<Doubt> {
        let (named, mut doubts) = (self.unshown(shown, node), Vec::new());
        for to in self.shown_destinations(shown) {
            doubts.extend(self.gaps(to, &named).flat_map(Gap::doubts));
        }
        doubts.extend(self.doubts_of_rows_left_behind(shown, &named));
        doubts
    }

    /// The first of those that is about an arrival in `to`.
    pub(super) fn first_doubt_in(
        &self,
        to: ScopeId,
        shown: &ScopeSet,
        node: NodeId,
    ) -> Option<Doubt> {
        self.first_uncleared(to, &self.unshown(shown, Some(node)))
    }

    pub(super) fn has_doubts(&self, shown: &ScopeSet, node: NodeId) -> bool {
        let named = self.unshown(shown, Some(node));
        let mut left_behind = self.doubts_of_rows_left_behind(shown, &named);
        left_behind.next().is_some()
            || (self.shown_destinations(shown)).any(|to| self.first_uncleared(to, &named).is_some())
    }

    /// The first pair of one of `named` and an arrival in `to` that no record clears.
    pub(super) fn first_uncleared(&self, to: ScopeId, named: &[(Naming, Seq)]) -> Option<Doubt> {
        self.gaps(to, named).flat_map(Gap::doubts).next()
    }

    /// Rows that are still shown where they were count as whole, since only a release lets such a state be applied.
    pub(super) fn tables_in_doubt(&self, shown: &ScopeSet) -> BTreeSet<TableInDoubt> {
        let (from, mut tables) = (self.scope, BTreeSet::new());
        let named = LazyCell::new(|| self.unshown(shown, None));
        for to in self.shown_destinations(shown) {
            if self.first_uncleared(to, &named).is_some() {
                let arrived = self.destinations[&to].tables.iter();
                tables.extend(arrived.map(|&table| TableInDoubt { table, from, to }));
            }
        }
        tables
    }

    /// Some of the doubts that the node did not have `before`, and at least one if there are any. If it `clears_itself`, those
    /// of arrivals count only with what it has handed over.
    ///
    /// Each named position has one with a stored arrival and one with a new arrival, if it has any such. Each new arrival has one for
    /// what each scope's stored heads name, and one for what its new heads do. A release may excuse what was handed over, so that has all.
    pub(crate) fn new_doubts(
        &self,
        before: &Before<'_>,
        (shown, node): (&ScopeSet, NodeId),
        clears_itself: bool,
    ) -> Vec<Doubt> {
        let present = || BTreeSet::from_iter(before.border.doubts(before.shown, Some(node)));
        let (present, mut doubts) = (LazyCell::new(present), Vec::new());
        let all_named = self.unshown(shown, Some(node));
        let mut named = all_named.clone();
        named.retain(|it| !clears_itself || self.is_handed_over(it));
        for to in self.shown_destinations(shown).filter(|_| !named.is_empty()) {
            let stored = before.border.destinations.get(&to);
            let is_new =
                |(writer, at): &Arrival| stored.and_then(|it| it.arrivals.get(writer)) < Some(at);
            let (new, old): (Vec<_>, Vec<_>) = self.destinations[&to].arrivals().partition(is_new);
            // The new arrivals that have no doubt yet with each kind of named position.
            let mut unpaired = BTreeMap::new();
            for gap in self.gaps(to, &named) {
                let doubt = |it: &Arrival| gap.doubt_with(*it).filter(|it| !present.contains(it));
                if gap.doubt.is_handed_over {
                    doubts.extend(old.iter().chain(&new).filter_map(doubt));
                    continue;
                }
                doubts.extend(old.iter().find_map(doubt));
                let stored = before.border.named.get(&gap.naming);
                let kind = (gap.naming.by, stored < Some(&gap.doubt.named.position));
                let (left, count) = (
                    unpaired.entry(kind).or_insert_with(|| new.clone()),
                    doubts.len(),
                );
                left.retain(|it| doubt(it).inspect(|it| doubts.push(*it)).is_none());
                if doubts.len() == count {
                    doubts.extend(new.iter().find_map(doubt));
                }
            }
        }
        let left_behind = self.doubts_of_rows_left_behind(shown, &all_named);
        doubts.extend(left_behind.filter(|it| !present.contains(it)));
        if crate::invariants::are_checked() {
            let mut all = self.doubts(shown, Some(node));
            all.retain(|it| !clears_itself || it.arrival.is_none() || it.is_handed_over);
            all.retain(|it| !present.contains(it));
            let names = |all: &[Doubt]| BTreeSet::from_iter(all.iter().map(|it| it.named));
            assert_eq!(names(&doubts), names(&all), "each name in doubt is listed");
        }
        before.border.excuse_stored(&mut doubts);
        doubts
    }

    /// Those of a node that gains the border's scope before that has heard of the rows which the node shows elsewhere. It may have
    /// collected such a row, and nothing would then tell the node that the row is deleted.
    pub(crate) fn doubts_of_gain(&self, shown: &ScopeSet) -> Vec<Doubt> {
        let mut exits = self.exits_to(shown);
        exits.retain(|exit| self.departures.get(&exit.lane()) < Some(&exit.position));
        let doubt = |exit: Dependency| Doubt {
            from: self.scope,
            to: exit.scope,
            named: exit,
            named_in: self.scope,
            is_handed_over: false,
            arrival: None,
            excused: (Seq::MAX, 0),
        };
        exits.into_iter().map(doubt).collect()
    }

    fn is_handed_over(&self, (naming, position): &(Naming, Seq)) -> bool {
        self.named.get(naming) != Some(position)
    }

    /// With no arrival, and nothing excused.
    fn doubt_of(&self, named @ (naming, position): &(Naming, Seq), to: ScopeId) -> Doubt {
        Doubt {
            from: self.scope,
            to,
            named: Dependency::at(naming.lane, *position),
            named_in: naming.by,
            is_handed_over: self.is_handed_over(named),
            arrival: None,
            excused: (0, 0),
        }
    }

    /// Those of the exits among `named` that the border's scope has not been told of, if it is shown.
    fn doubts_of_rows_left_behind(
        &self,
        shown: &ScopeSet,
        named: &[(Naming, Seq)],
    ) -> impl Iterator<Item = Doubt> {
        let named = named.iter().filter(|_| shown.contains(self.scope));
        named.filter_map(|named @ (naming, position)| {
            // A node that shows the arrival tells the old scope itself.
            let (entered, mover) = naming.lane;
            let destination = self.destinations.get(&entered);
            let destination = destination.filter(|_| shown.contains(entered));
            let arrived = destination.and_then(|it| it.arrivals.get(&mover));
            let told = self.departures.get(&naming.lane).max(arrived);
            let told = told.copied().unwrap_or(0);
            (told < *position).then(|| Doubt {
                excused: (told, 0),
                ..self.doubt_of(named, naming.written_in)
            })
        })
    }

    /// Those of `named` that no one clearance clears for all arrivals in `to`.
    fn gaps(&self, to: ScopeId, named: &[(Naming, Seq)]) -> impl Iterator<Item = Gap<'_>> {
        let destination = &*self.destinations[&to];
        let is_of_all = |it: &&Clearance| destination.arrivals().all(|arrival| it.is_of(arrival));
        let clearances = destination.clearances().filter(|_| !named.is_empty());
        let of_all = Vec::from_iter(clearances.filter(is_of_all));
        named.iter().filter_map(move |named @ (naming, position)| {
            // Nearly always, the newest clearance is of all arrivals.
            if of_all.iter().any(|it| it.reach(naming.lane) >= *position) {
                return None;
            }
            let reaches = destination
                .clearances()
                .map(|it| (it.reach(naming.lane), it));
            let mut reaches = Vec::from_iter(reaches.filter(|(reach, _)| *reach > 0));
            reaches.sort_by_key(|(reach, it)| std::cmp::Reverse((*reach, it.arrivals.len())));
            let (scope, writer) = naming.lane;
            let awareness = self.awareness.get(&writer).filter(|_| scope == self.scope);
            Some(Gap {
                doubt: self.doubt_of(named, to),
                naming: *naming,
                destination,
                reaches,
                awareness: awareness.map(|(_, it)| &**it),
            })
        })
    }

    /// Takes the blame for `doubts` off the heads that bring no more than this border has.
    fn excuse_stored(&self, doubts: &mut [Doubt]) {
        let by_lane = |(it, at): (&Naming, &Seq)| ((it.by, it.lane, it.written_in), *at);
        let named = LazyCell::new(|| BTreeMap::from_iter(self.named.iter().map(by_lane)));
        for doubt in doubts {
            let written_in = |scope| (doubt.named_in, doubt.named.lane(), scope);
            let alike = match doubt.arrival {
                Some(_) => written_in(ScopeId(0))..=written_in(ScopeId(u64::MAX)),
                None => written_in(doubt.to)..=written_in(doubt.to),
            };
            for (_, position) in named.range(alike) {
                doubt.excused.0 = doubt.excused.0.max(*position);
            }
            if let Some((arrival, stored)) = doubt.arrival.zip(self.destinations.get(&doubt.to)) {
                doubt.excused.1 = stored.arrivals.get(&arrival.writer).copied().unwrap_or(0);
            }
        }
    }
}
