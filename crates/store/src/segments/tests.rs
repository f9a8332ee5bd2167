//! Random layers against a map, and the same after damage.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use rand::prelude::*;
use siding_crdt::{
    Cell, CellValue, ColumnId, Document, Dot, HybridTimestamp, RowId, RowKey, ScopeId, TableId,
    Version, WriterId,
};
use siding_disk::{Error, Result};

use crate::keys;
use crate::packs::MARKER;
use crate::segments::Key;
use crate::segments::file::SegmentFolder;
use crate::segments::frame;
use crate::segments::list::{Layers, Segment};
use crate::segments::probe::Probe;
use crate::segments::reader::SegmentReader;
use crate::segments::salvage::Remains;
use crate::segments::window::{key_of, row_of};
use crate::segments::writer::SegmentBuilder;

type Rows = BTreeMap<Key, Vec<u8>>;

const START: &[u8] = &[keys::DOCUMENT];
const END: &[u8] = &[keys::DOCUMENT + 1];

/// Mostly dense, but some differ only in their birthmarks, and some lie anywhere.
fn any_key(random: &mut StdRng, counters: u32) -> Key {
    let table = TableId(TableId::FIRST_USER.0 + random.random_range(..2u32));
    let counter = random.random_range(..counters);
    let id = match random.random_range(0..40) {
        0 => RowId(random.random()),
        1 => RowId(u128::MAX - u128::from(counter % 3)),
        2 => RowId(u128::from(counter % 3)),
        3 => RowId::new(7, 1, counter, ScopeId(2)),
        4..10 => RowId::new(7, 2, u32::MAX - counter, ScopeId(1)),
        _ => RowId::new(7, 1, counter, ScopeId(1)),
    };
    key_of(RowKey::new(table, id))
}

fn any_record(random: &mut StdRng) -> Vec<u8> {
    let writer = WriterId(5);
    let cell = |column, value: &[u8], position| Cell {
        scope: ScopeId(1),
        column: ColumnId(ColumnId::FIRST_USER.0 + column),
        version: Version {
            time: HybridTimestamp {
                floors: [0, 0],
                micros: position,
            },
            author: writer,
        },
        place: Dot::new(writer, position),
        erased: false,
        value: CellValue::from_slice(value),
        seal: None,
        edit: None,
    };
    let length = match random.random_range(0..100) {
        0..10 => return MARKER.to_vec(),
        10 => return random.random::<[u8; 9]>().to_vec(),
        11 => random.random_range(..9000usize),
        _ => random.random_range(..40usize),
    };
    let position = random.random_range(1..1000);
    let cells = vec![
        cell(0, &random.random::<[u8; 4]>(), position),
        cell(1, &vec![b'x'; length], position),
    ];
    let mut record = Vec::new();
    Document::from_cells(cells).encode(&mut record);
    record
}

fn any_rows(random: &mut StdRng, count: usize, counters: u32) -> Rows {
    Rows::from_iter((0..count).map(|_| (any_key(random, counters), any_record(random))))
}

/// In several parts that are filled in turns.
fn write(folder: &Arc<SegmentFolder>, rank: u64, rows: &[(&Key, &Vec<u8>)]) -> Segment {
    let builder = SegmentBuilder::new(folder.create(rank).unwrap());
    let mut parts = Vec::new();
    for rows in rows.chunks(rows.len().div_ceil(3)).rev() {
        let mut part = builder.part();
        for (key, record) in rows {
            part.add(key, record).unwrap();
        }
        parts.push(part.finish().unwrap());
    }
    builder.finish(parts).unwrap().unwrap()
}

fn scan(
    layers: &Arc<Layers>,
    start: &[u8],
    end: &[u8],
    has_markers: bool,
) -> Result<Vec<(Key, Vec<u8>)>> {
    let mut cursor = match has_markers {
        true => layers.cursor(start, end),
        false => layers.visible_rows(start, end),
    };
    let mut rows = Vec::new();
    while let Some((key, record)) = cursor.advance()? {
        rows.push((*key, record.to_vec()));
    }
    Ok(rows)
}

/// A key, a part of one, or one with more after it.
fn any_bound(random: &mut StdRng, counters: u32) -> Vec<u8> {
    let mut bound = any_key(random, counters).to_vec();
    match random.random_range(0..8) {
        0 => bound.truncate(random.random_range(..bound.len())),
        1 => bound.push(0),
        2 => bound[0] = bound[0] + random.random_range(0..3) - 1,
        _ => {}
    }
    bound
}

/// Some of them are in several files, which may split a window, and some are trimmed.
fn any_layers(
    folder: &Arc<SegmentFolder>,
    random: &mut StdRng,
    counters: u32,
) -> (Arc<Layers>, Rows) {
    let (mut model, mut segments) = (Rows::new(), Vec::new());
    for rank in 0..random.random_range(0..7) {
        let count = 1 << random.random_range(0..12);
        let rows = any_rows(random, count, counters);
        let rows = Vec::from_iter(&rows);
        for mut rows in rows.chunks(rows.len().div_ceil(random.random_range(1..4))) {
            let mut segment = write(folder, rank, rows);
            segment.reader.verify().unwrap();
            if random.random_ratio(1, 3) {
                rows = &rows[random.random_range(..rows.len())..];
                (segment.listing.first, segment.listing.is_trimmed) = (*rows[0].0, true);
            }
            model.extend(rows.iter().map(|(key, record)| (**key, record.to_vec())));
            segments.push(segment);
        }
    }
    (Arc::new(Layers::new(segments)), model)
}

#[test]
fn layers_answer_as_a_map_would() {
    let place = tempfile::tempdir().unwrap();
    let folder = SegmentFolder::open(place.path()).unwrap();
    for seed in 0..100 {
        let random = &mut StdRng::seed_from_u64(seed);
        let counters = 1 << random.random_range(3..16);
        let (layers, model) = any_layers(&folder, random, counters);

        for turn in 0..20 {
            let (start, end) = match turn {
                0 | 1 => (START.to_vec(), END.to_vec()),
                _ => (any_bound(random, counters), any_bound(random, counters)),
            };
            let has_markers = turn % 2 == 0;
            let mut expected = Vec::from_iter(model.clone());
            expected.retain(|(key, _)| (&start[..]..&end[..]).contains(&&key[..]));
            expected.retain(|(_, record)| has_markers || record != MARKER);
            let found = scan(&layers, &start, &end, has_markers).unwrap();
            assert!(found == expected, "seed {seed}: {start:?} to {end:?}");
        }

        let builder = SegmentBuilder::new(folder.create(9).unwrap());
        let (mut copy, mut rows) = (builder.part(), layers.cursor(START, END));
        while rows.peek().unwrap().is_some() {
            if !copy.copy_window(&mut rows).unwrap() {
                let (key, record) = rows.advance().unwrap().unwrap();
                copy.add(key, record).unwrap();
            }
        }
        let copy = builder.finish(vec![copy.finish().unwrap()]).unwrap();
        assert_eq!(
            copy.as_ref().map_or(0, |it| it.listing.rows),
            model.len() as u64
        );
        let copy = Arc::new(Layers::new(Vec::from_iter(copy)));
        assert!(
            Rows::from_iter(scan(&copy, START, END, true).unwrap()) == model,
            "seed {seed}"
        );

        let mut wanted = Vec::from_iter(model.keys().copied().step_by(1 + seed as usize % 9));
        wanted.extend((0..300).map(|_| any_key(random, counters)));
        wanted.sort_unstable();
        let rows = Vec::from_iter(wanted.iter().map(row_of));
        let mut probe = Probe::default();
        for (row, source) in rows.iter().zip(layers.locate_all(&rows).unwrap()) {
            let found = source.map(|source| match source.has_markers() {
                true => MARKER.to_vec(),
                false => probe
                    .read(&layers, &source, *row)
                    .unwrap()
                    .to_record()
                    .unwrap(),
            });
            assert_eq!(found.as_ref(), model.get(&key_of(*row)), "seed {seed}");
        }
        // One probe goes forwards, and then anywhere.
        wanted.extend((0..300).map(|_| any_key(random, counters)));
        let mut probe = Probe::default();
        for key in &wanted {
            let stored = model.get(key);
            assert_eq!(
                layers.get(key, <[u8]>::to_vec).unwrap().as_ref(),
                stored,
                "seed {seed}"
            );
            let visible = stored.filter(|record| *record != MARKER);
            assert_eq!(layers.may_have(key), visible.is_some(), "seed {seed}");
            let found = probe.visible(&layers, row_of(key)).unwrap();
            let found = found.map(|row| row.to_record().unwrap());
            assert_eq!(found.as_ref(), visible, "seed {seed}");
        }
    }
}

/// One segment, which can be read afresh with other bytes in its file.
struct Victim {
    rows: Rows,
    segment: Segment,
    bytes: Vec<u8>,
    _place: tempfile::TempDir,
}

impl Victim {
    fn new(random: &mut StdRng) -> Self {
        let place = tempfile::tempdir().unwrap();
        let rows = any_rows(random, 600, 2000);
        let segment = write(
            &SegmentFolder::open(place.path()).unwrap(),
            1,
            &Vec::from_iter(&rows),
        );
        Self {
            rows,
            bytes: fs::read(segment.file().path()).unwrap(),
            segment,
            _place: place,
        }
    }

    fn with(&self, bytes: &[u8]) -> (Arc<SegmentReader>, Arc<Layers>) {
        fs::write(self.segment.file().path(), bytes).unwrap();
        let listing = self.segment.listing.clone();
        let reader = SegmentReader::new(self.segment.file().clone(), &listing);
        let layers = Layers::new(vec![Segment {
            listing,
            reader: reader.clone(),
        }]);
        (reader, Arc::new(layers))
    }

    /// Where each frame is, with its tag.
    fn frames(&self) -> Vec<(std::ops::Range<usize>, u8)> {
        let (mut frames, mut start) = (Vec::new(), 0);
        while start < self.bytes.len() {
            let end = start + frame::claimed_length(&self.bytes[start..]).unwrap() as usize;
            frames.push((start..end, self.bytes[start + frame::HEAD_LEN - 1]));
            start = end;
        }
        frames
    }

    /// Checks that a salvage accounts for every row, and says how many it has lost.
    fn salvage(&self, length: usize) -> usize {
        let file = self.segment.file();
        let remains = Remains::read(file, length as u64).unwrap();
        assert!(!remains.is_whole);
        let found = remains.rows(file).collect::<Result<Vec<_>>>().unwrap();
        assert!(found.is_sorted_by(|one, next| one.0 < next.0));
        let found = BTreeMap::from_iter(found);
        assert!(found.keys().all(|key| self.rows.contains_key(key)));
        let mut lost = 0;
        for (key, record) in &self.rows {
            match found.get(key) {
                Some(Some(saved)) => assert_eq!(saved, record),
                Some(None) => lost += 1,
                None => {
                    assert!(remains.gaps.iter().any(|gap| gap.contains(key)));
                    lost += 1;
                }
            }
        }
        lost
    }
}

#[test]
fn damage_gives_an_error_or_the_right_row_and_a_salvage_loses_only_what_it_has_hit() {
    let random = &mut StdRng::seed_from_u64(1);
    let victim = Victim::new(random);
    let frames = victim.frames();
    let is_group = |tag: &u8| *tag < frame::INDEX_PAGE;
    let groups_end = frames.iter().rfind(|(_, tag)| is_group(tag)).unwrap().0.end;
    for turn in 0..300 {
        let mut bytes = victim.bytes.clone();
        let earliest = if turn % 2 == 0 { 0 } else { groups_end - 300 };
        let start = random.random_range(earliest..bytes.len());
        let mut end = (start + 512).min(bytes.len());
        match turn % 5 {
            0 => bytes[start..end].fill(0),
            1 => bytes.copy_within(..end - start, start),
            2 => {
                end = bytes.len();
                bytes.truncate(start);
            }
            _ => {
                end = start + 1;
                bytes[start] ^= 1 << random.random_range(0..8);
            }
        }
        if bytes == victim.bytes {
            continue;
        }
        let (reader, layers) = victim.with(&bytes);
        assert!(
            matches!(reader.verify(), Err(Error::Damaged(_))),
            "turn {turn}"
        );
        let mut failures = 0;
        for (key, record) in &victim.rows {
            match layers.get(key, <[u8]>::to_vec) {
                Ok(found) => assert_eq!(found.as_ref(), Some(record), "turn {turn}"),
                Err(Error::Damaged(_)) => failures += 1,
                Err(error) => panic!("{error}"),
            }
        }
        match scan(&layers, START, END, true) {
            Ok(rows) => assert!(Rows::from_iter(rows) == victim.rows, "turn {turn}"),
            Err(_) => assert!(failures > 0, "turn {turn}"),
        }
        let is_hit = |(range, tag): &&(std::ops::Range<usize>, u8)| {
            is_group(tag) && range.start < end && start < range.end
        };
        let rows_hit = 64 * frames.iter().filter(is_hit).count();
        assert!(victim.salvage(bytes.len()) <= rows_hit, "turn {turn}");
        assert!(end > groups_end || failures <= rows_hit, "turn {turn}");
    }
}

/// A checksum does not stop a bug, or a file that was made up.
#[test]
fn wrong_bytes_under_a_right_checksum_never_panic() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut victim = Victim::new(random);
    let (frames, seal) = (victim.frames(), victim.segment.listing.seal);
    for turn in 0..1500 {
        let earliest = if turn % 2 == 0 { 0 } else { frames.len() - 4 };
        let (range, tag) = frames[random.random_range(earliest..frames.len())].clone();
        let mut contents = victim.bytes[range.start + frame::HEAD_LEN..range.end].to_vec();
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(..contents.len().min(20 << (turn % 7)));
            contents[at] = [0, 0xff, 0x80, random.random()][turn / 2 % 4];
        }
        let mut forged = Vec::new();
        frame::put(&mut forged, |out| {
            out.extend(contents);
            tag ^ (random.random_range(0..16u8) * u8::from(turn % 11 == 0))
        });
        let checksum = frame::salt(
            &mut forged,
            victim.segment.file().salt(),
            range.start as u32,
        );
        victim.segment.listing.seal = if tag == frame::FOOTER { checksum } else { seal };
        let mut bytes = victim.bytes.clone();
        bytes[range].copy_from_slice(&forged);

        let (reader, layers) = victim.with(&bytes);
        _ = (reader.verify(), scan(&layers, START, END, true));
        _ = layers.locate_all(&Vec::from_iter(victim.rows.keys().map(row_of)));
        let mut probe = Probe::default();
        for key in victim.rows.keys().step_by(3) {
            _ = probe
                .visible(&layers, row_of(key))
                .map(|row| row.map(|row| row.to_record()));
        }
        let file = victim.segment.file();
        Remains::read(file, bytes.len() as u64)
            .unwrap()
            .rows(file)
            .for_each(drop);
    }
}

/// The rows of `sample.seg`: a pack, a marker, a record by itself and one that is compressed.
fn sample_rows() -> Rows {
    let key = |counter| {
        key_of(RowKey::new(
            TableId::FIRST_USER,
            RowId::new(7, 1, counter, ScopeId(1)),
        ))
    };
    let plain = |counter: u8| {
        [
            &[1, 26][..],
            &[0; 17],
            &[counter],
            &[0; 8],
            &[16, 0, 1, counter],
        ]
        .concat()
    };
    let mut rows = Rows::from_iter((0..20).map(|counter| (key(counter.into()), plain(counter))));
    rows.extend([
        (key(20), Vec::new()),
        (key(700), plain(5)),
        (key(9000), vec![7; 5000]),
    ]);
    rows
}

/// Reads `bytes` as the segment with this number. They must have the rows of [`sample_rows`].
fn read_sample(number: u64, bytes: &[u8]) {
    let place = tempfile::tempdir().unwrap();
    fs::write(place.path().join(format!("{number:06}-1-0-0.seg")), bytes).unwrap();
    let (rows, folder) = (sample_rows(), SegmentFolder::open(place.path()).unwrap());
    let file = folder.existing(number).unwrap();
    let mut segment = write(&folder, 1, &Vec::from_iter(&rows));
    let remains = Remains::read(&file, bytes.len() as u64).unwrap();
    (segment.listing.bytes, segment.listing.seal) = (bytes.len() as u64, remains.seal.unwrap());
    segment.reader = SegmentReader::new(file, &segment.listing);
    segment.reader.verify().unwrap();
    let layers = Arc::new(Layers::new(vec![segment]));
    assert_eq!(
        Rows::from_iter(scan(&layers, START, END, true).unwrap()),
        rows
    );
}

/// Never write these files again: folders have segments like them.
#[test]
fn a_segment_of_format_12_is_read() {
    read_sample(1, include_bytes!("sample.seg"));
}

#[test]
fn a_segment_of_format_13_is_read() {
    read_sample(1_000_000_000, include_bytes!("salted.seg"));
}

#[test]
fn a_group_of_an_earlier_segment_at_the_same_offset_is_noticed() {
    let place = tempfile::tempdir().unwrap();
    let folder = SegmentFolder::open(place.path()).unwrap();
    let key = any_key(&mut StdRng::seed_from_u64(3), 1);
    let [earlier, later] = [1, 2].map(|byte| write(&folder, 1, &[(&key, &vec![byte])]));
    let stale = fs::read(earlier.file().path()).unwrap();
    let group = &stale[..frame::claimed_length(&stale).unwrap() as usize];
    later.file().write_at(group, 0).unwrap();
    let found = Layers::new(vec![later]).get(&key, <[u8]>::to_vec);
    assert!(matches!(found, Err(Error::Damaged(_))));
}

#[test]
fn another_file_in_a_segments_place_is_noticed() {
    let place = tempfile::tempdir().unwrap();
    let folder = SegmentFolder::open(place.path()).unwrap();
    let key = any_key(&mut StdRng::seed_from_u64(3), 1);
    let [one, other] = [1, 2].map(|byte| write(&folder, 1, &[(&key, &vec![byte])]));
    fs::copy(other.file().path(), one.file().path()).unwrap();
    let found = Layers::new(vec![one]).get(&key, <[u8]>::to_vec);
    assert!(matches!(found, Err(Error::Damaged(_))));
}
