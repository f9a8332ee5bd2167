//! Keeping stored SQL in step with renames.
//!
//! Views, defaults and conditions are kept as text. A rename cannot rewrite them, since it does not know those that
//! another node is making meanwhile, and it would overwrite those that one is replacing. So each text is stored with its
//! *spelling*: what the objects that it may mention were called when it was written. The catalog compares that with the
//! names of now, and shows the text rewritten.

mod labels;
mod partitions;
mod views;
mod walk;

use serde::{Deserialize, Serialize};
use siding_store::ColumnId;
use siding_syntax::ast::{self, DataStatement, Literal, Name};
use siding_syntax::visit::Visitor;
use siding_syntax::{parse_expression, parse_statement};

pub use self::walk::mentions_column;
use self::walk::{Each, Node, column_of};
use super::stored::{self, Cells, Texts, spelling_of};
use super::*;

/// What an object was called.
#[derive(PartialEq, Serialize, Deserialize)]
struct Mention {
    oid: Oid,
    schema: String,
    name: String,
    /// Its columns or labels, by OID. A view's columns and a composite type's fields go by position.
    members: Vec<(Oid, String)>,
}

impl Mention {
    fn qualified(&self) -> Name {
        Name::qualified(&self.schema, &self.name)
    }
}

/// An object that a text may mention, then and now.
struct Change {
    kind: ObjectKind,
    then: Mention,
    now: Mention,
    /// Those of its members that hold records, or arrays of them, each with the records' type.
    records: Vec<(Oid, Oid)>,
    /// What it is now, if it is a type, or a relation with a row type.
    data_type: Option<Type>,
    /// A table's constraint.
    primary_key: Option<Oid>,
}

impl Change {
    /// Those that are still there, each with its old name and its new one.
    fn members(&self) -> impl Iterator<Item = (Oid, &str, &str)> {
        let now = |oid: &Oid| self.now.members.iter().find(|(other, _)| other == oid);
        self.then
            .members
            .iter()
            .filter_map(move |(oid, old)| Some((*oid, &**old, &*now(oid)?.1)))
    }

    fn new_name_of(&self, member: &str) -> Option<String> {
        self.members()
            .find(|(_, old, _)| *old == member)
            .map(|(.., new)| new.to_owned())
    }

    fn has_moved(&self) -> bool {
        (&self.then.schema, &self.then.name) != (&self.now.schema, &self.now.name)
    }

    fn matters(&self) -> bool {
        self.has_moved()
            || self.members().any(|(_, old, new)| old != new)
            || self.kind == ObjectKind::View && self.now.members.len() > self.then.members.len()
    }

    /// Whether a table's columns have other positions now. Only a query's spelling has them all.
    fn has_shifted(&self) -> bool {
        let mut pairs = self.then.members.iter().zip(&self.now.members);
        self.kind == ObjectKind::Table && pairs.any(|(then, now)| then.0 != now.0)
    }

    fn is_relation(&self) -> bool {
        matches!(
            self.kind,
            ObjectKind::Table | ObjectKind::View | ObjectKind::Sequence
        )
    }
}

impl Catalog {
    /// Adds a spelling for each of a definition's changed `cells` that holds SQL. The two then share their version, so
    /// they win or lose a merge together.
    pub(crate) fn add_spellings(&self, mut definition: Definition, cells: &mut Cells) {
        let heading = definition.heading();
        let table = match heading.kind {
            ObjectKind::Table => Some(heading.oid),
            _ => heading.is_part().then_some(heading.parent),
        };
        for (cell, texts) in stored::texts(&mut definition) {
            let spelling = match texts {
                _ if !cells.contains_key(&cell) => continue,
                Texts::Expressions(all) if all.is_empty() => continue,
                Texts::Expressions(all) => {
                    self.spell_expressions(&String::from_iter(all.iter().map(|it| &***it)), table)
                }
                Texts::Query(query) => self.spell_query(query),
            };
            cells.insert(spelling_of(cell), stored::to_bytes(&spelling));
        }
    }

    /// The objects that the text in a cell of this object may mention, as its spelling says.
    ///
    /// A stored text names a type with its schema, which tells it from a column of the same name.
    pub(super) fn mentioned_in(&self, oid: Oid, cell: ColumnId, sql: &str) -> Vec<Oid> {
        let object = self.objects.get(oid);
        let spelling: Option<Vec<Mention>> =
            object.and_then(|it| stored::field(&it.cells, spelling_of(cell)));
        if spelling.is_none() && self.may_be_stored_bare(oid) {
            return self.named_by_old_default(sql);
        }
        let is_meant = |it: &Mention| match self.objects.any(it.oid) {
            Some(Definition::Enum(_) | Definition::Domain(_) | Definition::Composite(_)) => {
                let qualified = format!("{}.{}", it.schema, it.name);
                has_whole_name(sql, &qualified)
            }
            Some(Definition::Function(_)) => has_whole_name(sql, &it.name),
            _ => true,
        };
        let mentions = spelling.into_iter().flatten().filter(is_meant);
        mentions.map(|it| it.oid).collect()
    }

    /// Format 4 stored the default of a function's parameter with no spelling, and with no schemas in its names.
    fn named_by_old_default(&self, sql: &str) -> Vec<Oid> {
        let is_named = |it: &&Definition| match it {
            Definition::Enum(_)
            | Definition::Domain(_)
            | Definition::Composite(_)
            | Definition::Function(_) => has_whole_name(sql, it.heading().name),
            _ => false,
        };
        (self.objects.all().filter(is_named).map(Definition::oid)).collect()
    }

    /// Whether stored calls of this function may lack its schema, as all did in format 4.
    pub fn may_be_stored_bare(&self, function: Oid) -> bool {
        let object = self.objects.get(function);
        object.is_some_and(|it| it.cells.contains_key(&stored::OF_FORMAT_4))
    }

    /// Those functions of this name, in all schemas.
    pub fn functions_stored_bare(&self, name: &str) -> impl Iterator<Item = &Arc<Function>> {
        let namesakes = self
            .function_names
            .values()
            .filter_map(move |it| it.get(name));
        namesakes
            .flatten()
            .filter(|it| self.may_be_stored_bare(it.oid))
    }

    fn spell_expressions(&self, sql: &str, table: Option<Oid>) -> Vec<Mention> {
        let functions = self
            .functions()
            .filter(|function| may_mention(sql, &function.name))
            .map(|it| it.oid);
        let records = self.record_types(table);
        let mut spelling = self.spell(sql, functions.chain(table).chain(records));
        spelling
            .iter_mut()
            .for_each(|mention| mention.members.retain(|(_, name)| may_mention(sql, name)));
        spelling
    }

    fn spell_query(&self, query: &ViewQuery) -> Vec<Mention> {
        let others = query
            .depends_on
            .iter()
            .copied()
            .filter(|oid| self.user_type(*oid).is_none());
        let records = self.record_types(query.depends_on.iter().copied());
        self.spell(&query.sql, others.chain(records))
    }

    /// The composite types and row types whose fields can be reached from these relations' columns.
    fn record_types(&self, relations: impl IntoIterator<Item = Oid>) -> BTreeSet<Oid> {
        let mut pending = Vec::from_iter(relations);
        let mut found = BTreeSet::new();
        while let Some(oid) = pending.pop() {
            for (_, record_type) in self.record_members(oid) {
                if found.insert(record_type) {
                    pending.push(record_type);
                }
            }
        }
        found
    }

    /// What [`Change::records`] has for a relation, a row type or a composite type.
    fn record_members(&self, oid: Oid) -> Vec<(Oid, Oid)> {
        let relation = self.relation(self.relation_of_row_type(oid).unwrap_or(oid));
        let members: Vec<(Oid, &Type)> = match (relation, self.user_type(oid)) {
            (Some(Relation::Table(table)), _) => table
                .columns
                .iter()
                .map(|it| (it.oid, &it.data_type))
                .collect(),
            (Some(Relation::View(view)), _) => (0..)
                .zip(view.query.columns.iter().map(|(_, ty)| ty))
                .collect(),
            (_, Some(UserType::Composite(composite))) => (0..)
                .zip(composite.fields.iter().map(|(_, ty)| ty))
                .collect(),
            _ => Vec::new(),
        };
        let mut records = Vec::new();
        for (member, data_type) in members {
            let element = data_type.base().element();
            let held = element.as_ref().unwrap_or(data_type).base();
            if held.fields().is_some() {
                records.push((member, held.oid()));
            }
        }
        records
    }

    /// The table or view of which `oid` is the row type.
    fn relation_of_row_type(&self, oid: Oid) -> Option<Oid> {
        let relation = oid.checked_sub(row_type_oid(0))?;
        let found = self.relation(relation)?;
        matches!(found, Relation::Table(_) | Relation::View(_)).then_some(relation)
    }

    /// These objects, the types and schemas whose names are in the text, and the types whose labels its strings may hold.
    fn spell(&self, sql: &str, objects: impl Iterator<Item = Oid>) -> Vec<Mention> {
        let types = self.types().map(|it| (it.oid(), it.name()));
        let named = types
            .chain(self.schemas().map(|it| (it.oid, &*it.name)))
            .filter(|(_, name)| may_mention(sql, name));
        let mut oids = Vec::from_iter(objects.chain(named.map(|(oid, _)| oid)));
        for holder in self.label_holders(sql) {
            if !oids.contains(&holder) {
                oids.push(holder);
            }
        }
        oids.into_iter()
            .filter_map(|oid| self.mention(oid))
            .collect()
    }

    fn mention(&self, oid: Oid) -> Option<Mention> {
        if let Some(relation) = self.relation_of_row_type(oid) {
            return Some(Mention {
                oid,
                ..self.mention(relation)?
            });
        }
        let (schema, name, members): (_, &str, _) = match (self.relation(oid), self.user_type(oid))
        {
            (Some(Relation::Table(table)), _) => (
                table.schema,
                &table.name,
                table
                    .columns
                    .iter()
                    .map(|it| (it.oid, it.name.clone()))
                    .collect(),
            ),
            (Some(Relation::View(view)), _) => {
                (view.schema, &view.name, self.members_of_view(view))
            }
            (Some(Relation::Sequence(sequence)), _) => {
                (sequence.schema, &sequence.name, Vec::new())
            }
            (_, Some(UserType::Enum(it))) => (
                it.schema,
                &it.name,
                it.labels
                    .iter()
                    .map(|label| (label.oid, label.name.clone()))
                    .collect(),
            ),
            (_, Some(UserType::Composite(it))) => (
                it.schema,
                &it.name,
                (0..)
                    .zip(it.fields.iter().map(|(name, _)| name.clone()))
                    .collect(),
            ),
            (_, Some(other)) => (other.schema(), other.name(), Vec::new()),
            _ if let Some(function) = self.function(oid) => {
                (function.schema, &function.name, Vec::new())
            }
            _ => (self.schema(oid)?.oid, "", Vec::new()),
        };
        Some(Mention {
            oid,
            schema: self.schema_name(schema).to_owned(),
            name: name.to_owned(),
            members,
        })
    }

    fn primary_key_of(&self, table: Oid) -> Option<Oid> {
        let table = self.table(table)?;
        Some(table.constraint_of(table.primary_key()?.oid)?.oid)
    }

    /// Whether it is of a table which, like each mentioned column that is still there, has kept its name.
    fn is_unchanged_table(&self, then: &Mention) -> bool {
        self.table(then.oid).is_some_and(|table| {
            let has_name = |(oid, name): &(Oid, String)| {
                let position = table.position_of(*oid);
                position.is_none_or(|it| table.columns[it].name == *name)
            };
            (self.schema_name(table.schema), &*table.name) == (&*then.schema, &*then.name)
                && then.members.iter().all(has_name)
        })
    }

    /// Empty unless something that the text in this cell may mention has changed.
    fn changes(&self, oid: Oid, cell: ColumnId) -> Vec<Change> {
        let spelling = self
            .objects
            .get(oid)
            .and_then(|it| stored::field::<Vec<Mention>>(&it.cells, spelling_of(cell)));
        let is_query = self.query(oid).is_some() || self.policies.contains_key(&oid);
        // Each column's default mentions its table, and to describe that for every one of them takes too long.
        if !is_query
            && spelling
                .iter()
                .flatten()
                .all(|it| self.is_unchanged_table(it))
        {
            return Vec::new();
        }
        let change = |mut then: Mention| {
            let kind = match self.objects.any(then.oid) {
                Some(definition) => definition.heading().kind,
                None if self.relation_of_row_type(then.oid).is_some() => ObjectKind::Composite,
                None => ObjectKind::Schema,
            };
            let now = self.mention(then.oid)?;
            if kind == ObjectKind::View {
                then.follow_kind_of_view(&now);
            }
            Some(Change {
                kind,
                now,
                records: self.record_members(then.oid),
                data_type: self.type_of_values(then.oid),
                primary_key: self.primary_key_of(then.oid),
                then,
            })
        };
        let changes = Vec::from_iter(spelling.into_iter().flatten().filter_map(change));
        if changes
            .iter()
            .any(|it| it.matters() || (is_query && it.has_shifted()))
        {
            changes
        } else {
            Vec::new()
        }
    }

    /// Rewrites the texts of the domains, the functions and the policies, and of these relations. All must still be as stored.
    pub(super) fn respell_all(&mut self, fresh: &[Oid]) {
        self.respell_relations(fresh);
        let (types, functions) = (self.types.keys(), self.functions.keys());
        self.respell(
            types
                .chain(functions)
                .chain(self.policies.keys())
                .copied()
                .collect(),
        );
    }

    /// The same for only these relations and their parts.
    pub(super) fn respell_relations(&mut self, fresh: &[Oid]) {
        let parts = fresh
            .iter()
            .flat_map(|oid| self.objects.parts(*oid))
            .filter_map(|part| Some(part.live()?.oid()));
        self.respell(fresh.iter().copied().chain(parts).collect());
    }

    /// A text must not come here twice, since the second time would take its new names for old ones.
    fn respell(&mut self, owners: Vec<Oid>) {
        let is_stale = |oid: &Oid| {
            stored::TEXT_CELLS
                .iter()
                .any(|cell| !self.changes(*oid, *cell).is_empty())
        };
        let stale = Vec::from_iter(
            owners
                .into_iter()
                .filter(is_stale)
                .filter_map(|oid| self.unindexed_definition(oid)),
        );
        for mut definition in stale {
            let oid = definition.oid();
            for (cell, texts) in stored::texts(&mut definition) {
                let changes = self.changes(oid, cell);
                match texts {
                    _ if changes.is_empty() => {}
                    Texts::Expressions(all) => all
                        .into_iter()
                        .for_each(|sql| respell_expression(sql, &changes)),
                    Texts::Query(query) => respell_query(query, &changes),
                }
            }
            self.put_back(definition);
        }
    }

    /// [`Self::definition`], for the time before indexes are among the relations.
    fn unindexed_definition(&self, oid: Oid) -> Option<Definition> {
        let index = || {
            self.table(self.objects.live(oid)?.heading().parent)?
                .index(oid)
        };
        index()
            .map(|index| Definition::Index(Index::clone(index)))
            .or_else(|| self.definition(oid))
    }

    fn put_back(&mut self, definition: Definition) {
        fn replace<T>(list: &mut [T], is_it: impl Fn(&T) -> bool, new: T) {
            if let Some(old) = list.iter_mut().find(|old| is_it(old)) {
                *old = new;
            }
        }
        let heading = definition.heading();
        let (oid, owner) = (
            heading.oid,
            if heading.is_part() {
                heading.parent
            } else {
                heading.oid
            },
        );
        let table = match self.relations.get_mut(&owner) {
            Some(Relation::Table(table)) => Some(Arc::make_mut(table)),
            _ => None,
        };
        match (definition, table) {
            (Definition::Table(new), Some(table)) => table.definition = new,
            (Definition::Column(new), Some(table)) => {
                replace(&mut table.columns, |it| it.oid == oid, new)
            }
            (Definition::Index(new), Some(table)) => {
                replace(&mut table.indexes, |it| it.oid == oid, new.into())
            }
            (Definition::Constraint(new), Some(table)) => {
                replace(&mut table.constraints, |it| it.oid == oid, new.into())
            }
            (Definition::Trigger(new), _) => {
                replace(
                    self.triggers.entry(owner).or_default(),
                    |it| it.oid == oid,
                    new.into(),
                );
            }
            (Definition::View(new), _) => {
                drop(self.relations.insert(oid, Relation::View(new.into())))
            }
            (Definition::Function(new), _) => {
                let new = Arc::new(new);
                let in_schema = self.function_names.entry(new.schema).or_default();
                let namesakes = in_schema.entry(new.name.clone()).or_default();
                replace(namesakes, |it| it.oid == oid, Arc::clone(&new));
                self.functions.insert(oid, new);
            }
            (Definition::Policy(new), _) => drop(self.policies.insert(oid, new.into())),
            (Definition::Domain(new), _) => {
                drop(self.types.insert(oid, UserType::Domain(new.into())))
            }
            _ => {}
        }
    }
}

/// A name that is there for nothing does no harm. One with a quote or a backslash in it is written differently, so it always counts.
fn may_mention(sql: &str, name: &str) -> bool {
    sql.contains(name) || name.contains(['"', '\'', '\\'])
}

/// Whether `sql` has `name`, in quotes or not, other than as a part of a longer name.
pub fn has_whole_name(sql: &str, name: &str) -> bool {
    let [sql, name] = [sql, name].map(|it| it.replace('"', ""));
    let is_of_name = |it: char| it.is_alphanumeric() || it == '_';
    sql.match_indices(&name).any(|(at, _)| {
        !sql[..at].ends_with(is_of_name) && !sql[at + name.len()..].starts_with(is_of_name)
    })
}

/// A text that cannot be parsed stays as it is, and fails where it is used.
fn respell_expression(sql: &mut String, changes: &[Change]) {
    let Ok(mut expression) = parse_expression(sql) else {
        return;
    };
    let before = expression.clone();
    if let Some(table) = changes.iter().find(|change| change.is_relation()) {
        let rename = |column: &mut String| {
            table
                .new_name_of(column)
                .into_iter()
                .for_each(|new| *column = new)
        };
        Each(|node: Node| column_of(node).into_iter().for_each(rename)).expression(&mut expression);
    }
    Each(|node: Node| follow_fields(node, changes)).expression(&mut expression);
    Each(|node: Node| follow_names(node, changes)).expression(&mut expression);
    if expression != before {
        *sql = expression.to_string();
    }
}

fn respell_query(view: &mut ViewQuery, changes: &[Change]) {
    let Ok(ast::Statement::Data(DataStatement::Query(mut query))) = parse_statement(&view.sql)
    else {
        return;
    };
    let relations = || changes.iter().filter(|change| change.is_relation());
    relations().for_each(|change| views::follow_columns(&mut query, change, &view.depends_on));
    let moves = relations()
        .filter(|change| change.has_moved())
        .map(|it| (it.then.qualified(), it.now.qualified()));
    views::follow_relations(&mut query, &Vec::from_iter(moves));
    Each(|node: Node| follow_fields(node, changes)).query(&mut query);
    Each(|node: Node| follow_names(node, changes)).query(&mut query);
    view.sql = query.to_string();
}

/// The types of record that an expression may be of, going by the column or field that it names.
/// Empty if that does not tell.
fn record_types_of(expression: &ast::Expr, changes: &[Change]) -> Vec<Oid> {
    let name = match expression {
        ast::Expr::Column(path, _) => path.last(),
        ast::Expr::Field { field, .. } => Some(field),
        ast::Expr::Subscript { operand, .. } => return record_types_of(operand, changes),
        _ => None,
    };
    let mut types = Vec::new();
    for change in changes {
        for (member, old, new) in change.members() {
            if name.is_some_and(|name| name == old || name == new) {
                let held = change.records.iter().filter(|(other, _)| *other == member);
                types.extend(held.map(|(_, record_type)| *record_type));
            }
        }
    }
    types
}

/// What a field of `record` is called now, if that is another name. All the types that the record
/// may be of must agree.
fn new_field_name(record: &ast::Expr, field: &str, changes: &[Change]) -> Option<String> {
    let types = record_types_of(record, changes);
    let is_candidate = |change: &&Change| {
        change.kind == ObjectKind::Composite
            && (types.is_empty() || types.contains(&change.now.oid))
    };
    let candidates = changes.iter().filter(is_candidate);
    let mut names = candidates.filter_map(|change| change.new_name_of(field));
    let name = names.next()?;
    (name != field && names.all(|other| other == name)).then_some(name)
}

/// Gives the fields of row types the names that they have now. A query's columns keep theirs.
fn follow_fields(node: Node, changes: &[Change]) {
    match node {
        Node::Query(ast::Query {
            body: ast::QueryBody::Select(select),
            ..
        }) => {
            for target in &mut select.targets {
                if let ast::Expr::Field { operand, field } = &target.expr
                    && new_field_name(operand, field, changes).is_some()
                {
                    target.alias.get_or_insert(field.clone());
                }
            }
        }
        Node::Expression(ast::Expr::Field { operand, field }) => {
            if let Some(name) = new_field_name(operand, field, changes) {
                *field = name;
            }
        }
        _ => {}
    }
}

/// Gives a function, a type or an enum's label the name that it has now.
fn follow_names(node: Node, changes: &[Change]) {
    let named = |name: Name, is_function: bool| {
        changes.iter().filter(move |it| {
            (it.kind == ObjectKind::Function) == is_function && it.then.qualified() == name
        })
    };
    let (name, is_function) = match node {
        Node::Expression(ast::Expr::Call(call)) => (&mut call.name, true),
        Node::Type(data_type) => (&mut data_type.name, false),
        Node::Expression(ast::Expr::Cast { operand, target }) => {
            if let ast::Expr::Literal(Literal::String(text), _) = &mut **operand
                && let Some(new) = named(target.name.clone(), false).find_map(|change| {
                    labels::renamed(text, change.data_type.as_ref()?, target.array, changes)
                })
            {
                *text = new;
            }
            return;
        }
        _ => return,
    };
    // Of several functions with one name, there is no telling which is meant. One that has stayed goes first.
    let is_its_schema = |it: &&Change| {
        it.kind == ObjectKind::Schema && name.schema.as_ref() == Some(&it.then.schema)
    };
    match named(name.clone(), is_function).min_by_key(|change| change.has_moved()) {
        Some(change) => *name = change.now.qualified(),
        None if let Some(schema) = changes.iter().find(is_its_schema) => {
            name.schema = Some(schema.now.schema.clone())
        }
        None => {}
    }
}
