//! Folders that are lost, and what takes their place.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use siding_fleet::wait_until;

use super::Victim;
use crate::faults::clients::large_values;
use crate::faults::hardware::files;
use crate::faults::machines::{DEPOTS, LOSABLE_DEPOT, Route};
use crate::faults::photos::{Photo, SHARED_CONTENTS, bytes_of};
use crate::faults::reader;
use crate::faults::record::{Event, Micros};

impl Victim<'_> {
    pub(super) fn put_back_old_folder(&mut self) -> Result<bool> {
        // A copy from before the node had made its key would be a second node with the same invite.
        if self.clients.connect(self.node).is_none() {
            return Ok(false);
        }
        let data = self.machine.node.data().to_owned();
        let (copy, to) = (data.with_extension("copy"), self.now());
        self.kill()?;
        copy_folder(&data, &copy)?;
        self.machine.node.respawn()?;
        self.wait(2.0, 5.0);
        self.invite_half_of_the_tablets(0);
        if !self.discard_folder(to)? {
            return Ok(fs::remove_dir_all(copy).map(|()| false)?);
        }
        fs::rename(copy, &data)?;
        self.start_old().map(|()| true)
    }

    pub(super) fn restore_backup(&mut self) -> Result<bool> {
        let (data, to) = (self.machine.node.data().to_owned(), self.now());
        let file = data.with_extension("backup");
        let mut photos = self.photos_for_backup();
        if self.command("backup", &data, &[], &file).is_err() {
            return Ok(false);
        }
        photos = &photos & &self.photos_for_backup();
        self.record(Event::BackedUp {
            node: self.node,
            at: self.now(),
        });
        self.wait(2.0, 8.0);
        self.invite_half_of_the_tablets(0);
        let is_discarded = self.discard_folder(to)?;
        if is_discarded {
            self.restore(&file);
            self.read_restored(&photos);
            self.start_old()?;
        }
        Ok(fs::remove_file(file).map(|()| is_discarded)?)
    }

    /// The photographs whose bytes the node has and will not evict. Each content is written only once,
    /// so one that is among them before and after a backup was so in between.
    fn photos_for_backup(&self) -> BTreeSet<Photo> {
        let is_local = if self.fleet.members[self.node].holds_everything() {
            "_row_id::text IN (SELECT row_id::text FROM siding.attachments WHERE is_local)"
        } else {
            "false"
        };
        let condition =
            format!("content >= {SHARED_CONTENTS} AND (scan IS NOT NULL OR {is_local})");
        let mut client = self.clients.connect(self.node);
        let photos = client.as_mut().map(|it| reader::photos(it, &condition));
        photos.into_iter().flatten().flatten().collect()
    }

    /// Reads the values of a restored folder before its node starts, since its peers would supply any that it lacks.
    fn read_restored(&self, photos: &BTreeSet<Photo>) {
        let files = large_values(self.machine.node.data());
        for &photo in photos {
            let bytes = bytes_of(photo.content);
            let mut candidates = files.iter().filter(|(_, length)| *length == photo.length);
            // A file has the value, and then its proofs.
            if !candidates.any(|(path, _)| fs::read(path).is_ok_and(|it| it.starts_with(&bytes))) {
                let (node, at) = (self.node, self.now());
                self.record(Event::NotInBackup { node, at, photo });
            }
        }
    }

    pub(super) fn empty_folder(&mut self) -> Result<bool> {
        self.join_again(None)
    }

    pub(super) fn restore_seed(&mut self) -> Result<bool> {
        let (member, data) = (&self.fleet.members[self.node], self.machine.node.data());
        let source = self.random.random_range(0..LOSABLE_DEPOT);
        let depot = data.with_file_name(&self.fleet.members[source].name);
        let scopes = Vec::from_iter(member.regions.iter().map(u32::to_string)).join(",");
        let (file, arguments) = (data.with_extension("seed"), ["--scopes", &scopes]);
        if self
            .command(
                "seed",
                &depot,
                if member.holds_everything() {
                    &[]
                } else {
                    &arguments
                },
                &file,
            )
            .is_err()
        {
            return Ok(false);
        }
        // Asked afterwards, since the depot may have been upgraded meanwhile.
        let source = self.fleet.machines[source].try_lock();
        let is_old_seed = source.is_some_and(|it| it.node.is_previous_release());
        if self.machine.node.is_previous_release() && !is_old_seed {
            return Ok(fs::remove_file(file).map(|()| false)?);
        }
        self.wait(1.0, 8.0);
        let has_joined = self.join_again(Some(&file))?;
        Ok(fs::remove_file(file).map(|()| has_joined)?)
    }

    /// The tablet has two regions, and its mate one of them.
    pub(super) fn lose_half(&mut self) -> Result<bool> {
        let (clients, mate) = (self.clients, self.node + 1);
        let (Some(_held), Some(invite)) = (clients.hold_writers(self.node), self.new_invite())
        else {
            return Ok(false);
        };
        if !clients.syncs(self.node) || clients.carrier.set(mate).is_err() {
            return Ok(false);
        }
        let routes = Vec::from_iter(
            self.fleet
                .routes_of(self.node)
                .filter(|route| route.from == self.node),
        );
        routes.iter().for_each(|route| route.bar());
        let [first, second] = self.fleet.members[self.node].regions[..] else {
            unreachable!("it has two regions")
        };
        clients.run(
            self.node,
            &format!("INSERT INTO halves VALUES ({first}, {second}), ({second}, {first})"),
        );
        let is_carried = || Ok(clients.confirms(mate, "SELECT count(*) > 0 FROM halves"));
        let is_carried =
            wait_until("the mate has its half", Duration::from_secs(3), is_carried).is_ok();
        self.discard_folder(0)?;
        routes.iter().for_each(|route| route.unbar());
        self.machine.node.reconfigure(|node| node.join(invite));
        self.machine.node.respawn()?;
        if is_carried {
            self.insist("has a mate whose unrelated work reaches a depot", || {
                self.delivers_unrelated_work(mate)
            });
        }
        Ok(is_carried)
    }

    /// Nothing is released until the faults have ended, so the tablet stays held back meanwhile. It
    /// inserts a row at each try, since another fault may take one with its folder.
    fn delivers_unrelated_work(&self, tablet: usize) -> bool {
        let region = self.fleet.members[tablet].regions[0];
        self.clients
            .run(tablet, &format!("INSERT INTO unrelated VALUES ({region})"));
        std::thread::sleep(Duration::from_millis(200));
        let has_arrived = "SELECT count(*) > 0 FROM unrelated";
        (0..DEPOTS).any(|depot| self.clients.confirms(depot, has_arrived))
    }

    fn join_again(&mut self, seed: Option<&Path>) -> Result<bool> {
        let Some(invite) = self.new_invite() else {
            return Ok(false);
        };
        if !self.discard_folder(0)? {
            return Ok(false);
        }
        seed.into_iter().for_each(|seed| self.restore(seed));
        self.machine.node.reconfigure(|node| node.join(invite));
        self.machine.hardware.settle(self.machine.node.data())?;
        self.machine.node.respawn()?;
        self.wait(0.0, 2.0);
        Ok(true)
    }

    /// Half of the time it cannot be told that it is old, and works on.
    fn start_old(&mut self) -> Result<()> {
        self.machine.hardware.settle(self.machine.node.data())?;
        let is_offline = self.random.random();
        self.set_offline(is_offline);
        self.machine.node.respawn()?;
        self.wait(2.0, 4.0);
        self.invite_half_of_the_tablets(1);
        self.set_offline(false);
        Ok(())
    }

    /// A depot that took with it the rest of a transaction which some tablet has a part of would leave that tablet to
    /// `siding.release`, which shows the part on purpose. So unless the run's style rules such transactions out, a depot
    /// first hands them on to the others.
    pub(super) fn discard_folder(&mut self, to: Micros) -> Result<bool> {
        let is_careful = self.node == LOSABLE_DEPOT && !self.fleet.style.is_reckless;
        let routes = self.fleet.routes_of(self.node).filter(|_| is_careful);
        let (callers, mut depots): (Vec<&Route>, Vec<&Route>) =
            routes.partition(|route| route.to == self.node);
        callers.iter().for_each(|route| route.bar());
        let is_safe = !is_careful || self.clients.syncs(self.node);
        depots.retain(|_| is_safe);
        if is_safe {
            depots.iter().for_each(|route| route.bar());
            self.wait(0.0, 1.0);
            self.kill()?;
            self.record(Event::Rewind {
                node: self.node,
                to,
                at: self.now(),
                is_copy: to > 0,
            });
            if self.machine.node.data().exists() {
                fs::remove_dir_all(self.machine.node.data())?;
            }
        }
        callers
            .iter()
            .chain(&depots)
            .for_each(|route| route.unbar());
        Ok(is_safe)
    }

    fn restore(&self, file: &Path) {
        if let Err(error) = self.command("restore", self.machine.node.data(), &[], file) {
            self.record(Event::Stuck(format!(
                "{} cannot be restored: {error:#}",
                file.display()
            )));
        }
    }

    fn command(&self, name: &str, data: &Path, arguments: &[&str], file: &Path) -> Result<()> {
        let output = Command::new(self.machine.node.binary())
            .args([name, "--data"])
            .arg(data)
            .args(arguments)
            .arg(file)
            .output()?;
        anyhow::ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }
}

pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for file in files(from)? {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}
