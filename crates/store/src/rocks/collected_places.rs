//! A note, outside the database, of the places of the tombstones that this node has collected.
//!
//! One file can have both a row's delete and its collection. If that file is lost, an older one shows the row as alive, and
//! nothing in the database tells it from the rows beside it. This note does.
//!
//! ```text
//! rows/COLLECTED   | length: varint | number: varint | entry ... | checksum: 4 | ...
//! entry            | scope: 8 | writer: 8 | horizon before: varint | unnamed up to: varint | positions: a Roaring bitmap |
//!                  | flags: 1 | if flag 1, the survey | if flag 2, the positions of plain deletes: a Roaring bitmap |
//! survey           | head: varint | the positions that had items: a Roaring bitmap |
//! ```
//!
//! A place is noted just before its tombstone goes, so whatever the note names was deleted. It does not name the rows that a
//! peer's live set has removed, nor those of a record that was lost. Either shows as a horizon beyond all that was noted before it.
//!
//! For those that a peer has collected there is the [`Survey`]. It is taken whenever this node learns of such a collection.
//! A repair can fill places that a survey has found vacant. So the empty file `rows/UNSURVEYED` is there from before a repair is
//! merged until its survey is on disk. A start that finds it surveys anew, and a salvage that finds it goes without the surveys.
//!
//! Nothing else could supply the note again, so `rows/SPARE-COLLECTED` has the same bytes. Records are numbered, and the file
//! that can be read to the higher number counts. A start mends the other from it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use roaring::RoaringTreemap;
use siding_crdt::bytes::{Reader, put_sized, put_varint};
use siding_crdt::{Document, Dot, DotSet, ScopeId, ScopeSet, Seq, WriterId};
use siding_disk::Result;
use siding_platform::files::sync_directory;

use crate::keys::Lane;
use crate::rocks::data_directory::Folder;
use crate::rocks::log_files::read_around_bad_sectors;

const FILES: [&str; 2] = ["COLLECTED", "SPARE-COLLECTED"];
const UNSURVEYED: &str = "UNSURVEYED";
const HAS_SURVEY: u8 = 1;
/// The notes of 0.5.0 and before lack them.
const HAS_PLAIN_DELETES: u8 = 2;
/// The records are joined into one when they have added this much, and as much as the last such one took.
const GROWTH_BYTES_MIN: u64 = 16 << 10;

#[derive(Default)]
pub(crate) struct CollectedPlaces(pub(crate) BTreeMap<Lane, Entry>);

#[derive(Default)]
pub(crate) struct Entry {
    /// The lane's horizon before `positions` were collected.
    pub(crate) horizon_before: Seq,
    /// Rows up to this position may have gone that `positions` does not name.
    unnamed_up_to: Seq,
    pub(crate) positions: RoaringTreemap,
    /// Those of them that had a delete and nothing more, of a row that had never moved and whose root is noted too.
    pub(crate) plain_deletes: RoaringTreemap,
    /// The latest.
    pub(crate) survey: Option<Survey>,
}

/// Which places of a lane had items at some moment. The others up to its head were *vacant*: overwritten, or collected.
#[derive(Default)]
pub(crate) struct Survey {
    pub(crate) head: Seq,
    pub(crate) occupied: RoaringTreemap,
}

impl Entry {
    fn horizon(&self) -> Seq {
        let named = self.positions.max().unwrap_or(0);
        named.max(self.horizon_before).max(self.unnamed_up_to)
    }

    fn read(bytes: &mut Reader<'_>) -> Option<Self> {
        let mut entry = Self {
            horizon_before: bytes.varint()?,
            unnamed_up_to: bytes.varint()?,
            positions: read_bitmap(bytes)?,
            ..Self::default()
        };
        let [flags] = bytes.array()?;
        if flags & HAS_SURVEY != 0 {
            entry.survey = Some(Survey {
                head: bytes.varint()?,
                occupied: read_bitmap(bytes)?,
            });
        }
        if flags & HAS_PLAIN_DELETES != 0 {
            entry.plain_deletes = read_bitmap(bytes)?;
        }
        Some(entry)
    }

    fn follow_with(&mut self, later: Self) {
        if later.horizon_before > self.horizon() {
            self.unnamed_up_to = later.horizon_before;
        }
        self.unnamed_up_to = self.unnamed_up_to.max(later.unnamed_up_to);
        self.positions |= later.positions;
        self.plain_deletes |= later.plain_deletes;
        if later.survey.is_some() {
            self.survey = later.survey;
        }
    }
}

impl CollectedPlaces {
    /// Takes back the surveys in `rows` of all scopes but those to `keep`. A scope can be regained in an older state.
    pub(crate) fn void_surveys(rows: &Path, keep: &ScopeSet) -> Self {
        let mut voided = Self::default();
        for (lane, entry) in Self::read(rows).0 {
            if !keep.contains(lane.0) && entry.survey.is_some_and(|it| it.head > 0) {
                voided.0.entry(lane).or_default().survey = Some(Survey::default());
            }
        }
        voided
    }

    /// What can be read of the note in `rows`.
    pub(crate) fn read(rows: &Path) -> Self {
        Self::read_numbered(rows).1
    }

    /// The same, without the surveys if a repair may have outdated them.
    pub(crate) fn read_for_salvage(rows: &Path) -> Self {
        let mut note = Self::read(rows);
        if rows.join(UNSURVEYED).exists() {
            for entry in note.0.values_mut() {
                entry.survey = None;
            }
        }
        note
    }

    /// What of this still holds in a database that replaces its own. That one has other items, and its copy may lack rows
    /// that a peer has collected.
    pub(crate) fn for_new_database(&self) -> Self {
        let carried = |entry: &Entry| Entry {
            unnamed_up_to: entry.horizon(),
            positions: entry.positions.clone(),
            ..Entry::default()
        };
        let entries = self.0.iter().filter(|(_, it)| !it.positions.is_empty());
        Self(entries.map(|(lane, it)| (*lane, carried(it))).collect())
    }

    /// [`Self::read`], with the number of its last record.
    fn read_numbered(rows: &Path) -> (u64, Self) {
        let [first, spare] = FILES.map(|name| Self::read_file(&rows.join(name)));
        if spare.0 > first.0 { spare } else { first }
    }

    fn read_file(path: &Path) -> (u64, Self) {
        let bytes = read_around_bad_sectors(path).unwrap_or_default();
        let (mut reader, mut note, mut last) = (Reader(&bytes), Self::default(), 0);
        while !reader.is_empty() {
            let Some(number) = note.read_record(&mut reader) else {
                for entry in note.0.values_mut() {
                    entry.unnamed_up_to = entry.horizon();
                }
                break;
            };
            last = number;
        }
        (last, note)
    }

    /// Tells the record's number.
    fn read_record(&mut self, reader: &mut Reader<'_>) -> Option<u64> {
        let mut entries = Reader(reader.sized()?);
        if entries.is_empty() || crc32c::crc32c(entries.0).to_be_bytes() != reader.array()? {
            return None;
        }
        let number = entries.varint()?;
        while !entries.is_empty() {
            let lane = (ScopeId(entries.u64()?), WriterId(entries.u64()?));
            let entry = Entry::read(&mut entries)?;
            self.0.entry(lane).or_default().follow_with(entry);
        }
        Some(number)
    }

    /// All of it, as one record.
    pub(crate) fn encode(self) -> Vec<u8> {
        self.into_record(0)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let mut note = Self::default();
        note.read_record(&mut Reader(bytes)).map(|_| note)
    }

    fn into_record(self, number: u64) -> Vec<u8> {
        let (mut entries, mut record) = (Vec::new(), Vec::new());
        put_varint(&mut entries, number);
        for ((scope, writer), entry) in self.0 {
            entries.extend([scope.0, writer.0].map(u64::to_be_bytes).concat());
            put_varint(&mut entries, entry.horizon_before);
            put_varint(&mut entries, entry.unnamed_up_to);
            put_bitmap(&mut entries, entry.positions);
            entries.push(HAS_PLAIN_DELETES | entry.survey.as_ref().map_or(0, |_| HAS_SURVEY));
            if let Some(survey) = entry.survey {
                put_varint(&mut entries, survey.head);
                put_bitmap(&mut entries, survey.occupied);
            }
            put_bitmap(&mut entries, entry.plain_deletes);
        }
        put_sized(&mut record, &entries);
        record.extend(crc32c::crc32c(&entries).to_be_bytes());
        record
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How far each lane is known to have been collected.
    pub(crate) fn horizons(&self) -> impl Iterator<Item = (Lane, Seq)> {
        let horizons = self.0.iter().map(|(lane, entry)| (*lane, entry.horizon()));
        horizons.filter(|(_, horizon)| *horizon > 0)
    }

    /// Up to where rows may have gone that this does not name, in a lane that has come to `horizon`.
    pub(crate) fn unnamed_up_to(&self, lane: Lane, horizon: Seq) -> Seq {
        match self.0.get(&lane) {
            Some(entry) if horizon <= entry.horizon() => entry.unnamed_up_to,
            _ => horizon,
        }
    }

    /// Up to where a survey tells which places of `lane` were vacant.
    pub(crate) fn surveyed_up_to(&self, lane: Lane) -> Seq {
        self.survey_of(lane).map_or(0, |survey| survey.head)
    }

    /// Whether this is a form of a row from before it was collected.
    pub(crate) fn names(&self, document: &Document) -> bool {
        let mut places = document.places().into_iter();
        places.any(|(scope, place)| self.has(scope, place))
    }

    /// The places of the plain deletes in `scope`, if a copy that is `covering` so much of each lane has had all of their rows.
    pub(crate) fn deletes_of_covered_rows(
        &self,
        scope: ScopeId,
        covering: impl Fn(WriterId) -> Result<Seq>,
    ) -> Result<DotSet> {
        let mut deletes = DotSet::default();
        for (&lane, entry) in self
            .0
            .range((scope, WriterId::MIN)..=(scope, WriterId::MAX))
        {
            let covered = covering(lane.1)?;
            // Nothing says which root goes with which delete, so the copy must cover all that may be one.
            if (&entry.positions - &entry.plain_deletes).max() > Some(covered) {
                return Ok(DotSet::default());
            }
            for position in entry.plain_deletes.iter().filter(|it| *it > covered) {
                deletes.insert(scope, Dot::new(lane.1, position));
            }
        }
        Ok(deletes)
    }

    /// Takes out of `places` those that this names in `lane`, as far as the position `last`.
    pub(crate) fn remove_from(&self, places: &mut DotSet, lane: Lane, last: Seq) {
        let Some(entry) = self.0.get(&lane).filter(|_| !places.is_empty()) else {
            return;
        };
        for position in entry.positions.iter().take_while(|it| *it <= last) {
            places.remove_range(lane, position - 1, position);
        }
    }

    /// Takes out of `places` those of `lane` that a survey has found vacant, as far as the position `last`.
    pub(crate) fn remove_vacant_from(&self, places: &mut DotSet, lane: Lane, last: Seq) {
        let Some(survey) = self.survey_of(lane).filter(|_| !places.is_empty()) else {
            return;
        };
        let (last, mut previous) = (last.min(survey.head), 0);
        for position in survey.occupied.iter().take_while(|it| *it <= last) {
            places.remove_range(lane, previous, position.saturating_sub(1));
            previous = position;
        }
        places.remove_range(lane, previous, last);
    }

    /// Whether a survey has found all places of this form of a row vacant, so that nothing of it is current.
    pub(crate) fn shows_outdated(&self, document: &Document) -> bool {
        let mut places = document.places().into_iter();
        places.all(|(scope, place)| self.is_vacant(scope, place))
    }

    pub(crate) fn is_vacant(&self, scope: ScopeId, Dot { writer, position }: Dot) -> bool {
        self.survey_of((scope, writer)).is_some_and(|survey| {
            (1..=survey.head).contains(&position) && !survey.occupied.contains(position)
        })
    }

    fn survey_of(&self, lane: Lane) -> Option<&Survey> {
        self.0.get(&lane)?.survey.as_ref()
    }

    pub(crate) fn has(&self, scope: ScopeId, place: Dot) -> bool {
        let entry = self.0.get(&(scope, place.writer));
        entry.is_some_and(|entry| entry.positions.contains(place.position))
    }
}

fn read_bitmap(bytes: &mut Reader<'_>) -> Option<RoaringTreemap> {
    RoaringTreemap::deserialize_from(&mut bytes.0).ok()
}

fn put_bitmap(bytes: &mut Vec<u8>, mut bitmap: RoaringTreemap) {
    bitmap.optimize();
    bitmap
        .serialize_into(bytes)
        .expect("writing to memory cannot fail");
}

/// Writes the note. A failure costs only the precision of a later salvage, and collecting is what makes room on a full disk.
#[derive(Default)]
pub(crate) struct CollectionNote {
    /// How many bytes may yet be appended. It starts at none, since a crash may have left half a record.
    room: u64,
    last_number: u64,
    /// The repairs that have begun and not ended. One whose survey has failed never ends, which leaves it to the next start.
    unsurveyed_repairs: usize,
    /// Only a fleet that has had losses reads the note while it runs.
    pub(crate) cached: Option<Arc<CollectedPlaces>>,
}

impl CollectionNote {
    /// Marks the surveys as outdated, until each repair that has begun has ended.
    pub(crate) fn begin_repair(&mut self, folder: &Folder) -> Result<()> {
        if self.unsurveyed_repairs == 0 {
            File::create(folder.rows().join(UNSURVEYED))?;
            sync_directory(folder.rows())?;
        }
        self.unsurveyed_repairs += 1;
        Ok(())
    }

    /// At a start, takes over a repair that the last run did not end. Tells whether there is one.
    pub(crate) fn resume_repair(&mut self, folder: &Folder) -> bool {
        let is_marked = folder.rows().join(UNSURVEYED).exists();
        self.unsurveyed_repairs += usize::from(is_marked);
        is_marked
    }

    pub(crate) fn end_repair(&mut self, folder: &Folder) {
        self.unsurveyed_repairs -= 1;
        if self.unsurveyed_repairs == 0 {
            // If it stays, or a power cut brings it back, the next start surveys for nothing.
            _ = fs::remove_file(folder.rows().join(UNSURVEYED));
        }
    }

    /// Tells whether `places` are on disk.
    pub(crate) fn add(&mut self, folder: &Folder, places: CollectedPlaces) -> bool {
        if places.is_empty() {
            return true;
        }
        self.cached = None;
        if self.room == 0 {
            return self.write_anew(&folder.rows(), places);
        }
        self.last_number += 1;
        let record = places.into_record(self.last_number);
        let appended = FILES.map(|name| append(&folder.rows().join(name), &record));
        let is_written = appended.iter().all(Result::is_ok);
        self.room = if is_written {
            self.room.saturating_sub(record.len() as u64)
        } else {
            0
        };
        is_written
    }

    /// Makes the two files alike again, if one has been damaged.
    pub(crate) fn mend(&mut self, folder: &Folder) {
        let [first, spare] = FILES.map(|name| fs::read(folder.rows().join(name)).ok());
        if first != spare {
            self.write_anew(&folder.rows(), CollectedPlaces::default());
        }
    }

    /// Joins the note and `places` into one record. Tells whether that is on disk.
    fn write_anew(&mut self, rows: &Path, places: CollectedPlaces) -> bool {
        let (number, mut note) = CollectedPlaces::read_numbered(rows);
        for (lane, entry) in places.0 {
            note.0.entry(lane).or_default().follow_with(entry);
        }
        self.last_number = number + 1;
        let record = note.into_record(self.last_number);
        let replaced = FILES.map(|name| replace(rows, name, &record));
        let is_written = replaced.iter().all(Result::is_ok);
        self.room = if is_written {
            GROWTH_BYTES_MIN.max(record.len() as u64)
        } else {
            0
        };
        is_written
    }
}

fn append(path: &Path, record: &[u8]) -> Result<()> {
    let mut file = File::options().append(true).open(path)?;
    file.write_all(record)?;
    Ok(file.sync_data()?)
}

fn replace(rows: &Path, name: &str, record: &[u8]) -> Result<()> {
    let new = rows.join("COLLECTED.new");
    let mut file = File::create(&new)?;
    file.write_all(record)?;
    file.sync_data()?;
    fs::rename(new, rows.join(name))?;
    Ok(sync_directory(rows)?)
}
