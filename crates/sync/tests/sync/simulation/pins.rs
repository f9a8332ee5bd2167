//! What no later release may change, held against frames that 0.6.0 sent in some runs of the simulation.
//!
//! `level-0.frames` has those frames, and `level-0.txt` what 0.6.0 made of them. See docs/testing.md before you write them again.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use siding_crdt::tombstone::is_tombstone_in;
use siding_members::Level;
use siding_store::{Cell, Document, Fingerprint, Item, Link, LiveSet, NodeId, RowKey};
use siding_sync::{Stream, inspect};

use super::Simulation;
use crate::fleet::FLEET;
use crate::link::TAP;

const STREAMS: [Stream; 7] = [
    Stream::Control,
    Stream::Bulk,
    Stream::Parcels,
    Stream::Strict,
    Stream::BlobControl,
    Stream::BlobData,
    Stream::Pool,
];
const FRAME_BYTES_MAX: usize = 6000;
/// From each run, besides the frames that have new items.
const SAMPLES_OF_A_KIND: usize = 1;
const ITEMS_OF_A_RUN: usize = 400;

/// The nodes' keys, and each frame after the number of its stream.
type Samples = (Vec<NodeId>, Vec<(usize, Vec<u8>)>);

fn path(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests", name].iter().collect()
}

fn hash_of(item: &Item) -> Fingerprint {
    let dot = (item.key, item.scope, item.place);
    Fingerprint::of_item(FLEET, dot, item.cells.iter(), &mut Vec::new())
}

fn take_samples() -> Samples {
    type Kind = fn(u64, bool) -> Simulation;
    let kinds: [Kind; 8] = [
        Simulation::mixed,
        Simulation::collecting,
        Simulation::moving,
        Simulation::losing,
        Simulation::photographing,
        Simulation::pooled,
        Simulation::patchy,
        Simulation::urgent,
    ];
    let (mut nodes, mut samples, mut seen) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (seed, kind) in (1..).zip(kinds) {
        let mut simulation = kind(seed, false);
        simulation.fleet.run_first_level();
        nodes.extend(simulation.fleet.roll.keys());
        TAP.set(Some(Vec::new()));
        simulation.run();
        let mut counts = BTreeMap::<_, usize>::new();
        for (stream, frame) in TAP.take().unwrap() {
            if frame.len() > FRAME_BYTES_MAX {
                continue;
            }
            // A control message begins with its round.
            let kind = frame[usize::from(stream == Stream::Control)];
            let count = counts
                .entry((stream, kind, frame.len().ilog2()))
                .or_default();
            *count += 1;
            let mut is_new = *count <= SAMPLES_OF_A_KIND;
            if stream == Stream::Bulk && seen.len() < ITEMS_OF_A_RUN * seed as usize {
                for item in inspect::contents(&frame).unwrap().items {
                    is_new |= seen.insert(hash_of(&item).sum);
                }
            }
            let number = STREAMS.iter().position(|it| *it == stream).unwrap();
            samples.extend(is_new.then(|| (number, frame.to_vec())));
        }
    }
    (nodes, samples)
}

/// For each subject, the count and the sum of the hashes of all that was found of it.
#[derive(Default)]
struct Findings(BTreeMap<String, Fingerprint>);

impl Findings {
    fn add(&mut self, subject: &str, hash: Fingerprint) {
        *self.0.entry(subject.to_owned()).or_default() += hash;
    }

    fn count(&mut self, subject: &str) {
        self.add(subject, Fingerprint::ONE_ROW);
    }

    fn add_cells<'a>(
        &mut self,
        subject: &str,
        key: RowKey,
        cells: impl IntoIterator<Item = &'a Cell>,
    ) {
        for cell in cells {
            let (dot, cell) = ((key, cell.scope, cell.place), std::iter::once(cell));
            self.add(
                subject,
                Fingerprint::of_item(FLEET, dot, cell, &mut Vec::new()),
            );
        }
    }

    /// Returns its items.
    fn read_bulk(&mut self, frame: &[u8]) -> Vec<Item> {
        let contents = inspect::contents(frame).unwrap();
        assert_eq!(contents.restated, frame);
        for (scope, writer, head) in contents.heads {
            self.add("heads", Fingerprint::of_head(FLEET, scope, writer, &head));
            if head.is_authentic(FLEET, scope, writer) {
                self.count("heads with good signatures");
            }
        }
        for bytes in contents.live_sets {
            // The last piece of a long one cannot be read by itself.
            if LiveSet::decode(&bytes).is_some_and(|it| it.encode() == bytes) {
                self.count("live sets");
            }
        }
        for item in &contents.items {
            self.add("items", hash_of(item));
            for cell in &item.cells {
                if cell.verified_signer(FLEET, item.key).is_some() {
                    self.count("catalog cells with good signatures");
                }
                for step in Link::of(cell).into_iter().flat_map(Link::moves) {
                    assert!(step.is_authentic(FLEET, item.key));
                    self.count("moves with good signatures");
                }
            }
        }
        contents.items
    }

    /// Merges a row's items one by one, and takes in each result.
    fn merge<'a>(&mut self, key: RowKey, items: impl Iterator<Item = &'a Item>) {
        let mut row = Document::default();
        for item in items {
            row.join(Document::from_cells(item.cells.clone()));
            row.review_fragments(key);
            self.add_cells("merged: all cells", key, row.all_cells());
            self.add_cells("merged: rivals", key, row.rivals());
            self.add_cells("merged: edits that are not shown", key, row.unshown_edits());
            if row.is_visible() {
                self.add_cells("merged: winners of visible rows", key, row.winners());
            }
            if is_tombstone_in(key, &row, item.scope) {
                self.add("merged: tombstones", hash_of(item));
            }
        }
    }
}

fn describe((nodes, frames): &Samples) -> String {
    let (mut findings, mut rows) = (Findings::default(), BTreeMap::<RowKey, Vec<Item>>::new());
    for (number, frame) in frames {
        let stream = STREAMS[*number];
        assert_eq!(stream.level_of(frame).unwrap(), Level::FIRST);
        findings.count(&format!("frames: {stream:?}"));
        match stream {
            Stream::Bulk => {
                for item in findings.read_bulk(frame) {
                    rows.entry(item.key).or_default().push(item);
                }
            }
            Stream::Control => {
                if let Some([turn, restated]) = inspect::turn(frame).unwrap() {
                    assert_eq!(turn, restated);
                    findings.count("turns");
                }
            }
            Stream::Parcels => inspect::parcel(inspect::body(frame).unwrap()).unwrap(),
            Stream::BlobControl => {
                if let Some(is_good) = inspect::is_signed_by_any(frame, FLEET, nodes).unwrap() {
                    assert!(is_good);
                    findings.count("receipts and denials with good signatures");
                }
            }
            _ => {}
        }
    }
    for (key, items) in &rows {
        findings.merge(*key, items.iter());
        findings.merge(*key, items.iter().rev());
    }
    let line = |(subject, found): (&String, &Fingerprint)| {
        let short = inspect::shorten(*found, 1);
        format!(
            "{subject:44}{:8} {:032x} {short:016x}\n",
            found.count, found.sum
        )
    };
    findings.0.iter().map(line).collect()
}

#[test]
fn frames_hashes_signatures_and_merges_are_as_pinned() {
    let (frames, findings) = (path("level-0.frames"), path("level-0.txt"));
    if std::env::var_os("SIDING_WRITE_PINS").is_some() {
        let samples = take_samples();
        let bytes = postcard::to_stdvec(&samples).unwrap();
        std::fs::write(&frames, zstd::encode_all(&bytes[..], 19).unwrap()).unwrap();
        std::fs::write(&findings, describe(&samples)).unwrap();
    }
    let bytes = zstd::decode_all(&std::fs::read(frames).unwrap()[..]).unwrap();
    let found = describe(&postcard::from_bytes(&bytes).unwrap());
    let pinned = std::fs::read_to_string(findings).unwrap();
    assert_eq!(
        Vec::from_iter(found.lines()),
        Vec::from_iter(pinned.lines())
    );
}
