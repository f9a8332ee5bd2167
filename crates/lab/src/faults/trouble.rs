//! The faults. Several are under way at once, each on a node of its own, and each ends with that node running.

mod disks;
mod folders;
mod forgery;
mod links;
mod members;
mod network;
mod photos;
mod upgrades;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use parking_lot::Mutex;
use rand::prelude::*;
use siding_fleet::wait_until;

use super::clients::Clients;
use super::hardware::Switch;
use super::machines::{Machine, Machines, ORIGINAL, STRICT, has_mate};
use super::record::{Event, Micros};
use crate::parallel;
use folders::copy_folder;

/// One fault at a time for every so many nodes.
const NODES_PER_FAULT: usize = 4;
/// How long a fault waits for what must happen. It only bounds a failure.
const PATIENCE: Duration = Duration::from_secs(90);
const DAY: i64 = 86_400;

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
    /// Each direction of a node's links gets another MTU, from 1280 to 1500, and keeps it.
    Mtu,
    /// The clock is out for a while, by seconds or by years.
    ClockStep,
    /// The clock is out by 1 to 10 s for a while, mostly slow.
    Skew,
    /// A tablet announces a cell with the greatest version that its peers will take.
    ForgedVersion,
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
    /// The same for the part of the log that the peers have.
    DamagedLog,
    /// A table, the list of tables or the log is cut short or deleted.
    LostFile,
    /// The node is started offline on a full disk, and must serve reads.
    FullAtStart,
    /// Syncs fail for a while, and the node is left to get over it.
    PassingFsync,
    /// The folder is replaced with a backup that the running node made a few seconds before.
    Restore,
    /// The folder is replaced with a depot's seed from a few seconds before, and the node joins again under its name.
    Seed,
    /// A tablet is given another scope for a few seconds.
    Rescope,
    /// The tablets of one scope are cut off, commit a large load each, and return together.
    CrewReturns,
    /// A tablet is lost when only its mate has half of a transaction. The mate's unrelated work
    /// must still reach a depot. The half is released at the end of the run.
    LostHalf,
    /// A tablet returns with a backlog and a full disk, perhaps started on it. It must deliver, and say why it takes nothing.
    FullWithBacklog,
    /// A node's links get new source addresses or ports, several times over.
    NewAddress,
    /// A node's links block UDP and pass TCP, and then pass both.
    BlockedUdp,
    /// The same for the strict node, whose commits are under way at each change.
    StrictBlockedUdp,
    /// While UDP is blocked, TCP connections hang or are reset.
    BrokenTcp,
    /// A node's links carry 16 to 250 kbit/s, with a queue of 5 to 10 s.
    SlowLinks,
    /// A node's sync is paused for a while, and it may be killed meanwhile.
    PausedSync,
    /// The file of a large value is overwritten, cut short or deleted. The node must mend it.
    DamagedPhoto,
    /// A tablet takes photographs, and its folder is deleted as soon as they have reached a depot.
    LostAfterDelivery,
    /// A tablet that has the only copies of its attachments loses power, a scope, its membership or its folder, or has a bad disk.
    UnsentPhotos,
    /// A tablet has the only copies of some attachments when their table gets a scope rule, or it loses their scope. It must keep them.
    RowsLeave,
}

impl Fault {
    pub(super) fn name(self) -> String {
        let value = self.to_possible_value().expect("every fault has a name");
        value.get_name().into()
    }
}

/// Makes the clone, and hurts the fleet for `duration`.
pub fn cause(
    fleet: &Machines,
    clients: &Clients,
    faults: &[Fault],
    seed: u64,
    duration: Duration,
) -> Result<()> {
    let (of_network, of_nodes): (Vec<_>, Vec<_>) = faults
        .iter()
        .partition(|fault| network::FAULTS.contains(fault));
    let (of_photos, of_nodes): (Vec<_>, Vec<_>) = of_nodes
        .iter()
        .partition(|fault| photos::FAULTS.contains(fault));
    thread::scope(|scope| {
        let photos = scope.spawn(|| photos::cause(fleet, clients, &of_photos, seed, duration));
        let network = scope.spawn(|| network::cause(fleet, clients, &of_network, seed, duration));
        let outcome = hurt_nodes(fleet, clients, &of_nodes, seed, duration);
        let outcome = outcome.and(photos.join().expect("a fault of photographs panicked"));
        outcome.and(network.join().expect("a fault of the network panicked"))
    })
}

fn hurt_nodes(
    fleet: &Machines,
    clients: &Clients,
    faults: &[Fault],
    seed: u64,
    duration: Duration,
) -> Result<()> {
    let (started, mut seeds) = (Instant::now(), StdRng::seed_from_u64(!seed));
    // Dealing from a pack, rather than drawing, gives even a short run every kind.
    let pack = Mutex::new(Vec::new());
    let deal = |random: &mut StdRng| {
        let mut pack = pack.lock();
        if pack.is_empty() {
            // A clock that is years ahead excuses some writes for the rest of the run, and a lost half
            // keeps much of a tablet's work from the depots as long.
            let is_due = |fault: &&Fault| match fault {
                Fault::ClockStep => started.elapsed() > duration / 3,
                Fault::LostHalf => started.elapsed() > duration / 2,
                _ => true,
            };
            pack.extend(faults.iter().filter(is_due));
            pack.shuffle(random);
        }
        pack.pop()
    };
    thread::sleep(Duration::from_secs(1));
    make_clone(fleet, clients)?;
    let hands = Vec::from_iter(
        (0..fleet.machines.len().div_ceil(NODES_PER_FAULT)).map(|_| StdRng::from_rng(&mut seeds)),
    );
    let hurt = |mut random: StdRng| {
        while started.elapsed() < duration {
            thread::sleep(Duration::from_millis(random.random_range(0..1000)));
            let Some(fault) = deal(&mut random) else {
                continue;
            };
            strike_any(fleet, clients, fault, &mut random)?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let upgrades = scope.spawn(|| upgrades::cause(fleet, clients, seed, duration));
        let outcome = parallel::map(hands, usize::MAX, hurt);
        outcome.and(upgrades.join().expect("an upgrade panicked"))
    })
}

/// Has some node suffer the fault, if one that suits it is free.
fn strike_any(
    fleet: &Machines,
    clients: &Clients,
    fault: Fault,
    random: &mut StdRng,
) -> Result<()> {
    let mut nodes = Vec::from_iter(0..fleet.machines.len());
    nodes.shuffle(random);
    let free = nodes
        .into_iter()
        .filter_map(|node| Some((node, fleet.machines[node].try_lock()?)));
    let mut suitable = free.filter(|(node, machine)| suits(fault, fleet, *node, machine));
    let Some((node, mut machine)) = suitable.next() else {
        return Ok(());
    };
    Victim {
        fleet,
        clients,
        node,
        machine: &mut machine,
        random,
    }
    .suffer(fault)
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

fn record_fault(clients: &Clients, node: usize, at: Micros, fault: Fault) {
    let name = fault.name();
    clients.recorder.add(&Event::Fault { node, at, name });
}

fn record_exit(clients: &Clients, node: usize, machine: &mut Machine) -> Result<bool> {
    let Some(status) = machine.node.exit_status()? else {
        return Ok(false);
    };
    clients.recorder.add(&Event::Exit {
        node,
        at: clients.recorder.now(),
        status: status.to_string(),
    });
    Ok(true)
}

fn suits(fault: Fault, fleet: &Machines, node: usize, machine: &Machine) -> bool {
    match fault {
        Fault::OldFolder | Fault::EmptyFolder | Fault::Restore | Fault::Seed => {
            fleet.may_lose_folder(node)
        }
        Fault::StrictAlone => node == STRICT,
        // The twins have one key, and would be shut out together.
        Fault::Revoke => node > ORIGINAL && node != fleet.clone_index(),
        // A tablet that has more than the mate whom it calls may not lose its folder.
        Fault::Rescope | Fault::RowsLeave => {
            suits(Fault::Revoke, fleet, node, machine)
                && !has_mate(node - 1)
                && fleet.has_safe_peers(node)
        }
        Fault::Damage | Fault::DamagedLog | Fault::LostFile => {
            !machine.is_damaged && fleet.has_safe_peers(node)
        }
        Fault::FullAtStart => !machine.is_damaged && node != STRICT,
        Fault::FullWithBacklog => suits(Fault::Revoke, fleet, node, machine) && !machine.is_damaged,
        // The forger is today's store, which would upgrade the folder.
        Fault::ForgedVersion => {
            !machine.is_damaged && node >= ORIGINAL && !machine.node.is_previous_release()
        }
        Fault::CrewReturns | Fault::UnsentPhotos => node >= ORIGINAL,
        Fault::LostAfterDelivery => node >= ORIGINAL && fleet.may_lose_folder(node),
        Fault::LostHalf => {
            has_mate(node) && node + 1 < fleet.clone_index() && fleet.has_safe_peers(node)
        }
        _ => true,
    }
}

fn make_clone(fleet: &Machines, clients: &Clients) -> Result<()> {
    let (mut original, mut clone) = (
        fleet.machines[ORIGINAL].lock(),
        fleet.machines[fleet.clone_index()].lock(),
    );
    clients.note_cloned_key();
    original.node.kill();
    copy_folder(original.node.data(), clone.node.data())?;
    clone.hardware.settle(clone.node.data())?;
    clients.recorder.add(&Event::Clone {
        node: fleet.clone_index(),
        original: ORIGINAL,
    });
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
            Fault::Kill => self.crash(false).map(|()| true)?,
            Fault::PowerCut => self.cut_power().map(|()| true)?,
            Fault::CutInPublish => self.cut_in_publish()?,
            Fault::Restart => self.restart()?,
            Fault::Pause => self.pause().map(|()| true)?,
            Fault::Partition | Fault::OneWay | Fault::BadLinks => self.spoil_links(fault),
            Fault::Mtu => self.change_mtus(),
            Fault::StrictAlone => self.cut_one_link(),
            Fault::ClockStep => self.step_clock().map(|()| true)?,
            Fault::Skew => self.skew_clock().map(|()| true)?,
            Fault::ForgedVersion => self.forge_version()?,
            Fault::OldFolder => self.put_back_old_folder()?,
            Fault::EmptyFolder => self.empty_folder()?,
            Fault::Revoke => self.revoke()?,
            Fault::FullDisk => self.fill_disk().map(|()| true)?,
            Fault::FailingFsync => self.fail_fsync().map(|()| true)?,
            Fault::Damage | Fault::DamagedLog | Fault::LostFile => self.damage(fault)?,
            Fault::FullAtStart => self.start_on_full_disk()?,
            Fault::PassingFsync => self.fail_fsync_for_a_while().map(|()| true)?,
            Fault::Restore => self.restore_backup()?,
            Fault::Seed => self.restore_seed()?,
            Fault::Rescope => self.rescope(),
            Fault::CrewReturns => self.return_with_crew()?,
            Fault::LostHalf => self.lose_half()?,
            Fault::FullWithBacklog => self.return_with_full_disk()?,
            Fault::PausedSync => self.pause_sync()?,
            Fault::DamagedPhoto => self.damage_photo()?,
            Fault::LostAfterDelivery => self.lose_after_delivery()?,
            Fault::UnsentPhotos => self.suffer_with_unsent_photos()?,
            Fault::RowsLeave => self.take_rows_from_their_attachments()?,
            Fault::NewAddress
            | Fault::BlockedUdp
            | Fault::StrictBlockedUdp
            | Fault::BrokenTcp
            | Fault::SlowLinks => unreachable!("these need no node to themselves"),
        };
        if has_happened {
            record_fault(self.clients, self.node, at, fault);
        }
        Ok(())
    }

    fn crash(&mut self, loses_power: bool) -> Result<()> {
        self.kill()?;
        if loses_power {
            self.machine
                .hardware
                .cut_power(self.machine.node.data(), self.random)?;
        }
        self.wait(0.0, 1.5);
        self.machine.node.respawn()
    }

    /// Half of the time it comes back offline, so that its peers cannot hide a loss by making it good.
    fn cut_power(&mut self) -> Result<()> {
        self.kill()?;
        let is_offline = self.random.random();
        self.set_offline(is_offline);
        self.crash(true)?;
        if is_offline {
            self.wait(3.0, 4.0);
            self.set_offline(false);
        }
        Ok(())
    }

    fn cut_in_publish(&mut self) -> Result<bool> {
        self.machine
            .hardware
            .set(Switch::FatalFsync, self.random.random_range(1..6))?;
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
            self.record(Event::Exit {
                node: self.node,
                at: self.now(),
                status: format!("{error:#}"),
            });
        }
        self.machine.node.respawn().map(|()| true)
    }

    fn pause(&mut self) -> Result<()> {
        self.machine.node.pause()?;
        self.wait(0.5, 8.0);
        self.machine.node.resume()
    }

    fn step_clock(&mut self) -> Result<()> {
        // A node that admits others would rightly turn their invites down if it were years ahead.
        let admits_none = self.fleet.routes.iter().all(|route| route.to != self.node);
        let steps = [-DAY, -60, -3, 3, 60, DAY, -50 * 365 * DAY, 10 * 365 * DAY];
        let seconds = steps[self.random.random_range(0..if admits_none { 8 } else { 6 })];
        self.with_wrong_clock(seconds * 1_000_000, |victim| {
            victim.wait(1.0, 4.0);
            if victim.random.random() {
                victim.crash(false)?;
                victim.wait(1.0, 3.0);
            }
            Ok(())
        })
    }

    fn skew_clock(&mut self) -> Result<()> {
        let sign = if self.random.random_bool(0.7) { -1 } else { 1 };
        let offset = sign * self.random.random_range(1_000_000..=10_000_000);
        self.with_wrong_clock(offset, |victim| {
            victim.wait(2.0, 6.0);
            Ok(())
        })
    }

    /// Puts the clock ahead by `offset` microseconds for as long as `meanwhile` takes.
    fn with_wrong_clock(
        &mut self,
        offset: i64,
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let at = self.now();
        self.machine.hardware.set(Switch::ClockOffset, offset)?;
        let outcome = meanwhile(self);
        self.machine.hardware.set(Switch::ClockOffset, 0)?;
        self.record(Event::ClockStep {
            node: self.node,
            at,
            until: self.now(),
            offset,
        });
        outcome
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

    /// Records it if `what` is not soon true of the node.
    fn insist(&self, what: &str, has_happened: impl Fn() -> bool) {
        if wait_until(what, PATIENCE, || Ok(has_happened())).is_err() {
            self.record(Event::Stuck(format!(
                "it is not so that {} {what}",
                self.fleet.members[self.node].name
            )));
        }
    }

    fn wait(&mut self, least_seconds: f64, most_seconds: f64) {
        thread::sleep(Duration::from_secs_f64(
            self.random.random_range(least_seconds..most_seconds),
        ));
    }

    fn now(&self) -> Micros {
        self.clients.recorder.now()
    }

    fn record(&self, event: Event) {
        self.clients.recorder.add(&event);
    }
}
