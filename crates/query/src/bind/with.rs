//! Binding WITH clauses, and references to their queries.

use std::collections::BTreeSet;
use std::rc::Rc;

use siding_syntax::ast::{self, DataStatement, QueryBody, SetOperator};
use siding_syntax::visit::{Visitor, walk_source};
use siding_values::{Field, Result, Text, Type, bail};

use super::call::check_equality;
use super::query::{shared_type, slots_of};
use super::scope::{Column, Item, Level};
use super::{Binder, COPY_ALLOWANCE, Output, at};
use crate::plan::{CommonScan, CommonTable, JoinKind, Node, Slot, Step};

/// A query that a WITH clause has named.
#[derive(Clone)]
pub struct NamedQuery {
    name: Text,
    meaning: Meaning,
    columns: Vec<Column>,
    references: usize,
    /// How many of its last columns SEARCH and CYCLE have added, while its own recursive term is bound.
    added: usize,
    /// Those columns, as that term reads them.
    trail: Vec<Column>,
    /// Its text, if it is NOT MATERIALIZED and can be. Each reference but the first then binds that again.
    repeatable: Option<Rc<ast::CommonTable>>,
}

impl NamedQuery {
    fn new(name: Text, meaning: Meaning, columns: Vec<Column>) -> Self {
        Self {
            name,
            meaning,
            columns,
            references: 0,
            added: 0,
            trail: Vec::new(),
            repeatable: None,
        }
    }
}

#[derive(Clone)]
enum Meaning {
    Bound {
        id: usize,
        outer: Vec<Slot>,
    },
    /// A write without RETURNING.
    NoRows,
    /// A recursive query, as its recursive term sees it.
    Work {
        generation: Slot,
    },
    /// A recursive query, as the rest of itself sees it.
    Unfinished,
}

impl Binder<'_> {
    pub(super) fn with(&mut self, with: &ast::With) -> Result<()> {
        for table in in_binding_order(with)? {
            self.common_table(table, with.recursive)
                .map_err(at(table.position))?;
        }
        Ok(())
    }

    fn common_table(&mut self, table: &ast::CommonTable, recursive: bool) -> Result<()> {
        let name = Text::new(&table.name);
        if self
            .level()
            .named_queries
            .iter()
            .any(|known| known.name == name)
        {
            bail!(
                DUPLICATE_ALIAS,
                "WITH query name \"{name}\" specified more than once"
            );
        }
        let output = match &table.statement {
            DataStatement::Query(query) if recursive => self.recursive(table, query)?,
            DataStatement::Query(query) => self.query(query)?,
            DataStatement::Merge(_) => {
                bail!(FEATURE_NOT_SUPPORTED, "MERGE not supported in WITH query")
            }
            _ if self.levels.len() > 1 => {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "WITH clause containing a data-modifying statement must be at the top level"
                )
            }
            write => self.statement(write)?,
        };
        if (table.search.is_some() || table.cycle.is_some())
            && !matches!(output.node.step, Step::Recursive { .. })
        {
            bail!(SYNTAX_ERROR, "WITH query is not recursive");
        }
        let Output { node, mut columns } = self.put_in_slots(output, &name)?;
        rename(&mut columns, &table.columns, "WITH query", &name)?;
        let is_query = matches!(table.statement, DataStatement::Query(_));
        let mut inline =
            is_query && table.materialized != Some(true) && !self.is_volatile(&node, []);
        node.walk(&mut |node| inline &= !matches!(node.step, Step::Lock(_)));
        let mut outer = node.outer_reads([]);
        if !outer.is_empty() && self.is_volatile(&node, []) {
            outer.push(self.restart_slot());
        }
        // A slot with no name stands for a round of an outer recursion, which may be named only once.
        let reads_only_columns = outer.iter().all(|slot| !self.slots[*slot].name.is_empty());
        let is_repeatable =
            inline && reads_only_columns && !recursive && table.materialized == Some(false);
        let meaning = match is_query || !columns.is_empty() {
            true => Meaning::Bound {
                id: self.common_tables.len(),
                outer,
            },
            false => Meaning::NoRows,
        };
        self.common_tables.push(Some(CommonTable {
            name: name.clone(),
            node,
            slots: slots_of(&columns),
            inline,
            is_rechecked: false,
        }));
        self.level().named_queries.push(NamedQuery {
            repeatable: is_repeatable.then(|| Rc::new(table.clone())),
            ..NamedQuery::new(name, meaning, columns)
        });
        Ok(())
    }

    /// Binds a query that is NOT MATERIALIZED once more, with only that in sight which was where it is defined.
    fn bind_again(&mut self, table: &ast::CommonTable, alias: &str) -> Result<(Node, Item)> {
        let DataStatement::Query(query) = &table.statement else {
            unreachable!("a write is never inlined");
        };
        let place_in = |level: &Level| {
            level
                .named_queries
                .iter()
                .position(|it| it.name == table.name.as_str())
        };
        let mut levels = self.levels.iter().enumerate().rev();
        let (depth, place) = levels
            .find_map(|(depth, level)| Some((depth, place_in(level)?)))
            .expect("the query is in sight");
        let inner_levels = self.levels.split_off(depth + 1);
        let later_queries = self.level().named_queries.split_off(place);
        let item_count = self.level().items.len();
        let first_visible = std::mem::replace(&mut self.level().first_visible, item_count);
        let was_repeated = std::mem::replace(&mut self.in_repeated_view, true);
        let output = self.query(query)?;
        self.in_repeated_view = was_repeated;
        self.level().first_visible = first_visible;
        self.level().named_queries.extend(later_queries);
        self.levels.extend(inner_levels);

        let Output { node, mut columns } = self.put_in_slots(output, alias)?;
        rename(&mut columns, &table.columns, "WITH query", &table.name)?;
        Ok((node, Item::new(alias, columns)))
    }

    fn restart_slot(&mut self) -> Slot {
        if let Some(slot) = self.level().restart {
            return slot;
        }
        let slot = self.new_slot("", "", Type::INT8);
        *self.level().restart.insert(slot)
    }

    /// Binds a query of WITH RECURSIVE, which need not refer to itself.
    fn recursive(&mut self, table: &ast::CommonTable, query: &ast::Query) -> Result<Output> {
        let name = Text::new(&table.name);
        let unfinished = NamedQuery::new(name, Meaning::Unfinished, Vec::new());
        self.level().named_queries.push(unfinished);
        let depth = self.levels.len() - 1;
        let is_bare = query.order_by.is_empty() && query.limit.is_none() && query.offset.is_none();
        let output = match &query.body {
            QueryBody::SetOperation {
                operator: SetOperator::Union,
                all,
                operands,
            } if is_bare && query.locking.is_empty() => self.within(&query.with, |binder| {
                binder.recursive_union(table, depth, *all, operands)
            })?,
            _ => self.query(query)?,
        };
        self.level().named_queries.pop();
        Ok(output)
    }

    /// A recursive term's anonymous rows are given the seed's fields, which must not round or cut them.
    fn drop_field_modifiers(&mut self, column: &mut Column) {
        let ty = &column.expr.ty;
        if let Some(fields) = ty.fields().filter(|_| ty.is(&Type::RECORD)) {
            let open = |field: &Field| Field::new(&field.name, field.ty.without_typmod());
            let ty = Type::new_record(fields.iter().map(open).collect());
            *column = self.new_column("", &column.name, ty);
        }
    }

    /// Lets the columns take any row in which a recursive term gives other rows than the seed. Says whether there were
    /// such: then the term must be bound again, since it has taken its own rows for the seed's.
    fn open_unlike_rows(&mut self, columns: &mut [Column], term: &Output) -> Result<bool> {
        let is_open = |ty: &Type| {
            let row = ty.element().unwrap_or_else(|| ty.clone());
            row.is(&Type::RECORD) && row.fields().is_none()
        };
        let mut has_opened = false;
        for (column, later) in columns.iter_mut().zip(&term.columns) {
            let shared = shared_type([&column.expr.ty, &later.expr.ty].into_iter(), "UNION")?;
            if shared.is(&column.expr.ty) && is_open(&shared) && !is_open(&column.expr.ty) {
                *column = self.new_column("", &column.name, shared);
                has_opened = true;
            }
        }
        Ok(has_opened)
    }

    fn recursive_union(
        &mut self,
        table: &ast::CommonTable,
        depth: usize,
        all: bool,
        operands: &[ast::Query],
    ) -> Result<Output> {
        let (last, seeds) = operands.split_last().expect("a set operation has operands");
        let mut seeds = seeds
            .iter()
            .map(|seed| self.query(seed))
            .collect::<Result<Vec<_>>>()?;
        let mut columns = self.shared_columns(&seeds, "UNION")?;
        rename(&mut columns, &table.columns, "WITH query", &table.name)?;
        let (generation, declared) = (self.new_slot("", "", Type::INT8), columns.len());
        if table.search.is_some() || table.cycle.is_some() {
            seeds = seeds
                .into_iter()
                .map(|seed| self.with_trail(table, seed, &columns, None))
                .collect::<Result<_>>()?;
            columns = self.shared_columns(&seeds, "UNION")?;
        }
        for column in &mut columns[..declared] {
            self.drop_field_modifiers(column);
        }
        let own = self.levels[depth].named_queries.len() - 1;
        let bind_term = |binder: &mut Self, columns: &[Column]| {
            let named = &mut binder.levels[depth].named_queries[own];
            (named.meaning, named.columns) = (Meaning::Work { generation }, columns.to_vec());
            (named.added, named.references) = (columns.len() - declared, 0);
            binder.query(last)
        };
        let mut term = bind_term(self, &columns)?;
        let recurses = self.levels[depth].named_queries[own].references > 0;
        while recurses && self.open_unlike_rows(&mut columns[..declared], &term)? {
            // This is a copy, like a view's second use, since nested recursions would double the work at each level.
            let was_repeated = std::mem::replace(&mut self.in_repeated_view, true);
            term = bind_term(self, &columns)?;
            self.in_repeated_view = was_repeated;
        }
        if self.levels[depth].named_queries[own].references == 0 && columns.len() == declared {
            seeds.push(term);
            return self.set_operation(SetOperator::Union, all, seeds);
        }
        check_term(&term, &columns[..declared], generation, &table.name)?;
        if columns.len() > declared {
            let trail = std::mem::take(&mut self.levels[depth].named_queries[own].trail);
            super::search::check_term(last, &table.name)?;
            term = self.with_trail(table, term, &columns[..declared], Some(trail))?;
        }
        if !all {
            columns
                .iter()
                .try_for_each(|column| check_equality(&column.expr.ty))?;
        }
        let seeds = seeds
            .into_iter()
            .map(|seed| self.write_to(seed, &columns))
            .collect::<Result<_>>()?;
        let inputs = vec![
            Node::new(Step::Append, seeds),
            self.write_to(term, &columns)?,
        ];
        Ok(Output {
            node: Node::new(
                Step::Recursive {
                    all,
                    generation,
                    slots: slots_of(&columns),
                },
                inputs,
            ),
            columns,
        })
    }

    /// Reads the query that a WITH clause in sight calls `name`, if there is one.
    pub(super) fn named_query(&mut self, name: &str, alias: &str) -> Result<Option<(Node, Item)>> {
        let mut in_sight = self
            .levels
            .iter_mut()
            .rev()
            .flat_map(|level| &mut level.named_queries);
        let Some(named) = in_sight.find(|named| named.name == name) else {
            return Ok(None);
        };
        named.references += 1;
        // Such queries may double at each level. Rather than be refused for that, the statement shares their rows.
        let has_room = self.copies_left.get() > COPY_ALLOWANCE / 10 * 9 + self.reread.get();
        if let Some(table) = named.repeatable.clone()
            && named.references > 1
            && has_room
        {
            return self.bind_again(&table, alias).map(Some);
        }
        let NamedQuery {
            name,
            meaning,
            mut columns,
            references,
            added,
            ..
        } = named.clone();
        // The first reference has the query's own slots, so that the query can take its place if it is the only one.
        if references > 1 || matches!(meaning, Meaning::Work { .. }) {
            for column in &mut columns {
                let slot = self.new_slot_for(alias, &column.name, &column.expr);
                column.expr = self.read(slot);
            }
        }
        let (slots, trail) = (slots_of(&columns), columns.split_off(columns.len() - added));
        let mut in_sight = self
            .levels
            .iter_mut()
            .rev()
            .flat_map(|level| &mut level.named_queries);
        in_sight
            .find(|named| named.name == name)
            .expect("it was just found")
            .trail
            .clone_from(&trail);
        let node = match meaning {
            Meaning::Bound { id, outer } => {
                let table = self.common_tables[id]
                    .as_mut()
                    .expect("nothing is dropped before planning");
                table.inline &= references == 1;
                Node {
                    height: table.node.height + 1,
                    ..Node::leaf(Step::Common(CommonScan {
                        id,
                        name,
                        slots,
                        outer,
                    }))
                }
            }
            Meaning::Work { generation } if references == 1 => Node::leaf(Step::Work {
                name,
                generation,
                slots,
            }),
            Meaning::Work { .. } => {
                bail!(
                    INVALID_RECURSION,
                    "recursive reference to query \"{name}\" must not appear more than once"
                )
            }
            Meaning::NoRows => bail!(
                FEATURE_NOT_SUPPORTED,
                "WITH query \"{name}\" does not have a RETURNING clause"
            ),
            Meaning::Unfinished => bail!(
                INVALID_RECURSION,
                "recursive query \"{name}\" does not have the form non-recursive-term UNION [ALL] recursive-term"
            ),
        };
        Ok(Some((
            node,
            Item {
                hidden: trail,
                ..Item::new(alias, columns)
            },
        )))
    }
}

/// Under RECURSIVE a query may read later ones, which must then be bound before it.
fn in_binding_order(with: &ast::With) -> Result<Vec<&ast::CommonTable>> {
    if !with.recursive || with.tables.len() == 1 {
        return Ok(with.tables.iter().collect());
    }
    let mut waiting: Vec<_> = with
        .tables
        .iter()
        .map(|table| (table, TableNames::in_statement(&table.statement)))
        .collect();
    let mut order = Vec::new();
    while !waiting.is_empty() {
        let is_ready = |(table, reads): &(&ast::CommonTable, TableNames)| {
            waiting
                .iter()
                .all(|(other, _)| other.name == table.name || !reads.0.contains(&other.name))
        };
        let Some(next) = waiting.iter().position(is_ready) else {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "mutual recursion between WITH items is not implemented"
            );
        };
        order.push(waiting.remove(next).0);
    }
    Ok(order)
}

/// The unqualified names in the FROM clauses of a query.
#[derive(Default)]
struct TableNames(BTreeSet<String>);

impl TableNames {
    fn in_statement(statement: &DataStatement) -> Self {
        let mut names = Self::default();
        if let DataStatement::Query(query) = statement {
            names.query(&mut query.clone());
        }
        names
    }
}

impl Visitor for TableNames {
    fn source(&mut self, source: &mut ast::FromItem) {
        match source {
            ast::FromItem::Table { name, .. } => self
                .0
                .extend(name.schema.is_none().then(|| name.name.clone())),
            _ => walk_source(self, source),
        }
    }
}

/// Checks that a recursive term has the seed's types, and that it is monotonic as PostgreSQL demands.
fn check_term(term: &Output, columns: &[Column], generation: Slot, name: &str) -> Result<()> {
    if term.columns.len() != columns.len() {
        bail!(
            SYNTAX_ERROR,
            "each UNION query must have the same number of columns"
        );
    }
    for (number, (seed, later)) in (1..).zip(columns.iter().zip(&term.columns)) {
        let (seed, overall) = (
            &seed.expr.ty,
            shared_type([&seed.expr.ty, &later.expr.ty].into_iter(), "UNION")?,
        );
        if !seed.is(&overall) || seed.typmod() != overall.typmod() {
            let (seed, overall) = (seed.full_name(), overall.full_name());
            bail!(
                DATATYPE_MISMATCH,
                "recursive query \"{name}\" column {number} has type {seed} in non-recursive term but type {overall} overall"
            );
        }
    }
    let recurses = |node: &Node| node.outer_reads([]).contains(&generation);
    let mut within = None;
    term.node.walk(&mut |node| match &node.step {
        Step::Aggregate(aggregate) if !aggregate.calls.is_empty() && recurses(node) => {
            within = Some("an aggregate")
        }
        Step::Join(join) if join.kind == JoinKind::Left && recurses(&node.inputs[1]) => {
            within = Some("an outer join");
        }
        Step::Join(join) if join.kind == JoinKind::Full && recurses(node) => {
            within = Some("an outer join")
        }
        Step::Filter(conditions)
            if conditions
                .iter()
                .any(|it| it.columns().contains(&generation)) =>
        {
            within = Some("a subquery");
        }
        _ => {}
    });
    match within {
        Some(place) => {
            bail!(
                INVALID_RECURSION,
                "recursive reference to query \"{name}\" must not appear within {place}"
            )
        }
        None => Ok(()),
    }
}

/// Gives the first columns the names in an alias.
pub fn rename(columns: &mut [Column], names: &[String], kind: &str, relation: &str) -> Result<()> {
    if names.len() > columns.len() {
        let (available, specified) = (columns.len(), names.len());
        bail!(
            INVALID_COLUMN_REFERENCE,
            "{kind} \"{relation}\" has {available} columns available but {specified} columns specified"
        );
    }
    columns
        .iter_mut()
        .zip(names)
        .for_each(|(column, name)| column.name = Text::new(name));
    Ok(())
}
