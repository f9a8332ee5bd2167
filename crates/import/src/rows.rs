//! Copying the rows: several tables at once, each in transactions of a bounded size.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::BufRead;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::Import;
use crate::source::{Table, literal};
use crate::target::Target;

/// A node keeps a transaction's rows in memory until it commits.
const TRANSACTION_ROWS: u64 = 50_000;
const TRANSACTION_BYTES: usize = 16 << 20;

struct Copy<'a> {
    import: &'a Import,
    progress: &'a (dyn Fn(u64) + Sync),
    done: AtomicU64,
    has_failed: AtomicBool,
}

/// Tells how many rows there were.
pub(crate) fn copy(import: &Import, progress: &(dyn Fn(u64) + Sync)) -> Result<u64> {
    // A table comes after its scope parent, and after any that its checks may read, as far as that can be told.
    let mut stages = BTreeMap::<(usize, bool), Vec<&Table>>::new();
    for table in &import.tables {
        let stage = (import.rules.depth(&table.sql_name), table.has_code_in_check);
        stages.entry(stage).or_default().push(table);
    }
    let copy = Copy {
        import,
        progress,
        done: AtomicU64::new(0),
        has_failed: AtomicBool::new(false),
    };
    for ((_, runs_code), tables) in stages {
        let search_path = runs_code.then(|| import.source.search_path()).transpose()?;
        let (jobs, waiting) = (
            import.options.jobs.min(tables.len()),
            Mutex::new(tables.into_iter()),
        );
        let job = || {
            copy.tables(search_path.as_deref(), || waiting.lock().next())
                .inspect_err(|_| copy.has_failed.store(true, Ordering::Relaxed))
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..jobs).map(|_| scope.spawn(job)));
            threads.into_iter().try_for_each(|thread| {
                thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        })?;
    }
    Ok(copy.done.into_inner())
}

/// The generated columns that have other values on the node, which has computed them anew.
pub(crate) fn changed_generated_columns(
    import: &Import,
    target: &mut Target,
) -> Result<Vec<String>> {
    const SAME_FORMS: &str = "SET timezone = 'UTC'; SET bytea_output = hex; SET datestyle = ISO;
        SET intervalstyle = postgres; SET extra_float_digits = 3";
    target.run(SAME_FORMS)?;
    let mut changed = Vec::new();
    for table in &import.tables {
        for column in table.columns.iter().filter(|column| column.is_generated) {
            let order = if column.is_float { "ORDER BY 1" } else { "" };
            let name = &column.sql_name;
            let query = |rows: &str| format!("COPY (SELECT {name} FROM {rows} {order}) TO STDOUT");
            let theirs = format!("{SAME_FORMS}; {}", query(&table.own_rows()));
            let mut source = import.source.start(&theirs)?;
            let our_query = query(&table.sql_name);
            let ours = target.copy_out(&our_query)?;
            let is_same = if column.is_float {
                are_close(&mut source.output, ours)?
            } else {
                digest(&mut source.output)? == digest(ours)?
            };
            source.finish()?;
            if !is_same {
                changed.push(format!("{}.{}", table.sql_name, column.sql_name));
            }
        }
    }
    Ok(changed)
}

/// Whether two sorted lists of numbers differ only as two libraries of mathematics may. It reads both to their ends.
fn are_close(theirs: impl BufRead, ours: impl BufRead) -> Result<bool> {
    const RELATIVE_ERROR_MAX: f64 = 1e-14;
    let is_close = |one: &str, other: &str| match (one.parse::<f64>(), other.parse::<f64>()) {
        (Ok(one), Ok(other)) => (1.0 - one / other).abs() <= RELATIVE_ERROR_MAX,
        _ => false,
    };
    let (mut theirs, mut ours, mut is_same) = (theirs.lines(), ours.lines(), true);
    loop {
        match (theirs.next().transpose()?, ours.next().transpose()?) {
            (None, None) => return Ok(is_same),
            (Some(one), Some(other)) => is_same &= one == other || is_close(&one, &other),
            _ => is_same = false,
        }
    }
}

/// Stands for some lines, whatever their order.
fn digest(lines: impl BufRead) -> Result<u64> {
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    let mut sum = 0_u64;
    for line in lines.split(b'\n') {
        sum = sum.wrapping_add(hasher.hash_one(line?));
    }
    Ok(sum)
}

impl Copy<'_> {
    fn tables<'a>(
        &self,
        search_path: Option<&str>,
        next: impl Fn() -> Option<&'a Table>,
    ) -> Result<()> {
        let mut target = Target::connect(&self.import.options.to)?;
        if let Some(path) = search_path {
            target.run(&format!(
                "SELECT set_config('search_path', {}, false)",
                literal(path)
            ))?;
        }
        std::iter::from_fn(next).try_for_each(|table| {
            self.table(table, &mut target)
                .with_context(|| format!("could not copy {}", table.sql_name))
        })
    }

    /// It stops early, with no error of its own, when another table has failed.
    fn table(&self, table: &Table, target: &mut Target) -> Result<()> {
        let stored = table.columns.iter().filter(|column| !column.is_generated);
        let columns = Vec::from_iter(stored.map(|column| column.sql_name.as_str())).join(", ");
        let relation = if columns.is_empty() {
            table.sql_name.clone()
        } else {
            format!("{} ({columns})", table.sql_name)
        };
        let query = format!(
            "COPY (SELECT {columns} FROM {}) TO STDOUT",
            table.own_rows()
        );
        let (mut source, mut lines) = (self.import.source.start(&query)?, Vec::new());
        while !self.has_failed.load(Ordering::Relaxed) {
            let (mut rows, mut is_over) = (0, false);
            lines.clear();
            // In this format a row is one line, whatever its values hold.
            while !is_over && rows < TRANSACTION_ROWS && lines.len() < TRANSACTION_BYTES {
                is_over = source.output.read_until(b'\n', &mut lines)? == 0;
                rows += u64::from(!is_over);
            }
            if is_over {
                source.finish()?;
            }
            let taken = target.copy(&relation, &lines)?;
            ensure!(taken == rows, "the node took {taken} rows of {rows}");
            (self.progress)(self.done.fetch_add(rows, Ordering::Relaxed) + rows);
            if is_over {
                break;
            }
        }
        Ok(())
    }
}
