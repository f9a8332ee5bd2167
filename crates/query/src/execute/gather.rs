//! Sharing a scan, and all that is done with each of its rows, among threads.
//!
//! The scan is dealt out in numbered portions. Helpers run the same operators on them as the statement's own thread would,
//! and that takes their rows in the order of the numbers. So no result depends on how many helpers there are, even a sum of
//! floats. A helper that meets an error, needs the session or makes too many rows just hands its portion back. The
//! statement's thread then runs that and all the rest itself, and any error comes from there, in its turn.

use std::any::Any;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread::JoinHandle;

use parking_lot::{Condvar, Mutex};
use siding_tables::{Portion, Reader, Snapshot, from_store};
use siding_values::{Context, Error, Result, Settings, Type, Value};

use super::buffer::{Memory, saved, size_of_row};
use super::join::Tables;
use super::{Input, Operator, Run, Shared};
use crate::MemoryPool;
use crate::plan::{Gather, Node, Slot};
use crate::planner::Planned;

/// For one scan. The statement's own thread cannot keep up with more.
const HELPERS_MAX: usize = 4;
/// How many portions may be dealt beyond the one whose turn it is.
const AHEAD_MAX: usize = 3 * HELPERS_MAX;
/// For the rows of a portion, and for all else that a helper keeps.
const PORTION_BYTES_MAX: usize = 2 << 20;
const HELPER_BYTES_MAX: usize = 16 << 20;
const STACK_BYTES: usize = 64 << 20;

/// How many more helpers all statements together may have: one for each core, unless there is only one.
static SPARE_HELPERS: LazyLock<AtomicUsize> = LazyLock::new(|| {
    AtomicUsize::new(
        std::thread::available_parallelism()
            .map(usize::from)
            .ok()
            .filter(|cores| *cores > 1)
            .unwrap_or(0),
    )
});

/// What the threads share.
struct Table {
    state: Mutex<State>,
    changed: Condvar,
    /// Apart from the state, since dealing may have to read from disk.
    dealer: Mutex<(Reader, usize)>,
    portion: usize,
    is_called_off: AtomicBool,
}

#[derive(Default)]
struct State {
    /// The number of the portion whose turn it is, and how many have been dealt or are about to be.
    turn: usize,
    claimed: usize,
    outcomes: BTreeMap<usize, Outcome>,
}

enum Outcome {
    /// How many rows, and their carried values end to end.
    Rows(usize, Vec<Value>),
    /// It is for the statement's thread to run.
    Undone(Portion),
    /// There is no such portion, and maybe a reason.
    End(Result<()>),
}

impl Table {
    /// The next portion, with its number.
    fn deal(&self) -> (usize, Outcome) {
        let (reader, dealt) = &mut *self.dealer.lock();
        *dealt += 1;
        let outcome = match reader.deal(self.portion) {
            Ok(Some(portion)) => Outcome::Undone(portion),
            end => Outcome::End(end.map(drop).map_err(from_store)),
        };
        (*dealt - 1, outcome)
    }

    fn finish(&self, number: usize, outcome: Outcome) {
        self.state.lock().outcomes.insert(number, outcome);
        self.changed.notify_all();
    }

    fn call_off(&self) {
        let _state = self.state.lock();
        self.is_called_off.store(true, Ordering::Relaxed);
        self.changed.notify_all();
    }

    /// Waits until a helper may deal itself a portion. False if it is not to.
    fn claim(&self) -> bool {
        let (mut state, is_over) = (self.state.lock(), || {
            self.is_called_off.load(Ordering::Relaxed)
        });
        self.changed.wait_while(&mut state, |state| {
            state.claimed >= state.turn + AHEAD_MAX && !is_over()
        });
        let may = !is_over();
        state.claimed += usize::from(may);
        may
    }

    /// What has come of the portion whose turn it is.
    fn take_turn(&self) -> Outcome {
        let mut state = self.state.lock();
        let turn = state.turn;
        if state.claimed == turn {
            state.claimed += 1;
            // A helper that claims after this may yet deal before it.
            let (number, outcome) = parking_lot::MutexGuard::unlocked(&mut state, || self.deal());
            state.outcomes.insert(number, outcome);
        }
        self.changed
            .wait_while(&mut state, |state| !state.outcomes.contains_key(&turn));
        state.turn += 1;
        self.changed.notify_all();
        state.outcomes.remove(&turn).expect("it was waited for")
    }
}

/// The helpers of one run of the input. Dropping it ends them.
struct Team {
    table: Arc<Table>,
    helpers: Vec<JoinHandle<()>>,
}

impl Drop for Team {
    fn drop(&mut self) {
        self.table.call_off();
        SPARE_HELPERS.fetch_add(self.helpers.len(), Ordering::Relaxed);
        self.helpers.drain(..).for_each(|helper| _ = helper.join());
    }
}

/// All that a helper needs to run the input, and the session as far as it can stand in for it.
struct Helper {
    table: Arc<Table>,
    planned: Arc<Planned>,
    /// The address of the input's node.
    node: usize,
    carried: Vec<Slot>,
    tables: Tables,
    snapshot: Snapshot,
    parameters: Vec<Value>,
    settings: Settings,
    times: [i64; 2],
    needs_session: std::cell::Cell<bool>,
}

impl Context for Helper {
    fn settings(&self) -> &Settings {
        &self.settings
    }

    fn transaction_time(&self) -> i64 {
        self.times[0]
    }

    fn statement_time(&self) -> i64 {
        self.times[1]
    }

    /// The failure leaves the portion to the session, which knows how much room there is.
    fn check_room(&self, bytes: usize) -> Result<()> {
        if bytes > HELPER_BYTES_MAX {
            return Err(Error::internal("a value is too large for a helper"));
        }
        Ok(())
    }

    fn check_interrupt(&self) -> Result<()> {
        if self.table.is_called_off.load(Ordering::Relaxed) {
            return Err(Error::internal("a helper was called off"));
        }
        self.snapshot.check_interrupt()
    }

    fn host(&self) -> Option<&dyn Any> {
        self.needs_session.set(true);
        None
    }

    fn search_setting(&self, _: &str) -> Result<String> {
        self.needs_session.set(true);
        Err(Error::internal("a helper has no settings of text search"))
    }

    fn object_name(&self, _: &Type, _: u32) -> Option<String> {
        self.needs_session.set(true);
        None
    }
}

impl Helper {
    fn help(&self, mut frame: Vec<Value>) {
        let shared = Shared::new(
            &self.planned,
            self.snapshot.clone(),
            self.parameters.clone(),
            Memory::new(&MemoryPool::new(2 * HELPER_BYTES_MAX)),
        );
        let (run, mut input) = (
            Run {
                host: self,
                session: None,
                shared: &shared,
            },
            None,
        );
        shared.plan.walk(&mut |node| {
            if std::ptr::from_ref(node).addr() == self.node {
                input = Some(shared.operator(node));
            }
        });
        let Some(mut input) = input else { return };
        while self.table.claim() {
            let (number, dealt) = self.table.deal();
            let Outcome::Undone(portion) = &dealt else {
                return self.table.finish(number, dealt);
            };
            let rows = catch_unwind(AssertUnwindSafe(|| {
                self.rows(&mut input, portion.clone(), &run, &mut frame)
            }));
            let Ok(Some(rows)) = rows else {
                self.table.call_off();
                return self.table.finish(number, dealt);
            };
            self.table.finish(number, rows);
        }
    }

    fn rows<'p>(
        &self,
        input: &mut Input<'p>,
        portion: Portion,
        run: &Run<'_, 'p>,
        frame: &mut [Value],
    ) -> Option<Outcome> {
        start_on(portion, input, run, frame).ok()?;
        share_tables(input, &mut self.tables.clone(), run, frame).ok()?;
        let (mut count, mut values, mut bytes) = (
            0,
            Vec::with_capacity(self.table.portion * self.carried.len()),
            0,
        );
        while input.next(run, frame).ok()? {
            values.extend(saved(frame, &self.carried));
            bytes += 1 + size_of_row(&values[count * self.carried.len()..]);
            count += 1;
            if bytes > PORTION_BYTES_MAX {
                return None;
            }
        }
        (!self.needs_session.get()).then_some(Outcome::Rows(count, values))
    }
}

/// False, and stops there, if a table shows that there will be no rows.
fn share_tables<'p>(
    input: &mut Input<'p>,
    tables: &mut Tables,
    run: &Run<'_, 'p>,
    frame: &mut [Value],
) -> Result<bool> {
    if !input.share_table(tables, run, frame)? {
        return Ok(false);
    }
    input
        .driver()
        .map_or(Ok(true), |driver| share_tables(driver, tables, run, frame))
}

fn start_on<'p>(
    portion: Portion,
    input: &mut Input<'p>,
    run: &Run<'_, 'p>,
    frame: &mut [Value],
) -> Result<()> {
    input.open(run, frame)?;
    input
        .source()
        .ok_or_else(|| Error::internal("a scan could not be started again"))?
        .take_up(portion);
    Ok(())
}

pub struct Gathering<'p> {
    input: Input<'p>,
    node: &'p Node,
    gather: &'p Gather,
    /// `None` if the input is simply run as it is.
    team: Option<Team>,
    /// Whether the input is running here.
    is_running: bool,
    /// What is left of a helper's rows.
    count: usize,
    values: std::vec::IntoIter<Value>,
}

impl<'p> Gathering<'p> {
    pub fn new(input: Input<'p>, node: &'p Node, gather: &'p Gather) -> Self {
        Self {
            input,
            node,
            gather,
            team: None,
            is_running: false,
            count: 0,
            values: Default::default(),
        }
    }

    fn recruit(&self, team: &mut Team, tables: &Tables, run: &Run, frame: &[Value]) {
        let take = || {
            SPARE_HELPERS.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |spare| {
                spare.checked_sub(1)
            })
        };
        while team.helpers.len() < HELPERS_MAX && take().is_ok() {
            let helper = Helper {
                table: Arc::clone(&team.table),
                planned: Arc::clone(run.shared.planned),
                node: std::ptr::from_ref(self.node).addr(),
                carried: self.gather.carried.clone(),
                tables: tables.clone(),
                snapshot: run.shared.snapshot.clone(),
                parameters: run.shared.parameters.clone(),
                settings: run.settings().clone(),
                times: [run.transaction_time(), run.statement_time()],
                needs_session: false.into(),
            };
            let (frame, builder) = (
                frame.to_vec(),
                std::thread::Builder::new().name("helper".into()),
            );
            let Ok(thread) = builder
                .stack_size(STACK_BYTES)
                .spawn(move || helper.help(frame))
            else {
                SPARE_HELPERS.fetch_add(1, Ordering::Relaxed);
                return;
            };
            team.helpers.push(thread);
        }
    }
}

impl<'p> Operator<'p> for Gathering<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        (self.team, self.count, self.is_running) = (None, 0, true);
        self.input.open(run, frame)?;
        // With or without helpers, so that an error in building one does not depend on that.
        let mut tables = Tables::new();
        if !share_tables(&mut self.input, &mut tables, run, frame)? {
            self.is_running = false;
            return Ok(());
        }
        // Only this thread's work is measured.
        let may_share = run.session.is_some()
            && run.shared.measurements.is_none()
            && SPARE_HELPERS.load(Ordering::Relaxed) > 0;
        if let Some(reader) = self
            .input
            .source()
            .filter(|_| may_share)
            .and_then(|scan| scan.take_rest())
        {
            let (state, changed, is_called_off) = Default::default();
            let table = Table {
                state,
                changed,
                dealer: Mutex::new((reader, 0)),
                portion: self.gather.portion,
                is_called_off,
            };
            let mut team = Team {
                table: Arc::new(table),
                helpers: Vec::new(),
            };
            self.recruit(&mut team, &tables, run, frame);
            (self.team, self.is_running) = (Some(team), false);
        }
        Ok(())
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        loop {
            if self.count > 0 {
                self.count -= 1;
                self.gather
                    .carried
                    .iter()
                    .zip(&mut self.values)
                    .for_each(|(slot, value)| frame[*slot].set(value));
                return Ok(true);
            } else if self.is_running && self.input.next(run, frame)? {
                return Ok(true);
            }
            self.is_running = false;
            run.check_interrupt()?;
            match self
                .team
                .as_ref()
                .map_or(Outcome::End(Ok(())), |team| team.table.take_turn())
            {
                Outcome::Rows(count, values) => {
                    (self.count, self.values) = (count, values.into_iter())
                }
                Outcome::Undone(portion) => {
                    start_on(portion, &mut self.input, run, frame)?;
                    self.is_running = true;
                }
                Outcome::End(outcome) => {
                    self.team = None;
                    return outcome.map(|()| false);
                }
            }
        }
    }
}
