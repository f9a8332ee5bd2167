//! Counting and timing each node's work, for EXPLAIN ANALYZE.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use siding_values::{Result, Value};

use super::{Input, Operator, Run};
use crate::plan::Node;

/// Totals over all the runs of one node.
#[derive(Clone, Copy, Default)]
pub struct Measurement {
    pub loops: u64,
    pub rows: u64,
    /// The time to the first row of each run.
    pub startup: Duration,
    pub total: Duration,
}

/// By the address of the node.
#[derive(Default)]
pub struct Measurements(RefCell<BTreeMap<*const Node, Rc<RefCell<Measurement>>>>);

impl Measurements {
    pub fn of(&self, node: &Node) -> Measurement {
        self.0
            .borrow()
            .get(&std::ptr::from_ref(node))
            .map(|measurement| *measurement.borrow())
            .unwrap_or_default()
    }

    pub(super) fn wrap<'p>(&self, node: &Node, operator: Input<'p>) -> Input<'p> {
        let measurement = self.0.borrow_mut().entry(node).or_default().clone();
        Box::new(Measured {
            operator,
            measurement,
            is_starting: false,
        })
    }
}

struct Measured<'p> {
    operator: Input<'p>,
    measurement: Rc<RefCell<Measurement>>,
    is_starting: bool,
}

impl Measured<'_> {
    fn spent(&self, time: Duration) {
        let mut measurement = self.measurement.borrow_mut();
        measurement.total += time;
        measurement.startup += if self.is_starting {
            time
        } else {
            Duration::ZERO
        };
    }
}

impl<'p> Operator<'p> for Measured<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        let start = Instant::now();
        self.operator.open(run, frame)?;
        self.is_starting = true;
        self.spent(start.elapsed());
        self.measurement.borrow_mut().loops += 1;
        Ok(())
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let start = Instant::now();
        let found = self.operator.next(run, frame)?;
        self.spent(start.elapsed());
        self.is_starting = false;
        self.measurement.borrow_mut().rows += u64::from(found);
        Ok(found)
    }

    fn driver(&mut self) -> Option<&mut Input<'p>> {
        Some(&mut self.operator)
    }

    fn limit_to(&mut self, rows: usize) {
        self.operator.limit_to(rows);
    }
}
