//! Faults that are aimed at photographs.
//!
//! They come on top of the others, from a thread and random numbers of their own, and one at a time.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use siding_fleet::wait_until;

use super::{Fault, Victim, suits};
use crate::faults::clients::{Clients, large_values};
use crate::faults::machines::{FOUNDER, LOSABLE_DEPOT, Machines};
use crate::faults::photos::{Photo, SHARED_CONTENTS, UNSENT_TABLE};
use crate::faults::reader;
use crate::faults::record::{Event, REGIONS, Region};
use crate::faults::writer::Work;

pub(super) const FAULTS: [Fault; 4] = [
    Fault::DamagedPhoto,
    Fault::LostAfterDelivery,
    Fault::UnsentPhotos,
    Fault::RowsLeave,
];
/// What befalls a tablet while it has the only copies of some attachments.
const MISHAPS: [Fault; 7] = [
    Fault::PowerCut,
    Fault::Revoke,
    Fault::Rescope,
    Fault::Rescope,
    Fault::Restore,
    Fault::FullDisk,
    Fault::Damage,
];
/// How long [`Fault::RowsLeave`] waits for each step of its setting up, before it is called off.
const STEP_PATIENCE: Duration = Duration::from_secs(3);
const PHOTO_PAUSE: Duration = Duration::from_millis(400);

/// Hurts the fleet's photographs for `duration`.
pub(super) fn cause(
    fleet: &Machines,
    clients: &Clients,
    faults: &[Fault],
    seed: u64,
    duration: Duration,
) -> Result<()> {
    let (started, mut random) = (Instant::now(), StdRng::seed_from_u64(seed ^ (1 << 40)));
    let mut pack = Vec::new();
    // The clone is made first.
    thread::sleep(Duration::from_secs(3));
    while started.elapsed() < duration && !faults.is_empty() {
        if pack.is_empty() {
            pack.extend(faults);
            pack.shuffle(&mut random);
        }
        let fault = pack.pop().expect("the pack has just been filled");
        super::strike_any(fleet, clients, fault, &mut random)?;
        thread::sleep(Duration::from_millis(random.random_range(0..2000)));
    }
    Ok(())
}

impl Victim<'_> {
    /// Spoils the file of a photograph that a sound depot has too. The node must give its bytes again.
    pub(super) fn damage_photo(&mut self) -> Result<bool> {
        let Some(photo) = self.photo_with_copies() else {
            return Ok(false);
        };
        let (clients, node) = (self.clients, self.node);
        let files = large_values(self.machine.node.data());
        let Some((path, _)) = files.iter().find(|(_, length)| *length == photo.length) else {
            return Ok(false);
        };
        let is_stopped = self.random.random_bool(0.3);
        if is_stopped {
            self.kill()?;
        }
        let at = self.now();
        // A running node may have evicted or freed the file meanwhile.
        let how = self.spoil_photo(path, photo.length).ok();
        if is_stopped {
            self.machine.node.respawn()?;
        }
        let Some(how) = how else {
            return Ok(false);
        };
        self.record(Event::SpoiltPhoto {
            node,
            at,
            content: photo.content,
            how,
        });
        // Meanwhile it may be a peer, a backup or a seed that comes across the damage.
        self.wait(0.0, 2.0);
        let is_gone = format!(
            "SELECT count(*) = 0 FROM photos WHERE made = {} AND content = {}",
            photo.made, photo.content
        );
        let is_mended = wait_until("it is mended", super::PATIENCE, || {
            // The node may restart itself, after a fault before this one.
            if super::record_exit(clients, node, self.machine)? {
                self.machine.node.respawn()?;
            }
            thread::sleep(Duration::from_millis(100));
            Ok(clients.confirms(node, &is_gone) || self.gives(node, photo))
        });
        if is_mended.is_err() {
            let name = &self.fleet.members[node].name;
            self.record(Event::Stuck(format!("{name} does not mend {photo:?}")));
        }
        Ok(true)
    }

    /// One that this node has just given, as have the two depots that never lose their folders.
    fn photo_with_copies(&mut self) -> Option<Photo> {
        let mut client = self.clients.connect(self.node)?;
        let condition = format!("content >= {SHARED_CONTENTS}");
        let photos = reader::photos(&mut client, &condition).ok()?;
        let photo = *photos.choose(self.random)?;
        let mut holders = (0..LOSABLE_DEPOT).chain([self.node]);
        holders.all(|node| self.gives(node, photo)).then_some(photo)
    }

    fn gives(&self, node: usize, photo: Photo) -> bool {
        let Some(mut client) = self.clients.connect(node) else {
            return false;
        };
        let viewed = self.clients.view(node, &mut client, photo.made);
        viewed.is_some_and(|viewed| viewed.content == photo.content)
    }

    /// Says what it did.
    fn spoil_photo(&mut self, path: &Path, length: u32) -> Result<String> {
        let file = File::options().write(true).open(path)?;
        let at = self.random.random_range(0..u64::from(length) - 8);
        let how = match self.random.random_range(0..3) {
            0 => {
                fs::remove_file(path)?;
                "is deleted".to_owned()
            }
            1 => {
                file.set_len(at)?;
                format!("is cut at {at}")
            }
            _ => {
                file.write_all_at(&self.random.random::<[u8; 8]>(), at)?;
                format!("is overwritten at {at}")
            }
        };
        Ok(format!("{} {how}", path.display()))
    }

    /// The tablet is destroyed at the moment when it says that a depot has its last photographs.
    pub(super) fn lose_after_delivery(&mut self) -> Result<bool> {
        let (clients, node) = (self.clients, self.node);
        let Some(invite) = self.new_invite() else {
            return Ok(false);
        };
        // Until the mode is `all` again, only the rows go.
        let stalls = self.random.random();
        if stalls {
            clients.run(node, "SELECT siding.set_sync_mode('rows')");
        }
        for _ in 0..4 {
            clients.write(node, &mut None, self.random, Work::Attachment);
        }
        let held = clients.hold_writers(node);
        let mut has_reached = held.is_some() && self.reaches_depot(Duration::from_secs(1));
        if stalls && !has_reached {
            self.resume_sync()?;
        }
        has_reached = has_reached || (held.is_some() && self.reaches_depot(Duration::from_secs(3)));
        if !has_reached {
            return Ok(false);
        }
        self.kill()?;
        self.discard_folder(0)?;
        self.machine.node.reconfigure(|node| node.join(invite));
        self.machine.hardware.settle(self.machine.node.data())?;
        self.machine.node.respawn()?;
        Ok(true)
    }

    fn reaches_depot(&self, patience: Duration) -> bool {
        let reaches = || {
            let start = self.now();
            let has_reached = self
                .clients
                .confirms(self.node, "SELECT siding.reached_depot()");
            if has_reached {
                self.record(Event::Delivered {
                    node: self.node,
                    start,
                    end: self.now(),
                });
            }
            Ok(has_reached)
        };
        wait_until("it has reached a depot", patience, reaches).is_ok()
    }

    /// The tablet sends only the row of an attachment, in a table of its own, and then that row leaves
    /// it. No other node can have the bytes, so the tablet must keep them, and say so.
    pub(super) fn take_rows_from_their_attachments(&mut self) -> Result<bool> {
        let (clients, node) = (self.clients, self.node);
        let member = &self.fleet.members[node];
        let Some(region) = (0..REGIONS).find(|region| !member.holds(*region)) else {
            return Ok(false);
        };
        let (at, is_scope_lent) = (self.now(), self.random.random());
        // No photograph is so short, and no other such attachment has this length.
        let length = 2_000 + (at / 100_000) as u32 % 30_000;
        let table = format!("{UNSENT_TABLE}{at}");
        let scope_rule = format!("SELECT siding.set_scope_column('{table}', 'region')");
        let mut is_ready = clients.run(
            FOUNDER,
            &format!(
                "CREATE TABLE {table} (region int NOT NULL, jpeg bytea);
                 SELECT siding.set_attachment('{table}', 'jpeg'); {}",
                if is_scope_lent { &scope_rule } else { "" }
            ),
        );
        if is_scope_lent {
            self.record(Event::Rescope { node, region, at });
            is_ready &= self.set_scopes(Some(region));
        }
        is_ready = is_ready && self.sends_only_the_row(&table, region, length);
        if is_scope_lent {
            self.insist("can be given its own scopes again", || {
                self.set_scopes(None)
            });
        } else {
            is_ready = is_ready && clients.run(FOUNDER, &scope_rule);
        }

        let is_empty = format!("SELECT count(*) = 0 FROM {table}");
        let has_left = is_ready && soon(|| clients.confirms(node, &is_empty));
        if has_left {
            // Time for its files to be collected.
            self.wait(1.0, 2.0);
            let files = large_values(self.machine.node.data());
            let has_file = files.iter().any(|(_, found)| *found == length);
            if !has_file || clients.confirms(node, "SELECT siding.reached_depot()") {
                self.record(Event::ForgottenPhoto {
                    node,
                    at: self.now(),
                    table,
                });
            }
        }
        self.resume_sync()?;
        Ok(has_left)
    }

    /// Whether the tablet has written an attachment, and the founder has its row and not its bytes.
    fn sends_only_the_row(&self, table: &str, region: Region, length: u32) -> bool {
        let (clients, node) = (self.clients, self.node);
        let insert = format!(
            "INSERT INTO {table} SELECT {region}, repeat('x', {length})::bytea WHERE NOT EXISTS (TABLE {table})"
        );
        let has_arrived = format!("SELECT count(*) > 0 FROM {table}");
        clients.run(node, "SELECT siding.set_sync_mode('rows')")
            && soon(|| clients.run(node, &insert))
            && soon(|| clients.confirms(FOUNDER, &has_arrived))
    }

    /// The tablet takes photographs and sends only their rows, and meanwhile suffers another fault.
    pub(super) fn suffer_with_unsent_photos(&mut self) -> Result<bool> {
        let (clients, node) = (self.clients, self.node);
        let possible = MISHAPS
            .into_iter()
            .filter(|fault| suits(*fault, self.fleet, node, self.machine));
        let mishap = possible.choose(self.random).expect("any may lose power");
        let is_holding = clients.run(node, "SELECT siding.set_sync_mode('rows')");
        let (is_over, mut random) = (AtomicBool::new(false), StdRng::from_rng(self.random));
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    clients.write(node, &mut None, &mut random, Work::Attachment);
                    thread::sleep(PHOTO_PAUSE);
                }
            });
            self.wait(0.5, 1.5);
            let outcome = self.suffer(mishap);
            is_over.store(true, Relaxed);
            outcome
        })?;
        // Time to hear what was decided while it was offline, and to give a scope up.
        self.wait(1.0, 4.0);
        self.resume_sync()?;
        Ok(is_holding)
    }
}

/// Whether it comes true within [`STEP_PATIENCE`].
fn soon(is_true: impl Fn() -> bool) -> bool {
    wait_until("the step is done", STEP_PATIENCE, || Ok(is_true())).is_ok()
}
