//! Runs the SQL scripts in the folders beside this file, each against a fresh node and against PostgreSQL 15.
//!
//! Both must give the answers that are written in the script, so every expectation is proved. To add a test, write only
//! the statements and run `RECORD=1 cargo test -p siding --test scripts <name>`, which fills in PostgreSQL's answers.
//! A script that is about Siding alone goes in the folder `siding`, and is recorded from the node: read what it says.
//! See `script.rs` for the format.
//!
//! A script that trips over a bug in PostgreSQL's earlier minor releases has a line such as
//! `-- Needs PostgreSQL 15.8: why`. An older server cannot prove its answers, and is not asked. The
//! node must give them whichever release is installed.

mod connection;
mod script;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use connection::Server;
use libtest_mimic::{Arguments, Trial};
use siding_fleet::{Fleet, Postgres};

fn main() -> Result<ExitCode> {
    let oracle = Arc::new(Postgres::start(&["fsync=off", "max_connections=400"])?);
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scripts");
    let mut trials = Vec::new();
    for path in entries(&root)?
        .iter()
        .filter(|path| path.is_dir())
        .flat_map(|folder| entries(folder))
        .flatten()
    {
        let name = path
            .strip_prefix(&root)?
            .with_extension("")
            .display()
            .to_string();
        let oracle = Some(Arc::clone(&oracle)).filter(|_| !name.starts_with("siding/"));
        trials.push(Trial::test(name.clone(), move || {
            Ok(run(&name, &path, oracle.as_deref())?)
        }));
    }
    Ok(libtest_mimic::run(&Arguments::from_args(), trials).exit_code())
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = folder
        .read_dir()?
        .map(|entry| Ok(entry?.path()))
        .collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

/// The earliest minor release of PostgreSQL 15 that is known to give the script's answers.
fn needed_release(text: &str) -> Result<u32> {
    let Some((_, rest)) = text.split_once("-- Needs PostgreSQL 15.") else {
        return Ok(0);
    };
    let (minor, _reason) = rest.split_once(':').context("say why it is needed")?;
    Ok(minor.parse()?)
}

fn run(name: &str, path: &Path, mut oracle: Option<&Postgres>) -> Result<()> {
    let mut text = std::fs::read_to_string(path)?;
    let mut recording = std::env::var_os("RECORD").is_some();
    let needed = needed_release(&text)?;
    if let Some(server) = oracle
        && server.minor_release()? < needed
    {
        ensure!(
            !recording,
            "recording this script needs PostgreSQL 15.{needed}; POSTGRES_BIN can name its programs"
        );
        oracle = None;
    }
    let mut check = |who: &str, server: Server| {
        let (transcript, differences) = script::run(&text, &server)?;
        if std::mem::take(&mut recording) {
            std::fs::write(path, &transcript)?;
            text = transcript;
            return Ok(());
        }
        ensure!(
            differences.is_empty(),
            "{who} answered otherwise:\n\n{differences}"
        );
        Ok(())
    };
    if let Some(oracle) = oracle {
        oracle
            .connect()?
            .batch_execute(&format!("CREATE DATABASE \"{name}\""))?;
        check(
            "PostgreSQL",
            Server {
                address: oracle.address(),
                user: "postgres",
                database: name,
            },
        )?;
    }
    let binary = option_env!("TESTED_SIDING").unwrap_or(env!("CARGO_BIN_EXE_siding"));
    let node = Fleet::temporary(binary)?.node("node").start()?;
    check(
        "Siding",
        Server {
            address: node.sql_address(),
            user: "siding",
            database: "siding",
        },
    )
}
