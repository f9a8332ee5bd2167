//! Nodes of two releases: the level of a connection, and what a node that is too old for a feature still does.

use std::time::Duration;

use bytes::Bytes;
use siding_members::{Feature, Level, TEST_FEATURE};
use siding_store::Location;
use siding_sync::{Authority, Error, Stream};

use crate::fleet::{Fleet, Tuning};
use crate::link::TAP;
use crate::relays::settle_without;
use crate::undertaker::tombstones;

impl Fleet {
    pub fn level(&self, node: usize) -> Level {
        self.nodes[&node].membership.level(&self.id(node))
    }

    /// Has every node speak the first level, until it is upgraded. No link may have been made yet.
    pub fn run_first_level(&self) {
        self.run_level(Level::FIRST);
    }

    /// The same for any level.
    pub fn run_level(&self, level: Level) {
        let ids = self.nodes.keys().map(|node| self.id(*node));
        self.levels.lock().extend(ids.map(|id| (id, level)));
    }

    pub fn upgrade(&mut self, node: usize) {
        self.levels.lock().insert(self.id(node), Level::TEST);
        self.restart(node);
    }

    pub fn has_feature(&self, node: usize) -> bool {
        !self.nodes[&node].membership.features().unwrap().is_empty()
    }

    pub fn enable_feature(&self, node: usize) {
        let feature = Feature {
            level: Level::TEST,
            name: TEST_FEATURE.to_owned(),
        };
        let (store, statement) = (self.store(node), postcard::to_stdvec(&feature).unwrap());
        let mut draft = store.draft(&store.snapshot());
        let cells = [(Feature::STATEMENT, statement)];
        draft
            .insert(feature.row(), Location::GLOBAL, cells)
            .unwrap();
        store.commit(draft).unwrap();
    }

    /// Syncs the two, and returns the bulk frames that either has sent.
    fn frames_of_sync(&mut self, dialler: usize, listener: usize) -> Vec<Bytes> {
        TAP.set(Some(Vec::new()));
        self.sync(dialler, listener);
        let frames = TAP.take().unwrap().into_iter();
        frames
            .filter(|it| it.0 == Stream::Bulk)
            .map(|it| it.1)
            .collect()
    }
}

fn is_of_test_level(frame: &Bytes) -> bool {
    Stream::Bulk.level_of(frame).unwrap() == Level::TEST
}

/// A depot and two tablets, of which these are upgraded.
fn crew(upgraded: &[usize]) -> Fleet {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "a"]);
    fleet.run_first_level();
    upgraded.iter().for_each(|node| fleet.upgrade(*node));
    fleet
}

#[test]
fn a_relay_in_a_later_encoding_is_passed_on_in_the_peers_own() {
    let mut fleet = crew(&[0, 1]);
    fleet.insert(0, "a", 1);
    for tablet in [1, 2] {
        fleet.nodes[&tablet].replica.set_alone(true);
        fleet.insert(tablet, "a", 600);
        fleet.connect(tablet, 0);
    }
    // Each link checks the level of its frames, and the depot has not merged these rows.
    let _merging = settle_without(&mut fleet, &[0], |task| !task.is_small());
    assert_eq!([0, 1, 2].map(|node| fleet.rows(node)), [1, 1201, 1201]);
}

#[test]
fn a_frame_above_the_agreed_level_neither_leaves_nor_is_taken() {
    let mut fleet = crew(&[0, 1]);
    fleet.insert(1, "a", 1);
    let mut frames = fleet.frames_of_sync(1, 0).into_iter();
    let frame = frames.find(is_of_test_level).unwrap();
    let checked = Stream::Bulk.check(&frame, Level::FIRST);
    assert!(matches!(checked, Err(Error::AboveLevel)));
    let (link, now) = (fleet.connect(1, 2), fleet.now);
    let received = fleet.link(link).ends[1].session.receive_bulk(&frame, now);
    assert!(matches!(received, Err(Error::Malformed(_))));
}

#[test]
fn a_node_that_is_too_old_delivers_gets_nothing_and_catches_up_once_upgraded() {
    for (dialler, listener) in [(2, 0), (0, 2)] {
        let mut fleet = crew(&[0, 1]);
        let link = fleet.connect(dialler, listener);
        fleet.settle();
        fleet.enable_feature(0);
        fleet.insert(0, "a", 1000);
        fleet.insert(2, "a", 1000);
        fleet.settle();
        assert_eq!([fleet.rows(0), fleet.rows(2)], [2000, 1000]);
        let old = usize::from(listener == 2);
        assert_eq!(fleet.status(link, old).too_old_for.len(), 1);
        assert_eq!(fleet.status(link, 1 - old).peer_too_old_for.len(), 1);
        assert!(fleet.store(2).unsynced(&|_| true).is_none());

        fleet.upgrade(2);
        fleet.sync(dialler, listener);
        assert!(fleet.agree(0, 2, "a*"));
    }
}

#[test]
fn a_node_that_is_too_old_delivers_through_a_mate_of_either_release() {
    for upgraded in [&[0, 1][..], &[0]] {
        let mut fleet = crew(upgraded);
        fleet.enable_feature(0);
        fleet.insert(0, "a", 7);
        fleet.sync(1, 0);
        fleet.insert(2, "a", 1000);
        fleet.sync(2, 1);
        fleet.sync(1, 0);
        assert_eq!([fleet.rows(0), fleet.rows(2)], [1007, 1000]);
    }
}

#[test]
fn a_batch_with_an_unknown_feature_is_refused_and_the_node_still_delivers() {
    let mut fleet = crew(&[0, 2]);
    fleet.enable_feature(0);
    fleet.insert(0, "a", 1000);
    let link = fleet.connect(2, 0);
    // The depot takes it for a later release than it is.
    fleet.levels.lock().insert(fleet.id(2), Level::FIRST);
    fleet.insert(2, "a", 3);
    fleet.settle();
    assert!(!fleet.has_feature(2));
    assert_eq!([fleet.rows(0), fleet.rows(2)], [1003, 3]);
    assert_eq!(fleet.status(link, 0).too_old_for.len(), 1);
    assert!(fleet.staging_files(2).is_empty());
}

#[test]
fn a_node_that_is_too_old_holds_up_no_collection_and_brings_no_row_back() {
    let mut fleet = crew(&[0, 1]);
    let keys = fleet.insert(0, "a", 10);
    fleet.connect(1, 0);
    fleet.connect(2, 0);
    fleet.settle();
    fleet.enable_feature(0);
    let (store, snapshot) = (fleet.store(0), fleet.store(0).snapshot());
    let mut draft = store.draft(&snapshot);
    for key in &keys {
        draft
            .delete(*key, &snapshot.document(*key).unwrap(), &[])
            .unwrap();
    }
    store.commit(draft).unwrap();
    drop(snapshot);
    fleet.settle();
    assert!(tombstones(&fleet) > 0);
    for _ in 0..16 {
        fleet.pass(Duration::from_secs(5));
        for node in fleet.nodes.values() {
            node.replica.collect(Duration::from_secs(1)).unwrap();
        }
        fleet.settle();
    }
    assert_eq!((tombstones(&fleet), fleet.rows(2)), (0, 10));

    fleet.upgrade(2);
    fleet.sync(2, 0);
    assert_eq!([fleet.rows(0), fleet.rows(2)], [0, 0]);
}
