//! Streams of rows. Each merges two ordered sides, the store's and the transaction's own, and where both have a row
//! the transaction's counts.

use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use siding_store::{Direction, Portion, Reader, RowId, TableId};
use siding_values::{Error, Result, Value, error};

use super::doubts;
use super::set_aside::Duplicates;
use super::snapshot::Snapshot;
use super::writes::{TableWrites, View, Write};
use crate::derive::refreshes::Refresh;
use crate::derive::{failures, unreadable};
use crate::errors::{concurrent, from_store, vanished};
use crate::schema::catalog::{Oid, Table};
use crate::schema::keys::{self, Failure, KeyDecoder, KeyRange, OID_LEN, Span};
use crate::schema::large;
use crate::schema::layout::Decoder;
use crate::schema::row_version::RowVersion;

/// Some columns of a table's rows. It can be started again and again, as the inner side of a join is, and then costs
/// little more than the search.
pub struct Scan {
    snapshot: Snapshot,
    table: Arc<Table>,
    decoder: Decoder,
    /// The transaction's side.
    log: Option<Arc<Mutex<TableWrites>>>,
    has_stored_rows: bool,
    shown: Shown,
    /// For a query, the wanted columns that are [raced](Table::raced_columns).
    raced: Vec<usize>,
    /// For a query, if the table sets duplicates aside.
    duplicates: Option<Box<Duplicates>>,
    /// The rows set aside that it has passed and is still to give. They come last, so that a restore hides the same.
    postponed: Vec<RowId>,
    /// Made when the first row is needed, which it may never be.
    rows: Option<Reader>,
    /// The last index that was used.
    index: Option<Box<IndexScan>>,
    source: Source,
    keys_read: u64,
    is_query: bool,
    /// Whether its caller takes the rows of a range to be sorted by an expression of the index.
    pub is_order_relied_on: bool,
}

/// Which of a table's rows a scan gives.
#[derive(Clone, Copy)]
enum Shown {
    All,
    /// Those of a materialized view's latest refresh, which has yet to be looked up.
    LatestRefresh,
    Only(Refresh),
    /// Those that the table [admits](Table::admits) and has not set aside.
    Sifted,
    /// The stored rows belong to a newer schema than the table does, so reading fails.
    Unfit,
    /// Some may lack their part of a transaction, so reading fails.
    InDoubt,
}

enum Source {
    Table(TableScan),
    Index,
    One(Option<(RowId, RowVersion)>),
}

impl Scan {
    /// It has no rows until it is started. `columns` are the positions to decode.
    pub fn new(snapshot: &Snapshot, table: &Arc<Table>, columns: &[usize]) -> Self {
        let has_stored_rows = snapshot.has_stored_rows(table);
        snapshot.reader.note_use(table, &snapshot.stored);
        let shown = if !snapshot.fits_columns(table, columns.iter().copied()) {
            Shown::Unfit
        } else if has_stored_rows && table.materialized.is_some() {
            Shown::LatestRefresh
        } else if table.is_local() {
            Shown::Sifted
        } else {
            Shown::All
        };
        Self {
            snapshot: snapshot.clone(),
            table: Arc::clone(table),
            decoder: Decoder::new(table, columns),
            log: snapshot.log(table).cloned(),
            has_stored_rows,
            shown,
            raced: Vec::new(),
            duplicates: None,
            postponed: Vec::new(),
            rows: None,
            index: None,
            source: Source::One(None),
            keys_read: 0,
            is_query: false,
            is_order_relied_on: false,
        }
    }

    /// One that decodes nothing, and takes no notice of the rows that the transaction has written.
    pub(crate) fn of_stored_rows(snapshot: &Snapshot, table: &Arc<Table>) -> Self {
        let mut scan = Self::new(snapshot, table, &[]);
        scan.log = None;
        scan
    }

    /// One for a query, whose expressions load the large values that they need.
    pub fn lazy(snapshot: &Snapshot, table: &Arc<Table>, columns: &[usize]) -> Self {
        let mut scan = Self::new(snapshot, table, columns);
        scan.decoder.make_lazy();
        scan.is_query = true;
        scan.raced = table.raced_columns(columns.iter().copied());
        if !snapshot.fits(table) || !snapshot.columns_with_new_labels(table).is_empty() {
            scan.shown = Shown::Unfit;
        } else if doubts::is_in_doubt(&snapshot.stored, table.oid) {
            scan.shown = Shown::InDoubt;
        } else if let Some(duplicates) = Duplicates::new(snapshot, table) {
            (scan.shown, scan.duplicates) = (Shown::Sifted, Some(Box::new(duplicates)));
        }
        scan
    }

    /// Starts on all rows, in the order of their ids.
    pub fn start_whole(&mut self) {
        if !matches!(self.source, Source::Table(_)) {
            self.snapshot
                .reader
                .scanned_whole
                .lock()
                .insert(self.table.oid);
        }
        self.postponed.clear();
        self.snapshot.remember(&self.table, None);
        let own = self
            .log
            .as_ref()
            .and_then(|log| log.lock().rows(None, self.snapshot.tick).next());
        self.rows
            .iter_mut()
            .for_each(|rows| rows.seek(&[], None, Direction::Forward));
        self.source = Source::Table(TableScan {
            has_stored: self.has_stored_rows,
            waiting: None,
            own,
        });
    }

    /// Starts on the row with this `_row_id`, if there is one.
    pub fn start_row(&mut self, row: RowId) -> Result<()> {
        self.snapshot.remember(
            &self.table,
            Some(&Span::prefixed(&keys::flaw(self.table.key(row)))),
        );
        self.source = Source::One(
            self.snapshot
                .version(&self.table, row)?
                .map(|version| (row, version)),
        );
        Ok(())
    }

    /// Starts on the rows in a range of an index, in its order (then by row id) or the reverse.
    pub fn start_range(&mut self, index: Oid, range: &KeyRange, backwards: bool) -> Result<()> {
        self.start_span(index, backwards, false, |table, place, span| {
            range.write_span(&table.indexes[place], span)
        })
    }

    /// Starts on the rows that have this whole key of an index, for a constraint.
    pub(crate) fn start_key(&mut self, index: Oid, key: &[u8]) -> Result<()> {
        self.start_span(index, false, true, |_, _, span| span.set_key(key))
    }

    /// Starts on the entries of an inverted index whose terms, in this part of its key, begin so. A row can have several.
    pub fn start_term(&mut self, index: Oid, part: usize, term: &[u8]) -> Result<()> {
        let mut prefix = Vec::new();
        keys::write_term_key(index, part, term, &mut prefix);
        self.start_span(index, false, false, |_, _, span| {
            *span = Span::prefixed(&prefix)
        })
    }

    pub(crate) fn start_span(
        &mut self,
        index: Oid,
        backwards: bool,
        is_check: bool,
        write: impl FnOnce(&Table, usize, &mut Span),
    ) -> Result<()> {
        let scan = match self.index.take() {
            Some(scan) if self.table.indexes[scan.place].oid == index => self.index.insert(scan),
            _ => self.index.insert(Box::new(IndexScan::new(
                &self.snapshot,
                &self.table,
                index,
                &self.decoder,
                (is_check, self.is_query),
            )?)),
        };
        write(&self.table, scan.place, &mut scan.span);
        if let Some(unreadable) = &scan.unreadable
            && scan.needs_unreadable_rows(&self.table)
        {
            return Err(unreadable.error.clone());
        }
        if let Some((_, failure)) = scan.failures_in_span(self.is_order_relied_on).next() {
            return Err(failure.error.clone());
        }
        self.start_without_unreadable_rows(backwards)
    }

    /// After [`Self::start_range`] has failed: the rows that it failed for, if that is because large
    /// values of their keys cannot be read, or their keys cannot be computed. They may or may not be in the range.
    /// If that is given, those are left out that another of their keys puts outside it.
    pub fn unreadable_rows(&self, range: Option<&KeyRange>) -> Option<Vec<RowId>> {
        let scan = self.index.as_ref()?;
        let unreadable = scan.unreadable.as_ref();
        let unreadable = unreadable.filter(|_| scan.needs_unreadable_rows(&self.table));
        let mut rows = unreadable.map_or(Vec::new(), |it| it.rows.clone());
        if let Some(log) = &self.log {
            // The transaction has entries of its own for these.
            rows.retain(|id| log.lock().get(*id, self.snapshot.tick).is_none());
        }
        let failures = || scan.failures_in_span(self.is_order_relied_on);
        rows.extend(
            failures()
                .filter(|it| range.is_none_or(|range| it.1.may_be_in(range)))
                .map(|it| it.0),
        );
        (unreadable.is_some() || failures().next().is_some()).then_some(rows)
    }

    /// Starts on that range all the same, for a caller that has no use for any of those rows.
    #[inline]
    pub fn start_without_unreadable_rows(&mut self, backwards: bool) -> Result<()> {
        let scan = self.index.as_mut().expect("a range has been set");
        self.snapshot.remember(&self.table, Some(&scan.span));
        if scan.span.is_empty() {
            self.source = Source::One(None);
            return Ok(());
        }
        self.source = Source::Index;
        scan.start(backwards);
        self.log.as_ref().map_or(Ok(()), |log| {
            scan.find_own(log, &self.table, &self.snapshot, None)
        })
    }

    /// Takes all that is left of the scan, to be dealt out in portions. `None` if the transaction has a part in it.
    pub fn take_rest(&mut self) -> Option<Reader> {
        let (stored, table) = (&self.snapshot.stored, &self.table);
        match (&self.source, self.index.as_deref_mut()) {
            _ if self.log.is_some() || !self.has_stored_rows => None,
            _ if matches!(self.shown, Shown::Unfit | Shown::InDoubt) => None,
            (Source::Table(_), _) => Some(
                self.rows
                    .take()
                    .unwrap_or_else(|| stored.row_reader(TableId(table.oid))),
            ),
            (
                Source::Index,
                Some(IndexScan {
                    stored: Entries::Stored(reader),
                    place,
                    ..
                }),
            ) => Some(std::mem::replace(
                reader,
                stored.entry_reader(table.indexes[*place].oid.to_be_bytes()),
            )),
            _ => None,
        }
    }

    /// Goes on with a portion instead of what it was started on, which must be the same as for the scan that dealt it.
    pub fn take_up(&mut self, portion: Portion) {
        self.decoder.renew();
        match (&self.source, self.index.as_deref_mut()) {
            (
                Source::Index,
                Some(IndexScan {
                    stored: Entries::Stored(reader),
                    ..
                }),
            ) => reader.take_up(portion),
            _ => self
                .rows
                .get_or_insert_with(|| self.snapshot.stored.row_reader(TableId(self.table.oid)))
                .take_up(portion),
        }
    }

    /// Writes the wanted columns of a row that another scan of the same snapshot has given.
    #[inline]
    pub fn read(&mut self, id: RowId, row: &mut [Value]) -> Result<()> {
        self.decode_row(id, row)?;
        self.hide_stale_values(id, row)
    }

    /// The same, and much quicker if that row is the last that `other` gave.
    #[inline]
    pub fn read_beside(&mut self, other: &Self, id: RowId, row: &mut [Value]) -> Result<()> {
        let is_own =
            |log: &Arc<Mutex<TableWrites>>| log.lock().get(id, self.snapshot.tick).is_some();
        if matches!(other.source, Source::Table(_))
            && other.table.oid == self.table.oid
            && !self.log.as_ref().is_some_and(is_own)
            && let Some((last, stored)) = other.rows.as_ref().and_then(Reader::last_row)
            && last == id
        {
            self.decoder.decode_row(id, stored, row)?;
            return self.hide_stale_values(id, row);
        }
        self.read(id, row)
    }

    #[inline]
    fn decode_row(&mut self, id: RowId, row: &mut [Value]) -> Result<()> {
        match self
            .log
            .as_ref()
            .and_then(|log| log.lock().get(id, self.snapshot.tick))
        {
            Some(write) => {
                if let Some(version) = self.snapshot.written_row(&self.table, &write)? {
                    self.decoder.decode(id, &version, row)?;
                }
            }
            None => _ = self.fetch(id, row)?,
        }
        Ok(())
    }

    #[inline]
    fn hide_stale_values(&self, id: RowId, row: &mut [Value]) -> Result<()> {
        if !self.raced.is_empty()
            && let Some(version) = self.snapshot.version(&self.table, id)?
        {
            self.table
                .hide_stale_values(&self.raced, (id, &version), row)?;
        }
        Ok(())
    }

    /// Moves to the next row and writes each wanted column to `row[position]`, leaving the other slots alone.
    #[inline]
    pub fn next(&mut self, row: &mut [Value]) -> Result<Option<RowId>> {
        match self.shown {
            Shown::All if self.raced.is_empty() => self.next_of_all(row),
            Shown::All => match self.next_of_all(row)? {
                Some(id) => self.hide_stale_values(id, row).map(|()| Some(id)),
                None => Ok(None),
            },
            Shown::InDoubt => {
                self.snapshot.check_interrupt()?;
                Err(doubts::unreadable(&self.table, self.snapshot.is_pinned))
            }
            Shown::Unfit => Err(concurrent("change of the schema")),
            Shown::Sifted => self.next_sifted(row),
            _ => self.next_of_latest_refresh(row),
        }
    }

    #[inline(never)]
    fn next_sifted(&mut self, row: &mut [Value]) -> Result<Option<RowId>> {
        let shows_hidden = self
            .snapshot
            .reader
            .shows_hidden_rows
            .load(std::sync::atomic::Ordering::Relaxed);
        while let Some(id) = self.next_of_all(row)? {
            let is_hidden = match &mut self.duplicates {
                _ if !self.table.admits(id) => continue,
                _ if shows_hidden && !matches!(self.source, Source::Table(_)) => false,
                Some(duplicates) => duplicates.is_set_aside(id)?,
                None => false,
            };
            if !is_hidden {
                return self.hide_stale_values(id, row).map(|()| Some(id));
            } else if shows_hidden {
                self.postponed.push(id);
            }
        }
        if matches!(self.source, Source::Table(_))
            && let Some(id) = self.postponed.pop()
            && let Some(version) = self.snapshot.version(&self.table, id)?
        {
            self.decoder.decode(id, &version, row)?;
            return self.hide_stale_values(id, row).map(|()| Some(id));
        }
        Ok(None)
    }

    #[inline(never)]
    fn next_of_latest_refresh(&mut self, row: &mut [Value]) -> Result<Option<RowId>> {
        if matches!(self.shown, Shown::LatestRefresh) {
            let latest = Refresh::latest(&self.snapshot.stored, self.table.oid)?;
            self.shown = latest.map_or(Shown::All, Shown::Only);
        }
        while let Some(id) = self.next_of_all(row)? {
            match self.shown {
                Shown::Only(refresh) if !refresh.has(id) => {}
                _ => return Ok(Some(id)),
            }
        }
        Ok(None)
    }

    #[inline]
    fn next_of_all(&mut self, row: &mut [Value]) -> Result<Option<RowId>> {
        self.snapshot.reader.interrupt.check()?;
        self.keys_read += 1;
        match &mut self.source {
            Source::Table(_) => self.next_in_table(row),
            Source::Index => self.next_in_index(row),
            Source::One(one) => one
                .take()
                .map(|(id, version)| self.decoder.decode(id, &version, row).map(|()| id))
                .transpose(),
        }
    }

    #[inline]
    fn next_in_table(&mut self, row: &mut [Value]) -> Result<Option<RowId>> {
        let (Source::Table(scan), decoder) = (&mut self.source, &mut self.decoder) else {
            return Ok(None);
        };
        loop {
            let own_next = scan.own.as_ref().map(|own| own.row);
            let is_first = |id: RowId| own_next.is_none_or(|own| id < own);
            if scan.waiting.is_none() && scan.has_stored {
                let rows = self.rows.get_or_insert_with(|| {
                    self.snapshot.stored.row_reader(TableId(self.table.oid))
                });
                match rows.next_row().map_err(from_store)? {
                    Some((id, stored)) if is_first(id) => {
                        return decoder.decode_row(id, stored, row).map(|()| Some(id));
                    }
                    Some((id, stored)) => {
                        let record = stored.to_record().map_err(from_store)?;
                        scan.waiting = Some((id, RowVersion::stored(record.into())))
                    }
                    None => scan.has_stored = false,
                }
            }
            if let Some((id, version)) = scan.waiting.take_if(|(id, _)| is_first(*id)) {
                return decoder.decode(id, &version, row).map(|()| Some(id));
            }
            let Some((write, log)) = scan.own.take().zip(self.log.as_ref()) else {
                return Ok(None);
            };
            scan.own = log.lock().rows(Some(write.row), self.snapshot.tick).next();
            scan.waiting.take_if(|(id, _)| *id == write.row);
            if let Some(version) = self.snapshot.written_row(&self.table, &write)? {
                return decoder
                    .decode(write.row, &version, row)
                    .map(|()| Some(write.row));
            }
        }
    }

    #[inline]
    fn next_in_index(&mut self, row: &mut [Value]) -> Result<Option<RowId>> {
        let (Some(scan), tick) = (&mut self.index, self.snapshot.tick) else {
            return Ok(None);
        };
        let Some(log) = &self.log else {
            let Some(entry) = scan.stored.next(scan.backwards)? else {
                return Ok(None);
            };
            let (key, id) = keys::split(entry)?;
            let is_read = scan
                .key_decoder
                .as_ref()
                .is_some_and(|decoder| decoder.decode(key, row));
            return if is_read {
                Ok(Some(id))
            } else {
                self.fetch(id, row)
            };
        };
        while scan.waiting.is_empty() {
            let Some(entry) = scan.stored.next(scan.backwards)? else {
                break;
            };
            if log.lock().get(keys::split(entry)?.1, tick).is_none() {
                scan.waiting.extend_from_slice(entry);
            }
        }
        let is_first = scan
            .own
            .as_ref()
            .is_none_or(|(own, _)| (*scan.waiting < own[OID_LEN..]) != scan.backwards);
        if is_first && !scan.waiting.is_empty() {
            let id = keys::split(&scan.waiting)?.1;
            scan.waiting.clear();
            return self.decode_row(id, row).map(|()| Some(id));
        }
        let Some((entry, version)) = scan.own.take() else {
            return Ok(None);
        };
        scan.find_own(log, &self.table, &self.snapshot, Some(&entry))?;
        let id = keys::split(&entry)?.1;
        self.decoder.decode(id, &version, row)?;
        Ok(Some(id))
    }

    #[inline]
    fn fetch(&mut self, id: RowId, row: &mut [Value]) -> Result<Option<RowId>> {
        if self.decoder.is_empty() {
            return Ok(Some(id));
        }
        self.keys_read += 1;
        let rows = self
            .rows
            .get_or_insert_with(|| self.snapshot.stored.row_reader(TableId(self.table.oid)));
        let found = rows
            .with_stored_row(id, |stored| self.decoder.decode_row(id, stored, row))
            .map_err(from_store)?;
        found.ok_or_else(|| {
            error!(
                INDEX_CORRUPTED,
                "an index of \"{}\" lists a row that does not exist", self.table.name
            )
            .with_hint("SELECT * FROM siding.check() shows the extent of the damage.")
        })??;
        Ok(Some(id))
    }
}

impl Drop for Scan {
    fn drop(&mut self) {
        self.snapshot
            .reader
            .keys_read
            .fetch_add(self.keys_read, Ordering::Relaxed);
        if let Some(scan) = self.index.take().filter(|scan| scan.is_check)
            && let Entries::Stored(reader) = scan.stored
        {
            self.snapshot.keep_spare(reader);
        }
    }
}

struct TableScan {
    has_stored: bool,
    /// A stored row that was read and has yet to have its turn.
    waiting: Option<(RowId, RowVersion)>,
    /// The transaction's next row.
    own: Option<Write>,
}

/// The rows that have no entry, since a large value of their key could not be read.
#[derive(Clone)]
struct Unreadable {
    rows: Vec<RowId>,
    error: Error,
}

struct IndexScan {
    unreadable: Option<Unreadable>,
    /// For a query, the rows for which the index fails.
    failures: Vec<(RowId, Failure)>,
    place: usize,
    is_check: bool,
    /// If the keys have all the wanted columns.
    key_decoder: Option<KeyDecoder>,
    span: Span,
    backwards: bool,
    stored: Entries,
    /// A stored entry that was read and has yet to have its turn, or nothing.
    waiting: Vec<u8>,
    /// The transaction's next entry.
    own: Option<(Box<[u8]>, RowVersion)>,
}

enum Entries {
    Stored(Box<Reader>),
    Built(Arc<SortedEntries>, Range<usize>),
    None,
}

impl Entries {
    /// Without the index's OID.
    #[inline]
    fn next(&mut self, backwards: bool) -> Result<Option<&[u8]>> {
        Ok(match self {
            Self::Stored(reader) => reader
                .advance()
                .map_err(from_store)?
                .map(|(entry, _)| entry),
            Self::Built(entries, rest) => if backwards {
                rest.next_back()
            } else {
                rest.next()
            }
            .map(|place| &entries[place][OID_LEN..]),
            Self::None => None,
        })
    }
}

impl IndexScan {
    fn new(
        snapshot: &Snapshot,
        table: &Arc<Table>,
        index: Oid,
        decoder: &Decoder,
        (is_check, is_query): (bool, bool),
    ) -> Result<Self> {
        let place = table
            .indexes
            .iter()
            .position(|candidate| candidate.oid == index)
            .ok_or_else(|| vanished(index))?;
        if !snapshot.fits_columns(table, table.layout.indexes[place].inputs.iter().copied()) {
            return Err(concurrent("change of the schema"));
        }
        let stored_table = snapshot.catalog().table(table.oid);
        let is_marked = unreadable::is_marked(&snapshot.stored, index)?;
        if is_marked && let Some(database) = &snapshot.reader.database {
            // The value may have been fetched again since the checker last looked.
            database.review_suspects();
        }
        let is_marked = is_marked || table.is_index_contested(place);
        let may_fail = is_query && table.layout.computed_indexes.contains(&place);
        let (mut unreadable, mut suspects) = (None, Vec::new());
        let stored = if !snapshot.has_stored_rows(table) {
            Entries::None
        } else if !is_marked && stored_table.is_some_and(|it| table.can_use_entries_of(it, place)) {
            if may_fail {
                suspects = failures::rows(&snapshot.stored, table.oid)?;
            }
            let spare = is_check.then(|| snapshot.take_spare(index)).flatten();
            Entries::Stored(
                spare
                    .unwrap_or_else(|| Box::new(snapshot.stored.entry_reader(index.to_be_bytes()))),
            )
        } else {
            let built = (snapshot.reader.built).get(snapshot, table, place, is_marked)?;
            unreadable = built.failure;
            if may_fail {
                suspects = built.failing_rows;
            }
            Entries::Built(built.entries, 0..0)
        };
        let key_decoder = decoder
            .stored_columns()
            .and_then(|wanted| KeyDecoder::new(table, place, wanted));
        let (span, waiting, own) = Default::default();
        Ok(Self {
            place,
            is_check,
            unreadable,
            failures: failures_among(snapshot, table, place, suspects)?,
            key_decoder,
            span,
            backwards: false,
            stored,
            waiting,
            own,
        })
    }

    fn failures_in_span(
        &self,
        is_order_relied_on: bool,
    ) -> impl Iterator<Item = &(RowId, Failure)> {
        (self.failures.iter()).filter(move |(_, it)| it.bears_on(&self.span, is_order_relied_on))
    }

    /// Whether the answer depends on the rows whose keys have a large value that cannot be read.
    fn needs_unreadable_rows(&self, table: &Table) -> bool {
        if table.is_index_contested(self.place) {
            return true;
        }
        // A constraint refuses a write only for a row that it can name. If an unreadable one turns
        // out to clash with the write, the two are listed as after any merge.
        if self.is_check {
            return false;
        }
        // A short key is not that of a row with a large value, unless the key is computed from it.
        let index = &table.indexes[self.place];
        let is_as_stored = |position: usize| {
            let column = &table.columns[position];
            column.generated.is_none() && !column.storage.retyped
        };
        let mut positions = index.keys.iter().map(|part| part.position());
        let is_plain =
            index.predicate.is_none() && positions.all(|it| it.is_some_and(is_as_stored));
        !(is_plain && self.span.is_one_key && self.span.start.len() < large::ATTACHMENT_BYTES)
    }

    fn start(&mut self, backwards: bool) {
        let Span {
            start,
            end,
            is_one_key,
        } = &self.span;
        self.backwards = backwards;
        self.waiting.clear();
        match &mut self.stored {
            Entries::Stored(reader) => {
                let (start, end) = (
                    &start[OID_LEN..],
                    (start[..OID_LEN] == end[..OID_LEN.min(end.len())]).then(|| &end[OID_LEN..]),
                );
                match backwards {
                    false if *is_one_key => reader.seek_key(start, end, self.is_check),
                    false => reader.seek(start, end, Direction::Forward),
                    true => reader.seek(start, end, Direction::Backward),
                }
            }
            Entries::Built(entries, rest) => {
                let before = |bound: &[u8]| entries.partition_point(|entry| **entry < *bound);
                *rest = before(start)..before(end);
            }
            Entries::None => {}
        }
    }

    /// Looks for the transaction's first entry, or the one that follows `last`.
    fn find_own(
        &mut self,
        log: &Mutex<TableWrites>,
        table: &Arc<Table>,
        snapshot: &Snapshot,
        last: Option<&[u8]>,
    ) -> Result<()> {
        let mut bounds = (
            Bound::Included(&self.span.start[..]),
            Bound::Excluded(&self.span.end[..]),
        );
        if let Some(last) = last {
            *if self.backwards {
                &mut bounds.1
            } else {
                &mut bounds.0
            } = Bound::Excluded(last);
        }
        let view = View {
            tick: snapshot.tick,
            merged: snapshot
                .has_merges_under_writes(table)
                .then_some(&snapshot.stored),
            row: &|write| snapshot.written_row(table, write),
        };
        self.own = log
            .lock()
            .entry((table, self.place), bounds, self.backwards, &view)?;
        Ok(())
    }
}

/// Those of `rows` that a query sees, and for which the index at `place` fails as the transaction has them.
fn failures_among(
    snapshot: &Snapshot,
    table: &Arc<Table>,
    place: usize,
    rows: Vec<RowId>,
) -> Result<Vec<(RowId, Failure)>> {
    let mut failures = Vec::new();
    if rows.is_empty() {
        return Ok(failures);
    }
    let inputs = &table.layout.indexes[place].inputs;
    let (mut scan, mut values) = (Scan::lazy(snapshot, table, inputs), table.empty_row());
    scan.decoder = Decoder::new(table, inputs);
    for row in rows {
        scan.start_row(row)?;
        if scan.next(&mut values)?.is_some() {
            failures.extend(table.indexes[place].failure(&values).map(|it| (row, it)));
        }
    }
    Ok(failures)
}

type SortedEntries = Vec<Box<[u8]>>;

/// Indexes that the store has no entries for, made in memory from the stored rows. That is an index which this very
/// transaction has created or changed, or one that is newer than its snapshot. It is also one whose stored
/// entries cannot be trusted (`derive/unreadable.rs`).
#[derive(Default)]
pub(crate) struct BuiltIndexes(Mutex<Vec<Built>>);

#[derive(Clone)]
struct Built {
    signature: u128,
    is_pinned: bool,
    from: siding_store::Snapshot,
    entries: Arc<SortedEntries>,
    failure: Option<Unreadable>,
    /// Those for which an expression of the index may fail.
    failing_rows: Vec<RowId>,
}

impl BuiltIndexes {
    /// They are good only for as long as the transaction that built them holds its locks.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    fn get(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        place: usize,
        is_marked: bool,
    ) -> Result<Built> {
        let (stored, signature) = (&snapshot.stored, table.layout.indexes[place].signature);
        let mut all = self.0.lock();
        // If no other session can have written the table since the entries were built, only merges count.
        let locked_out_since = snapshot.reader.locked_out_since(table.oid);
        let is_current = |built: &Built| {
            built.from.sequence() == stored.sequence()
                || !is_marked
                    && locked_out_since
                        .as_ref()
                        .is_some_and(|it| it.sequence() <= built.from.sequence())
                    && built.from.last_merge() == stored.last_merge()
                    && Arc::ptr_eq(built.from.schema(), stored.schema())
        };
        let is_wanted =
            |built: &Built| built.signature == signature && built.is_pinned == snapshot.is_pinned;
        all.retain(|built| !is_wanted(built) || is_current(built));
        if let Some(built) = all.iter().find(|built| is_wanted(built)) {
            return Ok(built.clone());
        }

        let mut decoder = Decoder::new(table, &table.layout.indexes[place].inputs);
        let (mut rows, mut row, mut key) = (
            stored.rows(TableId(table.oid)),
            table.empty_row(),
            Vec::new(),
        );
        let mut entries = SortedEntries::new();
        let (mut failure, mut failing_rows) = (None, Vec::new());
        while let Some((id, record)) = rows.advance().map_err(from_store)? {
            snapshot.reader.interrupt.check()?;
            match decoder.decode(id, &record, &mut row) {
                Err(error) if is_marked && large::is_unreadable(&error) => {
                    let rows = Vec::new();
                    failure
                        .get_or_insert(Unreadable { rows, error })
                        .rows
                        .push(id);
                    continue;
                }
                decoded => decoded?,
            }
            let is_sound = table.indexes[place].for_each_key(&row, &mut key, |key| {
                keys::push_row_id(key, id);
                entries.push(key[..].into());
            });
            if !is_sound && !table.indexes[place].is_exclusion() {
                failing_rows.push(id);
            }
        }
        entries.sort_unstable();
        let built = Built {
            signature,
            is_pinned: snapshot.is_pinned,
            from: stored.clone(),
            entries: Arc::new(entries),
            failure,
            failing_rows,
        };
        all.push(built.clone());
        Ok(built)
    }
}
