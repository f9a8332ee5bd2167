//! Reading the values of a long COPY on a second thread, while the session inserts the rows before them.
//!
//! The helper reads only what depends on nothing but the settings, and reports no error. Whatever it leaves is read by the
//! session in its turn, so the outcome is the same with or without it.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::Scope;

use siding_values::{Context, Field, Settings, Type, Value, oid};

use super::reader::Record;
use crate::Format;

const BATCH_ROWS: usize = 1024;
const BATCH_BYTES: usize = 256 << 10;
/// So many batches are with the helper at once.
const BATCHES_AHEAD: usize = 2;
/// A larger value may count against the session's memory.
const VALUE_BYTES_MAX: usize = 4096;

#[derive(Default)]
pub struct Batch {
    /// Those after the first `len` are only kept for their buffers.
    records: Vec<Record>,
    len: usize,
    bytes: usize,
    /// One for each field of each record.
    values: Vec<Option<Value>>,
}

impl Batch {
    pub fn rows(&mut self) -> impl Iterator<Item = (&Record, &mut [Option<Value>])> {
        let mut values = &mut self.values[..];
        self.records[..self.len].iter().map(move |record| {
            let own = values.split_off_mut(..record.fields().len());
            (record, own.expect("each field has a place"))
        })
    }
}

/// The session's settings and times, as they were when the helper began.
struct Surroundings(Settings, i64);

impl Context for Surroundings {
    fn settings(&self) -> &Settings {
        &self.0
    }

    fn transaction_time(&self) -> i64 {
        self.1
    }
}

pub struct ReadAhead {
    settings: Settings,
    filling: Batch,
    spare: Batch,
    ahead: usize,
    to_helper: Sender<Batch>,
    from_helper: Receiver<Batch>,
}

impl ReadAhead {
    /// `None` if there is no second core, or no thread.
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        session: &dyn Context,
        fields: &'scope [Field],
        format: Format,
    ) -> Option<Self> {
        std::thread::available_parallelism()
            .ok()
            .filter(|it| it.get() > 1)?;
        let settings = session.settings().clone();
        let surroundings = Surroundings(settings.clone(), session.transaction_time());
        let (to_helper, batches) = mpsc::channel::<Batch>();
        let (to_session, from_helper) = mpsc::channel();
        let help = move || {
            for mut batch in batches {
                for record in &batch.records[..batch.len] {
                    let read = |(place, bytes): (usize, Option<&[u8]>)| {
                        let ty = Some(&fields.get(place)?.ty).filter(|ty| needs_no_session(ty))?;
                        let bytes = bytes.filter(|it| it.len() <= VALUE_BYTES_MAX)?;
                        super::read_value(&surroundings, Some(bytes), ty, format).ok()
                    };
                    batch.values.extend(record.fields().enumerate().map(read));
                }
                _ = to_session.send(batch);
            }
        };
        let builder = std::thread::Builder::new().name("helper".into());
        let builder = builder.stack_size(siding_store::STACK_BYTES);
        builder.spawn_scoped(scope, help).ok()?;
        Some(Self {
            settings,
            filling: Batch::default(),
            spare: Batch::default(),
            ahead: 0,
            to_helper,
            from_helper,
        })
    }

    /// Whether the helper's values are those that `session` would read now. A trigger can change the settings.
    pub fn agrees_with(&self, session: &dyn Context) -> bool {
        self.settings == *session.settings()
    }

    /// Takes `record`, and leaves a used one in its place. Gives the oldest batch if that is due.
    pub fn push(&mut self, record: &mut Record) -> Option<Batch> {
        let batch = &mut self.filling;
        batch.bytes += record.size();
        if batch.len == batch.records.len() {
            batch.records.push(Record::default());
        }
        std::mem::swap(&mut batch.records[batch.len], record);
        batch.len += 1;
        if batch.len < BATCH_ROWS && batch.bytes < BATCH_BYTES {
            return None;
        }
        self.send();
        (self.ahead > BATCHES_AHEAD).then(|| self.pop()).flatten()
    }

    /// Whether `record` would take too much memory if it waited with others.
    pub fn is_too_large(record: &Record) -> bool {
        record.size() > BATCH_BYTES
    }

    /// Gives the oldest batch, until all records have been given back.
    pub fn pop(&mut self) -> Option<Batch> {
        self.send();
        self.ahead = self.ahead.checked_sub(1)?;
        Some(self.from_helper.recv().expect("the helper is there"))
    }

    pub fn reuse(&mut self, mut batch: Batch) {
        (batch.len, batch.bytes) = (0, 0);
        batch.values.clear();
        batch.records.retain(|it| it.size() <= VALUE_BYTES_MAX);
        self.spare = batch;
    }

    fn send(&mut self) {
        if self.filling.len > 0 {
            let batch = std::mem::replace(&mut self.filling, std::mem::take(&mut self.spare));
            self.to_helper.send(batch).expect("the helper is there");
            self.ahead += 1;
        }
    }
}

fn needs_no_session(ty: &Type) -> bool {
    use oid::*;
    matches!(
        ty.oid(),
        BOOL | INT2 | INT4 | INT8 | FLOAT4 | FLOAT8 | NUMERIC | UUID | BYTEA | JSON | JSONB
    ) || matches!(
        ty.oid(),
        TEXT | VARCHAR | BPCHAR | DATE | TIME | TIMESTAMP | TIMESTAMPTZ | INTERVAL
    )
}
