//! Custody follows the file: who answers for an attachment that no row refers to, and who may read it.

use std::time::Duration;

use siding_store::{BlobId, Dependency, Location, NodeId, WriterId};
use siding_sync::blobs::note_backed_up;

use crate::blobs::{noise, write_photo};
use crate::fleet::{Fleet, Tuning, scope};
use crate::forwarding::scatter;

const DAY: Duration = Duration::from_secs(24 * 3600);

impl Fleet {
    fn with_history(scopes: &[&str]) -> Self {
        let mut fleet = Self::new(Tuning::SMALL, scopes);
        fleet.keep_history(30);
        fleet
    }

    fn delete_photo(&mut self, node: usize, id: BlobId) {
        self.pass(Duration::from_millis(1));
        let store = self.store(node);
        let mut write_set = store.draft(&store.snapshot());
        let seen = store.snapshot().document(id.row).unwrap();
        write_set.delete(id.row, &seen, &[]).unwrap();
        store.commit(write_set).unwrap();
    }

    pub fn unsafe_files(&self, node: usize, is_leaving: bool) -> u64 {
        let exchange = self.nodes[&node].replica.blobs();
        exchange.unsafe_files(is_leaving).unwrap()
    }

    pub fn note_backup(&self, node: usize) {
        note_backed_up(self.store(node), &self.store(node).snapshot(), &|_| true).unwrap();
    }

    /// The depot 0 has had the row of a photograph by `author` without its bytes, and has deleted it.
    fn delete_undelivered(&mut self, author: usize, name: char) -> BlobId {
        let id = self.photograph(author, name, &noise(0, 50_000), true);
        self.nodes[&author].replica.blobs().set_rows_only(true);
        self.sync(author, 0);
        self.delete_photo(0, id);
        self.sync(author, 0);
        self.restart(0);
        self.restart(author);
        self.collect_blobs(author);
        assert!(self.has(author, id) && !self.has(0, id));
        id
    }
}

#[test]
fn a_deleted_attachment_is_owed_until_two_keepers_have_it_and_they_keep_it_for_the_historys_time() {
    let mut fleet = Fleet::with_history(&["all", "all", "a"]);
    let id = fleet.delete_undelivered(2, 'a');
    assert!(!fleet.is_delivered(2));
    fleet.connect(2, 0);
    fleet.settle_slowly();
    assert!(fleet.is_delivered(2) && fleet.has(0, id));
    assert_eq!(fleet.unsafe_files(2, false), 1);

    // This one's history has nothing of the row.
    fleet.connect(1, 0);
    fleet.settle_slowly();
    assert_eq!(fleet.unsafe_files(2, false), 0);
    fleet.pass(29 * DAY);
    (0..3).for_each(|node| fleet.collect_blobs(node));
    assert_eq!([0, 1, 2].map(|it| fleet.has(it, id)), [true, true, false]);
    fleet.pass(2 * DAY);
    fleet.collect_blobs(1);
    assert!(!fleet.has(1, id));
}

#[test]
fn an_attachment_is_owed_although_its_author_deletes_it_and_crashes_before_it_has_a_record() {
    let mut fleet = Fleet::with_history(&["all", "a"]);
    fleet.connect(1, 0);
    let id = fleet.photograph(1, 'a', &noise(0, 50_000), true);
    fleet.delete_photo(1, id);
    fleet.restart(1);
    assert!(!fleet.is_delivered(1));
}

#[test]
fn an_attachment_that_is_deleted_before_any_contact_is_not_sent() {
    let mut fleet = Fleet::with_history(&["all", "a"]);
    fleet.sync(1, 0);
    let id = fleet.photograph(1, 'a', &noise(0, 50_000), true);
    fleet.delete_photo(1, id);
    fleet.connect(1, 0);
    fleet.settle_slowly();
    assert!(fleet.is_delivered(1) && !fleet.has(0, id));
}

#[test]
fn an_attachment_that_a_step_of_the_backlog_refers_to_is_sent() {
    let mut fleet = Fleet::with_history(&["all", "a"]);
    fleet.sync(1, 0);
    let id = fleet.photograph(1, 'a', &noise(0, 50_000), true);
    for _ in 0..50 {
        fleet.insert(1, "a", 100);
    }
    fleet.delete_photo(1, id);
    assert!(
        fleet
            .store(1)
            .snapshot()
            .blobs_of_cuts()
            .unwrap()
            .contains(&id)
    );
    fleet.connect(1, 0);
    fleet.settle_slowly();
    assert!(fleet.is_delivered(1) && fleet.has(0, id));
}

#[test]
fn a_keeper_that_leaves_hands_over_its_rowless_files() {
    let mut fleet = Fleet::with_history(&["all", "all", "a"]);
    let id = fleet.delete_undelivered(2, 'a');
    fleet.connect(2, 0);
    fleet.settle_slowly();
    fleet.stop(2);
    assert_eq!([false, true].map(|it| fleet.unsafe_files(0, it)), [0, 1]);
    fleet.connect(1, 0);
    fleet.settle_slowly();
    assert!(fleet.has(1, id));
    assert_eq!(fleet.unsafe_files(0, true), 1);
    fleet.note_backup(1);
    fleet.settle_slowly();
    assert_eq!(fleet.unsafe_files(0, true), 0);
}

/// The author's unsafe files after a backup of the only keeper, which has moved the row away and written the same bytes again.
fn unsafe_files_after_a_rewrite(is_attachment: bool) -> u64 {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a"]);
    let bytes = noise(0, 50_000);
    let id = fleet.photograph(1, 'a', &bytes, true);
    fleet.connect(1, 0);
    fleet.settle_slowly();
    scatter(&fleet, 0, &[(id.row, 'b')]);
    fleet.pass(Duration::from_millis(1));
    let location = Location::of(scope('b'));
    write_photo(fleet.store(0), id.row, location, &bytes, is_attachment);
    fleet.settle_slowly();
    for _ in 0..2 {
        fleet.note_backup(0);
        fleet.links.clear();
        fleet.pass(DAY);
        fleet.connect(1, 0);
        fleet.settle_slowly();
    }
    fleet.unsafe_files(1, false)
}

#[test]
fn a_backup_makes_an_attachment_safe_that_was_written_again_as_an_ordinary_value() {
    assert_eq!(unsafe_files_after_a_rewrite(true), 0);
    assert_eq!(
        unsafe_files_after_a_rewrite(false),
        0,
        "the backup has the file"
    );
}

#[test]
fn only_the_loss_of_a_keeper_that_has_signed_makes_an_attachment_unsafe_again() {
    let mut fleet = Fleet::with_history(&["all", "all", "a", "all"]);
    fleet.photograph(2, 'a', &noise(0, 50_000), true);
    assert_eq!(fleet.unsafe_files(2, false), 1);
    fleet.connect(2, 0);
    fleet.connect(1, 0);
    fleet.settle_slowly();
    fleet.restart(2);
    for (keeper, unsafe_files, is_delivered) in [(3, 0, true), (1, 1, false)] {
        (fleet.nodes[&2].replica.blobs()).doubt_keeper(fleet.id(keeper));
        assert_eq!(fleet.unsafe_files(2, false), unsafe_files);
        assert_eq!(fleet.is_delivered(2), is_delivered);
    }
}

/// A file that is removed just after it has come was taken to be yet to come, although its author had a receipt.
#[test]
fn a_keeper_has_recorded_a_file_by_the_time_it_signs_for_it() {
    let mut fleet = Fleet::with_history(&["all", "a"]);
    let id = fleet.photograph(1, 'a', &noise(0, 50_000), true);
    fleet.nodes[&1].replica.blobs().set_rows_only(true);
    fleet.sync(1, 0);
    fleet.restart(1);
    let link = fleet.connect(1, 0);
    fleet.nodes[&0].replica.blobs().set_rows_only(true);
    fleet.settle();
    // The file is there without a record, as after a crash. Nothing but the offer has it examined.
    let staged = fleet.store(0).blobs().stage(&noise(0, 50_000)).unwrap();
    fleet.store(0).blobs().put(&[(id.row, staged)]).unwrap();
    let (now, depot) = (fleet.now, fleet.nodes[&0].replica.blobs().clone());
    depot.set_rows_only(false);
    for _ in 0..4 {
        fleet
            .link(link)
            .exhaust(&crate::link::Step::BLOBS, now)
            .unwrap();
        fleet.nodes[&1].replica.blobs().tend(now).unwrap();
        depot.undelivered(now).unwrap();
    }
    assert!(fleet.is_delivered(1));

    drop(depot);
    fleet.restart(0);
    assert!(fleet.store(0).blobs().evict(&id).unwrap());
    let depot = fleet.nodes[&0].replica.blobs();
    depot.undelivered(now).unwrap();
    assert!(depot.should_have(&fleet.store(0).snapshot(), id).unwrap());
}

#[test]
fn a_stolen_tablets_offer_gets_a_stolen_depot_no_deleted_file_of_another_scope() {
    let mut fleet = Fleet::with_history(&["all", "a", "a"]);
    fleet.make_regional_depot(2);
    let secret = fleet.photograph(0, 'b', &noise(0, 50_000), true);
    fleet.delete_photo(0, secret);
    let thief = fleet.connect(1, 0);
    fleet.connect(2, 0);
    fleet.settle_slowly();

    let dot = Dependency {
        scope: scope('a'),
        writer: WriterId::MIN,
        position: 1,
    };
    let version = fleet
        .store(0)
        .snapshot()
        .document(secret.row)
        .unwrap()
        .cells()[0]
        .version;
    let (is_orphan, seal, first_keeper, hops) = (true, Some([7_u8; 16]), None::<NodeId>, 4_u8);
    let offer = (
        secret,
        version,
        Some(dot),
        is_orphan,
        seal,
        first_keeper,
        hops,
        false,
    );
    let frame = postcard::to_stdvec(&(5_u8, offer)).unwrap();
    fleet.link(thief).ends[1]
        .blobs
        .receive_control(&frame)
        .unwrap();
    fleet.settle_slowly();
    let fetch = fleet.fetch(2, secret);
    fleet.settle_slowly();
    assert!(fleet.has(0, secret) && !fetch.is_done());
    assert_eq!(fleet.store(2).blobs().received(&secret), 0);
}
