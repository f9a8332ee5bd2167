//! Which peers to hear every change from.
//!
//! Forty depots that each followed the other 39 would receive everything 39 times. So a link *rests* when there is a
//! better way round: a depot that has every scope which the two ends share, and is in contact with both by two links
//! that both outrank it. Each rested link is replaced by two of higher rank that carry all of its scopes, so the nodes
//! of a scope that were connected stay connected, whatever the shape of the network.
//!
//! Depots of one kind fall into six *branches* by their keys. Links within a branch rank highest, then those
//! between branches, and among either the lower keys win. A full mesh so becomes a tree: a star in each branch, and a star
//! of their centres. Each change crosses each link once, in at most four hops, and no depot feeds more than about a dozen.
//! Regional depots have that tree for the global scope, and beside it the links among the holders of each other scope.
//!
//! A link of a regional depot's outranks any way round through a full one, so nothing that a crew waits for passes
//! through the head office, which may lag.
//!
//! When a centre falls silent, its neighbours say so within a second or two and the next in rank takes over. In case the way
//! round is connected but stuck, each node now and then syncs over one of its resting links,
//! until all have been used since its last change.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rand::seq::IteratorRandom;
use siding_members::Member;
use siding_store::{NodeRole, ScopeSet};
use siding_sync::Status;

use crate::greeting::{Neighbours, short_id};
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::peer::holders;

/// How often a node syncs over one of its resting links, on average. Each such sync brings again whatever is just then
/// on its way round, so it is once for the node and not once for each link.
pub(crate) const RESTING_INTERVAL: Duration = Duration::from_secs(10);

/// About the square root of the number of depots that we plan for. It must be the same on every node.
const BRANCHES: u64 = 6;

/// With more, each depot that comes or goes would be news on every link.
const MOST_WAYS_ROUND: usize = 4;

/// One end of a link.
#[derive(Clone, Copy)]
struct End<'a> {
    id: u64,
    role: NodeRole,
    scopes: &'a ScopeSet,
}

impl<'a> End<'a> {
    fn of(member: &'a Member) -> Self {
        Self {
            id: short_id(member.node),
            role: member.role(),
            scopes: &member.holdings,
        }
    }
}

/// Lower is better. Mixing the two keys shares the nodes of one kind out among the depots of another.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    AmongFullDepots(Branching),
    AmongRegionalDepots(Branching),
    RegionalToFullDepot(u64),
    /// A depot that lacks fewer of the tablet's scopes comes first, since it gets fewer transactions in part.
    TabletToRegionalDepot {
        lacking: usize,
        mix: u64,
    },
    TabletToFullDepot(u64),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Branching {
    Within(u64, u64),
    Between(u64, u64),
}

/// Two tablets that are linked directly are likely to be side by side and far from their depot, so their link has no rank
/// and never rests.
fn rank(one: End, other: End) -> Option<Rank> {
    use NodeRole::{FullDepot, RegionalDepot, Tablet};
    let (low, high) = (one.id.min(other.id), one.id.max(other.id));
    let branching = if low % BRANCHES == high % BRANCHES {
        Branching::Within(low, high)
    } else {
        Branching::Between(low, high)
    };
    let (lesser, greater) = if one.role <= other.role {
        (one, other)
    } else {
        (other, one)
    };
    let mix = low ^ high;
    Some(match (lesser.role, greater.role) {
        (_, Tablet) => return None,
        (Tablet, RegionalDepot) => {
            let lacking = match lesser.scopes {
                ScopeSet::Only(all) => all
                    .iter()
                    .filter(|it| !greater.scopes.contains(**it))
                    .count(),
                ScopeSet::Everything => 0,
            };
            Rank::TabletToRegionalDepot { lacking, mix }
        }
        (Tablet, FullDepot) => Rank::TabletToFullDepot(mix),
        (RegionalDepot, FullDepot) => Rank::RegionalToFullDepot(mix),
        (_, RegionalDepot) => Rank::AmongRegionalDepots(branching),
        (_, FullDepot) => Rank::AmongFullDepots(branching),
    })
}

/// The best of the `hubs` by which the link between two nodes may rest. It does if both ends name one.
fn ways_round<'a>(ours: End, theirs: End, hubs: impl Iterator<Item = End<'a>>) -> BTreeSet<u64> {
    let direct = rank(ours, theirs);
    let mut ways = Vec::from_iter(hubs.map(|hub| (rank(ours, hub).max(rank(theirs, hub)), hub.id)));
    ways.retain(|(worse_link, _)| *worse_link < direct);
    ways.sort();
    ways.iter()
        .take(MOST_WAYS_ROUND)
        .map(|(_, id)| *id)
        .collect()
}

fn is_sound(status: &Status) -> bool {
    status.caught_up
        && !status.holding_back
        && !status.peer_holds_back
        && !status.out_of_room
        && !status.peer_out_of_room
}

/// All that the choice of partners goes by in one connection. Every commit calls for that choice, whose cost is the
/// square of the connections, and few change any of this.
pub(crate) struct Candidate {
    connection: Weak<Connection>,
    /// This node, and the peer.
    ends: [Arc<Member>; 2],
    told: Arc<Neighbours>,
    state: CandidateState,
}

#[derive(PartialEq)]
struct CandidateState {
    answers: bool,
    is_sound: bool,
    holds_back: bool,
    has_joined: bool,
}

impl Candidate {
    fn new(connection: &Arc<Connection>, ends: [Arc<Member>; 2]) -> Self {
        let status = connection.status();
        let state = CandidateState {
            answers: !connection.line.is_silent() && status.peer_too_old_for.is_empty(),
            is_sound: is_sound(&status),
            holds_back: status.peer_holds_back,
            has_joined: connection.peer_has_joined.load(Ordering::Relaxed),
        };
        Self {
            connection: Arc::downgrade(connection),
            ends,
            told: connection.neighbours(),
            state,
        }
    }
}

impl PartialEq for Candidate {
    fn eq(&self, other: &Self) -> bool {
        self.connection.ptr_eq(&other.connection)
            && (self.ends.iter().zip(&other.ends)).all(|(one, other)| Arc::ptr_eq(one, other))
            && Arc::ptr_eq(&self.told, &other.told)
            && self.state == other.state
    }
}

impl Node {
    /// A link that rests, and has not been synced over since the store had this sequence. If only
    /// the peer has changed, it is the peer that visits.
    pub fn unvisited_resting_link(&self, sequence: u64) -> Option<Arc<Connection>> {
        let is_due = |it: &Arc<Connection>| it.is_resting() && !it.was_visited_at(sequence);
        let due = self.connections().into_iter().filter(is_due);
        due.choose(&mut rand::rng())
    }

    /// Tells each peer who our neighbours are, if that has changed, and decides which links rest.
    pub fn choose_partners(&self, connections: &[Arc<Connection>]) {
        let Some(own) = self.authority.member(self.id) else {
            return;
        };
        let mut candidates = Vec::new();
        for connection in connections {
            let peer = self.authority.member(connection.peer);
            candidates.extend(peer.map(|peer| Candidate::new(connection, [own.clone(), peer])));
        }
        let mut last = self.candidates.lock();
        let has_news_of_upgrades = self.releases.has_news_of_upgrades();
        if *last == candidates && !has_news_of_upgrades {
            return;
        }
        *last = candidates;

        let upgrading = self.releases.upgrading_depots().into_iter();
        let (mut contacts, mut hubs) = (BTreeSet::from_iter(upgrading.map(short_id)), Vec::new());
        let (mut answering, mut holding_back) = (Vec::new(), Vec::new());
        for Candidate {
            ends: [_, depot],
            state,
            ..
        } in &*last
        {
            if depot.role().is_depot() && state.answers {
                contacts.insert(short_id(depot.node));
                answering.push(depot.clone());
                if depot.role() == NodeRole::RegionalDepot && state.holds_back {
                    holding_back.push(depot);
                }
                // A strict node names no hubs, because its commits cannot wait for a way round.
                if state.is_sound && self.strict.is_none() {
                    hubs.push(depot);
                }
            }
        }
        for candidate in &*last {
            let (Some(connection), [_, peer]) = (candidate.connection.upgrade(), &candidate.ends)
            else {
                continue;
            };
            let shared = own.holdings.intersection(&peer.holdings);
            let has_shared = |hub: &&&Arc<Member>| {
                let is_complete =
                    (hub.depot.as_ref()).is_some_and(|it| it.is_complete_in_all(&shared));
                hub.node != peer.node && is_complete && hub.holdings.includes(&shared)
            };
            let able = hubs.iter().filter(has_shared).map(|hub| End::of(hub));
            let mut ours = Neighbours {
                hubs: ways_round(End::of(&own), End::of(peer), able),
                ..Neighbours::default()
            };
            if own.role().is_depot() && peer.role().is_depot() {
                ours.contacts.clone_from(&contacts);
            } else if own.role().is_depot() {
                let concerned = holding_back
                    .iter()
                    .filter(|it| it.holdings.intersection(&shared) != ScopeSet::only([]));
                ours.holding_back = concerned.map(|it| short_id(it.node)).collect();
                if !candidate.state.has_joined {
                    ours.holders = holders::introductions(peer, &answering);
                }
            }
            connection.set_resting(!ours.hubs.is_disjoint(&candidate.told.hubs));
            connection.announce_neighbours(ours);
            if connection.is_resting() {
                self.wakers.resting.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use siding_store::ScopeId;

    use super::*;

    type Nodes = Vec<(NodeRole, ScopeSet)>;

    fn node(role: NodeRole, scopes: impl IntoIterator<Item = u64>) -> (NodeRole, ScopeSet) {
        (role, ScopeSet::only(scopes.into_iter().map(ScopeId)))
    }

    const FULL: (NodeRole, ScopeSet) = (NodeRole::FullDepot, ScopeSet::Everything);

    /// The links that stay active among `nodes`, whose ids are their indices.
    fn active(nodes: &Nodes, links: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let linked = |a: u64, b: u64| links.contains(&(a.min(b), a.max(b)));
        let end = |id: u64| {
            let (role, scopes) = &nodes[id as usize];
            End {
                id,
                role: *role,
                scopes,
            }
        };
        let is_active = |&(a, b): &(u64, u64)| {
            let shared = end(a).scopes.intersection(end(b).scopes);
            let hubs = (0..nodes.len() as u64).map(end).filter(|hub| {
                hub.role.is_depot()
                    && hub.scopes.includes(&shared)
                    && linked(a, hub.id)
                    && linked(b, hub.id)
            });
            ways_round(end(a), end(b), hubs).is_empty()
        };
        links.iter().copied().filter(is_active).collect()
    }

    fn reachable(from: u64, links: &[(u64, u64)]) -> BTreeSet<u64> {
        let mut reached = BTreeSet::from([from]);
        while let Some((a, b)) = links
            .iter()
            .find(|(a, b)| reached.contains(a) != reached.contains(b))
        {
            reached.extend([a, b]);
        }
        reached
    }

    fn mesh(count: u64) -> Vec<(u64, u64)> {
        (0..count)
            .flat_map(|a| (a + 1..count).map(move |b| (a, b)))
            .collect()
    }

    #[test]
    fn a_full_mesh_becomes_a_star_of_stars() {
        let mut tree = Vec::from_iter((1..40).map(|depot| {
            (
                if depot < BRANCHES {
                    0
                } else {
                    depot % BRANCHES
                },
                depot,
            )
        }));
        tree.sort();
        assert_eq!(active(&vec![FULL; 40], &mesh(40)), tree);
        let regions = (0..40).map(|id| node(NodeRole::RegionalDepot, [100 + id]));
        assert_eq!(active(&regions.collect(), &mesh(40)), tree);
    }

    #[test]
    fn a_tablet_with_two_linked_depots_follows_one() {
        assert_eq!(
            active(&vec![node(NodeRole::Tablet, [7]), FULL, FULL], &mesh(3)),
            [(0, 1), (1, 2)]
        );
    }

    #[test]
    fn nothing_between_regional_depots_or_from_their_tablets_goes_through_the_head_office() {
        let regional = node(NodeRole::RegionalDepot, [7]);
        let nodes = vec![
            FULL,
            regional.clone(),
            regional,
            node(NodeRole::Tablet, [7]),
        ];
        assert_eq!(active(&nodes, &mesh(4)), [(0, 1), (1, 2), (2, 3)]);
    }

    #[test]
    fn a_tablet_follows_the_depot_that_has_all_of_its_scopes() {
        let depots = [[7, 9], [7, 8]].map(|scopes| node(NodeRole::RegionalDepot, scopes));
        let nodes = [&[node(NodeRole::Tablet, [7, 8])][..], &depots].concat();
        assert_eq!(active(&nodes, &mesh(3)), [(0, 2), (1, 2)]);
    }

    #[test]
    fn resting_never_parts_the_nodes_of_a_scope_that_were_connected() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let mut nodes = Nodes::new();
            for _ in 0..14 {
                let scopes = Vec::from_iter((1..4).filter(|_| random.random_bool(0.6)));
                nodes.push(match random.random_range(0..3) {
                    0 => FULL,
                    1 => node(NodeRole::RegionalDepot, scopes),
                    _ => node(NodeRole::Tablet, scopes),
                });
            }
            let density = random.random_range(0.1..1.0);
            let mut links = mesh(14);
            links.retain(|_| random.random_bool(density));
            let kept = active(&nodes, &links);
            for scope in (0..4).map(ScopeId) {
                let [before, after] = [&links, &kept].map(|links| {
                    let holds = |node: u64| nodes[node as usize].1.contains(scope);
                    Vec::from_iter(
                        links
                            .iter()
                            .copied()
                            .filter(|(a, b)| holds(*a) && holds(*b)),
                    )
                });
                assert!((0..14).all(|node| reachable(node, &after) == reachable(node, &before)));
            }
        }
    }
}
