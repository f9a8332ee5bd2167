//! The statements that 0.6.0 signs, which every release that syncs with it must read and believe. See docs/testing.md.

use siding_store::{Document, NodeKey, ScopeSet};

use super::*;
use crate::{Credential, Expulsion, Feature, LastFullDepot, Level, Remains, Restriction, layout};

/// The founder's key, a tablet's key and invite, the rows of the membership, and what travels outside those.
type Sample = (
    [u8; 32],
    ([u8; 32], String),
    Vec<(RowKey, Vec<u8>)>,
    (Credential, Expulsion, Vec<Restriction>),
);

fn take_sample() -> Sample {
    let founder = Node::founder();
    let (invite, other) = (founder.invite(), Node::empty());
    let tablet = Node::with(&invite);
    other.membership.join(&founder.invite(), "other").unwrap();
    let membership = &founder.membership;
    founder.admit(&tablet).unwrap();
    founder.admit(&other).unwrap();
    membership
        .set_scopes("other", &Scopes::only(["4"]))
        .unwrap();
    membership.note_level(other.store.node(), Level(1)).unwrap();
    let feature = Feature {
        level: Level(1),
        name: "later".to_owned(),
    };
    membership.enable(&feature).unwrap();
    (membership.revoke_with("tablet", LastFullDepot::Keep, Remains::Wipe, |_| false)).unwrap();

    let mut rows = Vec::new();
    for table in [Feature::TABLE, layout::NODES, layout::INVITES] {
        let documents = founder.store.snapshot().rows(table).documents();
        for (key, row) in documents.map(Result::unwrap) {
            let mut bytes = Vec::new();
            row.encode(&mut bytes);
            rows.push((key, bytes));
        }
    }
    let credential = tablet.membership.credential().unwrap();
    let (node, seat) = (tablet.store.node(), credential.seat());
    let expulsion = Expulsion::new(node, seat, Refusal::Revoked, founder.store.key()).unwrap();
    let restrictions = membership
        .roster()
        .restrictions(&ScopeSet::Everything)
        .unwrap();
    (
        founder.store.key().secret(),
        (tablet.store.key().secret(), invite.to_string()),
        rows,
        (credential, expulsion, restrictions),
    )
}

#[test]
fn statements_that_are_pinned_are_read_and_believed() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/src/tests/level-0.statements");
    if std::env::var_os("SIDING_WRITE_PINS").is_some() {
        std::fs::write(path, encode(&take_sample())).unwrap();
    }
    let sample: Sample = layout::decode(&std::fs::read(path).unwrap()).unwrap();
    let (founder, (key, invite), rows, (credential, expulsion, restrictions)) = sample;
    let fleet = crate::certificate::fleet_of(NodeKey::from_seed(founder).unwrap().id());

    let tablet = Node::with_key(Some(key));
    let (membership, node) = (&tablet.membership, tablet.store.node());
    membership.join(&invite.parse().unwrap(), "tablet").unwrap();
    assert_eq!(membership.credential().unwrap(), credential);

    let items = Vec::from_iter(rows.into_iter().map(|(key, row)| Item {
        key,
        scope: ScopeId::GLOBAL,
        place: Dot::MIN,
        cells: Document::decode(&row).unwrap().into_all_cells(),
    }));
    let review = Review::new(fleet, membership.roster(), &Vec::from_iter(&items)).unwrap();
    for item in &items {
        review.check_item(item).unwrap();
        assert!((item.cells.iter()).all(|cell| cell.verified_signer(fleet, item.key).is_some()));
    }
    let feature = Feature::stated_in(items[0].key, &items[0].cells).unwrap();
    assert_eq!(
        (feature.level, &*feature.name, feature.row()),
        (Level(1), "later", items[0].key)
    );

    let roster = review.roster();
    let members = roster.arriving_members().unwrap();
    let other = members.iter().find(|it| it.name == "other").unwrap();
    assert_eq!(
        (&other.scopes, other.level),
        (&Scopes::only(["4"]), Level(1))
    );
    assert_eq!(
        roster.member(node).unwrap().unwrap().shut_out,
        Some(Refusal::Revoked)
    );
    assert!(expulsion.is_authentic() && roster.confirms(&expulsion).unwrap());
    assert_eq!(restrictions.len(), 3);
    assert!((restrictions.iter()).all(|it| it.is_authentic(fleet) && roster.knows(it).unwrap()));
    let order = roster.wipe_order(&credential).unwrap().unwrap();
    assert!(membership.roster().must_obey(&order).unwrap());
}
