//! CHECK constraints as merged rows are held to them, which must give the same verdict on every node at any time.
//!
//! So there is no session: the time zone is UTC. Each part of an AND is judged by itself, and a part that is volatile,
//! reads the clock or calls a user's function counts as met.

use std::cell::Cell;

use siding_store::Document;
use siding_values::{Context, Expr, ExprKind, SqlState, Value, Volatility};

/// A condition that merged rows are held to.
#[derive(Clone, Debug)]
pub(crate) struct RowCheck {
    /// As `siding.conflicts` lists a row that breaks it.
    pub kind: &'static str,
    pub name: String,
    pub parts: Vec<Expr>,
    pub inputs: Vec<usize>,
    /// For a constraint that is `NOT VALID`, the time of its creation.
    pub since: Option<u64>,
}

impl RowCheck {
    pub fn new(kind: &'static str, name: &str, condition: Expr) -> Self {
        let (inputs, mut parts) = (condition.columns(), conjuncts(condition));
        parts.retain(|part| part.volatility() != Volatility::Volatile);
        Self { kind, name: name.to_owned(), parts, inputs, since: None }
    }

    /// Whether the row must obey the condition. As in PostgreSQL, a write to any column ends its exemption.
    pub fn binds(&self, document: &Document) -> bool {
        self.since.is_none_or(|since| document.columns().any(|cell| cell.version.time.micros > since))
    }

    /// Whether a part is false for these values, or fails for them.
    pub fn is_broken_by(&self, row: &[Value]) -> bool {
        self.parts.iter().any(|part| {
            let context = Timeless::default();
            let is_broken = match part.eval(row, &context) {
                Ok(result) => result.as_bool() == Some(false),
                Err(error) => error.state != SqlState::FEATURE_NOT_SUPPORTED,
            };
            is_broken && !context.was_asked.get()
        })
    }
}

fn conjuncts(condition: Expr) -> Vec<Expr> {
    match condition.kind {
        ExprKind::And(parts) => parts.into_iter().flat_map(conjuncts).collect(),
        _ => vec![condition],
    }
}

/// Notices when it is asked for the time.
#[derive(Default)]
struct Timeless {
    was_asked: Cell<bool>,
}

impl Context for Timeless {
    fn transaction_time(&self) -> i64 {
        self.was_asked.set(true);
        0
    }
}
