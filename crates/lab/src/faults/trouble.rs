//! The faults. Several are under way at once, each on a node of its own, and each ends with that node running.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use parking_lot::Mutex;
use rand::prelude::*;
use siding_fleet::{Direction, Profile};

use super::clients::Clients;
use super::hardware::{Switch, files};
use super::machines::{LOSABLE_DEPOT, Machine, Machines, ORIGINAL, STRICT, invite};
use super::record::{Event, Micros};
use crate::parallel;

/// One fault at a time for every so many nodes.
const NODES_PER_FAULT: usize = 4;
const DAY: i64 = 86_400;
const EIO: i64 = 5;
const ENOSPC: i64 = 28;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Fault {
    /// SIGKILL.
    Kill,
    /// SIGKILL, and the loss of what was not synced.
    PowerCut,
    /// A power cut while a large merge, a flush or a compaction syncs its files.
    CutInPublish,
    /// SIGTERM.
    Restart,
    /// SIGSTOP, for up to 8 s.
    Pause,
    /// Some or all of a node's links are cut.
    Partition,
    /// The strict node is cut off from a peer for longer than a commit waits.
    StrictAlone,
    /// A node's links carry packets one way only.
    OneWay,
    /// A node's links are slow and lossy, or flap.
    BadLinks,
    /// The clock is out for a while, by seconds or by years.
    ClockStep,
    /// The folder is replaced with a copy from a few seconds before.
    OldFolder,
    /// The folder is deleted, and the node joins again under its name.
    EmptyFolder,
    /// A tablet is revoked, works on, and joins again with a new invite.
    Revoke,
    /// Writes to files fail with ENOSPC.
    FullDisk,
    /// Syncs fail with EIO or ENOSPC, and then the node is killed or loses power.
    FailingFsync,
    /// Bytes of a table, or of the list of tables, are overwritten, while the node has commits that no peer has.
    Damage,
}

/// Makes the clone, and hurts the fleet for `duration`.
pub fn cause(fleet: &Machines, clients: &Clients, faults: &[Fault], seed: u64, duration: Duration) -> Result<()> {
    let (started, mut seeds) = (Instant::now(), StdRng::seed_from_u64(!seed));
    // Dealing from a pack, rather than drawing, gives even a short run every kind.
    let pack = Mutex::new(Vec::new());
    let deal = |random: &mut StdRng| {
        let mut pack = pack.lock();
        if pack.is_empty() {
            // The rule of the latest write can be checked closely only until the first step of a clock.
            pack.extend(faults.iter().filter(|&&fault| fault != Fault::ClockStep || started.elapsed() > duration / 3));
            pack.shuffle(random);
        }
        pack.pop()
    };
    thread::sleep(Duration::from_secs(1));
    make_clone(fleet, clients)?;
    let hands =
        Vec::from_iter((0..fleet.machines.len().div_ceil(NODES_PER_FAULT)).map(|_| StdRng::from_rng(&mut seeds)));
    parallel::map(hands, usize::MAX, |mut random| {
        while started.elapsed() < duration {
            thread::sleep(Duration::from_millis(random.random_range(0..1000)));
            let Some(fault) = deal(&mut random) else { continue };
            let mut nodes = Vec::from_iter(0..fleet.machines.len());
            nodes.shuffle(&mut random);
            let free = nodes.into_iter().filter_map(|node| Some((node, fleet.machines[node].try_lock()?)));
            let mut suitable = free.filter(|(node, machine)| suits(fault, fleet, *node, machine));
            if let Some((node, mut machine)) = suitable.next() {
                Victim { fleet, clients, node, machine: &mut machine, random: &mut random }.suffer(fault)?;
            }
        }
        Ok(())
    })
    .map(drop)
}

/// Starts each node again that has ended of its own accord, as a service manager would.
pub fn supervise(fleet: &Machines, clients: &Clients) -> Result<()> {
    for (node, machine) in fleet.machines.iter().enumerate() {
        if let Some(mut machine) = machine.try_lock()
            && record_exit(clients, node, &mut machine)?
        {
            machine.node.respawn()?;
        }
    }
    Ok(())
}

fn record_exit(clients: &Clients, node: usize, machine: &mut Machine) -> Result<bool> {
    let Some(status) = machine.node.exit_status()? else { return Ok(false) };
    clients.recorder.add(&Event::Exit { node, at: clients.recorder.now(), status: status.to_string() });
    Ok(true)
}

fn suits(fault: Fault, fleet: &Machines, node: usize, machine: &Machine) -> bool {
    match fault {
        Fault::OldFolder | Fault::EmptyFolder => Machines::may_lose_folder(node),
        Fault::StrictAlone => node == STRICT,
        // The twins have one key, and would be shut out together.
        Fault::Revoke => node > ORIGINAL && node != fleet.clone_index(),
        Fault::Damage => !machine.is_damaged,
        _ => true,
    }
}

fn make_clone(fleet: &Machines, clients: &Clients) -> Result<()> {
    let (mut original, mut clone) = (fleet.machines[ORIGINAL].lock(), fleet.machines[fleet.clone_index()].lock());
    original.node.kill();
    copy_folder(original.node.data(), clone.node.data())?;
    clone.hardware.settle(clone.node.data())?;
    clients.recorder.add(&Event::Clone { node: fleet.clone_index(), original: ORIGINAL });
    original.node.respawn()?;
    clone.node.respawn()
}

struct Victim<'a> {
    fleet: &'a Machines,
    clients: &'a Clients,
    node: usize,
    machine: &'a mut Machine,
    random: &'a mut StdRng,
}

impl Victim<'_> {
    fn suffer(&mut self, fault: Fault) -> Result<()> {
        let at = self.now();
        let has_happened = match fault {
            Fault::Kill | Fault::PowerCut => self.crash(fault == Fault::PowerCut).map(|()| true)?,
            Fault::CutInPublish => self.cut_in_publish()?,
            Fault::Restart => self.restart()?,
            Fault::Pause => self.pause().map(|()| true)?,
            Fault::Partition | Fault::OneWay | Fault::BadLinks => self.spoil_links(fault),
            Fault::StrictAlone => self.cut_one_link(),
            Fault::ClockStep => self.step_clock().map(|()| true)?,
            Fault::OldFolder => self.put_back_old_folder()?,
            Fault::EmptyFolder => self.empty_folder()?,
            Fault::Revoke => self.revoke()?,
            Fault::FullDisk => self.fill_disk().map(|()| true)?,
            Fault::FailingFsync => self.fail_fsync().map(|()| true)?,
            Fault::Damage => self.damage()?,
        };
        if let Some(name) = fault.to_possible_value().filter(|_| has_happened) {
            self.record(Event::Fault { node: self.node, at, name: name.get_name().into() });
        }
        Ok(())
    }

    fn crash(&mut self, loses_power: bool) -> Result<()> {
        self.kill()?;
        if loses_power {
            self.machine.hardware.cut_power(self.machine.node.data(), self.random)?;
        }
        self.wait(0.0, 1.5);
        self.machine.node.respawn()
    }

    fn cut_in_publish(&mut self) -> Result<bool> {
        self.machine.hardware.set(Switch::FatalFsync, self.random.random_range(1..6))?;
        self.clients.load(self.random);
        let has_died = self.waits_for_exit(Duration::from_secs(3))?;
        self.machine.node.kill();
        self.machine.hardware.set(Switch::FatalFsync, 0)?;
        self.crash(true).map(|()| has_died)
    }

    fn restart(&mut self) -> Result<bool> {
        // One that does not answer may not have got as far as handling signals.
        if self.clients.connect(self.node).is_none() {
            return Ok(false);
        }
        if let Err(error) = self.machine.node.stop() {
            self.record(Event::Exit { node: self.node, at: self.now(), status: format!("{error:#}") });
        }
        self.machine.node.respawn().map(|()| true)
    }

    fn pause(&mut self) -> Result<()> {
        self.machine.node.pause()?;
        self.wait(0.5, 8.0);
        self.machine.node.resume()
    }

    fn spoil_links(&mut self, fault: Fault) -> bool {
        let share = if self.random.random() { 1.0 } else { 0.6 };
        let routes = Vec::from_iter(self.fleet.routes_of(self.node).filter(|_| self.random.random_bool(share)));
        let profile = [Profile::POOR, Profile::AWFUL, Profile::FLAPPING][self.random.random_range(0..3)];
        for route in &routes {
            match fault {
                Fault::Partition => route.link.cut(),
                Fault::OneWay => {
                    route.link.cut_one_way(if self.random.random() { Direction::Up } else { Direction::Down })
                }
                _ => route.link.set_profile(profile),
            }
        }
        self.wait(1.0, 8.0);
        for route in &routes {
            route.heal();
            route.link.set_profile(Profile::PERFECT);
        }
        !routes.is_empty()
    }

    fn cut_one_link(&mut self) -> bool {
        let Some(route) = self.fleet.routes_of(self.node).choose(self.random) else { return false };
        // The peer may well store the transactions that are about to be refused.
        route.link.cut_one_way(if self.random.random() { Direction::Up } else { Direction::Down });
        self.wait(4.0, 6.0);
        route.heal();
        true
    }

    fn step_clock(&mut self) -> Result<()> {
        // A node that admits others would rightly turn their invites down if it were years ahead.
        let admits_none = self.fleet.routes.iter().all(|route| route.to != self.node);
        let steps = [-DAY, -60, -3, 3, 60, DAY, -50 * 365 * DAY, 10 * 365 * DAY];
        let seconds = steps[self.random.random_range(0..if admits_none { 8 } else { 6 })];
        self.record(Event::ClockStep { at: self.now(), offset: seconds * 1_000_000 });
        self.machine.hardware.set(Switch::ClockOffset, seconds)?;
        self.wait(1.0, 4.0);
        if self.random.random() {
            self.crash(false)?;
            self.wait(1.0, 3.0);
        }
        self.machine.hardware.set(Switch::ClockOffset, 0)
    }

    fn put_back_old_folder(&mut self) -> Result<bool> {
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
        if !self.discard_folder(to)? {
            return Ok(fs::remove_dir_all(copy).map(|()| false)?);
        }
        fs::rename(copy, &data)?;
        self.machine.hardware.settle(&data)?;
        // Half of the time it cannot be told that it is old, and works on.
        let is_offline = self.random.random();
        self.set_offline(is_offline);
        self.machine.node.respawn()?;
        self.wait(2.0, 4.0);
        self.set_offline(false);
        Ok(true)
    }

    fn empty_folder(&mut self) -> Result<bool> {
        let Some(invite) = self.new_invite() else { return Ok(false) };
        if !self.discard_folder(0)? {
            return Ok(false);
        }
        self.machine.node.reconfigure(|node| node.join(invite));
        self.machine.node.respawn()?;
        self.wait(0.0, 2.0);
        Ok(true)
    }

    fn revoke(&mut self) -> Result<bool> {
        let Some(invite) = self.clients.connect(self.node).and_then(|_| self.new_invite()) else { return Ok(false) };
        let sql = format!("SELECT siding.revoke('{}')", self.fleet.members[self.node].name);
        let is_revoked = self.clients.connect(0).is_some_and(|mut depot| depot.batch_execute(&sql).is_ok());
        self.wait(0.5, 4.0);
        self.machine.node.reconfigure(|node| node.join(invite));
        self.crash(false).map(|()| is_revoked)
    }

    fn new_invite(&self) -> Option<String> {
        invite(&mut self.clients.connect(0)?, &self.fleet.members[self.node]).ok()
    }

    /// A depot that took with it the rest of a transaction which some tablet has a part of would leave that tablet to
    /// `siding.release`, which shows the part on purpose. So a depot first hands such things on to the others.
    fn discard_folder(&mut self, to: Micros) -> Result<bool> {
        let routes = Vec::from_iter(self.fleet.routes_of(self.node).filter(|_| self.node == LOSABLE_DEPOT));
        routes.iter().filter(|route| route.to == self.node).for_each(|route| route.set_barred(true));
        let is_safe = routes.is_empty() || self.syncs();
        if is_safe {
            routes.iter().for_each(|route| route.set_barred(true));
            self.wait(0.0, 1.0);
            self.kill()?;
            self.record(Event::Rewind { node: self.node, to, at: self.now() });
            if self.machine.node.data().exists() {
                fs::remove_dir_all(self.machine.node.data())?;
            }
        }
        routes.iter().for_each(|route| route.set_barred(false));
        Ok(is_safe)
    }

    /// Whether the node soon shows all that its peers have, and they all that it has.
    fn syncs(&self) -> bool {
        let sync = |mut client: postgres::Client| client.query_one("SELECT siding.wait_for_sync('3 s')", &[]).ok();
        self.clients.connect(self.node).and_then(sync).is_some_and(|row| row.get(0))
    }

    fn fill_disk(&mut self) -> Result<()> {
        // A node that is starting may give up on a full disk. One that has started may not.
        let (at, is_starting) = (self.now(), self.clients.connect(self.node).is_none());
        self.machine.hardware.set(Switch::DiskFull, 1)?;
        self.wait(1.0, 4.0);
        self.machine.hardware.set(Switch::DiskFull, 0)?;
        if is_starting {
            self.record(Event::BadDisk { node: self.node, at, until: self.now() + 5_000_000 });
        }
        Ok(())
    }

    fn fail_fsync(&mut self) -> Result<()> {
        let at = self.now();
        self.machine.hardware.set(Switch::FsyncFails, if self.random.random() { EIO } else { ENOSPC })?;
        self.wait(0.1, 1.0);
        if self.random.random() {
            self.machine.hardware.set(Switch::FsyncFails, 0)?;
            self.wait(0.5, 2.0);
        }
        self.kill()?;
        self.machine.hardware.set(Switch::FsyncFails, 0)?;
        let loses_power = self.random.random();
        self.crash(loses_power)?;
        self.record(Event::BadDisk { node: self.node, at, until: self.now() });
        Ok(())
    }

    /// A commit that exists only in a damaged block cannot be saved, so the file is one that holds only what the peers have.
    fn damage(&mut self) -> Result<bool> {
        let Some(held) = self.clients.hold_writers(self.node) else { return Ok(false) };
        let mut tables =
            Vec::from_iter(fs::read_dir(self.machine.node.data().join("rows")).into_iter().flatten().flatten());
        let kind = if self.random.random_bool(0.75) { ".sst" } else { "MANIFEST" };
        tables.retain(|entry| entry.file_name().to_string_lossy().contains(kind));
        tables.retain(|entry| entry.metadata().is_ok_and(|metadata| metadata.len() > 0));
        if !self.syncs() {
            return Ok(false);
        }
        self.set_offline(true);
        drop(held);
        self.wait(0.5, 1.5);
        self.kill()?;
        let table = tables.iter().map(|entry| entry.path()).filter(|path| path.exists()).choose(self.random);
        if let Some(path) = &table {
            self.record(Event::BadDisk { node: self.node, at: self.now(), until: Micros::MAX });
            let file = File::options().write(true).open(path)?;
            file.write_all_at(&self.random.random::<[u8; 8]>(), self.random.random_range(0..file.metadata()?.len()))?;
            self.machine.is_damaged = true;
        }
        self.machine.node.respawn()?;
        self.wait(0.0, 3.0);
        self.set_offline(false);
        Ok(table.is_some())
    }

    fn set_offline(&self, is_offline: bool) {
        self.fleet.routes_of(self.node).for_each(|route| if is_offline { route.link.cut() } else { route.heal() });
    }

    /// Killing must not hide that the node had already ended.
    fn kill(&mut self) -> Result<()> {
        record_exit(self.clients, self.node, self.machine)?;
        self.machine.node.kill();
        Ok(())
    }

    fn waits_for_exit(&mut self, patience: Duration) -> Result<bool> {
        let started = Instant::now();
        while self.machine.node.exit_status()?.is_none() {
            if started.elapsed() > patience {
                return Ok(false);
            }
            thread::sleep(Duration::from_millis(20));
        }
        Ok(true)
    }

    fn wait(&mut self, least_seconds: f64, most_seconds: f64) {
        thread::sleep(Duration::from_secs_f64(self.random.random_range(least_seconds..most_seconds)));
    }

    fn now(&self) -> Micros {
        self.clients.recorder.now()
    }

    fn record(&self, event: Event) {
        self.clients.recorder.add(&event);
    }
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for file in files(from)? {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}
