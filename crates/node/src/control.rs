//! How `siding status`, `backup` and `seed` reach the node that is running in a folder.
//!
//! The channel needs no password, and works while the node refuses logins. Only those who could read the folder anyway are answered.
//!
//! ```text
//! to the node     | a Request in JSON | newline |
//! from the node   | a Reply in JSON | newline | the bytes of an Output or a Blob | ...
//! to the node     | 0 or 1 |    after each Reply that is a question, and after a 1 to a Recall the value's bytes
//! ```

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::net::Shutdown;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use serde::{Deserialize, Serialize};
use siding_backup::Shelf;
use siding_platform::control::{Listener, Socket, Stream, connect};
use siding_platform::sockets::Waker;
use siding_platform::{Unreached, accept_until_woken};
use siding_store::BlobId;

/// A reader that takes nothing for this long is given up, since a backup keeps old data on disk while it runs.
const PATIENCE: Duration = Duration::from_secs(600);

const STOPPED: &str = "the node stopped before it had finished";
const UNASKED: &str = "the node sent a large value apart, which was not asked for";

#[derive(Serialize, Deserialize)]
pub enum Request {
    Status {
        selection: siding_status::Selection,
        json: bool,
    },
    Backup {
        /// Whether large values are sent apart from the output.
        has_blobs_apart: bool,
        /// Whether it goes to standard output, and so will not be the latest.
        #[serde(default)]
        is_piped: bool,
        /// Whether its file is there already.
        #[serde(default)]
        overwrites: bool,
    },
    Seed {
        scopes: Vec<String>,
    },
    SkipAbsentPeers,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    /// This many bytes of output follow.
    Output(u64),
    Progress(u64, u64),
    Warning(String),
    /// Asks whether the backup has this large value already.
    Offer(BlobId),
    /// Asks for a large value that the node lacks, from an earlier backup.
    Recall {
        id: BlobId,
        is_needed: bool,
    },
    /// The bytes of this large value follow.
    Blob(BlobId),
    /// Says that the output is whole, and asks whether it is now on a disk.
    Keep,
    End(Result<(), String>),
}

/// The node's end of one request. What is written to it is the output.
#[derive(Clone, Copy)]
pub(crate) struct Answer<'a>(&'a Stream);

impl Answer<'_> {
    pub fn progress(self, done: u64, total: u64) -> Result<()> {
        Ok(self.send(&Reply::Progress(done, total))?)
    }

    /// Has the command print something that did not stop it.
    pub fn warn(self, text: String) -> Result<()> {
        Ok(self.send(&Reply::Warning(text))?)
    }

    /// Has the other end finish its files, and tells whether they are durable.
    pub fn keep(self) -> Result<bool> {
        self.question(&Reply::Keep)
    }

    /// See [`Destination::recall`].
    pub fn recall(mut self, id: BlobId, is_needed: bool) -> Result<Option<Vec<u8>>> {
        if !self.question(&Reply::Recall { id, is_needed })? {
            return Ok(None);
        }
        let mut bytes = vec![0; id.length as usize];
        self.0.read_exact(&mut bytes)?;
        Ok(Some(bytes))
    }

    fn question(mut self, reply: &Reply) -> Result<bool> {
        self.send(reply)?;
        let mut answer = [0];
        self.0.read_exact(&mut answer)?;
        Ok(answer == [1])
    }

    fn send(mut self, reply: &Reply) -> io::Result<()> {
        self.0.write_all(&line(reply))
    }
}

impl Shelf for Answer<'_> {
    fn has(&mut self, id: BlobId) -> Result<bool> {
        self.question(&Reply::Offer(id))
    }

    fn put(&mut self, id: BlobId, bytes: &[u8]) -> Result<()> {
        self.send(&Reply::Blob(id))?;
        Ok(self.0.write_all(bytes)?)
    }
}

/// The files that a backup is written to, other than by its output.
pub trait Destination {
    /// Where large values go.
    fn shelf(&mut self) -> &mut dyn Shelf;

    /// A sound copy of a large value from an earlier backup. One that `is_needed` must not be lost
    /// with the backup that this one replaces, so it fails if that cannot be searched.
    fn recall(&mut self, id: BlobId, is_needed: bool) -> Result<Option<Vec<u8>>>;

    /// Makes the output and the large values durable, under their final names.
    fn keep(&mut self) -> Result<()>;
}

impl Write for Answer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.send(&Reply::Output(bytes.len() as u64))?;
        self.0.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn line(message: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(message).expect("messages serialise");
    line.push(b'\n');
    line
}

type Answerer = dyn Fn(Request, Answer) -> Result<()> + Send + Sync;

/// Requests are answered until this is dropped, which cuts off those that are under way.
pub(crate) struct Listening {
    stop: Arc<Waker>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for Listening {
    fn drop(&mut self) {
        self.stop.wake();
        _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Answers each request on a thread of its own.
pub(crate) fn listen(folder: &Path, answer: Arc<Answerer>) -> Result<Listening> {
    let (listener, stop) = (Arc::new(Listener::bind(folder)?), Arc::new(Waker::new()?));
    let (thread, stopped) = (thread::Builder::new().name("control".into()), stop.clone());
    let thread = Some(thread.spawn(move || accept(&listener, &answer, &stopped))?);
    Ok(Listening { stop, thread })
}

fn accept(listener: &Arc<Listener>, answer: &Arc<Answerer>, stop: &Waker) {
    let mut open = Vec::<Weak<Stream>>::new();
    while let Some(accepted) =
        accept_until_woken(&listener.socket, Socket::accept, stop).transpose()
    {
        let Ok((stream, _)) = accepted else {
            thread::sleep(Duration::from_millis(100));
            continue;
        };
        let (listener, stream, answer) = (listener.clone(), Arc::new(stream), answer.clone());
        open.retain(|stream| stream.strong_count() > 0);
        open.push(Arc::downgrade(&stream));
        let worker = thread::Builder::new()
            .name("control".into())
            .stack_size(siding_store::STACK_BYTES);
        _ = worker.spawn(move || serve(listener, &stream, &*answer));
    }
    for stream in open.iter().filter_map(Weak::upgrade) {
        _ = stream.shutdown(Shutdown::Both);
    }
}

fn serve(listener: Arc<Listener>, stream: &Stream, answer: &Answerer) -> io::Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    if !listener.admits(stream) {
        return Ok(());
    }
    let mut request = String::new();
    BufReader::new(stream).read_line(&mut request)?;
    let request = serde_json::from_str(&request)
        .context("the node runs another version of Siding; restart it");
    let outcome = request.and_then(|request| answer(request, Answer(stream)));
    Answer(stream).send(&Reply::End(outcome.map_err(|error| format!("{error:#}"))))
}

/// Sends a request to the node in `folder`, and copies its output to `out`.
pub fn ask(
    folder: &Path,
    request: &Request,
    out: impl Write,
    mut destination: Option<&mut dyn Destination>,
    mut progress: impl FnMut(u64, u64),
) -> Result<()> {
    let place = folder.display();
    let mut stream = connect(folder).map_err(|reason| match reason {
        Unreached::NoFolder(error) => {
            anyhow!("could not look at {place}; --data names a node's folder: {error}")
        }
        Unreached::NoNode => anyhow!("no node is running in {place}; start it, or check --data"),
        Unreached::OtherUser => {
            anyhow!("the node in {place} answers only its own user and root; try sudo")
        }
    })?;
    stream.write_all(&line(request))?;

    let (mut replies, mut out) = (BufReader::new(stream), BufWriter::new(out));
    loop {
        let mut reply = String::new();
        replies.read_line(&mut reply).ok();
        match serde_json::from_str(&reply) {
            Ok(Reply::Output(length)) => _ = io::copy(&mut (&mut replies).take(length), &mut out)?,
            Ok(Reply::Progress(done, total)) => progress(done, total),
            Ok(Reply::Warning(text)) => eprintln!("\n{text}"),
            Ok(Reply::Offer(id)) => {
                let destination = destination.as_mut().context(UNASKED)?;
                let has_it = destination.shelf().has(id)?;
                replies.get_mut().write_all(&[has_it.into()])?;
            }
            Ok(Reply::Recall { id, is_needed }) => {
                let bytes = match &mut destination {
                    Some(destination) => destination.recall(id, is_needed)?,
                    None => None,
                };
                replies.get_mut().write_all(&[bytes.is_some().into()])?;
                replies.get_mut().write_all(&bytes.unwrap_or_default())?;
            }
            Ok(Reply::Blob(id)) => {
                let mut bytes = vec![0; id.length as usize];
                replies.read_exact(&mut bytes).context(STOPPED)?;
                destination
                    .as_mut()
                    .context(UNASKED)?
                    .shelf()
                    .put(id, &bytes)?;
            }
            Ok(Reply::Keep) => {
                out.flush()?;
                if let Some(destination) = &mut destination {
                    destination.keep()?;
                }
                replies
                    .get_mut()
                    .write_all(&[destination.is_some().into()])?;
            }
            Ok(Reply::End(outcome)) => {
                return outcome
                    .map_err(anyhow::Error::msg)
                    .and_then(|()| Ok(out.flush()?));
            }
            Err(_) => bail!(STOPPED),
        }
    }
}
