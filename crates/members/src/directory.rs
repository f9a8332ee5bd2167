//! Who is in good standing, kept up to date from the rows that change.
//!
//! A [`Roster`] answers about one node by two look-ups, and about the fleet by reading every member. A directory reads
//! them all once in a run. After that it finds what has changed as a peer would, by the items beyond the heads that it
//! has seen. Whether a node is replaced depends only on the nodes of its name, so it judges one name at a time.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use siding_store::{Dot, NodeId, RowId, RowKey, ScopeId, ScopeSet, Seq, Store, WriterId};

use crate::certificate::digest;
use crate::depot::{Depot, StatedPolicy};
use crate::layout::{self, Booking, invite_row};
use crate::namesakes::are_namesakes;
use crate::roster::History;
use crate::{Census, Member, Result, Roster, Scopes};

/// Stands for a name. Two names with one hash are only judged together.
type NameHash = u64;

#[derive(Default)]
pub struct Directory {
    /// `None` until all has been read, and after a failure.
    bookmark: Option<Bookmark>,
    listing: Listing,
    census: Option<Arc<Census>>,
    editions: Editions,
}

/// Each grows whenever something of its kind may have changed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Editions {
    pub revocations: u64,
    pub slots: u64,
    /// Of this node.
    pub namesakes: u64,
}

/// How far the membership has been read.
struct Bookmark {
    sequence: u64,
    /// The heads of the global scope.
    positions: HashMap<WriterId, Seq>,
}

#[derive(Default)]
struct Listing {
    /// Every name and invite that each node has had.
    names: BTreeSet<(NameHash, NodeId)>,
    invites: BTreeSet<(RowId, NameHash)>,
    /// The nodes that are neither shut out nor replaced.
    depots: BTreeMap<NodeId, Arc<Depot>>,
    tablets: BTreeMap<NodeId, Arc<Scopes>>,
    /// Each set of scopes that those tablets have, and how many do.
    crews: BTreeMap<Arc<Scopes>, usize>,
    /// The tablets that have yet to hand over scopes that they have lost, each with all that it ever held.
    handing_over: BTreeMap<NodeId, ScopeSet>,
    /// The depots that are shut out or replaced.
    former_depots: BTreeSet<NodeId>,
    /// The nodes that are barred from an invite on record which has yet to be revoked, or to get this node's order to wipe.
    barred: BTreeSet<NodeId>,
    /// A policy outlasts its setter.
    policies: BTreeMap<NodeId, StatedPolicy>,
}

impl Directory {
    /// Brings it up to the newest snapshot.
    pub(crate) fn update(&mut self, store: &Store) -> Result<()> {
        let roster = Roster::new(&store.snapshot());
        let mut bookmark = self.bookmark.take();
        let changes = bookmark.as_mut().map(|it| it.advance(store, &roster));
        match changes.transpose()?.flatten() {
            Some(rows) => self.take_in(&roster, store.node(), rows)?,
            None => {
                self.read_all(&roster, store.node())?;
                bookmark = Some(Bookmark::at(&roster)?);
            }
        }
        self.bookmark = bookmark;
        Ok(())
    }

    fn read_all(&mut self, roster: &Roster, own: NodeId) -> Result<()> {
        (self.listing, self.census) = Default::default();
        self.editions.revocations += 1;
        self.editions.slots += 1;
        let mut names = BTreeSet::new();
        for history in roster.histories() {
            self.listing.index(&history?, &mut names);
        }
        names
            .into_iter()
            .try_for_each(|name| self.judge(roster, own, name))
    }

    fn take_in(&mut self, roster: &Roster, own: NodeId, rows: BTreeSet<RowKey>) -> Result<()> {
        let mut names = BTreeSet::new();
        for key in rows {
            let row = roster.document(key)?;
            if key.table == layout::NODES {
                let history = History::read(&row);
                self.listing.index(&history, &mut names);
                self.editions.slots += u64::from(history.has_had_right_to_invite());
            } else {
                names.extend(self.listing.names_with(key.row));
                let booking = row.value(layout::BOOKING).and_then(Booking::decode);
                self.editions.slots +=
                    u64::from(booking.is_some_and(|it| it.slot.number().is_some()));
                self.editions.revocations += u64::from(row.cell(layout::REVOKED).is_some());
            }
        }
        names
            .into_iter()
            .try_for_each(|name| self.judge(roster, own, name))
    }

    fn judge(&mut self, roster: &Roster, own: NodeId, name: NameHash) -> Result<()> {
        let members = self.listing.bearers(roster, name)?;
        let nodes = Vec::from_iter(members.iter().map(|it| it.node));
        self.editions.namesakes += u64::from(nodes.contains(&own));
        let mut changes_census = false;
        for member in &members {
            if member.shut_out.is_some()
                && !(roster.barred_invites(member.node)?.is_empty()
                    && roster.unwiped_invites(member.node, own)?.is_empty())
            {
                self.listing.barred.insert(member.node);
            } else {
                self.listing.barred.remove(&member.node);
            }
            if let Some(policy) = member.stated_policy {
                changes_census |= self.listing.policies.insert(member.node, policy) != Some(policy);
            }
        }
        let depots = members.iter().filter(|it| it.was_depot());
        let depots = Vec::from_iter(depots.map(|it| it.node));
        let standing = roster.standing(members, own)?.into_iter();
        let mut standing = BTreeMap::from_iter(standing.map(|it| (it.node, it)));
        for node in nodes {
            if depots.contains(&node) && !standing.contains_key(&node) {
                self.listing.former_depots.insert(node);
            } else {
                self.listing.former_depots.remove(&node);
            }
            changes_census |= self.listing.set(node, standing.remove(&node));
        }
        if changes_census {
            self.census = None;
        }
        Ok(())
    }

    pub(crate) fn editions(&self) -> Editions {
        self.editions
    }

    pub(crate) fn barred_nodes(&self) -> BTreeSet<NodeId> {
        self.listing.barred.clone()
    }

    /// The other nodes that have the name of `own`, unless they or it are shut out.
    pub(crate) fn namesakes_of(&self, roster: &Roster, own: &Member) -> Result<Vec<Member>> {
        let mut members = self.listing.bearers(roster, hash(&own.name))?;
        members.retain(|other| are_namesakes(own, other));
        Ok(members)
    }

    pub(crate) fn latest_policy(&self) -> Option<StatedPolicy> {
        let policies = self.listing.policies.iter();
        let latest = policies.max_by_key(|(node, stated)| (stated.number, **node));
        latest.map(|(_, stated)| *stated)
    }

    /// Whether `node` is a member that is neither shut out nor replaced.
    pub fn is_standing(&self, node: NodeId) -> bool {
        self.listing.depots.contains_key(&node) || self.listing.tablets.contains_key(&node)
    }

    /// All those, with their regions.
    pub fn standing(&self) -> Vec<(NodeId, ScopeSet)> {
        let Listing {
            depots, tablets, ..
        } = &self.listing;
        let depots = depots
            .iter()
            .map(|(node, it)| (*node, it.scopes().holdings()));
        Vec::from_iter(depots.chain(tablets.iter().map(|(node, it)| (*node, it.holdings()))))
    }

    /// The tablets that have yet to hand over scopes that they have lost, each with all that it has held and with its regions now.
    pub fn reassigned_tablets(&self) -> Vec<(NodeId, ScopeSet, ScopeSet)> {
        let Listing {
            handing_over,
            tablets,
            ..
        } = &self.listing;
        let describe = |(node, ever_held): (&NodeId, &ScopeSet)| {
            Some((*node, ever_held.clone(), tablets.get(node)?.holdings()))
        };
        handing_over.iter().filter_map(describe).collect()
    }

    /// The tablets among them, by each of their regions.
    pub fn tablets_by_region(&self) -> BTreeMap<ScopeId, Vec<NodeId>> {
        let mut tablets = BTreeMap::<_, Vec<_>>::new();
        for (node, scopes) in &self.listing.tablets {
            for name in scopes.names() {
                tablets.entry(ScopeId::named(name)).or_default().push(*node);
            }
        }
        tablets
    }

    /// The depots that are shut out or replaced.
    pub fn former_depots(&self) -> BTreeSet<NodeId> {
        self.listing.former_depots.clone()
    }

    /// It is the same one for as long as nothing in it changes.
    pub fn census(&mut self) -> Arc<Census> {
        if let Some(census) = &self.census {
            return census.clone();
        }
        let policy = self.latest_policy().map(|it| it.policy);
        let depots = self.listing.depots.values().cloned().collect();
        let mut census = Census::new(policy, depots, self.listing.crews.keys().map(Arc::as_ref));
        census.awaited = self.listing.handing_over.values().cloned().collect();
        self.census.insert(Arc::new(census)).clone()
    }
}

impl Bookmark {
    fn at(roster: &Roster) -> Result<Self> {
        let heads = roster
            .snapshot
            .heads(ScopeId::GLOBAL, WriterId::MIN..=WriterId::MAX);
        let positions = heads.map(|found| found.map(|(writer, head)| (writer, head.position)));
        Ok(Self {
            sequence: roster.snapshot.sequence(),
            positions: positions.collect::<siding_store::Result<_>>()?,
        })
    }

    /// Moves up to `roster`, and returns the rows that have changed. With `None` it is spoilt, and all must be read.
    fn advance(&mut self, store: &Store, roster: &Roster) -> Result<Option<BTreeSet<RowKey>>> {
        let (snapshot, mut rows) = (&roster.snapshot, BTreeSet::new());
        if snapshot.sequence() == self.sequence {
            return Ok(Some(rows));
        }
        let Some(heads) = store.changed_heads(self.sequence) else {
            return Ok(None);
        };
        // The same lanes have the rows of the unscoped tables.
        let has_changed = roster.has_changed_since(self.sequence);
        if has_changed && snapshot.last_backfill() > self.sequence {
            return Ok(None);
        }
        for (scope, writer) in heads.into_iter().filter(|it| it.0 == ScopeId::GLOBAL) {
            let now = snapshot.head(scope, writer)?.map_or(0, |it| it.position);
            let before = self.positions.insert(writer, now).unwrap_or(0);
            if now < before {
                return Ok(None);
            }
            if has_changed && now > before {
                let dots = Dot::new(writer, before + 1)..=Dot::new(writer, now);
                for item in snapshot.item_keys(scope, dots) {
                    let (_, key) = item?;
                    rows.extend(
                        [layout::NODES, layout::INVITES]
                            .contains(&key.table)
                            .then_some(key),
                    );
                }
            }
        }
        self.sequence = snapshot.sequence();
        Ok(Some(rows))
    }
}

impl Listing {
    /// Adds to `names` all that the node has or had.
    fn index(&mut self, history: &History, names: &mut BTreeSet<NameHash>) {
        let claims = || history.certificates.iter().map(|it| &it.claim);
        for invite in claims().map(|claim| invite_row(claim.invite).row) {
            // What becomes of one invite can make another of the node's count, and with it another name.
            for claim in claims() {
                let name = hash(&claim.name);
                self.names.insert((name, claim.node));
                self.invites.insert((invite, name));
            }
            // A node can rename itself, by replacing a certificate that no depot has vouched for.
            names.extend(self.names_with(invite));
        }
    }

    fn names_with(&self, invite: RowId) -> impl Iterator<Item = NameHash> {
        let names = self.invites.range((invite, 0)..=(invite, NameHash::MAX));
        names.map(|(_, name)| *name)
    }

    /// The nodes that have this name now, in good standing or not.
    fn bearers(&self, roster: &Roster, name: NameHash) -> Result<Vec<Member>> {
        let mut members = Vec::new();
        for (_, node) in self
            .names
            .range((name, NodeId([0; 32]))..=(name, NodeId([u8::MAX; 32])))
        {
            members.extend(roster.member(*node)?.filter(|it| hash(&it.name) == name));
        }
        Ok(members)
    }

    /// Lists a node as `member`, or as not in good standing. Tells whether that changes the census.
    fn set(&mut self, node: NodeId, member: Option<Member>) -> bool {
        let (old_depot, old_crew) = (self.depots.remove(&node), self.tablets.remove(&node));
        let owed_before = self.handing_over.remove(&node);
        if let Some(tablet) = member.as_ref().filter(|it| it.depot.is_none())
            && tablet.lapses_at.is_none()
            && tablet.ever_held != tablet.lasting
        {
            self.handing_over.insert(node, tablet.ever_held.clone());
        }
        let mut changes_crews = owed_before.as_ref() != self.handing_over.get(&node);
        match member {
            Some(Member {
                depot: Some(depot), ..
            }) => _ = self.depots.insert(node, depot),
            Some(Member { scopes, .. }) => {
                let crew = self.crews.entry(Arc::new(scopes));
                self.tablets.insert(node, crew.key().clone());
                let size = crew.or_default();
                *size += 1;
                changes_crews |= *size == 1;
            }
            None => {}
        }
        if let Some(crew) = old_crew {
            let size = self.crews.get_mut(&crew).expect("each tablet is counted");
            *size -= 1;
            if *size == 0 {
                self.crews.remove(&crew);
                changes_crews = true;
            }
        }
        changes_crews || old_depot.as_ref() != self.depots.get(&node)
    }
}

fn hash(name: &str) -> NameHash {
    u64::from_be_bytes(
        *digest("name", &name)
            .first_chunk()
            .expect("a hash has 32 bytes"),
    )
}
