//! Compacting a few files at a time, while the disk is [cramped](crate::rocks::tuning::Room::is_cramped).
//!
//! RocksDB merges whole tiers, which can take room for a second copy of all its tables. Without that room its own compaction
//! is off, and the steps are chosen here, each to fit in half of what is free if one can. They leave tiers that RocksDB can go on from,
//! so a running node changes between the two ways as often as it needs to. `journal/compaction-in-steps.md` has the reasons.
//!
//! Each file in level 0 is a tier, and can span all keys. Each other level is a tier whose files lie side by side.

use std::time::{Duration, Instant};

use rocksdb::LiveFile;
use siding_disk::{Result, free_bytes};

use crate::rocks::compact_files::compact_files;
use crate::rocks::engine::Engine;
use crate::rocks::errors::from_rocksdb;
use crate::rocks::health::RESERVED_BYTES;
use crate::rocks::tuning::{LEVEL_0_FILES_DUE, file_bytes_for};

const LAST_LEVEL: i32 = 6;
/// The least that a deletion is taken to free, once it has met its key.
const DELETED_BYTES_MIN: u64 = 32;
/// No step rewrites more than this many times what it moves down.
const FANOUT_MAX: u64 = 64;
const PIECE_BYTES_MIN: u64 = 16 << 10;
/// A change begins no more steps once it has spent this long on them.
const HELP_MAX: Duration = Duration::from_secs(5);

/// One compaction.
#[derive(Debug, PartialEq, Eq)]
struct Step {
    names: Vec<String>,
    level: i32,
    file_bytes: u64,
}

impl Step {
    fn new<'a>(files: impl IntoIterator<Item = &'a LiveFile>, level: i32, file_bytes: u64) -> Self {
        Self {
            names: files.into_iter().map(|it| it.name.clone()).collect(),
            level,
            file_bytes: file_bytes.max(PIECE_BYTES_MIN),
        }
    }
}

fn bytes(files: &[LiveFile]) -> u64 {
    files.iter().map(|it| it.size as u64).sum()
}

fn deletions(files: &[LiveFile]) -> u64 {
    files.iter().map(|it| it.num_deletions).sum()
}

/// What a deletion is taken to free among these `files`: as much as their average key takes, since rows can be wide.
fn deleted_bytes(files: &[LiveFile]) -> u64 {
    let entries: u64 = files.iter().map(|it| it.num_entries).sum();
    let average = bytes(files).checked_div(entries.saturating_sub(deletions(files)));
    average.unwrap_or(0).max(DELETED_BYTES_MIN)
}

/// The files of `level` that share keys with `file`.
fn beneath<'a>(file: &LiveFile, level: &'a [LiveFile]) -> &'a [LiveFile] {
    let first = level.partition_point(|it| it.end_key < file.start_key);
    let end = level.partition_point(|it| it.start_key <= file.end_key);
    &level[first..end]
}

/// A database's tables, and the room that they have.
struct Tiers<'a> {
    /// The newest first.
    level_0: &'a [LiveFile],
    /// The other levels that have files, from the top down.
    levels: Vec<&'a [LiveFile]>,
    file_bytes: u64,
    deleted_bytes: u64,
    free: u64,
    /// How much of that a step may take.
    allowed: u64,
}

impl<'a> Tiers<'a> {
    /// `files` are in RocksDB's order, which is by level.
    fn new(files: &'a [LiveFile], free: u64) -> Self {
        let (level_0, others) = files.split_at(files.partition_point(|it| it.level == 0));
        Self {
            level_0,
            levels: others.chunk_by(|a, b| a.level == b.level).collect(),
            // Smaller files make smaller steps, but each stays open.
            file_bytes: file_bytes_for(bytes(files)).min((free / 16).max(bytes(files) / 128)),
            deleted_bytes: deleted_bytes(files),
            free,
            // The other half is for what is written meanwhile.
            allowed: free / 2,
        }
    }

    fn fits(&self, bytes: u64) -> bool {
        bytes <= self.allowed
    }

    /// About how much of the tiers below these `files` have made obsolete, at most.
    fn weight(&self, files: &[LiveFile]) -> u64 {
        bytes(files) + deletions(files) * self.deleted_bytes
    }

    /// The weight of all that lies above the lowest level.
    fn upper_weight(&self) -> u64 {
        let upper = self.levels.iter().rev().skip(1);
        self.weight(self.level_0) + upper.map(|it| self.weight(it)).sum::<u64>()
    }

    /// The next step. Level 0 may have one file less than `files_due`, and the upper tiers may weigh as much as `weight_max`.
    fn step(mut self, files_due: u64, weight_max: u64) -> Option<Step> {
        self.allowed_step(files_due, weight_max).or_else(|| {
            // A large file can go only whole, and the room for it only shrinks while it is in the way.
            self.allowed = self.free - self.free / 8;
            self.allowed_step(files_due, weight_max)
        })
    }

    fn allowed_step(&self, files_due: u64, weight_max: u64) -> Option<Step> {
        let is_heavy = self.upper_weight() > weight_max;
        let is_crowded = self.level_0.len() as u64 >= files_due;
        let is_level_0_due = is_crowded || (is_heavy && self.weight(self.level_0) > weight_max / 2);
        if is_level_0_due && let Some(step) = self.gather() {
            return Some(step);
        }
        if !is_heavy && !is_crowded {
            return None;
        }
        self.push_down().or_else(|| self.cut_up())
    }

    /// Makes one tier of the oldest files in level 0 and the small levels beneath them, in pieces that can be pushed down.
    fn gather(&self) -> Option<Step> {
        let mut tails = (0..self.level_0.len()).map(|first| &self.level_0[first..]);
        // No level lies between these two.
        let level_1 = self.levels.first().filter(|it| it[0].level == 1);
        let forced = level_1.map_or(0, |it| bytes(it));
        let oldest = tails.find(|it| self.fits(bytes(it) + forced))?;

        let (mut inputs, mut total) = (vec![oldest], bytes(oldest));
        let mut level = LAST_LEVEL;
        for files in &self.levels {
            let is_small = bytes(files) <= 2 * total && self.fits(total + bytes(files));
            if files[0].level > 1 && !is_small {
                level = files[0].level - 1;
                break;
            }
            total += bytes(files);
            inputs.push(files);
        }
        let file_bytes = match level {
            LAST_LEVEL => self.file_bytes,
            _ => self.file_bytes.min(total / 16),
        };
        Some(Step::new(inputs.into_iter().flatten(), level, file_bytes))
    }

    /// Each file above the lowest level, with the next level down, and the files there that it shares keys with.
    fn upper_files(&self) -> impl Iterator<Item = (&'a [LiveFile], i32, &'a [LiveFile])> {
        self.levels.windows(2).flat_map(|pair| {
            let (upper, lower) = (pair[0], pair[1]);
            (0..upper.len()).map(move |place| {
                let under = beneath(&upper[place], lower);
                // Its neighbours go with it if they lie over the same files, which are then rewritten only once.
                let reach = under.last().map(|it| &it.end_key);
                let more = upper[place + 1..].partition_point(|it| Some(&it.end_key) <= reach);
                (&upper[place..=place + more], lower[0].level, under)
            })
        })
    }

    /// Merges into the next level those files that cost the least for their weight.
    fn push_down(&self) -> Option<Step> {
        let fitting = self.upper_files().filter(|(files, _, under)| {
            self.fits(bytes(files) + bytes(under))
                && bytes(under) <= FANOUT_MAX * self.weight(files)
        });
        let (files, level, under) = fitting
            .min_by_key(|(files, _, under)| (bytes(under) << 10) / self.weight(files).max(1))?;
        Some(Step::new(files.iter().chain(under), level, self.file_bytes))
    }

    /// Cuts up the largest file that lies over too many others to be pushed down.
    fn cut_up(&self) -> Option<Step> {
        let wide = self.upper_files().filter(|(_, _, under)| under.len() > 2);
        let file = (wide.map(|(files, _, _)| &files[0]))
            .filter(|it| it.size as u64 > 2 * PIECE_BYTES_MIN && self.fits(it.size as u64))
            .max_by_key(|it| it.size)?;
        Some(Step::new([file], file.level, file.size as u64 / 4))
    }
}

impl Engine {
    /// Takes a step if one is due, and tells whether it has. The upper tiers may weigh a quarter of what is free.
    pub(crate) fn compact_a_step(&self) -> Result<bool> {
        self.take_step(LEVEL_0_FILES_DUE + self.files_put_off(), 4, Duration::ZERO)
    }

    /// For a change that is about to add files. It does the compacting itself once the upper tiers weigh half of what is free.
    /// Any later there would be no room to.
    pub(super) fn help_compaction(&self) {
        let began = Instant::now();
        // A bad disk is left for the change itself to find.
        while let Some(left) = HELP_MAX.checked_sub(began.elapsed())
            && self.take_step(u64::MAX, 2, left).unwrap_or(false)
        {}
    }

    fn take_step(&self, files_due: u64, share_of_free: u64, patience: Duration) -> Result<bool> {
        if !self.is_cramped() || !self.may_compact() {
            return Ok(false);
        }
        let plan = || -> Result<_> {
            let files = self.db.live_files().map_err(from_rocksdb)?;
            let free = free_bytes(self.db.path()).unwrap_or(u64::MAX);
            let free = free.saturating_sub(RESERVED_BYTES);
            let step = Tiers::new(&files, free).step(files_due, free / share_of_free);
            Ok(step.map(|step| (step, files)))
        };
        // A step of another thread is waited for only if it is needed.
        if plan()?.is_none() {
            return Ok(false);
        }
        let Some(_running) = self.compaction_step.try_lock_for(patience) else {
            return Ok(false);
        };
        // RocksDB's own compaction may still be running, and it will want the room.
        let Some((step, before)) = plan()?.filter(|_| !self.is_merging_tiers()) else {
            return Ok(false);
        };
        self.check_writable()?;
        compact_files(&self.db, &step.names, step.level, step.file_bytes)
            .map_err(|error| self.note(error))?;
        self.look_at_room();
        // A file that is mostly one value comes out as it went in, and would be cut again and again.
        let count = |files: &[LiveFile]| files.iter().filter(|it| it.level == step.level).count();
        let is_cut = |it: &LiveFile| it.level == step.level && step.names == [it.name.as_str()];
        let after = self.db.live_files().map_err(from_rocksdb)?;
        Ok(!before.iter().any(is_cut) || count(&after) != count(&before))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    fn file(level: i32, (first, last): (u8, u8), kb: usize) -> LiveFile {
        LiveFile {
            column_family_name: String::new(),
            name: format!("{level}:{first}-{last}"),
            size: kb << 10,
            level,
            start_key: Some(vec![first]),
            end_key: Some(vec![last]),
            num_entries: 0,
            num_deletions: 0,
        }
    }

    /// The step for these `upper` files above twenty of a megabyte, each of which has ten keys.
    fn step(upper: &[LiveFile], free: u64) -> Option<(String, i32)> {
        let lowest = (0..20).map(|it| file(LAST_LEVEL, (it * 10, it * 10 + 9), 1024));
        let files = Vec::from_iter(upper.iter().cloned().chain(lowest));
        let step = Tiers::new(&files, free).step(LEVEL_0_FILES_DUE, free / 4)?;
        Some((step.names.join(" "), step.level))
    }

    #[test]
    fn light_tiers_are_left_alone() {
        let upper = [file(0, (0, 199), 500), file(5, (0, 199), 1000)];
        assert_eq!(step(&upper, 8 * MB), None);
    }

    #[test]
    fn level_0_is_gathered_from_its_oldest_file_as_far_as_fits() {
        let upper = [1, 2, 3].map(|age| file(0, (age, 199), 1500));
        assert_eq!(step(&upper, 8 * MB), Some(("0:2-199 0:3-199".into(), 5)));
    }

    #[test]
    fn the_files_that_cost_least_are_pushed_down_together() {
        let upper = [(0, 25), (30, 33), (34, 38)].map(|keys| file(5, keys, 900));
        let expected = ("5:30-33 5:34-38 6:30-39".into(), LAST_LEVEL);
        assert_eq!(step(&upper, 8 * MB), Some(expected));
    }

    #[test]
    fn a_file_that_lies_over_more_than_fits_is_cut_up() {
        let upper = [file(5, (0, 199), 3000)];
        assert_eq!(step(&upper, 8 * MB), Some(("5:0-199".into(), 5)));
        assert_eq!(step(&upper, 3 * MB), None);
    }

    #[test]
    fn a_step_takes_over_half_of_the_room_only_if_no_other_can_be_taken() {
        let upper = [file(0, (1, 199), 500), file(0, (0, 199), 5000)];
        let expected = ("0:1-199 0:0-199".into(), 5);
        assert_eq!(step(&upper, 8 * MB), Some(expected));
        assert_eq!(step(&upper, 5 * MB), None);
    }
}
