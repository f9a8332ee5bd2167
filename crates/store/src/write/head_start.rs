//! Deriving the keys of a first copy's rows while it is still arriving.
//!
//! A first copy shows only once it is whole, and until then decoding keeps just one core busy. But the store is empty, so the
//! items, sums and index entries of an insert follow from it and the schema alone. And the schema comes early, with the global scope.
//!
//! ```text
//! receiving     | the global scope | the other scopes ...................... |
//! head start                       | derive each plain insert .............. |
//! the merge                                                                  | write the rows; derive the rest | write files |
//! ```
//!
//! Items come by writer, so no row is known to be whole. The merge therefore joins every row as it always does, and then writes
//! only how its keys differ from those of its insert. Which inserts have been derived follows from [`is_derived`] alone.
//!
//! It only saves time. The batch is as it would be without it, and the merge ignores it unless the store is still empty and the
//! schema is the one that it has used.

use std::any::Any;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::JoinHandle;
use std::time::Instant;

use parking_lot::Mutex;
use siding_crdt::{Document, RowKey, ScopeId, TableId};
use siding_disk::{Result, STACK_BYTES};

use crate::input::batch::Publication;
use crate::input::changes::{ChangeList, Changes, Chunk, Listener, join_rows};
use crate::input::evolution::evolve;
use crate::read::schema::Schema;
use crate::read::snapshot::Snapshot;
use crate::shared::Shared;
use crate::write::placer::needs_place;
use crate::write::rewrite::{Rewriter, Totals};
use crate::write::staged::{Spool, Spooled, Staged};

/// This many keep up with one thread's decoding.
const WORKERS_MAX: usize = 2;
/// Receiving waits while this many chunks do. They cover the pauses in which a worker sorts.
const CHUNKS_WAITING_MAX: usize = 128;

/// Whether a head start derives the keys of this one `change`, which has not been joined with any other.
pub(crate) fn is_derived(key: RowKey, change: &Document) -> bool {
    let is_scoped = |scope| scope != ScopeId::GLOBAL && scope != ScopeId::LOCAL;
    key.table >= TableId::FIRST_USER
        && change.plain_root().is_some_and(|it| is_scoped(it.scope))
        && change.rivals().is_empty()
        && !needs_place(change)
        && !has_large_value(key, change)
}

/// Its bytes may not be here yet.
fn has_large_value(key: RowKey, change: &Document) -> bool {
    change.all_cells().any(|cell| cell.blob(key).is_some())
}

fn is_empty(snapshot: &Snapshot) -> bool {
    snapshot.facts().scopes.is_empty() && snapshot.all_documents().next().is_none()
}

pub(crate) struct HeadStart {
    shared: Arc<Shared>,
    /// When it began, and the lowest number that its notes can have.
    began: (Instant, u64),
    /// That of the empty store.
    first_schema: Arc<dyn Schema>,
    /// Those that came before the first insert that it derived.
    schema_changes: ChangeList,
    state: State,
}

enum State {
    AwaitingRows,
    Deriving(Workers),
    GivenUp,
}

impl HeadStart {
    /// `None` unless the store is empty, and has a core to spare.
    pub(crate) fn new(shared: &Arc<Shared>, first_note: u64) -> Option<Self> {
        let snapshot = shared.snapshot();
        (shared.options.threads > 1 && is_empty(&snapshot)).then(|| Self {
            shared: shared.clone(),
            began: (Instant::now(), first_note),
            first_schema: snapshot.schema().clone(),
            schema_changes: ChangeList::new(),
            state: State::AwaitingRows,
        })
    }

    /// When the first of those in `publication` began, and the lowest number that their notes can have.
    pub(crate) fn earliest(publication: &Publication) -> Option<(Instant, u64)> {
        let listeners = publication
            .batches
            .iter()
            .flat_map(|it| &it.changes.listener);
        let head_starts = listeners.filter_map(|it| (&**it as &dyn Any).downcast_ref::<Self>());
        let starts = head_starts.map(|it| it.began);
        starts.reduce(|one, other| (one.0.min(other.0), one.1.min(other.1)))
    }

    /// Takes that of the largest of `batches`, and has it derive the inserts of the others too.
    pub(crate) fn take_from(batches: &mut [Changes]) -> Result<Option<Box<Self>>> {
        if batches.iter().all(|it| it.listener.is_none()) {
            return Ok(None);
        }
        let mut listeners = Vec::from_iter(batches.iter_mut().map(Changes::take_listener));
        let Some(largest) = (0..batches.len()).max_by_key(|it| batches[*it].count) else {
            return Ok(None);
        };
        let listener = listeners.swap_remove(largest);
        let head_start = listener.and_then(|it| (it as Box<dyn Any>).downcast::<Self>().ok());
        let Some(mut head_start) = head_start.filter(|it| matches!(it.state, State::Deriving(_)))
        else {
            return Ok(None);
        };
        for (number, changes) in batches.iter_mut().enumerate() {
            if number != largest {
                changes.repeat_to(&mut *head_start)?;
            }
        }
        Ok(Some(head_start))
    }

    /// Adds its keys to `staged`, if they are right for that. The plan must have its schema, and no row yet.
    pub(crate) fn hand_over(self, staged: &mut Staged) {
        let State::Deriving(workers) = self.state else {
            return;
        };
        let is_right = is_empty(&staged.basis)
            && Arc::ptr_eq(staged.basis.schema(), &self.first_schema)
            && staged.plan.schema_changes == self.schema_changes;
        // The disk may have been full only for a moment. If not, the merge will say so.
        if is_right && let Ok(parts) = workers.finish() {
            for (runs, totals) in parts {
                staged.add(runs, totals);
            }
            staged.has_head_start = true;
        }
        tracing::debug!(is_used = staged.has_head_start, "had a head start");
    }

    fn start_workers(&mut self) -> Option<Workers> {
        self.schema_changes = join_rows(std::mem::take(&mut self.schema_changes).into_iter());
        let (snapshot, changes) = (self.shared.snapshot(), &self.schema_changes);
        let is_readable = !changes.iter().any(|(key, it)| has_large_value(*key, it));
        // With no schema this is the sequel of another batch.
        if changes.is_empty() || !is_readable || !is_empty(&snapshot) {
            return None;
        }
        // Evolving parses definitions, which takes more stack than a receiver has.
        let schema = std::thread::scope(|scope| {
            let evolving = thread().spawn_scoped(scope, || evolve(&snapshot, changes));
            evolving.ok()?.join().ok()?.ok()
        });
        Workers::start(&self.shared, &schema?.schema)
    }
}

impl Listener for HeadStart {
    fn hear(&mut self, key: RowKey, record: &[u8]) {
        if let State::AwaitingRows = self.state {
            match Document::decode(record) {
                Ok(change) if key.table.is_schema() => self.schema_changes.push((key, change)),
                Ok(change) if !is_derived(key, &change) => {}
                _ => self.state = self.start_workers().map_or(State::GivenUp, State::Deriving),
            }
        }
        if let State::Deriving(workers) = &mut self.state {
            workers.add(key, record);
        }
    }
}

fn thread() -> std::thread::Builder {
    let builder = std::thread::Builder::new().name("head-start".into());
    builder.stack_size(STACK_BYTES)
}

struct Workers {
    /// The one that is being filled.
    chunk: Chunk,
    /// The threads end once this is `None`.
    sender: Option<SyncSender<Chunk>>,
    threads: Vec<JoinHandle<Result<(Spooled, Totals)>>>,
}

impl Workers {
    fn start(shared: &Arc<Shared>, schema: &Arc<dyn Schema>) -> Option<Self> {
        let (sender, chunks) = mpsc::sync_channel(CHUNKS_WAITING_MAX);
        let (chunks, mut threads) = (Arc::new(Mutex::new(chunks)), Vec::new());
        for _ in 0..(shared.options.threads - 1).min(WORKERS_MAX) {
            let (shared, schema, chunks) = (shared.clone(), schema.clone(), chunks.clone());
            threads.extend(thread().spawn(move || derive(&shared, &*schema, &chunks)));
        }
        (!threads.is_empty()).then(|| Self {
            chunk: Chunk::default(),
            sender: Some(sender),
            threads,
        })
    }

    fn add(&mut self, key: RowKey, record: &[u8]) {
        self.chunk.push(key, record);
        if self.chunk.is_full() {
            self.send_chunk();
        }
    }

    fn send_chunk(&mut self) {
        if let Some(sender) = &self.sender {
            // If all threads have failed, `finish` says why.
            _ = sender.send(std::mem::take(&mut self.chunk));
        }
    }

    fn finish(mut self) -> Result<Vec<(Spooled, Totals)>> {
        self.send_chunk();
        self.sender = None;
        let outcomes = Vec::from_iter(self.threads.drain(..).map(JoinHandle::join));
        let outcomes = outcomes.into_iter();
        outcomes
            .map(|it| it.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    }
}

impl Drop for Workers {
    /// The threads would keep the data directory locked.
    fn drop(&mut self) {
        self.sender = None;
        for thread in self.threads.drain(..) {
            _ = thread.join();
        }
    }
}

fn derive(
    shared: &Shared,
    schema: &dyn Schema,
    chunks: &Mutex<Receiver<Chunk>>,
) -> Result<(Spooled, Totals)> {
    let fleet = shared.snapshot().fleet();
    let mut out = Rewriter::new(Spool::new(shared), fleet, Some(&shared.note_numbers));
    let next = || chunks.lock().recv().ok();
    for chunk in std::iter::from_fn(next) {
        for row in chunk.unjoined() {
            let (key, change) = row?;
            if is_derived(key, &change) {
                out.all_but_document(schema, key, Document::EMPTY, &change);
            }
        }
    }
    let (spool, totals) = out.finish();
    Ok((spool.finish()?, totals))
}
