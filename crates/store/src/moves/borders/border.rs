//! All that some heads say of one scope and of the rows that have left it. It is a pure function of those heads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_crdt::version_vector::moves::{Awareness, Clearance, Record};
use siding_crdt::version_vector::require;
use siding_crdt::{
    Crossing, Dependency, Head, NodeId, Origin, ScopeId, ScopeSet, Seq, TableId, WriterId,
};

use crate::keys::Lane;
use crate::moves::borders::namers::Lapse;

/// That heads of one scope name a lane of the border's scope, or a lane of exits from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Naming {
    /// The scope of those heads.
    pub(super) by: ScopeId,
    /// Where their transactions wrote. A node that shows this scope has those writes.
    pub(super) written_in: ScopeId,
    pub(super) lane: Lane,
}

impl Naming {
    /// Whether it is of a transaction that wrote in the border's scope, `origin`, as opposed to a row that had left.
    pub(super) fn is_of_a_write_in(self, origin: ScopeId) -> bool {
        (self.written_in, self.lane.0) == (origin, origin)
    }
}

/// One thing that a head says of a border.
pub(super) enum Entry<'a> {
    Named(Naming, Seq),
    /// What a [departure](super::record::Departure::named) says that heads of another scope name.
    NamedElsewhere(Naming, Seq),
    HandedOver(NodeId, Naming, Seq),
    /// With the lane and the position of the record's head.
    Clearance(Lane, Seq, &'a Clearance),
    Departure(Dependency),
    Awareness(WriterId, Seq, &'a Awareness),
}

impl Entry<'_> {
    /// The scope whose nodes it matters to.
    pub(super) fn audience(&self) -> ScopeId {
        match self {
            Self::Named(naming, _) | Self::NamedElsewhere(naming, _) => naming.by,
            Self::Clearance((scope, _), ..) | Self::Departure(Dependency { scope, .. }) => *scope,
            Self::HandedOver(..) | Self::Awareness(..) => ScopeId::GLOBAL,
        }
    }
}

/// What `head` says, each with the scope whose border it is about.
pub(super) fn entries(lane @ (scope, _): Lane, head: &Head) -> Vec<(ScopeId, Entry<'_>)> {
    let mut entries = Vec::new();
    for (origin, naming, position) in namings(scope, head.dependencies(), &head.moves.crossings) {
        entries.push((origin, Entry::Named(naming, position)));
    }
    match head.moves.record.as_deref() {
        Some(Record::Clearance(clearance)) => {
            entries.push((
                clearance.from,
                Entry::Clearance(lane, head.position, clearance),
            ));
        }
        Some(Record::Departure(departure)) => {
            for &(writer, position) in &departure.arrivals {
                let exit = Dependency::at((departure.to, writer), position);
                entries.push((scope, Entry::Departure(exit)));
            }
            for &(written_in, named) in &departure.named {
                let naming = Naming {
                    by: departure.to,
                    written_in,
                    lane: named.lane(),
                };
                entries.push((scope, Entry::NamedElsewhere(naming, named.position)));
            }
        }
        Some(Record::Awareness(awareness)) => {
            let (node, nonce) = (head.origin.node, awareness.nonce);
            let speaker = Origin { node, nonce }.writer();
            entries.push((
                awareness.scope,
                Entry::Awareness(speaker, head.position, awareness),
            ));
        }
        Some(Record::HandOver(hand_over)) => {
            let writes = hand_over.writes.iter().copied();
            for (origin, naming, position) in namings(scope, writes, &hand_over.crossings) {
                entries.push((
                    origin,
                    Entry::HandedOver(head.origin.node, naming, position),
                ));
            }
        }
        None => {}
    }
    entries
}

pub(super) fn namings(
    by: ScopeId,
    dependencies: impl Iterator<Item = Dependency>,
    crossings: &[Crossing],
) -> impl Iterator<Item = (ScopeId, Naming, Seq)> {
    let writes = dependencies.map(|it| (it.scope, it.scope, it));
    let exits = crossings.iter().map(|it| (it.from, it.to, it.exit));
    writes.chain(exits).map(move |(origin, written_in, named)| {
        let lane = named.lane();
        let naming = Naming {
            by,
            written_in,
            lane,
        };
        (origin, naming, named.position)
    })
}

/// The rows that have lived in the border's scope, and have come into one other.
#[derive(Clone, Default)]
pub(super) struct Destination {
    pub(super) arrivals: BTreeMap<WriterId, Seq>,
    pub(super) tables: BTreeSet<TableId>,
    /// By the writer of their lanes, each with the position of its head.
    pub(super) clearances: BTreeMap<WriterId, (Seq, Arc<Clearance>)>,
}

impl Destination {
    pub(super) fn clearances(&self) -> impl Iterator<Item = &Clearance> {
        self.clearances.values().map(|(_, clearance)| &**clearance)
    }

    pub(super) fn arrivals(&self) -> impl Iterator<Item = (WriterId, Seq)> {
        self.arrivals.iter().map(|(writer, at)| (*writer, *at))
    }

    /// The exits that its mover has named for an arrival, if it could not tell the border's scope itself.
    pub(super) fn route_of(&self, (writer, position): (WriterId, Seq)) -> Option<&[Dependency]> {
        let mut routes = self.clearances().filter_map(|it| it.route.as_ref());
        let route = routes.find(|it| it.arrival.0 == writer && it.arrival.1 >= position)?;
        Some(&route.exits)
    }
}

#[derive(Clone)]
pub(crate) struct Border {
    pub(super) scope: ScopeId,
    pub(super) named: BTreeMap<Naming, Seq>,
    pub(super) named_elsewhere: BTreeMap<Naming, Seq>,
    handed_over: BTreeMap<(NodeId, Naming), Seq>,
    pub(super) destinations: BTreeMap<ScopeId, Arc<Destination>>,
    /// The exits that the scope has been told of.
    pub(super) departures: BTreeMap<Lane, Seq>,
    pub(super) awareness: BTreeMap<WriterId, (Seq, Arc<Awareness>)>,
}

impl Border {
    pub(crate) fn crossed(&self) -> impl Iterator<Item = [ScopeId; 2]> {
        let reached = self
            .destinations
            .iter()
            .filter(|(_, it)| !it.arrivals.is_empty());
        reached.map(|(to, _)| [self.scope, *to])
    }

    pub(super) fn new(scope: ScopeId, named: BTreeMap<Naming, Seq>) -> Self {
        Self {
            scope,
            named,
            named_elsewhere: BTreeMap::new(),
            handed_over: BTreeMap::new(),
            destinations: BTreeMap::new(),
            departures: BTreeMap::new(),
            awareness: BTreeMap::new(),
        }
    }

    /// Whether `entry` is news.
    pub(super) fn lacks(&self, entry: &Entry<'_>) -> bool {
        let (known, new) = match *entry {
            Entry::Named(naming, position) => (self.named.get(&naming).copied(), position),
            Entry::NamedElsewhere(naming, position) => {
                (self.named_elsewhere.get(&naming).copied(), position)
            }
            Entry::HandedOver(node, naming, position) => {
                (self.handed_over.get(&(node, naming)).copied(), position)
            }
            Entry::Clearance((to, writer), position, _) => {
                let destination = self.destinations.get(&to);
                let known = destination.and_then(|it| it.clearances.get(&writer));
                (known.map(|it| it.0), position)
            }
            Entry::Departure(exit) => (self.departures.get(&exit.lane()).copied(), exit.position),
            Entry::Awareness(writer, position, _) => {
                (self.awareness.get(&writer).map(|it| it.0), position)
            }
        };
        known < Some(new)
    }

    /// Adds an entry that it [lacks](Self::lacks).
    pub(super) fn add(&mut self, entry: Entry<'_>) {
        match entry {
            Entry::Named(naming, position) => _ = self.named.insert(naming, position),
            Entry::NamedElsewhere(naming, position) => {
                self.named_elsewhere.insert(naming, position);
            }
            Entry::HandedOver(node, naming, position) => {
                self.handed_over.insert((node, naming), position);
            }
            Entry::Clearance((to, writer), position, clearance) => {
                let destination = self.destination_mut(to);
                for &(mover, arrival) in &clearance.arrivals {
                    raise(&mut destination.arrivals, mover, arrival);
                }
                destination.tables.extend(&clearance.tables);
                let clearance = Arc::new(clearance.clone());
                destination.clearances.insert(writer, (position, clearance));
            }
            Entry::Departure(exit) => _ = self.departures.insert(exit.lane(), exit.position),
            Entry::Awareness(writer, position, awareness) => {
                let awareness = Arc::new(awareness.clone());
                self.awareness.insert(writer, (position, awareness));
            }
        }
    }

    pub(super) fn lower(&mut self, lapse: &Lapse) {
        match lapse.left {
            Some(position) => self.named.insert(lapse.naming, position),
            None => self.named.remove(&lapse.naming),
        };
    }

    /// Adds a record that is about this border alone.
    pub(super) fn add_head(&mut self, lane: Lane, head: &Head) {
        for (origin, entry) in entries(lane, head) {
            assert_eq!(origin, self.scope);
            if self.lacks(&entry) {
                self.add(entry);
            }
        }
    }

    /// The arrivals in the scopes `shown`, but for rows that have come back.
    fn arrivals_in(&self, shown: &ScopeSet) -> Vec<(ScopeId, &Destination, (WriterId, Seq))> {
        let mut all = Vec::new();
        for (&to, destination) in &self.destinations {
            if to != self.scope && shown.contains(to) {
                all.extend(destination.arrivals().map(|it| (to, &**destination, it)));
            }
        }
        all
    }

    /// The exits by which the rows in the scopes `shown` have left.
    pub(super) fn exits_to(&self, shown: &ScopeSet) -> Vec<Dependency> {
        let mut exits = Vec::new();
        for (to, destination, arrival) in self.arrivals_in(shown) {
            let itself = [Dependency::at((to, arrival.0), arrival.1)];
            for exit in destination.route_of(arrival).unwrap_or(&itself) {
                require(&mut exits, *exit);
            }
        }
        exits
    }

    /// What is cleared for all arrivals in the scopes `shown`.
    pub(super) fn cleared_in(&self, shown: &ScopeSet) -> BTreeMap<Lane, Seq> {
        let mut for_all = None::<BTreeMap<Lane, Seq>>;
        for (_, destination, arrival) in self.arrivals_in(shown) {
            let mut cleared = BTreeMap::new();
            for clearance in destination.clearances().filter(|it| it.is_of(arrival)) {
                for &(writer, position) in &clearance.writes {
                    raise(&mut cleared, (self.scope, writer), position);
                }
            }
            if let Some(earlier) = &for_all {
                cleared.retain(|lane, position| {
                    *position = earlier.get(lane).copied().unwrap_or(0).min(*position);
                    *position > 0
                });
            }
            for_all = Some(cleared);
        }
        for_all.unwrap_or_default()
    }

    pub(super) fn destination_mut(&mut self, to: ScopeId) -> &mut Destination {
        Arc::make_mut(self.destinations.entry(to).or_default())
    }

    pub(super) fn keep_only(&mut self, holdings: &ScopeSet) {
        self.named.retain(|naming, _| holdings.contains(naming.by));
        self.destinations.retain(|to, _| holdings.contains(*to));
        if !holdings.contains(self.scope) {
            self.named_elsewhere.clear();
            self.departures.clear();
        }
    }

    /// What is named in the scopes `shown`, and what `node` has handed over.
    pub(super) fn named_in(&self, shown: &ScopeSet, node: Option<NodeId>) -> Vec<(Naming, Seq)> {
        let named = self.named.iter().filter(|(it, _)| shown.contains(it.by));
        let own = self.handed_over.iter();
        let own = own.filter_map(|((by, it), at)| (Some(*by) == node).then_some((it, at)));
        named.chain(own).map(|(it, at)| (*it, *at)).collect()
    }

    /// What other nodes may find named, and this one does not have to cover.
    pub(super) fn named_for_others(&self) -> impl Iterator<Item = (Naming, Seq)> {
        let elsewhere = self.named_elsewhere.iter().map(|(it, at)| (*it, *at));
        let handed_over = self.handed_over.iter().map(|((_, it), at)| (*it, *at));
        elsewhere.chain(handed_over)
    }

    /// How far `node` has handed `lane` over, if rows have left the scope.
    pub(super) fn last_handed_over(&self, node: NodeId, lane: Lane) -> Option<Seq> {
        let naming = Naming {
            by: ScopeId::GLOBAL,
            written_in: self.scope,
            lane,
        };
        let last = self.handed_over.get(&(node, naming));
        last.copied().filter(|_| !self.destinations.is_empty())
    }

    /// Whether it has more than it had `before` of the departures that hand-overs wait for.
    pub(super) fn tells_of_handed_over_exit(&self, before: &Self) -> bool {
        self.handed_over.iter().any(|((_, naming), position)| {
            let told = before.departures.get(&naming.lane);
            told < Some(position) && told < self.departures.get(&naming.lane)
        })
    }

    pub(crate) fn handed_over_by(&self, node: NodeId) -> Vec<Dependency> {
        let mut writes = Vec::new();
        for (&(by, naming), &position) in &self.handed_over {
            if by == node && !self.destinations.is_empty() {
                writes.push(Dependency::at(naming.lane, position));
            }
        }
        writes
    }
}

/// Keeps the greater of `position` and what `map` has for `key`.
pub(super) fn raise<K: Ord>(map: &mut BTreeMap<K, Seq>, key: K, position: Seq) {
    let known = map.entry(key).or_default();
    *known = position.max(*known);
}
