//! Large values and attachments between nodes: who gets which bytes, when, and how often.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use siding_store::{BlobId, BlobRef, ColumnId, Document, Location, RowId, RowKey, Store, TableId};
use siding_sync::Error;
use siding_sync::blobs::{BlobConfig, Fetch, Patience, Stalled, note_backed_up};

use crate::fleet::{Fleet, Tuning, VALUE, scope};
use crate::link::Step;

pub const PHOTOS: TableId = TableId(TableId::FIRST_USER.0 + 7);
pub const PHOTO: ColumnId = ColumnId(VALUE.0 + 1);

const ORDINARY: bool = false;
const ATTACHMENT: bool = true;
const MB: usize = 1 << 20;

/// Bytes that do not compress, and differ with `seed`.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    let mut hasher = blake3::Hasher::new();
    let mut stream = hasher.update(&seed.to_le_bytes()).finalize_xof();
    stream.fill(&mut bytes);
    bytes
}

/// Writes a large value to a row, which is inserted at `location` if it is new.
pub fn write_photo(
    store: &Store,
    key: RowKey,
    location: Location,
    bytes: &[u8],
    is_attachment: bool,
) -> BlobId {
    let mut write_set = store.draft(&store.snapshot());
    let id = draft_photo((store, &mut write_set), key, location, bytes, is_attachment);
    store.commit(write_set).unwrap();
    id
}

/// The same as a part of a transaction.
pub fn draft_photo(
    (store, write_set): (&Store, &mut siding_store::WriteSet),
    key: RowKey,
    location: Location,
    bytes: &[u8],
    is_attachment: bool,
) -> BlobId {
    let snapshot = store.snapshot();
    let staged = store.blobs().stage(bytes).unwrap();
    let reference = staged.reference(is_attachment);
    write_set.put_blob(key, &staged).unwrap();
    let seen = snapshot.document(key).unwrap();
    let values = [(PHOTO, reference.encode(0))];
    write_set.update(key, &seen, location, values).unwrap();
    reference.id(key)
}

/// Changes a byte of a blob's file.
pub fn damage(store: &Store, id: BlobId) {
    for directory in std::fs::read_dir(store.folder().join("blobs")).unwrap() {
        let path = directory.unwrap().path().join(id.to_string());
        if let Ok(mut bytes) = std::fs::read(&path) {
            bytes[id.length as usize / 2] ^= 1;
            std::fs::write(path, bytes).unwrap();
        }
    }
}

impl Fleet {
    pub fn photograph(
        &mut self,
        node: usize,
        name: char,
        bytes: &[u8],
        is_attachment: bool,
    ) -> BlobId {
        self.pass(Duration::from_millis(1));
        let store = self.store(node);
        let key = RowKey::new(PHOTOS, store.new_row_id(PHOTOS, scope(name)));
        write_photo(store, key, Location::of(scope(name)), bytes, is_attachment)
    }

    /// Writes a reference to bytes that the node does not have.
    fn refer(&mut self, node: usize, name: char, id: BlobId, is_attachment: bool) {
        self.pass(Duration::from_millis(1));
        let store = self.store(node);
        let reference = BlobRef {
            hash: id.hash,
            length: id.length,
            is_attachment,
        };
        let seen = store.snapshot().document(id.row).unwrap();
        let mut write_set = store.draft(&store.snapshot());
        let values = [(PHOTO, reference.encode(0))];
        let location = Location::of(scope(name));
        write_set.update(id.row, &seen, location, values).unwrap();
        store.commit(write_set).unwrap();
    }

    pub fn collect_blobs(&self, node: usize) {
        self.nodes[&node].replica.collect_blobs().unwrap();
    }

    pub fn has(&self, node: usize, id: BlobId) -> bool {
        self.store(node).blobs().has(&id)
    }

    fn shows(&self, node: usize, id: BlobId) -> bool {
        self.store(node).snapshot().refers_to(&id).unwrap()
    }

    pub fn fetch(&self, node: usize, id: BlobId) -> Arc<Fetch> {
        let exchange = self.nodes[&node].replica.blobs();
        exchange.fetch(id, Box::new(|| {})).unwrap()
    }

    pub fn is_delivered(&self, node: usize) -> bool {
        let exchange = self.nodes[&node].replica.blobs();
        exchange.undelivered(self.now).unwrap().is_none()
    }

    pub fn configure(&mut self, node: usize, attachment_bytes: Option<u64>, listens: bool) {
        let config = BlobConfig {
            attachment_bytes,
            listens,
        };
        self.blob_configs.insert(node, config);
        self.restart(node);
    }

    /// Settles, with time for the exchanges' reviews.
    pub fn settle_slowly(&mut self) {
        for _ in 0..4 {
            self.settle();
            self.pass(Duration::from_secs(5));
        }
        self.settle();
    }

    fn blob_bytes(&self, link: usize) -> usize {
        self.links[&link].ends.iter().map(|it| it.blob_bytes).sum()
    }

    fn lost(&self, node: usize) -> Vec<BlobId> {
        self.store(node).snapshot().lost_blobs().unwrap()
    }
}

fn fleet(scopes: &[&str]) -> Fleet {
    Fleet::new(Tuning::SMALL, scopes)
}

#[test]
fn a_row_is_not_shown_before_its_large_value_and_is_not_called_held_back() {
    let mut fleet = fleet(&["all", "a"]);
    let id = fleet.photograph(1, 'a', &noise(1, 3 * MB), ORDINARY);
    let link = fleet.connect(1, 0);
    let mut progress = Vec::new();
    while !fleet.shows(0, id) {
        progress.extend(fleet.status(link, 1).receiving);
        assert!(!fleet.status(link, 1).caught_up && !fleet.status(link, 1).holding_back);
        fleet.insert(1, "a", 1);
        fleet.flight().unwrap();
    }
    assert!(progress.iter().any(|it| it.done < it.total), "{progress:?}");
    let bytes = fleet.store(0).blobs().read_local(&id).unwrap();
    assert_eq!(bytes, Some(noise(1, 3 * MB)));
}

#[test]
fn a_small_edit_of_a_large_value_costs_little_of_it() {
    let mut fleet = fleet(&["all", "a", "a"]);
    let mut bytes = noise(0, 140_000);
    let row = fleet.photograph(1, 'a', &bytes, ORDINARY).row;
    fleet.sync(1, 0);
    fleet.sync(2, 0);
    // Each is some ranges that are replaced by so many bytes, and the most that this may cost.
    let edits: [(&[_], usize); 6] = [
        (&[(70_000..70_010, 10)], 9_000),
        (&[(5..5, 33)], 10_000),
        (&[(30_000..50_000, 0)], 10_000),
        (&[(120_033..120_033, 20_000)], 30_000),
        (
            &[(9..9, 7), (60_000..60_000, 100), (130_000..130_500, 0)],
            22_000,
        ),
        (&[(0..139_640, 140_000)], 147_000),
    ];
    for (seed, (changes, most)) in (1..).zip(edits) {
        for (range, length) in changes {
            bytes.splice(range.clone(), noise(seed, *length));
        }
        fleet.pass(Duration::from_millis(1));
        let id = write_photo(
            fleet.store(1),
            row,
            Location::of(scope('a')),
            &bytes,
            ORDINARY,
        );
        for (from, to) in [(1, 0), (0, 2)] {
            // The holder needs no copy of the old value.
            fleet.collect_blobs(from);
            let sent = fleet.sync(from.max(to), 0).ends.map(|it| it.blob_bytes);
            assert!(sent[0] + sent[1] < most, "{sent:?} for {changes:?}");
            assert!(fleet.shows(to, id));
            assert_eq!(
                fleet.store(to).blobs().read_local(&id).unwrap().as_ref(),
                Some(&bytes)
            );
        }
    }
}

#[test]
fn a_value_goes_on_from_where_it_broke_off_after_a_restart_and_from_another_peer() {
    let mut fleet = fleet(&["all", "a", "a"]);
    let mut ids = Vec::from_iter((0..5).map(|n| fleet.photograph(1, 'a', &noise(n, MB), ORDINARY)));
    ids.sort();
    fleet.sync(1, 2);
    let mut delivered = 0;
    for peer in [1, 2].into_iter().cycle() {
        let link = fleet.connect(peer, 0);
        while fleet.blob_bytes(link) < 700_000 && fleet.flight().unwrap() {}
        delivered += fleet.blob_bytes(link);
        if fleet.shows(0, ids[0]) {
            break;
        }
        fleet.nodes[&0].replica.blobs().tend(fleet.now).unwrap();
        fleet.restart(0);
        fleet.store(0).collect_blobs().unwrap();
    }
    assert!(ids.iter().all(|id| fleet.has(0, *id)));
    assert!(delivered < 5 * MB * 11 / 10, "{delivered}");
}

#[test]
fn only_a_tablets_large_values_are_limited_and_none_for_ever() {
    let tuning = Tuning {
        staging_bytes_per_peer: MB as u64,
        daily_bytes_per_scope: MB as u64,
        ..Tuning::REAL
    };
    let mut fleet = Fleet::new(tuning, &["all", "a"]);
    let id = fleet.photograph(0, 'a', &noise(0, 8 * MB), ORDINARY);
    fleet.sync(1, 0);
    assert!(fleet.shows(1, id));

    let id = fleet.photograph(1, 'a', &noise(1, 8 * MB), ORDINARY);
    // To call again gets it no further.
    let bytes: usize = (0..5).map(|_| fleet.sync(1, 0).bytes()).sum();
    assert!(!fleet.shows(0, id) && bytes < 5 * MB, "{bytes}");
    fleet.connect(1, 0);
    for _ in 0..8 {
        fleet.pass(Duration::from_secs(24 * 3600));
        fleet.settle();
    }
    assert!(fleet.shows(0, id));
}

#[test]
fn text_is_compressed() {
    let mut fleet = fleet(&["all", "a"]);
    let text = String::from_iter((0..100_000).map(|n| format!("sleeper {n} is sound\n")));
    fleet.photograph(1, 'a', text.as_bytes(), ORDINARY);
    let link = fleet.sync(1, 0);
    assert!(link.ends[0].blob_bytes < text.len() / 4);
}

#[test]
fn a_value_that_is_overwritten_faster_than_it_is_sent_does_not_stop_sync() {
    let mut fleet = fleet(&["all", "a"]);
    let first = fleet.photograph(1, 'a', &noise(0, MB), ORDINARY);
    fleet.connect(1, 0);
    for turn in 1.. {
        assert!(turn < 100, "the row never arrives");
        fleet.flight().unwrap();
        if !fleet
            .store(0)
            .snapshot()
            .document(first.row)
            .unwrap()
            .is_empty()
        {
            break;
        }
        let location = Location::of(scope('a'));
        write_photo(
            fleet.store(1),
            first.row,
            location,
            &noise(turn, MB),
            ORDINARY,
        );
        fleet.store(1).collect_blobs().unwrap();
    }
}

#[test]
fn a_batch_whose_value_was_overwritten_while_its_sender_was_away_is_replaced() {
    let mut fleet = fleet(&["all", "a"]);
    fleet.insert(1, "a", 100);
    let old = fleet.photograph(1, 'a', &noise(0, MB), ORDINARY);
    let link = fleet.connect(1, 0);
    fleet.flights_until(|fleet| fleet.store(0).blobs().received(&old) > 0);
    fleet.links.remove(&link);
    let location = Location::of(scope('a'));
    let new = write_photo(fleet.store(1), old.row, location, &noise(1, MB), ORDINARY);
    assert_eq!(fleet.store(1).collect_blobs().unwrap(), 1);
    fleet.sync(1, 0);
    assert!(fleet.agree(0, 1, "a") && fleet.has(0, new));
}

/// The depot has a batch of tablet 1 with three values, and lacks some of the last. Only the first has reached tablet 2.
fn cut_off_amid_values() -> (Fleet, [BlobId; 3]) {
    let mut fleet = fleet(&["all", "a", "a"]);
    let shared = fleet.photograph(1, 'a', &noise(0, 10_000), ORDINARY);
    fleet.sync(1, 2);
    fleet.insert(1, "a", 1000);
    let unshared = fleet.photograph(1, 'a', &noise(1, 10_000), ORDINARY);
    let long = fleet.photograph(1, 'a', &noise(2, 8 * MB), ORDINARY);
    let link = fleet.connect(1, 0);
    fleet.flights_until(|fleet| fleet.has(0, shared) && fleet.has(0, unshared));
    fleet.links.remove(&link);
    assert!(!fleet.has(0, long) && !fleet.staging_files(0).is_empty());
    (fleet, [shared, unshared, long])
}

#[test]
fn a_staged_batch_keeps_only_the_values_whose_writes_have_not_come_from_elsewhere() {
    for restarts in [false, true] {
        let (mut fleet, [shared, unshared, long]) = cut_off_amid_values();
        fleet.sync(2, 0);
        assert!(fleet.shows(0, shared));
        let location = Location::of(scope('a'));
        write_photo(fleet.store(0), shared.row, location, b"another", ORDINARY);
        fleet.pass(Duration::from_secs(8 * 24 * 3600));
        if restarts {
            fleet.restart(0);
        }
        fleet.settle_slowly();
        fleet.collect_blobs(0);
        assert!(!fleet.staging_files(0).is_empty());
        assert!(!fleet.has(0, shared), "an overwritten value is kept");
        assert!(fleet.has(0, unshared));

        // The batch is still of use, and brings nothing back.
        fleet.sync(1, 0);
        assert!(fleet.agree(0, 1, "a") && fleet.staging_files(0).is_empty());
        assert!(fleet.shows(0, unshared) && fleet.shows(0, long) && fleet.has(0, long));
        assert!(!fleet.shows(0, shared) && !fleet.has(0, shared));
    }
}

#[test]
fn a_tablet_that_does_not_supply_its_value_blocks_only_itself() {
    let mut fleet = fleet(&["all", "a", "a"]);
    // The liar carries the honest tablet's rows, and offers them first.
    fleet.insert(2, "a", 1000);
    fleet.sync(2, 1);
    let id = fleet.photograph(1, 'a', &noise(0, MB), ORDINARY);
    fleet.store(1).blobs().evict(&id).unwrap();
    let liar = fleet.connect(1, 0);
    for _ in 0..50 {
        let now = fleet.now;
        fleet.link(liar).exhaust(&Step::SYNC, now).unwrap();
        fleet.publish();
    }
    fleet.link(liar).is_silent = true;
    fleet.sync(2, 0);
    assert_eq!(fleet.rows(0), 1000);

    assert!(!fleet.shows(0, id));

    // Once it has said that the value is lost, its rows come without it, and that is listed.
    fleet.link(liar).is_silent = false;
    fleet.settle_slowly();
    assert!(fleet.shows(0, id) && !fleet.has(0, id));
    assert_eq!(fleet.lost(0), [id]);
}

#[test]
fn an_author_owes_the_ordinary_value_that_its_mate_delivered_the_row_without() {
    let mut fleet = fleet(&["all", "a", "a"]);
    let id = fleet.photograph(1, 'a', &noise(0, MB), ORDINARY);
    fleet.sync(1, 2);
    fleet.links.clear();
    damage(fleet.store(2), id);
    fleet.sync(2, 0);
    assert!(fleet.shows(0, id) && !fleet.has(0, id));

    let (link, now) = (fleet.connect(1, 0), fleet.now);
    fleet
        .link(link)
        .exhaust(&[Step::SendBlobControl, Step::DeliverBlobControl], now)
        .unwrap();
    assert!(!fleet.has(0, id) && !fleet.is_delivered(1));
    fleet.settle_slowly();
    assert!(fleet.has(0, id) && fleet.is_delivered(1));
    assert_eq!(fleet.lost(0), []);
}

/// A depot that has the row of tablet 1 from its mate, without the value, and has been restarted since.
fn delivered_by_a_mate_without_its_value() -> (Fleet, BlobId) {
    let mut fleet = fleet(&["all", "a", "a"]);
    let id = fleet.photograph(1, 'a', &noise(0, MB), ORDINARY);
    fleet.sync(1, 2);
    damage(fleet.store(2), id);
    fleet.sync(2, 0);
    fleet.restart(0);
    assert!(fleet.shows(0, id) && !fleet.has(0, id));
    (fleet, id)
}

#[test]
fn a_depot_confirms_nothing_to_an_author_before_it_has_asked_for_a_value_that_it_lacks() {
    for is_sound in [true, false] {
        let (mut fleet, id) = delivered_by_a_mate_without_its_value();
        if !is_sound {
            damage(fleet.store(1), id);
        }
        let (link, depot) = (fleet.connect(1, 0), fleet.store(0).node());
        for _ in 0..10 {
            let now = fleet.now;
            fleet.link(link).exhaust(&Step::SYNC, now).unwrap();
            fleet.publish();
        }
        assert!(fleet.store(1).unsynced(&|peer| peer == depot).is_some());
        fleet.settle();
        assert!(fleet.store(1).unsynced(&|peer| peer == depot).is_none());
        assert_eq!(fleet.has(0, id), is_sound);
    }
}

#[test]
fn a_tablet_cannot_call_a_value_lost_that_the_depot_has_from_another_scope() {
    let mut fleet = fleet(&["all", "a"]);
    let row = fleet.photograph(0, 'a', &noise(0, 1000), ORDINARY).row;
    fleet.sync(1, 0);
    let elsewhere = Location::of(scope('b'));
    let secret = write_photo(fleet.store(0), row, elsewhere, &noise(1, MB), ORDINARY);
    let before = fleet.store(0).snapshot().document(row).unwrap();
    fleet.refer(1, 'a', secret, ORDINARY);
    fleet.connect(1, 0);
    let error = fleet.try_settle().unwrap_err();
    assert!(matches!(error, Error::BlobWithheld(_)), "{error}");
    assert_eq!(fleet.store(0).snapshot().document(row).unwrap(), before);
}

#[test]
fn a_flood_of_attachments_that_never_come_holds_up_no_others() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "b"]);
    let store = fleet.store(2);
    let mut write_set = store.draft(&store.snapshot());
    let reference = BlobRef {
        hash: [7; 32],
        length: 5000,
        is_attachment: true,
    };
    // In a table that is scanned first.
    let table = TableId(PHOTOS.0 - 1);
    for _ in 0..70_000 {
        let key = RowKey::new(table, store.new_row_id(table, scope('a')));
        let values = [(PHOTO, reference.encode(0))];
        write_set
            .insert(key, Location::of(scope('a')), values)
            .unwrap();
    }
    store.commit(write_set).unwrap();
    fleet.sync(2, 0);
    let early = fleet.photograph(3, 'b', &noise(0, MB), ATTACHMENT);
    fleet.connect(3, 0);
    fleet.settle();
    assert!(fleet.has(0, early));

    fleet.connect(1, 0);
    for _ in 0..100 {
        fleet.settle();
        fleet.pass(Duration::from_secs(1));
        if fleet.has(1, early) {
            return;
        }
    }
    panic!("the second depot never gets it");
}

#[test]
fn a_slice_that_was_changed_on_the_way_ends_the_connection() {
    let mut fleet = fleet(&["all", "a"]);
    let id = fleet.photograph(1, 'a', &noise(0, MB), ATTACHMENT);
    let link = fleet.connect(1, 0);
    fleet.flights_until(|fleet| fleet.store(0).blobs().received(&id) > 0);
    let now = fleet.now;
    let steps = [
        Step::SendBlobControl,
        Step::DeliverBlobControl,
        Step::SendBlobData,
    ];
    fleet.link(link).exhaust(&steps, now).unwrap();
    let frame = fleet.link(link).ends[0].blob_data.front_mut().unwrap();
    let mut bytes = frame.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    *frame = bytes.into();
    assert!(matches!(fleet.try_settle(), Err(Error::Malformed(_))));
    fleet.links.clear();
    fleet.sync(1, 0);
    assert!(fleet.store(0).blobs().verify(&id).unwrap());
}

#[test]
fn garbled_frames_cause_no_panic_and_no_wrong_bytes() {
    let mut random = StdRng::seed_from_u64(1);
    let mut fleet = fleet(&["all", "all", "a", "a"]);
    fleet.configure(2, Some(0), true);
    fleet.configure(3, Some(0), false);
    let mut ids = Vec::new();
    for round in 0..300 {
        let is_attachment = round % 4 != 0;
        ids.push(fleet.photograph(3, 'a', &noise(round, 40_000), is_attachment));
        fleet.links.clear();
        for (dialler, listener) in [(3, 2), (2, 0), (0, 1)] {
            fleet.connect(dialler, listener);
        }
        let _query = fleet.fetch(2, ids[random.random_range(0..ids.len())]);
        for _ in 0..40 {
            let now = fleet.now;
            for link in fleet.links.values_mut() {
                _ = link.exhaust(&Step::SENDING, now);
                for end in &mut link.ends {
                    for frame in end.blob_control.iter_mut().chain(&mut end.blob_data) {
                        if random.random_bool(0.03) {
                            let mut bytes = frame.to_vec();
                            bytes[random.random_range(0..frame.len().min(200))] = random.random();
                            *frame = bytes.into();
                        }
                    }
                }
            }
            if !fleet.flight().unwrap_or(false) {
                break;
            }
        }
    }
    fleet.links.clear();
    for (dialler, listener) in [(3, 2), (2, 0), (0, 1)] {
        fleet.connect(dialler, listener);
    }
    fleet.settle_slowly();
    assert!(
        ids.iter()
            .all(|id| fleet.store(1).blobs().verify(id).unwrap())
    );
}

#[test]
fn attachments_follow_their_rows_and_go_only_where_they_are_wanted() {
    let mut fleet = fleet(&["all", "all", "a", "a"]);
    let ids = [0, 1].map(|n| fleet.photograph(2, 'a', &noise(n, 2 * MB), ATTACHMENT));
    assert!(!fleet.is_delivered(2));
    let links = [2, 3, 1].map(|node| fleet.connect(node, 0));
    fleet.flights_until(|fleet| fleet.shows(3, ids[1]));
    assert!(!fleet.has(0, ids[0]) && !fleet.has(0, ids[1]) && !fleet.is_delivered(2));
    fleet.settle();
    assert!(ids.iter().all(|id| fleet.has(0, *id) && fleet.has(1, *id)));
    assert!(fleet.is_delivered(2) && fleet.blob_bytes(links[1]) < 1000);
    let fetch = fleet.fetch(3, ids[1]);
    fleet.settle();
    assert!(fetch.is_done() && fleet.has(3, ids[1]) && !fleet.has(3, ids[0]));
}

#[test]
fn a_large_batch_and_a_query_both_go_ahead_of_the_background() {
    let mut fleet = fleet(&["all", "a"]);
    let ids =
        Vec::from_iter((0..8).map(|n| fleet.photograph(1, 'a', &noise(n, 4 * MB), ATTACHMENT)));
    let link = fleet.connect(1, 0);
    fleet.flights_until(|fleet| fleet.blob_bytes(link) > 100_000);
    let sent = fleet.links[&link].ends[0].blob_bytes;
    fleet.insert(1, "a", 2000);
    fleet.flights_until(|fleet| fleet.rows(0) == 2000);
    assert_eq!(fleet.links[&link].ends[0].blob_bytes, sent);

    let last = *ids.iter().max().unwrap();
    let fetch = fleet.fetch(0, last);
    fleet.flights_until(|_| fetch.is_done());
    // At most a window of the others had been asked for.
    assert!(ids.iter().filter(|id| fleet.has(0, **id)).count() <= 3);
}

#[test]
fn a_query_is_served_through_depots_that_lack_the_bytes_and_fails_at_once_if_nobody_has_them() {
    let mut fleet = fleet(&["all", "all", "all", "a", "a"]);
    for depot in 0..3 {
        fleet.configure(depot, Some(0), true);
    }
    let ids = [0, 1].map(|n| fleet.photograph(3, 'a', &noise(n, MB), ATTACHMENT));
    let author = fleet.connect(3, 2);
    for (dialler, listener) in [(0, 1), (1, 2), (2, 0), (4, 0)] {
        fleet.connect(dialler, listener);
    }
    fleet.settle_slowly();
    assert!((0..3).all(|depot| !fleet.has(depot, ids[0])));
    let fetch = fleet.fetch(4, ids[0]);
    fleet.settle();
    assert!(fetch.is_done() && !fleet.is_delivered(3));

    fleet.links.remove(&author);
    let fetch = fleet.fetch(4, ids[1]);
    fleet.settle();
    assert!(fetch.failure().is_some());
}

#[test]
fn a_query_gives_up_after_thirty_seconds_without_progress_and_keeps_what_came() {
    let mut fleet = fleet(&["all", "a"]);
    let id = fleet.photograph(0, 'a', &noise(0, 16 * MB), ATTACHMENT);
    let link = fleet.connect(1, 0);
    fleet.settle();
    let exchange = fleet.nodes[&1].replica.blobs().clone();
    let received = |fleet: &Fleet| fleet.store(1).blobs().received(&id);
    let fetch = fleet.fetch(1, id);
    let mut patience = Patience::new(&exchange, &fetch, fleet.now);
    let almost = Duration::from_millis(29_999);

    // A slow transfer may take far longer than that in all.
    for _ in 0..3 {
        fleet.pass(almost);
        assert_eq!(patience.check(&exchange, &fetch, fleet.now), Ok(()));
        let before = received(&fleet);
        fleet.flights_until(|fleet| received(fleet) > before);
        assert_eq!(patience.check(&exchange, &fetch, fleet.now), Ok(()));
    }
    // The peer stays connected, and sends nothing.
    fleet.pass(almost);
    exchange.tend(fleet.now).unwrap();
    assert_eq!(patience.check(&exchange, &fetch, fleet.now), Ok(()));
    fleet.pass(Duration::from_millis(1));
    assert_eq!(patience.check(&exchange, &fetch, fleet.now), Err(Stalled));
    assert!(!fetch.is_done() && fetch.failure().is_none());

    let kept = received(&fleet);
    drop(fetch);
    fleet.links.remove(&link);
    fleet.store(1).collect_blobs().unwrap();
    assert_eq!(received(&fleet), kept);
    fleet.connect(1, 0);
    let fetch = fleet.fetch(1, id);
    fleet.settle();
    assert!(fetch.is_done());
}

#[test]
fn a_relayed_attachment_that_arrives_between_two_reads_reaches_its_keeper() {
    let mut fleet = fleet(&["all", "a", "a"]);
    fleet.configure(1, None, true);
    let id = fleet.photograph(2, 'a', &noise(0, 100_000), ATTACHMENT);
    let author = fleet.connect(2, 1);
    fleet.settle();
    fleet.link(author).is_silent = true;

    // The keeper sends the hub all of its reads, and the hub answers the first: it is fetching.
    let (keeper, now) = (fleet.connect(1, 0), fleet.now);
    while !fleet.links[&keeper].ends[0].blobs.has_data() {
        fleet.link(keeper).exhaust(&Step::SYNC, now).unwrap();
        fleet.publish();
        for node in fleet.nodes.values() {
            node.replica.blobs().tend(now).unwrap();
        }
        let questions = [Step::SendBlobControl, Step::DeliverBlobControl];
        fleet.link(keeper).exhaust(&questions, now).unwrap();
    }
    assert!(fleet.link(keeper).step(0, Step::SendBlobData, now).unwrap());

    // The hub answers the others when the file is in place, and its exchange has yet to be told.
    let slice = fleet.store(2).blobs().read_slice(&id, 0, id.length.into());
    let slice = slice.unwrap().unwrap();
    fleet.store(1).blobs().write_slice(&id, &slice).unwrap();
    fleet.link(keeper).exhaust(&Step::BLOBS, now).unwrap();

    fleet.link(author).is_silent = false;
    fleet.settle_slowly();
    assert!(fleet.has(0, id), "the keeper never asks again");
    assert!(fleet.is_delivered(2));
}

#[test]
fn two_authors_of_the_same_bytes_behind_one_depot_both_get_a_receipt() {
    let mut fleet = fleet(&["all", "ab", "a", "a", "all"]);
    fleet.configure(1, Some(0), true);
    fleet.configure(4, Some(0), true);
    let bytes = noise(0, MB);
    let id = fleet.photograph(2, 'a', &bytes, ATTACHMENT);
    fleet.pass(Duration::from_millis(1));
    let location = Location::of(scope('a'));
    write_photo(fleet.store(3), id.row, location, &bytes, ATTACHMENT);
    fleet.connect(2, 1);
    fleet.connect(3, 1);
    fleet.connect(1, 4);
    fleet.settle_slowly();
    fleet.connect(4, 0);
    fleet.settle_slowly();
    assert!(fleet.is_delivered(2) && fleet.is_delivered(3));
}

#[test]
fn the_author_keeps_an_attachment_until_two_keepers_have_it() {
    let mut fleet = fleet(&["all", "all", "ab", "a"]);
    fleet.configure(2, Some(0), true);
    fleet.configure(3, Some(0), false);
    let id = fleet.photograph(3, 'a', &noise(0, MB), ATTACHMENT);
    // Through a regional depot, which keeps nothing.
    fleet.connect(3, 2);
    fleet.settle_slowly();
    assert!(!fleet.is_delivered(3));
    fleet.back_up(0);
    fleet.connect(2, 0);
    fleet.settle_slowly();
    assert!(fleet.has(0, id) && fleet.is_delivered(3) && fleet.has(3, id) && !fleet.has(2, id));

    fleet.restore(0);
    fleet.connect(2, 0);
    fleet.settle_slowly();
    assert!(fleet.has(0, id) && fleet.has(3, id));
    fleet.connect(1, 0);
    fleet.settle_slowly();
    assert!(fleet.has(1, id) && !fleet.has(3, id) && fleet.is_delivered(3));
}

#[test]
fn one_keeper_and_its_backup_will_do_and_the_least_recently_used_go_first() {
    let mut fleet = fleet(&["all", "a"]);
    fleet.configure(1, Some(2 * MB as u64), false);
    let ids = [0, 1, 2].map(|n| fleet.photograph(1, 'a', &noise(n, MB), ATTACHMENT));
    fleet.connect(1, 0);
    fleet.settle_slowly();
    assert_eq!(ids.map(|id| fleet.has(1, id)), [true; 3]);
    for id in [ids[1], ids[0], ids[2]] {
        fleet.pass(Duration::from_secs(1));
        fleet.nodes[&1].replica.blobs().note_use(id);
    }
    fleet.settle();
    fleet.restart(1);
    fleet.connect(1, 0);
    note_backed_up(fleet.store(0), &fleet.store(0).snapshot(), &|_| true).unwrap();
    fleet.settle_slowly();
    assert_eq!(ids.map(|id| fleet.has(1, id)), [true, false, true]);
}

#[test]
fn two_keepers_that_are_given_limits_do_not_both_evict() {
    let mut fleet = fleet(&["all", "all"]);
    let id = fleet.photograph(0, 'a', &noise(0, MB), ATTACHMENT);
    fleet.sync(0, 1);
    fleet.configure(0, Some(0), true);
    fleet.configure(1, Some(0), true);
    fleet.connect(0, 1);
    fleet.settle_slowly();
    assert!(fleet.has(0, id) && fleet.has(1, id));
}

#[test]
fn an_attachment_outlives_its_scope_on_its_author_until_it_is_safe() {
    let mut fleet = fleet(&["all", "all", "ab"]);
    let [kept, deleted] = [0, 1].map(|n| fleet.photograph(2, 'a', &noise(n, MB), ATTACHMENT));
    fleet.nodes[&2].replica.blobs().set_rows_only(true);
    fleet.set_scopes(2, "b");
    (0..3).for_each(|node| fleet.inform(node));
    fleet.sync(2, 0);
    assert!(!fleet.shows(2, kept) && !fleet.has(0, kept));
    fleet.restart(2);
    assert_eq!(fleet.store(2).collect_blobs().unwrap(), 0);
    assert!(!fleet.is_delivered(2));

    let store = fleet.store(0);
    let mut write_set = store.draft(&store.snapshot());
    let seen = store.snapshot().document(deleted.row).unwrap();
    write_set.delete(deleted.row, &seen, &[]).unwrap();
    store.commit(write_set).unwrap();
    fleet.connect(2, 0);
    fleet.settle_slowly();
    fleet.store(2).collect_blobs().unwrap();
    assert!(fleet.has(0, kept) && fleet.has(2, kept) && fleet.has(2, deleted));
    fleet.connect(1, 0);
    fleet.settle_slowly();
    fleet.store(2).collect_blobs().unwrap();
    assert!(fleet.has(1, kept) && !fleet.has(2, kept) && !fleet.has(2, deleted));
    assert_eq!(fleet.store(2).blobs().kept().unwrap(), []);
}

#[test]
fn an_attachment_whose_scope_is_gone_is_not_collected_when_its_record_is_lost() {
    let mut fleet = fleet(&["all", "all", "ab"]);
    let id = fleet.photograph(2, 'a', &noise(0, MB), ATTACHMENT);
    fleet.nodes[&2].replica.blobs().set_rows_only(true);
    fleet.set_scopes(2, "b");
    (0..3).for_each(|node| fleet.inform(node));
    fleet.sync(2, 0);
    assert!(!fleet.shows(2, id) && !fleet.has(0, id));

    // As when a damaged database is replaced, and this key could not be read.
    let store = fleet.store(2);
    let record = [&b"blobs/custody/"[..], &id.to_bytes()].concat();
    assert!(store.snapshot().local(&record).unwrap().is_some());
    let mut write_set = store.draft(&store.snapshot());
    write_set.delete_local(&record);
    store.commit(write_set).unwrap();
    fleet.restart(2);
    assert_eq!(fleet.store(2).collect_blobs().unwrap(), 0);
    assert!(!fleet.is_delivered(2));

    fleet.connect(2, 0);
    fleet.settle_slowly();
    assert_eq!(fleet.store(2).collect_blobs().unwrap(), 0);
    fleet.connect(1, 0);
    fleet.settle_slowly();
    assert!(fleet.has(0, id) && fleet.has(1, id));
    assert_eq!(fleet.store(2).collect_blobs().unwrap(), 1);
}

#[test]
fn a_tablet_gets_nothing_from_outside_its_scopes_by_knowing_a_hash() {
    for is_attachment in [ORDINARY, ATTACHMENT] {
        for refers_as_attachment in [ORDINARY, ATTACHMENT] {
            // The row was once the thief's, so it can still write to it.
            let mut fleet = fleet(&["all", "a", "a"]);
            let row = fleet.photograph(0, 'a', &noise(0, 1000), ORDINARY).row;
            fleet.sync(1, 0);
            let elsewhere = Location::of(scope('b'));
            let bytes = noise(1, MB);
            let secret = write_photo(fleet.store(0), row, elsewhere, &bytes, is_attachment);
            fleet.pass(Duration::from_secs(10));
            fleet.refer(1, 'a', secret, refers_as_attachment);
            fleet.connect(1, 0);
            _ = fleet.try_settle();
            for tablet in [1, 2] {
                fleet.links.clear();
                fleet.connect(tablet, 0);
                let fetch = fleet.fetch(tablet, secret);
                _ = fleet.try_settle();
                assert!(!fetch.is_done());
                assert_eq!(fleet.store(tablet).blobs().received(&secret), 0);
            }
        }
    }
}

#[test]
fn the_same_value_may_be_written_to_one_row_in_two_scopes() {
    let mut fleet = fleet(&["all", "a"]);
    let row = fleet.photograph(0, 'a', &noise(0, 1000), ORDINARY).row;
    fleet.sync(1, 0);
    for (node, name) in [(0, 'b'), (1, 'a')] {
        let location = Location::of(scope(name));
        write_photo(fleet.store(node), row, location, &noise(1, MB), ORDINARY);
    }
    let link = fleet.sync(1, 0);
    assert!(fleet.agree(0, 1, "a") && link.ends[0].blob_bytes < MB / 10);
}

#[test]
fn an_attachment_is_listed_while_its_author_and_every_depot_lack_it() {
    let mut fleet = fleet(&["all", "a", "a"]);
    fleet.back_up(1);
    let id = fleet.photograph(1, 'a', &noise(0, MB), ATTACHMENT);
    fleet.sync(1, 2);
    fleet.connect(2, 0);
    fleet.settle_slowly();
    assert_eq!(fleet.lost(0), [], "its author may yet come back");

    fleet.restore(1);
    fleet.connect(1, 0);
    fleet.settle_slowly();
    assert_eq!([0, 1, 2].map(|node| fleet.lost(node)), [[id]; 3]);

    // As if the tablet's old disk had turned up.
    let blobs = fleet.store(1).blobs();
    blobs
        .put(&[(id.row, blobs.stage(&noise(0, MB)).unwrap())])
        .unwrap();
    fleet.restart(1);
    fleet.connect(1, 0);
    fleet.settle_slowly();
    assert!(fleet.has(0, id) && (0..3).all(|node| fleet.lost(node).is_empty()));
}

#[test]
fn an_attachment_that_was_found_and_is_lost_again_is_listed_again() {
    let mut fleet = fleet(&["all"]);
    let id = fleet.photograph(0, 'a', &noise(0, MB), ATTACHMENT);
    for _ in 0..2 {
        fleet.store(0).blobs().evict(&id).unwrap();
        fleet.restart(0);
        fleet.settle_slowly();
        assert_eq!(fleet.lost(0), [id]);
        let location = Location::of(scope('a'));
        write_photo(fleet.store(0), id.row, location, &noise(0, MB), ATTACHMENT);
        fleet.settle_slowly();
        assert_eq!(fleet.lost(0), []);
    }
}

#[test]
fn an_attachment_that_is_lost_again_is_listed_although_a_depot_is_away() {
    let mut fleet = fleet(&["all", "all"]);
    let id = fleet.photograph(0, 'a', &noise(0, MB), ATTACHMENT);
    let lose_and_wait = |fleet: &mut Fleet| {
        fleet.store(0).blobs().evict(&id).unwrap();
        fleet.restart(0);
        // Twice as long as the other depot is waited for.
        for _ in 0..60 {
            fleet.settle_slowly();
        }
    };
    lose_and_wait(&mut fleet);
    assert_eq!(fleet.lost(0), [id]);

    let blobs = fleet.store(0).blobs();
    let found = blobs.stage(&noise(0, MB)).unwrap();
    blobs.put(&[(id.row, found)]).unwrap();
    fleet.settle_slowly();
    assert_eq!(fleet.lost(0), []);

    lose_and_wait(&mut fleet);
    assert_eq!(fleet.lost(0), [id], "the second loss is not listed");
}

/// Writes an entry of the list of lost attachments, as a lying depot could.
fn forge_loss(store: &Store, row: RowId, id: BlobId, is_lost: bool) {
    let key = RowKey::new(TableId::LOST_BLOBS, row);
    let seen = store.snapshot().document(key).unwrap();
    let mut write_set = store.draft(&store.snapshot());
    let values = [
        (ColumnId::FIRST_USER, id.to_bytes().to_vec()),
        (ColumnId(ColumnId::FIRST_USER.0 + 1), vec![is_lost.into()]),
    ];
    write_set
        .update(key, &seen, Location::GLOBAL, values)
        .unwrap();
    store.commit(write_set).unwrap();
}

#[test]
fn a_forged_or_hidden_loss_costs_no_bytes_and_a_forged_one_does_not_last() {
    // The liar may sign entries, and is no keeper.
    let mut fleet = fleet(&["all", "a", "all"]);
    fleet.configure(2, Some(0), false);
    fleet.configure(1, Some(0), false);
    let ids = [0, 1, 2].map(|n| fleet.photograph(1, 'a', &noise(n, MB), ATTACHMENT));
    fleet.nodes[&1].replica.blobs().set_rows_only(true);
    let entry_of = |id: BlobId| RowId::named(&[b"lost", &id.to_bytes()]);
    forge_loss(fleet.store(2), entry_of(ids[0]), ids[0], true);
    forge_loss(fleet.store(2), entry_of(ids[1]), ids[1], false);
    forge_loss(fleet.store(2), RowId::named(&[b"misnamed"]), ids[2], true);
    fleet.connect(1, 0);
    fleet.connect(2, 0);
    fleet.settle_slowly();
    assert!(fleet.lost(0).contains(&ids[0]) && fleet.lost(1).contains(&ids[0]));
    assert_eq!(fleet.store(1).collect_blobs().unwrap(), 0);
    assert!(!fleet.is_delivered(1));

    fleet.nodes[&1].replica.blobs().set_rows_only(false);
    fleet.settle_slowly();
    for node in [0, 1] {
        assert_eq!(fleet.store(node).collect_blobs().unwrap(), 0);
        assert_eq!(ids.map(|id| fleet.has(node, id)), [true; 3]);
        assert_eq!(fleet.lost(node), []);
    }
}

#[test]
fn damage_is_never_sent_on_and_is_mended_from_a_peer() {
    for is_attachment in [ORDINARY, ATTACHMENT] {
        let mut fleet = fleet(&["all", "all", "all"]);
        let id = fleet.photograph(0, 'a', &noise(0, MB), is_attachment);
        fleet.connect(1, 0);
        fleet.settle();
        damage(fleet.store(1), id);
        fleet.connect(2, 1);
        fleet.settle_slowly();
        assert!((0..3).all(|node| fleet.store(node).blobs().verify(&id).unwrap()));
        assert_ne!(
            fleet.store(2).snapshot().document(id.row).unwrap(),
            *Document::EMPTY
        );
    }
}
