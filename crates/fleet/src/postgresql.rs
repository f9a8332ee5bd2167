//! A throw-away PostgreSQL 15, as the oracle of tests and the yardstick of benchmarks.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use postgres::{Client, NoTls};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::port::Port;
use crate::process::{Process, tethered, wait_until};

/// Where Debian's package puts the programs. `POSTGRES_BIN` names another folder.
const PROGRAMS: &str = "/usr/lib/postgresql/15/bin";
const PATIENCE: Duration = Duration::from_secs(120);

/// A running server with C collation, in UTC. Its superuser `postgres` needs no password. It is deleted when dropped.
pub struct Postgres {
    process: Process,
    port: Port,
    _folder: TempDir,
}

impl Postgres {
    /// The path of one of PostgreSQL's programs, such as `psql` or `pgbench`.
    pub fn program(name: &str) -> PathBuf {
        std::env::var_os("POSTGRES_BIN")
            .map_or_else(|| PROGRAMS.into(), PathBuf::from)
            .join(name)
    }

    /// Starts a new server, with settings such as `"fsync=off"`.
    pub fn start(settings: &[&str]) -> Result<Self> {
        let folder = TempDir::with_prefix("siding-postgres-")?;
        // The server may run as another user, and makes its own private folder inside this one.
        fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o1777))?;
        let (data, log) = (folder.path().join("data"), folder.path().join("log"));
        let read_log = || fs::read_to_string(&log).unwrap_or_default();

        let mut initdb = command("initdb");
        initdb
            .args([
                "--no-sync",
                "--auth=trust",
                "--username=postgres",
                "--locale=C",
                "--encoding=UTF8",
            ])
            .arg(&data);
        let status = Process::start(initdb, &log)?.wait(PATIENCE)?;
        ensure!(
            status.success(),
            "initdb failed; is the package postgresql-15 installed?\n{}",
            read_log()
        );

        let port = Port::claim()?;
        let mut server = command("postgres");
        server.arg("-D").arg(&data).args([
            "-h",
            "127.0.0.1",
            "-p",
            &port.address().port().to_string(),
        ]);
        for setting in ["unix_socket_directories=", "timezone=UTC"]
            .iter()
            .chain(settings)
        {
            server.args(["-c", setting]);
        }
        let mut postgres = Self {
            process: Process::start(server, &log)?,
            port,
            _folder: folder,
        };
        wait_until("PostgreSQL accepts logins", PATIENCE, || {
            ensure!(
                postgres.process.exit_status()?.is_none(),
                "PostgreSQL ended"
            );
            Ok(postgres.connect().is_ok())
        })
        .with_context(read_log)?;
        Ok(postgres)
    }

    /// Keeps the sessions that start from now on, and their workers, to these cores.
    pub fn pin(&self, cores: &[usize]) -> Result<()> {
        let cores = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
        let output = Command::new("taskset")
            .args(["--cpu-list", "--pid", &cores])
            .arg(self.process.id().to_string())
            .output()?;
        ensure!(output.status.success(), "could not pin PostgreSQL");
        Ok(())
    }

    /// Where clients reach it.
    pub fn address(&self) -> SocketAddr {
        self.port.address()
    }

    /// A connection URL for the database `postgres`.
    pub fn url(&self) -> String {
        format!("postgresql://postgres@{}/postgres", self.address())
    }

    /// The minor release: 18 for PostgreSQL 15.18. Minor releases fix bugs, so answers can differ.
    pub fn minor_release(&self) -> Result<u32> {
        let query = "SELECT current_setting('server_version_num')";
        let version: String = self.connect()?.query_one(query, &[])?.get(0);
        Ok(version.parse::<u32>()? % 10000)
    }

    /// Opens a connection to the database `postgres`.
    pub fn connect(&self) -> Result<Client, postgres::Error> {
        Client::connect(&self.url(), NoTls)
    }
}

impl Drop for Postgres {
    /// Unlike SIGKILL, SIGQUIT makes the server end its children and free its shared memory.
    fn drop(&mut self) {
        let _ = self
            .process
            .signal(Signal::QUIT)
            .and_then(|()| self.process.wait(PATIENCE));
    }
}

/// PostgreSQL refuses to run as root.
fn command(program: &str) -> Command {
    let mut command = tethered("QUIT");
    if rustix::process::geteuid().is_root() {
        command.args(["--reuid=postgres", "--regid=postgres", "--clear-groups"]);
    }
    command.arg(Postgres::program(program)).current_dir("/");
    command
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oracle_is_postgresql_15_with_c_collation() {
        let postgres = Postgres::start(&["fsync=off"]).unwrap();
        let query = "SELECT current_setting('server_version_num')::int / 10000, 'Z' < 'a'";
        let row = postgres.connect().unwrap().query_one(query, &[]).unwrap();
        assert_eq!((row.get(0), row.get(1)), (15, true));
    }
}
