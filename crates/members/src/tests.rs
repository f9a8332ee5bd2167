//! What needs a forger's access to the statements, or a clock that can be moved. The tests of `net` cover the rest.

mod pins;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use siding_store::{
    ColumnId, Dependency, Dot, Item, Location, Options, Origin, RowKey, ScopeId, Store, Unindexed,
};
use tempfile::TempDir;

use crate::certificate::{Certificate, Offer, encode};
use crate::layout::{Kind, node_row, release_row};
use crate::{Caller, Invite, Membership, Refusal, Review, Rights, Scopes, Terms};

const DAY: u64 = 86_400_000_000;

struct Node {
    membership: Membership,
    store: Arc<Store>,
    clock: Arc<AtomicU64>,
    _folder: TempDir,
}

impl Node {
    fn empty() -> Self {
        Self::with_key(None)
    }

    fn with_key(key: Option<[u8; 32]>) -> Self {
        let (folder, clock) = (
            TempDir::new().unwrap(),
            Arc::new(AtomicU64::new(20_000 * DAY)),
        );
        let reading = clock.clone();
        let options = Options {
            clock: Arc::new(move || reading.load(Ordering::Relaxed)),
            key,
            ..Options::default()
        };
        let store = Arc::new(Store::open(folder.path(), options, Arc::new(Unindexed)).unwrap());
        Self {
            membership: Membership::new(store.clone()),
            store,
            clock,
            _folder: folder,
        }
    }

    fn founder() -> Self {
        let node = Self::empty();
        node.membership.found("founder").unwrap();
        node
    }

    fn with(invite: &Invite) -> Self {
        let node = Self::empty();
        node.membership.join(invite, "tablet").unwrap();
        node
    }

    fn invite(&self) -> Invite {
        self.membership
            .create_invites(&Terms::new(Scopes::only(["3"])), 1)
            .unwrap()
            .remove(0)
    }

    fn admit(&self, other: &Self) -> Result<(), Refusal> {
        let credential = other.membership.roster().credential().unwrap();
        self.membership
            .admit(other.store.node(), &credential, Caller::Peer)
            .unwrap()
            .map(drop)
    }

    /// An invite that this node signs, whether or not it may.
    fn forge_invite(&self) -> Invite {
        let (fleet, issuer, scopes) = (self.store.fleet(), self.store.node(), Scopes::Everything);
        let offer = Offer {
            fleet,
            issuer,
            slot: crate::slot::Slot::Given(9),
            scopes,
            rights: Rights::ALL,
            issued_at: 0,
            expires_at: u64::MAX,
        };
        Invite::issue(offer, self.store.key()).unwrap().0
    }

    /// Whether `judge` would accept this node's record of a certificate.
    fn may_record(&self, judge: &Self, kind: Kind, certificate: &Certificate) -> bool {
        let (key, column) = (
            node_row(certificate.claim.node),
            kind.column(&certificate.claim.invite),
        );
        self.may_state(judge, (key, column), encode(certificate))
    }

    fn may_state(&self, judge: &Self, (key, column): (RowKey, ColumnId), value: Vec<u8>) -> bool {
        let mut draft = self.store.draft(&self.store.snapshot());
        draft
            .insert(key, Location::GLOBAL, [(column, value)])
            .unwrap();
        self.store.commit(draft).unwrap();
        let cells = Vec::from_iter(
            self.store
                .snapshot()
                .document(key)
                .unwrap()
                .cell(column)
                .cloned(),
        );
        let item = Item {
            key,
            scope: ScopeId::GLOBAL,
            place: Dot::MIN,
            cells,
        };
        Review::new(judge.store.fleet(), judge.membership.roster(), &[&item])
            .unwrap()
            .check_item(&item)
            .is_ok()
    }
}

#[test]
fn an_invite_with_any_character_changed_or_missing_is_refused() {
    let text = Node::founder().invite().to_string();
    assert!(format!(" {text}\n").parse::<Invite>().is_ok());
    for index in 0..text.len() {
        let other = if &text[index..=index] == "A" {
            "B"
        } else {
            "A"
        };
        assert!(
            [&text[..index], other, &text[index + 1..]]
                .concat()
                .parse::<Invite>()
                .is_err()
        );
        assert!(text[..index].parse::<Invite>().is_err());
    }
}

#[test]
fn a_tablet_can_record_a_true_certificate_but_cannot_issue_one() {
    let founder = Node::founder();
    let tablet = Node::with(&founder.invite());
    founder.admit(&tablet).unwrap();

    let forged = tablet.forge_invite();
    assert_eq!(
        founder.admit(&Node::with(&forged)),
        Err(Refusal::UnknownIssuer)
    );
    let promotion = forged.certify(tablet.store.key(), "tablet").unwrap();
    assert!(!tablet.may_record(&founder, Kind::Witnessed, &promotion));

    let mates = founder
        .invite()
        .certify(Node::empty().store.key(), "mate")
        .unwrap();
    assert!(tablet.may_record(&founder, Kind::Witnessed, &mates));
    assert!(!tablet.may_record(&founder, Kind::Vouched, &mates));
}

#[test]
fn an_expired_invite_still_lets_in_a_node_that_a_member_saw_use_it_in_time() {
    let founder = Node::founder();
    let mate = Node::with(&founder.invite());
    founder.admit(&mate).unwrap();
    let tablet = Node::with(&founder.invite());
    founder.clock.fetch_add(8 * DAY, Ordering::Relaxed);
    assert_eq!(founder.admit(&tablet), Err(Refusal::InviteExpired));

    let claim = tablet
        .membership
        .roster()
        .enrolment()
        .unwrap()
        .unwrap()
        .certificate
        .claim;
    let stranger = Node::with(&founder.forge_invite());
    let with_witness = |witness: &Node| {
        let mut enrolment = tablet.membership.roster().enrolment().unwrap().unwrap();
        enrolment.witness = Some(crate::Witness::new(&claim, witness.store.key()));
        let mut draft = tablet.store.draft(&tablet.store.snapshot());
        draft.put_local(crate::layout::ENROLMENT_KEY, &encode(&enrolment));
        tablet.store.commit(draft).unwrap();
        founder.admit(&tablet)
    };
    assert_eq!(with_witness(&stranger), Err(Refusal::InviteExpired));
    assert_eq!(with_witness(&mate), Ok(()));
}

#[test]
fn a_release_lowers_a_dependency_and_one_of_0_4_0_does_once_it_has_a_bound() {
    let founder = Node::founder();
    let (node, membership) = (founder.store.node(), &founder.membership);
    let lane = (ScopeId::GLOBAL, Origin { node, nonce: 7 }.writer());
    let at = |position| Dependency::at(lane, position);
    let lowered = |position| membership.roster().lowered(&at(position)).unwrap().position;
    assert!(membership.release("founder", |_| vec![(at(9), 6)]).unwrap());
    assert_eq!([5, 6, 7, 9, 10].map(lowered), [5, 6, 6, 6, 10]);
    assert!(membership.release("founder", |_| vec![(at(6), 4)]).unwrap());
    assert_eq!([3, 5, 9].map(lowered), [3, 4, 4]);

    let (snapshot, key) = (founder.store.snapshot(), release_row(&at(2)));
    let mut draft = founder.store.draft(&snapshot);
    let earlier = [(Kind::Release.column(&(2_u64, node)), encode(&(at(2), node)))];
    let row = snapshot.document(key).unwrap();
    draft.update(key, &row, Location::GLOBAL, earlier).unwrap();
    founder.store.commit(draft).unwrap();
    assert_eq!([1, 2, 3].map(lowered), [1, 2, 3]);
    let is_unbounded = |it| {
        membership
            .roster()
            .is_released_without_bound(&at(it))
            .unwrap()
    };
    assert_eq!([1, 2, 3].map(is_unbounded), [true, true, false]);
    membership.bound_earlier_releases().unwrap();
    assert_eq!([1, 2, 3].map(lowered), [0, 0, 3]);
    assert!(membership.roster().releases_to_bound().unwrap().is_empty());
    assert_eq!(membership.roster().releases().unwrap().len(), 3);
}

#[test]
fn a_salvage_gives_up_nothing_that_it_has_kept() {
    let founder = Node::founder();
    let origin = Origin {
        node: founder.store.node(),
        nonce: 7,
    };
    let at = |position| Dependency::at((ScopeId::GLOBAL, origin.writer()), position);
    let mut draft = founder.store.draft(&founder.store.snapshot());
    let record = [(
        Kind::GivenUp.column(&at(9)),
        encode(&(at(9), origin, 6_u64)),
    )];
    draft
        .insert(release_row(&at(9)), Location::GLOBAL, record)
        .unwrap();
    founder.store.commit(draft).unwrap();
    let roster = founder.membership.roster();
    let lowered = |position| roster.lowered(&at(position)).unwrap().position;
    assert_eq!([5, 7, 9, 10].map(lowered), [5, 6, 6, 10]);
}

#[test]
fn a_tablet_may_give_up_only_its_own_places() {
    let founder = Node::founder();
    let tablet = Node::with(&founder.invite());
    founder.admit(&tablet).unwrap();
    let [own, other] = [&tablet, &founder].map(|it| Origin {
        node: it.store.node(),
        nonce: 7,
    });
    let may_give_up = |position, of: Origin, proof: Origin, row_of: Origin| {
        let need = |origin: Origin| Dependency::at((ScopeId::GLOBAL, origin.writer()), position);
        let slot = (release_row(&need(row_of)), Kind::GivenUp.column(&need(of)));
        tablet.may_state(&founder, slot, encode(&(need(of), proof)))
    };
    assert!(may_give_up(1, own, own, own));
    assert!(!may_give_up(2, other, other, other));
    assert!(!may_give_up(3, other, own, other));
    assert!(!may_give_up(4, own, own, other));
}

#[test]
fn a_scope_that_was_placed_on_a_depot_stays_writable_whatever_it_states_later() {
    let founder = Node::founder();
    let terms = Terms {
        may_invite: true,
        ..Terms::new(Scopes::only(["1"]))
    };
    let depot = Node::with(&founder.membership.create_invites(&terms, 1).unwrap()[0]);
    let scope = ScopeId::named("2");
    for (placed, is_held) in [(vec!["2".to_owned()], true), (Vec::new(), false)] {
        let placed = placed.into_iter().collect();
        let state = Some(crate::DepotState {
            placed,
            ..Default::default()
        });
        let statements = crate::Statements {
            state,
            marks: Vec::new(),
        };
        depot.membership.state(&statements).unwrap();
        assert_eq!(depot.membership.relinquishment().unwrap(), None);
        let mut own = depot.membership.roster().local().unwrap().unwrap();
        assert_eq!(
            (own.holdings.contains(scope), own.lapses_at),
            (is_held, None)
        );
        // As after a change of its own scopes.
        own.lapses_at = Some(0);
        assert!(own.ever_held.contains(scope) && own.writable(1).contains(scope));
    }
}

#[test]
fn a_depot_says_each_time_that_it_takes_a_scope_on_again() {
    let founder = Node::founder();
    let terms = Terms {
        may_invite: true,
        ..Terms::new(Scopes::only(["1"]))
    };
    let depot = Node::with(&founder.membership.create_invites(&terms, 1).unwrap()[0]);
    let (mut last, mut retaken) = (None, Vec::new());
    for placed in ["2", "23", "3", "32", "324", "", "3"] {
        let mut statements = crate::Statements::default();
        statements.state.get_or_insert_default().placed =
            placed.chars().map(String::from).collect();
        depot.membership.state(&statements).unwrap();
        let own = depot.membership.roster().local().unwrap().unwrap();
        if std::mem::replace(&mut last, own.retaken_at) != own.retaken_at {
            retaken.push(placed);
        }
    }
    assert_eq!(retaken, ["32", "3"]);
}

#[test]
fn the_directory_says_what_reading_every_member_would() {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    let founder = Node::founder();
    let (membership, own) = (&founder.membership, founder.store.node());
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let keys =
        Vec::from_iter((0..20).map(|it| siding_store::NodeKey::from_seed([it; 32]).unwrap()));
    let mut sizes = std::collections::BTreeSet::new();
    for _ in 0..300 {
        founder.clock.fetch_add(1_000_000, Ordering::Relaxed);
        let key = keys.choose(&mut random).unwrap();
        let scopes = Scopes::only([0, 1].map(|_| random.random_range(0..4).to_string()));
        match random.random_range(0..4) {
            0 => _ = membership.revoke(&key.id().to_string()),
            1 => _ = membership.set_scopes(&key.id().to_string(), &scopes),
            _ => {
                let terms = Terms {
                    may_invite: random.random_ratio(1, 4),
                    ..Terms::new(scopes)
                };
                let invite = membership.create_invites(&terms, 1).unwrap().remove(0);
                let credential = invite.credential(key, &random.random_range(0..12).to_string());
                _ = membership
                    .admit(key.id(), &credential.unwrap(), Caller::Peer)
                    .unwrap();
            }
        }
        if random.random() {
            continue;
        }
        let roster = membership.roster();
        let standing = roster.standing(roster.members().unwrap(), own).unwrap();
        let expected = BTreeMap::from_iter(standing.into_iter().map(|it| (it.node, it.holdings)));
        let mut directory = membership.directory().unwrap();
        assert_eq!(BTreeMap::from_iter(directory.standing()), expected);
        let afresh = Membership::new(founder.store.clone());
        let census = afresh.directory().unwrap().census();
        assert_eq!(format!("{:?}", directory.census()), format!("{census:?}"));
        sizes.insert(expected.len());
    }
    assert!(sizes.len() > 5);
}

#[test]
fn a_change_of_scopes_replaces_only_those_of_its_own_run_and_keeps_what_they_gave() {
    let founder = Node::founder();
    let tablet = Node::with(&founder.invite());
    founder.admit(&tablet).unwrap();
    let node = tablet.store.node();
    let changes = || {
        let row = founder.store.snapshot().document(node_row(node)).unwrap();
        row.columns()
            .filter(|it| Kind::Rescoping.has(it.column))
            .count()
    };
    for scope in ["4", "5", "4", "6"] {
        founder
            .membership
            .set_scopes("tablet", &Scopes::only([scope]))
            .unwrap();
    }
    assert_eq!(changes(), 1);
    let next_run = Membership::new(founder.store.clone());
    next_run.set_scopes("tablet", &Scopes::only(["7"])).unwrap();
    assert_eq!(changes(), 2);
    let member = next_run.roster().member(node).unwrap().unwrap();
    assert_eq!(member.scopes, Scopes::only(["7"]));
    assert_eq!(
        member.ever_held,
        Scopes::only(["3", "4", "5", "6", "7"]).holdings()
    );
}

#[test]
fn a_hand_over_counts_only_for_the_present_terms_and_cannot_be_taken_back() {
    let founder = Node::founder();
    let tablet = Node::with(&founder.invite());
    founder.admit(&tablet).unwrap();
    let (membership, node) = (&founder.membership, tablet.store.node());
    let present_word = || {
        let history = membership.roster().history(node).unwrap();
        history.relinquishment(history.certificates[0].claim.invite)
    };
    let old_word = present_word();
    membership
        .set_scopes("tablet", &Scopes::only(["4"]))
        .unwrap();
    let after_word = |word| {
        membership.note_relinquishment(node, word).unwrap();
        membership.roster().member(node).unwrap().unwrap()
    };
    assert_eq!(after_word(old_word).lapses_at, None);
    let member = after_word(present_word());
    assert!(member.lapses_at.is_some());
    assert_eq!(after_word(old_word).lapses_at, member.lapses_at);
}

#[test]
fn the_directory_has_what_a_repair_brings_as_soon_as_that_is_announced() {
    let founder = Node::founder();
    let tablet = Node::with(&founder.invite());
    founder.admit(&tablet).unwrap();
    founder.membership.revoke("tablet").unwrap();
    let (store, node) = (&founder.store, tablet.store.node());
    let (sound, history) = (
        store.snapshot(),
        founder.membership.roster().history(node).unwrap(),
    );
    let rows = [
        node_row(node),
        crate::layout::invite_row(history.certificates[0].claim.invite),
    ];
    store.lose_rows(rows.into()).unwrap();

    let next_run = Arc::new(Membership::new(store.clone()));
    assert!(!next_run.directory().unwrap().is_standing(node));
    let (listener, (answer, answers)) = (Arc::downgrade(&next_run), std::sync::mpsc::channel());
    store.listen(move |_| {
        if let Some(membership) = listener.upgrade() {
            _ = answer.send(membership.directory().unwrap().is_standing(node));
        }
    });
    for (key, is_standing) in rows.into_iter().zip([true, false]) {
        let mut batch = store.batch();
        batch.add_row(key, sound.document(key).unwrap()).unwrap();
        let mut repair = siding_store::Publication::new(vec![batch], Default::default());
        repair.mends = Some(store.snapshot().sequence());
        store.publish(repair).unwrap();
        assert_eq!(answers.try_iter().last(), Some(is_standing));
    }
}

#[test]
fn a_node_obeys_a_wipe_order_only_if_a_depot_of_its_fleet_has_signed_it_for_this_enrolment() {
    let founder = Node::founder();
    let (tablet, mate) = (Node::with(&founder.invite()), Node::with(&founder.invite()));
    let row_of = |node: &Node| {
        let credential = node.membership.credential().unwrap();
        crate::layout::invite_row(credential.certificate().claim.invite)
    };
    let obeys = |target: &Node, row, bearer: &Node, signer: &Node| {
        let credential = bearer.membership.credential().unwrap();
        let order = crate::WipeOrder::new(target.store.node(), row, credential, signer.store.key());
        tablet.membership.roster().must_obey(&order).unwrap()
    };
    let (own, stranger, impostor) = (
        row_of(&tablet),
        Node::founder(),
        Node::with(&mate.forge_invite()),
    );
    assert!(obeys(&tablet, own, &founder, &founder));
    assert!(!obeys(&tablet, own, &founder, &mate));
    for signer in [&mate, &stranger, &impostor] {
        assert!(!obeys(&tablet, own, signer, signer));
    }
    assert!(!obeys(&mate, row_of(&mate), &founder, &founder));
    assert!(!obeys(&tablet, row_of(&mate), &founder, &founder));
}

#[test]
fn a_tablet_may_state_its_own_level_and_nothing_else_about_releases() {
    let founder = Node::founder();
    let tablet = Node::with(&founder.invite());
    founder.admit(&tablet).unwrap();
    let is_taken = |key: RowKey, column, value: Vec<u8>| {
        let (store, snapshot) = (&tablet.store, tablet.store.snapshot());
        let mut draft = store.draft(&snapshot);
        let seen = snapshot.document(key).unwrap();
        draft
            .update(key, &seen, Location::GLOBAL, [(column, value)])
            .unwrap();
        store.commit(draft).unwrap();
        let item = Item {
            key,
            scope: ScopeId::GLOBAL,
            place: Dot::MIN,
            cells: store.snapshot().document(key).unwrap().into_all_cells(),
        };
        let review = Review::new(store.fleet(), founder.membership.roster(), &[&item]).unwrap();
        review.check_item(&item).is_ok()
    };
    let (own, level) = (node_row(tablet.store.node()), crate::layout::LEVEL);
    assert!(is_taken(own, level, vec![1]) && is_taken(own, level, vec![2]));
    assert!(!is_taken(own, level, vec![1; 1000]));
    assert!(!is_taken(node_row(founder.store.node()), level, vec![1]));
    let feature = crate::Feature {
        level: crate::Level(1),
        name: "later".to_owned(),
    };
    assert!(!is_taken(
        feature.row(),
        crate::Feature::STATEMENT,
        encode(&feature)
    ));
}
