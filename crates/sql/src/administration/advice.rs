//! `siding.advice`: what in a schema and its data is likely to merge or replicate badly.
//!
//! It goes by names, types and keys, so it can be wrong either way. Its suggestions can all be run, in any order.

use std::collections::BTreeSet;

use siding_tables::catalog::{Column, Index, MergePolicy, Mode, ScopeRule};
use siding_tables::{Catalog, Snapshot, Table, deciding_columns};
use siding_values::{Result, Type, Value, quote_identifier, quote_literal};

use super::duplicates::SET_ASIDE;
use super::retention::is_time;
use super::rules::{name_in, qualified, qualified_name, table_name};
use crate::runner::Runner;

const LARGE_TABLE_ROWS: u64 = 10_000;

/// A column with one of these words in its name may be a counter, unless it also has one of the next.
const COUNTER_WORDS: &str = "allocated balance clicks consumed count counter credits downloads hand hits inventory likes num \
    points qty quantity received reserved shipped spent stock tally views visits votes";
const SETTING_WORDS: &str = "default id level limit max maximum min minimum pack per threshold";
/// The last word of a table of logins or of a cache.
const PER_NODE_WORDS: &str = "cache caches session sessions";
const QUEUE_WORDS: &str = "ormq queue queues";
/// Tables with these words are as often about people's work, so they count only with one of those columns.
const JOB_WORDS: &str = "job jobs task tasks";
const JOB_COLUMNS: &str =
    "args attempts func handler locked_at locked_by payload queue queue_name run_at";
/// Columns that number the rows of a tree, so that one insert changes other rows.
const TREE_COLUMNS: [[&str; 2]; 4] = [
    ["lft", "rgt"],
    ["lft", "rght"],
    ["_lft", "_rgt"],
    ["path", "numchild"],
];
/// A time with one of these words says when something happened, and one with the next when it was dealt with.
const EVENT_WORDS: &str =
    "created found inserted logged made measured occurred raised recorded reported taken";
const ENDING_WORDS: &str = "closed completed finished resolved";
const POINT_COLUMNS: [[&str; 2]; 3] = [["latitude", "longitude"], ["lat", "lon"], ["lat", "lng"]];

pub(super) fn rows(runner: &Runner, snapshot: &Snapshot) -> Result<Vec<Vec<Value>>> {
    let (catalog, mut rows) = (&*runner.catalog(), Vec::new());
    let tables = catalog
        .tables()
        .filter(|it| it.is_replicated() && it.materialized.is_none());
    let mut tables = Vec::from_iter(tables);
    tables.sort_by_cached_key(|table| table_name(catalog, table));
    for table in tables {
        let mut adviser = Adviser {
            catalog,
            table,
            new_scope: None,
            has_sum: table.any_sum().is_some(),
            rows: &mut rows,
        };
        if adviser.per_node_rows() {
            continue;
        }
        adviser.unlabelled_partitions();
        adviser.keys_across_scopes();
        adviser.size(snapshot)?;
        adviser.growth(runner, snapshot);
        // Only depots write the others, and they are seldom apart.
        if matches!(table.mode(), None | Some(Mode::Both)) {
            adviser.counters();
            adviser.columns_that_belong_together();
            adviser.sum_beside_hidden_rows();
            adviser.natural_keys();
        }
    }
    Ok(rows)
}

fn is_among(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it.eq_ignore_ascii_case(word))
}

/// Both `view_count` and `viewCount` have two.
fn words_of(name: &str) -> Vec<String> {
    let mut spaced = String::new();
    for letter in name.chars() {
        if letter.is_uppercase() && spaced.ends_with(char::is_lowercase) {
            spaced.push('_');
        }
        spaced.push(letter);
    }
    spaced.split(['_', ' ']).map(str::to_owned).collect()
}

fn has_word(name: &str, words: &str) -> bool {
    words_of(name).iter().any(|word| is_among(words, word))
}

/// Whether no two nodes would give the column the same value.
fn never_collides(column: &Column) -> bool {
    let is_fresh = |default: &String| {
        ["nextval(", "random", "uuid"]
            .iter()
            .any(|it| default.contains(it))
    };
    column.identity.is_some() || column.default.as_ref().is_some_and(is_fresh)
}

fn has_column(key: &Index, position: usize) -> bool {
    key.keys.iter().any(|it| it.position() == Some(position))
}

struct Adviser<'a> {
    catalog: &'a Catalog,
    table: &'a Table,
    /// The column of the scope rule that has been suggested.
    new_scope: Option<usize>,
    /// Whether the table has a sum, or one has been suggested.
    has_sum: bool,
    rows: &'a mut Vec<Vec<Value>>,
}

impl Adviser<'_> {
    /// About a column, or with none about the table.
    fn add(&mut self, column: Option<&str>, problem: &str, suggestion: Option<String>) {
        let mut object = table_name(self.catalog, self.table);
        object.extend(column.map(|it| format!(".{it}")));
        self.rows
            .push(vec![object.into(), problem.into(), suggestion.into()]);
    }

    /// A call on the table, without its closing bracket.
    fn call(&self, rule: &str, arguments: &[&str]) -> String {
        let table = qualified_name(self.catalog, self.table);
        let arguments = [&table[..]].into_iter().chain(arguments.iter().copied());
        format!(
            "siding.set_{rule}({}",
            Vec::from_iter(arguments.map(quote_literal)).join(", ")
        )
    }

    fn statement(&self, rule: &str, arguments: &[&str]) -> String {
        format!("SELECT {});", self.call(rule, arguments))
    }

    /// Tells whether it has suggested making the table local.
    fn per_node_rows(&mut self) -> bool {
        let (table, name) = (self.table, &self.table.name);
        let has_job_column = table
            .columns
            .iter()
            .any(|it| is_among(JOB_COLUMNS, &it.name));
        let problem = if has_word(name, QUEUE_WORDS) || has_word(name, JOB_WORDS) && has_job_column
        {
            "it looks like a queue of jobs, and every node would run each job"
        } else if words_of(name)
            .last()
            .is_some_and(|it| is_among(PER_NODE_WORDS, it))
            || has_word(name, "cache")
        {
            "it looks like a table of logins or a cache, and each node's rows would go to all the others"
        } else {
            return false;
        };
        let is_shared =
            |oid| oid != table.oid && self.catalog.table(oid).is_some_and(|it| !it.is_local());
        let can_be_local = !self.catalog.referrers(table.oid).any(is_shared);
        // Whoever gave it a mode or a scope rule has thought about this.
        if table.mode().is_some() || table.scope != ScopeRule::Global {
            return false;
        }
        self.add(
            None,
            problem,
            can_be_local.then(|| self.statement("replication", &["local"])),
        );
        can_be_local
    }

    /// `None` if the table has a rule or has been suggested one, or its key would not allow this one.
    fn suggest_scope(&mut self, rule: &str, position: usize) -> Option<String> {
        let (table, column) = (self.table, &self.table.columns[position]);
        let fits = table
            .set_aside_key()
            .is_none_or(|it| has_column(&table.indexes[it], position));
        if table.scope != ScopeRule::Global
            || self.new_scope.is_some()
            || column.merge.is_some()
            || !fits
        {
            return None;
        }
        self.new_scope = Some(position);
        let nulls = if column.not_null {
            ""
        } else {
            ", nulls => 'everywhere'"
        };
        Some(format!(
            "SELECT {}{nulls});",
            self.call(rule, &[&column.name])
        ))
    }

    fn keys_across_scopes(&mut self) {
        let (catalog, table) = (self.catalog, self.table);
        if catalog.scope_root(table).scope == ScopeRule::Depots {
            return;
        }
        let mut keys = Vec::from_iter(table.foreign_keys());
        keys.sort_by_key(|(_, key)| !table.columns[key.columns[0]].not_null);
        for (_, key) in keys {
            let is_scoped = |it: &&_| matches!(catalog.scope_root(it).scope, ScopeRule::Column(_));
            let Some(parent) = catalog.table(key.parent).map(|it| &**it).filter(is_scoped) else {
                continue;
            };
            let follows_it = table.scope_key.as_ref().and_then(|it| it.foreign_key());
            let mut pairs = key.columns.iter().zip(&key.parent_columns);
            if follows_it.is_some_and(|it| it.columns == key.columns)
                || pairs.any(|(own, its)| {
                    deciding_columns(table) == [*own] && deciding_columns(parent) == [*its]
                })
            {
                continue;
            }
            let problem = format!(
                "its foreign key crosses scopes, so a tablet can have a row without its row of {}",
                table_name(catalog, parent)
            );
            let suggestion = match key.columns[..] {
                [only]
                    if catalog
                        .scope_ancestors(parent)
                        .all(|it| it.oid != table.oid) =>
                {
                    self.suggest_scope("scope_parent", only)
                }
                _ => None,
            };
            self.add(
                Some(&table.columns[key.columns[0]].name),
                &problem,
                suggestion,
            );
        }
    }

    fn size(&mut self, snapshot: &Snapshot) -> Result<()> {
        let (catalog, table) = (self.catalog, self.table);
        let Some(shared) = catalog
            .table(table.oid)
            .filter(|it| catalog.scope_root(it).scope == ScopeRule::Global)
        else {
            return Ok(());
        };
        let (mut scan, mut row) = (
            snapshot.scan(shared, &[])?,
            vec![Value::Null; table.columns.len()],
        );
        for _ in 0..LARGE_TABLE_ROWS {
            if scan.next(&mut row)?.is_none() {
                return Ok(());
            }
        }
        let namesake = catalog.tables().find_map(|other| match other.scope {
            ScopeRule::Column(position) => table.position(&other.columns[position].name),
            _ => None,
        });
        let suggestion = namesake.and_then(|it| self.suggest_scope("scope_column", it));
        self.add(
            None,
            "it is large and has no scope, so every tablet holds all of its rows",
            suggestion,
        );
        Ok(())
    }

    fn growth(&mut self, runner: &Runner, snapshot: &Snapshot) {
        let (catalog, table) = (self.catalog, self.table);
        let time_with = |words, may_be_null| {
            let is_meant = |it: &&Column| {
                is_time(it) && has_word(&it.name, words) && it.not_null != may_be_null
            };
            table.columns.iter().find(is_meant)
        };
        let mut lineage = std::iter::once(table).chain(catalog.scope_ancestors(table));
        if let Some(time) = time_with(EVENT_WORDS, false)
            && matches!(catalog.scope_root(table).scope, ScopeRule::Column(_))
            && lineage.all(|it| it.retention.is_none())
            && snapshot.committed_rows(table) >= LARGE_TABLE_ROWS
            && runner.transaction.require_ageable(table).is_ok()
        {
            let unless = time_with(ENDING_WORDS, true)
                .map(|it| format!("{} IS NULL", quote_identifier(&it.name)));
            let arguments =
                Vec::from_iter(["90 days", &time.name].into_iter().chain(unless.as_deref()));
            let suggestion = self.statement("retention", &arguments);
            self.add(
                None,
                "it is large and has no retention rule, so its old rows never leave the tablets",
                Some(suggestion),
            );
        }
    }

    fn counters(&mut self) {
        let table = self.table;
        for (position, column) in table.columns.iter().enumerate() {
            let (name, data_type) = (&column.name[..], column.data_type.base());
            let is_number = data_type.is_integer()
                || [Type::NUMERIC, Type::FLOAT4, Type::FLOAT8]
                    .iter()
                    .any(|it| data_type.is(it));
            // `num_views` counts, and `line_num` does not.
            let is_counter = has_word(name, COUNTER_WORDS)
                && !has_word(name, SETTING_WORDS)
                && !name.ends_with("_num");
            let is_free = column.merge.is_none()
                && column.generated.is_none()
                && !table.is_in_key(position)
                && !table.is_scope_column(position);
            if !(is_number && is_counter && is_free) || self.new_scope == Some(position) {
                continue;
            }
            let mut problem =
                "it looks like a counter, and of two crews' changes only one would count"
                    .to_owned();
            let of_key = table
                .set_aside_key()
                .map(|_| "is in a table that sets duplicates aside");
            let obstacle = table.obstacle_to(position, MergePolicy::Sum).or(of_key);
            self.has_sum |= obstacle.is_none();
            problem.extend(obstacle.map(|it| format!("; it cannot be a sum while it {it}")));
            let policy = obstacle.map_or(MergePolicy::Sum, |_| MergePolicy::Review);
            self.add(
                Some(name),
                &problem,
                Some(self.statement("merge", &[name, policy.name()])),
            );
        }
    }

    fn columns_that_belong_together(&mut self) {
        let table = self.table;
        if TREE_COLUMNS
            .iter()
            .any(|pair| pair.iter().all(|name| table.position(name).is_some()))
        {
            let problem = "it looks like nested sets or another numbered tree, which must be repaired after two crews have changed it";
            self.add(None, problem, None);
        }
        let is_free = |name: &&str| {
            let position = table.position(name);
            position.is_some_and(|it| {
                table.columns[it].merge.or(table.merge).is_none()
                    && table.obstacle_to(it, MergePolicy::Together).is_none()
            })
        };
        if let Some(pair) = POINT_COLUMNS.iter().find(|pair| pair.iter().all(is_free)) {
            let [first, second] =
                pair.map(|name| self.call("merge", &[name, MergePolicy::Together.name()]));
            let problem =
                "it looks like half of a position, and the other half could come from another crew";
            self.add(
                Some(pair[0]),
                problem,
                Some(format!("SELECT {first}), {second});")),
            );
        }
    }

    /// Whether later advice may suggest a scope rule, once the tables between this one and a scoped one have theirs.
    fn awaits_scope(&self) -> bool {
        if self.table.scope != ScopeRule::Global || self.new_scope.is_some() {
            return false;
        }
        let (mut children, mut met) = (vec![self.table], BTreeSet::new());
        while let Some(child) = children.pop() {
            if matches!(self.catalog.scope_root(child).scope, ScopeRule::Column(_)) {
                return true;
            }
            for (_, key) in child.foreign_keys() {
                if met.insert(key.parent) {
                    children.extend(self.catalog.table(key.parent).map(|it| &**it));
                }
            }
        }
        false
    }

    /// An import before 0.6.0 did not record which views are partitions, and a user's own may look the same.
    fn unlabelled_partitions(&mut self) {
        let (catalog, table) = (self.catalog, self.table);
        if table.partitioned.is_none() {
            return;
        }
        for view in catalog.views().filter(|it| !it.is_partition) {
            let is_checked = view.options.iter().any(|(name, _)| name == "check_option");
            if is_checked
                && catalog
                    .table_of_partition(view.oid)
                    .is_some_and(|it| it.oid == table.oid)
            {
                let name = qualified(catalog.schema_name(view.schema), &view.name);
                self.rows.push(vec![
                    name_in(catalog, view.schema, &view.name).into(),
                    format!("it looks like a partition of {}, but will lack any column that is added to that", table_name(catalog, table)).into(),
                    format!("SECURITY LABEL FOR siding ON VIEW {name} IS '{}';", super::labels::PARTITION).into(),
                ]);
            }
        }
    }

    /// Only an earlier release, or a fork of the schema, can have left both.
    fn sum_beside_hidden_rows(&mut self) {
        let (catalog, table) = (self.catalog, self.table);
        if let Some((sum, key)) = table.any_sum().zip(table.set_aside_key()) {
            let key = qualified(catalog.schema_name(table.schema), &table.indexes[key].name);
            self.add(
                Some(&sum.name),
                "it is a sum, and additions to a row that is set aside are listed and not counted",
                Some(format!(
                    "SELECT siding.set_duplicates({}, 'keep');",
                    quote_literal(&key)
                )),
            );
        }
    }

    fn natural_keys(&mut self) {
        let (catalog, table) = (self.catalog, self.table);
        let awaits_scope = self.awaits_scope();
        let mut has_policy = table.set_aside_key().is_some();
        for key in table.indexes.iter().filter(|it| it.unique) {
            let is_fresh = |position: usize| {
                let column = &table.columns[position];
                let is_reference = table
                    .foreign_keys()
                    .any(|(_, it)| it.columns.contains(&position));
                never_collides(column) || column.data_type.is(&Type::UUID) && !is_reference
            };
            if table.set_aside.as_ref() == Some(&key.name)
                || key.keys.iter().filter_map(|it| it.position()).any(is_fresh)
            {
                continue;
            }
            let is_fit = !has_policy
                && !self.has_sum
                && !awaits_scope
                && catalog.why_not_set_aside(table, key).is_none()
                && self.new_scope.is_none_or(|it| has_column(key, it));
            has_policy |= is_fit;
            let name = quote_literal(&qualified(catalog.schema_name(table.schema), &key.name));
            self.rows.push(vec![
                name_in(catalog, table.schema, &key.name).into(),
                format!("two crews could both insert one value of this key of {}, and a look-up would then find two rows", table_name(catalog, table)).into(),
                is_fit.then(|| format!("SELECT siding.set_duplicates({name}, '{SET_ASIDE}');")).into(),
            ]);
        }
    }
}
