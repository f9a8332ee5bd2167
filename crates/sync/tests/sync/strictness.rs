//! The part of the simulation in which some nodes are strict, and what it checks of them.
//!
//! It plays the part of `net`: it polls each commit, tells it of the newest link to each peer, and commits when told to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use siding_store::{Location, Proposal, RowKey, ScopeId, ScopeSet, Version};
use siding_sync::strict::{Commit, Count, Required, Strict};

use crate::fleet::{Fleet, Positions, TABLE, Tuning, VALUE, scope};
use crate::ledger::{Ledger, SCOPES, Transaction};

/// A tablet and a node with two scopes, each with its peers.
const WRITERS: [(usize, &[usize]); 2] = [(2, &[0, 1, 5]), (5, &[0, 1])];

#[derive(Debug)]
struct Writer {
    peers: Vec<usize>,
    strict: Strict,
}

/// A client that waits for its answer.
struct Client {
    node: usize,
    version: Version,
    commit: Commit,
    /// Until the writer commits it.
    undecided: Option<(Proposal, Transaction)>,
    answer_by: Instant,
}

/// What is owed for a transaction that went to the gate.
struct Promise {
    node: usize,
    /// The writer's heads when it began.
    seen: Positions,
    is_committed: bool,
    has_writer_lost_disk: bool,
    /// The nodes that show it for good, or have since lost their disks.
    excused: BTreeSet<usize>,
}

/// How many commits got each answer, and how many copies were settled.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcomes {
    pub acknowledged: u64,
    pub refused: u64,
    pub unconfirmed: u64,
    pub settled: u64,
}

impl std::ops::AddAssign for Outcomes {
    fn add_assign(&mut self, other: Self) {
        self.acknowledged += other.acknowledged;
        self.refused += other.refused;
        self.unconfirmed += other.unconfirmed;
        self.settled += other.settled;
    }
}

#[derive(Default)]
pub struct Strictness {
    writers: BTreeMap<usize, Writer>,
    clients: Vec<Client>,
    promises: BTreeMap<Version, Promise>,
    /// A node that gives a scope up is no longer bound to show it.
    rescoped: BTreeSet<usize>,
    /// Nor to pass on what it saw there.
    given_up: BTreeSet<(usize, ScopeId)>,
    pub outcomes: Outcomes,
}

impl Strictness {
    pub fn new(random: &mut StdRng) -> Self {
        let writer = |(node, peers): (usize, &[usize])| {
            let count = random.random_range(1..=peers.len());
            let peers = Vec::from_iter(peers.choose_multiple(random, count).copied());
            let quorum = random
                .random_bool(0.6)
                .then(|| random.random_range(1..=count));
            (
                node,
                Writer {
                    peers,
                    strict: Strict {
                        quorum,
                        timeout: Duration::from_secs(*[5, 20, 60].choose(random).unwrap()),
                    },
                },
            )
        };
        Self {
            writers: WRITERS.map(writer).into(),
            ..Self::default()
        }
    }

    pub fn describe(&self) -> String {
        format!("{:?}", self.writers)
    }

    pub fn is_strict(&self, node: usize) -> bool {
        self.writers.contains_key(&node)
    }

    /// Each writer with each of its peers.
    pub fn pairs(&self) -> Vec<(usize, usize)> {
        self.writers
            .iter()
            .flat_map(|(node, writer)| writer.peers.iter().map(|peer| (*node, *peer)))
            .collect()
    }

    /// Tells whether it must succeed if nothing goes wrong from now on.
    pub fn begin(
        &mut self,
        fleet: &Fleet,
        node: usize,
        proposal: Proposal,
        transaction: Transaction,
    ) -> bool {
        let (writer, version) = (&self.writers[&node], proposal.version);
        let fits = |peer: &&usize| {
            proposal
                .scopes()
                .iter()
                .all(|scope| fleet.roll[&fleet.id(**peer)].read.contains(*scope))
        };
        let should_succeed = writer.peers.iter().filter(fits).count() >= writer.quorum();
        let commit = Commit::begin(
            &fleet.nodes[&node].clerk,
            writer.strict,
            &proposal,
            Box::new(|| {}),
            fleet.now,
        )
        .unwrap();
        let answer_by = fleet.now + writer.strict.timeout;
        self.clients.push(Client {
            node,
            version,
            commit,
            undecided: Some((proposal, transaction)),
            answer_by,
        });
        self.promises.insert(
            version,
            Promise {
                node,
                seen: fleet.heads(node),
                is_committed: false,
                has_writer_lost_disk: false,
                excused: BTreeSet::new(),
            },
        );
        should_succeed
    }

    pub fn waiting(&self) -> usize {
        self.clients.len()
    }

    /// Takes one waiting commit a step further, and returns its node.
    pub fn poll(&mut self, index: usize, fleet: &Fleet, ledger: &mut Ledger) -> usize {
        let client = &mut self.clients[index];
        let (node, version, writer) = (client.node, client.version, &self.writers[&client.node]);
        let peers = Vec::from_iter(writer.peers.iter().map(|peer| required(fleet, node, *peer)));
        match (
            client.commit.poll(&peers, fleet.now).unwrap(),
            client.undecided.take(),
        ) {
            (Count::Waiting(deadline), undecided) => {
                assert!(
                    fleet.now < deadline && deadline <= client.answer_by,
                    "a client is kept waiting"
                );
                client.undecided = undecided;
                return node;
            }
            (Count::Enough, Some((proposal, transaction))) => {
                match fleet.store(node).decide(proposal) {
                    Ok(receipt) => {
                        ledger.record(version, transaction);
                        self.promises.get_mut(&version).unwrap().is_committed = true;
                        client.commit.committed(&receipt, fleet.now);
                        client.answer_by =
                            client.answer_by.max(fleet.now + writer.strict.timeout / 2);
                        return node;
                    }
                    Err(siding_store::Error::RowHasLeft) => {}
                    Err(error) => assert!(self.rescoped.contains(&node), "{error}"),
                }
            }
            (Count::Enough, None) => {
                let shows = |peer: &&usize| {
                    self.is_excused(version, **peer)
                        || ledger.shows(version, &fleet.store(**peer).snapshot())
                };
                assert!(
                    writer.peers.iter().filter(shows).count() >= writer.quorum(),
                    "{version:?} is acknowledged too soon"
                );
                self.outcomes.acknowledged += 1;
            }
            (Count::Missed(_), Some(_)) => self.outcomes.refused += 1,
            (Count::Missed(_), None) => self.outcomes.unconfirmed += 1,
        }
        self.clients.remove(index);
        node
    }

    /// Enough peers have each committed transaction, as a copy or for good, until they all show it.
    pub fn check(&mut self, fleet: &Fleet, ledger: &Ledger) {
        let is_due =
            |promise: &Promise| promise.is_committed && !promise.excused.contains(&promise.node);
        for version in Vec::from_iter(
            self.promises
                .iter()
                .filter(|(_, promise)| is_due(promise))
                .map(|(version, _)| *version),
        ) {
            let writer = &self.writers[&self.promises[&version].node];
            let mut keepers = 0;
            for &peer in &writer.peers {
                if self.is_excused(version, peer) {
                    keepers += 1;
                } else if ledger.shows(version, &fleet.store(peer).snapshot()) {
                    self.promises
                        .get_mut(&version)
                        .unwrap()
                        .excused
                        .insert(peer);
                    keepers += 1;
                } else {
                    keepers += usize::from(
                        fleet.nodes[&peer]
                            .clerk
                            .prepared_transactions()
                            .unwrap()
                            .iter()
                            .any(|copy| copy.id == version),
                    );
                }
            }
            let missing = || {
                Vec::from_iter(
                    writer
                        .peers
                        .iter()
                        .map(|peer| ledger.find_missing(version, &fleet.store(*peer).snapshot())),
                )
            };
            assert!(
                keepers >= writer.quorum(),
                "{version:?} would be lost with its writer: {:?}",
                missing()
            );
        }
    }

    /// An administrator commits the copy of a transaction that was committed, as if its writer were lost.
    pub fn settle(&mut self, fleet: &Fleet, node: usize, ledger: &Ledger, random: &mut StdRng) {
        let (clerk, holdings) = (
            &fleet.nodes[&node].clerk,
            fleet.store(node).snapshot().holdings().clone(),
        );
        let copies = clerk
            .prepared_transactions()
            .unwrap()
            .into_iter()
            .filter(|copy| self.promises[&copy.id].is_committed);
        let Some(copy) = copies
            .choose(random)
            .filter(|_| !self.rescoped.contains(&node))
        else {
            return;
        };
        let heads = fleet.heads(node);
        if let Err(reason) = clerk.commit_prepared(&copy, &ScopeSet::Everything).unwrap() {
            return assert!(
                reason.contains("came before")
                    || (reason.contains("deleted since") && ledger.is_collecting),
                "a copy is listed, and cannot be committed: {reason}"
            );
        }
        clerk.discard_prepared(&copy).unwrap();
        let Promise {
            node: writer, seen, ..
        } = &self.promises[&copy.id];
        let mut seen = seen.iter().filter(|((scope, _), _)| {
            holdings.contains(*scope) && !self.given_up.contains(&(*writer, *scope))
        });
        let lacking = seen.find(|(lane, position)| heads.get(lane) < Some(position));
        assert!(
            lacking.is_none() || self.is_excused(copy.id, node),
            "a copy is shown without {lacking:?}, which it saw"
        );
        assert!(
            ledger.shows(copy.id, &fleet.store(node).snapshot()),
            "a settled copy is not shown"
        );
        self.outcomes.settled += 1;
    }

    /// The node's clients get no answer, and its peers no word.
    pub fn crash(&mut self, fleet: &mut Fleet, node: usize) {
        fleet.links.retain(|_, link| !link.has(node));
        self.clients.retain(|client| client.node != node);
    }

    pub fn lose_disk(&mut self, node: usize) {
        for promise in self.promises.values_mut() {
            promise.excused.insert(node);
            promise.has_writer_lost_disk |= promise.node == node;
        }
    }

    pub fn rescope(&mut self, node: usize, old: &ScopeSet, new: &ScopeSet) {
        self.rescoped.insert(node);
        let lost = SCOPES
            .chars()
            .map(scope)
            .filter(|scope| old.contains(*scope) && !new.contains(*scope));
        self.given_up.extend(lost.map(|scope| (node, scope)));
    }

    pub fn assert_nothing_is_in_doubt(&self, fleet: &Fleet) {
        assert_eq!(self.waiting(), 0, "a client is never answered");
        for (index, node) in &fleet.nodes {
            for copy in node.clerk.prepared_transactions().unwrap() {
                // Only an administrator can settle what its writer has lost with its disk.
                let promise = &self.promises[&copy.id];
                assert!(
                    promise.has_writer_lost_disk && node.clerk.is_forgotten(&copy),
                    "node {index} keeps a copy of {:?} for ever. Its writer is {}, has lost its disk: {}, has forgotten it: {}",
                    copy.id,
                    promise.node,
                    promise.has_writer_lost_disk,
                    node.clerk.is_forgotten(&copy)
                );
            }
        }
    }

    fn is_excused(&self, version: Version, node: usize) -> bool {
        self.rescoped.contains(&node) || self.promises[&version].excused.contains(&node)
    }
}

impl Writer {
    fn quorum(&self) -> usize {
        self.strict.quorum.unwrap_or(self.peers.len())
    }
}

pub fn required(fleet: &Fleet, node: usize, peer: usize) -> Required {
    let newest = fleet
        .links
        .values()
        .rfind(|link| link.has(node) && link.has(peer));
    let end = newest.and_then(|link| link.ends.iter().find(|end| end.node == node));
    let (channel, peer_applied) = (
        end.map(|end| end.channel.clone()),
        end.and_then(|end| end.session.status().peer_applied),
    );
    Required {
        node: Some(fleet.id(peer)),
        channel,
        peer_applied,
        level: fleet.level(node).min(fleet.level(peer)),
    }
}

/// Chance seldom brings this about.
#[test]
fn a_copy_that_an_old_link_stores_after_a_new_one_has_begun_does_not_stay() {
    let (mut fleet, mut random) = (
        Fleet::new(Tuning::REAL, &["a", "all"]),
        StdRng::seed_from_u64(0),
    );
    let old = fleet.connect(0, 1);
    fleet.settle();
    let (proposal, _) =
        Ledger::default().propose(fleet.store(0), &ScopeSet::Everything, false, &mut random);
    let mut commit = Commit::begin(
        &fleet.nodes[&0].clerk,
        Strict::default(),
        &proposal,
        Box::new(|| {}),
        fleet.now,
    )
    .unwrap();
    commit.poll(&[required(&fleet, 0, 1)], fleet.now).unwrap();
    fleet.link(old).is_silent = true;
    fleet.connect(0, 1);
    fleet.settle();
    fleet.link(old).is_silent = false;
    fleet.settle();
    assert_eq!(
        fleet.nodes[&1].clerk.prepared_transactions().unwrap().len(),
        1
    );

    fleet.links.remove(&old);
    drop(commit);
    fleet.settle();
    assert_eq!(
        fleet.nodes[&1].clerk.prepared_transactions().unwrap().len(),
        0
    );
}

/// A sync with the writer cannot bring the transaction then, so it is no reason to drop the copy.
#[test]
fn a_copy_stays_until_its_transaction_has_come_although_its_writer_has_given_the_scope_up() {
    let (writer, keeper, heir) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["ab", "all", "all"]);
    let link = fleet.connect(writer, keeper);
    fleet.settle();
    let store = fleet.store(writer);
    let key = RowKey::new(TABLE, store.new_row_id(TABLE, scope('a')));
    let mut draft = store.draft(&store.snapshot());
    draft
        .insert(key, Location::of(scope('a')), [(VALUE, b"strict")])
        .unwrap();
    let proposal = store.propose(draft).unwrap();
    let clerk = &fleet.nodes[&writer].clerk;
    let mut commit = Commit::begin(
        clerk,
        Strict::default(),
        &proposal,
        Box::new(|| {}),
        fleet.now,
    )
    .unwrap();
    commit
        .poll(&[required(&fleet, writer, keeper)], fleet.now)
        .unwrap();
    fleet.settle();
    fleet.links.remove(&link);
    let receipt = fleet.store(writer).decide(proposal).unwrap();
    commit.committed(&receipt, fleet.now);
    drop(commit);

    fleet.set_scopes(writer, "b");
    (0..3).for_each(|node| fleet.inform(node));
    fleet.sync(writer, heir);
    assert_eq!((fleet.rows(writer), fleet.rows(heir)), (0, 1));
    fleet.restart(writer);

    let copies = |fleet: &Fleet| {
        fleet.nodes[&keeper]
            .clerk
            .prepared_transactions()
            .unwrap()
            .len()
    };
    fleet.connect(writer, keeper);
    fleet.settle();
    assert_eq!((fleet.rows(keeper), copies(&fleet)), (0, 1));
    fleet.sync(keeper, heir);
    assert_eq!((fleet.rows(keeper), copies(&fleet)), (1, 0));
}

#[test]
fn a_crash_of_the_writer_sets_aside_the_copies_that_it_has_not_committed() {
    for is_committed in [false, true] {
        let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
        fleet.connect(0, 1);
        fleet.settle();
        let store = fleet.store(0);
        let key = RowKey::new(TABLE, store.new_row_id(TABLE, scope('a')));
        let mut draft = store.draft(&store.snapshot());
        draft
            .insert(key, Location::of(scope('a')), [(VALUE, b"strict")])
            .unwrap();
        let proposal = store.propose(draft).unwrap();
        let (clerk, wake) = (&fleet.nodes[&0].clerk, Box::new(|| {}));
        let mut commit =
            Commit::begin(clerk, Strict::default(), &proposal, wake, fleet.now).unwrap();
        commit.poll(&[required(&fleet, 0, 1)], fleet.now).unwrap();
        fleet.settle();
        fleet.links.clear();
        if is_committed {
            fleet.store(0).decide(proposal).unwrap();
        } else {
            drop(proposal);
        }
        drop(commit);

        for restarted in [0, 1] {
            fleet.restart(restarted);
            fleet.connect(0, 1);
            fleet.settle();
            let clerk = &fleet.nodes[&1].clerk;
            assert!(clerk.prepared_transactions().unwrap().is_empty());
            assert_eq!(
                clerk.stored_transactions().unwrap().is_empty(),
                is_committed
            );
            assert_eq!(fleet.rows(1) == 1, is_committed);
        }
        let clerk = &fleet.nodes[&1].clerk;
        for copy in clerk.stored_transactions().unwrap() {
            clerk
                .commit_prepared(&copy, &ScopeSet::Everything)
                .unwrap()
                .unwrap();
        }
        fleet.settle();
        assert_eq!((fleet.rows(0), fleet.rows(1)), (1, 1));
    }
}
