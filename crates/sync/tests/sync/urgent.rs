//! What an urgent transaction passes, what it takes along, and what it waits for. No batch moves in these tests until they end.

use std::collections::BTreeSet;
use std::time::Duration;

use siding_store::{Assignment, BlobId, ColumnId, Location, RowKey, ScopeId, TableId, WriteSet};

use crate::blobs::{PHOTOS, draft_photo, noise};
use crate::collection::{collect, collect_hastily, delete, relocate};
use crate::fleet::{Fleet, TABLE, Tuning, UNIQUE_TABLE, VALUE, scope};
use crate::ledger::lost_updates;
use crate::link::Step;
use crate::relays::settle_without;
use crate::undertaker::tombstones;

const DEPOT: usize = 0;
const TABLET: usize = 1;
const MATE: usize = 2;
const OTHER_DEPOT: usize = 3;
/// A column that is no key.
const NOTE: ColumnId = ColumnId(VALUE.0 + 1);

/// Every node has the returned rows of scope a.
fn fleet_of(scopes: &[&str]) -> (Fleet, Vec<RowKey>) {
    let mut fleet = Fleet::new(Tuning::REAL, scopes);
    let old = fleet.insert(DEPOT, "a", 4);
    for node in 1..scopes.len() {
        fleet.sync(node, DEPOT);
    }
    (fleet, old)
}

fn crew() -> (Fleet, Vec<RowKey>) {
    fleet_of(&["all", "a", "a", "all"])
}

impl Fleet {
    pub(crate) fn commit_with<T>(
        &mut self,
        node: usize,
        write: impl FnOnce(&Self, &mut WriteSet) -> T,
    ) -> T {
        self.pass(Duration::from_millis(1));
        let store = self.store(node);
        let mut draft = store.draft(&store.snapshot());
        let outcome = write(self, &mut draft);
        store.commit(draft).unwrap();
        outcome
    }

    fn urgently<T>(&mut self, node: usize, write: impl FnOnce(&Self, &mut WriteSet) -> T) -> T {
        self.commit_with(node, |fleet, draft| {
            draft.make_urgent();
            write(fleet, draft)
        })
    }

    fn add(&self, node: usize, draft: &mut WriteSet, location: Location, key: &[u8]) -> RowKey {
        let row = RowKey::new(TABLE, self.store(node).new_row_id(TABLE, location.scope));
        draft.insert(row, location, [(VALUE, key)]).unwrap();
        row
    }

    fn note(&self, node: usize, draft: &mut WriteSet, key: RowKey, note: &[u8]) {
        let seen = self.store(node).snapshot().document(key).unwrap();
        let (location, values) = (seen.location().unwrap(), [(NOTE, note, Assignment::Change)]);
        (draft.assign(key, &seen, location, values, &|_, _| false)).unwrap();
    }

    /// An urgent insert into scope a.
    fn alarm(&mut self, node: usize) -> RowKey {
        let key = self.real_time().to_be_bytes();
        self.urgently(node, |it, draft| it.add(node, draft, in_scope('a'), &key))
    }

    /// Lets all happen but that a batch crosses a link.
    fn pass_backlogs(&mut self) {
        let mut has_moved = true;
        while has_moved {
            has_moved = self.publish();
            for node in self.nodes.values() {
                node.replica.blobs().tend(self.now).unwrap();
            }
            for link in self.links.values_mut() {
                has_moved |= link.exhaust(&Step::AHEAD_OF_BATCHES, self.now).unwrap();
                has_moved |= link.exhaust(&Step::BLOBS, self.now).unwrap();
            }
        }
    }

    /// Lets everything happen, but that only one slice of a large value crosses a link at a time.
    fn trickle_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let mut steps = [&Step::SENDING[..], &Step::DELIVERING].concat();
        steps.retain(|step| !matches!(step, Step::SendBlobData));
        for _ in 0..1000 {
            if is_done(self) {
                return;
            }
            while self.publish() {}
            for node in self.nodes.values() {
                node.replica.blobs().tend(self.now).unwrap();
            }
            for link in self.links.values_mut() {
                while link.exhaust(&steps, self.now).unwrap() {}
                for end in [0, 1] {
                    link.step(end, Step::SendBlobData, self.now).unwrap();
                }
            }
        }
        panic!("it never happened");
    }

    fn connect_all(&mut self) {
        for node in 1..self.nodes.len() {
            self.connect(node, DEPOT);
        }
        self.pass_backlogs();
    }

    fn is_shown(&self, node: usize, key: RowKey) -> bool {
        let row = self.store(node).snapshot().document(key).unwrap();
        row.is_visible()
    }

    fn note_of(&self, node: usize, key: RowKey) -> Option<String> {
        let row = self.store(node).snapshot().document(key).unwrap();
        Some(String::from_utf8(row.value(NOTE)?.to_vec()).unwrap())
    }

    #[track_caller]
    fn assert_all_agree_in_the_end(&mut self) {
        self.settle();
        for node in 1..self.nodes.len() {
            assert!(self.agree(DEPOT, node, "*a"), "node {node} differs");
        }
        assert!(self.links.keys().all(|it| self.status(*it, 0).in_sync));
    }
}

fn in_scope(name: char) -> Location {
    Location::of(scope(name))
}

#[test]
fn it_passes_the_backlog_on_every_hop() {
    let (mut fleet, _) = crew();
    let backlogs = [TABLET, DEPOT].map(|node| fleet.insert(node, "a", 3000)[0]);
    let alarms = [TABLET, DEPOT, OTHER_DEPOT].map(|node| fleet.alarm(node));
    fleet.connect_all();
    let later = fleet.alarm(MATE);
    fleet.pass_backlogs();
    for node in 0..4 {
        assert!(alarms.iter().all(|it| fleet.is_shown(node, *it)) && fleet.is_shown(node, later));
    }
    assert!(!fleet.is_shown(DEPOT, backlogs[0]) && !fleet.is_shown(MATE, backlogs[1]));
    fleet.assert_all_agree_in_the_end();
}

#[test]
fn a_depot_keeps_it_through_a_restart_for_a_mate_that_comes_later_but_not_for_ever() {
    for (days, is_kept) in [(13, true), (15, false)] {
        let (mut fleet, _) = crew();
        let alarm = fleet.alarm(TABLET);
        fleet.restart(TABLET);
        fleet.sync(TABLET, DEPOT);
        fleet.pass(Duration::from_secs(days * 24 * 3600));
        fleet.restart(DEPOT);
        let depot = &fleet.nodes[&DEPOT].replica;
        depot.collect(Duration::from_secs(5)).unwrap();
        let stored = fleet.store(DEPOT).snapshot().parcels().count();
        assert_eq!(stored, usize::from(is_kept));
        fleet.connect_all();
        assert_eq!(fleet.is_shown(MATE, alarm), is_kept);
        fleet.assert_all_agree_in_the_end();
    }
}

#[test]
fn it_takes_along_the_whole_transactions_that_inserted_its_row_and_its_parent() {
    let (mut fleet, old) = crew();
    let [with_row, with_parent] = [(); 2].map(|()| fleet.insert(TABLET, "a", 2));
    // Nothing is left of the first transaction's value in this row.
    fleet.update(TABLET, &[with_row[1], old[0]], b"overwritten");
    let child = fleet.urgently(TABLET, |it, draft| {
        it.note(TABLET, draft, with_row[0], b"broken");
        let parent = Some(with_parent[0]);
        let location = Location {
            parent,
            ..in_scope('a')
        };
        it.add(TABLET, draft, location, b"child")
    });
    fleet.connect_all();
    for node in [DEPOT, MATE] {
        let rows = [&with_row[..], &with_parent, &[child]].concat();
        assert!(rows.iter().all(|it| fleet.is_shown(node, *it)));
        let partner = fleet.store(node).snapshot().document(with_row[1]).unwrap();
        assert_eq!(
            partner.value(VALUE).unwrap().len(),
            16,
            "as it was inserted"
        );
    }
    fleet.assert_all_agree_in_the_end();
}

#[test]
fn it_passes_what_it_overwrote_and_no_replaced_value_is_listed_as_lost() {
    let (mut fleet, old) = crew();
    fleet.commit_with(MATE, |it, draft| it.note(MATE, draft, old[0], b"first"));
    fleet.sync(MATE, DEPOT);
    fleet.sync(TABLET, DEPOT);
    fleet.commit_with(TABLET, |it, draft| {
        it.note(TABLET, draft, old[0], b"second");
        it.note(TABLET, draft, old[1], b"second");
    });
    fleet.pass(Duration::from_secs(10));
    fleet.urgently(TABLET, |it, draft| it.note(TABLET, draft, old[0], b"third"));
    fleet.commit_with(DEPOT, |it, draft| it.note(DEPOT, draft, old[2], b"unseen"));
    fleet.pass(Duration::from_secs(10));
    fleet.urgently(TABLET, |it, draft| it.note(TABLET, draft, old[2], b"blind"));
    fleet.connect_all();

    assert_eq!(fleet.note_of(DEPOT, old[0]).unwrap(), "third");
    assert_eq!(fleet.note_of(DEPOT, old[1]), None);
    let lost = |key| {
        let row = fleet.store(DEPOT).snapshot().document(key).unwrap();
        Vec::from_iter(row.unshown_edits().iter().map(|it| it.value.to_vec()))
    };
    assert!(lost(old[0]).is_empty());
    assert_eq!(lost(old[2]), [b"unseen"]);
    fleet.assert_all_agree_in_the_end();
}

#[test]
fn it_waits_for_another_nodes_write_that_it_read_and_holds_up_no_other() {
    let (mut fleet, old) = crew();
    fleet.commit_with(MATE, |it, draft| it.note(MATE, draft, old[0], b"read"));
    fleet.sync(MATE, TABLET);
    fleet.urgently(TABLET, |it, draft| {
        let read = it.store(TABLET).snapshot().document(old[0]).unwrap();
        draft.depend_on(&read, |column| column == NOTE);
        it.note(TABLET, draft, old[1], b"made from it");
    });
    let alarm = fleet.alarm(TABLET);
    let link = fleet.connect(TABLET, DEPOT);
    fleet.pass_backlogs();
    assert!(fleet.is_shown(DEPOT, alarm) && fleet.note_of(DEPOT, old[1]).is_none());

    fleet.link(link).is_silent = true;
    fleet.sync(MATE, DEPOT);
    fleet.link(link).is_silent = false;
    fleet.pass_backlogs();
    assert_eq!(fleet.note_of(DEPOT, old[1]).unwrap(), "made from it");
}

#[test]
fn it_can_rest_on_another_nodes_urgent_transaction() {
    let (mut fleet, _) = crew();
    let alarm = fleet.alarm(TABLET);
    fleet.sync(TABLET, DEPOT);
    fleet.urgently(DEPOT, |it, draft| it.note(DEPOT, draft, alarm, b"seen"));
    fleet.connect_all();
    assert_eq!(fleet.note_of(MATE, alarm).unwrap(), "seen");
    fleet.assert_all_agree_in_the_end();
}

#[test]
fn it_comes_with_or_waits_for_the_delete_that_freed_its_key() {
    for node in [TABLET, DEPOT] {
        let (mut fleet, _) = crew();
        let add = |fleet: &Fleet, draft: &mut WriteSet, node, key: u8| {
            let id = fleet.store(node).new_row_id(UNIQUE_TABLE, scope('a'));
            let row = RowKey::new(UNIQUE_TABLE, id);
            draft.insert(row, in_scope('a'), [(VALUE, [key])]).unwrap();
            row
        };
        let old = fleet.commit_with(DEPOT, |it, draft| {
            [1, 2].map(|key| add(it, draft, DEPOT, key))
        });
        for node in [TABLET, MATE] {
            fleet.sync(node, DEPOT);
        }
        delete(&mut fleet, node, &old[..1]);
        delete(&mut fleet, node, &old[1..2]);
        let again = fleet.urgently(node, |it, draft| add(it, draft, node, 1));
        let unrelated = fleet.urgently(node, |it, draft| add(it, draft, node, 3));
        fleet.connect_all();
        // A depot cannot tell its ordinary transactions apart.
        assert_eq!(fleet.is_shown(MATE, again), node == TABLET);
        assert_eq!(fleet.is_shown(MATE, old[0]), node == DEPOT);
        assert!(fleet.is_shown(MATE, unrelated) && fleet.is_shown(MATE, old[1]));
        fleet.assert_all_agree_in_the_end();
    }
}

#[test]
fn it_waits_for_the_schema_that_it_was_written_under() {
    let (mut fleet, _) = crew();
    let store = fleet.store(DEPOT);
    let definition = RowKey::new(TableId(0), store.new_row_id(TableId(0), scope('*')));
    fleet.commit_with(DEPOT, |_, draft| {
        (draft.insert(definition, Location::GLOBAL, [(VALUE, [0])])).unwrap()
    });
    let alarm = fleet.alarm(DEPOT);
    fleet.connect_all();
    assert!(!fleet.is_shown(TABLET, alarm));
    fleet.assert_all_agree_in_the_end();
}

#[test]
fn each_node_gets_its_own_scopes_of_it_and_no_other() {
    let (mut fleet, _) = fleet_of(&["all", "a", "ab"]);
    let [in_a, in_b] = fleet.urgently(DEPOT, |it, draft| {
        ['a', 'b'].map(|name| it.add(DEPOT, draft, in_scope(name), &[name as u8]))
    });
    fleet.connect(TABLET, DEPOT);
    fleet.connect(MATE, TABLET);
    fleet.pass_backlogs();
    let other_part = fleet.store(TABLET).snapshot().document(in_b).unwrap();
    assert!(fleet.is_shown(TABLET, in_a) && other_part.is_empty());
    assert!(!fleet.is_shown(MATE, in_a), "that is half of it");

    fleet.connect(MATE, DEPOT);
    fleet.pass_backlogs();
    assert!(fleet.is_shown(MATE, in_a) && fleet.is_shown(MATE, in_b));
    fleet.assert_all_agree_in_the_end();
}

#[test]
fn it_may_write_a_row_that_has_moved_once_the_move_has_arrived() {
    let (mut fleet, _) = crew();
    let rows = fleet.insert(DEPOT, "b", 2);
    let bring = |fleet: &mut Fleet, key| {
        fleet.commit_with(DEPOT, |it, draft| {
            let seen = it.store(DEPOT).snapshot().document(key).unwrap();
            (draft.update(key, &seen, in_scope('a'), [(NOTE, b"moved")])).unwrap()
        })
    };
    bring(&mut fleet, rows[0]);
    fleet.sync(TABLET, DEPOT);
    bring(&mut fleet, rows[1]);
    for key in &rows {
        fleet.urgently(DEPOT, |it, draft| it.note(DEPOT, draft, *key, b"urgent"));
    }
    fleet.connect_all();
    assert_eq!(fleet.note_of(TABLET, rows[0]).unwrap(), "urgent");
    assert_eq!(fleet.note_of(TABLET, rows[1]), None);
    fleet.assert_all_agree_in_the_end();
}

#[test]
fn a_tablet_that_marks_everything_urgent_is_delivered_and_delays_another_by_one_parcel() {
    let (mut fleet, _) = fleet_of(&["all", "a", "a", "a"]);
    let link = fleet.connect(TABLET, DEPOT);
    for number in 0..300 {
        let value = noise(number, 2000);
        fleet.urgently(TABLET, |it, draft| {
            it.add(TABLET, draft, in_scope('a'), &value)
        });
        fleet.pass_backlogs();
    }
    let ahead = fleet.link(link).ends[0].parcel_bytes;
    assert!((150_000..220_000).contains(&ahead), "{ahead} bytes");
    let alarm = fleet.alarm(3);
    fleet.sync(3, DEPOT);
    assert_eq!(fleet.rows(DEPOT), 4 + 300 + 1);

    let (link, now) = (fleet.connect(MATE, DEPOT), fleet.now);
    let control = [Step::SendControl, Step::DeliverControl];
    while fleet.link(link).exhaust(&control, now).unwrap() {}
    for step in [Step::SendParcel, Step::DeliverParcel].repeat(2) {
        fleet.link(link).step(1, step, now).unwrap();
    }
    fleet.link(link).step(0, Step::HandleParcels, now).unwrap();
    while fleet.publish() {}
    assert!(fleet.is_shown(MATE, alarm));
    fleet.connect(3, DEPOT);
    fleet.assert_all_agree_in_the_end();
}

fn urgent_photo(fleet: &mut Fleet, is_attachment: bool) -> BlobId {
    fleet.urgently(TABLET, |it, draft| {
        let store = it.store(TABLET);
        let key = RowKey::new(PHOTOS, store.new_row_id(PHOTOS, scope('a')));
        let bytes = noise(99, 200_000);
        draft_photo((store, draft), key, in_scope('a'), &bytes, is_attachment)
    })
}

#[test]
fn its_ordinary_values_come_with_it() {
    let (mut fleet, _) = crew();
    let id = urgent_photo(&mut fleet, false);
    fleet.connect_all();
    assert!(fleet.is_shown(MATE, id.row) && fleet.has(MATE, id));
    fleet.assert_all_agree_in_the_end();
}

#[test]
fn its_attachment_is_the_next_to_reach_each_depot() {
    let (mut fleet, _) = crew();
    let photograph = |seed| fleet.photograph(TABLET, 'a', &noise(seed, 200_000), true);
    let others = Vec::from_iter((0..40).map(photograph));
    fleet.connect(TABLET, DEPOT);
    fleet.connect(OTHER_DEPOT, DEPOT);
    let count = |fleet: &Fleet, node| others.iter().filter(|it| fleet.has(node, **it)).count();
    fleet.trickle_until(|fleet| count(fleet, DEPOT) > 0);
    let id = urgent_photo(&mut fleet, true);
    for depot in [DEPOT, OTHER_DEPOT] {
        fleet.trickle_until(|fleet| fleet.has(depot, id));
        assert!(count(&fleet, depot) < 10, "{}", count(&fleet, depot));
    }
}

#[test]
fn a_restored_tablets_parcel_lists_no_replaced_key_of_a_collected_row() {
    let (mut fleet, old) = crew();
    let key = old[0];
    let rekey = |fleet: &Fleet, node, draft: &mut WriteSet, value: &[u8]| {
        let seen = fleet.store(node).snapshot().document(key).unwrap();
        let values = [(VALUE, value, Assignment::Change)];
        (draft.assign(key, &seen, in_scope('a'), values, &|_, _| false)).unwrap();
    };
    fleet.urgently(TABLET, |it, draft| rekey(it, TABLET, draft, b"first"));
    fleet.back_up(TABLET);
    fleet.sync(TABLET, DEPOT);
    fleet.commit_with(DEPOT, |it, draft| rekey(it, DEPOT, draft, b"second"));
    fleet.sync(MATE, DEPOT);
    delete(&mut fleet, DEPOT, &[key]);
    collect_hastily(&fleet, DEPOT);
    assert_eq!(tombstones(&fleet), 0);
    // This gives the row an epitaph, which announces a key again.
    fleet.commit_with(MATE, |it, draft| it.note(MATE, draft, key, b"late"));
    fleet.sync(MATE, DEPOT);

    fleet.restore(TABLET);
    fleet.connect(TABLET, OTHER_DEPOT);
    fleet.pass_backlogs();
    fleet.links.clear();
    let assert_lists_only_the_note = |fleet: &Fleet| {
        let row = fleet.store(DEPOT).snapshot().document(key).unwrap();
        let listed = lost_updates(&row).filter(|it| !row.was_seen_by_delete(it));
        let listed = Vec::from_iter(listed.chain(row.unshown_edits()).map(|it| &*it.value));
        assert_eq!(listed, [b"late"], "{row:?}");
    };
    fleet.sync(OTHER_DEPOT, DEPOT);
    assert_lists_only_the_note(&fleet);
    fleet.connect_all();
    fleet.assert_all_agree_in_the_end();
    assert_lists_only_the_note(&fleet);
}

#[test]
fn a_tombstone_that_has_ended_its_value_stays_until_the_backlog_has_come() {
    for is_overwritten in [false, true] {
        let (mut fleet, old) = fleet_of(&["all", "a", "a"]);
        fleet.urgently(TABLET, |it, draft| it.note(TABLET, draft, old[0], b"seen"));
        fleet.connect_all();
        assert_eq!(fleet.note_of(MATE, old[0]).unwrap(), "seen");
        fleet.links.clear();
        if is_overwritten {
            fleet.commit_with(MATE, |it, draft| it.note(MATE, draft, old[0], b"later"));
        }
        // Neither a row that nobody has edited nor a newer one has to stay.
        let newer = fleet.insert(MATE, "a", 1)[0];
        fleet.commit_with(MATE, |it, draft| it.note(MATE, draft, newer, b"new"));
        delete(&mut fleet, MATE, &[old[0], old[1], newer]);
        collect_hastily(&fleet, MATE);
        assert_eq!(tombstones(&fleet), 1);

        for tablet in [MATE, TABLET] {
            fleet.connect(tablet, DEPOT);
            fleet.settle();
        }
        fleet.assert_all_agree_in_the_end();
        let row = fleet.store(DEPOT).snapshot().document(old[0]).unwrap();
        assert!(!row.is_visible() && row.unshown_edits().is_empty());
        assert_eq!(lost_updates(&row).next(), None);
        (0..3).for_each(|node| collect_hastily(&fleet, node));
        assert_eq!(tombstones(&fleet), 0);
    }
}

#[test]
fn its_attachments_pass_a_backlog_of_rows_and_of_offers_but_not_without_end() {
    let (mut fleet, _) = fleet_of(&["all", "a"]);
    for seed in 0..600 {
        fleet.photograph(TABLET, 'a', &noise(seed, 20_000), true);
    }
    fleet.insert(TABLET, "a", 3000);
    let urgent = [(); 30].map(|()| urgent_photo(&mut fleet, true));
    let (link, now) = (fleet.connect(TABLET, DEPOT), fleet.now);
    let beginning = [Step::SendControl, Step::DeliverControl, Step::TakeJob];
    while fleet.link(link).exhaust(&beginning, now).unwrap() {}
    fleet.pass_backlogs();
    let count = |fleet: &Fleet| urgent.iter().filter(|it| fleet.has(DEPOT, **it)).count();
    assert!((19..=21).contains(&count(&fleet)), "{}", count(&fleet));
    fleet.settle_slowly();
    assert_eq!(count(&fleet), urgent.len());
}

#[test]
fn a_backlog_that_comes_after_marks_were_dropped_lists_no_urgent_value_that_was_replaced() {
    // The second has the copy while the dropper knows nothing of it.
    for replacer in [DEPOT, OTHER_DEPOT] {
        let (mut fleet, old) = crew();
        let key = old[0];
        let row = |fleet: &Fleet| fleet.store(DEPOT).snapshot().document(key).unwrap();
        let drop_marks = |fleet: &mut Fleet| {
            fleet.pass(Duration::from_secs(1));
            fleet.commit_with(DEPOT, |it, draft| {
                draft.drop_marks(key, &row(it), u64::MAX).unwrap();
            });
        };
        fleet.urgently(TABLET, |it, draft| it.note(TABLET, draft, key, b"cracked"));
        fleet.connect(TABLET, replacer);
        fleet.pass_backlogs();
        fleet.links.clear();
        assert_eq!(fleet.note_of(replacer, key).unwrap(), "cracked");
        fleet.commit_with(replacer, |it, draft| {
            it.note(replacer, draft, key, b"mended")
        });
        drop_marks(&mut fleet);
        fleet.sync(OTHER_DEPOT, DEPOT);
        fleet.connect_all();
        fleet.assert_all_agree_in_the_end();
        assert!(row(&fleet).unshown_edits().is_empty(), "{:?}", row(&fleet));

        drop_marks(&mut fleet);
        assert_eq!(row(&fleet).rivals(), []);
    }
}

#[test]
fn a_late_parcel_lists_its_value_only_if_that_was_not_replaced_before_marks_were_dropped() {
    for (was_seen, has_moved) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut fleet, old) = crew();
        let key = old[0];
        if has_moved {
            relocate(&mut fleet, DEPOT, key, 'b');
            relocate(&mut fleet, DEPOT, key, 'a');
            for node in [TABLET, MATE, OTHER_DEPOT] {
                fleet.sync(node, DEPOT);
            }
        }
        let new = fleet.commit_with(TABLET, |it, draft| {
            it.note(TABLET, draft, key, b"cracked");
            it.add(TABLET, draft, in_scope('a'), b"new")
        });
        if was_seen {
            fleet.sync(TABLET, MATE);
        }
        // This rests on the note's transaction, and so takes it along.
        fleet.urgently(TABLET, |it, draft| it.note(TABLET, draft, new, b"urgent"));
        fleet.connect(TABLET, OTHER_DEPOT);
        fleet.pass_backlogs();
        fleet.links.clear();
        assert_eq!(fleet.note_of(OTHER_DEPOT, key).unwrap(), "cracked");
        fleet.commit_with(MATE, |it, draft| it.note(MATE, draft, key, b"mended"));
        fleet.sync(MATE, DEPOT);
        fleet.pass(Duration::from_secs(60));
        fleet.commit_with(DEPOT, |it, draft| {
            let seen = it.store(DEPOT).snapshot().document(key).unwrap();
            draft.drop_marks(key, &seen, u64::MAX).unwrap();
        });
        fleet.sync(MATE, DEPOT);
        fleet.sync(OTHER_DEPOT, DEPOT);
        fleet.sync(MATE, DEPOT);
        fleet.connect_all();
        fleet.assert_all_agree_in_the_end();
        let row = fleet.store(DEPOT).snapshot().document(key).unwrap();
        let lost = row.unshown_edits();
        assert_eq!(lost.iter().any(|it| *it.value == *b"cracked"), !was_seen);
    }
}

#[test]
fn a_move_by_a_node_that_has_missed_a_dropped_mark_lists_only_what_was_not_replaced() {
    for was_seen in [true, false] {
        let (mut fleet, old) = fleet_of(&["all", "ab", "b"]);
        let key = old[0];
        fleet.commit_with(TABLET, |it, draft| it.note(TABLET, draft, key, b"cracked"));
        if was_seen {
            fleet.sync(TABLET, DEPOT);
        }
        // The tablet's clock is ahead.
        fleet.pass(Duration::from_secs(10));
        fleet.commit_with(DEPOT, |it, draft| it.note(DEPOT, draft, key, b"mended"));
        fleet.pass(Duration::from_secs(60));
        fleet.commit_with(DEPOT, |it, draft| {
            let seen = it.store(DEPOT).snapshot().document(key).unwrap();
            draft.drop_marks(key, &seen, u64::MAX).unwrap();
        });
        relocate(&mut fleet, TABLET, key, 'b');
        // The tablet is lost before repair could show the depot what it had.
        let has_moved = |it: &Fleet| {
            it.store(DEPOT)
                .snapshot()
                .document(key)
                .unwrap()
                .has_moved()
        };
        fleet.connect(TABLET, DEPOT);
        fleet.flights_until(has_moved);
        fleet.links.clear();
        let row = fleet.store(DEPOT).snapshot().document(key).unwrap();
        assert_eq!(lists(&fleet, key, b"cracked"), !was_seen, "{row:?}");
        fleet.sync(MATE, DEPOT);
        let row = fleet.store(MATE).snapshot().document(key).unwrap();
        assert_eq!(row.unshown_edits().is_empty(), was_seen, "{row:?}");
    }
}

/// Whether the depot lists `value` as a lost update of the row.
fn lists(fleet: &Fleet, key: RowKey, value: &[u8]) -> bool {
    let row = fleet.store(DEPOT).snapshot().document(key).unwrap();
    row.unshown_edits().iter().any(|it| *it.value == *value)
}

/// The same, once all nodes have met.
fn lists_in_the_end(fleet: &mut Fleet, key: RowKey, value: &[u8]) -> bool {
    fleet.connect_all();
    for _ in 0..3 {
        fleet.settle();
        fleet.pass(Duration::from_secs(20));
    }
    assert!(fleet.agree(DEPOT, OTHER_DEPOT, "*ab") && fleet.agree(DEPOT, MATE, "*a"));
    lists(fleet, key, value)
}

#[test]
fn a_late_parcel_lists_no_value_that_a_collected_delete_saw_although_another_delete_did_not() {
    let (mut fleet, old) = crew();
    let key = old[0];
    let new = fleet.commit_with(TABLET, |it, draft| {
        it.note(TABLET, draft, key, b"cracked");
        it.add(TABLET, draft, in_scope('a'), b"new")
    });
    fleet.back_up(TABLET);
    delete(&mut fleet, TABLET, &[key]);
    collect_hastily(&fleet, TABLET);
    fleet.pass(Duration::from_secs(60));
    fleet.commit_with(MATE, |it, draft| it.note(MATE, draft, key, b"mended"));
    delete(&mut fleet, MATE, &[key]);
    fleet.sync(MATE, DEPOT);
    fleet.sync(TABLET, DEPOT);

    // The tablet forgets that its note has arrived, and so takes it along.
    fleet.restore(TABLET);
    fleet.urgently(TABLET, |it, draft| it.note(TABLET, draft, new, b"urgent"));
    fleet.connect(TABLET, OTHER_DEPOT);
    fleet.pass_backlogs();
    fleet.links.clear();
    assert_eq!(fleet.note_of(OTHER_DEPOT, key).unwrap(), "cracked");
    fleet.sync(OTHER_DEPOT, DEPOT);
    assert!(!lists(&fleet, key, b"cracked"));
    assert!(!lists_in_the_end(&mut fleet, key, b"cracked"));
}

#[test]
fn a_late_move_by_a_tablet_that_then_loses_the_scope_lists_only_what_the_collected_delete_missed() {
    for was_seen in [true, false] {
        let (mut fleet, old) = fleet_of(&["all", "ab", "a", "all"]);
        let key = old[0];
        fleet.commit_with(TABLET, |it, draft| it.note(TABLET, draft, key, b"cracked"));
        fleet.pass(Duration::from_secs(60));
        fleet.commit_with(MATE, |it, draft| it.note(MATE, draft, key, b"mended"));
        fleet.sync(TABLET, MATE);
        if was_seen {
            fleet.sync(MATE, DEPOT);
        }
        delete(&mut fleet, DEPOT, &[key]);
        collect_hastily(&fleet, DEPOT);
        relocate(&mut fleet, TABLET, key, 'b');
        fleet.set_scopes(TABLET, "b");
        (0..4).for_each(|node| fleet.inform(node));
        fleet.sync(TABLET, DEPOT);
        let row = fleet.store(DEPOT).snapshot().document(key).unwrap();
        assert!(row.has_moved() && row.is_deleted());
        assert_eq!(lists(&fleet, key, b"cracked"), !was_seen);
        assert_eq!(lists_in_the_end(&mut fleet, key, b"cracked"), !was_seen);
    }
}

/// The depot moves the row to `home`, where its update beats one of `writer`.
fn move_and_lose_an_update(fleet: &mut Fleet, key: RowKey, home: char, writer: usize) {
    relocate(fleet, DEPOT, key, home);
    fleet.sync(writer, DEPOT);
    fleet.commit_with(writer, |it, draft| it.note(writer, draft, key, b"cracked"));
    fleet.pass(Duration::from_secs(60));
    fleet.commit_with(DEPOT, |it, draft| it.note(DEPOT, draft, key, b"mended"));
    fleet.sync(writer, DEPOT);
}

/// Whether a lost value is listed although a collected delete has ended it, once all who knew but the `witness` are restored.
fn lists_what_a_collected_delete_saw(birthplace: &str, witness: Option<usize>) -> bool {
    let (mut fleet, _) = fleet_of(&["all", "a", "b", "all"]);
    let key = fleet.insert(DEPOT, birthplace, 1)[0];
    move_and_lose_an_update(&mut fleet, key, 'b', MATE);
    fleet.sync(OTHER_DEPOT, DEPOT);
    assert!(lists(&fleet, key, b"cracked"));
    let mut restored = vec![DEPOT, OTHER_DEPOT, MATE];
    restored.retain(|node| Some(*node) != witness);
    for node in &restored {
        fleet.back_up(*node);
    }

    relocate(&mut fleet, DEPOT, key, 'a');
    fleet.sync(TABLET, DEPOT);
    delete(&mut fleet, TABLET, &[key]);
    fleet.connect_all();
    collect(&mut fleet, Duration::from_secs(20));
    let on_tablet = fleet.store(TABLET).snapshot().document(key).unwrap();
    assert!(on_tablet.is_empty());

    for node in &restored {
        fleet.restore(*node);
    }
    fleet.links.clear();
    fleet.sync(TABLET, DEPOT);
    fleet.connect_all();
    collect(&mut fleet, Duration::from_secs(20));
    assert!(fleet.agree(DEPOT, OTHER_DEPOT, "*ab") && fleet.agree(DEPOT, MATE, "*b"));
    let row = fleet.store(DEPOT).snapshot().document(key).unwrap();
    assert!(row.is_empty() || row.is_deleted());
    lists(&fleet, key, b"cracked")
}

#[test]
fn a_value_that_a_collected_delete_saw_in_another_scope_is_not_listed_whoever_is_restored() {
    for birthplace in ["a", "*"] {
        for witness in [Some(DEPOT), Some(OTHER_DEPOT), Some(MATE), None] {
            assert!(
                !lists_what_a_collected_delete_saw(birthplace, witness),
                "born in {birthplace}, with the witness {witness:?}"
            );
        }
    }
}

#[test]
fn a_value_that_a_collected_delete_saw_in_another_scope_is_not_listed() {
    assert!(
        !lists_what_a_collected_delete_saw("a", None),
        "the delete had ended it"
    );
}

/// Two tablets that hold both of a moved row's scopes have collected its delete. The depot and the mate, who has the row in b,
/// never had that. Returns them unconnected.
fn fleet_with_two_witnesses() -> (Fleet, RowKey) {
    let other_tablet = OTHER_DEPOT;
    let (mut fleet, _) = fleet_of(&["all", "ab", "b", "ab"]);
    let key = fleet.insert(DEPOT, "*", 1)[0];
    move_and_lose_an_update(&mut fleet, key, 'a', TABLET);
    move_and_lose_an_update(&mut fleet, key, 'b', MATE);
    fleet.sync(TABLET, DEPOT);
    relocate(&mut fleet, TABLET, key, 'a');
    delete(&mut fleet, TABLET, &[key]);
    fleet.sync(other_tablet, TABLET);
    for witness in [TABLET, other_tablet] {
        collect_hastily(&fleet, witness);
        assert!(records_of_last_writes(&fleet, witness).contains(&scope('a')));
    }
    fleet.links.clear();
    (fleet, key)
}

/// The scopes of which `node` has such a record.
fn records_of_last_writes(fleet: &Fleet, node: usize) -> BTreeSet<ScopeId> {
    let mut scopes = BTreeSet::new();
    let visited = fleet.store(node).own_records().visit(|key, _| {
        if let [b'v', _, _, _, _, rest @ ..] = key {
            scopes.insert(ScopeId(u64::from_be_bytes(*rest.first_chunk().unwrap())));
        }
        Ok::<_, siding_store::Error>(())
    });
    visited.unwrap();
    scopes
}

#[test]
fn witnesses_of_a_collected_delete_end_no_later_edit_of_the_same_writer() {
    let (mut fleet, key) = fleet_with_two_witnesses();
    fleet.commit_with(MATE, |it, draft| it.note(MATE, draft, key, b"broken"));
    fleet.connect_all();
    collect(&mut fleet, Duration::from_secs(20));
    for node in 0..4 {
        let row = fleet.store(node).snapshot().document(key).unwrap();
        let late = row.cell(NOTE).unwrap();
        assert!(row.is_deleted() && !late.erased && !row.was_seen_by_delete(late));
        assert_eq!(*late.value, *b"broken");
    }
    assert!(!lists(&fleet, key, b"cracked"));
}

#[test]
fn witnesses_of_a_collected_delete_do_not_answer_each_other_for_ever() {
    let (mut fleet, key) = fleet_with_two_witnesses();
    // Each collects as soon as it has answered, and so is always ready to answer again.
    for _ in 0..3 {
        for (node, peer) in [(TABLET, DEPOT), (OTHER_DEPOT, TABLET), (MATE, OTHER_DEPOT)] {
            fleet.sync(node, peer);
            collect_hastily(&fleet, node);
        }
    }
    fleet.connect_all();
    for _ in 0..3 {
        collect(&mut fleet, Duration::from_secs(20));
    }
    let heads = fleet.heads(DEPOT);
    collect(&mut fleet, Duration::from_secs(20));
    assert_eq!(fleet.heads(DEPOT), heads);
    assert!(!lists(&fleet, key, b"cracked"));
    for node in 0..4 {
        assert_eq!(fleet.store(node).snapshot().cutoffs().unwrap().len(), 0);
    }
}

/// A record can have the row's key (REFUTE-1).
#[test]
fn a_witness_keeps_no_record_of_a_scope_that_it_has_given_up() {
    let (mut fleet, _) = fleet_with_two_witnesses();
    fleet.set_scopes(TABLET, "b");
    (0..4).for_each(|node| fleet.inform(node));
    fleet.connect_all();
    collect(&mut fleet, Duration::from_secs(20));
    let holdings = fleet.store(TABLET).snapshot().holdings().clone();
    assert!(!holdings.contains(scope('a')));
    assert!(!records_of_last_writes(&fleet, TABLET).contains(&scope('a')));
    assert!(records_of_last_writes(&fleet, OTHER_DEPOT).contains(&scope('a')));
}

/// REFUTE-1.
#[test]
fn a_witness_forgets_after_a_year_although_it_makes_no_further_record() {
    let (mut fleet, _) = fleet_with_two_witnesses();
    fleet.pass(Duration::from_secs(450 * 86_400));
    let plain = fleet.insert(TABLET, "a", 1);
    delete(&mut fleet, TABLET, &plain);
    collect_hastily(&fleet, TABLET);
    assert_eq!(records_of_last_writes(&fleet, TABLET), BTreeSet::new());
}

/// The tablet's second batch has the reissuer's head and no rows, since its first has those at their own dots.
#[test]
fn a_batch_that_a_parcel_has_overtaken_is_not_relayed_without_the_one_before_it() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "a"]);
    fleet.insert(DEPOT, "a", 1);
    let [upload, _] = [TABLET, MATE].map(|node| fleet.connect(node, DEPOT));
    fleet.settle();
    fleet.urgently(TABLET, |it, draft| {
        for key in 0..3000u32 {
            it.add(TABLET, draft, in_scope('a'), &key.to_be_bytes());
        }
    });
    fleet.nodes[&TABLET].replica.set_alone(true);
    let now = fleet.now;
    let batch = [
        Step::SendControl,
        Step::DeliverControl,
        Step::TakeJob,
        Step::RunJob,
    ];
    let packing = [Step::HandleParcels, Step::SendParcel];
    for steps in [&batch[..], &packing, &batch, &Step::AHEAD_OF_BATCHES] {
        while fleet.link(upload).exhaust(steps, now).unwrap() {}
    }
    // Both batches arrive while the parcel is being merged.
    let parcel = fleet.nodes[&DEPOT].replica.next_apply_task(now).unwrap();
    let mut merging = settle_without(&mut fleet, &[DEPOT], |_| true);
    parcel.run().unwrap();
    merging.extend(settle_without(&mut fleet, &[DEPOT], |_| true));
    assert!(!merging.is_empty());
    assert_eq!(fleet.heads(MATE), fleet.heads(DEPOT));
    assert_eq!([DEPOT, MATE].map(|node| fleet.rows(node)), [3001; 2]);
    for task in merging {
        task.run().unwrap();
    }
    fleet.assert_all_agree_in_the_end();
}
