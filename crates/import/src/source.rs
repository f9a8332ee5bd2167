//! The PostgreSQL database, as it stood at one moment.
//!
//! `pg_dump` is needed anyway, and with `psql` for the rest, every way of connecting that the user's own tools know works
//! here too: services, password files, certificates. One `psql` holds the snapshot, and the others borrow it.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::dump::Section;

/// Values come out in forms that lose nothing, and a policy that would hide rows is an error.
const BEGIN: &str =
    "SET search_path = ''; SET datestyle = ISO; SET intervalstyle = postgres; SET extra_float_digits = 3;
    SET lc_monetary = 'C'; SET array_nulls = on; SET xmloption = content;
    SET row_security = off; SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0;
    SET synchronize_seqscans = off; SET standard_conforming_strings = on;
    BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY;";

/// For a FROM clause: the database's row `d`, its `icu` locale if it has one, and whether its collation `is_by_bytes`.
pub(crate) const DATABASE: &str = "pg_database d, to_jsonb(d) fields, LATERAL (SELECT CASE fields ->> 'datlocprovider' WHEN 'i'
        THEN 'ICU ' || coalesce(fields ->> 'daticulocale', fields ->> 'datlocale') END) provider (icu),
    LATERAL (SELECT coalesce(icu, datcollate) IN ('C', 'POSIX', 'C.UTF-8', 'C.utf8')) sorting (is_by_bytes)
    WHERE datname = current_database()";

/// How a dump says whether backslashes in its strings are plain characters.
const STRINGS_SETTING: &str = "SET standard_conforming_strings ";

/// The holder of the snapshot has every lock that the others need. So if one of them waits, it is behind a statement that
/// itself waits for the holder: a deadlock that PostgreSQL cannot see.
const LOCK_PATIENCE_MS: u32 = 10_000;

/// How often a new snapshot is taken if tables turn out to have been replaced since the last.
const SNAPSHOT_ATTEMPTS: usize = 5;

/// The relations that a dump has, as `c`, with their schemas as `n`.
const USERS_RELATIONS: &str = "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')";

#[derive(Deserialize)]
pub(crate) struct Table {
    pub schema: String,
    pub name: String,
    /// With its schema, and quoted as need be.
    pub sql_name: String,
    /// An estimate.
    pub rows: u64,
    pub columns: Vec<Column>,
    /// The SQL names of its partitions, if it is partitioned. They are copied into it.
    pub partitions: Option<Vec<String>>,
    /// Whether a check of its own calls a user's function, which may read other tables and use bare names.
    pub has_code_in_check: bool,
}

impl Table {
    /// What follows FROM to read its rows, without those of tables that inherit from it.
    pub fn own_rows(&self) -> String {
        format!(
            "{}{}",
            if self.partitions.is_some() {
                ""
            } else {
                "ONLY "
            },
            self.sql_name
        )
    }
}

#[derive(Deserialize)]
pub(crate) struct Column {
    pub name: String,
    pub sql_name: String,
    pub sql_type: String,
    pub is_generated: bool,
    /// Whether its type is `double precision`.
    pub is_float: bool,
}

pub(crate) struct Source {
    database: String,
    snapshot: String,
    _holder: Process,
}

impl Source {
    /// Takes the snapshot, and lists its tables.
    pub fn open(database: &str) -> Result<(Self, Vec<Table>)> {
        for _ in 0..SNAPSHOT_ATTEMPTS {
            if let Some(opened) = Self::try_open(database)? {
                return Ok(opened);
            }
        }
        bail!(
            "tables in PostgreSQL were truncated, altered or replaced each time that a snapshot was taken, and nothing \
             was changed. Stop the job that does that, and import again"
        )
    }

    /// `None` if a table or a column was replaced between the snapshot and its lock. The snapshot would show it empty.
    fn try_open(database: &str) -> Result<Option<(Self, Vec<Table>)>> {
        let mut holder = Process::start(psql(database).stdin(Stdio::piped()))?;
        Self::check_currency(&mut holder)?;
        let snapshot = holder.ask(&format!("{BEGIN} SELECT pg_export_snapshot()"))?;
        let listed = holder.ask(&as_json(&format!(
            "SELECT n.nspname AS schema, c.relname AS name, c.oid::regclass::text AS sql_name,
                    greatest(c.reltuples, 0)::int8 AS rows,
                    ARRAY(SELECT jsonb_build_object('name', attname, 'sql_name', quote_ident(attname),
                                                    'sql_type', format_type(atttypid, atttypmod),
                                                    'is_generated', attgenerated <> '',
                                                    'is_float', atttypid = 'float8'::regtype)
                          FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
                          ORDER BY attnum) AS columns,
                    CASE c.relkind WHEN 'p' THEN ARRAY(SELECT relid::text FROM pg_partition_tree(c.oid) WHERE level > 0)
                    END AS partitions,
                    EXISTS (SELECT FROM pg_constraint k JOIN pg_depend ON (classid, objid) = (k.tableoid, k.oid)
                            WHERE conrelid = c.oid AND contype = 'c' AND refclassid = 'pg_proc'::regclass) AS has_code_in_check
             FROM {USERS_RELATIONS} AND c.relkind IN ('r', 'p') AND NOT c.relispartition ORDER BY c.relpages DESC, 1, 2"
        )))?;
        let mut tables: Vec<Table> = serde_json::from_str(&listed)?;
        for table in &mut tables {
            // A snapshot does not protect a table from TRUNCATE, or from being rewritten.
            let lock = format!("LOCK {} IN ACCESS SHARE MODE", table.own_rows());
            let count = if table.rows > 0 {
                table.rows.to_string()
            } else {
                format!("count(*) FROM {}", table.own_rows())
            };
            table.rows = holder.ask(&format!("{lock}; SELECT {count}"))?.parse()?;
        }
        // The catalogs are read as of the snapshot, while the functions say how things are now.
        let replaced = holder.ask(&format!(
            "SELECT count(*) FROM {USERS_RELATIONS} AND c.relkind IN ('r', 'p') AND (
                 nullif(c.relfilenode, 0) IS DISTINCT FROM pg_relation_filenode(c.oid)
                 OR c.oid IS DISTINCT FROM to_regclass(format('%I.%I', n.nspname, c.relname))
                 OR EXISTS (SELECT FROM pg_attribute, pg_identify_object_as_address(c.tableoid, c.oid, attnum) now
                            WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
                            AND attname::text IS DISTINCT FROM now.object_names[3])
                 OR c.relkind = 'p' AND ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = c.oid ORDER BY 1)
                     <> ARRAY(SELECT relid::oid FROM pg_partition_tree(c.oid) WHERE level = 1 ORDER BY 1))"
        ))?;
        let source = Self {
            database: database.to_owned(),
            snapshot,
            _holder: holder,
        };
        Ok((replaced == "0").then_some((source, tables)))
    }

    /// That with which a session of the import's login begins.
    pub fn search_path(&self) -> Result<String> {
        let query = "SELECT reset_val FROM pg_settings WHERE name = 'search_path'";
        Ok(self.start(query)?.read_all()?.trim().to_owned())
    }

    pub fn dump(&self, section: Section, tables: &[Table], has_roles: bool) -> Result<String> {
        let mut command = program("pg_dump", &self.database);
        command.args(["--no-tablespaces", "--no-blobs", "--encoding=UTF8"]);
        if !has_roles {
            command.args(["--no-owner", "--no-privileges"]);
        }
        command.args(["--snapshot", &self.snapshot, "--section", section.name()]);
        command.arg(format!("--lock-wait-timeout={LOCK_PATIENCE_MS}"));
        let partitions = tables
            .iter()
            .flat_map(|table| table.partitions.iter().flatten());
        command.args(partitions.map(|partition| format!("--exclude-table={partition}")));
        let has_plain_strings = |dump: &str| {
            let setting = dump.lines().find(|line| line.starts_with(STRINGS_SETTING));
            setting.is_none_or(|line| line.ends_with("= on;"))
        };
        let dump = Process::start(&mut command)?.read_all()?;
        let options = std::env::var("PGOPTIONS").unwrap_or_default();
        if has_plain_strings(&dump) && self.has_plain_money(&dump, &options)? {
            return Ok(dump);
        }
        // The node would misread its constants. This is not done from the start, since poolers refuse options.
        let options = format!("{options} -c standard_conforming_strings=on -c lc_monetary=C");
        let dump = Process::start(command.env("PGOPTIONS", &options))?.read_all()?;
        ensure!(
            self.has_plain_money(&dump, &options)?,
            "the schema has amounts of money in a local form. Add -c lc_monetary=C to the options in --from"
        );
        ensure!(
            has_plain_strings(&dump),
            "PostgreSQL has standard_conforming_strings off. Add -c standard_conforming_strings=on to the options in --from"
        );
        Ok(dump)
    }

    /// Whether the constants of type `money` in a dump that was made with `options` are written as the node reads them.
    fn has_plain_money(&self, dump: &str, options: &str) -> Result<bool> {
        if !dump.contains("money") {
            return Ok(true);
        }
        let mut session = Process::start(
            psql(&self.database)
                .env("PGOPTIONS", options)
                .stdin(Stdio::piped()),
        )?;
        Ok(session.ask("SELECT (-1234.56)::pg_catalog.money")? == "-$1,234.56")
    }

    /// A `money` counts the smallest units of the server's currency, and the import reads it as hundredths.
    fn check_currency(holder: &mut Process) -> Result<()> {
        let is_misread = holder.ask(
            "SELECT scale(0::pg_catalog.money::numeric) <> 2 AND EXISTS (
                 SELECT FROM (SELECT atttypid FROM pg_attribute UNION SELECT typbasetype FROM pg_type) used (type)
                 WHERE type IN ('pg_catalog.money'::regtype, 'pg_catalog.money[]'::regtype))",
        )?;
        ensure!(
            is_misread == "f",
            "PostgreSQL's lc_monetary does not give money two decimal places, as the node does. Change those columns to numeric"
        );
        Ok(())
    }

    /// The rows of a query, each made into a `T` by the names of its columns.
    pub fn rows<T: DeserializeOwned>(&self, query: &str) -> Result<Vec<T>> {
        Ok(serde_json::from_str(
            &self.start(&as_json(query))?.read_all()?,
        )?)
    }

    /// Starts a statement, whose output is for the caller to read.
    pub fn start(&self, sql: &str) -> Result<Process> {
        let mut process = Process::start(psql(&self.database).stdin(Stdio::piped()))?;
        process.send(&format!(
            "{BEGIN} SET TRANSACTION SNAPSHOT {}; SET LOCAL lock_timeout = {LOCK_PATIENCE_MS}; {sql}",
            literal(&self.snapshot)
        ));
        process.child.stdin = None;
        Ok(process)
    }

    /// The only owners that count where roles are not copied, since `current_user` names them.
    pub fn owners_of_definers(&self) -> Result<Vec<crate::dump::Step>> {
        self.rows(
            "SELECT 'the owner of ' || oid::regprocedure AS object, false AS is_required,
                    format('ALTER ROUTINE %s OWNER TO %I', oid::regprocedure, pg_get_userbyid(proowner)) AS sql
             FROM pg_proc p WHERE prosecdef AND pronamespace::regnamespace::text !~ '^pg_'
                 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')",
        )
    }

    /// Each sequence's name, with the arguments of its `setval`.
    pub fn sequence_positions(&self) -> Result<Vec<(String, i64, bool)>> {
        let list = format!("SELECT c.oid::regclass FROM {USERS_RELATIONS} AND c.relkind = 'S'");
        let names = self
            .start(&format!(
                "SELECT coalesce(jsonb_agg(oid), '[]') FROM ({list}) found"
            ))?
            .read_all()?;
        let queries = serde_json::from_str::<Vec<String>>(&names)?
            .into_iter()
            .map(|name| {
                format!(
                    "SELECT jsonb_build_array({}, last_value, is_called) FROM {name};",
                    literal(&name)
                )
            });
        let positions = self.start(&queries.collect::<String>())?.read_all()?;
        positions
            .lines()
            .map(|line| Ok(serde_json::from_str(line)?))
            .collect()
    }
}

pub(crate) fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The query's rows, on one line.
fn as_json(query: &str) -> String {
    format!("SELECT coalesce(jsonb_agg(found), '[]') FROM ({query}) found")
}

fn program(name: &str, database: &str) -> Command {
    let mut command = Command::new(name);
    command
        .args(["--no-password", "--dbname", database])
        .env("PGCLIENTENCODING", "UTF8")
        .stdin(Stdio::null());
    command
}

fn psql(database: &str) -> Command {
    let mut command = program("psql", database);
    command.args([
        "--no-psqlrc",
        "--quiet",
        "--no-align",
        "--tuples-only",
        "--set=ON_ERROR_STOP=1",
    ]);
    command
}

/// One of PostgreSQL's programs. It is ended when it is dropped.
pub(crate) struct Process {
    child: Child,
    pub output: BufReader<ChildStdout>,
}

impl Process {
    fn start(command: &mut Command) -> Result<Self> {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().with_context(|| {
            let name = command.get_program().display();
            format!("could not run {name}; install PostgreSQL's client programs (postgresql-client), no older than the server")
        })?;
        let output = BufReader::with_capacity(256 << 10, child.stdout.take().expect("it is piped"));
        Ok(Self { child, output })
    }

    /// If the program has gone, its exit says why.
    fn send(&mut self, sql: &str) {
        _ = self
            .child
            .stdin
            .as_mut()
            .map(|input| writeln!(input, "{sql};"));
    }

    /// The one line that `sql` gives.
    fn ask(&mut self, sql: &str) -> Result<String> {
        self.send(sql);
        let mut line = String::new();
        if self.output.read_line(&mut line)? == 0 {
            self.finish()?;
            bail!("psql ended without an answer");
        }
        Ok(line.trim_end().to_owned())
    }

    fn read_all(mut self) -> Result<String> {
        let mut text = String::new();
        self.output.read_to_string(&mut text)?;
        self.finish().map(|()| text)
    }

    /// Call it at the end of the output, which is whole only if this passes.
    pub fn finish(&mut self) -> Result<()> {
        let mut complaint = Vec::new();
        self.child
            .stderr
            .take()
            .map(|mut errors| errors.read_to_end(&mut complaint))
            .transpose()?;
        let complaint = String::from_utf8_lossy(&complaint);
        let hint = match complaint.contains("canceling statement due to") {
            true => {
                "\nA TRUNCATE, an ALTER TABLE or the like may be waiting for the import. Stop that job until the import has ended"
            }
            false => "",
        };
        ensure!(
            self.child.wait()?.success(),
            "could not read from PostgreSQL: {}{hint}",
            complaint.trim()
        );
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
