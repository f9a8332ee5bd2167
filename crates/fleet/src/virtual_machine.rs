//! A node in a virtual machine that runs another kernel.
//!
//! QEMU emulates the processor, so this needs neither `/dev/kvm` nor any privilege. The guest has
//! the binary, the libraries that it links, BusyBox, and a disk with ext4. Its network is QEMU's own,
//! which reaches this machine's loopback.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use postgres::{Client, NoTls};

use crate::node::{Fleet, PASSWORD};
use crate::port::Port;
use crate::process::{Process, output_of, tethered, wait_until};

/// What the guest calls this machine's 127.0.0.1.
const HOST_LOOPBACK: Ipv4Addr = Ipv4Addr::new(10, 0, 2, 2);
const DISK_BYTES: u64 = 4 << 30;
/// Only a failure takes this long.
const PATIENCE: Duration = Duration::from_secs(600);

/// The guest's first program, up to the node's command line. The machine stops when the node does.
const INIT: &str = "#!/bin/busybox sh
set -e
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /tmp /disk
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
uname -sr
depmod
modprobe -a virtio_pci virtio_blk virtio_net crc32c_generic ext4
mount -t ext4 /dev/vda /disk
ip link set lo up
ip link set eth0 up
ip address add 10.0.2.15/24 dev eth0
";

/// A machine with one node on it, running or not. It loses its power when dropped.
pub struct VirtualMachine {
    // First, so that the process ends before its folder is deleted.
    process: Option<Process>,
    /// The node's SQL port (TCP) and sync port (UDP) are forwarded from this one.
    port: Port,
    tools: PathBuf,
    folder: PathBuf,
    _fleet: Fleet,
}

impl VirtualMachine {
    /// Builds a machine whose node joins with `invite` through `peer`, an address on 127.0.0.1.
    /// `tools` is the folder that `scripts/virtual-machine` makes.
    pub fn build(
        fleet: &Fleet,
        tools: &Path,
        name: &str,
        invite: &str,
        peer: SocketAddr,
    ) -> Result<Self> {
        ensure!(tools.is_dir(), "run scripts/virtual-machine first");
        let folder = fleet.folder().join(name);
        let root = folder.join("root");
        fs::create_dir(&folder)?;
        output_of(
            Command::new("cp")
                .arg("-r")
                .arg(tools.join("guest"))
                .arg(&root),
        )?;
        fs::copy(fleet.binary(), root.join("bin/siding"))?;
        copy_libraries(fleet.binary(), &root)?;

        let init = format!(
            "{INIT}SIDING_PASSWORD={PASSWORD} siding serve --data /disk/node --name {name} \
             --listen 0.0.0.0:5432 --sync-listen 0.0.0.0:7432 --join={invite} --peer {HOST_LOOPBACK}:{}\n",
            peer.port()
        );
        fs::write(root.join("init"), init)?;
        fs::set_permissions(root.join("init"), fs::Permissions::from_mode(0o755))?;
        let pack = "find . | bin/busybox cpio -o -H newc > ../initramfs";
        output_of(Command::new("sh").args(["-c", pack]).current_dir(&root))?;

        let disk = folder.join("disk");
        File::create(&disk)?.set_len(DISK_BYTES)?;
        output_of(Command::new("/sbin/mkfs.ext4").arg("-q").arg(&disk))?;
        Ok(Self {
            process: None,
            port: Port::claim()?,
            tools: tools.canonicalize()?,
            folder,
            _fleet: fleet.clone(),
        })
    }

    /// Boots the machine, and waits until its node accepts logins.
    pub fn boot(&mut self) -> Result<()> {
        self.cut_power();
        let mut process = Process::start(self.command(), &self.folder.join("console"))?;
        let ready = wait_until("the node accepts logins", PATIENCE, || {
            ensure!(process.exit_status()?.is_none(), "the machine stopped");
            Ok(self.connect().is_ok())
        });
        self.process = Some(process);
        ready.with_context(|| format!("the console shows:\n{}", self.console()))
    }

    /// Stops the machine at once. Whatever its kernel had not written to the disk is lost.
    pub fn cut_power(&mut self) {
        self.process = None;
    }

    /// Opens a SQL connection to the node.
    pub fn connect(&self) -> Result<Client, postgres::Error> {
        let address = self.port.address();
        Client::connect(
            &format!("postgresql://siding:{PASSWORD}@{address}/siding"),
            NoTls,
        )
    }

    /// Where peers reach the node.
    pub fn sync_address(&self) -> SocketAddr {
        self.port.address()
    }

    /// All that the kernel and the node have printed, over all boots.
    pub fn console(&self) -> String {
        let bytes = fs::read(self.folder.join("console")).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    fn command(&self) -> Command {
        let address = self.port.address();
        let network =
            format!("user,id=net,hostfwd=tcp:{address}-:5432,hostfwd=udp:{address}-:7432");
        let mut command = tethered("KILL");
        command.arg(self.tools.join("qemu"));
        command.current_dir(&self.folder);
        command.args(["-accel", "tcg", "-smp", "2", "-m", "1024"]);
        command.args(["-nodefaults", "-display", "none", "-serial", "stdio"]);
        command.arg("-kernel").arg(self.tools.join("vmlinuz"));
        command.args(["-initrd", "initramfs", "-no-reboot"]);
        // On a busy host the emulated timer can be late enough to fail the kernel's check of it.
        command.args(["-append", "console=ttyS0 quiet panic=-1 no_timer_check"]);
        command.args(["-drive", "file=disk,format=raw,if=virtio"]);
        command.args(["-netdev", &network]);
        command.args(["-device", "virtio-net-pci,netdev=net,romfile="]);
        command
    }
}

impl Drop for VirtualMachine {
    /// A failed test shows the console, since its folder is about to go.
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- the console shows:\n{}", self.console());
        }
    }
}

/// Copies the shared libraries that `binary` links to the same paths under `root`.
fn copy_libraries(binary: &Path, root: &Path) -> Result<()> {
    let listing = output_of(Command::new("ldd").arg(binary))?;
    let libraries = listing
        .split_whitespace()
        .filter(|word| word.starts_with('/'));
    output_of(
        Command::new("cp")
            .arg("--parents")
            .args(libraries)
            .arg(root),
    )?;
    Ok(())
}
