//! A plot's recorded figures: a line of headings, then one line for each run, with tabs between the columns.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::Layout;

pub(super) struct Run {
    pub(super) size: u64,
    /// One for each of the layout's figures.
    pub(super) seconds: Vec<f64>,
    pub(super) note: String,
}

fn path(folder: &Path, layout: &Layout) -> PathBuf {
    folder.join(layout.file).with_extension("tsv")
}

/// A plot that has no file has no runs.
pub(super) fn read(folder: &Path, layout: &Layout) -> Result<Vec<Run>> {
    let path = path(folder, layout);
    let text = if path.exists() {
        fs::read_to_string(&path)?
    } else {
        String::new()
    };
    let parse = |line: &str| {
        let columns = Vec::from_iter(line.split('\t'));
        ensure!(
            columns.len() == layout.figures.len() + 2,
            "it has {} columns",
            columns.len()
        );
        let seconds = columns[1..=layout.figures.len()]
            .iter()
            .map(|it| it.parse())
            .collect::<Result<_, _>>()?;
        Ok(Run {
            size: columns[0].parse()?,
            seconds,
            note: columns[columns.len() - 1].into(),
        })
    };
    text.lines()
        .skip(1)
        .map(|line| parse(line).with_context(|| format!("{}: {line}", path.display())))
        .collect()
}

pub(super) fn write(folder: &Path, layout: &Layout, runs: &[Run]) -> Result<()> {
    let mut text = format!("{}\t{}\tran on\n", layout.varied, layout.figures.join("\t"));
    for Run {
        size,
        seconds,
        note,
    } in runs
    {
        let seconds: String = seconds
            .iter()
            .map(|seconds| format!("{seconds:.2}\t"))
            .collect();
        text += &format!("{size}\t{seconds}{note}\n");
    }
    fs::create_dir_all(folder)?;
    Ok(fs::write(path(folder, layout), text)?)
}
