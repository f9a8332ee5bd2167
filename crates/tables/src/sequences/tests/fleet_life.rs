//! A fleet's life, on the real membership and the real counts, with no network.
//!
//! One depot acts at a time, on a store that has all that the one before it had. Tablets have no stores.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_members::{Caller, Invite, Member, Membership, Scopes, Terms as InviteTerms};
use siding_store::{NodeId, NodeKey, Options, Publication, ScopeId, Store, Unindexed};
use siding_store::{VersionVector, WriterId};
use tempfile::TempDir;

use super::{SERIAL_MAX, next, sequence, terms};
use crate::schema::catalog::Sequence;
use crate::schema::shares::address_set::AddressSet;
use crate::schema::shares::layout::{Lane, RANK_LIMIT};
use crate::schema::shares::loans::Need;
use crate::sequences::count::{Count, Terms};

const DEPOTS: usize = 40;
const REPLACEMENTS: usize = 2;
/// By each depot, which makes 6,000.
const ENROLMENTS: usize = 50;
const RESERVE: u64 = 250_000;

struct Depot {
    membership: Membership,
    store: Arc<Store>,
    _folder: TempDir,
}

impl Depot {
    fn empty() -> Self {
        let folder = TempDir::new().unwrap();
        let options = Options {
            threads: 2,
            ..Options::default()
        };
        let store = Arc::new(Store::open(folder.path(), options, Arc::new(Unindexed)).unwrap());
        Self {
            membership: Membership::new(store.clone()),
            store,
            _folder: folder,
        }
    }

    fn invite(&self, scopes: Scopes, count: usize) -> Vec<Invite> {
        self.membership
            .create_invites(&InviteTerms::new(scopes), count)
            .unwrap()
    }

    /// A new depot, with its first copy.
    fn enrol(&self, invite: &Invite, name: &str) -> Self {
        let new = Self::empty();
        new.membership.join(invite, name).unwrap();
        let credential = new.membership.credential().unwrap();
        self.membership
            .admit(new.store.node(), &credential, Caller::Peer)
            .unwrap()
            .unwrap();

        let (snapshot, mut batch) = (self.store.snapshot(), new.store.batch());
        for row in snapshot.all_documents() {
            let (key, document) = row.unwrap();
            batch.add_row(key, document).unwrap();
        }
        let mut heads = VersionVector::new();
        for head in snapshot.heads(ScopeId::GLOBAL, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = head.unwrap();
            heads.insert((ScopeId::GLOBAL, writer), head);
        }
        new.store
            .publish(Publication::new(vec![batch], heads))
            .unwrap();
        new
    }
}

/// Who has been given which values of one `serial`.
struct Values {
    sequence: Sequence,
    given: AddressSet,
    /// As the rows of the loans tell it to every depot.
    lent: AddressSet,
    /// The fewest values that a tablet went offline with.
    least: u64,
}

impl Values {
    fn terms(&self, member: &Member) -> Terms {
        Terms {
            seat: member.seat,
            slot: member.slot,
            ..terms(&self.sequence, SERIAL_MAX, 0)
        }
    }

    fn give(&mut self, values: &AddressSet) {
        for range in values.ranges() {
            assert_eq!(self.given.first_in(&range), None, "a value is given twice");
        }
        self.given.insert_all(values);
    }

    /// Gives a new node its lane, or what the `lenders` answer to its requests.
    fn supply(&mut self, node: &Member, lenders: &[(Member, Vec<u16>)], fleet: u64) {
        let (terms, mut count) = (self.terms(node), Count::new(&self.sequence));
        if let Some(slot) = node.slot {
            let lane = terms
                .layout
                .addresses_from(Lane::of_slot(slot), -RANK_LIMIT);
            self.give(&vec![lane].into());
        }
        for (lender, inherited) in lenders {
            let left = count.left(&terms);
            if left < RESERVE * 3 / 4 {
                let need = Need {
                    wanted: RESERVE - left,
                    left,
                    taken: 0,
                };
                let (their_terms, mut bank) = (self.terms(lender), Count::new(&self.sequence));
                bank.share_mut(&their_terms).lent = self.lent.clone();
                let loan =
                    bank.answer(&their_terms, 0, inherited, need, fleet, &Default::default());
                self.give(&loan);
                self.lent.insert_all(&loan);
                count.share_mut(&terms).borrowed.insert_all(&loan);
            }
        }
        self.least = self.least.min(count.left(&terms));
        assert!(
            next(&mut count, &terms).is_some(),
            "{} has no value",
            node.name
        );
    }
}

/// The acting depot enrols its tablets. Each is answered by that depot and by the founder or its heir.
fn enrol_tablets(depot: &Depot, standing: &[NodeId], values: &mut Values) {
    let mut tablets = Vec::new();
    for invite in depot.invite(Scopes::only(["3"]), ENROLMENTS) {
        let key = NodeKey::from_seed(rand::random()).unwrap();
        let credential = invite.credential(&key, &key.id().to_string()).unwrap();
        depot
            .membership
            .admit(key.id(), &credential, Caller::Peer)
            .unwrap()
            .unwrap();
        tablets.push(key.id());
    }
    depot.membership.review_slots().unwrap();

    let roster = depot.membership.roster();
    let member = |node| roster.member(node).unwrap().unwrap();
    let lender = |node| (member(node), roster.inherited_slots(node).unwrap());
    // The founder and each of its heirs have the first place.
    let lenders = [lender(depot.store.node()), lender(standing[0])];
    assert!(
        lenders[1].0.seat == 0 || lenders[1].1.contains(&0),
        "the founder has no heir"
    );
    for node in tablets.into_iter().chain([depot.store.node()]) {
        values.supply(&member(node), &lenders, roster.size());
    }
}

#[test]
fn every_tablet_can_insert_through_a_fleets_life() {
    let mut values = Values {
        sequence: sequence(1, 1, SERIAL_MAX),
        given: AddressSet::default(),
        lent: AddressSet::default(),
        least: u64::MAX,
    };
    let mut depot = Depot::empty();
    let mut names = Vec::from_iter((0..DEPOTS).map(|place| format!("depot-{place}")));
    depot.membership.found(&names[0]).unwrap();
    let mut standing = vec![depot.store.node()];
    let invites = depot.invite(Scopes::Everything, DEPOTS - 1);
    enrol_tablets(&depot, &standing, &mut values);
    for (invite, name) in invites.iter().zip(&names[1..]) {
        depot = depot.enrol(invite, name);
        standing.push(depot.store.node());
        enrol_tablets(&depot, &standing, &mut values);
    }

    for round in 0..REPLACEMENTS {
        for place in 0..DEPOTS {
            // Some move to a new server and revoke the old. The others are emptied, and keep their names.
            let is_moved = (place + round) % 2 == 0;
            let old_name = names[place].clone();
            if is_moved {
                names[place] = format!("server-{place}-{round}");
            }
            depot = depot.enrol(&depot.invite(Scopes::Everything, 1)[0], &names[place]);
            if is_moved {
                depot.membership.revoke(&old_name).unwrap();
            }
            depot.membership.note_namesakes().unwrap();
            standing[place] = depot.store.node();
            enrol_tablets(&depot, &standing, &mut values);
        }
    }

    let roster = depot.membership.roster();
    let mut heirs = BTreeMap::new();
    for node in standing {
        for slot in roster.inherited_slots(node).unwrap() {
            assert_eq!(heirs.insert(slot, node), None, "slot {slot} has two heirs");
        }
    }
    println!("the poorest tablet had {} values", values.least);
    assert!(values.least > 5_000);
}
