//! Checking all that is derived against the documents, and mending it.
//!
//! The documents and the heads are the truth. Every other key is made anew from them, by the code that writes it in the
//! first place, and sorted; then one pass compares that with what is stored. Damage to the documents themselves shows as
//! a summary that no longer matches, and once that is mended, as a fingerprint that differs from the peers'.

use std::cmp::Ordering;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use siding_crdt::{BlobId, Document, Fingerprint, RowKey};
use siding_disk::{Result, share_out};

use crate::input::changes::Chunk;
use crate::input::terms::Terms;
use crate::keys::{self, Sink};
use crate::read::ranges::{decode_head, head_key};
use crate::read::snapshot::{Snapshot, row_key};
use crate::shared::Shared;
use crate::size::Size;
use crate::sort::run::Merge;
use crate::store::Store;
use crate::write::merge::{Publisher, spooled};
use crate::write::rewrite::{Rewriter, Totals};
use crate::write::staged::{Plan, Spool, Staged, Stale};

/// A key that is not as the documents say that it should be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Disagreement {
    key: Vec<u8>,
    pub stored: Option<Vec<u8>>,
    pub expected: Option<Vec<u8>>,
}

impl Disagreement {
    /// The key as the [`Schema`](crate::Schema) derived it, if it is one of its entries.
    pub fn entry(&self) -> Option<&[u8]> {
        self.key.strip_prefix(&[keys::ENTRY])
    }

    /// The row concerned, where the store can tell.
    pub fn row(&self) -> Option<RowKey> {
        match self.key[0] {
            keys::BLOB_NAME => {
                Some(BlobId::from_bytes(self.expected.as_ref().or(self.stored.as_ref())?)?.row)
            }
            keys::BLOB => Some(BlobId::from_bytes(&self.key[1..])?.row),
            keys::ITEM => row_key(self.expected.as_ref().or(self.stored.as_ref())?).ok(),
            keys::CHILD => keys::split_child(&self.key).map(|(_, child)| child),
            keys::DEPARTURE | keys::TOMBSTONE | keys::WANDERER => row_key(&self.key).ok(),
            _ => None,
        }
    }
}

impl std::fmt::Display for Disagreement {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let subject = match self.key[0] {
            keys::BLOB_NAME | keys::BLOB => "an entry in the list of large values",
            keys::ENTRY => "an index entry",
            keys::ITEM => "an entry in the sync order",
            keys::TOMBSTONE => "an entry in the list of tombstones",
            keys::SUMMARY => "a range fingerprint",
            keys::TABLE_SIZE => "a table's count of rows",
            _ => "a link between scopes",
        };
        let fault = match (&self.stored, &self.expected) {
            (None, _) => "is missing",
            (_, None) => "belongs to no row",
            _ => "differs from the rows",
        };
        write!(formatter, "{subject} {fault}")
    }
}

/// How far a comparison has come.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Read { rows: u64 },
    Compared { keys: u64 },
}

type Onlooker<'a> = &'a (dyn Fn(Step) + Sync);

const KEYS_IN_A_STEP: u64 = 1 << 16;

impl Store {
    /// Reads every row, index entry and summary of `snapshot`, and calls `report` for each disagreement.
    pub fn check(&self, snapshot: &Snapshot, mut report: impl FnMut(Disagreement)) -> Result<()> {
        compare(&self.shared, snapshot, &|_| (), &mut report)
    }

    /// Puts right all that [`Store::check`] would report, while commits go on, and says how many keys that was.
    pub fn mend(&self) -> Result<u64> {
        // Looking first keeps large publishes from waiting for a scan that nearly always finds nothing.
        let mut count = 0;
        self.check(&self.snapshot(), |_| count += 1)?;
        if count > 0 {
            self.derive_anew(&|_| ())?;
        }
        Ok(count)
    }

    /// Writes every derived key that is not as the documents say.
    pub(crate) fn derive_anew(&self, onlooker: Onlooker) -> Result<()> {
        let mut publisher = Publisher::begin(&self.pipeline, Size::Large);
        let (mut spool, mut totals, mut failure) =
            (Spool::new(&self.shared), Totals::default(), Ok(()));
        compare(
            &self.shared,
            &publisher.staged.basis,
            onlooker,
            &mut |Disagreement {
                      key,
                      stored,
                      expected,
                  }| {
                let summary = |bytes: &Option<Vec<u8>>| {
                    bytes
                        .as_deref()
                        .map_or(Ok(Fingerprint::EMPTY), Fingerprint::decode)
                };
                match &expected {
                    _ if keys::is_additive(&key) => {
                        match summary(&expected).and_then(|right| Ok(right - summary(&stored)?)) {
                            Ok(difference) => totals.correct(&key, difference),
                            Err(error) => failure = Err(error),
                        }
                    }
                    Some(value) => spool.put(&key, value),
                    None => spool.delete(&key),
                }
            },
        )?;
        failure?;
        publisher.staged.plan.stale = Stale::Everything;
        publisher.staged.add(spool.finish()?, totals);
        publisher.finish(Terms::default(), |_, _| Ok(())).map(drop)
    }
}

fn compare(
    shared: &Shared,
    snapshot: &Snapshot,
    onlooker: Onlooker,
    report: &mut dyn FnMut(Disagreement),
) -> Result<()> {
    let (mut staged, mut compared) = (derive_everything(shared, snapshot, onlooker)?, 0);
    let runs = staged.take_unwritten(shared, false)?;
    for space in [
        keys::BLOB_NAME,
        keys::BLOB,
        keys::CHILD,
        keys::ENTRY,
        keys::DEPARTURE,
        keys::ITEM,
        keys::TOMBSTONE,
        keys::SUMMARY,
        keys::TABLE_SIZE,
        keys::WANDERER,
    ] {
        let end = [space + 1];
        let (mut made, mut scan) = (
            Merge::new(runs.iter().copied(), &[space], Some(&end))?,
            snapshot.scan_prefix(&[space], 0),
        );
        let (mut expected, mut stored) = (made.next_latest()?, scan.advance()?);
        loop {
            let order = match (expected, stored) {
                (None, None) => break,
                (Some((expected, _)), Some((stored, _))) => expected.cmp(stored),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            let (left, right) = (
                expected.filter(|_| order.is_le()),
                stored.filter(|_| order.is_ge()),
            );
            let key = left
                .map(|(key, _)| key)
                .or(right.map(|(key, _)| key))
                .expect("one of the two is first");
            // A sum that has come back to nothing is as good as none.
            let is_void =
                |value: &&[u8]| keys::is_additive(key) && *value == Fingerprint::EMPTY.encode();
            let (wanted, found) = (
                left.and_then(|(_, value)| value),
                right
                    .map(|(_, value)| value)
                    .filter(|value| !is_void(value)),
            );
            if wanted != found {
                report(Disagreement {
                    key: key.to_vec(),
                    stored: found.map(<[u8]>::to_vec),
                    expected: wanted.map(<[u8]>::to_vec),
                });
            }
            compared += 1;
            if compared % KEYS_IN_A_STEP == 0 {
                onlooker(Step::Compared { keys: compared });
            }
            if order.is_le() {
                expected = made.next_latest()?;
            }
            if order.is_ge() {
                stored = scan.advance()?;
            }
        }
    }
    Ok(())
}

fn derive_everything(shared: &Shared, snapshot: &Snapshot, onlooker: Onlooker) -> Result<Staged> {
    let read = AtomicU64::new(0);
    let rewriter = || Rewriter::new(Spool::new(shared), snapshot.fleet(), None);
    let chunks = Chunk::scan(
        [keys::DOCUMENT, keys::GRAVE]
            .map(|space| snapshot.scan_prefix(&[space], 0))
            .into(),
    );
    let rows: u64 = snapshot
        .facts()
        .row_counts
        .values()
        .fold(0, |sum, count| sum.saturating_add(*count));
    let mut results = share_out(
        shared
            .options
            .threads_for((rows as usize).saturating_mul(256)),
        chunks,
        |chunks| {
            let mut out = rewriter();
            for chunk in chunks {
                let mut count = 0;
                for row in chunk.rows() {
                    let (key, document) = row?;
                    count += 1;
                    out.pointers(&**snapshot.schema(), key, Document::EMPTY, &document);
                    out.sums(key, Document::EMPTY, &document);
                }
                let rows = read.fetch_add(count, Relaxed) + count;
                onlooker(Step::Read { rows });
            }
            spooled(out)
        },
    )?;

    let (mut out, mut heads) = (rewriter(), snapshot.scan_prefix(&[keys::HEAD], 0));
    while let Some((key, value)) = heads.advance()? {
        let (sequence, head) = decode_head(value)?;
        out.head(head_key(key)?, None, Some(&head), sequence);
    }
    results.push(spooled(out)?);

    let mut staged = Staged::new(Plan::keeping(snapshot), snapshot.clone());
    results
        .into_iter()
        .for_each(|(runs, totals)| staged.add(runs, totals));
    Ok(staged)
}
