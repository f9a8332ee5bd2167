//! Window functions. One partition is kept at a time, and each function is computed for all of its rows at once.
//!
//! Arguments are evaluated when they are needed and are not kept, so they take no memory, and a FILTER guards them.

mod frames;

use siding_values::{Accumulator, Context, Error, Result, Value, bail};

use super::buffer::{Memory, restore, saved};
use super::spool::Spool;
use super::{Input, Operator, Run, evaluate_into};
use crate::plan::{Window, WindowCall};
use frames::{Frames, Partition};

pub struct Windowing<'p> {
    input: Input<'p>,
    window: &'p Window,
    partition: Partition<'p>,
    /// For each call, its result for each row.
    results: Vec<Spool>,
    position: usize,
    /// The carried values of the first row of the next partition.
    ahead: Option<Vec<Value>>,
    is_exhausted: bool,
}

impl<'p> Windowing<'p> {
    pub fn new(input: Input<'p>, window: &'p Window, memory: &Memory) -> Self {
        let partition = Partition {
            window,
            rows: Spool::new(window.carried.len(), memory),
            peers: Vec::new(),
            starts: Vec::new(),
        };
        Self {
            input,
            window,
            partition,
            results: Vec::new(),
            position: 0,
            ahead: None,
            is_exhausted: false,
        }
    }

    fn read_partition(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        let (
            Window {
                partition: keys,
                order,
                carried,
                ..
            },
            partition,
        ) = (self.window, &mut self.partition);
        partition.rows.clear();
        partition.peers.clear();
        partition.starts.clear();
        let (mut current, mut previous) = (Vec::new(), Vec::new());
        let mut has_row = self
            .ahead
            .take()
            .map(|values| restore(frame, carried, &values))
            .is_some();
        while std::mem::take(&mut has_row) || self.input.next(run, frame)? {
            evaluate_into(
                &mut current,
                keys.iter().chain(order.iter().map(|key| &key.expr)),
                frame,
                run,
            )?;
            let is_first = partition.rows.len() == 0;
            if !is_first && current[..keys.len()] != previous[..keys.len()] {
                self.ahead = Some(saved(frame, carried).collect());
                break;
            }
            if is_first || current != previous {
                partition.starts.push(partition.rows.len());
            }
            partition.peers.push(partition.starts.len() - 1);
            // For `peers` and `starts`.
            partition.rows.reservation.grow(2 * size_of::<usize>())?;
            partition.rows.push(saved(frame, carried))?;
            std::mem::swap(&mut current, &mut previous);
        }
        partition.starts.push(partition.rows.len());
        self.is_exhausted = self.ahead.is_none();
        Ok(())
    }

    fn compute(&mut self, call: &WindowCall, run: &Run, frame: &mut [Value]) -> Result<Spool> {
        let partition = &self.partition;

        let frames = Frames::new(partition, &call.frame, run, frame)?;
        let mut aggregate = match call.function.function.is_aggregate() {
            true => Some(Running::new(call)?),
            false => None,
        };
        // The number of buckets is read once, from the first row that has one. The buckets start at that row.
        let mut buckets = None;
        if call.function.function.builtin_name() == "ntile" {
            for row in 0..partition.rows.len() {
                let count = partition.value(&call.function.arguments[0], row, run, frame)?;
                if let Some(count) = count.as_int() {
                    buckets = Some((row, count));
                    break;
                }
            }
        }
        let mut results = Spool::new(1, &run.shared.memory);
        for row in 0..partition.rows.len() {
            run.check_interrupt()?;
            let result = match &mut aggregate {
                Some(aggregate) => aggregate.over(frames.of(row), partition, run, frame)?,
                None => built_in(
                    &call.function.function.name,
                    row,
                    partition,
                    &frames,
                    buckets,
                    |index, row| match call.function.arguments.get(index) {
                        Some(argument) => partition.value(argument, row, run, frame).map(Some),
                        None => Ok(None),
                    },
                )?,
            };
            results.push([result])?;
        }
        Ok(results)
    }
}

impl<'p> Operator<'p> for Windowing<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.partition.rows.clear();
        (self.position, self.ahead, self.is_exhausted) = (0, None, false);
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let window = self.window;
        while self.position == self.partition.rows.len() {
            if self.is_exhausted {
                return Ok(false);
            }
            self.read_partition(run, frame)?;
            self.results.clear();
            self.results = window
                .calls
                .iter()
                .map(|call| self.compute(call, run, frame))
                .collect::<Result<_>>()?;
            self.position = 0;
        }
        restore(
            frame,
            &window.carried,
            &self.partition.rows.row(self.position)?,
        );
        for (call, results) in window.calls.iter().zip(&self.results) {
            frame[call.slot] = results.row(self.position)?[0].clone();
        }
        self.position += 1;
        Ok(true)
    }
}

/// An aggregate over a moving frame. It starts afresh only when a row leaves the frame.
struct Running<'a> {
    call: &'a WindowCall,
    accumulator: Box<dyn Accumulator>,
    /// The rows that it has had, unless they had a gap, and its result for them.
    covered: Option<(std::ops::Range<usize>, Value)>,
    /// For each row, whether it passes the FILTER, once that is known. A row may be in as many frames as there are rows.
    passes: Vec<Option<bool>>,
    values: Vec<Value>,
}

impl<'a> Running<'a> {
    fn new(call: &'a WindowCall) -> Result<Self> {
        Ok(Self {
            call,
            accumulator: call.function.start()?,
            covered: None,
            passes: Vec::new(),
            values: Vec::new(),
        })
    }

    fn over(
        &mut self,
        mut parts: [std::ops::Range<usize>; 3],
        partition: &Partition,
        run: &Run,
        frame: &mut [Value],
    ) -> Result<Value> {
        let whole = (parts[1].is_empty() && parts[2].is_empty()).then(|| parts[0].clone());
        match (&self.covered, &whole) {
            (Some((covered, result)), Some(whole)) if covered == whole => return Ok(result.clone()),
            (Some((covered, _)), Some(whole))
                if covered.start == whole.start && covered.end <= whole.end =>
            {
                parts[0].start = covered.end;
            }
            _ => self.accumulator = self.call.function.start()?,
        }
        self.passes.resize(partition.rows.len(), None);
        for row in parts.into_iter().flatten() {
            if self.passes[row] == Some(false) {
                continue;
            }
            restore(frame, &partition.window.carried, &partition.rows.row(row)?);
            if let Some(filter) = &self.call.filter
                && self.passes[row].is_none()
                && !*self.passes[row].insert(filter.test(frame, run)?)
            {
                continue;
            }
            evaluate_into(&mut self.values, &self.call.function.arguments, frame, run)?;
            self.call
                .function
                .add(&mut *self.accumulator, &self.values, run)?;
        }
        let result = self.call.function.finish(&*self.accumulator, run)?;
        self.covered = whole.map(|whole| (whole, result.clone()));
        Ok(result)
    }
}

/// The result for one row of a function that is not an aggregate.
///
/// `argument` evaluates the call's nth argument, if it has one, for a row of the partition.
fn built_in(
    name: &str,
    row: usize,
    partition: &Partition,
    frames: &Frames,
    buckets: Option<(usize, i64)>,
    mut argument: impl FnMut(usize, usize) -> Result<Option<Value>>,
) -> Result<Value> {
    let count = partition.rows.len();
    let in_frame = || frames.of(row).into_iter().flatten();

    let source = match name {
        "first_value" => in_frame().next(),
        "last_value" => in_frame().next_back(),
        "nth_value" => match argument(1, row)?.and_then(|number| number.as_int()) {
            Some(..=0) => {
                bail!(
                    INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
                    "argument of nth_value must be greater than zero"
                )
            }
            number => number.and_then(|number| in_frame().nth(number as usize - 1)),
        },
        "lag" | "lead" => {
            let Some(offset) = argument(1, row)?.map_or(Some(1), |offset| offset.as_int()) else {
                return Ok(Value::Null);
            };
            let other =
                row.checked_add_signed(if name == "lag" { -offset } else { offset } as isize);
            if other.is_none_or(|other| other >= count) {
                return Ok(argument(2, row)?.unwrap_or_default());
            }
            other
        }
        _ => return ranking(name, row, partition, buckets),
    };
    match source {
        Some(source) => Ok(argument(0, source)?.unwrap_or_default()),
        None => Ok(Value::Null),
    }
}

/// The result of a function that only looks at a row's place in its partition.
fn ranking(
    name: &str,
    row: usize,
    partition: &Partition,
    buckets: Option<(usize, i64)>,
) -> Result<Value> {
    let (count, peers) = (partition.rows.len(), partition.peers_of(row));
    Ok(match name {
        "row_number" => Value::from(row + 1),
        "rank" => Value::from(peers.start + 1),
        "dense_rank" => Value::from(partition.peers[row] + 1),
        "percent_rank" => Value::Float8(peers.start as f64 / (count - 1).max(1) as f64),
        "cume_dist" => Value::Float8(peers.end as f64 / count as f64),
        "ntile" => match buckets {
            Some((_, ..=0)) => bail!(
                INVALID_ARGUMENT_FOR_NTILE_FUNCTION,
                "argument of ntile must be greater than zero"
            ),
            Some((first, buckets)) if row >= first => {
                bucket(row - first, count, buckets as usize).into()
            }
            _ => Value::Null,
        },
        _ => return Err(Error::unsupported(format_args!("window function {name}"))),
    })
}

/// The buckets are as equal as can be, with the larger ones first.
fn bucket(row: usize, rows: usize, buckets: usize) -> usize {
    let (size, larger) = (rows / buckets, rows % buckets);
    match row.checked_sub(larger * (size + 1)) {
        Some(past_larger) => larger + past_larger / size + 1,
        None => row / (size + 1) + 1,
    }
}
