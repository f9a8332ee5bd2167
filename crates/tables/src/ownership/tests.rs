//! Stewards on a made-up fleet with faults, which a seed replays.
//!
//! A disk is the cells of the chain and a set of changes. Sync joins a whole snapshot of one disk into another, after
//! any delay, in any order, or never.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use siding_members::Heirs;
use siding_store::NodeId;

use super::PATIENCE;
use super::chain::{Chain, Run, RunId, Write};
use super::steward::{Steward, Ticket, View};
use crate::schema::catalog::Digest;
use crate::schema::catalog::identity::stable_hash;

const DEPOTS: usize = 4;
const TICK: Duration = Duration::from_millis(20);
const SEEDS: u64 = 100;

#[derive(Clone, Default, PartialEq)]
struct Disk {
    /// By run and whether it is the link. The greatest version wins.
    cells: BTreeMap<(RunId, bool), ((u64, u64), Write)>,
    changes: BTreeSet<u64>,
    revoked: BTreeSet<NodeId>,
}

impl Disk {
    fn chain(&self) -> Chain {
        let mut chain = Chain::default();
        for (_, write) in self.cells.values() {
            match write {
                Write::Link(run, link) => drop(chain.links.insert(*run, link.clone())),
                Write::Request(run, request) => chain.requests.extend(request.map(|it| (*run, it))),
            }
        }
        chain
    }

    fn join(&mut self, other: &Self) {
        for (key, cell) in &other.cells {
            if self.cells.get(key).is_none_or(|own| own.0 < cell.0) {
                self.cells.insert(*key, cell.clone());
            }
        }
        self.changes.extend(&other.changes);
        self.revoked.extend(&other.revoked);
    }

    fn heirs(&self) -> Heirs {
        let nodes = || (0..DEPOTS).map(node_id);
        let first = nodes().find(|it| !self.revoked.contains(it)).unwrap();
        let heir = |node| {
            if self.revoked.contains(&node) {
                first
            } else {
                node
            }
        };
        Heirs {
            by_node: nodes().map(|node| (node, heir(node))).collect(),
            of_founder: Some(first),
        }
    }
}

fn node_id(number: usize) -> NodeId {
    NodeId([number as u8; 32])
}

#[derive(Clone)]
enum Session {
    Idle,
    Waiting { since: Duration },
    Holding(Ticket),
    Committing(Ticket, Write, u64),
}

struct Depot {
    node: NodeId,
    disk: Disk,
    backup: Disk,
    steward: Steward,
    /// The last one checks forks.
    sessions: [Session; 3],
    clock_skew: u64,
    /// Until then it is paused or cut off.
    away_until: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    Absence,
    FailedCommit,
    /// From a backup, followed by catching up with peers that have all of its writes.
    Restore,
    Force,
    /// A disk goes back, and the node cannot tell.
    DiskSnapshot,
    Revocation,
}

struct Fleet {
    random: StdRng,
    faults: &'static [Fault],
    now: Duration,
    depots: Vec<Depot>,
    in_flight: Vec<(usize, Disk)>,
    /// The schemas that have passed the checks of DDL as a whole.
    sound: BTreeSet<Digest>,
    committed: BTreeSet<u64>,
    /// Commits that had not seen all earlier ones.
    forks: usize,
    checks: usize,
    void_tickets: usize,
    time_outs: usize,
}

impl Fleet {
    fn new(seed: u64, faults: &'static [Fault]) -> Self {
        let mut fleet = Self {
            random: StdRng::seed_from_u64(seed),
            faults,
            now: Duration::ZERO,
            depots: Vec::new(),
            in_flight: Vec::new(),
            sound: BTreeSet::from([stable_hash(&Disk::default().changes)]),
            committed: BTreeSet::new(),
            forks: 0,
            checks: 0,
            void_tickets: 0,
            time_outs: 0,
        };
        for number in 0..DEPOTS {
            fleet.add(node_id(number));
        }
        fleet
    }

    fn add(&mut self, node: NodeId) {
        let id = self.random.random();
        self.depots.push(Depot {
            node,
            disk: Disk::default(),
            backup: Disk::default(),
            steward: Steward::new(Run { node, id }),
            sessions: [const { Session::Idle }; 3],
            clock_skew: self.random.random_range(0..10_000_000),
            away_until: Duration::ZERO,
        });
    }

    /// A depot that joins gets the founder's first link with its first copy.
    fn found(mut self) -> Self {
        self.tend(0);
        let first_copy = self.depots[0].disk.clone();
        for depot in &mut self.depots {
            (depot.disk, depot.backup) = (first_copy.clone(), first_copy.clone());
        }
        self
    }

    fn consult<T>(&mut self, at: usize, decide: impl FnOnce(&mut Steward, &View) -> T) -> T {
        let depot = &mut self.depots[at];
        let view = View {
            chain: &depot.disk.chain(),
            schema: stable_hash(&depot.disk.changes),
            heirs: &depot.disk.heirs(),
            too_old: &[],
            may_be_behind: false,
            now: self.now,
            micros: self.now.as_micros() as u64 + depot.clock_skew,
        };
        decide(&mut depot.steward, &view)
    }

    fn write(&mut self, at: usize, write: Write) {
        let key = match write {
            Write::Link(run, _) => (run, true),
            Write::Request(run, _) => (run, false),
        };
        let depot = &mut self.depots[at];
        let replaced = depot.disk.cells.get(&key).map_or(0, |it| it.0.0);
        let time = (self.now.as_micros() as u64 + depot.clock_skew).max(replaced + 1);
        let version = (time, self.random.random());
        depot.disk.cells.insert(key, (version, write));
    }

    fn tend(&mut self, at: usize) {
        let (is_at_rest, writes) = self.consult(at, |steward, view| {
            (
                steward.is_at_rest(view.chain, view.schema),
                steward.tend(view),
            )
        });
        assert!(!is_at_rest || writes.is_empty());
        for write in writes {
            self.write(at, write);
        }
    }

    fn happens(&mut self, fault: Fault, chance: f64) -> bool {
        self.faults.contains(&fault) && self.random.random_bool(chance)
    }

    fn advance(&mut self, at: usize, session: usize, may_begin: bool) {
        let now = self.now;
        let next = match self.depots[at].sessions[session].clone() {
            Session::Idle if session == 2 => {
                let ticket = self.consult(at, Steward::enter_to_check);
                self.checks += usize::from(ticket.is_some());
                ticket.map_or(Session::Idle, Session::Holding)
            }
            Session::Idle if may_begin => match self.consult(at, Steward::enter) {
                Ok(ticket) => Session::Holding(ticket),
                Err(_) => {
                    self.depots[at].steward.start_waiting(now);
                    Session::Waiting { since: now }
                }
            },
            Session::Waiting { since } => match self.consult(at, Steward::enter) {
                Err(_) if now < since + PATIENCE => Session::Waiting { since },
                outcome => {
                    self.depots[at].steward.stop_waiting();
                    self.time_outs += usize::from(outcome.is_err());
                    outcome.map_or(Session::Idle, Session::Holding)
                }
            },
            Session::Holding(ticket) if !self.depots[at].steward.is_committing() => {
                self.begin_commit(at, ticket).unwrap_or_else(|| {
                    self.depots[at].steward.leave(ticket);
                    Session::Idle
                })
            }
            Session::Committing(ticket, link, change) => {
                if !self.happens(Fault::FailedCommit, 0.1) {
                    self.write(at, link);
                    let changes = &mut self.depots[at].disk.changes;
                    self.forks += usize::from(*changes != self.committed);
                    if !ticket.is_for_check() {
                        changes.insert(change);
                        self.committed.insert(change);
                    }
                }
                self.depots[at].steward.end_commit();
                self.depots[at].steward.leave(ticket);
                Session::Idle
            }
            unchanged => unchanged,
        };
        self.depots[at].sessions[session] = next;
        self.tend(at);
    }

    fn begin_commit(&mut self, at: usize, ticket: Ticket) -> Option<Session> {
        let is_rolled_back = self.random.random_bool(0.1);
        if is_rolled_back {
            return None;
        }
        let (mut changes, change) = (self.depots[at].disk.changes.clone(), self.random.random());
        let before = stable_hash(&changes);
        changes.extend((!ticket.is_for_check()).then_some(change));
        let after = stable_hash(&changes);
        let link = self.consult(at, |steward, view| {
            steward.begin_commit(view, ticket, after)
        });
        self.void_tickets += usize::from(link.is_none());
        let link = link?;
        assert!(
            ticket.is_for_check() || self.sound.contains(&before),
            "DDL has built on a schema that nobody has checked"
        );
        self.sound.insert(after);
        Some(Session::Committing(ticket, link, change))
    }

    fn restart(&mut self, at: usize) {
        let (depot, id) = (&mut self.depots[at], self.random.random());
        let node = depot.node;
        depot.steward = Steward::new(Run { node, id });
        depot.sessions = [const { Session::Idle }; 3];
    }

    fn inject(&mut self, at: usize) {
        if self.random.random_bool(0.01) {
            self.depots[at].backup = self.depots[at].disk.clone();
        } else if self.happens(Fault::Kill, 0.005) {
            self.restart(at);
        } else if self.happens(Fault::Absence, 0.002) {
            self.depots[at].away_until = self.now + TICK * self.random.random_range(1..700);
        } else if self.happens(Fault::Restore, 0.002) {
            let written = self.depots[at].disk.clone();
            let peer = &mut self.depots[(at + 1) % DEPOTS].disk;
            peer.join(&written);
            self.depots[at].disk = peer.clone();
            self.restart(at);
        } else if self.happens(Fault::DiskSnapshot, 0.002) {
            self.depots[at].disk = self.depots[at].backup.clone();
            self.restart(at);
        } else if self.happens(Fault::Force, 0.003) && !self.depots[at].steward.is_committing() {
            let link = self.consult(at, |steward, view| steward.take(view, None));
            self.write(at, link);
        } else if self.happens(Fault::Revocation, 0.0003) {
            let revoked = node_id(self.random.random_range(0..2));
            self.depots[at].disk.revoked.insert(revoked);
        }
    }

    fn run_with_faults(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.now += TICK;
            let [at, to] = [(); 2].map(|()| self.random.random_range(0..self.depots.len()));
            if self.now < self.depots[at].away_until {
                continue;
            }
            self.inject(at);
            let (session, may_begin) =
                (self.random.random_range(0..3), self.random.random_bool(0.2));
            self.advance(at, session, may_begin);
            self.in_flight.push((to, self.depots[at].disk.clone()));
            if self.in_flight.len() > 6 {
                let chosen = self.random.random_range(0..self.in_flight.len());
                let (to, disk) = self.in_flight.swap_remove(chosen);
                if self.now >= self.depots[to].away_until {
                    self.depots[to].disk.join(&disk);
                    self.tend(to);
                }
            }
        }
    }

    /// All that are not away take a step, and then all their messages cross.
    fn run_in_step(&mut self, rounds: u32, round: Duration, may_begin: bool) {
        self.faults = &[];
        for _ in 0..rounds {
            self.now += round;
            let all = 0..self.depots.len();
            let present = Vec::from_iter(all.filter(|at| self.depots[*at].away_until <= self.now));
            let mut joined = Disk::default();
            for &at in &present {
                for session in 0..3 {
                    self.advance(at, session, may_begin && session == 0);
                }
                joined.join(&self.depots[at].disk);
            }
            for at in present {
                self.depots[at].disk = joined.clone();
                self.tend(at);
            }
        }
    }

    /// Once faults and clients have stopped, nothing more is written, the schema is sound, and the owner has the right.
    fn assert_comes_to_rest(&mut self, seed: u64) {
        self.run_in_step(300, 5 * TICK, false);
        let disk = self.depots[DEPOTS - 1].disk.clone();
        self.run_in_step(10, 5 * TICK, false);
        assert!(self.depots[DEPOTS - 1].disk == disk, "seed {seed}");
        let (chain, schema) = (disk.chain(), stable_hash(&disk.changes));
        assert!(self.sound.contains(&schema), "seed {seed}");
        assert!(chain.vouches_for(schema), "seed {seed}");
        assert_eq!(chain.borrower(&disk.heirs()), None, "seed {seed}");
        assert!(chain.requests.is_empty(), "seed {seed}");
    }
}

#[test]
fn kills_pauses_and_restores_never_make_a_fork() {
    use Fault::*;
    for seed in 0..SEEDS {
        let mut fleet = Fleet::new(seed, &[Kill, Absence, FailedCommit, Restore]).found();
        fleet.run_with_faults(3000);
        fleet.assert_comes_to_rest(seed);
        let signs_of_forks = (fleet.forks, fleet.checks, fleet.void_tickets);
        assert_eq!(signs_of_forks, (0, 0, 0), "seed {seed}");
        assert!(fleet.committed.len() > 10, "seed {seed}");
    }
}

#[test]
fn every_fork_is_checked_before_anything_builds_on_it() {
    use Fault::*;
    let mut checks = 0;
    for seed in 0..SEEDS {
        let faults = &[Kill, Absence, FailedCommit, Force, DiskSnapshot, Revocation];
        let mut fleet = Fleet::new(seed, faults);
        if seed % 3 == 0 {
            // A clone runs beside its original.
            fleet.add(node_id(seed as usize % DEPOTS));
        }
        fleet = fleet.found();
        fleet.run_with_faults(3000);
        fleet.assert_comes_to_rest(seed);
        checks += fleet.checks;
    }
    assert!(checks as u64 > SEEDS);
}

#[test]
fn depots_that_all_keep_changing_the_schema_take_turns() {
    let mut fleet = Fleet::new(1, &[]).found();
    fleet.run_in_step(1000, Duration::from_millis(300), true);
    assert_eq!((fleet.time_outs, fleet.forks), (0, 0));
    assert!(fleet.committed.len() > 100);
}

#[test]
fn transactions_that_overlap_do_not_keep_the_right_from_another_depot() {
    let mut fleet = Fleet::new(1, &[]).found();
    let mut ticket = fleet.consult(0, Steward::enter).ok();
    fleet.advance(1, 0, true);
    while let Some(earlier) = ticket.filter(|_| fleet.now < 2 * PATIENCE) {
        ticket = fleet.consult(0, Steward::enter).ok();
        fleet.depots[0].steward.leave(earlier);
        fleet.run_in_step(1, 5 * TICK, false);
    }
    fleet.assert_comes_to_rest(1);
    assert_eq!((fleet.time_outs, fleet.committed.len()), (0, 1));
}

#[test]
fn a_fleet_with_no_link_and_no_founder_gets_one_owner() {
    for seed in 0..SEEDS {
        let mut fleet = Fleet::new(seed, &[]);
        fleet.depots[0].away_until = Duration::MAX;
        fleet.run_in_step(100, 5 * TICK, true);
        assert_eq!((fleet.time_outs, fleet.forks), (0, 0), "seed {seed}");
        assert!(fleet.committed.len() > 3, "seed {seed}");
        fleet.assert_comes_to_rest(seed);
    }
}

#[test]
fn the_right_is_not_lent_to_a_depot_that_has_died_waiting() {
    let mut fleet = Fleet::new(1, &[]).found();
    let ticket = fleet.consult(0, Steward::enter).unwrap();
    fleet.advance(1, 0, true);
    fleet.run_in_step(1, TICK, false);
    assert_eq!(fleet.depots[0].disk.chain().requests.len(), 1);
    fleet.depots[1].away_until = Duration::MAX;
    fleet.run_in_step(1, PATIENCE, false);
    fleet.depots[0].steward.leave(ticket);
    fleet.assert_comes_to_rest(1);
}
