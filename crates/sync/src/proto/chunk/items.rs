//! The walk through a chunk, which writes it and reads it.
//!
//! ```text
//! chunk         its tables, each with its columns and which kinds of item have them; its lanes
//! lane          scope, writer, and its transactions
//! transaction   version, and its items
//! item          the gap in positions, table, kind, row; each cell's stamp, form and the row that it names; the values
//! ```
//!
//! Rows come before values, since a foreign key follows from the row that it leads to.

use std::hint::select_unpredictable;

use siding_store::{ScopeId, WriterId};
use siding_values::cell::is_time;

use super::coder::{Coder, Odds};
use super::flat::{
    Entry, Form, KINDS, Kind, Layout, Link, Pools, SEAL_BYTES, Slot, Stamp, Transaction,
    VALUE_COLUMNS,
};
use super::keys::KeyOdds;
use super::models::{Loose, Ranked, Spread, Usual, first_turn_to};
use super::numbers::{NumberColumn, Numbers, Sort};
use super::rows::{Row, Rows, Use};
use super::stamps::{Earlier, Stamps};
use super::strings::{StringColumn, Texts, UuidColumn, Way};
use super::{FULL_COLUMNS, MAX_COLUMNS, MAX_ITEM_CELLS, MAX_ITEMS, MAX_SLOTS};
use crate::proto::manifest::Lane;

/// What a writer has found out about a column before it walks.
#[derive(Clone, Copy, Default)]
pub(super) struct Outline {
    pub id: u32,
    /// How many of the items of each kind have a cell in it.
    pub presence: [Presence; KINDS],
    /// Whether its values are the keys of its own row, of the row's parent, and of the row that a note names.
    pub is_key_of: [bool; RELATIONS],
    pub way: Way,
}

pub(super) const OWN: usize = 0;
pub(super) const PARENT: usize = 1;
pub(super) const NOTED: usize = 2;
pub(super) const RELATIONS: usize = 3;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Presence {
    #[default]
    None,
    Some,
    All,
}

#[derive(Default)]
struct Column {
    outline: Outline,
    /// For each kind of item, and for the cells that follow an item's first in this column.
    stamps: [Usual<Stamp>; KINDS + 1],
    /// For inserts, and for the others.
    forms: [Usual<Form>; 2],
    knows_relations: bool,
    targets: Usual<u32>,
    integers: NumberColumn,
    strings: Option<Box<StringColumn>>,
    uuids: Option<Box<UuidColumn>>,
}

/// A column that one kind of item may have.
struct Candidate {
    index: u32,
    id: u32,
    /// By how many columns the item has had so far. `None` if all items have it.
    is_present: Option<[Odds; 4]>,
}

pub(super) struct Table {
    pub id: u32,
    target: usize,
    columns: Vec<Column>,
    candidates: [Vec<Candidate>; KINDS],
    /// By the kind of the item before, if that is of this table and transaction.
    kinds: [[Odds; 2]; KINDS + 1],
}

/// All that has been learned so far.
pub(super) struct Walk {
    pub pools: Pools,
    pub numbers: Numbers,
    pub texts: Texts,
    rows: Rows,
    keys: KeyOdds,
    stamps: Stamps,
    loose: Loose,
    table_odds: Vec<TableOdds>,
    kinds: [[Odds; 2]; KINDS + 1],
    is_present: [[Odds; 4]; KINDS],
    known_stamps: [Ranked<Stamp>; KINDS + 1],
    known_forms: Ranked<Form>,
    signers: Ranked<[u8; 32]>,
    relations: [Odds; 1 << RELATIONS],
    is_known_key: Odds,
    has_same_scope: Odds,
    sizes: NumberColumn,
    gaps: Spread,
    scope: Option<ScopeId>,
    position: u64,
    /// The transaction's last item, and how many are still to come.
    last: Option<Entry>,
    items_to_come: usize,
    slots_left: usize,
}

/// The odds at one node of the tree of tables. A transaction's items are in the order of their tables, so much depends on
/// where the last one's lies, and on how many are to come.
#[derive(Clone, Copy)]
struct TableOdds {
    by_last: [Odds; 4],
    by_rest: [[Odds; 4]; 4],
}

impl Walk {
    pub(super) fn new(pools: Pools) -> Self {
        Self {
            pools,
            numbers: Numbers::new(),
            texts: Texts::new(),
            rows: Rows::new(),
            keys: KeyOdds::new(),
            stamps: Stamps::new(),
            loose: Loose::default(),
            table_odds: Vec::new(),
            kinds: [[Odds::UNKNOWN; 2]; KINDS + 1],
            is_present: [[Odds::UNKNOWN; 4]; KINDS],
            known_stamps: Default::default(),
            known_forms: Ranked::default(),
            signers: Ranked::default(),
            relations: [Odds::UNKNOWN; 1 << RELATIONS],
            is_known_key: Odds::LIKELY,
            has_same_scope: Odds::UNKNOWN,
            sizes: NumberColumn::default(),
            gaps: Spread::around(1),
            scope: None,
            position: 0,
            last: None,
            items_to_come: 0,
            slots_left: MAX_SLOTS,
        }
    }

    /// A number from 1 to `limit`. Here and below, `None` means that what is read makes no sense.
    pub(super) fn count(
        &mut self,
        coder: &mut impl Coder,
        limit: usize,
        given: usize,
    ) -> Option<usize> {
        let count = self.loose.code(coder, given.wrapping_sub(1) as u64);
        (count < limit as u64).then(|| count as usize + 1)
    }

    /// Each table's id and columns, in the order of their ids.
    pub(super) fn tables(
        &mut self,
        coder: &mut impl Coder,
        given: &[(u32, Vec<Outline>)],
    ) -> Option<Vec<Table>> {
        let mut tables = Vec::new();
        let (mut table_ids, mut column_ids) = (Loose::default(), Loose::default());
        let mut presence = [[[Odds::UNKNOWN; 4]; 3 * KINDS]; 2];
        let (mut next_table, mut columns_left) = (0, MAX_COLUMNS);
        for number in 0..self.count(coder, FULL_COLUMNS + 1, given.len())? {
            let (id, outlines) = given.get(number).map_or((0, &[][..]), |(id, it)| (*id, it));
            let id = code_next_id(coder, &mut table_ids, &mut next_table, id)?;
            let mut table = Table {
                id,
                target: self.rows.target(id.into()),
                columns: Vec::new(),
                candidates: Default::default(),
                kinds: [[Odds::UNKNOWN; 2]; KINDS + 1],
            };
            let count = self.count(coder, columns_left, outlines.len())?;
            columns_left -= count;
            let mut next_column = 0;
            for index in 0..count {
                let mut outline = outlines.get(index).copied().unwrap_or_default();
                outline.id = code_next_id(coder, &mut column_ids, &mut next_column, outline.id)?;
                let (odds, mut before) = (
                    &mut presence[usize::from(outline.id < VALUE_COLUMNS.start)],
                    0,
                );
                for (kind, candidates) in table.candidates.iter_mut().enumerate() {
                    before = coder
                        .tree(
                            &mut odds[3 * kind + before],
                            2,
                            outline.presence[kind] as u64,
                        )
                        .min(2) as usize;
                    if before != Presence::None as usize {
                        candidates.push(Candidate {
                            index: index as u32,
                            id: outline.id,
                            is_present: (before == Presence::Some as usize)
                                .then_some([Odds::UNKNOWN; 4]),
                        });
                    }
                }
                table.columns.push(Column {
                    outline,
                    ..Column::default()
                });
            }
            tables.push(table);
        }
        let closed = TableOdds {
            by_last: [Odds::NEVER; 4],
            by_rest: [[Odds::NEVER; 4]; 4],
        };
        let open = TableOdds {
            by_last: [
                Odds::of(50, 1),
                Odds::of(50, 1),
                Odds::of(50, 1),
                Odds::LIKELY,
            ],
            by_rest: [[Odds::UNKNOWN; 4]; 4],
        };
        let leaves = tables.len().next_power_of_two();
        self.table_odds = vec![closed; leaves];
        for number in 1..tables.len() {
            self.table_odds[first_turn_to(leaves | number)] = open;
        }
        Some(tables)
    }

    /// A lane, and how many transactions it has.
    pub(super) fn lane(
        &mut self,
        coder: &mut impl Coder,
        ((scope, writer), count): (Lane, usize),
    ) -> Option<(Lane, usize)> {
        let same = self
            .scope
            .filter(|last| coder.flag(&mut self.has_same_scope, *last == scope));
        let scope = same.unwrap_or_else(|| ScopeId(coder.bits(64, scope.0)));
        let writer = WriterId(coder.bits(64, writer.0));
        (self.scope, self.stamps.writer, self.position) = (Some(scope), writer, 0);
        Some(((scope, writer), self.count(coder, MAX_ITEMS, count)?))
    }

    pub(super) fn transaction(
        &mut self,
        coder: &mut impl Coder,
        given: Transaction,
    ) -> Option<Transaction> {
        let version = self
            .stamps
            .code_transaction(coder, &mut self.numbers, given.version);
        self.numbers.begin_transaction(version.time.micros);
        let items = self
            .numbers
            .code(coder, &mut self.sizes, given.items as i64) as usize;
        (self.last, self.items_to_come) = (None, items);
        (1..=MAX_ITEMS)
            .contains(&items)
            .then_some(Transaction { version, items })
    }

    /// An item. A reader's `slots` are empty at first.
    pub(super) fn item<C: Coder>(
        &mut self,
        coder: &mut C,
        tables: &mut [Table],
        given: Entry,
        slots: &mut Vec<Slot>,
    ) -> Option<Entry> {
        let next = self.position.wrapping_add(1);
        let gap = self
            .gaps
            .code(coder, given.position.wrapping_sub(next) as i64);
        self.position = next.wrapping_add_signed(gap);
        let number = self.code_table(coder, given.table);
        let table = &mut tables[number];
        let kind = self.code_kind(coder, (number, table), given.kind);
        let used = if kind == Kind::Insert {
            Use::Inserted
        } else {
            Use::Changed
        };
        let target = table.target;
        let row = self
            .rows
            .code(coder, &mut self.numbers, (target, used), given.row);
        let entry = Entry {
            position: self.position,
            table: number,
            kind,
            row: self.rows.id(row),
        };
        (self.last, self.items_to_come) = (Some(entry), self.items_to_come - 1);

        let mut named = Named {
            own: (target, row),
            parent: None,
            notes: Default::default(),
        };
        self.code_cells(coder, (table, kind), slots, &mut named)?;
        // An empty cell has the form of a mere tag.
        for slot in slots.iter_mut() {
            let column = &mut table.columns[slot.index as usize];
            self.code_value(coder, column, slot, &named)?;
        }
        (!slots.is_empty()).then_some(entry)
    }

    #[inline(always)]
    fn code_table<C: Coder>(&mut self, coder: &mut C, given: usize) -> usize {
        if C::SURVEYS {
            return given;
        }
        let rest = [0, 0, 1, 2, 2, 2, 3][self.items_to_come.min(6)] % 4;
        let leaves = self.table_odds.len();
        // A node is 1 followed by the turns that lead to it. So the last table's path has the nodes that its leaf begins with.
        let last_leaf = self.last.map_or(0, |it| leaves | it.table);
        let off_path = usize::from(self.last.is_some());
        let mut node = 1;
        for shift in (0..leaves.trailing_zeros()).rev() {
            let last_turn = last_leaf.wrapping_shr(shift);
            let context = select_unpredictable(last_turn >> 1 == node, 2 | last_turn & 1, off_path);
            let odds = &mut self.table_odds[node];
            let (own, wider) = (&mut odds.by_rest[rest][context], &mut odds.by_last[context]);
            let yes = coder.leaning_bit(own, wider, given.wrapping_shr(shift) & 1 == 1);
            node = node << 1 | usize::from(yes);
        }
        node ^ leaves
    }

    #[inline(always)]
    fn code_kind(
        &mut self,
        coder: &mut impl Coder,
        (number, table): (usize, &mut Table),
        given: Kind,
    ) -> Kind {
        let context = self
            .last
            .filter(|it| it.table == number)
            .map_or(KINDS, |it| it.kind as usize);
        let (own, wider) = (&mut table.kinds[context], &mut self.kinds[context]);
        let has = table.candidates.each_ref().map(|it| !it.is_empty());
        if has[0]
            && (!(has[1] || has[2])
                || coder.leaning_flag(&mut own[0], &mut wider[0], given == Kind::Insert))
        {
            Kind::Insert
        } else if has[1]
            && (!has[2] || coder.leaning_flag(&mut own[1], &mut wider[1], given == Kind::Update))
        {
            Kind::Update
        } else {
            Kind::Delete
        }
    }

    /// Which cells an item has, and all about them but their values.
    #[inline(always)]
    fn code_cells<C: Coder>(
        &mut self,
        coder: &mut C,
        (table, kind): (&mut Table, Kind),
        slots: &mut Vec<Slot>,
        named: &mut Named,
    ) -> Option<()> {
        let (kind, mut earlier) = (kind as usize, Earlier::default());
        let (mut next, mut present) = (0, 0);
        let candidates = &mut table.candidates[kind];
        self.slots_left = self.slots_left.checked_sub(candidates.len())?;
        for candidate in candidates {
            let is_given = !C::READS && slots.get(next).is_some_and(|it| it.column == candidate.id);
            if let Some(odds) = &mut candidate.is_present {
                if !coder.leaning_flag(
                    &mut odds[present % 4],
                    &mut self.is_present[kind][present % 4],
                    is_given,
                ) {
                    continue;
                }
                present += usize::from(present < 3 && VALUE_COLUMNS.contains(&candidate.id));
            }
            let (index, mut context) = (candidate.index, kind);
            let column = &mut table.columns[index as usize];
            loop {
                if C::READS {
                    slots.push(Slot {
                        column: candidate.id,
                        ..Slot::default()
                    });
                }
                let slot = slots.get_mut(next).filter(|_| next < MAX_ITEM_CELLS)?;
                (slot.index, next) = (index, next + 1);
                self.code_cell(coder, (column, context), &mut earlier, slot);
                if matches!(slot.form.layout(), Layout::Child | Layout::Note) {
                    self.code_link(coder, (table.id, column), slot, named);
                }
                if !slot.stamp.has(Stamp::HAS_MORE) {
                    break;
                }
                (self.slots_left, context) = (self.slots_left.checked_sub(1)?, KINDS);
            }
        }
        Some(())
    }

    #[inline(always)]
    fn code_cell<C: Coder>(
        &mut self,
        coder: &mut C,
        (column, context): (&mut Column, usize),
        earlier: &mut Earlier,
        slot: &mut Slot,
    ) {
        let loose = &mut self.loose;
        let Slot { stamp, form, .. } = *slot;
        slot.stamp = column.stamps[context].code(coder, stamp, |coder| {
            self.known_stamps[context].code(coder, stamp, |coder| {
                Stamp(loose.code(coder, stamp.0.into()) as u32)
            })
        });
        if slot.stamp.has_details() {
            self.stamps
                .code(coder, (&mut self.numbers, &mut self.pools), earlier, slot);
            if slot.stamp.has(Stamp::IS_SEALED) {
                slot.seal = code_seal(coder, &mut self.pools, &mut self.signers, slot.seal);
            }
        }
        if slot.stamp.has(Stamp::IS_EMPTY) {
            return;
        }
        let [first, other] = &mut column.forms;
        let (own, sibling) = if context == Kind::Insert as usize {
            (first, other)
        } else {
            (other, first)
        };
        slot.form = own.code(coder, form, |coder| {
            sibling.find(coder, form).unwrap_or_else(|| {
                self.known_forms
                    .code(coder, form, |coder| Form(loose.code(coder, form.0)))
            })
        });
    }

    /// The row that a child's location or a note names.
    #[inline(never)]
    fn code_link<C: Coder>(
        &mut self,
        coder: &mut C,
        (table, column): (u32, &mut Column),
        slot: &mut Slot,
        named: &mut Named,
    ) {
        let is_note = slot.form.layout() == Layout::Note;
        let given = match C::READS {
            true => Link {
                target: 0,
                row: siding_store::RowId(0),
            },
            false => self.pools.links[slot.value as usize],
        };
        let id = column.targets.code(coder, given.target, |coder| {
            coder.bits(32, given.target.into()) as u32
        });
        // A note does not say which table its row is in.
        let name = if is_note {
            1 << 63 | u64::from(table) << 31 ^ u64::from(id)
        } else {
            id.into()
        };
        let target = self.rows.target(name);
        let row = self
            .rows
            .code(coder, &mut self.numbers, (target, Use::Named), given.row);
        if C::READS {
            slot.value = self.pools.links.len() as i64;
            self.pools.links.push(Link {
                target: id,
                row: self.rows.id(row),
            });
        }
        if !is_note {
            named.parent = Some((target, row));
        } else if named.notes.len() < named.notes.inline_size() {
            named.notes.push((id, (target, row)));
        }
    }

    #[inline(always)]
    fn code_value<C: Coder>(
        &mut self,
        coder: &mut C,
        column: &mut Column,
        slot: &mut Slot,
        named: &Named,
    ) -> Option<()> {
        let layout = slot.form.layout();
        if layout == Layout::String {
            let way = column.outline.way;
            let strings = column
                .strings
                .get_or_insert_with(|| self.texts.begin_column(coder, way));
            let shared = (&mut self.numbers, &mut self.pools.strings);
            slot.value = self
                .texts
                .code(coder, shared, strings, slot.value as u32)?
                .into();
            return Some(());
        }
        if layout != Layout::Integer && layout != Layout::Uuid {
            return Some(());
        }
        if !std::mem::replace(&mut column.knows_relations, true) {
            let given = column
                .outline
                .is_key_of
                .iter()
                .rev()
                .fold(0, |all, it| all << 1 | u64::from(*it));
            let relations = coder.tree(&mut self.relations, RELATIONS as u32, given);
            column.outline.is_key_of =
                std::array::from_fn(|relation| relations >> relation & 1 == 1);
        }
        let keyed = named.row_of(&column.outline);
        if layout == Layout::Integer {
            slot.value = match keyed {
                Some((target, row)) => {
                    self.keys
                        .code(coder, &mut self.rows.targets[target].keys, row, slot.value)
                }
                None => {
                    let sort = if is_time(slot.form.tag()) {
                        Sort::Time
                    } else {
                        Sort::Plain
                    };
                    self.numbers
                        .code_value(coder, &mut column.integers, sort, slot.value)
                }
            };
            return Some(());
        }
        let given = slot.value as u32;
        let known =
            keyed.and_then(|(target, row)| self.rows.targets[target].keys.uuids.get(&row).copied());
        if let Some(known) = known.filter(|it| coder.flag(&mut self.is_known_key, *it == given)) {
            slot.value = known.into();
            return Some(());
        }
        let number = self.texts.code_uuid(
            coder,
            &mut self.pools.strings,
            column.uuids.get_or_insert_default(),
            given,
        )?;
        if let Some((target, row)) = keyed {
            self.rows.targets[target].keys.uuids.insert(row, number);
        }
        slot.value = number.into();
        Some(())
    }
}

/// The rows that an item names, each with its target.
struct Named {
    own: (usize, Row),
    parent: Option<(usize, Row)>,
    /// The first few, each after the column that has its key.
    notes: smallvec::SmallVec<[(u32, (usize, Row)); 8]>,
}

impl Named {
    /// The one whose key this column has.
    #[inline(always)]
    fn row_of(&self, column: &Outline) -> Option<(usize, Row)> {
        let noted = || {
            self.notes
                .iter()
                .find(|(id, _)| *id == column.id)
                .map(|(_, row)| *row)
        };
        match column.is_key_of {
            [true, ..] => Some(self.own),
            [_, true, _] if self.parent.is_some() => self.parent,
            [.., true] => noted(),
            _ => None,
        }
    }
}

/// One of a list of rising ids, of which `next` is the least that can come.
fn code_next_id(
    coder: &mut impl Coder,
    odds: &mut Loose,
    next: &mut u64,
    given: u32,
) -> Option<u32> {
    let gap = odds.code(coder, u64::from(given).wrapping_sub(*next));
    let id = u32::try_from(next.checked_add(gap)?).ok()?;
    *next = u64::from(id) + 1;
    Some(id)
}

/// A seal, by the number of their string. Only the catalog has any.
#[cold]
fn code_seal<C: Coder>(
    coder: &mut C,
    pools: &mut Pools,
    signers: &mut Ranked<[u8; 32]>,
    given: u32,
) -> u32 {
    let mut seal = [0; SEAL_BYTES];
    if !C::READS {
        seal.copy_from_slice(pools.strings.get(given));
    }
    let code_byte = |coder: &mut C, byte: u8| coder.bits(8, byte.into()) as u8;
    let (signer, signature) = seal
        .split_first_chunk_mut()
        .expect("a seal starts with its signer");
    *signer = signers.code(coder, *signer, |coder| {
        signer.map(|byte| code_byte(coder, byte))
    });
    for byte in signature {
        *byte = code_byte(coder, *byte);
    }
    if C::READS {
        pools.strings.add(&seal)
    } else {
        given
    }
}
