//! A definition as the cells of a document.
//!
//! ```text
//! 16        the kind of object
//! 17        present once it is dropped; the document stays, to name what late writes were meant for
//! 18        its rank among the parts of its table
//! 19        not stored: the time in the version of cell 16
//! 20        the settings of the session that wrote a CHECK, unless they are the usual ones
//! 21        whether a dropped function, which was kept because it is in use, has been replaced since
//! 22        the digest of a function as a superuser last wrote it; it is as good as whoever signed the cell
//! 23        the names of a dropped extension's functions (see `kept.rs`)
//! 24        the scopes of a function's earlier authors, if an earlier release's `ALTER FUNCTION` has signed their code anew
//! 25        present if it was given its name or its query with today's built-in names known (see `later_names.rs`)
//! 26        present if it is a column that was created in format 2
//! 27        the functions that are written out in an index or a generated column, each with its body of that time
//! 28        present once a table is local, which no other branch of a fork can then undo
//! 29        present once a column has been a sum
//! 30        the name of a table's or a column's merge policy, if it has been given one
//! 31        not stored: present if it is a function that was created in format 4
//! 32..      one for each field, or group of fields, as listed below
//! 96..      the spelling of the SQL in the cell 64 below (see `spelling.rs`)
//! 150, 160.. what the cell 128 below was given in a later step of the statement that created the object
//! 288..     what the cell 256 below was given when the object was created
//! 16384..   one for each label of an enum, for each check of a domain (empty once dropped), for each type that a column was created with,
//!           or for each change of a table's scope rule
//! 2^28..    one for each conversion of a column (see `schema/type_history.rs`)
//! ```
//!
//! Two nodes may create one object, and the second must not undo what the first has changed since. So a creation writes
//! to cells of its own, which count only where there is no change. For an enum's label or a domain's check that is the cell after its own.
//! Later steps of that statement, such as the NOT NULL that a primary key adds, rank between the two: they
//! beat another node's creation that lacks them, and lose to a change.
//!
//! Values are in postcard's format. Where a definition in memory has a column's position, the stored one has its OID.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;
use siding_store::{Cell, ColumnId, Document, RowId, RowKey, TableId, Version};
use siding_values::Type;
use siding_values::format_4::decode_either;

use super::identity::stable_hash;
use super::*;
use crate::schema::sums::SumCells;
use crate::schema::type_history::{Conversion, TypeHistory};

/// The store's table of definitions. A definition's row id is its OID.
pub(crate) const DEFINITIONS: TableId = TableId(1);

pub(crate) type Cells = BTreeMap<ColumnId, Vec<u8>>;

pub(crate) const KIND: ColumnId = ColumnId(16);
pub(crate) const DROPPED: ColumnId = ColumnId(17);
pub(crate) const RANK: ColumnId = ColumnId(18);
pub(crate) const CREATED_AT: ColumnId = ColumnId(19);
pub(crate) const SETTINGS: ColumnId = ColumnId(20);
pub(crate) const REVIVED: ColumnId = ColumnId(21);
pub(crate) const ENDORSEMENT: ColumnId = ColumnId(22);
pub(crate) const FUNCTIONS: ColumnId = ColumnId(23);
pub(crate) const EARLIER_AUTHORS: ColumnId = ColumnId(24);
pub(super) const FOLLOWS_BUILTIN: ColumnId = ColumnId(25);
pub(super) const OF_FORMAT_2: ColumnId = ColumnId(26);
pub(crate) const BODIES: ColumnId = ColumnId(27);
pub(crate) const IS_LOCAL: ColumnId = ColumnId(28);
const HAS_BEEN_SUM: ColumnId = ColumnId(29);
pub(crate) const MERGE: ColumnId = ColumnId(30);
pub(crate) const OF_FORMAT_4: ColumnId = ColumnId(31);
pub(super) const NAME: ColumnId = ColumnId(32);
/// A function's body and options, as listed below.
pub(crate) const ROUTINE: ColumnId = ColumnId(34);
/// A view's query, as listed below.
pub(super) const VIEW_QUERY: ColumnId = ColumnId(34);
/// A table's scope rule, as listed below.
pub(crate) const SCOPE: ColumnId = ColumnId(34);
/// The fields of a table's [`Replication`], which earlier releases did not write.
const MODE: ColumnId = ColumnId(44);
const OWN_RULE: ColumnId = ColumnId(45);
// 46 is taken: tables of 0.4.0 have such a cell.
/// A table's [`Priority`].
const PRIORITY: ColumnId = ColumnId(52);
const SET_ASIDE: ColumnId = ColumnId(53);
/// A table's retention rule. Only a table that has had one has the cell.
const RETENTION: ColumnId = ColumnId(70);
/// The [author](siding_values::Author) of a CHECK that calls users' functions, or of a column's volatile first default.
pub(crate) const AUTHOR: ColumnId = ColumnId(77);
/// A column that has this cell [replaces another](Storage::replaces_unwritten). Releases before 0.8.0 pass over it.
pub(crate) const REPLACES_UNWRITTEN: ColumnId = ColumnId(78);
/// An index's operators of exclusion.
const EXCLUSION: ColumnId = ColumnId(55);
/// A function's [`Aggregation`].
const AGGREGATION: ColumnId = ColumnId(54);
/// A function's owner.
const OWNER: ColumnId = ColumnId(60);
const PARTITIONED: ColumnId = ColumnId(61);
/// A view that has this cell [is a partition](View::is_partition).
const IS_PARTITION: ColumnId = PARTITIONED;
/// A generated column's expression, as listed below.
pub(crate) const GENERATED: ColumnId = ColumnId(40);
const FIELDS_AND_SPELLINGS: Range<u32> = 32..160;
const COMPLETION_OFFSET: u32 = 128;
const CREATION_OFFSET: u32 = 256;
pub(super) const FIRST_MEMBER: ColumnId = ColumnId(16384);
pub(super) const FIRST_CONVERSION: ColumnId = ColumnId(1 << 28);

pub(crate) fn key(oid: Oid) -> RowKey {
    RowKey::new(DEFINITIONS, RowId(oid.into()))
}

pub(crate) fn cells_of(document: &Document) -> Cells {
    let created_at = document
        .cell(KIND)
        .map(|cell| (CREATED_AT, to_bytes(&cell.version.time.micros)));
    let kind = document.value(KIND).unwrap_or_default();
    let mut cells = Cells::new();
    // A change comes before its creation's cell.
    for cell in document.columns() {
        let created = [COMPLETION_OFFSET, CREATION_OFFSET, 1]
            .map(|offset| ColumnId(cell.column.0.wrapping_sub(offset)));
        let is_meant = |it: &ColumnId| {
            [completion_cell(kind, *it), creation_cell(kind, *it)].contains(&Some(cell.column))
        };
        let column = created.into_iter().find(is_meant).unwrap_or(cell.column);
        cells.entry(column).or_insert_with(|| cell.value.to_vec());
    }
    cells.extend(created_at);
    format_2::translate(&mut cells);
    // A creation had no cells of its own then.
    if kind == [10] && document.cell(ColumnId(NAME.0 + CREATION_OFFSET)).is_none() {
        cells.insert(OF_FORMAT_4, Vec::new());
    }
    cells
}

/// Where the first value of a cell is stored, if not in that cell. `kind` is the value of [`KIND`].
///
/// A comment or a setting is never created, only set, so that always counts as a change.
fn creation_cell(kind: &[u8], cell: ColumnId) -> Option<ColumnId> {
    match kind {
        [8 | 9] if cell >= FIRST_MEMBER && cell.0.is_multiple_of(4) => Some(ColumnId(cell.0 + 1)),
        [11 | 14] => None,
        _ if FIELDS_AND_SPELLINGS.contains(&cell.0) => Some(ColumnId(cell.0 + CREATION_OFFSET)),
        _ => None,
    }
}

/// Where a later step of the statement that creates an object stores a field, if not in its cell.
fn completion_cell(kind: &[u8], cell: ColumnId) -> Option<ColumnId> {
    let is_field = FIELDS_AND_SPELLINGS.contains(&cell.0) && creation_cell(kind, cell).is_some();
    // What a materialized view reads decides who may hold its rows, so the latest word on it counts.
    let is_table = kind == [1];
    (is_field && !is_table || cell == ENDORSEMENT).then(|| ColumnId(cell.0 + COMPLETION_OFFSET))
}

/// The stored cells that can say what `cell` is: its own, and those of the creation. The first one counts.
pub(crate) fn cells_for(definition: &Document, cell: ColumnId) -> impl Iterator<Item = &Cell> {
    let kind = definition.value(KIND).unwrap_or_default();
    let places = [
        Some(cell),
        completion_cell(kind, cell),
        creation_cell(kind, cell),
    ];
    places.into_iter().filter_map(|it| definition.cell(it?))
}

/// The cells to write for a transaction's changes of one object, in their order. `seen` is its document.
/// Each change comes with the number of its statement, if that was DDL.
pub(crate) fn cells_to_write(seen: &Document, changes: &[(Option<usize>, Cells)]) -> Cells {
    let mut known = cells_of(seen);
    let mut written = Cells::new();
    let first = changes.first().filter(|_| known.is_empty());
    let creating_statement = first.and_then(|(statement, _)| *statement);
    for (statement, change) in changes {
        let is_creation = known.is_empty();
        let is_completion = statement.is_some() && *statement == creating_statement;
        let kind = change
            .get(&KIND)
            .or(known.get(&KIND))
            .cloned()
            .unwrap_or_default();
        for (&cell, value) in change {
            let is_new = known.insert(cell, value.clone()).is_none();
            let is_first = is_creation || is_new && cell >= FIRST_MEMBER;
            let place = if is_first {
                creation_cell(&kind, cell)
            } else {
                completion_cell(&kind, cell).filter(|_| is_completion)
            };
            written.insert(place.unwrap_or(cell), value.clone());
        }
    }
    format_2::keep_translation(&known, &mut written);
    written
}

pub(crate) fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("definitions serialise")
}

pub(crate) fn field<T: DeserializeOwned>(cells: &Cells, column: ColumnId) -> Option<T> {
    decode_either(cells.get(&column)?)
}

/// The same for an `Option` whose cell may be missing.
fn optional_field<T: DeserializeOwned>(cells: &Cells, column: ColumnId) -> Option<Option<T>> {
    cells
        .get(&column)
        .map_or(Some(None), |it| decode_either(it))
}

macro_rules! formats {
    ($($tag:literal $variant:ident($shape:ident $(, $extra:ident)*) { $($cell:literal: $($name:ident),+;)* })*) => {
        fn encode_fields(definition: &Definition) -> Cells {
            match definition {
                $(Definition::$variant(object) => Cells::from([
                    (KIND, vec![$tag]),
                    $((ColumnId($cell), to_bytes(&($(&object.$name,)+))),)*
                ]),)*
            }
        }

        fn decode_fields(oid: Oid, cells: &Cells) -> Option<Definition> {
            match cells.get(&KIND)?[..] {
                $([$tag] => {
                    $(let ($($name,)+) = field(cells, ColumnId($cell))?;)*
                    Some(Definition::$variant($shape { oid, $($($name,)+)* $($extra: Default::default(),)* }))
                })*
                _ => None,
            }
        }
    };
}

formats! {
    0 Schema(Schema) { 32: name; }
    1 Table(TableDefinition, merge, priority, replication, set_aside, partitioned, retention) { 32: name; 33: schema; 34: scope, scope_options; 35: options; 36: materialized; 37: ignores_foreign_keys; 38: advice; }
    2 Column(Column, merge) {
        32: name; 33: table; 34: number; 35: data_type; 36: collation; 37: not_null; 38: default; 39: identity;
        40: generated; 41: advice; 42: storage; 43: is_attachment;
    }
    3 Index(Index, exclusion) { 32: name; 33: table; 34: method, keys, include, predicate, unique, nulls_not_distinct; 35: options; }
    4 Constraint(Constraint) { 32: name; 33: table; 34: kind; 35: deferral; 36: validated; }
    5 Trigger(Trigger) {
        32: name; 33: table; 34: enabled;
        35: function, arguments, timing, events, columns, for_each_row, condition, old_table, new_table, deferral;
    }
    6 Sequence(Sequence) { 32: name; 33: schema; 34: data_type, start, increment, minimum, maximum, cycle; 35: cache; 36: owner; }
    7 View(View, is_partition) { 32: name; 33: schema; 34: query; 35: options; }
    8 Enum(Enum, labels) { 32: name; 33: schema; }
    9 Domain(Domain) { 32: name; 33: schema; 34: base, collation; 35: not_null; 36: default; 37: checks; }
    10 Function(Function) { 32: name; 33: schema; 34: routine; }
    11 Comment(Comment) { 32: object, part; 33: text; }
    12 Composite(Composite) { 32: name; 33: schema; 34: fields; }
    13 Extension(Extension) { 32: name; 33: schema; }
    14 Setting(Setting) { 32: name; 33: value; }
    15 Collation(Collation) { 32: name; 33: schema; 34: rules; }
    16 Policy(Policy) { 32: name; 33: table; 34: command, is_permissive, roles; 35: using; 36: check; }
}

/// For a part of a table, even one that cannot be decoded: the table, and whether the part is a column.
pub(super) fn owner(cells: &Cells) -> Option<(Oid, bool)> {
    match cells.get(&KIND)?[..] {
        [kind @ 2..=5] => Some((field(cells, ColumnId(33))?, kind == 2)),
        _ => None,
    }
}

/// The SQL in one cell.
pub(super) enum Texts<'a> {
    Expressions(Vec<&'a mut String>),
    Query(&'a mut ViewQuery),
}

/// Every cell that [`texts`] can give.
pub(super) const TEXT_CELLS: [ColumnId; 8] = [
    ColumnId(34),
    ColumnId(35),
    ColumnId(36),
    ColumnId(37),
    ColumnId(38),
    ColumnId(40),
    PRIORITY,
    RETENTION,
];

pub(super) fn spelling_of(cell: ColumnId) -> ColumnId {
    ColumnId(cell.0 + 64)
}

pub(crate) fn is_of_priority(cell: ColumnId) -> bool {
    cell == PRIORITY || cell == spelling_of(PRIORITY)
}

/// The SQL of a definition, by the cells that it is in.
pub(super) fn texts(definition: &mut Definition) -> Vec<(ColumnId, Texts<'_>)> {
    fn sql<'a>(expressions: impl IntoIterator<Item = &'a mut Expression>) -> Texts<'a> {
        Texts::Expressions(
            expressions
                .into_iter()
                .map(|expression| &mut expression.sql)
                .collect(),
        )
    }
    let texts = match definition {
        Definition::Table(TableDefinition {
            materialized: Some(it),
            ..
        }) => vec![(36, Texts::Query(&mut it.query))],
        Definition::Table(TableDefinition {
            priority,
            retention,
            ..
        }) => {
            let urgent = priority
                .iter_mut()
                .map(|it| (PRIORITY.0, &mut it.condition));
            let unless = retention.iter_mut().map(|it| (RETENTION.0, &mut it.unless));
            let conditions = urgent.chain(unless);
            Vec::from_iter(
                conditions.map(|(cell, sql)| (cell, Texts::Expressions(Vec::from_iter(sql)))),
            )
        }
        Definition::Column(column) => {
            vec![
                (38, Texts::Expressions(Vec::from_iter(&mut column.default))),
                (40, sql(&mut column.generated)),
            ]
        }
        Definition::Index(index) => vec![(34, sql(index.expressions_mut()))],
        Definition::Constraint(Constraint {
            kind: ConstraintKind::Check(check),
            ..
        }) => vec![(34, sql([check]))],
        Definition::Trigger(trigger) => vec![(
            35,
            Texts::Expressions(Vec::from_iter(&mut trigger.condition)),
        )],
        Definition::View(view) => vec![(34, Texts::Query(&mut view.query))],
        Definition::Policy(Policy { using, check, .. }) => {
            let conditions = [(35, using), (36, check)].into_iter();
            let queries = conditions.filter_map(|(cell, it)| Some((cell, &mut it.as_mut()?.query)));
            queries.map(|(cell, it)| (cell, Texts::Query(it))).collect()
        }
        Definition::Function(function) => {
            let parameters = function.routine.parameters.iter_mut();
            let defaults = parameters.filter_map(|parameter| parameter.default.as_mut());
            vec![(34, Texts::Expressions(defaults.collect()))]
        }
        Definition::Domain(domain) => {
            vec![
                (36, sql(&mut domain.default)),
                (
                    37,
                    sql(domain.checks.iter_mut().map(|check| &mut check.condition)),
                ),
            ]
        }
        _ => Vec::new(),
    };
    texts
        .into_iter()
        .map(|(cell, texts)| (ColumnId(cell), texts))
        .collect()
}

/// The cells of a definition whose columns are given by OID.
pub(crate) fn encode(definition: &Definition) -> Cells {
    let mut cells = encode_fields(definition);
    if let Definition::Table(TableDefinition { merge, .. })
    | Definition::Column(Column { merge, .. }) = definition
    {
        cells.extend(merge.map(|policy| (MERGE, to_bytes(&policy.name()))));
    }
    match definition {
        Definition::Table(table) => {
            cells.insert(MODE, to_bytes(&table.replication.mode));
            cells.insert(OWN_RULE, to_bytes(&table.replication.rule));
            cells.insert(PRIORITY, to_bytes(&table.priority));
            cells.insert(SET_ASIDE, to_bytes(&table.set_aside));
            if table.partitioned.is_some() {
                cells.insert(PARTITIONED, to_bytes(&table.partitioned));
            }
            cells.extend(table.retention.as_ref().map(|it| (RETENTION, to_bytes(it))));
            if table.replication.mode == Some(Mode::Local) {
                cells.insert(IS_LOCAL, Vec::new());
            }
        }
        Definition::View(view) if view.is_partition => {
            cells.insert(IS_PARTITION, to_bytes(&true));
        }
        Definition::Index(index) if index.is_exclusion() => {
            cells.insert(EXCLUSION, to_bytes(&Some(&index.exclusion)));
        }
        Definition::Function(function) => {
            let owner = function.routine.owner.as_ref();
            cells.extend(owner.map(|it| (OWNER, to_bytes(&Some(it)))));
            cells.extend(
                function
                    .routine
                    .aggregate
                    .as_ref()
                    .map(|it| (AGGREGATION, to_bytes(&Some(it)))),
            );
        }
        Definition::Enum(definition) => {
            cells.extend(
                definition
                    .labels
                    .iter()
                    .map(|label| (ColumnId(label.oid), to_bytes(label))),
            );
        }
        // The list in cell 37 is one node's. These keep what another has added or dropped meanwhile.
        Definition::Domain(domain) => {
            cells.extend(
                domain
                    .checks
                    .iter()
                    .map(|check| (ColumnId(check.oid), to_bytes(check))),
            );
        }
        Definition::Column(column) => {
            if column.has_been_sum() {
                cells.insert(HAS_BEEN_SUM, Vec::new());
            }
            let history = &column.storage.history;
            // A type that lost to another node's would otherwise leave no trace, though rows were
            // written under it.
            if history.last_type().is_none() {
                cells.insert(type_marker(&column.data_type), Vec::new());
            }
            for conversion in history.all() {
                let cell = ColumnId(FIRST_CONVERSION.0 + conversion.id.get());
                cells.insert(cell, to_bytes(conversion));
            }
        }
        _ => {}
    }
    cells
}

/// The cell whose version records one change of a table's scope rule. `change` tells it from all others.
pub(crate) fn scoping_marker(change: &impl Serialize) -> ColumnId {
    ColumnId(FIRST_MEMBER.0 + stable_hash(change) as u32 % (1 << 27))
}

/// Whether the table with these cells has ever had its scope rule changed.
pub(super) fn has_scoping_marker(table: &Cells) -> bool {
    table.range(FIRST_MEMBER..).next().is_some()
}

/// The transactions that have changed the scope rule of this definition, if it is a table's.
pub(crate) fn scopings(definition: &Document) -> impl Iterator<Item = Version> {
    let is_table = definition.value(KIND) == Some(&[1]);
    definition
        .columns()
        .filter(move |cell| is_table && cell.column >= FIRST_MEMBER)
        .map(|cell| cell.version.transaction())
}

/// The cells that say what a function does, or what a trigger calls, with which rows and on which table.
/// For a column it is one that only its creation writes.
pub(crate) fn code_cells(definition: &Document) -> impl Iterator<Item = &Cell> {
    let columns: &[u32] = match definition.value(KIND) {
        Some([5]) => &[33, 35, 35 + 64],
        Some([10]) => &[EARLIER_AUTHORS.0, 34, 34 + 64],
        _ => &[34],
    };
    columns
        .iter()
        .filter_map(|it| cells_for(definition, ColumnId(*it)).next())
}

fn type_marker(data_type: &Type) -> ColumnId {
    ColumnId(
        FIRST_MEMBER.0 + stable_hash(&(data_type.oid(), data_type.typmod())) as u32 % (1 << 27),
    )
}

/// `None` for cells that make no definition, which the catalog then does without.
pub(crate) fn decode(oid: Oid, cells: &Cells) -> Option<Definition> {
    let mut definition = decode_fields(oid, cells)?;
    if let Definition::Table(TableDefinition { merge, .. })
    | Definition::Column(Column { merge, .. }) = &mut definition
    {
        *merge = field::<String>(cells, MERGE).and_then(|name| MergePolicy::named(&name));
    }
    let members = cells.range(FIRST_MEMBER..);
    match &mut definition {
        Definition::View(view) => view.is_partition = cells.contains_key(&IS_PARTITION),
        Definition::Index(index) => {
            index.exclusion = optional_field(cells, EXCLUSION)?.unwrap_or_default()
        }
        Definition::Function(function) => {
            function.routine.owner = optional_field(cells, OWNER)?;
            function.routine.aggregate = optional_field(cells, AGGREGATION)?
        }
        Definition::Table(table) => {
            table.replication = Replication {
                mode: optional_field(cells, MODE)?,
                rule: optional_field(cells, OWN_RULE)?,
            };
            table.priority = optional_field(cells, PRIORITY).flatten();
            table.partitioned = optional_field(cells, PARTITIONED).flatten();
            table.set_aside = optional_field(cells, SET_ASIDE).flatten();
            table.retention = field(cells, RETENTION);
            // The other branch of a fork may have written a scope rule since.
            if cells.contains_key(&IS_LOCAL) {
                (table.scope, table.replication.mode) = (ScopeRule::Local, Some(Mode::Local));
            } else if table.replication.mode == Some(Mode::Depots) {
                table.scope = ScopeRule::Depots;
            }
        }
        Definition::Enum(definition) => {
            definition.labels = members
                .filter_map(|(_, bytes)| decode_either(bytes))
                .collect();
            definition.labels.sort_by(|left, right| {
                let by_order = left.order.total_cmp(&right.order);
                by_order.then_with(|| left.tiebreak().cmp(right.tiebreak()))
            });
        }
        Definition::Domain(domain) => {
            for (cell, bytes) in members {
                let place = domain.checks.iter().position(|check| check.oid == cell.0);
                match (decode_either::<DomainCheck>(bytes), place) {
                    (Some(check), Some(place)) => domain.checks[place] = check,
                    (Some(check), None) => domain.checks.push(check),
                    (None, Some(place)) => _ = domain.checks.remove(place),
                    (None, None) => {}
                }
            }
            for place in 0..domain.checks.len() {
                let (earlier, rest) = domain.checks.split_at_mut(place);
                let is_taken = |name: &str| earlier.iter().any(|other| other.name == name);
                rest[0].name = super::resolve::free_name(&rest[0].name, rest[0].oid, is_taken);
            }
        }
        Definition::Column(column) => {
            let conversions = cells
                .range(FIRST_CONVERSION..)
                .filter_map(|(_, bytes)| decode_either::<Conversion>(bytes))
                .filter(Conversion::is_well_formed);
            let history = TypeHistory::new(conversions.map(Arc::new).collect());
            if let Some(data_type) = history.last_type() {
                column.data_type = data_type.clone();
            }
            column.storage.cell = history.cell(oid);
            column.storage.history = history;
            if cells.contains_key(&HAS_BEEN_SUM) {
                column.storage.sum = Some(SumCells::of(column));
            }
            column.storage.replaces_unwritten = cells.contains_key(&REPLACES_UNWRITTEN);
            column.storage.retyped = members.count() > 1 || column.storage.replaces_unwritten;
            let has_other_types = cells.range(FIRST_MEMBER..FIRST_CONVERSION).count() > 1;
            match cells.contains_key(&OF_FORMAT_2) {
                true => column.storage.was_cast_in_format_2 = has_other_types,
                false => column.storage.has_rival_type = has_other_types,
            }
        }
        _ => {}
    }
    Some(definition)
}

/// Renumbers every column that a definition mentions. `map` is given the table and the column. False if it failed on one.
pub(crate) fn map_columns(
    definition: &mut Definition,
    map: impl Fn(Oid, usize) -> Option<usize>,
) -> bool {
    let heading = definition.heading();
    let table = if heading.is_part() {
        heading.parent
    } else {
        heading.oid
    };
    let mut lists: Vec<(Oid, &mut [usize])> = Vec::new();
    let mut expressions: Vec<&mut Expression> = Vec::new();
    match definition {
        Definition::Table(TableDefinition {
            scope: ScopeRule::Column(column),
            ..
        }) => {
            lists.push((table, std::slice::from_mut(column)));
        }
        Definition::Column(column) => expressions.extend(&mut column.generated),
        Definition::Index(index) => {
            for key in &mut index.keys {
                match &mut key.source {
                    KeySource::Column(column) => lists.push((table, std::slice::from_mut(column))),
                    KeySource::Expression(expression, _) => expressions.push(expression),
                }
            }
            lists.push((table, &mut index.include));
            expressions.extend(&mut index.predicate);
        }
        Definition::Constraint(Constraint {
            kind: ConstraintKind::Check(condition),
            ..
        }) => expressions.push(condition),
        Definition::Constraint(Constraint {
            kind: ConstraintKind::ForeignKey(key),
            ..
        }) => {
            lists.push((table, &mut key.columns));
            lists.push((table, &mut key.on_delete_columns));
            lists.push((key.parent, &mut key.parent_columns));
        }
        Definition::Trigger(trigger) => lists.push((table, &mut trigger.columns)),
        _ => {}
    }

    let mut complete = true;
    let mut map = |table, column| {
        let mapped = map(table, column);
        complete &= mapped.is_some();
        mapped.unwrap_or_default()
    };
    for (table, list) in lists {
        list.iter_mut()
            .for_each(|column| *column = map(table, *column));
    }
    expressions
        .into_iter()
        .for_each(|expression| expression.bound.map_columns(|column| map(table, column)));
    complete
}
