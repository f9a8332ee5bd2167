//! Writing the records that a change calls for, as part of that change.
//!
//! A record names no position, so it never calls for another, and nodes that exchange records come to rest.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use parking_lot::Mutex;
use siding_crdt::ids::digest;
use siding_crdt::version_vector::moves::{
    Awareness, Clearance, Departure, HandOver, Record, Route,
};
use siding_crdt::{
    Dependency, Head, Moves, Origin, ScopeId, ScopeList, ScopeSet, Seq, VersionVector, WriterId,
};
use siding_disk::{Error, Fetch, Result};

use crate::keys::Lane;
use crate::moves::borders::arrivals::Arrivals;
use crate::moves::borders::border::{Border, Naming, entries, raise};
use crate::moves::borders::{Borders, Preview};
use crate::read::recent::Recent;
use crate::read::snapshot::Snapshot;

/// A clearance also lists so many of the lanes that were written last, although nothing names them yet. If one of them later writes
/// across scopes, its [`Awareness`] is then enough.
const RECENT_LANES_MAX: usize = 96;

/// What a change has done to rows that have moved.
#[derive(Default)]
pub(crate) struct Findings {
    pub(crate) arrivals: Arrivals,
    /// The pairs of scopes among those that were not only a client's doing.
    pub(crate) merged: BTreeSet<(ScopeId, ScopeId)>,
    /// The scopes in which the writer's new positions may stand for a write to a row that had left.
    pub(crate) written_late: BTreeSet<ScopeId>,
    /// The pairs among the arrivals whose rows a transaction has written.
    pub(crate) written: BTreeSet<(ScopeId, ScopeId)>,
    /// As in a [`Publication`](crate::Publication).
    pub(crate) must_bring_no_doubt: bool,
    /// Whether it has a client's transaction.
    pub(crate) is_clients: bool,
}

impl Findings {
    /// Whether the writer's new positions in `scope` may stand for a write to a row that once left it by `exit`. Such a row is still
    /// away, or has come back, and has then lived in the exit's scope.
    fn may_write_row_of(&self, scope: ScopeId, (entered, _): Lane) -> bool {
        self.written_late.contains(&scope) || self.written.contains(&(entered, scope))
    }
}

/// One change, just before it is written.
pub(crate) struct Change<'a> {
    pub(crate) borders: &'a Mutex<Borders>,
    pub(crate) recent: &'a Mutex<Recent>,
    /// The snapshot that it follows.
    pub(crate) now: &'a Snapshot,
    pub(crate) origin: Origin,
    /// The heads that it moves.
    pub(crate) heads: &'a VersionVector,
    /// The scopes that the node shows afterwards.
    pub(crate) shown: &'a ScopeSet,
}

/// The heads of the records that go with a change.
#[derive(Default)]
pub(crate) struct Records {
    pub(crate) heads: VersionVector,
    /// Whether they end the [review](Borders::review).
    pub(crate) end_review: bool,
}

impl Change<'_> {
    pub(crate) fn records(&self, mut findings: Findings) -> Result<Records> {
        let shown_before = self.now.shown_scopes();
        let are_scopes_new = shown_before != *self.shown;
        // A merge that both gains and hides scopes has forwarded nothing between the two, and so must vouch for neither.
        let is_swap = !shown_before.includes(self.shown) && !self.shown.includes(&shown_before);
        let known = if is_swap {
            self.shown.clone()
        } else {
            shown_before.union(self.shown)
        };
        let mut arrivals = findings.arrivals.0.values();
        if findings.is_clients && arrivals.any(|it| it.is_fetched(&known)) {
            return Err(Error::RowHasLeft);
        }
        let borders = &mut *self.borders.lock();
        let end_review = borders.review.is_some();
        if let Some(unrecorded) = &borders.review {
            findings.merged.extend(unrecorded.0.keys());
            findings.arrivals.absorb(unrecorded.clone());
        }
        if borders.has_moves {
            self.note_departures(borders, &findings)?;
        }
        let heads = Vec::from_iter(self.heads.iter().map(|(lane, head)| (*lane, head)));
        let mut previews = borders.preview(&heads, end_review || are_scopes_new);
        for &(lane @ (scope, _), head) in &heads {
            // The word of a hand-over is in the global scope, and so may have come before the writes that it lists.
            let border = borders.by_origin.get(&scope);
            if let Some(last) = border.and_then(|it| it.last_handed_over(head.origin.node, lane))
                && self.stored_position(lane)? < last
            {
                let preview = borders.preview_of(&mut previews, scope);
                preview.changed_in.insert(ScopeId::GLOBAL);
            }
        }
        if !findings.arrivals.0.is_empty() {
            // This may be the first move out of a scope.
            for (origin, _) in findings.arrivals.0.keys() {
                borders.preview_of(&mut previews, *origin);
            }
            borders.add_to_previews(&mut previews, &heads);
            // What the writer has said of a scope must be put right even if no head names this write yet.
            for (_, home) in &findings.written {
                let border = borders.by_origin.get(home);
                if border.is_some_and(|it| it.awareness.contains_key(&self.origin.writer())) {
                    // What that has excused so far then needs a clearance, which no other node may be able to write.
                    let preview = borders.preview_of(&mut previews, *home);
                    preview.changed_in.insert(ScopeId::GLOBAL);
                }
            }
        }
        let must_stay_whole = findings.must_bring_no_doubt && self.now.tables_in_doubt().is_empty();
        let mut doubted = BTreeSet::new();
        if must_stay_whole || !findings.arrivals.0.is_empty() {
            doubted = self.doubted_origins(&previews);
        }
        if must_stay_whole && doubted.iter().any(|from| !self.shown.contains(*from)) {
            return Err(Error::BringsDoubt);
        }
        if must_stay_whole && !doubted.is_empty() && self.must_vouch(&findings.arrivals, &previews)
        {
            borders.has_met_race = true;
            return Err(Error::BringsDoubt);
        }
        let mut clerk = Clerk {
            change: self,
            borders,
            known,
            must_stay_whole,
            may_vouch: doubted.is_empty(),
            findings,
            records: VersionVector::new(),
            recent: None,
            positions: HashMap::new(),
        };
        let mut hands_over_anew = false;
        if are_scopes_new {
            for scope in self.now.scopes()? {
                if shown_before.contains(scope) && !self.shown.contains(scope) {
                    hands_over_anew |= clerk.hand_over(scope, &mut previews)?;
                }
            }
        }
        let has_doubts = |it: &Preview| it.border.has_doubts(self.shown, self.origin.node);
        // Sync has waited for the clearances of what was announced.
        if is_swap && hands_over_anew && previews.values().any(has_doubts) {
            return Err(Error::BringsDoubt);
        }
        for preview in previews.into_values() {
            clerk.keep(preview)?;
        }
        let heads = clerk.records;
        Ok(Records { heads, end_review })
    }

    /// Notes how far the writer's lanes had come when their scopes were told of each departure, or when it last wrote a row of that.
    fn note_departures(&self, borders: &mut Borders, findings: &Findings) -> Result<()> {
        let own = self.origin.writer();
        for &lane @ (scope, _) in self.heads.keys().filter(|(_, writer)| *writer == own) {
            let border = borders.by_origin.get(&scope);
            let Some(border) = border.filter(|it| !it.departures.is_empty()) else {
                continue;
            };
            let (before, after) = (self.stored_position(lane)?, self.position(lane)?);
            let learned = borders.learned.entry(lane).or_default();
            for (exit, &position) in &border.departures {
                if findings.may_write_row_of(scope, *exit) {
                    learned.insert(*exit, (position, after));
                } else if learned.get(exit).is_none_or(|(known, _)| *known < position) {
                    learned.insert(*exit, (position, before));
                }
            }
        }
        Ok(())
    }

    /// The scopes whose rows would be in doubt, but for the records that the change has yet to write.
    fn doubted_origins(&self, previews: &BTreeMap<ScopeId, Preview>) -> BTreeSet<ScopeId> {
        let mut doubted = BTreeSet::from_iter(self.now.tables_in_doubt().iter().map(|it| it.from));
        for (from, preview) in previews {
            if *self.shown == ScopeSet::Everything
                || preview.border.tables_in_doubt(self.shown).is_empty()
            {
                doubted.remove(from);
            } else {
                doubted.insert(*from);
            }
        }
        doubted
    }

    /// Whether some of `arrivals` have no record yet, and are from a scope that the node lacks.
    fn must_vouch(&self, arrivals: &Arrivals, previews: &BTreeMap<ScopeId, Preview>) -> bool {
        arrivals.0.iter().any(|((from, to), arrived)| {
            let recorded = previews[from].border.destinations.get(to);
            let is_new = |(writer, at)| recorded.and_then(|it| it.arrivals.get(writer)) < Some(at);
            !self.shown.contains(*from) && arrived.at.iter().any(is_new)
        })
    }

    fn stored_position(&self, lane: Lane) -> Result<Seq> {
        self.now.head_position(lane)
    }

    fn position(&self, lane: Lane) -> Result<Seq> {
        let moved = self.heads.get(&lane).map_or(0, |head| head.position);
        Ok(moved.max(self.stored_position(lane)?))
    }

    fn has_heads_in(&self, scope: ScopeId) -> bool {
        let (first, last) = (WriterId::MIN, WriterId::MAX);
        let mut moved = self.heads.range((scope, first)..=(scope, last));
        moved.next().is_some() || self.now.heads(scope, first..=last).next().is_some()
    }
}

/// Each pair of scopes has a lane for each of these.
#[derive(Clone, Copy)]
enum Kind {
    /// Clearances in the one scope, and departures in the other.
    Move,
    Awareness,
    HandOver,
}

struct Clerk<'a> {
    change: &'a Change<'a>,
    borders: &'a Borders,
    findings: Findings,
    /// The scopes that the node shows before the change or after it. All that is late in one has been forwarded to the others.
    known: ScopeSet,
    /// Whether every row that the node shows is whole, so that it stays so in a new scope.
    may_vouch: bool,
    /// Whether the change is to be called off rather than leave the node in doubt.
    must_stay_whole: bool,
    records: VersionVector,
    /// The lanes of each scope that were written last, once that has been asked.
    recent: Option<BTreeMap<ScopeId, Vec<WriterId>>>,
    /// Those that have been looked up. Each of a border's destinations asks for the same ones.
    positions: HashMap<Lane, Seq>,
}

impl Clerk<'_> {
    fn position(&mut self, lane: Lane) -> Result<Seq> {
        Ok(match self.positions.entry(lane) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(self.change.position(lane)?),
        })
    }

    /// Writes what one border lacks.
    fn keep(&mut self, preview: Preview) -> Result<()> {
        let Preview {
            mut border,
            mut changed_in,
        } = preview;
        let (from, shown) = (border.scope, self.change.shown);
        let entered = self.record_arrivals(&mut border)?;
        if shown.contains(from) {
            self.record_departures(&mut border)?;
            self.record_awareness(&mut border, &entered)?;
        }
        if !self.known.contains(from) {
            return self.vouch_before_leaving(&mut border, &entered);
        }
        // A hand-over may have listed a crossing before this node could clear it.
        let stored = self.borders.by_origin.get(&from);
        if stored.is_some_and(|it| border.tells_of_handed_over_exit(it)) {
            changed_in.insert(ScopeId::GLOBAL);
        }
        let noticing = self.companions(changed_in);
        for to in Vec::from_iter(border.destinations.keys().copied()) {
            let has_arrival = entered.contains(&to);
            if has_arrival || (shown.contains(to) && noticing.has_region_of(to)) {
                let named = self.clearable(&border, to)?;
                if has_arrival || border.first_uncleared(to, &named).is_some() {
                    self.clear(&mut border, to, &named)?;
                }
            }
        }
        Ok(())
    }

    /// Adds the change's new arrivals to `border`, and lists their scopes. If they are from a scope that this node lacks, it also
    /// writes their clearances, which say what the node knew of the rows before.
    fn record_arrivals(&mut self, border: &mut Border) -> Result<BTreeSet<ScopeId>> {
        let (from, mut entered) = (border.scope, BTreeSet::new());
        let of_border = (from, ScopeId(0))..=(from, ScopeId(u64::MAX));
        let arrivals = Vec::from_iter(self.findings.arrivals.0.extract_if(of_border, |_, _| true));
        let is_known = self.known.contains(from);
        // Only a thief says that a row has lived in a scope where nothing was ever written.
        if arrivals.is_empty() || (is_known && !self.change.has_heads_in(from)) {
            return Ok(entered);
        }
        let before = border.clone();
        for (pair @ (_, to), arrived) in arrivals {
            let is_fetched = arrived.is_fetched(&self.known);
            let destination = border.destination_mut(to);
            let mut movers = Vec::new();
            for (writer, position) in arrived.at {
                // The head stands for the lane's other rows, if they moved before there were records.
                if destination.arrivals.get(&writer) < Some(&position) {
                    let head = self.change.position((to, writer))?;
                    movers.extend((position <= head).then_some((writer, head)));
                }
            }
            let is_news = !movers.is_empty() || !arrived.tables.is_subset(&destination.tables);
            if !is_news || !self.change.shown.contains(to) {
                continue;
            }
            destination.arrivals.extend(movers.iter().copied());
            destination.tables.extend(arrived.tables);
            entered.insert(to);
            if !is_known && is_fetched {
                self.record_fetch(border, to)?;
            } else if !is_known {
                let own = self.change.origin.writer();
                let by_client = movers.into_iter().find(|(writer, _)| *writer == own);
                let by_client = by_client.filter(|_| !self.findings.merged.contains(&pair));
                self.vouch(border, &before, to, by_client)?;
            }
        }
        Ok(entered)
    }

    /// Announces an arrival of which nothing is cleared, since this node has not shown its rows.
    fn record_fetch(&mut self, border: &mut Border, to: ScopeId) -> Result<()> {
        self.write_clearance(border, to, BTreeMap::new(), None)?;
        if !self.must_stay_whole {
            return Ok(());
        }
        if let Some(doubt) = border.first_doubt_in(to, self.change.shown, self.change.origin.node)
            && let Some(arrival) = doubt.arrival
        {
            return Err(Error::FetchesRow(Box::new(Fetch {
                from: doubt.from,
                arrival,
                named: doubt.named,
                named_in: doubt.named_in,
            })));
        }
        Ok(())
    }

    /// The rows that a client moves were shown here, so all that was cleared for the rows from that scope is cleared for them.
    fn vouch(
        &mut self,
        border: &mut Border,
        before: &Border,
        to: ScopeId,
        by_client: Option<(WriterId, Seq)>,
    ) -> Result<()> {
        let (shown, mut cleared, mut route) = (self.change.shown, BTreeMap::new(), None);
        if let Some(arrival) = by_client {
            cleared = before.cleared_in(shown);
            let exits = before.exits_to(shown);
            route = (!exits.is_empty()).then_some(Route { arrival, exits });
        }
        if self.may_vouch {
            for (naming, position) in before.named_in(shown, None) {
                raise(&mut cleared, naming.lane, position);
            }
        }
        self.write_clearance(border, to, cleared, route)
    }

    /// A crossing needs no clearance while the node shows where it led. Before it stops doing so, it says that its rows lack nothing.
    fn vouch_before_leaving(
        &mut self,
        border: &mut Border,
        entered: &BTreeSet<ScopeId>,
    ) -> Result<()> {
        let Change { shown, now, .. } = *self.change;
        if self.known == *shown || !now.tables_in_doubt().is_empty() {
            return Ok(());
        }
        let doubted = border.tables_in_doubt(shown).into_iter().map(|it| it.to);
        let mut cleared = border.cleared_in(shown);
        for (naming, position) in border.named_in(shown, None) {
            raise(&mut cleared, naming.lane, position);
        }
        for to in BTreeSet::from_iter(doubted).difference(entered) {
            self.write_clearance(border, *to, cleared.clone(), None)?;
        }
        Ok(())
    }

    /// What a node that shows `to` may find named, as far as this node can clear it.
    fn clearable(&mut self, border: &Border, to: ScopeId) -> Result<Vec<(Naming, Seq)>> {
        let readers = self.companions([to]);
        let matters = |naming: &Naming| {
            readers.has_region_of(naming.by)
                && ![to, naming.by, ScopeId::GLOBAL].contains(&naming.written_in)
        };
        let here = border.named_in(&self.known, None).into_iter();
        let elsewhere = border.named_for_others().map(|it| (it, false));
        let mut named = Vec::new();
        for ((naming, position), is_here) in here.map(|it| (it, true)).chain(elsewhere) {
            if !matters(&naming) {
                continue;
            }
            let covered = if naming.lane.0 != border.scope {
                border.departures.get(&naming.lane).copied().unwrap_or(0)
            } else if is_here {
                // The node covers this, or it has been released.
                position
            } else {
                self.position(naming.lane)?
            };
            named.extend((covered > 0).then_some((naming, position.min(covered))));
        }
        Ok(named)
    }

    /// Writes a clearance of `named` for all arrivals in `to`.
    fn clear(&mut self, border: &mut Border, to: ScopeId, named: &[(Naming, Seq)]) -> Result<()> {
        let (from, mut cleared) = (border.scope, BTreeMap::new());
        for (naming, position) in named {
            raise(&mut cleared, naming.lane, *position);
        }
        if ![to, ScopeId::GLOBAL].contains(&from) {
            for writer in self.recent_writers(from) {
                raise(&mut cleared, (from, writer), 0);
            }
        }
        for (lane, position) in &mut cleared {
            let known = match lane.0 == from {
                true => self.position(*lane)?,
                false => border.departures[lane],
            };
            *position = known.max(*position);
        }
        self.write_clearance(border, to, cleared, None)
    }

    fn write_clearance(
        &mut self,
        border: &mut Border,
        to: ScopeId,
        cleared: BTreeMap<Lane, Seq>,
        route: Option<Route>,
    ) -> Result<()> {
        let (from, destination) = (border.scope, &border.destinations[&to]);
        let mut clearance = Clearance {
            from,
            arrivals: destination.arrivals().collect(),
            tables: destination.tables.iter().copied().collect(),
            writes: Vec::new(),
            exits: Vec::new(),
            route,
        };
        for (lane @ (scope, writer), position) in cleared {
            if scope == from {
                clearance.writes.push((writer, position));
            } else {
                clearance.exits.push(Dependency::at(lane, position));
            }
        }
        let origin = self.origin(Kind::Move, from, to);
        self.write(border, (to, origin), Record::Clearance(clearance))
    }

    /// Tells the border's scope of the exits that this node has seen to. Forwarding has said in each of those rows that it has left.
    fn record_departures(&mut self, border: &mut Border) -> Result<()> {
        let (from, named) = (border.scope, border.named_in(&self.known, None));
        let mut exits = Vec::new();
        for (&to, destination) in &border.destinations {
            exits.extend(destination.arrivals().map(|(by, at)| ((to, by), at)));
        }
        let by_route = border.exits_to(&self.known);
        exits.extend(by_route.iter().map(|exit| (exit.lane(), exit.position)));
        let seen_to = named
            .iter()
            .filter(|(it, _)| self.known.contains(it.written_in));
        exits.extend(seen_to.map(|(naming, position)| (naming.lane, *position)));
        let mut news = BTreeMap::<ScopeId, Vec<_>>::new();
        for (lane @ (to, _), position) in exits {
            let is_news = border.departures.get(&lane) < Some(&position);
            if is_news && to != from && self.known.contains(to) {
                border.departures.insert(lane, position);
                news.entry(to).or_default();
            }
        }
        // Whoever clears for a scope that this node lacks may not see what its readers do.
        let unknown = border.departures.keys().map(|(to, _)| *to);
        let readers = self.companions(unknown.filter(|to| !self.known.contains(*to)));
        for (naming, position) in named {
            let matters = ![ScopeId::GLOBAL, from, naming.written_in].contains(&naming.by);
            let is_news = border.named_elsewhere.get(&naming) < Some(&position);
            if matters && is_news && from != ScopeId::GLOBAL && readers.has_region_of(naming.by) {
                let named = (naming.written_in, Dependency::at(naming.lane, position));
                news.entry(naming.by).or_default().push(named);
            }
        }
        for (to, mut named) in news {
            let origin = self.origin(Kind::Move, from, to);
            if let Some(Record::Departure(earlier)) = self.stored_record(from, origin)? {
                named.extend(earlier.named);
                named.sort_unstable_by(|one, other| other.cmp(one));
                named.dedup_by_key(|(written_in, it)| (*written_in, it.lane()));
            }
            let all = (to, WriterId::MIN)..=(to, WriterId::MAX);
            let arrivals = border.departures.range(all).map(|(lane, at)| (lane.1, *at));
            let departure = Departure {
                to,
                arrivals: arrivals.collect(),
                named,
            };
            self.write(border, (from, origin), Record::Departure(departure))?;
        }
        Ok(())
    }

    /// Says what this writer knew, if the change names its lane anew. The scopes that rows have just `entered` get a clearance anyway.
    fn record_awareness(&mut self, border: &mut Border, entered: &BTreeSet<ScopeId>) -> Result<()> {
        let lane @ (scope, writer) = (border.scope, self.change.origin.writer());
        let Some(learned) = self.borders.learned.get(&lane) else {
            return Ok(());
        };
        let stored = &self.borders.by_origin[&scope];
        // Every node gets this record. One that can clear instead troubles only the scopes concerned.
        let can_clear = *self.change.shown == ScopeSet::Everything;
        let mut named_by = Vec::new();
        for (naming, position) in border.named.iter().filter(|(it, _)| it.lane == lane) {
            let is_cleared = entered.contains(&naming.by) || can_clear;
            let is_new = stored.named.get(naming) < Some(position) && scope != ScopeId::GLOBAL;
            if is_new && (naming.by == ScopeId::GLOBAL || !is_cleared) {
                named_by.push(naming.by);
            }
        }
        let readers = self.companions(named_by);
        let earlier = border.awareness.get(&writer);
        let earlier = earlier.map_or(&[][..], |(_, awareness)| &awareness.exits);
        let mut exits = BTreeMap::from_iter(earlier.iter().map(|it| (it.0.lane(), *it)));
        for (&exit, &(position, since)) in learned {
            let is_no_longer_true =
                exits.contains_key(&exit) && self.findings.may_write_row_of(scope, exit);
            if readers.contains(exit.0) || is_no_longer_true {
                exits.insert(exit, (Dependency::at(exit, position), since));
            }
        }
        let exits = Vec::from_iter(exits.into_values());
        if exits == earlier {
            return Ok(());
        }
        let awareness = Awareness {
            scope,
            nonce: self.change.origin.nonce,
            exits,
        };
        let origin = self.origin(Kind::Awareness, scope, ScopeId::GLOBAL);
        self.write(
            border,
            (ScopeId::GLOBAL, origin),
            Record::Awareness(awareness),
        )
    }

    /// Lists what this node's clients have written in `scope`, which it is about to stop showing. Tells whether that is news.
    fn hand_over(
        &mut self,
        scope: ScopeId,
        previews: &mut BTreeMap<ScopeId, Preview>,
    ) -> Result<bool> {
        if self.borders.settled.contains(&scope) {
            return Ok(false);
        }
        let (mut writes, mut moves) = (Vec::new(), Moves::default());
        for found in self.change.now.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = found?;
            // Only a transaction gives a head a time.
            if head.origin.node == self.change.origin.node && head.latest > 0 {
                writes.push(Dependency::at((scope, writer), head.position));
                for crossing in head.moves.crossings {
                    moves.name(crossing);
                }
            }
        }
        let crossings = moves.crossings;
        let origin = self.origin(Kind::HandOver, scope, ScopeId::GLOBAL);
        let record = Record::HandOver(HandOver { writes, crossings });
        let (lane, head) = self.next_head(ScopeId::GLOBAL, origin, record)?;
        let is_known = |(from, entry)| {
            let border = self.borders.by_origin.get(&from);
            border.is_some_and(|it| !it.lacks(&entry))
        };
        if entries(lane, &head).into_iter().all(is_known) {
            return Ok(false);
        }
        self.borders.add_to_previews(previews, &[(lane, &head)]);
        self.records.insert(lane, head);
        Ok(true)
    }

    /// The scopes that some node holds together with one of `scopes`. A tablet may still show any period of its regions that is cut
    /// off, so whatever it may be waiting for must go by their regions.
    fn companions(&self, scopes: impl IntoIterator<Item = ScopeId>) -> ScopeSet {
        let scopes = BTreeSet::from_iter(scopes);
        if scopes.contains(&ScopeId::GLOBAL) {
            return ScopeSet::Everything;
        }
        let own = match self.change.shown {
            ScopeSet::Only(own) => Some(own),
            ScopeSet::Everything => None,
        };
        let mut companions = ScopeList::from(&scopes);
        for group in self.borders.groups.iter().flatten().chain(own) {
            if scopes.iter().any(|it| group.has_kin_of(*it)) {
                companions = companions.plus(group);
            }
        }
        ScopeSet::Only(companions)
    }

    fn recent_writers(&mut self, scope: ScopeId) -> Vec<WriterId> {
        let Change { recent, heads, .. } = self.change;
        let by_scope = self.recent.get_or_insert_with(|| {
            let mut by_scope = BTreeMap::<_, Vec<_>>::new();
            let recent = recent.lock();
            for (scope, writer) in heads.keys().copied().chain(recent.newest_first()) {
                let writers = by_scope.entry(scope).or_default();
                writers.extend((writers.len() < RECENT_LANES_MAX).then_some(writer));
            }
            by_scope
        });
        by_scope.get(&scope).cloned().unwrap_or_default()
    }

    /// That of a lane of records. It is new whenever the change's writer is.
    fn origin(&self, kind: Kind, from: ScopeId, to: ScopeId) -> Origin {
        let Origin { node, nonce } = self.change.origin;
        let parts = [nonce, kind as u64, from.0, to.0].map(u64::to_be_bytes);
        let nonce = u64::from_be_bytes(digest("records", &[parts.as_flattened()]));
        Origin { node, nonce }
    }

    fn stored_record(&self, scope: ScopeId, origin: Origin) -> Result<Option<Record>> {
        let head = self.change.now.head(scope, origin.writer())?;
        Ok(head.and_then(|head| head.moves.record).map(|it| *it))
    }

    fn next_head(&self, scope: ScopeId, origin: Origin, record: Record) -> Result<(Lane, Head)> {
        let (lane, mut head) = ((scope, origin.writer()), Head::new(origin));
        assert!(
            !self.records.contains_key(&lane),
            "a change writes one record in a lane"
        );
        head.position = self.change.stored_position(lane)? + 1;
        head.moves.record = Some(Box::new(record));
        Ok((lane, head))
    }

    fn write(
        &mut self,
        border: &mut Border,
        (scope, origin): (ScopeId, Origin),
        record: Record,
    ) -> Result<()> {
        let (lane, head) = self.next_head(scope, origin, record)?;
        border.add_head(lane, &head);
        self.records.insert(lane, head);
        Ok(())
    }
}
