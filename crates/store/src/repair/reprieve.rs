//! The way back from a mending that has come to nothing.
//!
//! A node that limps still serves its crew, and one that has set its database aside serves nobody until a peer's copy is in.
//! So if the link goes, or the copy does not fit, the node puts the damaged database back and limps on. No client has been let in
//! meanwhile, and peers are told not to count on it, so the new database has nothing that a peer cannot supply again.
//!
//! One file holds the [`Attempt`], and its name says how that stands. Giving up renames it, which takes no room.
//!
//! ```text
//! MENDING            damaged/ could be used as it was
//! GAVE-UP            asks the next start to put it back, and then stays to space the attempts out
//! GAVE-UP-FOR-ROOM   the same, and the next attempt needs more room than this one had
//! ```

use std::fs;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use siding_disk::Result;

use crate::rocks::data_directory::{CONDEMNED, Folder, LIMPING};
use crate::rocks::health::room_for;
use crate::store::Store;

pub(crate) const MENDING: &str = "MENDING";
const GAVE_UP: &str = "GAVE-UP";
const GAVE_UP_FOR_ROOM: &str = "GAVE-UP-FOR-ROOM";

const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Attempt {
    /// How many came before it.
    number: u32,
    /// What was free when it began.
    free_bytes: u64,
}

/// The attempt in the file of this name, if there is such a file.
fn attempt(folder: &Folder, name: &str) -> Option<Attempt> {
    let bytes = folder.read(name).ok()??;
    Some(postcard::from_bytes(&bytes).unwrap_or_default())
}

fn failed_attempt(folder: &Folder) -> Option<Attempt> {
    attempt(folder, GAVE_UP).or_else(|| attempt(folder, GAVE_UP_FOR_ROOM))
}

/// At a start, puts the damaged database back if its mending was given up. A crash on the way only starts this again.
pub(crate) fn put_back_if_given_up(folder: &Folder) -> Result<()> {
    folder.finish_putting_back()?;
    if failed_attempt(folder).is_some() && folder.damaged().exists() {
        folder.unmark(CONDEMNED)?;
        folder.discard_rows()?;
        folder.mark(LIMPING)?;
        folder.put_damaged_back()?;
    }
    if folder.has(CONDEMNED) {
        folder.unmark(GAVE_UP)?;
        folder.unmark(GAVE_UP_FOR_ROOM)?;
    } else if !folder.damaged().exists() {
        folder.unmark(MENDING)?;
    }
    Ok(())
}

impl Store {
    /// [`Store::condemn`] for a database that can still be used, and that may therefore be put back.
    pub fn begin_mending(&self) -> Result<()> {
        let folder = &self.shared.engine.folder;
        // If one is set aside already, then this one is only the beginning of a copy.
        if !self.needs_salvage() {
            let attempt = Attempt {
                number: failed_attempt(folder).map_or(0, |last| last.number.saturating_add(1)),
                free_bytes: room_for(&folder.rows()).free,
            };
            folder.write(
                MENDING,
                &postcard::to_stdvec(&attempt).expect("numbers serialise"),
            )?;
        }
        self.condemn()
    }

    /// Whether the database that is set aside could be put back.
    pub fn can_give_up_mending(&self) -> bool {
        self.needs_salvage() && self.shared.engine.folder.has(MENDING)
    }

    /// Whether whatever this database takes in may yet be forgotten: the node may go back to the damaged one, or put it on trial.
    pub fn may_go_back(&self) -> bool {
        self.needs_salvage()
    }

    /// Has the next start put the damaged database back, and tells whether it will. It is too late while the salvage runs.
    pub fn give_up_mending(&self, lacks_room: bool) -> Result<bool> {
        let Some(_turn) = self
            .salvage_turn
            .try_lock()
            .filter(|_| self.can_give_up_mending())
        else {
            return Ok(false);
        };
        let lacks_room = lacks_room || self.salvage_lacked_room.load(Ordering::Relaxed);
        let name = if lacks_room {
            GAVE_UP_FOR_ROOM
        } else {
            GAVE_UP
        };
        fs::rename(self.folder().join(MENDING), self.folder().join(name))?;
        self.shared.engine.folder.sync()?;
        Ok(true)
    }

    /// Has the next start throw this database away, so that it can be used for [`Store::salvage_on_trial`]. The node then goes
    /// back to the damaged one if that can be used. Tells whether it will, since it is too late while the salvage runs.
    pub fn begin_trial(&self) -> Result<bool> {
        if self.can_give_up_mending() {
            return self.give_up_mending(false);
        }
        self.discard_copy_unless_salvaged()
    }

    /// Has the next start begin another copy, unless a salvage ends first. Tells whether there is a salvage yet to begin.
    pub fn discard_copy_unless_salvaged(&self) -> Result<bool> {
        let turn = self.salvage_turn.try_lock();
        if turn.is_none() || !self.needs_salvage() {
            return Ok(false);
        }
        self.condemn()?;
        Ok(true)
    }

    /// After a trial, has the next start begin another copy rather than go back.
    pub fn mend_afresh(&self) -> Result<()> {
        // In this order, so that this database is thrown away wherever a crash comes.
        self.condemn()?;
        if self.shared.engine.folder.has(GAVE_UP) {
            fs::rename(self.folder().join(GAVE_UP), self.folder().join(MENDING))?;
        }
        self.shared.engine.folder.sync()
    }

    /// The size of the database that is set aside.
    pub fn bytes_set_aside(&self) -> u64 {
        room_for(&self.shared.engine.folder.damaged()).used
    }

    /// For how long a peer should have been in reach before the next attempt. It doubles with each that has failed.
    pub fn pause_before_mending(&self) -> Duration {
        failed_attempt(&self.shared.engine.folder).map_or(Duration::ZERO, |last| {
            LONGEST_PAUSE.min(FIRST_PAUSE.saturating_mul(2u32.saturating_pow(last.number)))
        })
    }

    /// Whether a new copy may fit beside the database. It is there three times over before it is merged: as it came, as
    /// sorted runs and as tables. But a database that limps fills with old values, so only an attempt can tell.
    pub fn has_room_for_a_copy(&self) -> bool {
        let folder = &self.shared.engine.folder;
        let room = room_for(&folder.rows());
        let too_little = attempt(folder, GAVE_UP_FOR_ROOM).map_or(0, |last| last.free_bytes);
        room.free > room.used && room.free / 5 > too_little / 4
    }
}
