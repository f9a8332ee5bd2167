//! The text of a view, as `pg_get_viewdef` gives it.
//!
//! A view is stored as it was written. To mean the same under any search path, and after columns have been added to
//! its tables, the text has its names qualified, its stars expanded and each of its result columns named.
//! A later column that a name or a NATURAL join could still come to mean is given an alias, as PostgreSQL does.

use std::collections::{BTreeMap, BTreeSet};

use siding_query::{Parameters, Prepared};
use siding_syntax::ast::*;
use siding_syntax::visit::{self, Visitor};
use siding_syntax::{Brackets, parse_statement};
use siding_tables::Oid;
use siding_tables::catalog::{Relation, Routine, View, ViewQuery};

use super::Reader;
use super::later_columns::hide_later_columns;
use super::relations::{Attribute, Listed, Origin};
use crate::extensions;
use crate::runner::Runner;

/// The query of a view or of a materialized view, as it must be written in this session. It must be bound
/// against what the view [has used](Parameters::used).
pub(crate) fn view_query(runner: &Runner, oid: Oid) -> Option<Box<Query>> {
    rewritten_query(runner, oid, |reader, depends_on, statement| {
        let mut qualifier = Qualifier::new(reader, depends_on);
        qualifier.sees_later_columns = false;
        qualifier.statement(statement)
    })
}

fn rewritten_query(
    runner: &Runner,
    oid: Oid,
    rewrite: fn(&Reader, &[Oid], &mut DataStatement),
) -> Option<Box<Query>> {
    let reader = &Reader::new(runner);
    let view = reader.catalog.query(oid)?;
    let Ok(Statement::Data(mut statement)) = parse_statement(&view.sql) else {
        return None;
    };
    let parameters = Parameters {
        used: Some(view.depends_on.clone()),
        ..Parameters::default()
    };
    runner.label_sources(&mut statement, &parameters);
    rewrite(reader, &view.depends_on, &mut statement);
    let relation = reader.relation(oid)?;
    let as_plain_view = View {
        oid,
        schema: relation.schema,
        name: relation.name.to_owned(),
        query: view.clone(),
        options: Vec::new(),
        is_partition: false,
    };
    hide_later_columns(runner, as_plain_view, &mut statement);
    let DataStatement::Query(mut query) = statement else {
        return None;
    };
    name_results(&mut query, view, relation.name);
    Some(query)
}

/// Rewrites a stored statement so that, even if it is stored anew, it means what it meant when it came to depend on these objects.
pub(super) fn qualify(reader: &Reader, depends_on: &[Oid], statement: &mut DataStatement) {
    let parameters = Parameters {
        used: Some(depends_on.to_vec()),
        ..Parameters::default()
    };
    qualify_with(reader, &parameters, statement);
}

/// The same for one that is bound with these parameters, which name the objects.
fn qualify_with(reader: &Reader, parameters: &Parameters, statement: &mut DataStatement) {
    let depends_on = parameters.used.as_deref().unwrap_or_default();
    // Only a trial shows which names stay without a qualifier.
    let mut trial = Qualifier::new(reader, depends_on);
    trial.statement(&mut statement.clone());
    let mut qualifier = Qualifier::new(reader, depends_on);
    qualifier.foreseen = trial.found;
    let is_dumping = reader.runner.values().is_dumping();
    let has_bare_calls = depends_on
        .iter()
        .any(|it| reader.catalog.may_be_stored_bare(*it));
    if (is_dumping || has_bare_calls || qualifier.foreseen.iter().any(|it| it.may_give_rows))
        && let Ok(plan) = Prepared::new(reader.runner, statement, parameters)
    {
        qualifier.row_functions = plan.row_functions().to_vec();
        qualifier.calls = plan
            .calls()
            .iter()
            .map(|(offset, it)| (*offset, it.oid))
            .collect();
        if is_dumping {
            super::resolutions::Resolutions {
                reader,
                plan: &plan,
            }
            .statement(statement);
        }
    }
    qualifier.statement(statement);
}

impl Reader<'_> {
    pub(super) fn view_definition(&self, view: Oid, brackets: Brackets) -> Option<String> {
        Some(rewritten_query(self.runner, view, qualify)?.to_sql(brackets) + ";")
    }

    /// A `RETURN` or `BEGIN ATOMIC` body.
    pub(super) fn bound_body(&self, name: &str, routine: &Routine) -> Option<String> {
        let (body, mut statements) = (
            routine.bound_body.as_ref()?,
            crate::ddl::statements(&routine.body).ok()?,
        );
        let parameters = self.runner.body_parameters(name, routine);
        for statement in &mut statements {
            self.runner.label_sources(statement, &parameters);
            self.pass_later_columns_of_targets(statement, name, routine);
            qualify_with(self, &parameters, statement);
        }
        Some(match &mut statements[..] {
            [DataStatement::Query(query)] if body.is_return => {
                format!("RETURN {}", first_select(query)?.targets.first()?.expr)
            }
            _ => format!(
                "BEGIN ATOMIC\n{}END",
                String::from_iter(statements.iter().map(|it| format!("{it};\n")))
            ),
        })
    }

    /// Whether a relation can be written, or one column of it. For a view, only the binder knows.
    pub(super) fn is_updatable(&self, relation: &Listed, column: Option<&str>) -> bool {
        let Origin::User(Relation::View(view)) = relation.origin else {
            return relation.kind == 'r' && relation.table().is_some();
        };
        let table = TargetTable {
            name: self.qualified(view.schema, &view.name),
            alias: None,
        };
        let assignments = Vec::from_iter(column.map(|name| {
            let column = TargetColumn {
                name: name.to_owned(),
                fields: Vec::new(),
                subscripts: Vec::new(),
                position: Position::default(),
            };
            Assignment::Column(column, Expr::literal(Literal::Null))
        }));
        let update = Update {
            with: None,
            table,
            assignments,
            from: Vec::new(),
            filter: None,
            returning: Vec::new(),
        };
        Prepared::new(
            self.runner,
            &DataStatement::Update(Box::new(update)),
            &Parameters::default(),
        )
        .is_ok()
    }
}

/// The entries of one FROM clause: what each is called, and its columns.
type Scope = Vec<(String, Vec<String>)>;

struct Qualifier<'a> {
    reader: &'a Reader<'a>,
    depends_on: &'a [Oid],
    /// The names that WITH clauses have defined around the present place.
    common_tables: Vec<String>,
    /// That of the SELECT being visited. `None` unless it reads only tables and views, and merges no columns.
    scope: Option<Scope>,
    /// The tables in that SELECT's FROM, even if its `scope` is not known.
    tables: Scope,
    /// Whether the text is for a reader that does not know which columns the view has used.
    sees_later_columns: bool,
    /// Whether the SELECT has a star that could not be expanded.
    has_star: bool,
    /// Those of each query that has been visited, in the order in which they began.
    found: Vec<LooseNames>,
    /// What a trial has found.
    foreseen: Vec<LooseNames>,
    /// The place in both of the query being visited.
    current: usize,
    /// See [`Prepared::row_functions`].
    row_functions: Vec<(u32, Oid)>,
    /// The function that the call at each offset means, if the statement has been planned.
    calls: BTreeMap<u32, Oid>,
    /// How many later columns have been given aliases.
    aliases_made: usize,
}

/// The ways in which a query could come to mean a column that one of its sources has gained.
#[derive(Default)]
struct LooseNames {
    /// The names of columns that have no qualifier, and those of USING.
    bare: BTreeSet<String>,
    /// The others, each after its qualifier.
    qualified: BTreeSet<(String, String)>,
    join_aliases: Vec<String>,
    has_natural_join: bool,
    /// Whether it has a function in FROM or a `(record).*`, which may give the rows of a table.
    may_give_rows: bool,
}

impl LooseNames {
    /// Whether the query could take up this column of the source called `label`.
    fn may_mean(&self, label: &String, column: &String) -> bool {
        let mut qualifiers = self.join_aliases.iter().chain([label]);
        self.has_natural_join
            || self.bare.contains(column)
            || qualifiers.any(|it| self.qualified.contains(&(it.clone(), column.clone())))
    }

    fn has(&self, column: &String) -> bool {
        self.bare.contains(column) || self.qualified.iter().any(|(_, name)| name == column)
    }
}

impl Visitor for LooseNames {
    fn query(&mut self, query: &mut Query) {
        // In ORDER BY a bare name is first that of a result column.
        let mut keys = std::mem::take(&mut query.order_by);
        let targets = first_select(query).map_or(&[][..], |select| &select.targets);
        let results = Vec::from_iter(targets.iter().map(result_name));
        for key in &mut keys {
            if !matches!(&key.expr, Expr::Column(parts, _) if parts.len() == 1 && results.contains(&parts[0]))
            {
                self.expression(&mut key.expr);
            }
        }
        visit::walk_query(self, query);
        query.order_by = keys;
    }

    fn source(&mut self, source: &mut FromItem) {
        self.may_give_rows |= matches!(source, FromItem::Functions { .. });
        if let FromItem::Join(join) = source {
            self.join_aliases
                .extend(join.alias.iter().map(|alias| alias.name.clone()));
            match &join.condition {
                JoinCondition::Natural => self.has_natural_join = true,
                JoinCondition::Using { columns, .. } => self.bare.extend(columns.iter().cloned()),
                JoinCondition::On(_) | JoinCondition::Cross => {}
            }
        }
        visit::walk_source(self, source);
    }

    fn expression(&mut self, expr: &mut Expr) {
        self.may_give_rows |= matches!(expr, Expr::AllFields(_));
        if let Expr::Column(parts, _) = expr {
            match &parts[..] {
                [.., qualifier, name] => {
                    _ = self.qualified.insert((qualifier.clone(), name.clone()))
                }
                bare => self.bare.extend(bare.iter().cloned()),
            }
        }
        visit::walk_expression(self, expr);
    }
}

impl<'a> Qualifier<'a> {
    fn new(reader: &'a Reader<'a>, depends_on: &'a [Oid]) -> Self {
        Self {
            reader,
            depends_on,
            common_tables: Vec::new(),
            scope: None,
            tables: Scope::new(),
            sees_later_columns: true,
            has_star: false,
            found: Vec::new(),
            foreseen: Vec::new(),
            current: 0,
            row_functions: Vec::new(),
            calls: BTreeMap::new(),
            aliases_made: 0,
        }
    }

    /// Visits a WITH clause, and then by `rest` the statement that it was taken from.
    fn within(&mut self, with: &mut Option<With>, rest: impl FnOnce(&mut Self) -> LooseNames) {
        let (outer_tables, outer_scope) = (self.common_tables.len(), self.scope.take());
        if let Some(with) = with {
            self.common_tables.extend(
                with.tables
                    .iter()
                    .filter(|_| with.recursive)
                    .map(|table| table.name.clone()),
            );
            for table in &mut with.tables {
                self.statement(&mut table.statement);
                self.common_tables.push(table.name.clone());
            }
        }
        let outer = std::mem::replace(&mut self.current, self.found.len());
        self.found.push(LooseNames::default());
        let loose_names = rest(self);
        self.found[self.current] = loose_names;
        self.current = outer;
        self.common_tables.truncate(outer_tables);
        self.scope = outer_scope;
    }

    fn is_name_of(&self, written: &Name, schema: Oid, name: &str) -> bool {
        written.name == name
            && written
                .schema
                .as_deref()
                .is_none_or(|own| Some(own) == self.reader.schema_name(schema))
    }

    fn relation(&self, name: &Name) -> Option<Listed<'a>> {
        if name.schema.is_none() && self.common_tables.contains(&name.name) {
            return None;
        }
        let is_meant = |found: &Listed| self.is_name_of(name, found.schema, found.name);
        self.depends_on
            .iter()
            .filter_map(|oid| self.reader.relation(*oid))
            .find(is_meant)
    }

    /// The columns of a relation that the view sees: those up to the last that it uses. One that it does not use has no name.
    fn columns(&self, relation: &Listed) -> Vec<String> {
        let mut columns = self.reader.attributes(relation);
        let is_used = |found: &Attribute| {
            found
                .column
                .is_none_or(|column| self.depends_on.contains(&column.oid))
        };
        columns.truncate(columns.iter().rposition(is_used).map_or(0, |last| last + 1));
        let name = |found: Attribute| {
            if is_used(&found) {
                found.name
            } else {
                String::new()
            }
        };
        columns.into_iter().map(name).collect()
    }

    /// Keeps the query from seeing the columns of `relation` that it has never used, and that may be new or renamed.
    /// `source` gives its rows, and is called `label` unless it has an alias.
    fn hide_later_columns(&mut self, source: &mut FromItem, label: &str, relation: &Listed) {
        let (alias, has_ordinality, lateral) = match source {
            FromItem::Table { alias, .. } => (alias, false, false),
            FromItem::Functions {
                alias, ordinality, ..
            } => (alias, *ordinality, true),
            _ => return,
        };
        let name = alias.as_ref().map_or(label, |it| &it.name).to_owned();
        let mut own = Vec::from_iter(
            self.reader
                .attributes(relation)
                .into_iter()
                .map(|it| it.name),
        );
        let mut columns = self.columns(relation);
        let later = columns.len()..own.len();
        for list in [&mut own, &mut columns] {
            list.extend(has_ordinality.then(|| "ordinality".to_owned()));
        }
        for (column, given) in columns
            .iter_mut()
            .zip(alias.iter().flat_map(|it| &it.columns))
        {
            column.clone_from(given);
        }
        columns.splice(
            later.start..later.start,
            later.clone().map(|_| String::new()),
        );

        let mut is_any_hidden = false;
        // An alias may have the name that a later column has taken since.
        let taken = columns.clone();
        for (column, own_name) in columns.iter_mut().zip(&own).filter(|(it, _)| it.is_empty()) {
            let loose_names = self.foreseen.get(self.current);
            if taken.contains(own_name)
                || loose_names.is_some_and(|it| it.may_mean(&name, own_name))
            {
                *column = self.unused_name(&own);
                is_any_hidden = true;
            } else {
                column.clone_from(own_name);
            }
        }
        let is_wrapped = self.sees_later_columns && self.has_star && !later.is_empty();
        if !is_any_hidden && !is_wrapped {
            return;
        }
        // A view that is restored from this text depends on each column that has an alias.
        let last_renamed = columns.iter().zip(&own).rposition(|(it, own)| it != own);
        let aliases = columns[..last_renamed.map_or(0, |last| last + 1)].to_vec();
        let needs_alias = lateral || !aliases.is_empty();
        *alias = needs_alias.then(|| Alias {
            name: name.clone(),
            columns: aliases,
        });
        // No alias hides a column from a star.
        if is_wrapped {
            columns.drain(later);
            let query = selection(columns.into_iter().map(Expr::column), source.clone());
            *source = FromItem::Subquery {
                query: Box::new(query),
                lateral,
                alias: Some(Alias {
                    name,
                    columns: Vec::new(),
                }),
            };
        }
    }

    /// A name for a later column that neither the query nor one of its `neighbours` has.
    fn unused_name(&mut self, neighbours: &[String]) -> String {
        loop {
            self.aliases_made += 1;
            let name = format!("unused_{}", self.aliases_made);
            if !self.foreseen.iter().any(|it| it.has(&name)) && !neighbours.contains(&name) {
                return name;
            }
        }
    }

    /// The name of the function that a source calls, and the table whose rows that gives, if it does.
    fn table_of_function(&self, source: &FromItem) -> Option<(String, Listed<'a>)> {
        let FromItem::Functions { functions, .. } = source else {
            return None;
        };
        let record @ Expr::Call(call) = &functions.first()?.call else {
            return None;
        };
        Some((call.name.name.clone(), self.table_of_record(record)?))
    }

    fn table_of_record(&self, record: &Expr) -> Option<Listed<'a>> {
        let offset = siding_query::record_offset(record)?;
        let (_, table) = self.row_functions.iter().find(|(it, _)| *it == offset)?;
        self.reader.relation(*table)
    }

    /// A relation that is named in a string is stored as its OID, which means nothing in another database.
    fn name_relation(&self, expr: &mut Expr) {
        if let Expr::Literal(Literal::String(text), _) = expr
            && let Some(name) = text
                .parse()
                .ok()
                .and_then(|oid| self.reader.relation_name(oid))
        {
            *text = name.to_string();
        }
    }

    /// Adds the tables of a source, and says whether their columns are just what it has.
    fn add_to_scope(&self, source: &FromItem, scope: &mut Scope) -> bool {
        match source {
            FromItem::Table { name, alias } if let Some(columns) = self.names_in(source) => {
                let label = alias.as_ref().map_or(&name.name, |Alias { name, .. }| name);
                scope.push((label.clone(), columns));
                true
            }
            FromItem::Join(join) if join.alias.is_none() => {
                let knows_left = self.add_to_scope(&join.left, scope);
                let knows_right = self.add_to_scope(&join.right, scope);
                let is_plain =
                    matches!(join.condition, JoinCondition::On(_) | JoinCondition::Cross);
                knows_left && knows_right && is_plain
            }
            _ => false,
        }
    }

    /// The names that the view sees of a table, a join, or a subquery that lists its results.
    fn names_in(&self, source: &FromItem) -> Option<Vec<String>> {
        let (mut names, alias) = match source {
            FromItem::Table { name, alias } => (self.columns(&self.relation(name)?), alias),
            FromItem::Join(join) => {
                let merged = match &join.condition {
                    JoinCondition::Natural => self.shared_names(join)?,
                    JoinCondition::Using { columns, .. } => columns.clone(),
                    JoinCondition::On(_) | JoinCondition::Cross => Vec::new(),
                };
                let mut rest = [self.names_in(&join.left)?, self.names_in(&join.right)?].concat();
                rest.retain(|name| !merged.contains(name));
                ([merged, rest].concat(), &join.alias)
            }
            FromItem::Subquery { query, alias, .. } => {
                let QueryBody::Select(select) = &query.body else {
                    return None;
                };
                let name = |target: &Target| match (&target.expr, &target.alias) {
                    (Expr::Star(..) | Expr::AllFields(_), _) => None,
                    (_, Some(alias)) => Some(alias.clone()),
                    (expr, None) => Some(siding_query::column_name(expr)),
                };
                (
                    select.targets.iter().map(name).collect::<Option<_>>()?,
                    alias,
                )
            }
            _ => return None,
        };
        for (name, given) in names
            .iter_mut()
            .zip(alias.iter().flat_map(|it| &it.columns))
        {
            name.clone_from(given);
        }
        Some(names)
    }

    /// The columns that a NATURAL join matches rows by. Those that were added later are not among them.
    fn shared_names(&self, join: &Join) -> Option<Vec<String>> {
        let (mut left, right) = (self.names_in(&join.left)?, self.names_in(&join.right)?);
        left.retain(|name| !name.is_empty() && right.contains(name));
        Some(left)
    }

    /// Keeps a star in RETURNING to the columns that the written table had.
    fn expand_returning(&mut self, statement: &mut DataStatement) {
        let (table, others, returning) = match statement {
            DataStatement::Insert(it) => (&it.table, &[][..], &mut it.returning),
            DataStatement::Update(it) => (&it.table, &it.from[..], &mut it.returning),
            DataStatement::Delete(it) => (&it.table, &it.using[..], &mut it.returning),
            DataStatement::Query(_) | DataStatement::Merge(_) => return,
        };
        let Some(relation) = self.relation(&table.name) else {
            return;
        };
        let label = table.alias.as_ref().unwrap_or(&table.name.name);
        let mut scope = vec![(label.clone(), self.columns(&relation))];
        let mut is_known = true;
        for source in others {
            is_known &= self.add_to_scope(source, &mut scope);
        }
        self.tables.clone_from(&scope);
        self.scope = is_known.then_some(scope);
        let targets = std::mem::take(returning).into_iter();
        *returning = targets.flat_map(|it| self.expand(it)).collect();
        self.scope = None;
    }

    fn expand(&self, target: Target) -> Vec<Target> {
        let qualifiers = match &target.expr {
            Expr::Star(qualifiers, _) if !qualifiers.is_empty() || self.scope.is_some() => {
                qualifiers
            }
            Expr::AllFields(record) if let Some(table) = self.table_of_record(record) => {
                let field = |field| Target {
                    expr: Expr::Field {
                        operand: record.clone(),
                        field,
                    },
                    alias: None,
                };
                return self.columns(&table).into_iter().map(field).collect();
            }
            _ => return vec![target],
        };
        let sources = self
            .tables
            .iter()
            .filter(|(label, _)| qualifiers.last().is_none_or(|wanted| wanted == label));
        let columns = sources.flat_map(|(label, columns)| {
            columns
                .iter()
                .map(|column| vec![label.clone(), column.clone()])
        });
        let expanded = columns.map(|parts| Target {
            expr: Expr::Column(parts, Position::default()),
            alias: None,
        });
        Some(expanded.collect::<Vec<_>>())
            .filter(|expanded| !expanded.is_empty())
            .unwrap_or_else(|| vec![target])
    }
}

impl Visitor for Qualifier<'_> {
    fn statement(&mut self, statement: &mut DataStatement) {
        let mut with = statement.with_mut().take();
        self.within(&mut with, |visitor| {
            visitor.expand_returning(statement);
            visit::walk_statement(visitor, statement);
            let mut loose_names = LooseNames::default();
            loose_names.statement(statement);
            loose_names
        });
        *statement.with_mut() = with;
    }

    fn query(&mut self, query: &mut Query) {
        let mut with = query.with.take();
        self.within(&mut with, |visitor| {
            visit::walk_query(visitor, query);
            let mut loose_names = LooseNames::default();
            loose_names.query(query);
            loose_names
        });
        query.with = with;
    }

    fn written_table(&mut self, name: &mut Name) {
        if let Some(shown) = self
            .relation(name)
            .and_then(|relation| self.reader.relation_name(relation.oid))
        {
            *name = shown;
        }
    }

    fn select(&mut self, select: &mut Select) {
        let mut scope = Scope::new();
        let mut is_known = true;
        for source in &select.from {
            is_known &= self.add_to_scope(source, &mut scope);
        }
        self.tables.clone_from(&scope);
        self.scope = is_known.then_some(scope);
        select.targets = std::mem::take(&mut select.targets)
            .into_iter()
            .flat_map(|target| self.expand(target))
            .collect();
        let is_star = |target: &Target| match &target.expr {
            // Only a function's whole row is left with later columns in it.
            Expr::AllFields(record) => {
                matches!(**record, Expr::Column(..)) && !is_known && !self.row_functions.is_empty()
            }
            other => matches!(other, Expr::Star(..)),
        };
        let has_star = select.targets.iter().any(is_star);
        visit::walk_select(&mut ExpandRows(self), select);
        let has_star = has_star || RowStars::are_in(select);
        let outer_has_star = std::mem::replace(&mut self.has_star, has_star);
        // In DISTINCT ON and ORDER BY a bare name is first that of a result column, so those stay as they are.
        let mut distinct = std::mem::take(&mut select.distinct);
        visit::walk_select(self, select);
        self.scope = None;
        if let Distinct::On(keys) = &mut distinct {
            keys.iter_mut().for_each(|key| self.expression(key));
        }
        (select.distinct, self.has_star) = (distinct, outer_has_star);
    }

    fn source(&mut self, source: &mut FromItem) {
        if let FromItem::Join(join) = source
            && join.condition == JoinCondition::Natural
            && let Some(columns) = self.shared_names(join).filter(|it| !it.is_empty())
        {
            join.condition = JoinCondition::Using {
                columns,
                alias: None,
            };
        }
        if let Some((label, table)) = self.table_of_function(source) {
            visit::walk_source(self, source);
            return self.hide_later_columns(source, &label, &table);
        }
        let FromItem::Table { name, .. } = source else {
            return visit::walk_source(self, source);
        };
        let Some(relation) = self.relation(name) else {
            return;
        };
        let shown = self
            .reader
            .relation_name(relation.oid)
            .filter(|shown| !self.common_tables.contains(&shown.name));
        *name = shown.unwrap_or_else(|| self.reader.qualified(relation.schema, relation.name));
        self.hide_later_columns(source, relation.name, &relation);
    }

    fn expression(&mut self, expr: &mut Expr) {
        match expr {
            Expr::Column(parts, _) if parts.len() == 1 => {
                let mut owners = self
                    .scope
                    .iter()
                    .flatten()
                    .filter(|(_, columns)| columns.contains(&parts[0]));
                if let (Some((label, _)), None) = (owners.next(), owners.next()) {
                    parts.insert(0, label.clone());
                }
            }
            Expr::Cast { operand, target } if target.name.name == "regclass" => {
                self.name_relation(operand)
            }
            Expr::Call(call) => {
                if let ("nextval" | "currval" | "setval", [sequence, ..]) =
                    (&*call.name.name, &mut call.arguments[..])
                {
                    self.name_relation(sequence);
                }
                // Up to 0.2.0 a user's function and a built-in namesake were both stored without a schema.
                let meant = call.name.position.0.and_then(|it| self.calls.get(&it));
                let mut used = self
                    .depends_on
                    .iter()
                    .filter(|oid| meant.is_none_or(|it| it == *oid))
                    .filter_map(|oid| self.reader.catalog.function(*oid));
                let function = used
                    .find(|function| self.is_name_of(&call.name, function.schema, &function.name));
                if let Some(routine) =
                    function.and_then(|function| self.reader.routine(function.oid))
                {
                    call.name = self.reader.routine_name(&routine);
                } else if extensions::of_function(&self.reader.catalog, &call.name.name).is_some() {
                    call.name = self.reader.built_in_name(&call.name.name);
                }
            }
            _ => {}
        }
        visit::walk_expression(self, expr);
    }

    fn type_name(&mut self, name: &mut TypeName) {
        // Only its schema tells the user's type from the built-in one.
        if siding_tables::catalog::is_later_type(&name.name.name) {
            return;
        }
        if let Ok(Some(ty)) = self.reader.runner.find_type(&name.name)
            && self.reader.user_type_name(ty.oid()).is_some()
        {
            name.name = self.reader.type_syntax(&ty).name;
        }
    }
}

/// Expands the stars in `ROW(t.*)` that name a source of the SELECT being visited.
struct ExpandRows<'a, 'b>(&'a Qualifier<'b>);

impl Visitor for ExpandRows<'_, '_> {
    /// A subquery may have other sources of the same names.
    fn query(&mut self, _: &mut Query) {}

    fn expression(&mut self, expr: &mut Expr) {
        if let Expr::Row(items) = expr {
            let expand = |expr| self.0.expand(Target { expr, alias: None });
            let expanded = std::mem::take(items).into_iter().flat_map(expand);
            *items = expanded.map(|target| target.expr).collect();
        }
        visit::walk_expression(self, expr);
    }
}

/// Looks for a star that lists columns outside a SELECT's results, as in `ROW(t.*)`.
struct RowStars(bool);

impl RowStars {
    fn are_in(select: &mut Select) -> bool {
        let mut search = Self(false);
        search.select(select);
        search.0
    }
}

impl Visitor for RowStars {
    fn query(&mut self, query: &mut Query) {
        if let QueryBody::Values(rows) = &query.body {
            self.0 |= rows.iter().flatten().any(|it| matches!(it, Expr::Star(..)));
        }
        visit::walk_query(self, query);
    }

    fn expression(&mut self, expr: &mut Expr) {
        if let Expr::Row(items) = expr {
            self.0 |= items.iter().any(|it| matches!(it, Expr::Star(..)));
        }
        visit::walk_expression(self, expr);
    }
}

/// Gives the result columns the view's names for them.
fn name_results(query: &mut Query, view: &ViewQuery, label: &str) {
    let names = || view.columns.iter().map(|(name, _)| name);
    let is_sorted = !query.order_by.is_empty();
    if let Some(select) = first_select(query)
        && !select
            .targets
            .iter()
            .any(|target| matches!(target.expr, Expr::Star(..) | Expr::AllFields(_)))
    {
        // Other clauses may refer to a result by the name that it had.
        let is_renamed = !select.targets.iter().map(result_name).eq(names().cloned());
        if !is_renamed
            || !(is_sorted || !select.group_by.is_empty() || select.distinct != Default::default())
        {
            for (target, name) in select.targets.iter_mut().zip(names()) {
                let is_itself =
                    matches!(&target.expr, Expr::Column(parts, _) if parts.last() == Some(name));
                target.alias = (!is_itself).then(|| name.clone());
            }
            return;
        }
    }
    let alias = Some(Alias {
        name: label.to_owned(),
        columns: names().cloned().collect(),
    });
    let column =
        |name: &String| Expr::Column(vec![label.to_owned(), name.clone()], Position::default());
    *query = selection(
        names().map(column),
        FromItem::Subquery {
            query: Box::new(query.clone()),
            lateral: false,
            alias,
        },
    );
}

fn result_name(target: &Target) -> String {
    let own_name = || siding_query::column_name(&target.expr);
    target.alias.clone().unwrap_or_else(own_name)
}

pub(super) fn selection(columns: impl Iterator<Item = Expr>, source: FromItem) -> Query {
    let targets = columns.map(|expr| Target { expr, alias: None }).collect();
    QueryBody::Select(Box::new(Select {
        targets,
        from: vec![source],
        ..Select::default()
    }))
    .into()
}

/// The SELECT that names a query's results.
pub(super) fn first_select(query: &mut Query) -> Option<&mut Select> {
    match &mut query.body {
        QueryBody::Select(select) => Some(select),
        QueryBody::Values(_) => None,
        QueryBody::SetOperation { operands, .. } => operands
            .first_mut()
            .filter(|first| first.order_by.is_empty())
            .and_then(first_select),
    }
}
