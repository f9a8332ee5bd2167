//! Copies a running PostgreSQL database into a node.
//!
//! The source is read with PostgreSQL's own `pg_dump` and `psql`, all at one snapshot. No list says what Siding lacks: the
//! whole schema is *rehearsed* on the node in a transaction that is rolled back, and whatever fails there is what cannot be
//! taken. So [`Import::prepare`] changes nothing, and its [`Findings`] are right for any version of the node.
//!
//! ```text
//! source.rs     the snapshot, the catalogs and the rows
//! dump.rs       pg_dump's text, as single statements
//! roles.rs      the roles, which no dump has
//! partitions.rs what stands for the partitions of a table
//! scopes.rs     the scope rules, and the order of tables that they call for
//! rehearsal.rs  what the node refuses, and what will differ
//! causes.rs     the refusals, gathered by cause
//! rows.rs       the copy
//! ```

mod causes;
mod dump;
mod partitions;
mod rehearsal;
mod roles;
mod rows;
mod scopes;
mod source;
mod target;

use anyhow::{Context, Result, ensure};
use siding_syntax::ast::Statement;

pub use crate::causes::{Cause, Causes};
use crate::dump::{Section, Step};
pub use crate::rehearsal::{Finding, Findings};
use crate::scopes::Rules;
use crate::source::{Source, Table};
pub use crate::target::Advice;
use crate::target::Target;

/// What to copy where.
pub struct Options {
    /// Anything that `psql` takes as a database.
    pub from: String,
    pub to: postgres::Config,
    /// Each is `TABLE.COLUMN`, or a `COLUMN` of every table that has it.
    pub scope_columns: Vec<String>,
    /// The same for foreign keys.
    pub scope_parents: Vec<String>,
    /// Whether every other table that must refer to a scoped one takes its scope from that.
    pub scope_children: bool,
    /// SQL to run once all is copied, such as the suggestions of `siding.advice`.
    pub rules: String,
    /// How many tables are copied at once.
    pub jobs: usize,
}

/// How far an import has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Counted in rows. The total is an estimate.
    Rows,
    /// Indexes, constraints and triggers, counted in statements.
    Indexes,
}

/// An import that has been rehearsed. The source's snapshot is held for as long as it lives.
pub struct Import {
    options: Options,
    source: Source,
    rules: Rules,
    /// The statements that passed, to run before the rows and after them.
    before: Vec<Step>,
    after: Vec<Step>,
    tables: Vec<Table>,
    pub findings: Findings,
}

impl Import {
    pub fn prepare(options: Options) -> Result<Self> {
        let mut target = Target::connect(&options.to)?;
        let (source, mut tables) = Source::open(&options.from)?;
        let rules = Rules::new(&options, &source, &tables)?;
        let has_roles = target.takes_roles()?;
        let (mut before, mut about_roles) = match has_roles {
            true => roles::steps(&source, &mut target)?,
            false => Default::default(),
        };
        about_roles.extend(roles::add_settings(&source, &mut target, &mut before)?);
        before.extend(dump::steps(&source.dump(
            Section::BeforeRows,
            &tables,
            has_roles,
        )?));
        let mut after = dump::steps(&source.dump(Section::AfterRows, &tables, has_roles)?);
        if !has_roles {
            before.extend(source.owners_of_definers()?);
        }
        let mut partitioned = Vec::new();
        for table in tables.iter().filter(|table| table.partitions.is_some()) {
            partitioned.push((
                table.sql_name.clone(),
                partitions::add_steps(&source, (table, has_roles), &mut before, &mut after)?,
            ));
        }
        before.extend(after.extract_if(.., |step| rules.need(step)));
        before.extend(rules.steps());
        after.extend(rules_as_steps(&options.rules).context("the file of rules cannot be used")?);
        let mut findings = rehearsal::rehearse(&mut target, &mut before, &mut after, &mut tables)?;
        findings.different.extend(about_roles);
        findings.add_what_no_dump_has(&source, has_roles)?;
        for (table, lost) in partitioned {
            findings.add_partitioned(&table, &lost);
        }
        findings.add_generated_floats(&tables);
        findings.different.extend(rules.strays());
        findings.scoped = rules.describe();
        Ok(Self {
            options,
            source,
            rules,
            before,
            after,
            tables,
            findings,
        })
    }

    /// How many tables will be copied, and about how many rows.
    pub fn size(&self) -> (usize, u64) {
        (
            self.tables.len(),
            self.tables.iter().map(|table| table.rows).sum(),
        )
    }

    /// Copies all that passed the rehearsal, and tells how many rows that was.
    pub fn run(&self, progress: &(dyn Fn(Stage, u64, u64) + Sync)) -> Result<u64> {
        let mut target = Target::connect(&self.options.to)?;
        target.run("BEGIN")?;
        self.before
            .iter()
            .try_for_each(|step| target.run(&step.sql).with_context(|| step.object.clone()))?;
        target.run("COMMIT")?;
        let rows = self.fill(&mut target, progress).context(
            "the import failed, and the node has only a part of the database. Mend the cause, start the node on an empty \
             folder, and import again",
        )?;
        let changed = rows::changed_generated_columns(self, &mut target)
            .context("all was copied, but the generated columns could not be compared")?;
        ensure!(
            changed.is_empty(),
            "all was copied, but these generated columns have other values on the node than in PostgreSQL:\n  {}\n\
             If their values matter, make them plain columns there (ALTER COLUMN ... DROP EXPRESSION), and import again \
             into an empty folder",
            changed.join("\n  ")
        );
        Ok(rows)
    }

    /// What `siding.advice` says on the node now.
    pub fn advice(&self) -> Result<Vec<Advice>> {
        Ok(Target::connect(&self.options.to)?.advice()?)
    }

    /// Whether some rows have yet to move to their scopes.
    pub fn has_closed_rows(&self) -> Result<bool> {
        Ok(Target::connect(&self.options.to)?.has_closed_rows()?)
    }

    fn fill(
        &self,
        target: &mut Target,
        progress: &(dyn Fn(Stage, u64, u64) + Sync),
    ) -> Result<u64> {
        let total = self.size().1;
        let rows = rows::copy(self, &|done| progress(Stage::Rows, done, total))?;
        // Before anything that might take a value. They are read last, since they are in no snapshot and only go forwards.
        for (sequence, value, is_called) in self.source.sequence_positions()? {
            target
                .set_sequence(&sequence, value, is_called)
                .with_context(|| format!("sequence {sequence}"))?;
        }
        // One that fails on the rows must not cost all the others.
        let mut failures = Vec::new();
        for (done, step) in (1..).zip(&self.after) {
            failures.extend(
                target
                    .run(&step.sql)
                    .err()
                    .map(|error| format!("{}: {error}", step.object)),
            );
            progress(Stage::Indexes, done, self.after.len() as u64);
        }
        ensure!(
            failures.is_empty(),
            "the rows are in, but not\n  {}",
            failures.join("\n  ")
        );
        Ok(rows)
    }
}

fn rules_as_steps(rules: &str) -> Result<Vec<Step>> {
    let mut steps = Vec::new();
    for parsed in siding_syntax::parse(rules)? {
        let sql = rules[parsed.span].trim();
        // It would commit the rehearsal.
        ensure!(
            !matches!(parsed.statement, Ok(Statement::Transaction(_))),
            "it may not have {sql}"
        );
        steps.push(Step {
            object: sql.to_owned(),
            sql: format!("SET LOCAL search_path = public; {sql}"),
            is_required: true,
        });
    }
    Ok(steps)
}
