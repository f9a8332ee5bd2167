//! A node on a thread of its own.

use std::ffi::{CStr, CString};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, anyhow, bail};
use siding_node::{Node, STACK_BYTES};
use siding_platform::files::make_directory_private;
use siding_platform::machine::block_signals_on_this_thread;

use crate::log::for_c;
use crate::options;

/// What the header calls a `siding_node`.
pub struct Embedded {
    pub node: Arc<Node>,
    pub address: CString,
    failure: Arc<OnceLock<CString>>,
    thread: JoinHandle<()>,
}

impl Embedded {
    /// Returns once the node has started.
    pub fn open(options: &[&str]) -> Result<Self> {
        let (settings, password) = options::parse(options)?;
        let folder = settings.data.clone();
        let node = Arc::new(Node::new(settings, password)?);
        // The process's umask is not ours to change, so it is the folder that keeps the files private.
        make_directory_private(&folder).with_context(|| {
            format!(
                "could not make {} a folder of this user's alone",
                folder.display()
            )
        })?;
        let (failure, (started, starts)) = (Arc::new(OnceLock::new()), mpsc::channel());
        let (own_node, own_failure) = (node.clone(), failure.clone());
        let run = move || {
            block_signals_on_this_thread();
            if let Err(error) = without_panics(|| own_node.run(|address| _ = started.send(address)))
            {
                tracing::error!("{error:#}");
                _ = own_failure.set(for_c(&format!("{error:#}")));
            }
        };
        let thread = thread::Builder::new()
            .name("node".into())
            .stack_size(STACK_BYTES)
            .spawn(run)?;
        let Ok(address) = starts.recv() else {
            _ = thread.join();
            let reason = failure.get().context("the node has stopped")?;
            bail!("{}", reason.to_string_lossy());
        };
        Ok(Self {
            node,
            address: for_c(&address.to_string()),
            failure,
            thread,
        })
    }

    pub fn failure(&self) -> Option<&CStr> {
        self.failure.get().map(CString::as_c_str)
    }

    pub fn close(self) {
        self.node.stop();
        _ = self.thread.join();
    }
}

/// Turns a panic into an error.
pub fn without_panics<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work))
        .map_err(|_| anyhow!("this is a bug in Siding; its log says more"))?
}
