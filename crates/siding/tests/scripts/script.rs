//! The format of a script, and running one.
//!
//! ```text
//! -- A statement ends with the line that ends in a semicolon, outside dollar quotes. It is sent as one Query.
//! SELECT 1 AS n, NULL::text AS t;
//! > n int4 | t text                      Answers start with ">": the columns and their types, then the rows.
//! > 1 | NULL
//! INSERT INTO missing VALUES (1);
//! > ERROR 42P01                          Or a command tag, or the SQLSTATE of a notice or an error.
//! COPY t FROM STDIN;
//! < 1,2                                  Data for COPY.
//! b: BEGIN;                              On the connection "b", which is opened when first named.
//! b& DELETE FROM t;                      A statement that must block. The script goes on once it has.
//! b: wait;                               Its answer.
//! ```

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt::Write;

use anyhow::Result;

use crate::connection::{Connection, Server};

/// A statement, with the comments before it and the answer after it.
#[derive(Default)]
struct Step<'a> {
    line: usize,
    /// All lines but the answer's, as written.
    written: Vec<&'a str>,
    statement: String,
    data: String,
    expected: Vec<&'a str>,
}

impl Step<'_> {
    fn is_complete(&self) -> bool {
        self.statement.trim_end().ends_with(';')
            && self.statement.matches("$$").count().is_multiple_of(2)
    }

    /// The connection's name, whether the statement is to block, and its SQL.
    fn parts(&self) -> (&str, bool, &str) {
        match self.statement.as_bytes() {
            [b'a'..=b'z', mark @ (b':' | b'&'), b' ', ..] => {
                (&self.statement[..1], *mark == b'&', &self.statement[3..])
            }
            _ => ("a", false, &self.statement),
        }
    }
}

fn parse(text: &str) -> Vec<Step<'_>> {
    let mut steps = vec![Step::default()];
    for (index, line) in text.lines().enumerate() {
        if steps.last().is_some_and(Step::is_complete) && !line.starts_with(['>', '<']) {
            steps.push(Step::default());
        }
        let step = steps.last_mut().expect("there is always a step");
        match (step.is_complete(), line.strip_prefix('>')) {
            (true, Some(answer)) => step
                .expected
                .push(answer.strip_prefix(' ').unwrap_or(answer)),
            (true, None) => step.data += &format!("{}\n", line.get(2..).unwrap_or_default()),
            _ if step.statement.is_empty() && (line.is_empty() || line.starts_with("--")) => {
                step.line = index + 1
            }
            _ => step.statement += &format!("{line}\n"),
        }
        if step.expected.is_empty() {
            step.written.push(line);
        }
        if step.line == 0 {
            step.line = index;
        }
    }
    steps
}

/// Runs a script. Gives it back with the server's answers, and a report of those that differ from the written ones.
pub fn run(text: &str, server: &Server) -> Result<(String, String)> {
    let (mut transcript, mut differences) = (String::new(), String::new());
    let mut connections = BTreeMap::new();
    for step in parse(text) {
        let (name, blocks, sql) = step.parts();
        let connection = match connections.entry(name.to_owned()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Connection::open(server)?),
        };
        connection.messages.clear();
        let answer = match sql.trim_end() {
            "" => Vec::new(),
            "wait;" => connection.answer("")?,
            sql if blocks => connection.start_blocked(sql)?,
            sql => connection
                .send(sql)
                .and_then(|()| connection.answer(&step.data))?,
        };
        let answer: Vec<&str> = answer.iter().flat_map(|line| line.split('\n')).collect();
        step.written
            .iter()
            .try_for_each(|line| writeln!(transcript, "{line}"))?;
        answer.iter().try_for_each(|line| {
            writeln!(
                transcript,
                ">{}{line}",
                if line.is_empty() { "" } else { " " }
            )
        })?;
        if answer != step.expected {
            write!(differences, "line {}: {}", step.line + 1, step.statement)?;
            step.expected
                .iter()
                .try_for_each(|line| writeln!(differences, "  - {line}"))?;
            answer
                .iter()
                .try_for_each(|line| writeln!(differences, "  + {line}"))?;
            connection
                .messages
                .iter()
                .try_for_each(|message| writeln!(differences, "    ({message})"))?;
        }
    }
    Ok((transcript, differences))
}
