//! The frames that a sender keeps until the receiver has them, so that a transfer whose connection
//! is lost can go on from the very byte at which it stopped.
//!
//! A frame cannot be made again, since its rows may have been overwritten meanwhile. And frames
//! cannot simply be small, since small ones compress badly. So the few that are on their way stay
//! in memory, where they outlast the connection. Once the receiver says that one is slow to arrive,
//! they are also written to a file, one for each peer, where they outlast the process.
//!
//! ```text
//! file: | manifest | count | (cursor, frame) ... |       sealed like a frame
//! ```
//!
//! Nothing depends on these frames but the cost of resuming. `session/resume.rs` uses them.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use siding_platform::files::sync_directory;
use siding_store::{NodeId, check_scratch_room};

use crate::error::Result;
use crate::proto::codec::{ByteReader, Put, seal, unseal};
use crate::proto::manifest::{Cursor, Manifest, Token};
use crate::staging::files::remove_if_present;
use crate::staging::inbox::ABANDON_AFTER;

const EXTENSION: &str = "sent";
/// No more frames are kept for a peer that has this much unconfirmed.
const MAX_BYTES_PER_PEER: usize = 16 << 20;
/// How long the frames for a peer that has no session stay in memory.
const MEMORY_TIME: Duration = Duration::from_secs(600);
const TIDY_INTERVAL: Duration = Duration::from_secs(60);

/// Numbers the batches for one peer, over all rounds and connections.
pub(crate) type Serial = u64;

/// What is kept of one batch.
#[derive(Clone)]
pub(crate) struct RetainedBatch {
    pub manifest: Arc<Manifest>,
    token: Token,
    /// Each by the cursor at which it starts.
    pub frames: BTreeMap<Cursor, Bytes>,
}

/// The frames that are kept for all peers.
pub(crate) struct Retention {
    directory: PathBuf,
    peers: Mutex<Peers>,
}

struct Peers {
    /// With the time at which a session was last seen to have each.
    retained: HashMap<PathBuf, (Arc<Retained>, Instant)>,
    tidied_at: Instant,
}

impl Retention {
    /// Finds the files that the last run left in `directory`.
    pub(crate) fn open(directory: &Path, now: Instant) -> Result<Self> {
        let mut retained = HashMap::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == EXTENSION) {
                let peer = Retained::new(path.clone());
                peer.state.lock().file = FileState::Unread;
                retained.insert(path, (Arc::new(peer), now));
            }
        }
        Ok(Self {
            directory: directory.to_owned(),
            peers: Mutex::new(Peers {
                retained,
                tidied_at: now,
            }),
        })
    }

    pub(crate) fn for_peer(&self, peer: NodeId, now: Instant) -> Arc<Retained> {
        let name = blake3::Hash::from_bytes(peer.0).to_hex();
        let path = self.directory.join(name.as_str()).with_extension(EXTENSION);
        let mut peers = self.peers.lock();
        let entry = peers.retained.entry(path.clone());
        let (retained, used_at) = entry.or_insert_with(|| (Arc::new(Retained::new(path)), now));
        *used_at = now;
        retained.clone()
    }

    /// Frees what is kept for peers that have been away for long.
    pub(crate) fn tidy(&self, now: Instant) {
        let mut peers = self.peers.lock();
        if now < peers.tidied_at + TIDY_INTERVAL {
            return;
        }
        peers.tidied_at = now;
        peers.retained.retain(|_, (retained, used_at)| {
            if Arc::strong_count(retained) > 1 {
                *used_at = now;
            }
            let away_for = now.saturating_duration_since(*used_at);
            if away_for > ABANDON_AFTER {
                retained.forget_all();
                return false;
            }
            if away_for > MEMORY_TIME {
                return retained.keep_only_file();
            }
            true
        });
    }

    /// Forgets every frame, since some may have rows that this node is no longer to hold.
    pub(crate) fn clear(&self) {
        for (retained, _) in self.peers.lock().retained.values() {
            retained.forget_all();
        }
    }
}

/// The frames that are kept for one peer.
pub(crate) struct Retained {
    path: PathBuf,
    state: Mutex<RetainedState>,
    /// Held while the file is written, and taken before `state`.
    saving: Mutex<()>,
}

#[derive(Default)]
struct RetainedState {
    batches: BTreeMap<Serial, RetainedBatch>,
    last_serial: Serial,
    /// No frame is taken for the batches up to this one.
    forgotten: Serial,
    file: FileState,
    /// Whether a frame has been slow since the peer last applied a batch.
    is_link_slow: bool,
    /// The batch that is to be written to the file.
    unsaved: Option<Serial>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum FileState {
    #[default]
    Absent,
    /// It has a batch that is not in memory.
    Unread,
    /// It has this batch, up to the frame that starts at this cursor.
    Has(Serial, Cursor),
}

impl Retained {
    fn new(path: PathBuf) -> Self {
        Self {
            path,
            state: Mutex::default(),
            saving: Mutex::default(),
        }
    }

    pub(crate) fn next_serial(&self) -> Serial {
        let mut state = self.state.lock();
        state.last_serial += 1;
        state.last_serial
    }

    /// Keeps the frame that starts at `start` in the batch of `manifest`.
    pub(crate) fn keep(&self, serial: Serial, manifest: &Manifest, start: Cursor, frame: Bytes) {
        let mut state = self.state.lock();
        let frames = state.batches.values().flat_map(|it| it.frames.values());
        let bytes: usize = frames.map(Bytes::len).sum();
        if serial <= state.forgotten || bytes >= MAX_BYTES_PER_PEER {
            return;
        }
        let batch = state
            .batches
            .entry(serial)
            .or_insert_with(|| RetainedBatch {
                manifest: Arc::new(manifest.clone()),
                token: manifest.token(),
                frames: BTreeMap::new(),
            });
        batch.frames.insert(start, frame);
    }

    /// Takes in that the peer has the batch `token` up to `cursor`, and all batches before it. If
    /// the next frame `is_slow`, it and those after it are to be saved.
    pub(crate) fn confirm(&self, token: Token, cursor: Cursor, is_slow: bool) {
        let mut state = self.state.lock();
        let Some(serial) = state.find(token) else {
            return;
        };
        let batch = state.batches.get_mut(&serial).expect("it was just found");
        // The last that has arrived stays, since a power cut at the peer can take its end back.
        if let Some((&last_arrived, _)) = batch.frames.range(..cursor).next_back() {
            batch.frames = batch.frames.split_off(&last_arrived);
        }
        let is_whole = cursor >= batch.manifest.end();
        let mut next_frame = Some((serial, cursor)).filter(|_| batch.frames.contains_key(&cursor));
        if next_frame.is_none() {
            let next_batch = state.batches.range(serial + 1..).next();
            next_frame = next_batch.map(|(next, _)| (*next, Cursor::default()));
        }
        self.forget(&mut state, if is_whole { serial } else { serial - 1 });

        state.is_link_slow |= is_slow;
        if let Some((serial, start)) = next_frame.filter(|_| state.is_link_slow) {
            let is_saved = matches!(state.file, FileState::Has(saved, last) if saved == serial && last >= start);
            state.unsaved = (!is_saved).then_some(serial);
        }
    }

    /// Forgets the batches up to `serial`, which the peer has applied.
    pub(crate) fn forget_through(&self, serial: Serial) {
        let mut state = self.state.lock();
        state.is_link_slow = false;
        self.forget(&mut state, serial);
    }

    pub(crate) fn forget_all(&self) {
        self.keep_only(None);
    }

    /// Forgets all batches but `token`, and returns that one if it is in memory or in the file.
    pub(crate) fn keep_only(&self, token: Option<Token>) -> Option<RetainedBatch> {
        let mut state = self.state.lock();
        if token.is_some()
            && state.file == FileState::Unread
            && let Some(batch) = self.read_file()
            && let Some((&last, _)) = batch.frames.last_key_value()
        {
            state.last_serial += 1;
            let serial = state.last_serial;
            state.batches.insert(serial, batch);
            state.file = FileState::Has(serial, last);
            state.is_link_slow = true;
        }
        let kept = token.and_then(|token| state.find(token));
        state.batches.retain(|serial, _| Some(*serial) == kept);
        state.forgotten = state.last_serial;
        if !matches!(state.file, FileState::Has(saved, _) if Some(saved) == kept) {
            self.remove_file(&mut state);
        }
        state.batches.get(&kept?).cloned()
    }

    /// Frees the memory, and says whether there is a file.
    fn keep_only_file(&self) -> bool {
        let mut state = self.state.lock();
        state.batches.clear();
        if state.file != FileState::Absent {
            state.file = FileState::Unread;
        }
        state.file == FileState::Unread
    }

    fn forget(&self, state: &mut RetainedState, through: Serial) {
        state.forgotten = state.forgotten.max(through);
        state.batches.retain(|serial, _| *serial > through);
        if matches!(state.file, FileState::Has(saved, _) if saved <= through) {
            self.remove_file(state);
        }
    }

    fn remove_file(&self, state: &mut RetainedState) {
        if std::mem::take(&mut state.file) != FileState::Absent
            && let Err(error) = remove_if_present(&self.path)
        {
            tracing::debug!(path = %self.path.display(), %error, "could not remove sent frames");
        }
    }

    pub(crate) fn is_save_due(&self) -> bool {
        self.state.lock().unsaved.is_some()
    }

    /// Writes the batch that is slow to the file, if there is one. Frames can be kept meanwhile.
    /// A failure costs only what is sent again after a crash, so it is no error.
    pub(crate) fn save(&self) {
        let _saving = self.saving.lock();
        let mut state = self.state.lock();
        let serial = state.unsaved.take().unwrap_or(0);
        let Some(batch) = state.batches.get(&serial).cloned() else {
            return;
        };
        drop(state);
        let written = self.write_file(&batch);

        let mut state = self.state.lock();
        let last = batch.frames.last_key_value().map(|(start, _)| *start);
        state.file = FileState::Has(serial, last.unwrap_or_default());
        if let Err(error) = &written {
            tracing::debug!(path = %self.path.display(), %error, "could not save sent frames");
        }
        if written.is_err() || !state.batches.contains_key(&serial) {
            self.remove_file(&mut state);
        }
    }

    /// It writes in place. The frames that a torn file loses have arrived, or have only just begun
    /// to, since otherwise there would have been no need to write.
    fn write_file(&self, batch: &RetainedBatch) -> Result<()> {
        let mut bytes = Vec::new();
        batch.manifest.encode(&mut bytes, true);
        bytes.put_varint(batch.frames.len() as u64);
        for (start, frame) in &batch.frames {
            start.encode(&mut bytes);
            bytes.put_bytes(frame);
        }
        let bytes = seal(bytes);
        let mut file = File::create(&self.path)?;
        check_scratch_room(&self.path, 0, bytes.len())?;
        file.write_all(&bytes)?;
        file.sync_data()?;
        Ok(sync_directory(
            self.path.parent().expect("it is in a directory"),
        )?)
    }

    fn read_file(&self) -> Option<RetainedBatch> {
        let bytes = fs::read(&self.path).ok()?;
        let mut reader = ByteReader::new(unseal(&bytes).ok()?);
        let manifest = Manifest::decode(&mut reader).ok()?;
        let frames = reader.list(|reader| {
            let start = Cursor::decode(reader)?;
            Ok((start, Bytes::copy_from_slice(reader.bytes()?)))
        });
        Some(RetainedBatch {
            token: manifest.token(),
            manifest: Arc::new(manifest),
            frames: BTreeMap::from_iter(frames.ok()?),
        })
    }
}

impl RetainedState {
    fn find(&self, token: Token) -> Option<Serial> {
        let found = self.batches.iter().rfind(|(_, batch)| batch.token == token);
        found.map(|(serial, _)| *serial)
    }
}
