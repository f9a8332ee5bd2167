//! A column's changes of type, and how a cell that was written before some of them is read.
//!
//! `ALTER TYPE` cannot convert the writes that have yet to arrive, and converting the others would
//! send every row to every node again. So the change itself is stored, as a [`Conversion`] that
//! holds all that its result depends on: the expression, the types and enum labels of its day, the
//! session's settings and the time. A cell names the last conversion that its writer knew of, and
//! reading applies the ones after that. Old rows and late writes thus take the very same steps, on
//! every node, whatever DDL has run since.
//!
//! ```text
//! day text                                         a cell:  '01/02/2027'
//! ALTER day TYPE date USING day::date   7, in DMY  a cell:  7, 2027-02-01
//! ALTER day TYPE timestamp              9          a cell:  9, 2027-02-01 00:00
//! ```
//!
//! A conversion that cannot be run again, such as one that calls PL/pgSQL, moves the column to a new
//! cell instead. See [`Method::Rewrite`].
//!
//! Each conversion is a cell of the column's definition and names the one before it, so conversions
//! that two nodes make at once form a tree. The same statement gets the same id on both. Where they
//! differ, one branch is the column's history and the others are *abandoned*.
//!
//! A fence must stand even if its branch is abandoned. No conversion comes after both branches, so a
//! cell that is written in the knowledge of both names a mix of the two ids. See [`mixed_name`].
//!
//! A value that does not survive a step is listed (`survival.rs`), unless the migration has seen it. The migration replaces
//! each such value (but see `overruled_casts.rs`). 0.5.0 left one that only the cast rounds, and had its cell name a mix of its old name and the step.

use std::num::NonZeroU32;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use siding_store::ColumnId;
use siding_values::{
    Category, Coercion, Context, Error, Expr, ExprKind, Result, Settings, Type, Value, can_coerce,
    cell, error,
};

use super::catalog::Oid;
use super::catalog::identity::{cell_id, stable_hash};
use super::layout::evaluate;
use super::survival::{Scrutiny, is_hash, keeps_all, survives};

/// Identifies a conversion among those of its column.
pub(crate) type ConversionId = NonZeroU32;

/// All ids are below this.
pub(crate) const CONVERSION_IDS: u32 = 1 << 27;

/// Stands for the text of a `USING`, whatever the column is called.
pub(crate) type Formula = u64;

/// One change of a column's type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Conversion {
    pub id: ConversionId,
    pub previous: Option<ConversionId>,
    /// The time at which it was made, or more if that is needed to exceed all that its node knew.
    pub rank: i64,
    pub from: Type,
    pub to: Type,
    /// `None` for a plain cast. For [`Method::Fence`], that of the conversion which lifts it.
    pub formula: Option<Formula>,
    pub method: Method,
}

/// What a conversion does to the values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Method {
    /// Values stay as they are, as from `integer` to `bigint`, so cells need not name it.
    Relabel,
    /// Reading evaluates this expression, in which column 0 is the old value.
    Replay(Expr, Environment),
    /// The migration wrote each row's value to a new cell and erased the old one. A write to the old
    /// cell is late, and is listed. `missing` is the cell that stands in for a row that has none; if
    /// there is no telling, such a row is listed too.
    Rewrite { missing: Option<Vec<u8>> },
    /// Values stay as they are, but the migration relied on them: it converted another column by
    /// them, or renumbered the key that they point to. It made the cells that it saw name the fence,
    /// so one that does not is late, and is listed. `read_marks.rs` has an exception.
    Fence,
    /// A replay that may lose a part of a value. Nobody has looked at a late one, so reading evaluates `whole`, which
    /// fails where a cast would cut a text short. `asked` is for values that are known not to be late.
    Cut {
        asked: Expr,
        whole: Expr,
        environment: Environment,
        /// Set if even `whole` may lose something, as `left` or rounding does. Such a value is converted, and listed too.
        scrutiny: Scrutiny,
    },
}

impl Method {
    /// What reading evaluates, if anything.
    fn replayed(&self, may_be_late: bool) -> Option<(&Expr, &Environment)> {
        match self {
            Self::Replay(expression, environment) => Some((expression, environment)),
            Self::Cut {
                asked,
                whole,
                environment,
                ..
            } => Some((if may_be_late { whole } else { asked }, environment)),
            Self::Relabel | Self::Rewrite { .. } | Self::Fence => None,
        }
    }

    fn scrutiny(&self) -> Scrutiny {
        match self {
            Self::Cut { scrutiny, .. } => *scrutiny,
            _ => Scrutiny::None,
        }
    }

    fn is_compared(&self) -> bool {
        self.scrutiny() != Scrutiny::None
    }

    fn is_replay(&self) -> bool {
        self.replayed(true).is_some()
    }
}

/// What an expression could ask of the session in which a migration ran.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Environment {
    /// `DateStyle`, `TimeZone` and the like.
    pub settings: Settings,
    /// `now()`.
    pub time: i64,
}

impl Environment {
    pub fn of(context: &dyn Context) -> Self {
        Self {
            settings: context.settings().clone(),
            time: context.transaction_time(),
        }
    }
}

impl Context for Environment {
    fn settings(&self) -> &Settings {
        &self.settings
    }

    fn transaction_time(&self) -> i64 {
        self.time
    }
}

impl Conversion {
    /// Whether cells that are written after it must say so.
    fn is_named_by_cells(&self) -> bool {
        self.method.is_replay() || self.method == Method::Fence
    }

    /// Whether it is the fence of a column that a `USING` has read. Nothing lifts such a fence.
    pub fn is_input_fence(&self) -> bool {
        self.method == Method::Fence && self.formula.is_none()
    }

    fn is_rewrite(&self) -> bool {
        matches!(self.method, Method::Rewrite { .. })
    }

    fn is_cast(&self) -> bool {
        self.formula.is_none() && (self.method == Method::Relabel || self.method.is_replay())
    }

    /// Whether both compute the same from the same value, and differ only in the type that they cast it to.
    fn computes_as(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.method.replayed(false));
        self.previous == other.previous
            && own
                .zip(others)
                .is_some_and(|(own, others)| uncast(own.0) == uncast(others.0))
    }

    /// Whether it may round, cut or refuse a value, as from `numeric` or `bigint` to `integer`.
    fn may_lose_values(&self) -> bool {
        self.method != Method::Fence && !holds_all_values(&self.from, &self.to)
    }

    /// A definition may be a peer's, and must not make reading panic.
    pub fn is_well_formed(&self) -> bool {
        let reads_one_column = [true, false]
            .into_iter()
            .filter_map(|may_be_late| self.method.replayed(may_be_late))
            .all(|(expression, _)| expression.columns().iter().all(|it| *it == 0));
        reads_one_column && self.id.get() < CONVERSION_IDS
    }
}

/// An expression without the casts that give it its type.
fn uncast(expression: &Expr) -> &Expr {
    match &expression.kind {
        ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => uncast(operand),
        _ => expression,
    }
}

/// Whether each value of the type `from` has a counterpart of its own in `to`.
fn holds_all_values(from: &Type, to: &Type) -> bool {
    if to.as_domain().is_some() {
        return from.is(to);
    }
    let from = from.base();
    if from.is(to) {
        let scale = |ty: &Type| ty.precision_and_scale().map(|(_, scale)| scale);
        let is_wider = (0..=to.typmod()).contains(&from.typmod()) && scale(from) == scale(to);
        return to.typmod() < 0 || is_wider;
    }
    to.typmod() < 0 && (to.is(&Type::TEXT) || can_coerce(from, to, Coercion::Implicit))
}

/// All of a column's conversions. It depends on the set of them alone.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct TypeHistory {
    /// The branch that counts, oldest first.
    steps: Vec<Arc<Conversion>>,
    abandoned: Vec<Arc<Conversion>>,
    /// The first step after the last rewrite. No earlier one applies to the column's present cell.
    first_in_cell: usize,
    /// What a cell that is written now names.
    current: Option<ConversionId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Question {
    IsListed,
    IsMasked,
}

/// How a cell relates to the steps.
struct Origin<'a> {
    /// The first step that its writer did not know.
    next: usize,
    /// The abandoned conversions that the value has been through, newest first.
    detour: Vec<&'a Conversion>,
    /// The newest fence on another branch that its writer knew.
    side_fence: Option<&'a Conversion>,
}

impl TypeHistory {
    /// Chooses among the branches. One that was rewritten more often wins, since it has erased the
    /// cells that the others would read. Otherwise the latest change of type does.
    pub fn new(mut all: Vec<Arc<Conversion>>) -> Self {
        all.sort_by_key(|conversion| conversion.id);
        let is_leaf = |it: &&Arc<Conversion>| all.iter().all(|other| other.previous != Some(it.id));
        let standing = |branch: &Vec<Arc<Conversion>>| {
            let rewrites = branch.iter().filter(|it| it.is_rewrite()).count();
            let last_change = branch.iter().rfind(|it| it.method != Method::Fence);
            (rewrites, last_change.map(|it| it.rank), branch.len())
        };
        let branches = all.iter().filter(is_leaf);
        let branches = branches.filter_map(|leaf| branch_to(leaf, &all));
        let steps = branches.max_by_key(standing).unwrap_or_default();
        all.retain(|it| steps.iter().all(|step| step.id != it.id));

        let last_rewrite = steps.iter().rposition(|step| step.is_rewrite());
        let first_in_cell = last_rewrite.map_or(0, |place| place + 1);
        let last_named = steps[first_in_cell..]
            .iter()
            .rfind(|step| step.is_named_by_cells());
        let mut history = Self {
            current: last_named.map(|step| step.id),
            first_in_cell,
            steps,
            abandoned: all,
        };
        if let Some(newest) = history.side_fences().last() {
            history.current = Some(mixed_name(history.current, newest));
        }
        history
    }

    /// Whether no conversion has done anything to a value, and none has had a rival.
    pub fn only_relabels(&self) -> bool {
        self.abandoned.is_empty() && self.steps.iter().all(|it| it.method == Method::Relabel)
    }

    /// The abandoned fences that still stand, oldest first. That of a foreign key does not if its
    /// own branch has lifted it, or if a fence or a rewrite among the steps has taken its place.
    fn side_fences(&self) -> Vec<&Conversion> {
        let mut fences = Vec::new();
        for fence in self
            .abandoned
            .iter()
            .filter(|it| it.method == Method::Fence)
        {
            if fence.is_input_fence() {
                fences.push(&**fence);
                continue;
            }
            let lifts = |it: &Arc<Conversion>| {
                it.previous == Some(fence.id)
                    && it.method != Method::Fence
                    && it.formula == fence.formula
            };
            let is_lifted = self.abandoned.iter().any(lifts);
            let Some(origin) = self.origin(Some(fence.id)) else {
                continue;
            };
            let since = &self.steps[origin.next..];
            let is_replaced = since.iter().any(|step| step.method == Method::Fence);
            if !is_lifted && !is_replaced {
                fences.push(&**fence);
            }
        }
        fences.sort_by_key(|fence| fence.rank);
        fences
    }

    /// The conversion that a cell's name stands for, and the other that is mixed into it, if any.
    fn unmix(&self, named: Option<ConversionId>) -> (Option<ConversionId>, Option<&Conversion>) {
        if named.is_none() || self.all().any(|it| Some(it.id) == named) {
            return (named, None);
        }
        let is_mixed_in =
            |it: &&Arc<Conversion>| it.method == Method::Fence || it.method.is_compared();
        for other in self.all().filter(is_mixed_in) {
            for last in self.all().map(|it| Some(it.id)).chain([None]) {
                if Some(mixed_name(last, other)) == named {
                    return (last, Some(other));
                }
            }
        }
        (named, None)
    }

    /// This history with one more step. For the fence of a column that a `USING` has read, `reader`
    /// is the cell that it computed, so that different migrations make different fences.
    pub fn then(
        &self,
        (from, to): (&Type, &Type),
        formula: Option<Formula>,
        method: Method,
        reader: Option<ColumnId>,
        now: i64,
    ) -> Self {
        let previous = self.steps.last().map(|step| step.id);
        // Neither settings nor labels go into the id: they may differ between two nodes that run
        // one migration, and what each writes afterwards must still count.
        let kind = match method {
            Method::Relabel => 0,
            Method::Replay(..) | Method::Cut { .. } => 1,
            Method::Rewrite { .. } => 2,
            Method::Fence => 3,
        };
        let reader = reader.map(|cell| cell.0);
        let hash = stable_hash(&(previous, to.oid(), to.typmod(), formula, kind, reader));
        let id = ConversionId::MIN.saturating_add((hash % u128::from(CONVERSION_IDS - 1)) as u32);
        let ranks = self.all().map(|it| it.rank.saturating_add(1));
        let step = Arc::new(Conversion {
            id,
            previous,
            rank: ranks.fold(now, i64::max),
            from: from.clone(),
            to: to.clone(),
            formula,
            method,
        });
        Self::new(self.all().cloned().chain([step]).collect())
    }

    /// With the abandoned ones.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Conversion>> {
        self.steps.iter().chain(&self.abandoned)
    }

    /// Whether it has every conversion that `other` has, and so can read what was written under that.
    pub fn includes(&self, other: &Self) -> bool {
        other
            .all()
            .all(|theirs| self.all().any(|ours| ours.id == theirs.id))
    }

    /// The newest conversion of the branch that counts.
    pub fn last_step(&self) -> Option<&Conversion> {
        self.steps.last().map(Arc::as_ref)
    }

    /// The type that the last step gave the column.
    pub fn last_type(&self) -> Option<&Type> {
        self.steps.last().map(|step| &step.to)
    }

    /// What a cell that is written now names.
    #[inline]
    pub fn current(&self) -> Option<ConversionId> {
        self.current
    }

    /// What a cell names whose value is of the present type, but is behind any fences that have come since.
    pub fn current_before_fences(&self) -> Option<ConversionId> {
        let mut steps = self.steps[self.first_in_cell..].iter();
        let last_replay = steps.rfind(|step| step.method.is_replay());
        last_replay.map(|step| step.id)
    }

    /// The rewrite that made the column's present cell.
    pub fn last_rewrite(&self) -> Option<&Conversion> {
        Some(&self.steps[self.first_in_cell.checked_sub(1)?])
    }

    /// The cell that the column is in now.
    pub fn cell(&self, column: Oid) -> ColumnId {
        cell_id(column, self.last_rewrite().map_or(0, |it| it.id.get()))
    }

    /// Every cell that the column has been in on any node, each with the rewrite that made it.
    pub fn cells(&self, column: Oid) -> impl Iterator<Item = (ColumnId, Option<&Conversion>)> {
        let rewrites = self.all().filter(|it| it.is_rewrite());
        let later = rewrites.map(move |it| (cell_id(column, it.id.get()), Some(&**it)));
        [(cell_id(column, 0), None)].into_iter().chain(later)
    }

    pub fn has_cut(&self) -> bool {
        self.steps
            .iter()
            .any(|it| matches!(it.method, Method::Cut { .. }))
    }

    pub fn has_fence(&self) -> bool {
        self.all().any(|it| it.method == Method::Fence)
    }

    /// The formula of each step that has converted the values by more than a cast.
    pub fn formulas(&self) -> impl Iterator<Item = Formula> {
        let converting = self.steps.iter().filter(|it| it.method != Method::Fence);
        converting.filter_map(|it| it.formula)
    }

    /// Whether a step that `earlier` lacks may round, cut or refuse a value.
    pub fn narrows_since(&self, earlier: &Self) -> bool {
        let is_new = |step: &Conversion| earlier.steps.iter().all(|it| it.id != step.id);
        let mut steps = self.steps.iter();
        steps.any(|step| is_new(step) && step.may_lose_values())
    }

    /// How many steps have converted the values by this formula.
    pub fn uses_of(&self, formula: Formula) -> usize {
        self.formulas().filter(|it| *it == formula).count()
    }

    /// The type of a value as it was written, unless that is the column's only type. `rewrite` made
    /// the cell that it is in.
    pub fn written_type<'a>(
        &'a self,
        rewrite: Option<&'a Conversion>,
        named: Option<ConversionId>,
    ) -> Option<&'a Type> {
        match (self.unmix(named).0, rewrite) {
            (Some(id), _) => self.all().find(|it| it.id == id).map(|it| &it.to),
            (None, Some(rewrite)) => Some(&rewrite.to),
            (None, None) => self.steps.first().map(|step| &step.from),
        }
    }

    /// Takes a cell that names `named` through the steps that its writer did not know, and gives the
    /// result as a value of `data_type`, which is the column's type as the catalog has it now.
    pub fn replay(
        &self,
        named: Option<ConversionId>,
        written: &[u8],
        data_type: &Type,
    ) -> Result<Value> {
        self.replay_as_of(i64::MAX, named, written, data_type)
    }

    /// The same for a value that is not late for the steps made after `time`, which so cut it as they were asked to.
    pub fn replay_as_of(
        &self,
        time: i64,
        named: Option<ConversionId>,
        written: &[u8],
        data_type: &Type,
    ) -> Result<Value> {
        let replayed = self.replay_and_compare(time, named, written, data_type, None);
        replayed.map(|(value, _)| value)
    }

    /// Whether a cell that names `named` has yet to take a step, made by `time`, that may lose a part of its value.
    pub fn may_lose_part(&self, time: i64, named: Option<ConversionId>) -> bool {
        let last = self
            .steps
            .iter()
            .rposition(|it| it.method.is_compared() && it.rank <= time);
        last.is_some_and(|last| self.origin(named).is_some_and(|it| it.next <= last))
    }

    /// Whether such a step does.
    pub fn loses_part(
        &self,
        time: i64,
        named: Option<ConversionId>,
        written: &[u8],
        data_type: &Type,
    ) -> bool {
        self.replay_and_compare(time, named, written, data_type, Some(Question::IsListed))
            .is_ok_and(|(_, answer)| answer)
    }

    /// This history as today's release would have stored it, if that differs for a cell which was written at `time` and names `named`.
    ///
    /// Up to 0.4.0 a step that may lose a part was a plain replay, and its migration left the values that it saw as they were. So only
    /// its time tells that a cell is late for it.
    pub fn with_earlier_cuts(&self, time: i64, named: Option<ConversionId>) -> Option<Self> {
        let as_cut = |step: &Conversion| match &step.method {
            Method::Replay(using, environment)
                if step.rank < time && !keeps_all(using) && !using.any(&mut is_hash) =>
            {
                Some(Method::Cut {
                    asked: using.clone(),
                    whole: using.clone(),
                    environment: environment.clone(),
                    scrutiny: Scrutiny::Full,
                })
            }
            _ => None,
        };
        if named == self.current || self.steps.iter().all(|it| it.rank >= time) {
            return None;
        }
        let next = self.origin(named)?.next;
        let mut history = None;
        for (place, step) in self.steps.iter().enumerate().skip(next) {
            if let Some(method) = as_cut(step) {
                let steps = &mut history.get_or_insert_with(|| self.clone()).steps;
                Arc::make_mut(&mut steps[place]).method = method;
            }
        }
        history
    }

    /// Whether reading a cell applies a `USING` that hides a part of it by more than the cast to the new type.
    pub fn masks(&self, named: Option<ConversionId>, written: &[u8], data_type: &Type) -> bool {
        self.replay_and_compare(
            i64::MAX,
            named,
            written,
            data_type,
            Some(Question::IsMasked),
        )
        .is_ok_and(|(_, answer)| answer)
    }

    /// Whether it has a conversion that may round values, among those that are abandoned or that `known` lacks.
    pub fn has_unsettled_rounding(&self, known: &Self) -> bool {
        let is_unsettled = |id| self.has_abandoned(id) || known.find(id).is_none();
        let mut all = self.all();
        all.any(|it| it.method.is_compared() && is_unsettled(it.id))
    }

    pub fn find(&self, id: ConversionId) -> Option<&Conversion> {
        self.all().find(|it| it.id == id).map(Arc::as_ref)
    }

    pub fn has_abandoned(&self, id: ConversionId) -> bool {
        self.abandoned.iter().any(|it| it.id == id)
    }

    /// Goes back from the conversion that a cell names, for as long as `is_picked` says, and gives the earliest of those
    /// whose cast can have lost a part of its value. `None` if one of them may have masked it, as a cast that cuts a text may.
    pub fn rounding_among(
        &self,
        named: Option<ConversionId>,
        is_picked: impl Fn(ConversionId) -> bool,
    ) -> Option<ConversionId> {
        let last = self.unmix(named).0.and_then(|id| self.find(id));
        let way = std::iter::successors(last, |step| self.find(step.previous?));
        let mut earliest = None;
        // Only a hostile peer makes a cycle.
        for step in way
            .take(self.all().count())
            .take_while(|it| is_picked(it.id))
        {
            let [whole, asked] = [true, false].map(|it| step.method.replayed(it));
            if whole != asked || whole.is_some_and(|(using, _)| !keeps_all(uncast(using))) {
                return None;
            }
            if step.method.is_compared() {
                earliest = Some(step.id);
            }
        }
        earliest
    }

    /// How many of the steps have seen the value of a cell that they have not converted.
    fn steps_that_saw(&self, named: Option<ConversionId>) -> usize {
        let last = self.unmix(named).1.filter(|it| it.method.is_compared());
        last.and_then(|it| self.origin(Some(it.id)))
            .map_or(0, |it| it.next)
    }

    /// Also answers a `question`.
    fn replay_and_compare(
        &self,
        time: i64,
        named: Option<ConversionId>,
        written: &[u8],
        data_type: &Type,
        question: Option<Question>,
    ) -> Result<(Value, bool)> {
        let Origin {
            mut next, detour, ..
        } = self.origin(named).ok_or_else(unknown_conversion)?;
        // Values pass from step to step as cells, in which an enum is its label's OID. So each step
        // sees the labels under the names that they had in its day.
        let mut converted = self.rejoin(&detour, next, written)?;
        if converted.is_some() {
            next += 1;
        }
        let (seen, mut answer, mut is_listed) = (self.steps_that_saw(named), false, false);
        for (place, step) in self.steps.iter().enumerate().skip(next) {
            // Once the value is listed whole, later casts may cut it as they were asked to.
            if let Some((expression, environment)) =
                step.method.replayed(step.rank <= time && !is_listed)
            {
                let old = cell::decode(converted.as_deref().unwrap_or(written), &step.from)?;
                let new = evaluate(expression, std::slice::from_ref(&old), environment)?;
                let scrutiny = step.method.scrutiny();
                let is_last = place + 1 == self.steps.len();
                let is_asked = question == Some(Question::IsListed);
                let is_late = place >= seen && step.rank <= time;
                if step.method.is_compared() && is_late && (is_asked || !is_last) {
                    is_listed |= !survives(expression, &old, scrutiny, environment);
                }
                answer |= match question {
                    Some(Question::IsMasked) => {
                        !survives(uncast(expression), &old, scrutiny, environment)
                    }
                    _ => is_listed,
                };
                if is_last && data_type.definition().is_none() {
                    return Ok((new, answer));
                }
                converted = Some(cell::to_vec(&new));
            }
        }
        let value = cell::decode(converted.as_deref().unwrap_or(written), data_type)?;
        Ok((value, answer))
    }

    /// Whether [`Self::replay`] would leave the value of a cell that names `named` as it is.
    pub fn keeps_value(&self, named: Option<ConversionId>) -> bool {
        let is_replay = |it: &Conversion| it.method.is_replay();
        named == self.current
            || self.origin(named).is_some_and(|origin| {
                !origin.detour.iter().any(|it| is_replay(it))
                    && !self.steps[origin.next..].iter().any(|it| is_replay(it))
            })
    }

    /// The fences that still stand, and that a cell which names `named` was written without knowing.
    pub fn missed_fences(&self, named: Option<ConversionId>) -> Vec<&Conversion> {
        let Some(origin) = self.origin(named) else {
            return Vec::new();
        };
        let mut missed: Vec<&Conversion> = Vec::new();
        for step in &self.steps[origin.next..] {
            let is_lifting = |fence: &&Conversion| fence.formula == step.formula;
            if step.method == Method::Fence {
                missed.push(step);
            } else if step.formula.is_some() && missed.last().is_some_and(is_lifting) {
                // A foreign key that is converted as its parent's key was points to the same row again.
                missed.pop();
            }
        }
        // A fence that the writer knew on another branch may have come to be among the steps since.
        missed.retain(|fence| origin.side_fence.is_none_or(|known| known.id != fence.id));
        for fence in self.side_fences() {
            let is_known = origin.detour.iter().any(|it| it.id == fence.id)
                || origin.side_fence.is_some_and(|it| it.rank >= fence.rank);
            if !is_known {
                missed.push(fence);
            }
        }
        missed
    }

    /// Whether reading a cell with this name applies a `USING` that may be meant to hide what the cell has.
    pub fn may_mask(&self, named: Option<ConversionId>) -> bool {
        let pending = self
            .origin(named)
            .map_or(&[][..], |it| &self.steps[it.next..]);
        pending
            .iter()
            .filter_map(|step| step.method.replayed(true))
            .any(|(using, _)| !keeps_all(uncast(using)))
    }

    fn origin(&self, named: Option<ConversionId>) -> Option<Origin<'_>> {
        let (named, other) = self.unmix(named);
        let side_fence = other.filter(|it| it.method == Method::Fence);
        let mut detour = Vec::new();
        if named.is_none() {
            let next = self.first_in_cell;
            return Some(Origin {
                next,
                detour,
                side_fence,
            });
        }
        let mut last_known = named;
        while let Some(found) = self.abandoned.iter().find(|it| Some(it.id) == last_known) {
            // Only a hostile peer makes a cycle.
            if detour.len() == self.abandoned.len() {
                return None;
            }
            detour.push(&**found);
            last_known = found.previous;
        }
        let next = match last_known {
            Some(id) => self.steps.iter().position(|step| step.id == id)? + 1,
            None => 0,
        };
        (next >= self.first_in_cell).then_some(Origin {
            next,
            detour,
            side_fence,
        })
    }

    /// Brings a value back from an abandoned branch, as if that had run before the step at `next`,
    /// and gives it as it is after that step. `None` if the branch left the value as it was.
    ///
    /// This takes casts on both sides, or one `USING` that each casts in its own way. After any other `USING`, the two may mean different things.
    fn rejoin(
        &self,
        detour: &[&Conversion],
        next: usize,
        written: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        let changed = detour
            .iter()
            .find_map(|it| Some((&it.to, it.method.replayed(true)?.1)));
        let Some((written_type, environment)) = changed else {
            return Ok(None);
        };
        let mut formulas = detour.to_vec();
        formulas.retain(|it| !it.is_cast() && it.method != Method::Fence);
        let means_the_same = |step: &&Arc<Conversion>| match formulas[..] {
            [] => step.is_cast(),
            [only] => only.computes_as(step),
            _ => false,
        };
        let Some(step) = self.steps.get(next).filter(means_the_same) else {
            return Err(unknown_conversion());
        };
        let value = cell::decode(written, written_type)?;
        // Text is read as another type only on request.
        let coercion = match [written_type, &step.to].map(|it| it.base().category()) {
            [Category::String, to] if to != Category::String => Coercion::Explicit,
            _ => Coercion::Assignment,
        };
        // Such a cast would cut a value short to fit `varchar(3)[]` or `bit(3)`, where an assignment fails.
        let (to, unbounded) = (step.to.base(), step.to.base().without_typmod());
        let value = value.cast(written_type, &unbounded, coercion, environment)?;
        let value = value.cast(&unbounded, to, Coercion::Assignment, environment)?;
        Ok(Some(cell::to_vec(&value)))
    }
}

/// What a cell names whose writer knew of the conversion `last`, and of a fence on another branch.
fn mixed_name(last: Option<ConversionId>, fence: &Conversion) -> ConversionId {
    // Reading an old cell may try many pairs, so this is a multiplication rather than a digest.
    const ODD_FACTOR: u32 = 0x9e37_79b1;
    let mix = fence.id.get().wrapping_mul(ODD_FACTOR) ^ last.map_or(0, NonZeroU32::get);
    ConversionId::MIN.saturating_add(mix % (CONVERSION_IDS - 1))
}

/// The conversions that lead to `leaf`, oldest first. `None` if one is lacking, or they form a cycle.
fn branch_to(leaf: &Arc<Conversion>, all: &[Arc<Conversion>]) -> Option<Vec<Arc<Conversion>>> {
    let mut branch = vec![Arc::clone(leaf)];
    let mut wanted = leaf.previous;
    while let Some(id) = wanted {
        let found = all.iter().find(|it| it.id == id)?;
        if branch.len() == all.len() {
            return None;
        }
        branch.push(Arc::clone(found));
        wanted = found.previous;
    }
    branch.reverse();
    Some(branch)
}

fn unknown_conversion() -> Error {
    error!(
        DATATYPE_MISMATCH,
        "a stored value was written under another change of its column's type"
    )
}
