//! Keeping transactions whole on a node that shows rows which have come from a scope that it lacks.
//!
//! A node ignores a head's dependency in a scope that it does not hold. That is wrong if it shows a row from there:
//!
//! ```text
//! A depot moves row R from scope A to Z. Meanwhile a tablet updates R, in A, together with row S in B.
//! A node of B and Z gets S's update, and R without its own, which a node of A and Z has yet to forward.
//! ```
//!
//! Heads do not name rows, so the rule goes by positions. An *arrival* is a position at which rows that have lived in A came into
//! Z. A node's heads *name* the positions of A that their transactions wrote at. **For each arrival and each named position, one of
//! two records must say that the rows lack nothing from there:**
//!
//! - a `Clearance`, by a node that had both, and so has forwarded whatever was late; or
//! - an `Awareness`, by which the writer says that it knew by then that the rows had left, and has written none since, even if one came back.
//!
//! A pair with neither is a [`Doubt`](crate::Doubt). Sync holds a batch back on a tablet if it would bring one. A depot applies the batch, since
//! depots that waited for each other would wait for ever, and its statements that read such rows wait instead. Any node that holds
//! both scopes writes the missing clearance in the very step in which it gets the pair (`moves/borders/clerk.rs`). So a node that holds
//! everything is never in doubt, and neither is one that hears only from such a node.
//!
//! The other way round, a node may still show R where it was, and S with an update that R got where it went. So a transaction that
//! writes a row which has moved names the [`Crossing`]s that took it there, and a node of the old scope waits for their
//! [`Departure`](crate::Departure). If two moves of R raced, the reader may not even know that R has been in the writer's scope. A named crossing out of
//! A therefore needs a clearance too, like a position of A. Its maker has seen both moves, and has made the loser's scope one that R
//! has lived in.
//!
//! A node that moves a row which it shows knows that row to be whole, and so writes a clearance for scopes that it lacks. To move one
//! that it last saw leave for such a scope is to *fetch* it, with the values that it left behind. That gets no clearance, whatever
//! caused it. A client's commit that would fetch a row is refused, and a tablet's merge is called off if it would be left in doubt.
//!
//! Each record is the head of a lane without items. It therefore travels, is signed and is saved as any head is, and a doubt depends on
//! nothing but the heads that a node would have. [`Borders`] is an index of those, in memory.

pub(crate) mod arrivals;
pub(crate) mod border;
pub(crate) mod clerk;
pub(crate) mod doubts;
mod namers;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_crdt::{Crossing, Dependency, Head, ScopeId, ScopeList, ScopeSet, Seq, WriterId};

use crate::gc::forget::without_hidden;
use crate::keys::Lane;
use crate::moves::borders::arrivals::Arrivals;
use crate::moves::borders::border::{Border, Entry, entries};
use crate::moves::borders::namers::Namers;
use crate::read::snapshot::{Facts, Snapshot, TableInDoubt};
use crate::rocks::own_heads::NotedHead;

/// What the stored heads say of moves, by the scope that rows have left.
#[derive(Default)]
pub(crate) struct Borders {
    /// A scope has none while heads say only that transactions wrote in it, since that brings no doubt and calls for no record.
    pub(crate) by_origin: BTreeMap<ScopeId, Border>,
    namers: Namers,
    /// Whether any head names a move.
    pub(crate) has_moves: bool,
    /// Whether a merge of this run was called off because two moves of a row had raced.
    pub(crate) has_met_race: bool,
    /// The sets of several scopes that members hold, once [`Store::set_scope_groups`](crate::Store::set_scope_groups) has told them.
    pub(crate) groups: Option<Vec<ScopeList>>,
    /// What no change has looked at yet. While there is one, even if it is empty, the next change looks at every border.
    pub(crate) review: Option<Arrivals>,
    /// See [`BorderView::set_settled`](crate::BorderView::set_settled).
    pub(crate) settled: BTreeSet<ScopeId>,
    /// For each lane that this run writes in: each departure from its scope, with the lane's position when that came.
    learned: BTreeMap<Lane, BTreeMap<Lane, (Seq, Seq)>>,
}

impl Borders {
    /// Takes in a change that has been written, and has led from the facts `before` to `facts`.
    pub(crate) fn install(&mut self, heads: &MovedHeads, before: &Facts, facts: &mut Facts) {
        if heads.end_review {
            self.end_review();
        }
        let are_scopes_new = facts.holdings != before.holdings || facts.hidden != before.hidden;
        if are_scopes_new {
            self.namers.keep_only(&facts.holdings);
            for border in self.by_origin.values_mut() {
                border.keep_only(&facts.holdings);
            }
        }
        let shown = without_hidden(&facts.holdings, &facts.hidden);
        self.absorb(
            &heads.across_scopes,
            (&shown, are_scopes_new),
            &mut facts.in_doubt,
        );
    }

    /// Takes in heads that have been stored, and brings the snapshot's list of the tables `in_doubt` up to date.
    pub(crate) fn absorb(
        &mut self,
        heads: &[(Lane, Head)],
        (shown, are_scopes_new): (&ScopeSet, bool),
        in_doubt: &mut Arc<BTreeSet<TableInDoubt>>,
    ) {
        let mut changed = BTreeSet::new();
        let heads = Vec::from_iter(heads.iter().map(|(lane, head)| (*lane, head)));
        for &(lane, head) in &heads {
            self.open_borders_for(lane, head);
        }
        let lapses = (self.namers).lapses(&heads, |origin| self.by_origin.contains_key(&origin));
        for (lane, head) in heads {
            changed.extend(self.add(lane, head));
        }
        for lapse in lapses {
            let border = self.by_origin.get_mut(&lapse.origin);
            border.expect("it was named").lower(&lapse);
            changed.insert(lapse.origin);
        }
        if are_scopes_new {
            changed.extend(self.by_origin.keys());
        }
        if !self.has_moves || changed.is_empty() {
            return;
        }
        let in_doubt = Arc::make_mut(in_doubt);
        in_doubt.retain(|doubt| !changed.contains(&doubt.from));
        if *shown != ScopeSet::Everything {
            for origin in changed {
                in_doubt.extend(self.by_origin[&origin].tables_in_doubt(shown));
            }
        }
    }

    /// Takes in one stored head, and lists the borders that this changes.
    pub(crate) fn add(&mut self, lane: Lane, head: &Head) -> Vec<ScopeId> {
        self.has_moves |= head.moves.names_a_move();
        self.open_borders_for(lane, head);
        self.namers.store(lane, head);
        let mut changed = Vec::new();
        for (origin, entry) in entries(lane, head) {
            if let Some(border) = self.by_origin.get_mut(&origin)
                && border.lacks(&entry)
            {
                border.add(entry);
                changed.push(origin);
            }
        }
        changed
    }

    fn open_borders_for(&mut self, lane: Lane, head: &Head) {
        for origin in origins_of_moves(lane, head) {
            if let Cow::Owned(border) = self.border(origin) {
                self.by_origin.insert(origin, border);
            }
        }
    }

    /// All that the stored heads say of a scope.
    pub(crate) fn border(&self, origin: ScopeId) -> Cow<'_, Border> {
        match self.by_origin.get(&origin) {
            Some(border) => Cow::Borrowed(border),
            None => Cow::Owned(Border::new(origin, self.namers.about(origin))),
        }
    }

    /// What a transaction of `writer` names for the rows of `arrivals`.
    pub(crate) fn crossings(
        &self,
        arrivals: &Arrivals,
        writer: WriterId,
        shown: &ScopeSet,
    ) -> Vec<Crossing> {
        let mut crossings = Vec::new();
        for (&(from, to), arrived) in arrivals.0.iter().filter(|((from, to), _)| from != to) {
            let border = self.by_origin.get(&from);
            let destination = border.and_then(|it| it.destinations.get(&to));
            let has_left_by_known_exit = !shown.contains(from) && !arrived.is_fetched(shown);
            for (&mover, &position) in &arrived.at {
                let recorded = destination.filter(|it| it.arrivals.get(&mover) >= Some(&position));
                let mut exits = match (recorded, border) {
                    (Some(it), _) => it.route_of((mover, position)).unwrap_or_default().to_vec(),
                    (_, Some(it)) if mover == writer && has_left_by_known_exit => {
                        it.exits_to(shown)
                    }
                    _ => Vec::new(),
                };
                if exits.is_empty() {
                    exits.push(Dependency::at((to, mover), position));
                }
                crossings.extend(exits.into_iter().map(|exit| Crossing { from, to, exit }));
            }
        }
        crossings
    }

    /// Takes in that a change has seen to the [`Borders::review`].
    pub(crate) fn end_review(&mut self) {
        self.review = None;
    }

    /// Copies of the borders that `heads` would change, with those changes, or of `all`. None while no row has moved.
    pub(crate) fn preview(&self, heads: &[(Lane, &Head)], all: bool) -> BTreeMap<ScopeId, Preview> {
        let mut previews = BTreeMap::new();
        if !self.has_moves && !heads.iter().any(|(_, head)| head.moves.names_a_move()) {
            return previews;
        }
        if all {
            for origin in self.by_origin.keys() {
                let preview = self.preview_of(&mut previews, *origin);
                preview.changed_in.insert(ScopeId::GLOBAL);
            }
        }
        self.add_to_previews(&mut previews, heads);
        previews
    }

    fn add_to_previews(&self, previews: &mut BTreeMap<ScopeId, Preview>, heads: &[(Lane, &Head)]) {
        for &(lane, head) in heads {
            for origin in origins_of_moves(lane, head) {
                if !self.by_origin.contains_key(&origin) {
                    self.preview_of(previews, origin);
                }
            }
        }
        for &(lane, head) in heads {
            for (origin, entry) in entries(lane, head) {
                let stored = self.by_origin.get(&origin);
                if !stored.map_or_else(|| previews.contains_key(&origin), |it| it.lacks(&entry)) {
                    continue;
                }
                let preview = self.preview_of(previews, origin);
                if preview.border.lacks(&entry) {
                    preview.changed_in.insert(entry.audience());
                    preview.border.add(entry);
                }
            }
        }
        let matters = |it| self.by_origin.contains_key(&it) || previews.contains_key(&it);
        for lapse in self.namers.lapses(heads, matters) {
            self.preview_of(previews, lapse.origin).border.lower(&lapse);
        }
    }

    fn preview_of<'a>(
        &self,
        previews: &'a mut BTreeMap<ScopeId, Preview>,
        origin: ScopeId,
    ) -> &'a mut Preview {
        previews.entry(origin).or_insert_with(|| Preview {
            border: self.border(origin).into_owned(),
            changed_in: BTreeSet::new(),
        })
    }
}

/// The scopes of which `head` says more than that transactions wrote in them.
fn origins_of_moves(lane: Lane, head: &Head) -> Vec<ScopeId> {
    if head.moves.is_empty() {
        return Vec::new();
    }
    let is_of_a_move = |(origin, entry): &(ScopeId, Entry<'_>)| match entry {
        Entry::Named(naming, _) => head.is_record() || !naming.is_of_a_write_in(*origin),
        _ => true,
    };
    let all = entries(lane, head).into_iter().filter(is_of_a_move);
    let mut origins = Vec::from_iter(all.map(|(origin, _)| origin));
    origins.dedup();
    origins
}

/// One border as it would be after a change.
pub(crate) struct Preview {
    pub(crate) border: Border,
    /// Only a node that holds one of these scopes would notice the change.
    changed_in: BTreeSet<ScopeId>,
}

impl Snapshot {
    /// The tables that no statement may read in this snapshot. There are seldom any, and never on a node that holds everything.
    pub fn tables_in_doubt(&self) -> &BTreeSet<TableInDoubt> {
        &self.facts().in_doubt
    }
}

/// The heads that a change has written.
#[derive(Default)]
pub(crate) struct MovedHeads {
    pub(crate) noted: Vec<NotedHead>,
    /// Those that say anything of other scopes.
    pub(crate) across_scopes: Vec<((ScopeId, WriterId), Head)>,
    /// See [`Records::end_review`](crate::moves::borders::clerk::Records::end_review).
    pub(crate) end_review: bool,
    /// Whether it has also stored an item behind a head, as a repair does.
    pub(crate) has_backfilled: bool,
}
