//! Node processes: starting them, hurting them, and talking SQL to them.

use std::ffi::OsString;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use postgres::error::SqlState;
use postgres::{Client, NoTls};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::namespace::{Forwarder, Host};
use crate::port::Port;
use crate::process::{Process, Usage, tethered, wait_until};
use crate::release;

/// The password of the login `siding` on every launched node. Their SQL ports are on loopback only.
pub const PASSWORD: &str = "siding";

/// How long a node gets to start, stop or sync unless the caller says otherwise. It only bounds a failure.
const PATIENCE: Duration = Duration::from_secs(120);

/// A folder of nodes. Node `x` keeps its data in `x/` and its log in `x.log`.
#[derive(Clone)]
pub struct Fleet {
    binary: PathBuf,
    folder: PathBuf,
    /// Shared with every node, so that the folder outlives them all.
    _temporary: Option<Arc<TempDir>>,
}

impl Fleet {
    /// A fleet in a folder that stays.
    pub fn at(binary: impl Into<PathBuf>, folder: impl Into<PathBuf>) -> Result<Self> {
        let folder = folder.into();
        fs::create_dir_all(&folder)
            .with_context(|| format!("could not create {}", folder.display()))?;
        Ok(Self {
            binary: binary.into(),
            folder,
            _temporary: None,
        })
    }

    /// A fleet in a folder that is deleted when it and its nodes have been dropped.
    pub fn temporary(binary: impl Into<PathBuf>) -> Result<Self> {
        Self::temporary_in(binary, &std::env::temp_dir())
    }

    /// The same, under `parent`.
    pub fn temporary_in(binary: impl Into<PathBuf>, parent: &Path) -> Result<Self> {
        let temporary = TempDir::with_prefix_in("siding-", parent)?;
        Ok(Self {
            binary: binary.into(),
            folder: temporary.path().into(),
            _temporary: Some(Arc::new(temporary)),
        })
    }

    /// The folder that holds the nodes' folders and logs.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The program that its nodes run, unless they are of the [previous release](NodeBuilder::previous_release).
    pub fn binary(&self) -> &Path {
        &self.binary
    }

    /// Describes a node. With no invite and no peer it founds a fleet.
    pub fn node(&self, name: &str) -> NodeBuilder {
        NodeBuilder {
            fleet: self.clone(),
            binary: self.binary.clone(),
            name: name.into(),
            data: self.folder.join(name),
            listens: true,
            has_status_page: false,
            sync_host: Ipv4Addr::LOCALHOST.into(),
            host: None,
            invite: None,
            peers: Vec::new(),
            arguments: Vec::new(),
            environment: Vec::new(),
            cores: None,
            patience: PATIENCE,
        }
    }
}

/// How a node is to be started.
#[derive(Clone)]
pub struct NodeBuilder {
    fleet: Fleet,
    binary: PathBuf,
    name: String,
    data: PathBuf,
    listens: bool,
    has_status_page: bool,
    sync_host: IpAddr,
    host: Option<Host>,
    invite: Option<String>,
    peers: Vec<SocketAddr>,
    arguments: Vec<OsString>,
    environment: Vec<(OsString, OsString)>,
    cores: Option<Vec<usize>>,
    patience: Duration,
}

impl NodeBuilder {
    /// Runs the previous release, until it is [upgraded](Node::upgrade). That release cannot join a fleet
    /// that today's has founded, which has today's features.
    pub fn previous_release(self) -> Result<Self> {
        Ok(self.binary(release::previous_binary()?))
    }

    /// Runs another program than the fleet's.
    pub fn binary(mut self, binary: impl Into<PathBuf>) -> Self {
        self.binary = binary.into();
        self
    }

    /// Runs the fleet's own program, as it does at first.
    pub fn present_release(mut self) -> Self {
        self.binary = self.fleet.binary.clone();
        self
    }

    /// Enrols with this invite, through one of its peers.
    pub fn join(mut self, invite: impl Into<String>) -> Self {
        self.invite = Some(invite.into());
        self
    }

    /// Adds a peer: a node's [`sync_address`](Node::sync_address), or that of a link to it.
    pub fn peer(mut self, address: SocketAddr) -> Self {
        self.peers.push(address);
        self
    }

    /// Accepts no connections from peers, as a tablet in the field.
    pub fn dial_only(mut self) -> Self {
        self.listens = false;
        self
    }

    /// Serves its status page, at [`Node::status_address`].
    pub fn status_page(mut self) -> Self {
        self.has_status_page = true;
        self
    }

    /// Accepts peers at this address of the machine, rather than on loopback.
    pub fn reachable_at(mut self, address: IpAddr) -> Self {
        self.sync_host = address;
        self
    }

    /// Runs in this network namespace. Its SQL port is forwarded, so clients reach it as usual.
    pub fn on(mut self, host: &Host) -> Self {
        self.host = Some(host.clone());
        self
    }

    /// Keeps its data here, rather than under its own name.
    pub fn data(mut self, folder: impl Into<PathBuf>) -> Self {
        self.data = folder.into();
        self
    }

    /// Adds arguments to `siding serve`, such as `["--strict"]`.
    pub fn arguments(mut self, arguments: impl IntoIterator<Item = impl Into<OsString>>) -> Self {
        self.arguments.extend(arguments.into_iter().map(Into::into));
        self
    }

    /// Sets an environment variable.
    pub fn environment(mut self, name: impl Into<OsString>, value: impl Into<OsString>) -> Self {
        self.environment.push((name.into(), value.into()));
        self
    }

    /// Runs on these cores only.
    pub fn cores(mut self, cores: impl IntoIterator<Item = usize>) -> Self {
        self.cores = Some(cores.into_iter().collect());
        self
    }

    /// Waits this long for the node to start, stop or sync.
    pub fn patience(mut self, patience: Duration) -> Self {
        self.patience = patience;
        self
    }

    /// Starts the node, and waits until it answers queries.
    pub fn start(self) -> Result<Node> {
        let mut node = self.spawn()?;
        node.wait_until_ready()?;
        Ok(node)
    }

    /// Starts the node without waiting for it.
    pub fn spawn(self) -> Result<Node> {
        let mut node = self.stopped()?;
        node.respawn()?;
        Ok(node)
    }

    /// Gives the node its addresses, and leaves it to be started later.
    pub fn stopped(self) -> Result<Node> {
        let status_port = self.has_status_page.then(Port::claim).transpose()?;
        let port = Port::claim()?;
        let sync_port = self.listens.then(Port::claim).transpose()?;
        let forwarder = match &self.host {
            Some(host) => Some(host.forward(port.address())?),
            None => None,
        };
        Ok(Node {
            process: None,
            _forwarder: forwarder,
            port,
            sync_port,
            status_port,
            settings: self,
        })
    }
}

/// A node, running or not. It keeps its addresses across restarts, and is killed when dropped.
pub struct Node {
    // First, so that the process ends before its folder is deleted.
    process: Option<Process>,
    _forwarder: Option<Forwarder>,
    port: Port,
    /// A node that only dials has none.
    sync_port: Option<Port>,
    status_port: Option<Port>,
    settings: NodeBuilder,
}

impl Node {
    /// Its name in the fleet.
    pub fn name(&self) -> &str {
        &self.settings.name
    }

    /// Its `--data` folder.
    pub fn data(&self) -> &Path {
        &self.settings.data
    }

    /// The program that it runs, which commands on its folder should use too.
    pub fn binary(&self) -> &Path {
        &self.settings.binary
    }

    /// Whether it has yet to be upgraded.
    pub fn is_previous_release(&self) -> bool {
        self.settings.binary != self.settings.fleet.binary
    }

    /// Where SQL clients reach it.
    pub fn sql_address(&self) -> SocketAddr {
        self.port.address()
    }

    /// Where peers reach it.
    pub fn sync_address(&self) -> SocketAddr {
        let port = self.sync_port.as_ref().unwrap_or(&self.port);
        SocketAddr::new(self.settings.sync_host, port.address().port())
    }

    /// Where it serves its status page, if it does.
    pub fn status_address(&self) -> Option<SocketAddr> {
        self.status_port.as_ref().map(Port::address)
    }

    /// A connection URL that psql and most drivers take.
    pub fn url(&self) -> String {
        format!(
            "postgresql://siding:{PASSWORD}@{}/siding",
            self.sql_address()
        )
    }

    /// Opens a SQL connection.
    pub fn connect(&self) -> Result<Client, postgres::Error> {
        Client::connect(&self.url(), NoTls)
    }

    /// An invite for one node that holds these scopes, or everything if none is given.
    pub fn invite(&self, scopes: &[&str]) -> Result<String> {
        let mut client = self.connect()?;
        let row = match scopes {
            [] => client.query_one("SELECT siding.create_invite()", &[])?,
            _ => client.query_one("SELECT siding.create_invite($1::text[])", &[&scopes])?,
        };
        Ok(row.try_get(0)?)
    }

    /// An invite for a regional depot with these scopes.
    pub fn invite_depot(&self, scopes: &[String]) -> Result<String> {
        let query = "SELECT siding.create_invite($1::text[], may_invite => true)";
        Ok(self.connect()?.query_one(query, &[&scopes])?.try_get(0)?)
    }

    /// Waits until this node and its peers show all that either has now.
    pub fn wait_for_sync(&self) -> Result<()> {
        let seconds = self.settings.patience.as_secs();
        let row = self.connect()?.query_one(
            &format!("SELECT siding.wait_for_sync(interval '{seconds} s')"),
            &[],
        )?;
        ensure!(
            row.try_get::<_, bool>(0)?,
            "{} was not in sync after {seconds} s:\n{}",
            self.name(),
            self.log_tail()
        );
        Ok(())
    }

    fn skip_absent_peers(&self) -> Result<()> {
        let mut command = Command::new(self.binary());
        command
            .args(["skip-absent-peers", "--data"])
            .arg(self.data());
        ensure!(
            command.status()?.success(),
            "{} would not go on",
            self.name()
        );
        Ok(())
    }

    /// Waits until it accepts logins, which it does not while it is catching up. A restored node that has caught up
    /// with all peers in its reach is told to go on without the others.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        self.wait_for_logins(true)
    }

    /// Starts it again, and waits until it accepts logins by its own decision.
    pub fn restart_unaided(&mut self) -> Result<()> {
        self.respawn()?;
        self.wait_for_logins(false)
    }

    fn wait_for_logins(&mut self, skips_absent_peers: bool) -> Result<()> {
        let what = format!("{} accepts logins", self.name());
        let ready = wait_until(&what, self.settings.patience, || {
            if let Some(status) = self.process()?.exit_status()? {
                bail!("{} ended with {status}", self.name());
            }
            match self.connect() {
                Ok(_) => Ok(true),
                Err(error)
                    if error
                        .code()
                        .is_none_or(|code| *code == SqlState::CANNOT_CONNECT_NOW) =>
                {
                    let reason = error.as_db_error().and_then(|it| it.detail());
                    if skips_absent_peers
                        && reason.is_some_and(|it| it.contains("was restored from a backup"))
                    {
                        self.skip_absent_peers()?;
                    }
                    Ok(false)
                }
                Err(error) => Err(error.into()),
            }
        });
        ready.with_context(|| {
            format!(
                "{} did not start; its log ends:\n{}",
                self.name(),
                self.log_tail()
            )
        })
    }

    /// Stops it with SIGTERM, and fails unless it ends cleanly.
    pub fn stop(&mut self) -> Result<()> {
        self.process()?.signal(Signal::TERM)?;
        let status = self.wait_for_exit()?;
        ensure!(
            status.success(),
            "{} ended with {status}:\n{}",
            self.name(),
            self.log_tail()
        );
        Ok(())
    }

    /// Waits for it to end of its own accord.
    pub fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        let patience = self.settings.patience;
        let status = self
            .process()?
            .wait(patience)
            .with_context(|| self.log_tail())?;
        self.process = None;
        Ok(status)
    }

    /// How it ended, if it has done so of its own accord since it was last started.
    pub fn exit_status(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self
            .process
            .as_mut()
            .map(Process::exit_status)
            .transpose()?
            .flatten())
    }

    /// Whether its process has been started and has not ended.
    pub fn is_alive(&self) -> bool {
        self.process.as_ref().is_some_and(Process::is_alive)
    }

    /// Whether it has ended and how, and the end of its log.
    pub fn last_words(&mut self) -> String {
        let state = match self.exit_status() {
            Ok(Some(status)) => format!("ended with {status}"),
            _ if self.is_alive() => "is running".into(),
            _ => "was stopped".into(),
        };
        format!(
            "{} {state}; its log ends:\n{}",
            self.name(),
            self.log_tail()
        )
    }

    /// Ends it with SIGKILL, as a crash would.
    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Freezes it, with its sockets open.
    pub fn pause(&mut self) -> Result<()> {
        self.process()?.signal(Signal::STOP)
    }

    /// Lets it go on after a pause.
    pub fn resume(&mut self) -> Result<()> {
        self.process()?.signal(Signal::CONT)
    }

    /// Kills it if it is running, starts it again, and waits until it answers queries.
    pub fn restart(&mut self) -> Result<()> {
        self.respawn()?;
        self.wait_until_ready()
    }

    /// The same without waiting.
    pub fn respawn(&mut self) -> Result<()> {
        self.kill();
        self.process = Some(Process::start(self.command(), &self.log_path())?);
        Ok(())
    }

    /// Stops it if it is running, starts it with the fleet's own program, and waits until it answers queries.
    pub fn upgrade(&mut self) -> Result<()> {
        if self.process.is_some() {
            self.stop()?;
        }
        self.reconfigure(NodeBuilder::present_release);
        self.restart()
    }

    /// Changes how it is started next time.
    pub fn reconfigure(&mut self, change: impl FnOnce(NodeBuilder) -> NodeBuilder) {
        self.settings = change(self.settings.clone());
    }

    /// Has it accept peers from its next start on, if it only dials.
    pub fn listen(&mut self) -> Result<()> {
        if self.sync_port.is_none() {
            (self.settings.listens, self.sync_port) = (true, Some(Port::claim()?));
        }
        Ok(())
    }

    /// Replaces the peers that it is given next time.
    pub fn set_peers(&mut self, peers: &[SocketAddr]) {
        self.settings.peers = peers.to_vec();
    }

    /// The id of its process, if one was started and has not been stopped.
    pub fn process_id(&self) -> Option<u32> {
        self.process.as_ref().map(Process::id)
    }

    /// The CPU time and memory of its process.
    pub fn usage(&self) -> Result<Usage> {
        Usage::of(
            self.process_id()
                .with_context(|| format!("{} is not running", self.name()))?,
        )
    }

    /// All that it has logged, over all of its runs.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path()).unwrap_or_default()).into_owned()
    }

    fn log_tail(&self) -> String {
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(20)..].join("\n")
    }

    fn log_path(&self) -> PathBuf {
        self.settings
            .fleet
            .folder
            .join(format!("{}.log", self.name()))
    }

    fn process(&mut self) -> Result<&mut Process> {
        self.process
            .as_mut()
            .with_context(|| format!("{} is not running", self.settings.name))
    }

    fn command(&self) -> Command {
        let settings = &self.settings;
        let mut command = match &settings.host {
            Some(host) => host.command(),
            None => tethered("KILL"),
        };
        if let Some(cores) = &settings.cores {
            command.args([
                "taskset",
                "-c",
                &cores
                    .iter()
                    .map(usize::to_string)
                    .collect::<Vec<_>>()
                    .join(","),
            ]);
        }
        command
            .arg(&settings.binary)
            .arg("serve")
            .arg("--data")
            .arg(&settings.data);
        command.args([
            "--name",
            &settings.name,
            "--listen",
            &self.sql_address().to_string(),
        ]);
        if settings.listens {
            command.args(["--sync-listen", &self.sync_address().to_string()]);
        }
        if let Some(address) = self.status_address() {
            command.args(["--http-listen", &address.to_string()]);
        }
        if let Some(invite) = &settings.invite {
            command.arg(format!("--join={invite}"));
        }
        for peer in &settings.peers {
            command.args(["--peer", &peer.to_string()]);
        }
        command
            .args(&settings.arguments)
            .env("SIDING_PASSWORD", PASSWORD)
            .env_remove(release::VARIABLE)
            .envs(settings.environment.iter().cloned());
        command
    }
}

impl Drop for Node {
    /// A failed test shows what its nodes logged, since their folder is about to go.
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- the log of {} ends:\n{}", self.name(), self.log_tail());
        }
    }
}
