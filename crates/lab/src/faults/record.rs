//! The record of a run: what clients sent and got back, and what was done to the nodes. It is all that the checker sees.
//!
//! Every transaction has a number. It writes that number into each value that it changes, and inserts one *mark* in
//! each region that it touches, so a snapshot says by itself which transactions it contains and who wrote what.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write as _};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use postgres::error::SqlState;
use serde::{Deserialize, Serialize};

use super::photos::{Content, Photo, PhotoChange, Viewing};

/// A transaction's number. They start at 1, and 0 stands for the rows that were there at the start.
pub type Id = u32;
/// A scope.
pub type Region = u32;
/// Time since the run started, by the clients' clock.
pub type Micros = u64;

pub const REGIONS: Region = 4;
/// Stands for the rows that have no scope, which every node holds.
pub const UNSCOPED: Region = REGIONS;
/// Each region has this many rows of `cells` that stay in it, with consecutive ids.
pub const SETTLED_PER_REGION: u32 = 80;
/// The rows of `cells` from here on move between regions.
pub const FIRST_ROAMER: u32 = REGIONS * SETTLED_PER_REGION;
pub const CELLS: u32 = FIRST_ROAMER + 40;
/// The columns of `cells` that hold the number of their last writer.
pub const COLUMNS: [&str; 3] = ["a", "b", "mover"];
pub const MOVER: usize = 2;
/// Each region starts with this many rows of `gauges`, which are the ones that have a `level`.
pub const GAUGES_PER_REGION: u32 = 10;
/// What is written to a gauge's `level` is a multiple of this, plus the gauge's `steps`.
pub const LEVEL_UNIT: i64 = 100_000;

/// One line of the record.
#[derive(Serialize, Deserialize)]
pub enum Event {
    Start {
        members: Vec<Member>,
        clock_error: Micros,
    },
    Write(Write),
    Read(Read),
    FailedRead {
        node: usize,
        start: Micros,
        end: Micros,
        failure: Failure,
    },
    Derived(Derived),
    /// A statement about gauges or about the materialized view has failed.
    FailedDerived {
        node: usize,
        start: Micros,
        end: Micros,
        is_write: bool,
        failure: Failure,
    },
    Viewing(Viewing),
    /// `siding.reached_depot()` was true.
    Delivered {
        node: usize,
        start: Micros,
        end: Micros,
    },
    /// After the end, a read of a node that has had time to fetch every attachment.
    Attachments(Read),
    /// After the end, a read all of whose photographs were then asked for.
    Viewed(Read),
    /// After the end, a read and the length of each large value in the node's folder.
    Files {
        read: Read,
        lengths: Vec<u32>,
    },
    /// The node has finished a backup.
    BackedUp {
        node: usize,
        at: Micros,
    },
    /// The node had the only copy of the attachment in this table. It has deleted it, or says that a depot has it.
    ForgottenPhoto {
        node: usize,
        at: Micros,
        table: String,
    },
    /// The node showed this photograph before and after its backup, and a restore of that lacks the bytes.
    NotInBackup {
        node: usize,
        at: Micros,
        photo: Photo,
    },
    /// The node's file of this content was damaged or deleted.
    SpoiltPhoto {
        node: usize,
        at: Micros,
        content: Content,
        how: String,
    },
    Fault {
        node: usize,
        at: Micros,
        name: String,
    },
    /// The node's folder was replaced with what it was at time `to`. Only a copy may repeat 32-bit serial values.
    Rewind {
        node: usize,
        to: Micros,
        at: Micros,
        is_copy: bool,
    },
    /// From now on the node may or may not hold this region besides its own, until the end.
    Rescope {
        node: usize,
        region: Region,
        at: Micros,
    },
    /// From now on the half of a transaction that is left may be shown.
    Release {
        at: Micros,
    },
    /// The node starts from a copy of another's folder, so the two can repeat each other's 32-bit serial values.
    Clone {
        node: usize,
        original: usize,
    },
    /// The node's clock was ahead by `offset` from `at` until `until`.
    ClockStep {
        node: usize,
        at: Micros,
        until: Micros,
        offset: i64,
    },
    /// The node's disk was failing or damaged from `at` until `until`.
    BadDisk {
        node: usize,
        at: Micros,
        until: Micros,
    },
    /// What was done to which file.
    Spoilt {
        node: usize,
        at: Micros,
        how: String,
    },
    /// The node's process ended of its own accord.
    Exit {
        node: usize,
        at: Micros,
        status: String,
    },
    Panic {
        node: usize,
        line: String,
    },
    /// The export has ended, after so many rounds that copied rows.
    Exported {
        rounds: u64,
        problems: Vec<String>,
    },
    /// Something that should have happened did not.
    Stuck(String),
    /// After the last write, a round of glances or of closing reads found the nodes unlike.
    Differed {
        start: Micros,
        end: Micros,
        how: String,
    },
    /// The nodes were last read this long after the last write.
    End {
        after: Micros,
        limit: Micros,
    },
}

/// A node, as its clients know it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub regions: Vec<Region>,
    /// For a strict node, the peers of which `quorum` must have each write.
    pub guarantors: Vec<usize>,
    pub quorum: usize,
    /// The nodes that `siding.reached_depot` may count here.
    pub depots: Vec<usize>,
    /// Whether its clients commit nothing that touches two regions, or that a move could take to a second.
    pub keeps_to_one_region: bool,
}

impl Member {
    pub fn holds_everything(&self) -> bool {
        self.regions.len() == REGIONS as usize
    }

    pub fn holds(&self, region: Region) -> bool {
        region == UNSCOPED || self.regions.contains(&region)
    }
}

/// An error that a client got. A lost connection has no code.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub code: Option<String>,
    pub message: String,
}

impl From<postgres::Error> for Failure {
    fn from(error: postgres::Error) -> Self {
        let message = match error.as_db_error() {
            // Only the detail says which key it was.
            Some(error) if *error.code() == SqlState::UNIQUE_VIOLATION => {
                format!("{}: {}", error.message(), error.detail().unwrap_or(""))
            }
            Some(error) => error.message().to_owned(),
            None => error.to_string(),
        };
        Self {
            code: error.code().map(|code| code.code().to_owned()),
            message,
        }
    }
}

/// A transaction that writes, with the effects that its statements reported.
#[derive(Default, Serialize, Deserialize)]
pub struct Write {
    pub id: Id,
    pub node: usize,
    pub start: Micros,
    pub end: Micros,
    pub sent: Vec<String>,
    pub failure: Option<Failure>,
    pub is_urgent: bool,
    pub marks: Vec<Region>,
    /// The `bigserial` and the `serial` value of each mark.
    pub serials: Vec<(i64, i64)>,
    pub tickets: Vec<i64>,
    pub vouchers: Vec<i64>,
    pub updates: Vec<Update>,
    /// The same as each UPDATE itself found them. A merge can come after the read before it.
    pub replaced: Vec<Update>,
    pub moved_to: Option<Region>,
    pub inserted: Vec<Thing>,
    pub deleted: Vec<Thing>,
    /// The added columns that the site which it inserted had.
    pub filled: Vec<Id>,
    /// The site whose note it wrote.
    pub noted: Option<Id>,
    /// The note of the site that it deleted.
    pub deleted_note: Option<Id>,
    pub photo: Option<PhotoChange>,
}

/// A row of `cells`, one of [`COLUMNS`], and the value that was there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Update(pub u32, pub usize, pub Id);

/// A row of `cells`: its id, its region and [`COLUMNS`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell(pub u32, pub Region, pub [Id; 3]);

/// Something that one transaction makes and others delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Thing {
    /// Its `code` is unique, until a merge.
    Site { made: Id, region: Region, code: u32 },
    /// Its `site` is a foreign key.
    Visit { made: Id, region: Region, site: Id },
    /// It takes the region of its `cell`, which roams.
    Tag { made: Id, cell: u32 },
    /// The rows that a bulk load put in one region.
    Load { made: Id, region: Region, rows: u32 },
    /// A column of `sites` and an index on `loads`.
    Addition { made: Id },
}

/// An entry of `siding.conflicts`, with the `made` of its row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Conflict {
    pub kind: String,
    pub table: String,
    pub made: Id,
}

impl Conflict {
    pub fn is_lost_photo(&self) -> bool {
        self.kind == "incomplete" && self.table == "photos"
    }
}

/// All that one snapshot showed.
#[derive(Default, Serialize, Deserialize)]
pub struct Read {
    pub node: usize,
    pub start: Micros,
    pub end: Micros,
    /// What `siding.reached_depot()` said first.
    pub has_reached_depot: bool,
    /// For each region and for [`UNSCOPED`], the transactions that have their mark there.
    pub marks: Vec<Ids>,
    pub mark_rows: u64,
    pub cells: Vec<Cell>,
    pub things: Vec<Thing>,
    /// The region of each row of `halves`, and that of its partner.
    pub halves: Vec<(Region, Region)>,
    /// The rows of `tickets` that share their number with another.
    pub repeated_tickets: usize,
    pub conflicts: Vec<Conflict>,
    pub photos: Vec<Photo>,
    /// The rows of `photos` whose attachment is not on the node.
    pub absent_photos: Vec<Id>,
    /// The contents of the photographs that `siding.lost_updates` lists.
    pub overwritten_photos: Vec<u32>,
    /// By `siding.collection`.
    pub tombstones: i64,
    /// The answers to one question, through an index and from the table.
    pub probes: Vec<(String, String)>,
    /// Only in each node's last read.
    pub closing: Option<Closing>,
}

impl Read {
    /// Whether the row of `photos` that `made` inserted is listed as a conflict of this kind.
    pub fn lists(&self, kind: &str, made: Id) -> bool {
        let mut entries = self.conflicts.iter();
        entries.any(|entry| entry.made == made && entry.table == "photos" && entry.kind == kind)
    }
}

/// What a node showed of the converted columns and of the materialized view.
#[derive(Serialize, Deserialize)]
pub struct Derived {
    pub node: usize,
    pub end: Micros,
    /// Each distinct `steps`, what `level` has beyond that, and 1 if a `level` is missing.
    pub gauges: Vec<Vec<i64>>,
    /// Each region and its number of cells.
    pub totals: Vec<Vec<i64>>,
}

/// What is too slow to read all the time.
#[derive(Serialize, Deserialize)]
pub struct Closing {
    /// Each query, and a hash of its rows in the order in which they came.
    pub digests: Vec<(String, u64)>,
    /// The rows of `siding.check()`.
    pub disagreements: Vec<String>,
    /// The names that `siding.nodes` says are shared.
    pub shared_names: Vec<String>,
    /// Why the node says that it is shut out, if it does.
    pub shut_out: Option<String>,
    /// The key and the note of each site that is listed as `update_delete`. The key is 0 if the entry has none.
    pub lost_notes: Vec<(Id, Id)>,
    /// The values of `cells` that `siding.lost_updates` lists.
    pub lost_values: Vec<Update>,
    /// Its peers, its tombstones, any odd conflicts and its slow statements, for whoever looks into a violation.
    pub state: Vec<String>,
}

/// A set of transactions, as one bit for each.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Ids(Vec<u64>);

impl Ids {
    pub fn insert(&mut self, id: Id) {
        let word = id as usize / 64;
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= 1 << (id % 64);
    }

    pub fn contains(&self, id: Id) -> bool {
        self.0
            .get(id as usize / 64)
            .is_some_and(|word| word >> (id % 64) & 1 == 1)
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    pub fn add_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0
            .iter_mut()
            .zip(&other.0)
            .for_each(|(own, other)| *own |= other);
    }

    /// Those that `other` lacks.
    pub fn without(&self, other: &Self) -> Vec<Id> {
        let words = self
            .0
            .iter()
            .enumerate()
            .map(|(at, word)| (at as Id, word & !other.0.get(at).unwrap_or(&0)));
        let ids = |(at, word): (Id, u64)| {
            (0..64)
                .filter(move |bit| word >> bit & 1 == 1)
                .map(move |bit| at * 64 + bit)
        };
        words.filter(|(_, word)| *word != 0).flat_map(ids).collect()
    }
}

/// Appends events to a file, as lines of JSON.
pub struct Recorder {
    started: Instant,
    file: Mutex<BufWriter<File>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        Ok(Self {
            started: Instant::now(),
            file: Mutex::new(BufWriter::new(File::create(path)?)),
        })
    }

    pub fn now(&self) -> Micros {
        micros(self.started.elapsed())
    }

    pub fn add(&self, event: &Event) {
        let line = serde_json::to_string(event).expect("events serialise");
        writeln!(self.file.lock(), "{line}").expect("there should be room for the record");
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.file.lock().flush()?)
    }
}

pub fn micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}

pub fn load(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("could not open {}", path.display()))?;
    BufReader::new(file)
        .lines()
        .map(|line| Ok(serde_json::from_str(&line?)?))
        .collect()
}
