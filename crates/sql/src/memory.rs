//! Counting what a session holds against the node's memory limit.
//!
//! Whatever a client can have more of without limit owns a [`Budget`]: kept rows, cursors, prepared
//! statements, settings, savepoints and calls of functions. Values are different, since they are
//! shared between variables, arguments, plans and half-evaluated expressions, and have no one owner.
//! [`LargeValues`] counts each once, for as long as anything has it.

use std::collections::HashMap;
use std::sync::Arc;

use siding_query::{Memory, MemoryPool, Reservation};
use siding_syntax::ast::{self, DataStatement};
use siding_syntax::visit::{self, Visitor};
use siding_values::{Result, Value};

use crate::runner::Runner;
use crate::state::SessionState;

/// From what size on a function's result is counted. One statement can hold only so many.
pub const LARGE_RESULT_BYTES: usize = 4 << 10;
/// The same for the value of a variable. Each call reserves this much for each of its variables.
pub const LARGE_VARIABLE_BYTES: usize = 256;

/// A share of the session's memory, which is given back when this is dropped.
pub struct Budget(Reservation);

impl Budget {
    pub fn new(runner: &Runner) -> Self {
        Self(runner.session.memory.reserve())
    }

    /// A share of this size, if there is room.
    pub fn of(runner: &Runner, bytes: usize) -> Result<Self> {
        let mut budget = Self::new(runner);
        budget.0.grow(bytes).map(|()| budget)
    }

    /// A share for the trees and plans of this text, to be taken before it is parsed.
    pub fn to_parse(session: &SessionState, text: &str) -> Result<Self> {
        let mut budget = Self(session.memory.reserve());
        budget.0.grow(siding_syntax::memory_to_parse(text))?;
        Ok(budget)
    }

    /// The same for a client's own text. A short one is free, so that a session which has reached
    /// its limit can still say ROLLBACK.
    pub fn to_parse_request(session: &SessionState, text: &str) -> Result<Option<Self>> {
        const FREE_BYTES: usize = 4 << 10;
        let is_long = text.len() > FREE_BYTES;
        is_long.then(|| Self::to_parse(session, text)).transpose()
    }

    /// Grows it by a row that is kept.
    pub fn spend(&mut self, row: &[Value]) -> Result<()> {
        self.0
            .grow(size_of::<Vec<Value>>() + row.iter().map(Value::memory_size).sum::<usize>())
    }

    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        self.0.resize(bytes)
    }
}

/// Limits a row or a message that is being put together from the texts of several values.
///
/// The longest is left out, so that any one value that the session can hold can also be sent.
#[derive(Default)]
pub struct TextLimit {
    total: usize,
    longest: usize,
}

impl TextLimit {
    #[inline]
    pub fn add(&mut self, bytes: usize, runner: &Runner) -> Result<()> {
        const SMALL_BYTES: usize = 1 << 20;

        self.total += bytes;
        self.longest = self.longest.max(bytes);
        let others = self.total - self.longest;
        if others > SMALL_BYTES {
            runner.session.memory.check_room(others)?;
        }
        Ok(())
    }
}

/// About what a statement's tree and its plan take, if it has this many columns.
pub fn statement_bytes(statement: Option<&DataStatement>, columns: usize) -> usize {
    const STATEMENT_BYTES: usize = 4 << 10;
    const NODE_BYTES: usize = 400;

    struct Size(usize);
    impl Visitor for Size {
        fn expression(&mut self, expr: &mut ast::Expr) {
            self.0 += NODE_BYTES;
            // It is in the text, in the tree and in the plan.
            if let ast::Expr::Literal(ast::Literal::String(text), ..) = expr {
                self.0 += 3 * text.len();
            }
            visit::walk_expression(self, expr);
        }
    }

    let mut size = Size(STATEMENT_BYTES + columns * NODE_BYTES);
    if let Some(statement) = statement {
        size.statement(&mut statement.clone());
    }
    size.0
}

/// The large values that one session has made or assigned, and that may still be in use.
///
/// It keeps a clone of each, and knows that one is no longer in use when that clone is the last.
pub struct LargeValues {
    /// Each with its size, by its address.
    values: HashMap<usize, (Value, usize)>,
    /// It is a budget of its own, since a value that is in a hash table is counted there too.
    memory: Reservation,
    /// What was left after the last sweep.
    swept_bytes: usize,
}

impl LargeValues {
    /// How much may be added between sweeps, at least. It is what can be kept for nothing.
    const SWEEP_BYTES: usize = 256 << 10;

    pub fn new(pool: &Arc<MemoryPool>) -> Self {
        Self {
            values: HashMap::new(),
            memory: Memory::new(pool).reserve(),
            swept_bytes: 0,
        }
    }

    /// Counts `value` if it has at least `least_bytes`, and returns its size.
    pub fn hold(&mut self, value: &Value, least_bytes: usize) -> Result<usize> {
        let address = value.allocation().map(|allocation| allocation.address);
        if let Some((_, bytes)) = address.and_then(|address| self.values.get(&address)) {
            return Ok(*bytes);
        }
        let bytes = value.memory_size();
        let Some(address) = address.filter(|_| bytes >= least_bytes) else {
            return Ok(bytes);
        };
        let added = self.memory.bytes() + bytes - self.swept_bytes;
        if added > Self::SWEEP_BYTES.max(self.swept_bytes / 8) {
            self.sweep();
        }
        if self.memory.grow(bytes).is_err() {
            // Only what is really in use may fail a statement.
            self.sweep();
            self.memory.grow(bytes).inspect_err(|_| self.sweep())?;
        }
        self.values.insert(address, (value.clone(), bytes));
        Ok(bytes)
    }

    /// Fails unless there is room for so many more bytes beside the values that are in use.
    pub fn check_room(&mut self, bytes: usize) -> Result<()> {
        if self.memory.memory().check_room(bytes).is_ok() {
            return Ok(());
        }
        self.sweep();
        self.memory.memory().check_room(bytes)
    }

    /// Frees the values that nothing else has.
    pub fn sweep(&mut self) {
        let is_in_use = |value: &Value| value.allocation().is_some_and(|it| it.owners > 1);
        // To free an array can leave its elements unused.
        loop {
            let before = self.values.len();
            self.values.retain(|_, (value, _)| is_in_use(value));
            if self.values.len() == before {
                break;
            }
        }
        self.values.shrink_to(2 * self.values.len());
        self.swept_bytes = self.values.values().map(|(_, bytes)| bytes).sum();
        self.memory
            .resize(self.swept_bytes)
            .expect("it only shrinks");
    }
}

impl Runner {
    /// Counts `value` against the session's limit for as long as it is in use, if it has at least
    /// `least_bytes`.
    pub fn hold(&self, value: &Value, least_bytes: usize) -> Result<()> {
        if !value.may_be_large() {
            return Ok(());
        }
        let bytes = self
            .session
            .large_values
            .borrow_mut()
            .hold(value, least_bytes)?;
        match &self.step_limit {
            Some(limit) => limit.take_for_value(bytes),
            None => Ok(()),
        }
    }
}
