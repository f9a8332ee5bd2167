//! Clients that look at photographs: a few now and then, and all of them at the end.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use postgres::Client;
use rand::prelude::*;

use super::{Clients, RETRY_PAUSE};
use crate::faults::check::{kept_old_values, unfreed, unsettled};
use crate::faults::hardware::files;
use crate::faults::machines::FOUNDER;
use crate::faults::photos::{self, Photo, Viewing};
use crate::faults::reader;
use crate::faults::record::{Event, Failure, Id};
use crate::faults::sql::{numbers, texts};

impl Clients {
    /// Half of the time it takes one of the newest, whose bytes may still be on their way.
    pub(super) fn view_any_photo(&self, node: usize, random: &mut StdRng) {
        let Some(mut client) = self.connect(node) else {
            return;
        };
        let limit = if random.random() { "5" } else { "ALL" };
        let sql = format!("SELECT made FROM photos ORDER BY made DESC LIMIT {limit}");
        let start = self.recorder.now();
        match numbers(&mut client, &sql) {
            Ok(rows) => {
                if let Some(row) = rows.choose(random) {
                    self.view(node, &mut client, row[0] as Id);
                }
            }
            Err(failure) => self.record_failed_read(node, start, failure),
        }
    }

    /// Reads the bytes of the row that `made` inserted, and returns the row if the node gave them.
    pub fn view(&self, node: usize, client: &mut Client, made: Id) -> Option<Photo> {
        let start = self.recorder.now();
        let mut find = || {
            client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")?;
            reader::photos(client, &format!("made = {made}"))
        };
        let mut viewed = None;
        match find().map(|photos| photos.first().copied()) {
            Ok(Some(photo)) => {
                let outcome = digest_of(client, photo);
                viewed = outcome.is_ok().then_some(photo);
                self.recorder.add(&Event::Viewing(Viewing {
                    node,
                    start,
                    end: self.recorder.now(),
                    photo,
                    outcome,
                }));
            }
            Ok(None) => {}
            Err(failure) => self.record_failed_read(node, start, failure),
        }
        _ = client.batch_execute("ROLLBACK");
        viewed
    }

    /// Waits until a node that holds everything has each attachment, or lists it as lost. It must do
    /// that by itself, so nobody asks for the bytes meanwhile.
    pub(super) fn await_attachments(&self, node: usize, limit: Duration) {
        let (started, mut connection) = (Instant::now(), None);
        while self.members[node].holds_everything() {
            let read = self.read(node, &mut connection, false);
            let is_settled = read.as_ref().is_some_and(|read| unsettled(read).is_empty());
            if is_settled || started.elapsed() > limit {
                return match read {
                    Some(read) => self.recorder.add(&Event::Attachments(read)),
                    None => self.record_unreadable(node),
                };
            }
            thread::sleep(5 * RETRY_PAUSE);
        }
    }

    /// Reads every photograph that the node shows, each until it gets the bytes or finds it listed.
    pub(super) fn view_all_photos(&self, node: usize, limit: Duration) {
        let (started, mut viewed) = (Instant::now(), BTreeSet::new());
        loop {
            let mut connection = None;
            let read = self.read(node, &mut connection, false);
            let (Some(read), Some(mut client)) = (read, connection) else {
                if started.elapsed() > limit {
                    return self.record_unreadable(node);
                }
                thread::sleep(RETRY_PAUSE);
                continue;
            };
            let mut is_done = true;
            for photo in &read.photos {
                if !viewed.contains(photo) {
                    viewed.extend(self.view(node, &mut client, photo.made));
                    is_done &= viewed.contains(photo) || read.lists("incomplete", photo.made);
                }
            }
            if is_done || started.elapsed() > limit {
                return self.recorder.add(&Event::Viewed(read));
            }
            thread::sleep(5 * RETRY_PAUSE);
        }
    }

    /// Waits until no folder has the file of a photograph that its node showed and no longer does.
    pub fn await_freeing(&self, limit: Duration) {
        let Some(depot) = self.read(FOUNDER, &mut None, false) else {
            return self.record_unreadable(FOUNDER);
        };
        let is_exempt = kept_old_values(&depot, self.moved_photos.lock().clone());
        self.record_read(depot);
        let keys = self.on_every_node(|node| self.key_of(node, limit));
        let Some(keys) = keys.into_iter().collect::<Option<Vec<_>>>() else {
            let what = "a node does not show its key".to_owned();
            return self.recorder.add(&Event::Stuck(what));
        };
        self.on_every_node(|node| {
            self.end_lost_connections(node);
            self.discard_copies_without_writer(node, &keys);
            // These keep their values too.
            self.run(
                node,
                "SELECT siding.settle(id, false) FROM siding.interrupted_commits",
            );
            self.await_freeing_on(node, &is_exempt, limit);
        });
    }

    fn key_of(&self, node: usize, limit: Duration) -> Option<String> {
        let sql = "SELECT key FROM siding.nodes WHERE is_local";
        let ask = || texts(&mut self.connect(node)?, sql).ok()?.concat().pop();
        let started = Instant::now();
        loop {
            let key = ask();
            if key.is_some() || started.elapsed() > limit {
                return key;
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    /// A strict transaction in doubt keeps its values until it is settled. If its writer's folder has
    /// been emptied, none of the present `keys` is the writer's, and only an operator can do that.
    fn discard_copies_without_writer(&self, node: usize, keys: &[String]) {
        let keys = keys.join("', '");
        let sql = format!(
            "SELECT siding.settle(id, false) FROM siding.in_doubt WHERE split_part(id, '-', 1) NOT IN ('{keys}')"
        );
        // If this fails, the files stay and are reported.
        self.run(node, &sql);
    }

    /// A connection whose peer fell silent is kept for ten minutes, and so is all that it was to send.
    fn end_lost_connections(&self, node: usize) {
        self.run(node, "SELECT siding.set_sync_mode('paused')");
        thread::sleep(5 * RETRY_PAUSE);
        self.run(node, "SELECT siding.set_sync_mode('all')");
    }

    fn await_freeing_on(&self, node: usize, is_exempt: impl Fn(&Photo) -> bool, limit: Duration) {
        let folder = &self.folders[node];
        let (started, mut connection) = (Instant::now(), None);
        loop {
            let read = self.read(node, &mut connection, false);
            let lengths = Vec::from_iter(large_values(folder).iter().map(|(_, length)| *length));
            let shown = self.shown_photos[node].lock().clone();
            let is_freed = read
                .as_ref()
                .is_some_and(|read| unfreed(&shown, read, &is_exempt, &lengths).is_empty());
            if is_freed || started.elapsed() > limit {
                return match read {
                    Some(read) => self.recorder.add(&Event::Files { read, lengths }),
                    None => self.record_unreadable(node),
                };
            }
            thread::sleep(10 * RETRY_PAUSE);
        }
    }

    fn record_unreadable(&self, node: usize) {
        let name = &self.members[node].name;
        let what = format!("{name} does not show its photographs");
        self.recorder.add(&Event::Stuck(what));
    }
}

/// Each file in a node's folder that has a large value, and that value's length.
pub fn large_values(folder: &Path) -> Vec<(PathBuf, u32)> {
    let mut found = Vec::new();
    for path in files(&folder.join("blobs")).unwrap_or_default() {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if let Some(length) = photos::length_in_file(&name) {
            found.push((path, length));
        }
    }
    found
}

fn digest_of(client: &mut Client, photo: Photo) -> Result<u64, Failure> {
    let column = if photo.is_attachment { "jpeg" } else { "scan" };
    let sql = format!("SELECT {column} FROM photos WHERE made = {}", photo.made);
    let rows = client.query(&sql, &[])?;
    let bytes = rows.first().and_then(|row| row.get::<_, Option<&[u8]>>(0));
    Ok(photos::digest(bytes.unwrap_or_default()))
}
