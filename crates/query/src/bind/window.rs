//! Binding window functions and their frames.

use siding_syntax::ast::{self, FrameExclusion, FrameUnits};
use siding_values::{
    Aggregate, Category, Coercion, Expr, ExprKind, Result, Type, bail, can_coerce, oid,
};

use super::call::check_equality;
use super::scope::Place;
use super::{Binder, is_volatile};
use crate::plan::{Frame, FrameBound, Node, SortKey, Step, Window, WindowCall, reads_any};

impl Binder<'_> {
    /// Notes the windows of a WINDOW clause, each with all that it takes from an earlier one.
    pub(super) fn name_windows(&mut self, windows: &[(String, ast::Window)]) -> Result<()> {
        for (name, window) in windows {
            if self
                .level()
                .named_windows
                .iter()
                .any(|(known, _)| known == name)
            {
                bail!(WINDOWING_ERROR, "window \"{name}\" is already defined");
            }
            let window = self.inherit(window)?;
            self.level().named_windows.push((name.clone(), window));
        }
        Ok(())
    }

    fn named_window(&mut self, name: &str) -> Result<ast::Window> {
        match self
            .level()
            .named_windows
            .iter()
            .find(|(known, _)| known == name)
        {
            Some((_, window)) => Ok(window.clone()),
            None => bail!(UNDEFINED_OBJECT, "window \"{name}\" does not exist"),
        }
    }

    fn inherit(&mut self, window: &ast::Window) -> Result<ast::Window> {
        let Some(name) = &window.base else {
            return Ok(window.clone());
        };
        let mut base = self.named_window(name)?;
        if !window.partition_by.is_empty() {
            bail!(
                WINDOWING_ERROR,
                "cannot override PARTITION BY clause of window \"{name}\""
            );
        }
        if !window.order_by.is_empty() && !base.order_by.is_empty() {
            bail!(
                WINDOWING_ERROR,
                "cannot override ORDER BY clause of window \"{name}\""
            );
        }
        if base.frame.is_some() {
            bail!(
                WINDOWING_ERROR,
                "cannot copy window \"{name}\" because it has a frame clause"
            );
        }
        base.order_by.extend_from_slice(&window.order_by);
        Ok(ast::Window {
            frame: window.frame.clone(),
            ..base
        })
    }

    pub(super) fn window_call(
        &mut self,
        call: &ast::Call,
        over: &ast::Over,
        function: Aggregate,
        filter: Option<Expr>,
    ) -> Result<Expr> {
        // A window may take a sort and a step of its own, which are twice as large as most.
        self.count_steps(4)?;
        let level = self.level();
        if !level.place.windows {
            bail!(
                WINDOWING_ERROR,
                "window functions are not allowed in {}",
                level.place.name
            );
        }
        if function
            .arguments
            .iter()
            .any(|argument| reads_any(argument, |slot| level.is_window(slot)))
        {
            bail!(WINDOWING_ERROR, "window function calls cannot be nested");
        }
        if call.distinct {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "DISTINCT is not implemented for window functions"
            );
        }
        if !call.order_by.is_empty() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "aggregate ORDER BY is not implemented for window functions"
            );
        }
        if filter.is_some() && !function.function.is_aggregate() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "FILTER is not implemented for non-aggregate window functions"
            );
        }
        let definition = match over {
            ast::Over::Named(name, _) => self.named_window(name)?,
            ast::Over::Window(window) => self.inherit(window)?,
        };
        let is_named = !matches!(over, ast::Over::Window(window) if window.base.is_none());
        let was_in_named_window = self.in_named_window;
        self.in_named_window |= is_named;
        let (partition, order) = self.placed(
            Place {
                aggregates: true,
                ..Place::plain("window definitions")
            },
            |binder| {
                let partition = binder.expressions(&definition.partition_by)?;
                let partition = partition
                    .into_iter()
                    .map(|key| key.settle(binder))
                    .collect::<Result<Vec<_>>>()?;
                Ok((partition, binder.sort_keys(&definition.order_by)?))
            },
        )?;
        partition
            .iter()
            .try_for_each(|key| check_equality(&key.ty))?;
        let frame = self.frame(definition.frame.as_ref(), &order)?;
        self.in_named_window = was_in_named_window;
        Ok(self.note_window_call(
            partition,
            order,
            WindowCall {
                slot: 0,
                function,
                filter,
                frame,
            },
        ))
    }

    fn note_window_call(
        &mut self,
        partition: Vec<Expr>,
        order: Vec<SortKey>,
        mut call: WindowCall,
    ) -> Expr {
        let ty = call.function.result.clone();
        let fresh = self.new_slot("", &call.function.function.name, ty.clone());
        let may_share = self.level().repeats_select_list
            || !call
                .function
                .arguments
                .iter()
                .chain(&call.filter)
                .any(|it| is_volatile(it, &self.subqueries));
        let windows = &mut self.level().windows;
        let known = windows
            .iter()
            .position(|window| window.partition == partition && window.order == order);
        let position = known.unwrap_or_else(|| {
            windows.push(Window {
                partition,
                order,
                calls: Vec::new(),
                carried: Vec::new(),
            });
            windows.len() - 1
        });
        for known in &windows[position].calls {
            call.slot = known.slot;
            if may_share && *known == call {
                return Expr::column(known.slot, ty);
            }
        }
        windows[position].calls.push(WindowCall {
            slot: fresh,
            ..call
        });
        Expr::column(fresh, ty)
    }

    fn frame(&mut self, frame: Option<&ast::Frame>, order: &[SortKey]) -> Result<Frame> {
        let Some(frame) = frame else {
            let (start, end) = (FrameBound::Unbounded, FrameBound::Current);
            return Ok(Frame {
                units: FrameUnits::Range,
                start,
                end,
                exclusion: FrameExclusion::NoOthers,
            });
        };
        if frame.units == FrameUnits::Groups && order.is_empty() {
            bail!(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        let start = self.frame_bound(&frame.start, frame.units, order)?;
        let end = self.frame_bound(&frame.end, frame.units, order)?;
        Ok(Frame {
            units: frame.units,
            start,
            end,
            exclusion: frame.exclusion,
        })
    }

    fn frame_bound(
        &mut self,
        bound: &ast::FrameBound,
        units: FrameUnits,
        order: &[SortKey],
    ) -> Result<FrameBound> {
        let (offset, preceding) = match bound {
            ast::FrameBound::UnboundedPreceding | ast::FrameBound::UnboundedFollowing => {
                return Ok(FrameBound::Unbounded);
            }
            ast::FrameBound::CurrentRow => return Ok(FrameBound::Current),
            ast::FrameBound::Preceding(offset) => (offset, true),
            ast::FrameBound::Following(offset) => (offset, false),
        };
        let name = match units {
            FrameUnits::Rows => "ROWS",
            FrameUnits::Range => "RANGE",
            FrameUnits::Groups => "GROUPS",
        };
        let offset = self.row_independent(name, offset)?;
        match (units, order) {
            (FrameUnits::Range, [key]) => self.distance(key, offset, preceding),
            (FrameUnits::Range, _) => {
                bail!(
                    WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
                )
            }
            _ => Ok(FrameBound::Count {
                offset: offset.require(&Type::INT8, name, self)?,
                preceding,
            }),
        }
    }

    /// The arithmetic is done in a type that cannot overflow or wrap round where the key's own would.
    fn distance(&self, sort_key: &SortKey, offset: Expr, preceding: bool) -> Result<FrameBound> {
        let key_type = sort_key.expr.ty.base();
        let (offset_type, wide) = match key_type.oid() {
            oid::INT2 | oid::INT4 | oid::INT8 => (Type::INT8, Type::NUMERIC),
            oid::NUMERIC => (Type::NUMERIC, Type::NUMERIC),
            oid::FLOAT4 | oid::FLOAT8 => (Type::FLOAT8, Type::FLOAT8),
            oid::TIME | oid::INTERVAL => (Type::INTERVAL, Type::INTERVAL),
            _ if key_type.category() == Category::DateTime => (Type::INTERVAL, key_type.clone()),
            _ => bail!(
                FEATURE_NOT_SUPPORTED,
                "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {key_type}"
            ),
        };
        if !can_coerce(&offset.ty, &offset_type, Coercion::Implicit) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {key_type} and offset type {}",
                offset.ty
            );
        }
        let offset = offset.coerce(&offset_type, Coercion::Implicit, self)?;
        let key = sort_key
            .expr
            .clone()
            .coerce(&wide, Coercion::Explicit, self)?;
        let symbol = if preceding == sort_key.order.descending {
            "+"
        } else {
            "-"
        };
        let edge = Expr::binary(symbol, key.clone(), offset.clone(), self)?;
        match Expr::binary("<", key, edge, self)?.kind {
            ExprKind::Compare { left, right, .. } => Ok(FrameBound::Distance {
                offset,
                key: *left,
                edge: *right,
            }),
            _ => bail!(
                FEATURE_NOT_SUPPORTED,
                "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {key_type}"
            ),
        }
    }
}

/// Computes the windows over a node. The first is computed last, so that rows leave in its order as in PostgreSQL.
pub fn apply_windows(node: Node, windows: Vec<Window>) -> Node {
    windows.into_iter().rev().fold(node, |node, window| {
        let keys = window
            .partition
            .iter()
            .cloned()
            .map(SortKey::ascending)
            .chain(window.order.iter().cloned());
        node.sort(keys.collect())
            .then(Step::Window(Box::new(window)))
    })
}
