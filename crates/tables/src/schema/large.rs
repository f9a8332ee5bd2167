//! Large values: when one is stored apart from its row, and how it is read again.
//!
//! A value of any type with more than [`LARGE_VALUE_BYTES`] becomes a blob of the store, and its
//! cell a reference. In an attachment column far smaller values do, and the reference says that a
//! node may hold the row without the bytes. The writer alone decides, so a reader takes each cell as
//! it finds it: a column can have values of all three forms.
//!
//! A reference is read as a [`Value::Large`], which costs no I/O. The bytes are read at once only if
//! the schema's own machinery is sure to want them, so that a failure to read them is an error of the
//! statement and is never taken for a NULL key or a broken check. [`ByteUse`] says when that is. A
//! query gets a stand-in instead of that error, so that the rest of the row can still be used.

use std::any::Any;
use std::borrow::Cow;
use std::sync::Arc;

use siding_store::{BlobId, BlobPin, BlobRef, Blobs, Cell, Document, RowId, StagedBlob};
use siding_values::{BlobSource, Context, Error, Expr, LargeValue, NoSession, Result, Type, Value};
use siding_values::{SqlState, cell, error};

use super::catalog::{Column, Constraint, Index, KeySource, Table};
use super::checks::RowCheck;
use super::layout::CellSource;
use super::row_version::RowVersion;
use crate::errors::from_store;

/// A value with more bytes than this is stored apart from its row.
pub const LARGE_VALUE_BYTES: usize = 32 << 10;

/// The same in an attachment column. A smaller value is not worth a file and a round trip.
pub const ATTACHMENT_BYTES: usize = 1 << 10;

/// In place of the tag of a value that cannot be read, so that not even its length is trusted.
const NO_TAG: u8 = u8::MAX;

/// What a table's own definition needs of a column's values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ByteUse {
    /// At most their length, and whether they are NULL.
    #[default]
    None,
    /// The expression of an index or a check reads them. That is skipped while they stay the same.
    Expression,
    /// They are a key, decide a scope, or are read by a generated column.
    Always,
}

/// Works out the [`ByteUse`] of each column. `key_columns` are those that decide the scope.
pub(crate) fn note_byte_uses(
    columns: &mut [Column],
    indexes: &[Arc<Index>],
    constraints: &[Arc<Constraint>],
    checks: &[RowCheck],
    mut key_columns: Vec<usize>,
) {
    let mut expressions = Vec::<&Expr>::new();
    for index in indexes {
        for part in &index.keys {
            match &part.source {
                KeySource::Column(position) => key_columns.push(*position),
                KeySource::Expression(expression, _) => expressions.push(&expression.bound),
            }
        }
        expressions.extend(index.predicate.iter().map(|predicate| &predicate.bound));
    }
    for check in checks {
        expressions.extend(check.parts.iter().chain(&check.calling_parts));
    }
    for key in constraints.iter().filter_map(|it| it.foreign_key()) {
        key_columns.extend(&key.columns);
    }
    let bytes_read_by = |expression: &Expr| {
        let mut positions = expression.columns();
        positions.retain(|position| expression.needs_bytes_of(*position));
        positions
    };
    for generated in columns.iter().filter_map(|it| it.generated.as_ref()) {
        key_columns.extend(bytes_read_by(&generated.bound));
    }

    for position in expressions.into_iter().flat_map(bytes_read_by) {
        columns[position].storage.byte_use = ByteUse::Expression;
    }
    for position in key_columns {
        columns[position].storage.byte_use = ByteUse::Always;
    }
}

/// A blob that a transaction's version of a row refers to.
pub(crate) enum HeldBlob {
    /// One that the transaction has written.
    Staged(StagedBlob),
    /// One that the row had, which a merge may overwrite before the transaction reads it.
    Stored(BlobPin),
}

impl HeldBlob {
    /// Whether `reference` refers to this blob.
    pub fn is_named_by(&self, reference: &BlobRef) -> bool {
        match self {
            Self::Staged(staged) => staged.reference(false).hash == reference.hash,
            Self::Stored(pin) => pin.id().hash == reference.hash,
        }
    }
}

impl std::fmt::Debug for HeldBlob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Staged(staged) => staged.fmt(formatter),
            Self::Stored(pin) => pin.id().fmt(formatter),
        }
    }
}

/// The row that some cells belong to, which is where their blobs are.
#[derive(Clone, Copy)]
pub(crate) struct Owner<'a> {
    pub table: &'a Table,
    pub row: RowId,
    /// What the transaction holds for its version of the row.
    pub held: &'a [Arc<HeldBlob>],
    /// Whether a read may wait for a peer. One that a merge or the list of conflicts makes may not.
    pub may_fetch: bool,
}

impl<'a> Owner<'a> {
    /// A stored row, of which only what is on this node can be read.
    pub fn local(table: &'a Table, row: RowId) -> Self {
        Self {
            table,
            row,
            held: &[],
            may_fetch: false,
        }
    }

    /// The blob that one of the row's cells refers to.
    pub fn blob(&self, reference: &BlobRef) -> Arc<HeldBlob> {
        if let Some(held) = self.held.iter().find(|it| it.is_named_by(reference)) {
            return Arc::clone(held);
        }
        let id = reference.id(self.table.key(self.row));
        Arc::new(HeldBlob::Stored(self.table.blobs().pin(id)))
    }

    /// The value that a reference stands for. `cell` is the whole of it, and `ty` its type.
    pub fn lazy_value(&self, reference: BlobRef, cell: &[u8], ty: &Type) -> Value {
        let source = self.source(reference);
        source.into_value(reference, tag_of(cell), ty)
    }

    /// Stands for a value that cannot be read. It gives `error` only if it is used, so that it can
    /// still be overwritten or deleted. It is identical to no value that can be read.
    pub fn stand_in(&self, reference: BlobRef, ty: &Type, error: Error) -> Value {
        let source = Source {
            failure: Some(error),
            ..self.source(reference)
        };
        source.into_value(reference, NO_TAG, ty)
    }

    fn source(&self, reference: BlobRef) -> Source {
        Source {
            blobs: Arc::clone(self.table.blobs()),
            blob: self.blob(&reference),
            is_attachment: reference.is_attachment,
            may_fetch: self.may_fetch,
            failure: None,
            is_awaited: false,
        }
    }
}

/// The tag of the value that a reference stands for.
fn tag_of(cell: &[u8]) -> u8 {
    *cell.last().expect("a reference ends with a tag")
}

/// Reads one blob for a [`Value::Large`].
#[derive(Debug)]
struct Source {
    blobs: Arc<Blobs>,
    blob: Arc<HeldBlob>,
    is_attachment: bool,
    may_fetch: bool,
    /// What every read gives, if the value could not be converted to its column's type.
    failure: Option<Error>,
    /// Whether it is to be written as a reference, with no bytes.
    is_awaited: bool,
}

impl Source {
    fn into_value(self, reference: BlobRef, tag: u8, ty: &Type) -> Value {
        let large = LargeValue {
            tag,
            length: reference.length as usize,
            hash: reference.hash,
            data_type: ty.clone(),
            source: Box::new(self),
        };
        large.into()
    }

    fn of(large: &LargeValue) -> &Self {
        let source: &dyn Any = &*large.source;
        source.downcast_ref().expect("only scans make large values")
    }

    fn unreadable(&self, id: &BlobId, reason: &str) -> Error {
        let row = Value::Uuid(id.row.row.0.to_be_bytes()).to_text(&Type::UUID, &NoSession);
        let state = if self.blobs.is_damaged(id) {
            "is damaged"
        } else {
            "is not on this node"
        };
        let detail = format!(
            "The value has {} bytes, and its _row_id is {row}.",
            id.length
        );
        if self.is_attachment {
            return error!(UNDEFINED_FILE, "an attachment {state}, and {reason}")
                .with_detail(detail)
                .with_hint("Try again when a node that has it is connected. siding.attachments shows which are here.");
        }
        Error::corrupt(format!("a large value {state}, and {reason}"))
            .with_detail(detail)
            .with_hint("It is fetched again when a node that has it is connected. Otherwise restore a backup, or overwrite the value.")
    }
}

impl BlobSource for Source {
    fn read(&self, context: &dyn Context) -> Result<Vec<u8>> {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        let id = match &*self.blob {
            HeldBlob::Staged(staged) => return staged.read().map_err(from_store),
            HeldBlob::Stored(pin) => pin.id(),
        };
        if !self.may_fetch {
            let bytes = self.blobs.read_local(&id).map_err(from_store)?;
            return bytes.ok_or_else(|| self.unreadable(&id, "it has yet to be fetched"));
        }
        match self.blobs.read(&id, &|| context.check_interrupt().is_err()) {
            Err(siding_store::Error::BlobUnavailable(reason)) => {
                context.check_interrupt()?;
                Err(self.unreadable(&id, &reason))
            }
            read => read.map_err(from_store),
        }
    }
}

/// Whether an error says that a value could not be read, rather than anything about the value.
pub(crate) fn is_unreadable(error: &Error) -> bool {
    let states = [
        SqlState::UNDEFINED_FILE,
        SqlState::DATA_CORRUPTED,
        SqlState::IO_ERROR,
    ];
    states.contains(&error.state)
}

/// The source of a generated value whose input could not be read.
#[derive(Debug)]
struct Unreadable(Error);

impl BlobSource for Unreadable {
    fn read(&self, _: &dyn Context) -> Result<Vec<u8>> {
        Err(self.0.clone())
    }
}

/// The [stand-in](Owner::stand_in) of a generated `column` whose input could not be read.
pub(crate) fn generated_stand_in(row: RowId, column: &Column, error: Error) -> Value {
    let name = [&row.0.to_be_bytes()[..], &column.oid.to_be_bytes()].concat();
    let large = LargeValue {
        tag: NO_TAG,
        length: 0,
        hash: blake3::hash(&name).into(),
        data_type: column.data_type.clone(),
        source: Box::new(Unreadable(error)),
    };
    large.into()
}

/// Whether a value only stands in for one that cannot be read.
pub fn is_stand_in(value: &Value) -> bool {
    matches!(value, Value::Large(large) if large.tag == NO_TAG)
}

/// The row with NULL for each stand-in, from which keys can be made.
pub(crate) fn without_stand_ins(row: &[Value]) -> Cow<'_, [Value]> {
    let mut known = Cow::Borrowed(row);
    for (position, value) in row.iter().enumerate() {
        if is_stand_in(value) {
            known.to_mut()[position] = Value::Null;
        }
    }
    known
}

/// Whether `new`, which is identical to the row's large value `old`, brings bytes that this node has
/// no sound copy of.
pub(crate) fn would_restore(old: &Value, new: &Value) -> bool {
    let Some((blobs, id)) = stored_blob(old) else {
        return false;
    };
    let is_same_blob = stored_blob(new).is_some_and(|(_, other)| other == id);
    !is_same_blob && !blobs.verify(&id).unwrap_or(false)
}

/// Stores the `bytes` of the attachment `old`, which this node lacks, and has them delivered. False if it is no attachment.
pub(crate) fn resupply(old: &Value, bytes: &Value) -> Result<bool> {
    let (Value::Large(large), Some((_, id))) = (old, stored_blob(old)) else {
        return Ok(false);
    };
    let source = Source::of(large);
    if source.is_attachment {
        let untagged = &cell::to_vec(bytes)[1..];
        source.blobs.resupply(id, untagged).map_err(from_store)?;
    }
    Ok(source.is_attachment)
}

/// The committed blob that a lazy value is read from.
fn stored_blob(value: &Value) -> Option<(&Blobs, BlobId)> {
    let Value::Large(large) = value else {
        return None;
    };
    let source: &dyn Any = &*large.source;
    let source = source.downcast_ref::<Source>()?;
    match &*source.blob {
        HeldBlob::Staged(_) => None,
        HeldBlob::Stored(pin) => Some((&source.blobs, pin.id())),
    }
}

/// Whether a large value can be read without a peer.
pub(crate) fn is_local(large: &LargeValue) -> bool {
    let source = Source::of(large);
    match &*source.blob {
        HeldBlob::Staged(_) => true,
        HeldBlob::Stored(pin) => source.blobs.has(&pin.id()),
    }
}

/// An old attachment as a value that an undo can write without its bytes. Whichever node has those supplies them later.
/// `None` if no row may be without them.
pub(crate) fn awaited(column: &Column, large: &LargeValue) -> Option<Value> {
    let old = Source::of(large);
    if !old.is_attachment || old.failure.is_some() || !column.may_lack_bytes() {
        return None;
    }
    let source = Source {
        blobs: Arc::clone(&old.blobs),
        blob: Arc::clone(&old.blob),
        failure: None,
        is_awaited: true,
        ..*old
    };
    let awaited = LargeValue {
        data_type: large.data_type.clone(),
        source: Box::new(source),
        ..*large
    };
    Some(awaited.into())
}

/// Whether [`awaited`] has made the value.
pub(crate) fn is_awaited(value: &Value) -> bool {
    let Value::Large(large) = value else {
        return false;
    };
    let source: &dyn Any = &*large.source;
    source
        .downcast_ref::<Source>()
        .is_some_and(|it| it.is_awaited)
}

/// Appends the reference that `large` was read from. It is right only in a cell of the same row.
pub(crate) fn write_reference(large: &LargeValue, out: &mut Vec<u8>) {
    let reference = BlobRef {
        hash: large.hash,
        length: large.length as u32,
        is_attachment: Source::of(large).is_attachment,
    };
    out.extend_from_slice(&reference.encode(large.tag));
}

/// The bytes of a blob that a stored cell refers to, which are fetched if need be.
pub(crate) fn read_stored(
    blobs: &Arc<Blobs>,
    id: BlobId,
    is_attachment: bool,
    context: &dyn Context,
) -> Result<Vec<u8>> {
    let source = Source {
        blobs: Arc::clone(blobs),
        blob: Arc::new(HeldBlob::Stored(blobs.pin(id))),
        is_attachment,
        may_fetch: true,
        failure: None,
        is_awaited: false,
    };
    source.read(context)
}

impl Table {
    /// Those of `columns` that can have a [missed attachment](Column::missed_attachment).
    pub(crate) fn raced_columns(&self, columns: impl Iterator<Item = usize>) -> Vec<usize> {
        let is_raced = |position: &usize| {
            let column = &self.columns[*position];
            column.is_attachment && column.storage.history.cells(column.oid).count() > 1
        };
        columns.filter(is_raced).collect()
    }

    /// Makes each of the `raced` columns of a row read as an error if its latest write is a missed
    /// attachment, and not as NULL or as the value before.
    pub(crate) fn hide_stale_values(
        &self,
        raced: &[usize],
        (id, version): (RowId, &RowVersion),
        row: &mut [Value],
    ) -> Result<()> {
        for &position in raced {
            let column = &self.columns[position];
            if version.change(column.storage.cell).is_none()
                && let Some(missed) = column.missed_attachment(&version.seen()?)
                && let Some(reference) = BlobRef::decode(&missed.value)
            {
                let (owner, error) = (version.owner(self, id), column.unfit_attachment());
                row[position] = owner.stand_in(reference, &column.data_type, error);
            }
        }
        Ok(())
    }

    /// Whether the stored entries of the index at `place` may have NULL for an attachment.
    pub(crate) fn is_index_contested(&self, place: usize) -> bool {
        let reads_contested = |position: &usize| {
            let column = &self.columns[*position];
            match &column.generated {
                Some(generated) => {
                    let inputs = generated.bound.columns();
                    inputs
                        .iter()
                        .any(|input| self.columns[*input].is_contested())
                }
                None => column.is_contested(),
            }
        };
        self.layout.indexes[place]
            .inputs
            .iter()
            .any(reads_contested)
    }

    pub(crate) fn blobs(&self) -> &Arc<Blobs> {
        let blobs = self.layout.blobs.as_ref();
        blobs.expect("a catalog with tables belongs to a store")
    }
}

impl Column {
    /// Whether a node can do without the bytes of this column's values.
    ///
    /// It is false for an attachment column only if another node has meanwhile changed its type, or
    /// indexed it. Nothing that a merge derives may depend on which bytes a node happens to have,
    /// so a merge then takes its attachments for NULL and lists them, until that is undone. See
    /// [`Column::is_contested`] for queries.
    pub(crate) fn may_lack_bytes(&self) -> bool {
        self.data_type.base().is(&Type::BYTEA)
            && self.storage.byte_use == ByteUse::None
            && self.generated.is_none()
    }

    /// Whether this is an attachment column whose bytes an index, a check, a generated column or a
    /// change of type needs, which only a race between nodes can bring about. Queries still get the
    /// bytes, so they must not trust what merges have derived from the column.
    pub(crate) fn is_contested(&self) -> bool {
        self.is_attachment && !self.may_lack_bytes() && self.generated.is_none()
    }

    /// Whether this cell is an attachment that a merge takes for NULL, and a query does not.
    pub(crate) fn is_contested_attachment(&self, bytes: &[u8]) -> bool {
        BlobRef::decode(bytes).is_some_and(|reference| {
            reference.is_attachment
                && !(self.reads_as_written(reference, bytes) && self.fits_attachment(bytes))
        })
    }

    /// Appends the cell for a value that a statement writes. If it is large, its bytes go to a blob
    /// that is added to `held`, and the result is a value that can take its place in memory.
    #[inline]
    pub(crate) fn store(
        &self,
        table: &Table,
        value: &Value,
        out: &mut Vec<u8>,
        held: &mut Vec<Arc<HeldBlob>>,
    ) -> Result<Option<Value>> {
        if is_awaited(value) {
            self.encode(value, out);
            return Ok(None);
        }
        debug_assert!(
            !value.is_lazy(),
            "a new write has its own copy of the bytes"
        );
        cell::write_conversion(self.storage.history.current(), out);
        let start = out.len();
        cell::encode(value, out);
        let length = out.len() - start - 1;
        // Peers can ask for any blob that a row refers to.
        if length <= ATTACHMENT_BYTES || table.is_local() {
            return Ok(None);
        }
        let is_attachment = self.is_attachment && self.may_lack_bytes();
        if !is_attachment && length <= LARGE_VALUE_BYTES {
            return Ok(None);
        }

        let staged = table.blobs().stage(&out[start + 1..]).map_err(from_store)?;
        let (reference, tag) = (staged.reference(is_attachment), out[start]);
        out.truncate(start);
        out.extend_from_slice(&reference.encode(tag));
        let blob = Arc::new(HeldBlob::Staged(staged));
        held.push(Arc::clone(&blob));
        let source = Source {
            blobs: Arc::clone(table.blobs()),
            blob,
            is_attachment,
            may_fetch: false,
            failure: None,
            is_awaited: false,
        };
        Ok(Some(source.into_value(reference, tag, &self.data_type)))
    }

    /// The value of a cell that holds `reference`, or `None` if it does not fit the column. It is
    /// lazy unless `loads` is set, or it must be converted.
    #[cold]
    pub(crate) fn read_large(
        &self,
        owner: &Owner,
        reference: BlobRef,
        bytes: &[u8],
        loads: bool,
    ) -> Result<Option<Value>> {
        let is_contested = self.is_contested_attachment(bytes);
        // No honest node writes an attachment to a column that is not one, so there are no bytes to wait for.
        if is_contested && !(owner.may_fetch && self.is_attachment) {
            return Ok(None);
        }
        let value = owner.lazy_value(reference, bytes, &self.data_type);
        if self.reads_as_written(reference, bytes) && !loads {
            return Ok(Some(value));
        }
        let converted = self.load_and_convert(&value, bytes);
        if !is_contested {
            return converted;
        }
        let error = match converted {
            Ok(Some(value)) => return Ok(Some(value)),
            Ok(None) => self.unfit_attachment(),
            Err(error) => error,
        };
        if loads {
            return Err(error);
        }
        Ok(Some(owner.stand_in(reference, &self.data_type, error)))
    }

    /// The attachment that is this column's latest write, if a `USING` on another node missed it.
    /// It is then in a cell that the column no longer reads.
    pub(crate) fn missed_attachment<'d>(&self, document: &'d Document) -> Option<&'d Cell> {
        let cells = self.storage.history.cells(self.oid);
        let written = cells.filter_map(|(cell, _)| document.cell(cell));
        let newest = written
            .filter(|it| !it.erased)
            .max_by_key(|it| it.version)?;
        let is_attachment = BlobRef::decode(&newest.value).is_some_and(|it| it.is_attachment);
        (is_attachment && newest.column != self.storage.cell).then_some(newest)
    }

    /// Reads the lazy `value` of the cell `bytes` as if it were small. `None` if it does not fit.
    fn load_and_convert(&self, value: &Value, bytes: &[u8]) -> Result<Option<Value>> {
        Ok(self.try_read(&Self::as_if_small(value, bytes)?).ok())
    }

    /// The cell `bytes`, with its lazy `value` in place of the reference.
    pub(crate) fn as_if_small(value: &Value, bytes: &[u8]) -> Result<Vec<u8>> {
        let (named, _) = cell::split_conversion(bytes);
        let mut inline = Vec::new();
        cell::write_conversion(named, &mut inline);
        inline.extend(inline_cell(value)?);
        Ok(inline)
    }

    fn unfit_attachment(&self) -> Error {
        let error = error!(
            DATATYPE_MISMATCH,
            "an attachment does not fit the type that another node gave column \"{}\"", self.name
        );
        error.with_hint("siding.conflicts lists the row. Get the bytes with siding.read_attachment, and then overwrite the value.")
    }

    fn fits_attachment(&self, bytes: &[u8]) -> bool {
        self.may_lack_bytes() && cell::surely_fits(tag_of(bytes), 0, &Type::BYTEA)
    }

    /// Whether a large value needs no conversion, and cannot turn out not to fit.
    pub(crate) fn reads_as_written(&self, reference: BlobRef, bytes: &[u8]) -> bool {
        let (named, _) = cell::split_conversion(bytes);
        let fits = !self.storage.retyped
            || cell::surely_fits(tag_of(bytes), reference.length as usize, &self.data_type);
        fits && self.storage.history.keeps_value(named)
    }
}

/// The cell that a lazy value would have if it were small, without a conversion.
fn inline_cell(value: &Value) -> Result<Vec<u8>> {
    let Value::Large(large) = value else {
        return Ok(cell::to_vec(value));
    };
    let mut bytes = large.source.read(&NoSession)?;
    bytes.insert(0, large.tag);
    Ok(bytes)
}
