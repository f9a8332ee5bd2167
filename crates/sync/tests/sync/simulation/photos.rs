//! Large values and attachments amid all the other troubles.
//!
//! Nodes write, overwrite, move and delete them, open each other's, and keep very little. Files are
//! damaged and collected. At every step a node must have the ordinary values of the rows that it
//! shows, and an author must have its attachment unless two keepers have had it. Where a history is kept, that holds
//! whatever becomes of its row, once another node has had the reference. In the end every keeper must have every attachment,
//! every node must know that its own are safe, and nobody must have anything that is deleted or not theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use siding_store::{BlobId, Document, Location, NodeRole, RowKey, ScopeId};
use siding_sync::Authority;
use siding_sync::blobs::Fetch;

use super::{NODES, Simulation, run_seeds};
use crate::blobs::{PHOTO, PHOTOS, damage, draft_photo, noise};
use crate::fleet::scope;
use crate::ledger::SCOPES;
use crate::link::Step;

/// From less than a block to several.
const LENGTHS: [usize; 4] = [1500, 16 << 10, 40_000, 150_000];
const LIMITS: [u64; 3] = [0, 100_000, 1 << 30];

pub(super) struct Photographer {
    /// Its own, so that the other troubles are those of the same seed without photographs.
    random: StdRng,
    photos: BTreeMap<BlobId, Photo>,
    /// Every scope that each row has been in.
    scopes: BTreeMap<RowKey, BTreeSet<ScopeId>>,
    queries: Vec<Arc<Fetch>>,
    /// The files that were damaged, by their nodes.
    damaged: BTreeSet<(usize, BlobId)>,
}

struct Photo {
    author: usize,
    is_attachment: bool,
    /// Whether its row has been written again.
    is_superseded: bool,
    /// Whether another node has had its reference. `None` if it has been written more than once.
    has_left: Option<bool>,
    /// Whether its author's disk has gone back in time or been damaged, which ends the custody.
    is_orphaned: bool,
    /// The keepers that have had it at some time.
    keepers: BTreeSet<usize>,
}

impl Simulation {
    pub(super) fn photographing(seed: u64, is_traced: bool) -> Self {
        let mut simulation = if seed.is_multiple_of(4) {
            Self::collecting(seed, is_traced)
        } else {
            Self::new(seed, is_traced)
        };
        let mut random = StdRng::seed_from_u64(!seed);
        for node in 1..NODES.len() {
            let has_limit = random.random_bool(if node == 1 { 0.2 } else { 0.8 });
            let limit = has_limit.then(|| *LIMITS.choose(&mut random).unwrap());
            simulation
                .fleet
                .configure(node, limit, random.random_bool(0.5));
        }
        simulation.add_photographer(random);
        simulation
    }

    pub(super) fn add_photographer(&mut self, random: StdRng) {
        self.photographer = Some(Photographer {
            random,
            photos: BTreeMap::new(),
            scopes: BTreeMap::new(),
            queries: Vec::new(),
            damaged: BTreeSet::new(),
        });
    }

    /// The same with three regional depots, which mostly have no limit.
    fn photographing_in_regions(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::photographing(seed, is_traced);
        for node in [3, 5, 6] {
            simulation.fleet.make_regional_depot(node);
            if !(seed + node as u64).is_multiple_of(5) {
                simulation.fleet.configure(node, None, true);
            }
        }
        simulation
    }

    /// Every node keeps a history, and so every keeper the attachments that have no rows.
    fn photographing_with_history(seed: u64, is_traced: bool) -> Self {
        let mut simulation = if seed.is_multiple_of(2) {
            Self::photographing(seed / 2, is_traced)
        } else {
            Self::photographing_in_regions(seed / 2, is_traced)
        };
        simulation.fleet.keep_history(30);
        simulation
    }

    fn photographer(&mut self) -> &mut Photographer {
        self.photographer.as_mut().unwrap()
    }

    pub(super) fn photograph(&mut self) {
        let Some(Photographer { random, .. }) = &mut self.photographer else {
            return;
        };
        let node = random.random_range(0..NODES.len());
        match random.random_range(0..100) {
            0..12 => self.write_photo(node),
            12..18 => self.open_photo(node),
            18..22 => self.fleet.collect_blobs(node),
            22 if self.troubles.corruption && node != 0 => self.damage_photo(node),
            23..60 => {
                _ = self.fleet.nodes[&node]
                    .replica
                    .blobs()
                    .tend(self.fleet.now)
                    .unwrap()
            }
            _ => {}
        }
        self.work_blob_lanes();
        self.check_custody();
    }

    fn work_blob_lanes(&mut self) {
        let random = &mut self.photographer.as_mut().unwrap().random;
        let now = self.fleet.now;
        let Some(link) = self.fleet.links.values_mut().choose(random) else {
            return;
        };
        for _ in 0..*[3, 30, 300].choose(random).unwrap() {
            let step = *Step::BLOBS.choose(random).unwrap();
            link.step(random.random_range(0..2), step, now).unwrap();
        }
    }

    fn write_photo(&mut self, node: usize) {
        let photographer = self.photographer.as_mut().unwrap();
        let random = &mut photographer.random;
        let store = self.fleet.store(node);
        let snapshot = store.snapshot();
        let rights = self.fleet.nodes[&node].membership.roll.lock()[&store.node()].clone();
        let writable = rights.read.intersection(&snapshot.shown_scopes());
        let scopes = SCOPES.chars().map(scope);
        let scopes = scopes.filter(|it| writable.contains(*it) && *it != ScopeId::GLOBAL);
        let Some(any_scope) = scopes.choose(random) else {
            return;
        };
        let rows = snapshot.rows(PHOTOS).documents().map(Result::unwrap);
        let is_writable = |(_, row): &(_, Document)| {
            row.is_visible() && row.scope().is_some_and(|it| writable.contains(it))
        };
        let existing = rows.filter(is_writable).choose(random);
        let (key, seen) = match existing {
            Some(row) if random.random_bool(0.4) => row,
            _ => {
                let key = RowKey::new(PHOTOS, store.new_row_id(PHOTOS, any_scope));
                (key, Document::default())
            }
        };
        let is_new = seen.is_empty();
        let moves = self.troubles.moves && random.random_bool(0.3);
        let location = match seen.location() {
            Some(location) if !moves => location,
            _ => Location::of(any_scope),
        };
        photographer
            .scopes
            .entry(key)
            .or_default()
            .insert(location.scope);

        let mut write_set = store.draft(&snapshot);
        self.ledger.choose_priority(&mut write_set, random);
        if !is_new && moves {
            let no_values = [(PHOTO, [0; 0]); 0];
            write_set.update(key, &seen, location, no_values).unwrap();
            store.commit(write_set).unwrap();
            return;
        }
        for (id, photo) in &mut photographer.photos {
            photo.is_superseded |= id.row == key;
        }
        if !is_new && random.random_bool(0.3) {
            write_set.delete(key, &seen, &[]).unwrap();
            store.commit(write_set).unwrap();
            return;
        }
        // There are few values, so a row often gets one again, and rows have equal ones.
        let bytes = noise(random.random_range(0..2), *LENGTHS.choose(random).unwrap());
        let is_attachment = random.random_bool(0.7);
        let id = draft_photo(
            (store, &mut write_set),
            key,
            location,
            &bytes,
            is_attachment,
        );
        store.commit(write_set).unwrap();
        // Of two writes of one value to one row, either may be the one that stands.
        let earlier = photographer.photos.get(&id);
        let photo = Photo {
            author: node,
            is_attachment,
            is_superseded: !is_new,
            has_left: earlier.is_none().then_some(false),
            is_orphaned: earlier.is_some_and(|it| it.is_orphaned || self.troubles.restores),
            keepers: BTreeSet::new(),
        };
        photographer.photos.insert(id, photo);
        self.trace(|| format!("node {node} wrote {id}, attachment: {is_attachment}"));
    }

    fn open_photo(&mut self, node: usize) {
        let photographer = self.photographer.as_mut().unwrap();
        // Also those that it has no row for, as a thief would.
        let Some(id) = photographer.photos.keys().choose(&mut photographer.random) else {
            return;
        };
        photographer.queries.push(self.fleet.fetch(node, *id));
        if photographer.queries.len() > 4 {
            photographer.queries.remove(0);
        }
    }

    /// Only attachments that the first node has too. A node that could not mend an ordinary value
    /// would rightly be hung up on.
    fn damage_photo(&mut self, node: usize) {
        let photographer = self.photographer.as_mut().unwrap();
        let is_spare = |(id, photo): &(&BlobId, &mut Photo)| {
            let is_everywhere = self.fleet.has(node, **id) && self.fleet.has(0, **id);
            photo.is_attachment && !photo.is_superseded && is_everywhere
        };
        let spare = photographer.photos.iter_mut().filter(is_spare);
        let Some((&id, photo)) = spare.choose(&mut photographer.random) else {
            return;
        };
        photo.is_orphaned |= photo.author == node;
        if photographer.damaged.insert((node, id)) {
            damage(self.fleet.store(node), id);
            self.fleet.store(node).blobs().verify(&id).unwrap();
        }
    }

    pub(super) fn note_restored_photographer(&mut self, node: usize) {
        let Some(photographer) = &mut self.photographer else {
            return;
        };
        for photo in photographer.photos.values_mut() {
            photo.is_orphaned |= photo.author == node;
        }
    }

    fn is_keeper(&self, node: usize) -> bool {
        let has_limit = self.fleet.blob_configs.get(&node);
        let has_limit = has_limit.is_some_and(|config| config.attachment_bytes.is_some());
        !has_limit && self.role(node).is_depot()
    }

    fn role(&self, node: usize) -> NodeRole {
        self.fleet.nodes[&node]
            .membership
            .role(&self.fleet.id(node))
    }

    fn note_keepers(&mut self) {
        for node in 0..NODES.len() {
            if !self.is_keeper(node) {
                continue;
            }
            for (id, photo) in &mut self.photographer.as_mut().unwrap().photos {
                if !photo.keepers.contains(&node) && self.fleet.has(node, *id) {
                    photo.keepers.insert(node);
                }
            }
        }
    }

    fn check_custody(&mut self) {
        self.note_keepers();
        let snapshots = Vec::from_iter((0..NODES.len()).map(|it| self.fleet.store(it).snapshot()));
        for (id, photo) in &mut self.photographer.as_mut().unwrap().photos {
            if photo.has_left == Some(false) && self.fleet.history_days > 0 {
                let mut others = (0..NODES.len()).filter(|it| *it != photo.author);
                photo.has_left = Some(others.any(|it| snapshots[it].refers_to(id).unwrap()));
            }
            let is_owed = !photo.is_superseded || photo.has_left == Some(true);
            if photo.is_attachment && is_owed && !photo.is_orphaned {
                assert!(
                    photo.keepers.len() >= 2 || self.fleet.has(photo.author, *id),
                    "node {} has let {id} go, which only {:?} have had",
                    photo.author,
                    photo.keepers
                );
            }
        }
    }

    pub(super) fn check_large_values(&mut self, node: usize) {
        let Some(photographer) = &self.photographer else {
            return;
        };
        // It may just have dropped a scope.
        if self.troubles.scope_changes {
            self.fleet.collect_blobs(node);
        }
        for blob in self.fleet.store(node).snapshot().blobs(None) {
            let (id, is_attachment) = blob.unwrap();
            let is_excused = is_attachment || photographer.damaged.contains(&(node, id));
            assert!(
                is_excused || self.fleet.has(node, id),
                "node {node} shows {id} without it"
            );
        }
        self.note_keepers();
    }

    pub(super) fn assert_photos_are_safe(&mut self) {
        if self.photographer.is_none() {
            return;
        }
        self.photographer().queries.clear();
        // Time for blobs that were fetched for others to be let go.
        for _ in 0..16 {
            self.fleet.pass(Duration::from_secs(5));
            self.settle();
            for node in 0..NODES.len() {
                self.fleet.collect_blobs(node);
            }
            self.check_custody();
        }
        let lost = self.fleet.store(0).snapshot().lost_blobs().unwrap();
        for blob in self.fleet.store(0).snapshot().blobs(None) {
            let (id, _) = blob.unwrap();
            if !self.fleet.has(0, id) {
                // A scope that the row has left keeps its cell, even if that is overwritten since.
                let document = self.fleet.store(0).snapshot().document(id.row).unwrap();
                let mut blobs = document.columns().filter_map(|cell| cell.blob(id.row));
                let is_current = blobs.any(|(current, _)| current == id);
                let photo = &self.photographer().photos[&id];
                let is_overwritten = photo.is_superseded && !is_current;
                assert!(photo.is_orphaned || is_overwritten, "{id} is lost");
                continue;
            }
            assert!(!lost.contains(&id), "{id} is listed as lost");
            for node in 0..NODES.len() {
                let store = self.fleet.store(node);
                let is_sound = store.blobs().verify(&id).unwrap();
                let document = store.snapshot().document(id.row).unwrap();
                let is_in_its_scopes = self.role(node) == NodeRole::FullDepot
                    || (document.is_here() && store.snapshot().refers_to(&id).unwrap());
                let is_its_own = self.is_keeper(node) && is_in_its_scopes;
                assert!(is_sound || !is_its_own, "node {node} lacks {id}");
                let shown = document.cell(PHOTO).and_then(|cell| cell.blob(id.row));
                if document.is_visible() && shown.is_some_and(|(shown, _)| shown == id) {
                    let query = self.fleet.fetch(node, id);
                    while !query.is_done() && self.fleet.flight().unwrap() {}
                    assert!(query.is_done(), "node {node} cannot open {id}");
                }
            }
        }
        self.settle();
        for node in 0..NODES.len() {
            self.assert_has_only_its_own(node);
        }
        self.assert_custody_ends();
        if self.fleet.history_days == 0 {
            self.assert_deleted_photos_are_freed();
        }
    }

    /// With a backup of the first node, every attachment of which there is a sound copy becomes safe.
    fn assert_custody_ends(&mut self) {
        for _ in 0..2 {
            (0..NODES.len()).for_each(|node| _ = self.fleet.unsafe_files(node, false));
            self.fleet.settle_slowly();
            self.fleet.note_backup(0);
            self.fleet.settle_slowly();
        }
        // Nobody can tell an author that a write has ended if the write itself was lost.
        if self.troubles.losses || self.troubles.restores {
            return;
        }
        for node in 0..NODES.len() {
            let damaged = self.photographer.as_ref().unwrap().damaged.iter();
            let destroyed = damaged.filter(|(_, id)| !self.fleet.has(0, *id)).count();
            let files = self.fleet.unsafe_files(node, false);
            assert!(
                files <= destroyed as u64,
                "node {node} has {files} unsafe files"
            );
        }
    }

    fn assert_deleted_photos_are_freed(&mut self) {
        // A value that came for a batch which was then replaced waits a week for its row.
        self.fleet.pass(Duration::from_secs(8 * 24 * 3600));
        self.settle();
        let depot = self.fleet.store(0).snapshot();
        // A regional keeper cannot see such an overwrite either, and answers that it has the attachment.
        let is_regional_keeper =
            |node| self.is_keeper(node) && self.role(node) == NodeRole::RegionalDepot;
        let has_regional_keeper = (1..NODES.len()).any(is_regional_keeper);
        for node in 0..NODES.len() {
            self.fleet.collect_blobs(node);
            let own = self.fleet.store(node).snapshot();
            for (id, photo) in &self.photographer.as_ref().unwrap().photos {
                // Nobody can tell an author that a write is obsolete if the write itself was lost.
                let may_stay = depot.refers_to(id).unwrap() || self.troubles.losses;
                let is_last_resort = has_regional_keeper
                    && own.refers_to(id).unwrap()
                    && !own.document(id.row).unwrap().is_here();
                let is_freed = may_stay || is_last_resort || !self.fleet.has(node, *id);
                assert!(is_freed, "node {node} keeps {id} of node {}", photo.author);
            }
        }
    }

    fn assert_has_only_its_own(&self, node: usize) {
        let photographer = self.photographer.as_ref().unwrap();
        let store = self.fleet.store(node);
        let ever_held = &self.fleet.roll[&store.node()].write;
        for id in photographer.photos.keys() {
            let mut scopes = photographer.scopes[&id.row].iter();
            assert!(
                store.blobs().received(id) == 0 || scopes.any(|it| ever_held.contains(*it)),
                "node {node} has got {id} from outside its scopes"
            );
        }
        if !self.troubles.restores && !self.is_keeper(node) {
            // The first node may have had only a reader's copy when the author's was damaged. Such
            // a photograph has never been delivered, and its author must not say that it has.
            let listed = self.fleet.store(0).snapshot().lost_blobs().unwrap();
            let is_destroyed = |id: &&BlobId| {
                photographer.photos[*id].author == node
                    && photographer.damaged.contains(&(node, **id))
                    && (0..NODES.len()).all(|any| !self.fleet.has(any, **id))
            };
            let exchange = self.fleet.nodes[&node].replica.blobs();
            let owed = exchange.undelivered(self.fleet.now).unwrap();
            let destroyed = Vec::from_iter(listed.iter().filter(is_destroyed));
            let bytes: u64 = destroyed.iter().map(|id| u64::from(id.length)).sum();
            assert!(
                owed.is_none_or(|owed| owed.count <= destroyed.len() as u64 && owed.bytes <= bytes),
                "node {node} still owes"
            );
        }
    }
}

#[test]
fn regional_depots_keep_the_photographs_of_their_scopes_and_none_is_lost() {
    run_seeds(Simulation::photographing_in_regions);
}

#[test]
fn custody_follows_the_file_whatever_becomes_of_its_row() {
    if std::env::var_os("SIDING_SEEDS").is_some() {
        return run_seeds(Simulation::photographing_with_history);
    }
    for seed in 0..12 {
        let _turn = super::Turn::wait();
        Simulation::photographing_with_history(seed, false).run();
    }
}

#[test]
fn an_overwritten_value_that_had_become_an_attachment_is_freed_once_it_is_safe() {
    Simulation::urgent(5565045, false).run_urgent();
}
