//! `siding link`: tells a running `siding fleet` what to do to its links.
//!
//! The two meet at a socket that is named after the fleet's folder. A request is `NODE ACTION`, and the answer is a
//! line for each link that was changed, or one that starts with `!` for an error.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use siding_fleet::Link;

const REQUEST_SIZE: u64 = 1024;

#[derive(clap::Args)]
pub struct Request {
    /// The running fleet's folder.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The node whose links to change, such as tablet-1.
    node: String,
    /// cut, heal, or a profile: perfect, poor, awful, flapping, patchy, dire, yard or backbone.
    action: String,
}

impl Request {
    pub fn send(&self) -> Result<()> {
        let stream = address(&self.dir).and_then(|address| UnixStream::connect_addr(&address));
        let mut stream =
            stream.with_context(|| format!("no fleet is running in {}", self.dir.display()))?;
        write!(stream, "{} {}", self.node, self.action)?;
        stream.shutdown(Shutdown::Write)?;
        let answer = io::read_to_string(stream)?;
        if let Some(error) = answer.strip_prefix('!') {
            bail!("{error}");
        }
        print!("{answer}");
        Ok(())
    }
}

pub struct NamedLink {
    pub ends: [String; 2],
    pub link: Link,
}

/// The fleet's end of the socket.
pub struct Control(UnixListener);

impl Control {
    pub fn claim(folder: &Path) -> Result<Self> {
        let listener = UnixListener::bind_addr(&address(folder)?);
        Ok(Self(listener.with_context(|| {
            format!("a fleet is already running in {}", folder.display())
        })?))
    }

    pub fn serve(self, links: Vec<NamedLink>) {
        std::thread::spawn(move || {
            for mut stream in self.0.incoming().flatten() {
                let request = io::read_to_string((&stream).take(REQUEST_SIZE)).unwrap_or_default();
                let answer =
                    carry_out(&request, &links).unwrap_or_else(|error| format!("!{error}"));
                let _ = stream.write_all(answer.as_bytes());
            }
        });
    }
}

fn carry_out(request: &str, links: &[NamedLink]) -> Result<String, String> {
    let (node, action) = request.split_once(' ').unwrap_or_default();
    let mut answer = String::new();
    for NamedLink { ends, link } in links
        .iter()
        .filter(|named| named.ends.iter().any(|end| end == node))
    {
        match action {
            "cut" => link.cut(),
            "heal" => link.heal(),
            profile => link.set_profile(
                profile
                    .parse()
                    .map_err(|error| format!("{error}; or say cut or heal"))?,
            ),
        }
        answer += &format!("{} <-> {}: {action}\n", ends[0], ends[1]);
    }
    if answer.is_empty() {
        Err(format!("no node called \"{node}\" has a link"))
    } else {
        Ok(answer)
    }
}

/// An abstract name needs no cleaning up, and is short whatever the folder's path.
fn address(folder: &Path) -> io::Result<SocketAddr> {
    let folder = std::fs::metadata(folder)?;
    SocketAddr::from_abstract_name(format!("siding-fleet-{}-{}", folder.dev(), folder.ino()))
}
