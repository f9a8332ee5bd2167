//! Disks that fill up, fail to sync, or spoil a file.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use siding_fleet::wait_until;

use super::Victim;
use crate::faults::Fault;
use crate::faults::hardware::Switch;
use crate::faults::machines::{DEPOTS, FOUNDER};
use crate::faults::record::{Event, Micros};
use crate::faults::writer::Work;

const EIO: i64 = 5;
const ENOSPC: i64 = 28;
const LOG: &str = ".log";
/// After this, a node whose disk works again may no longer blame it.
const RECOVERY_TIME: Duration = Duration::from_secs(30);
const SPOILT_BYTES: usize = 8;
/// So many that the depot's rows arrive first.
const BACKLOG_ROWS: u32 = 8_000;

impl Victim<'_> {
    pub(super) fn fill_disk(&mut self) -> Result<()> {
        // A node that is starting may give up on a full disk. One that has started may not.
        let (at, is_starting) = (self.now(), self.clients.connect(self.node).is_none());
        self.machine.hardware.set(Switch::DiskFull, 1)?;
        self.wait(1.0, 4.0);
        self.machine.hardware.set(Switch::DiskFull, 0)?;
        if is_starting {
            self.record(Event::BadDisk {
                node: self.node,
                at,
                until: self.now() + 5_000_000,
            });
        }
        Ok(())
    }

    pub(super) fn fail_fsync(&mut self) -> Result<()> {
        let at = self.now();
        self.machine.hardware.set(
            Switch::FsyncFails,
            if self.random.random() { EIO } else { ENOSPC },
        )?;
        self.wait(0.1, 1.0);
        if self.random.random() {
            self.machine.hardware.set(Switch::FsyncFails, 0)?;
            self.wait(0.5, 2.0);
        }
        self.kill()?;
        self.machine.hardware.set(Switch::FsyncFails, 0)?;
        let loses_power = self.random.random();
        self.crash(loses_power)?;
        self.record(Event::BadDisk {
            node: self.node,
            at,
            until: self.now(),
        });
        Ok(())
    }

    pub(super) fn start_on_full_disk(&mut self) -> Result<bool> {
        // One that has yet to join or catch up has nothing to serve.
        if !self.is_serving() {
            return Ok(false);
        }
        self.fleet
            .routes_of(self.node)
            .for_each(|route| route.bar());
        self.kill()?;
        self.machine.hardware.set(Switch::DiskFull, 1)?;
        let loses_power = self.random.random();
        self.crash(loses_power)?;
        self.insist("serves reads from a full disk", || self.is_serving());
        self.fleet
            .routes_of(self.node)
            .for_each(|route| route.unbar());
        self.wait(0.5, 3.0);
        self.machine
            .hardware
            .set(Switch::DiskFull, 0)
            .map(|()| true)
    }

    /// One of the tablet's depots is spared meanwhile, so that nothing else can keep the backlog from it.
    pub(super) fn return_with_full_disk(&mut self) -> Result<bool> {
        let (fleet, clients, node) = (self.fleet, self.clients, self.node);
        let mut depots = fleet.routes_of(node).filter(|route| route.to < DEPOTS);
        let spared = depots.find_map(|route| {
            let machine = fleet.machines[route.to].try_lock()?;
            (!machine.is_damaged).then_some((route.to, machine))
        });
        let Some((depot, _machine)) = spared.filter(|_| clients.syncs(node)) else {
            return Ok(false);
        };
        fleet.routes_of(node).for_each(|route| route.bar());
        let region = fleet.members[node].regions[0];
        clients.write(
            node,
            &mut None,
            self.random,
            Work::Backlog(region, BACKLOG_ROWS),
        );
        self.machine.hardware.set(Switch::DiskFull, 1)?;
        if self.random.random() {
            self.crash(false)?;
        }
        fleet.routes_of(node).for_each(|route| route.unbar());

        // The batch may have what a mate brought, and the rest of that may be on a node that is being hurt.
        let is_held_back = format!(
            "SELECT count(*) > 0 FROM siding.peers WHERE name = '{}' AND held_back",
            fleet.members[node].name
        );
        self.insist("delivers its commits from a full disk", || {
            clients.confirms(node, "SELECT siding.reached_depot()")
                || clients.confirms(depot, &is_held_back)
        });
        // The clients of the depot keep writing, so it soon has something for the tablet.
        let waits = "SELECT count(*) > 0 FROM siding.peers WHERE connected AND last_error LIKE 'this node has no room%'";
        self.insist("stays connected and waits for room", || {
            clients.confirms(node, waits)
        });
        self.machine.hardware.set(Switch::DiskFull, 0)?;
        Ok(true)
    }

    fn is_serving(&self) -> bool {
        self.clients
            .confirms(self.node, "SELECT count(*) > 0 FROM cells")
    }

    pub(super) fn fail_fsync_for_a_while(&mut self) -> Result<()> {
        let at = self.now();
        self.machine.hardware.set(
            Switch::FsyncFails,
            if self.random.random() { EIO } else { ENOSPC },
        )?;
        self.wait(0.1, 3.0);
        self.machine.hardware.set(Switch::FsyncFails, 0)?;
        let (node, clients) = (self.node, self.clients);
        // Other faults may keep it from committing. If it is still the disk, the next write's error will say so.
        _ = wait_until("it commits", RECOVERY_TIME, || {
            Ok(self.machine.node.exit_status()?.is_some()
                || clients.write(node, &mut None, self.random, Work::Everyday))
        });
        if super::record_exit(clients, node, self.machine)? {
            self.machine.node.respawn()?;
        }
        self.record(Event::BadDisk {
            node,
            at,
            until: self.now(),
        });
        Ok(())
    }

    /// A commit that exists only in a damaged block cannot be saved, so the harm is done to what the peers have. The end
    /// of the log is the exception, and losing it is like going back to an older folder.
    pub(super) fn damage(&mut self, fault: Fault) -> Result<bool> {
        let Some(held) = self.clients.hold_writers(self.node) else {
            return Ok(false);
        };
        let kind = match fault {
            Fault::Damage if self.random.random_bool(0.75) => ".sst",
            Fault::Damage => "MANIFEST",
            Fault::DamagedLog => LOG,
            _ if self.fleet.may_lose_folder(self.node) && self.random.random() => LOG,
            _ => [".sst", ".sst", "MANIFEST", "CURRENT"][self.random.random_range(0..4)],
        };
        let (mut files, to) = (self.files_of_kind(kind), self.now());
        if kind == ".sst" {
            files.extend(self.files_of_kind(".seg"));
        }
        if !self.has_handed_over_everything() {
            return Ok(false);
        }
        self.fleet
            .routes_of(self.node)
            .for_each(|route| route.bar());
        drop(held);
        self.wait(0.5, 1.5);
        self.kill()?;
        let file = files
            .into_iter()
            .filter(|(path, _)| path.exists())
            .choose(self.random);
        if let Some((path, length)) = &file {
            self.record(Event::BadDisk {
                node: self.node,
                at: self.now(),
                until: Micros::MAX,
            });
            if fault == Fault::LostFile && kind == LOG {
                self.record(Event::Rewind {
                    node: self.node,
                    to,
                    at: self.now(),
                    is_copy: false,
                });
            }
            let how = self.spoil(fault, path, *length)?;
            self.record(Event::Spoilt {
                node: self.node,
                at: self.now(),
                how: format!("{} {how}", path.display()),
            });
            self.machine.is_damaged = true;
        }
        self.machine.node.respawn()?;
        self.wait(0.0, 3.0);
        self.fleet
            .routes_of(self.node)
            .for_each(|route| route.unbar());
        Ok(file.is_some())
    }

    /// The founder calls nobody, so it is in sync with its peers even when none is connected. A depot
    /// that calls it must confirm that.
    fn has_handed_over_everything(&self) -> bool {
        if !self.clients.syncs(self.node) {
            return false;
        }
        self.node != FOUNDER || self.clients.syncs(FOUNDER + 1)
    }

    /// Each with the length of what has been written to it, which for a log leaves out the zeros at its end.
    fn files_of_kind(&self, kind: &str) -> Vec<(PathBuf, u64)> {
        let entries = fs::read_dir(self.machine.node.data().join("rows"))
            .into_iter()
            .flatten()
            .flatten();
        let paths = entries
            .filter(|entry| entry.file_name().to_string_lossy().contains(kind))
            .map(|entry| entry.path());
        let length = |path: &Path| match kind {
            LOG => Some(
                fs::read(path)
                    .ok()?
                    .iter()
                    .rposition(|byte| *byte != 0)?
                    .checked_sub(SPOILT_BYTES)? as u64,
            ),
            _ => Some(fs::metadata(path).ok()?.len()),
        };
        paths
            .filter_map(|path| {
                length(&path)
                    .filter(|length| *length > 0)
                    .map(|length| (path, length))
            })
            .collect()
    }

    /// Says what it did.
    fn spoil(&mut self, fault: Fault, path: &Path, length: u64) -> Result<String> {
        let file = File::options().write(true).open(path)?;
        let is_log = path.to_string_lossy().ends_with(LOG);
        let at = self.random.random_range(
            0..if is_log {
                length
            } else {
                file.metadata()?.len().max(1)
            },
        );
        Ok(match fault {
            Fault::LostFile if self.random.random() => {
                fs::remove_file(path).map(|()| "is deleted".into())?
            }
            Fault::LostFile => file.set_len(at).map(|()| format!("is cut at {at}"))?,
            _ => {
                file.write_all_at(&self.random.random::<[u8; SPOILT_BYTES]>(), at)?;
                format!("is overwritten at {at}")
            }
        })
    }
}
