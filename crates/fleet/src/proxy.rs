//! Real proxies from Debian: tinyproxy for CONNECT, and nginx in front of a node.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::{NamedTempFile, TempDir};

use crate::namespace::Host;
use crate::process::{Process, tethered, wait_until};

/// Only a failure takes this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// A running proxy. It is killed when dropped.
pub struct Proxy {
    _process: Process,
    folder: TempDir,
}

impl Proxy {
    /// Starts tinyproxy at `address` of a host, or of this machine, with more lines of `settings`.
    pub fn tinyproxy(host: Option<&Host>, address: SocketAddr, settings: &str) -> Result<Proxy> {
        Proxy::start_tinyproxy(host, address, settings, &[])
    }

    /// Starts a tinyproxy that alone knows the names in `hosts`, a text like that of `/etc/hosts`.
    pub fn tinyproxy_with_hosts(host: &Host, address: SocketAddr, hosts: &str) -> Result<Proxy> {
        let file = NamedTempFile::new()?;
        fs::write(&file, hosts)?;
        let script = format!(
            "mount --bind {} /etc/hosts; exec \"$@\"",
            file.path().display()
        );
        let wrapper = ["unshare", "--mount", "sh", "-ec", &script, "sh"];
        Proxy::start_tinyproxy(Some(host), address, "", &wrapper)
    }

    fn start_tinyproxy(
        host: Option<&Host>,
        address: SocketAddr,
        settings: &str,
        wrapper: &[&str],
    ) -> Result<Proxy> {
        let folder = TempDir::with_prefix("siding-tinyproxy-")?;
        let (ip, port, path) = (address.ip(), address.port(), folder.path().display());
        let settings = format!(
            "Listen {ip}\nPort {port}\nMaxClients 500\nLogLevel Connect\nPidFile \"{path}/pid\"\n{settings}\n"
        );
        let program = [wrapper, &["/usr/bin/tinyproxy", "-d"]].concat();
        Proxy::start(host, folder, &program, &settings)
    }

    /// Starts nginx on a host, or on this machine, with these `server` blocks.
    pub fn nginx(host: Option<&Host>, servers: &str) -> Result<Proxy> {
        let folder = TempDir::with_prefix("siding-nginx-")?;
        let path = folder.path().display();
        let mut temporary_paths = String::new();
        for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"] {
            temporary_paths += &format!("{kind}_temp_path {path}/{kind};\n");
        }
        // Only root has a name in a user namespace. Elsewhere nginx ignores `user` unless it is root.
        let settings = format!(
            "daemon off; master_process off; user root root; pid {path}/pid; error_log stderr;
             events {{ worker_connections 4096; }}
             http {{ access_log off; {temporary_paths} {servers} }}"
        );
        Proxy::start(
            host,
            folder,
            &["/usr/sbin/nginx", "-e", "stderr"],
            &settings,
        )
    }

    /// Both programs take their settings with `-c`, and write `pid` once they listen.
    fn start(
        host: Option<&Host>,
        folder: TempDir,
        program: &[&str],
        settings: &str,
    ) -> Result<Proxy> {
        let file = |name: &str| -> PathBuf { folder.path().join(name) };
        fs::write(file("settings"), settings)?;
        let mut command = host.map_or_else(|| tethered("KILL"), Host::command);
        command.args(program).arg("-c").arg(file("settings"));
        let mut process = Process::start(command, &file("log"))?;
        wait_until("the proxy listens", PATIENCE, || {
            let has_ended = process.exit_status()?.is_some();
            ensure!(
                !has_ended,
                "{} ended: {}",
                program[0],
                fs::read_to_string(file("log"))?
            );
            Ok(file("pid").exists())
        })?;
        Ok(Proxy {
            _process: process,
            folder,
        })
    }

    /// All that it has logged.
    pub fn log(&self) -> String {
        let log = fs::read(self.folder.path().join("log")).unwrap_or_default();
        String::from_utf8_lossy(&log).into_owned()
    }
}
