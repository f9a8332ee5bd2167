//! Runs in which four regional depots place scopes on each other, while they die, flap, are partitioned and come back
//! with old or empty disks, and the head office comes and goes.
//!
//! Each runs the real [`Placer`]. Its statements are rows, which reach the others only by sync, and each node takes
//! everybody's rights from its own copy of those. No depot may drop a scope that two others do not have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use siding_members::{Census, CopyPolicy, Depot, Disk, Placer, Scopes, Sight};
use siding_store::{ColumnId, Location, NodeId, RowId, RowKey, ScopeId, ScopeSet};
use siding_sync::{Rights, Ticket};

use super::{EVENTS, Simulation, run_seeds_with, seeds};
use crate::fleet::{Positions, holdings, scope};
use crate::ledger::query;
use crate::membership::PLACEMENT;

const FLEET: [&str; 7] = ["all", "a", "b", "c", "a", "a", "bc"];
const OFFICE: usize = 0;
const DEPOTS: [usize; 4] = [1, 2, 3, 4];
const NAMES: [char; 3] = ['a', 'b', 'c'];
const ABSENT_AFTER: Duration = Duration::from_secs(8);

const STATE: ColumnId = ColumnId::FIRST_USER;
const MARK: ColumnId = ColumnId(STATE.0 + 1);

/// Present once the depot has had that scope placed on it.
fn ever_placed(name: char) -> ColumnId {
    ColumnId(MARK.0 + name as u32)
}

fn row_of(node: NodeId) -> RowKey {
    RowKey::new(PLACEMENT, RowId::named(&[&node.0]))
}

static DROPS: AtomicU64 = AtomicU64::new(0);

/// What one depot has only in memory.
struct Run {
    placer: Placer,
    /// By the scope and the link.
    questions: BTreeMap<(ScopeId, usize), Ticket>,
    is_restored: bool,
}

struct Placing<'a> {
    simulation: &'a mut Simulation,
    copies: u32,
    runs: BTreeMap<usize, Run>,
    down: BTreeSet<usize>,
    /// The nodes on one side of a partition.
    apart: BTreeSet<usize>,
    /// The pairs that cannot connect besides, each in order.
    cut: BTreeSet<(usize, usize)>,
    /// What each depot held when it was last looked at.
    held: BTreeMap<usize, (ScopeSet, Positions)>,
}

impl Simulation {
    fn placing(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::with_nodes(seed, is_traced, FLEET);
        let troubles = &mut simulation.troubles;
        (troubles.losses, troubles.lost_rows) = (false, false);
        (troubles.restores, troubles.scope_changes) = (true, true);
        simulation.add_photographer(StdRng::seed_from_u64(!seed));
        simulation.fleet.configure(5, Some(0), false);
        for depot in DEPOTS {
            simulation.fleet.make_regional_depot(depot);
            simulation.fleet.configure(depot, None, true);
        }
        simulation
    }

    fn run_placing(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        let mut placing = Placing {
            simulation: self,
            copies: 2,
            runs: BTreeMap::new(),
            down: BTreeSet::new(),
            apart: BTreeSet::new(),
            cut: BTreeSet::new(),
            held: BTreeMap::new(),
        };
        (0..FLEET.len()).for_each(|node| placing.start(node, false));
        placing.come_to_rest();
        (0..EVENTS / 2).for_each(|_| placing.step());
        placing.assert_copies_are_restored();
        self.finish();
    }
}

impl Placing<'_> {
    fn step(&mut self) {
        let simulation = &mut *self.simulation;
        let pause = *[1, 20, 20, 2500].choose(&mut simulation.random).unwrap();
        simulation.fleet.pass(Duration::from_millis(pause));
        let node = simulation.random.random_range(0..FLEET.len());
        let is_up = !self.down.contains(&node);
        match simulation.random.random_range(0..100) {
            0..14 if is_up => _ = simulation.commit(node),
            14..16 if is_up && simulation.troubles.moves => simulation.move_rows(node),
            16..26 => self.connect_all(),
            26..29 => simulation.disturb_link(),
            29..34 => self.disturb(node),
            34..42 => simulation.publish(node),
            42..54 => simulation.settle(),
            _ => (0..4).for_each(|_| simulation.work_link()),
        }
        self.simulation.check_answers();
        self.check_drops();
        self.simulation.photograph();
        for node in 0..FLEET.len() {
            self.hear(node);
            if self.simulation.random.random_bool(0.5) {
                self.place(node);
            }
        }
    }

    fn disturb(&mut self, node: usize) {
        let dice = self.simulation.random.random_range(0..12);
        self.simulation
            .trace(|| format!("node {node} disturbed by {dice}"));
        let is_depot = DEPOTS.contains(&node);
        match dice {
            0..3 => {
                self.down.insert(node);
                self.simulation.fleet.restart(node);
                self.start(node, false);
            }
            3..5 => self.down.clear(),
            5 => {
                let random = &mut self.simulation.random;
                self.apart = (0..FLEET.len())
                    .filter(|_| random.random_bool(0.4))
                    .collect();
                let (links, apart) = (&mut self.simulation.fleet.links, &self.apart);
                links.retain(|_, it| {
                    apart.contains(&it.ends[0].node) == apart.contains(&it.ends[1].node)
                });
            }
            6 => self.apart.clear(),
            7 => self.copies = 5 - self.copies,
            8 if !self.down.remove(&OFFICE) => {
                self.down.insert(OFFICE);
                self.simulation
                    .fleet
                    .links
                    .retain(|_, link| !link.has(OFFICE));
            }
            9 | 10 if is_depot && self.simulation.backups.insert(node) => {
                self.simulation.fleet.back_up(node);
                self.start(node, false);
            }
            9..12 if is_depot => self.lose_disk(node, dice == 11),
            _ => {}
        }
    }

    /// What only that disk had would be lost for good, so the head office gets it first.
    fn lose_disk(&mut self, node: usize, is_emptied: bool) {
        let is_delivered = self.simulation.deliver_everything(node);
        self.check_drops();
        if !is_delivered {
            return;
        }
        let simulation = &mut *self.simulation;
        simulation.trace(|| format!("node {node} loses its disk; emptied: {is_emptied}"));
        simulation.forget(node);
        if is_emptied {
            simulation.backups.remove(&node);
            simulation.fleet.stop(node);
            std::fs::remove_dir_all(simulation.fleet.folder(node)).unwrap();
            simulation.fleet.enrol(node, FLEET[node]);
            simulation.fleet.make_regional_depot(node);
        } else {
            simulation.fleet.restore(node);
        }
        self.held.remove(&node);
        self.start(node, !is_emptied);
        (0..FLEET.len()).for_each(|node| self.hear(node));
    }

    fn start(&mut self, node: usize, is_restored: bool) {
        let fleet = &self.simulation.fleet;
        let run = Run {
            placer: Placer::new(fleet.id(node), DEPOTS.map(|it| fleet.id(it))),
            questions: BTreeMap::new(),
            is_restored,
        };
        self.runs.insert(node, run);
        self.hear(node);
    }

    /// Depots call each other, and tablets call every depot.
    fn connect_all(&mut self) {
        let fleet = &mut self.simulation.fleet;
        fleet.links.retain(|_, link| !link.is_silent);
        for called in [OFFICE].into_iter().chain(DEPOTS) {
            for caller in called + 1..FLEET.len() {
                let is_possible = !self.down.contains(&caller)
                    && !self.down.contains(&called)
                    && !self.cut.contains(&(called, caller))
                    && self.apart.contains(&caller) == self.apart.contains(&called);
                if is_possible
                    && !fleet
                        .links
                        .values()
                        .any(|it| it.has(caller) && it.has(called))
                {
                    fleet.connect(caller, called);
                }
            }
        }
    }

    fn read<T: DeserializeOwned>(&self, node: usize, about: NodeId, column: ColumnId) -> Option<T> {
        let snapshot = self.simulation.fleet.store(node).snapshot();
        let row = snapshot.document(row_of(about)).unwrap();
        Some(postcard::from_bytes(row.value(column)?).unwrap())
    }

    fn write(&self, node: usize, about: NodeId, column: ColumnId, value: &impl serde::Serialize) {
        let store = self.simulation.fleet.store(node);
        let (snapshot, key) = (store.snapshot(), row_of(about));
        let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(key).unwrap());
        draft.skip_gate();
        let values = [(column, postcard::to_stdvec(value).unwrap())];
        draft.update(key, &seen, Location::GLOBAL, values).unwrap();
        store.commit(draft).unwrap();
    }

    fn census(&self, node: usize) -> Census {
        let scopes = |index: usize| match index {
            OFFICE => Scopes::Everything,
            _ => Scopes::only(FLEET[index].chars()),
        };
        let depot = |index: usize| {
            let id = self.simulation.fleet.id(index);
            Arc::new(Depot {
                node: id,
                name: index.to_string(),
                own: scopes(index),
                state: self.read(node, id, STATE).unwrap_or_default(),
                mark: self.read(node, id, MARK),
            })
        };
        let policy = CopyPolicy {
            copies: self.copies,
            absent_after: ABSENT_AFTER,
        };
        let depots = [OFFICE].into_iter().chain(DEPOTS).map(depot).collect();
        Census::new(Some(policy), depots, &[5, 6].map(scopes))
    }

    /// Has a node go by the statements that it has.
    fn hear(&mut self, node: usize) {
        let census = self.census(node);
        let mut roll = self.simulation.fleet.roll.clone();
        for depot in census.regional_depots() {
            let was_placed = |name: &char| {
                self.read::<()>(node, depot.node, ever_placed(*name))
                    .is_some()
            };
            let read = depot.scopes().holdings();
            let write = read.union(&holdings(&String::from_iter(
                NAMES.into_iter().filter(was_placed),
            )));
            roll.insert(depot.node, Rights { read, write });
        }
        let fleet = &mut self.simulation.fleet;
        let own = roll[&fleet.id(node)].clone();
        fleet.grant(node, own.clone());
        fleet.store(node).set_writable(own.read);
        let running = &fleet.nodes[&node];
        *running.membership.census.lock() = Some(census);
        let mut known = running.membership.roll.lock();
        if std::mem::replace(&mut *known, roll) != *known {
            drop(known);
            running.replica.review_scope_groups().unwrap();
            self.simulation.questions.clear();
        }
    }

    /// The links of `node` that work and lead to depots, each with the depot and this node's end.
    fn depot_links(&self, node: usize) -> Vec<(usize, usize, usize)> {
        let mut found = Vec::new();
        for (number, link) in &self.simulation.fleet.links {
            let end = usize::from(link.ends[1].node == node);
            let peer = link.ends[1 - end].node;
            if link.has(node) && !link.is_silent && peer <= DEPOTS.len() {
                found.push((*number, peer, end));
            }
        }
        found
    }

    /// Has a depot review the placement. Tells whether it had anything to say.
    fn place(&mut self, node: usize) -> bool {
        if node > DEPOTS.len() || self.down.contains(&node) {
            return false;
        }
        let (census, links) = (self.census(node), self.depot_links(node));
        let fleet = &self.simulation.fleet;
        let mut sight = Sight::default();
        for &(_, peer, _) in &links {
            sight.contacts.insert(fleet.id(peer));
            sight
                .near
                .extend(self.depot_links(peer).iter().map(|it| fleet.id(it.1)));
        }
        sight.near.extend(&sight.contacts);
        let run = self.runs.get_mut(&node).unwrap();
        let snapshot = fleet.store(node).snapshot();
        let disk = Disk {
            held: snapshot.holdings().clone(),
            shown: snapshot.shown_scopes(),
            borders: fleet.store(node).borders().crossed(),
            is_restored: run.is_restored,
            is_backed_up: false,
        };
        let earlier = std::mem::take(&mut run.questions);
        let mut has_copied = |scope, source| {
            let &(link, _, end) = links.iter().find(|it| fleet.id(it.1) == source).unwrap();
            let session = &fleet.links[&link].ends[end].session;
            let ticket = earlier
                .get(&(scope, link))
                .copied()
                .unwrap_or_else(|| session.ask());
            run.questions.insert((scope, link), ticket);
            session.has_copied(scope, ticket).unwrap()
        };
        let statements = run
            .placer
            .review(&census, (&sight, &disk), &mut has_copied, fleet.now);
        let has_asked = run.questions != earlier;

        let id = fleet.id(node);
        for (absent, returns) in &statements.marks {
            self.write(node, *absent, MARK, returns);
        }
        if let Some(state) = &statements.state {
            for name in state.placed.iter().flat_map(|name| name.chars()) {
                self.write(node, id, ever_placed(name), &());
            }
            self.write(node, id, STATE, state);
        }
        let has_spoken = statements != Default::default();
        if has_spoken {
            self.simulation
                .trace(|| format!("node {node} states {statements:?}"));
            self.hear(node);
        }
        has_spoken || has_asked
    }

    fn check_drops(&mut self) {
        let fleet = &self.simulation.fleet;
        let look = |node| {
            (
                fleet.store(node).snapshot().holdings().clone(),
                fleet.heads(node),
            )
        };
        let now = BTreeMap::from(DEPOTS.map(|node| (node, look(node))));
        for (node, (held, heads)) in &self.held {
            for name in NAMES {
                let scope = scope(name);
                // A hidden scope that is given back is dropped to be fetched anew.
                let is_given_back = fleet.roll[&fleet.id(*node)].read.contains(scope);
                if !held.contains(scope) || now[node].0.contains(scope) || is_given_back {
                    continue;
                }
                let has_all = |(theirs, their_heads): &&(ScopeSet, Positions)| {
                    let mut lanes = heads.iter().filter(|(lane, _)| lane.0 == scope);
                    theirs.contains(scope)
                        && lanes.all(|(lane, at)| their_heads.get(lane) >= Some(at))
                };
                let copies = now.values().filter(has_all).count();
                assert!(
                    copies >= 2,
                    "node {node} has dropped {name}, which {copies} others have"
                );
                DROPS.fetch_add(1, Ordering::Relaxed);
            }
        }
        self.held = now;
    }

    /// Goes on without faults until nobody has had anything to say for longer than any absence is put up with.
    fn come_to_rest(&mut self) {
        let mut quiet_rounds = 0;
        for _ in 0..200 {
            self.connect_all();
            self.simulation.settle();
            self.check_drops();
            let mut has_spoken = false;
            for node in 0..FLEET.len() {
                self.hear(node);
                has_spoken |= self.place(node);
            }
            quiet_rounds = if has_spoken { 0 } else { quiet_rounds + 1 };
            if quiet_rounds == 6 {
                return;
            }
            self.simulation.fleet.pass(Duration::from_secs(3));
        }
        panic!("the placement never comes to rest");
    }

    /// What each depot that is up holds. Each scope must be complete and alike on enough of them.
    fn sound_copies(&self) -> BTreeMap<usize, ScopeSet> {
        self.simulation.trace_waits();
        let fleet = &self.simulation.fleet;
        let mut up = BTreeMap::from(DEPOTS.map(|node| (node, fleet.store(node).snapshot())));
        up.retain(|node, _| !self.down.contains(node));
        for (node, snapshot) in &up {
            let census = self.census(*node);
            let own = census.depot(fleet.id(*node)).unwrap();
            assert_eq!(
                snapshot.shown_scopes(),
                own.scopes().holdings(),
                "on node {node}"
            );
            assert_eq!(
                *snapshot.holdings(),
                own.scopes().holdings(),
                "on node {node}"
            );
            assert!(
                own.is_complete_in_all(snapshot.holdings()),
                "node {node} is still copying"
            );
            assert_eq!(snapshot.tables_in_doubt().first(), None, "on node {node}");
        }
        for names in ["a", "b", "c", "bc"] {
            let scopes = holdings(names);
            let holders = up.values().filter(|it| it.holdings().includes(&scopes));
            let answers = Vec::from_iter(holders.map(|it| query(it, &scopes)));
            let wanted = if names == "bc" {
                2
            } else {
                self.copies as usize
            };
            assert!(
                answers.len() >= wanted,
                "{} depots have {names}",
                answers.len()
            );
            assert!(
                answers.iter().all(|it| *it == answers[0]),
                "the copies of {names} differ"
            );
        }
        up.into_iter()
            .map(|(node, it)| (node, it.holdings().clone()))
            .collect()
    }

    /// Once all is well, the head office and a depot die. The others must make up for it, and afterwards give the surplus up.
    fn assert_copies_are_restored(&mut self) {
        self.simulation.trace(|| "all come back".into());
        (self.down, self.apart) = Default::default();
        let sessions = self.simulation.fleet.links.values().flat_map(|it| &it.ends);
        sessions.for_each(|end| end.session.follow(true));
        self.come_to_rest();
        let before = self.sound_copies();

        let dead = *DEPOTS.choose(&mut self.simulation.random).unwrap();
        self.simulation
            .trace(|| format!("the head office and node {dead} die"));
        self.down = BTreeSet::from([OFFICE, dead]);
        let links = &mut self.simulation.fleet.links;
        links.retain(|_, link| !link.has(OFFICE) && !link.has(dead));
        self.come_to_rest();
        self.sound_copies();

        // It returns with only one link, so it answers its mark and yet stays behind in some scopes.
        let mut living = Vec::from(DEPOTS);
        living.retain(|node| *node != dead);
        // A move between two further scopes would rightly change the plan.
        self.simulation.troubles.moves = false;
        for node in living.repeat(4) {
            self.simulation.commit(node);
        }
        self.come_to_rest();
        let friend = *living.choose(&mut self.simulation.random).unwrap();
        let others = (0..FLEET.len()).filter(|node| *node != friend);
        self.cut = others
            .map(|node| (node.min(dead), node.max(dead)))
            .collect();
        self.down.remove(&dead);
        self.come_to_rest();

        (self.down, self.cut) = Default::default();
        self.come_to_rest();
        assert_eq!(self.sound_copies(), before);
    }
}

#[test]
fn copies_are_restored_and_no_scope_is_dropped_before_enough_others_have_it() {
    run_seeds_with(Simulation::placing, Simulation::run_placing);
    let drops = DROPS.load(Ordering::Relaxed);
    println!("{drops} scopes were dropped");
    assert!(drops > 0 || seeds().len() == 1);
}
