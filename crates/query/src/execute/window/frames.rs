//! Which rows of a partition are in each row's frame.

use std::cmp::Ordering;
use std::ops::Range;

use siding_syntax::ast::{FrameExclusion, FrameUnits};
use siding_values::{Expr, Interval, Numeric, Result, Value, bail, require_computed};

use crate::execute::Run;
use crate::execute::buffer::{Reservation, restore};
use crate::execute::spool::Spool;
use crate::plan::{Frame, FrameBound, Window};

/// The rows of one partition, in order. Rows with equal sort keys are peers, and form a group.
pub struct Partition<'p> {
    pub window: &'p Window,
    pub rows: Spool,
    /// The number of each row's group.
    pub peers: Vec<usize>,
    /// The first row of each group, and then the number of rows.
    pub starts: Vec<usize>,
}

impl Partition<'_> {
    pub fn peers_of(&self, row: usize) -> Range<usize> {
        self.starts[self.peers[row]]..self.starts[self.peers[row] + 1]
    }

    /// The value of an expression for one row. It may be [lazy](Value::is_lazy).
    pub fn value(&self, expr: &Expr, row: usize, run: &Run, frame: &mut [Value]) -> Result<Value> {
        restore(frame, &self.window.carried, &self.rows.row(row)?);
        let value = expr.eval_lazily(frame, run)?;
        require_computed(std::slice::from_ref(&value))?;
        Ok(value)
    }

    /// Where among `keys` the frame starts or ends whose `edge` lies at some distance from the key `own`.
    fn position_of(&self, edge: &Value, own: &Value, keys: &[Value], is_end: bool) -> usize {
        let order = self.window.order[0].order;
        // An infinite distance from an infinite key is not a number, and is taken to reach every number.
        let reaches_all = is_nan(edge) && !is_nan(own);
        keys.partition_point(|key| {
            let ordering = match reaches_all {
                true if is_nan(key) || key.is_null() => order.compare(key, own),
                true => Ordering::Equal,
                false => order.compare(key, edge),
            };
            ordering.is_lt() || (is_end && ordering.is_eq())
        })
    }

    /// The value of an expression for each row, counted in `reservation`.
    fn column(
        &self,
        expr: &Expr,
        run: &Run,
        frame: &mut [Value],
        reservation: &mut Reservation,
    ) -> Result<Vec<Value>> {
        let mut values = Vec::with_capacity(self.rows.len());
        for row in 0..self.rows.len() {
            let value = self.value(expr, row, run, frame)?.loaded(run)?;
            reservation.grow(value.memory_size())?;
            values.push(value);
        }
        Ok(values)
    }
}

pub struct Frames<'a> {
    partition: &'a Partition<'a>,
    definition: &'a Frame,
    start: Edge,
    end: Edge,
}

/// A [`FrameBound`] with its expressions evaluated.
enum Edge {
    Unbounded,
    Rows(i64),
    Groups(i64),
    Distance {
        /// For each row.
        positions: Vec<usize>,
        _memory: Reservation,
    },
}

impl<'a> Frames<'a> {
    pub fn new(
        partition: &'a Partition,
        definition: &'a Frame,
        run: &Run,
        frame: &mut [Value],
    ) -> Result<Self> {
        let by_units = if definition.units == FrameUnits::Rows {
            Edge::Rows
        } else {
            Edge::Groups
        };
        let mut edge = |bound: &FrameBound, is_end: bool| -> Result<Edge> {
            let side = if is_end { "ending" } else { "starting" };
            Ok(match bound {
                FrameBound::Unbounded => Edge::Unbounded,
                FrameBound::Current => by_units(0),
                FrameBound::Count { offset, preceding } => {
                    let count = checked(offset.eval(frame, run)?, side)?
                        .as_int()
                        .unwrap_or(0);
                    by_units(if *preceding { -count } else { count })
                }
                FrameBound::Distance { offset, key, edge } => {
                    checked(offset.eval(frame, run)?, side)?;
                    let mut memory = run.shared.memory.reserve();
                    let keys = partition.column(key, run, frame, &mut memory)?;
                    let mut positions = Vec::with_capacity(keys.len());
                    for (row, own) in keys.iter().enumerate() {
                        let edge = partition.value(edge, row, run, frame)?.loaded(run)?;
                        positions.push(partition.position_of(&edge, own, &keys, is_end));
                    }
                    memory.resize(size_of_val(&positions[..]))?;
                    Edge::Distance {
                        positions,
                        _memory: memory,
                    }
                }
            })
        };
        Ok(Self {
            partition,
            definition,
            start: edge(&definition.start, false)?,
            end: edge(&definition.end, true)?,
        })
    }

    /// A row's frame, in order. The second and third parts are empty unless an exclusion splits it.
    pub fn of(&self, row: usize) -> [Range<usize>; 3] {
        let start = self.position(&self.start, row, false);
        let end = self.position(&self.end, row, true).max(start);
        let (left_out, kept) = match self.definition.exclusion {
            FrameExclusion::NoOthers => return [start..end, 0..0, 0..0],
            FrameExclusion::CurrentRow => (row..row + 1, 0..0),
            FrameExclusion::Group => (self.partition.peers_of(row), 0..0),
            FrameExclusion::Ties => (self.partition.peers_of(row), row..row + 1),
        };
        [0..left_out.start, kept, left_out.end..end]
            .map(|part| part.start.clamp(start, end)..part.end.clamp(start, end))
    }

    /// The first row of a frame, or the row after its last.
    fn position(&self, edge: &Edge, row: usize, is_end: bool) -> usize {
        let Partition {
            rows,
            peers,
            starts,
            ..
        } = self.partition;
        let moved = |from: usize, by: i64, most: usize| {
            (from + usize::from(is_end))
                .saturating_add_signed(by as isize)
                .min(most)
        };
        match edge {
            Edge::Unbounded if is_end => rows.len(),
            Edge::Unbounded => 0,
            Edge::Rows(by) => moved(row, *by, rows.len()),
            Edge::Groups(by) => starts[moved(peers[row], *by, starts.len() - 1)],
            Edge::Distance { positions, .. } => positions[row],
        }
    }
}

fn is_nan(value: &Value) -> bool {
    match value {
        Value::Numeric(number) => number.is_nan(),
        other => other.as_float().is_some_and(f64::is_nan),
    }
}

fn checked(offset: Value, side: &str) -> Result<Value> {
    let is_valid = match &offset {
        Value::Null => bail!(
            NULL_VALUE_NOT_ALLOWED,
            "frame {side} offset must not be null"
        ),
        Value::Int(number) => *number >= 0,
        Value::Float8(number) => *number >= 0.0,
        Value::Numeric(number) => *number >= Numeric::from(0) && !number.is_nan(),
        other => *other >= Value::Interval(Interval::default()),
    };
    if !is_valid {
        bail!(
            INVALID_PRECEDING_OR_FOLLOWING_SIZE,
            "frame {side} offset must not be negative"
        );
    }
    Ok(offset)
}
