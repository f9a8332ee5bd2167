//! Looking through expressions and rewriting them.
//!
//! The tests inside `Quantified` and `Switch` are not children: their columns belong to a row of their own.

use super::{Expr, ExprKind, Subscript};
use crate::{Context, Result, Value, Volatility};

/// Lists the children once for both kinds of reference.
macro_rules! children {
    ($kind:expr, $($mutable:tt)?) => {{
        use ExprKind::*;
        let mut children: Vec<& $($mutable)? Expr> = Vec::new();
        let mut subscript_list = None;
        match $kind {
            Constant(_) | Column(_) | Parameter(_) | Outer { .. } => {}
            Call { arguments, .. } | Subquery { arguments, .. } | Placeholder { arguments, .. } => {
                children.extend(arguments)
            }
            And(items) | Or(items) | Coalesce(items) | Greatest(items) | Least(items) | Array(items) | Row(items) => {
                children.extend(items)
            }
            Relabel(operand) | Not(operand) | Cast { operand, .. } | Is { operand, .. } => children.push(operand),
            Field { record: operand, .. } | Attempt { operand, .. } => children.push(operand),
            Compare { left, right, .. } | Distinct { left, right } | NullIf { left, right } => {
                children.extend([& $($mutable)? **left, right])
            }
            Quantified { operand, array, .. } => children.extend([& $($mutable)? **operand, array]),
            RowOrder { left, right, .. } => {
                children.extend(left);
                children.extend(right);
            }
            InList { operand, list } => {
                children.push(operand);
                children.extend(list);
            }
            Case { branches, otherwise } => {
                branches.into_iter().for_each(|(condition, result)| children.extend([condition, result]));
                children.push(otherwise);
            }
            Switch { operand, branches, otherwise } => {
                children.push(operand);
                branches.into_iter().for_each(|(value, _, result)| children.extend([value, result]));
                children.push(otherwise);
            }
            ExprKind::Subscript { container, subscripts } => {
                children.push(container);
                subscript_list = Some(subscripts);
            }
            Assign { container, subscripts, value } => {
                children.extend([& $($mutable)? **container, value]);
                subscript_list = Some(subscripts);
            }
        }
        for subscript in subscript_list.into_iter().flatten() {
            match subscript {
                self::Subscript::Index(index) => children.push(index),
                self::Subscript::Slice(lower, upper) => children.extend(lower.into_iter().chain(upper)),
            }
        }
        children
    }};
}

impl Expr {
    pub fn children(&self) -> Vec<&Expr> {
        children!(&self.kind,)
    }

    pub fn children_mut(&mut self) -> Vec<&mut Expr> {
        children!(&mut self.kind, mut)
    }

    /// Visits this expression and then all below it.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        visit(self);
        self.children()
            .into_iter()
            .for_each(|child| child.walk(visit));
    }

    /// Visits all below this expression and then the expression, so a replacement is not visited again.
    pub fn walk_mut(&mut self, visit: &mut impl FnMut(&mut Expr)) {
        self.children_mut()
            .into_iter()
            .for_each(|child| child.walk_mut(visit));
        visit(self);
    }

    /// Replaces, from the top down, each expression for which `replace` gives another.
    pub fn rewrite(
        &mut self,
        replace: &mut impl FnMut(&Expr) -> Result<Option<Expr>>,
    ) -> Result<()> {
        match replace(self)? {
            Some(replacement) => *self = replacement,
            None => self
                .children_mut()
                .into_iter()
                .try_for_each(|child| child.rewrite(replace))?,
        }
        Ok(())
    }

    /// Whether this expression or any below it matches.
    pub fn any(&self, matches: &mut impl FnMut(&Expr) -> bool) -> bool {
        matches(self) || self.children().into_iter().any(|child| child.any(matches))
    }

    /// How many expressions this is made of, itself included.
    pub fn size(&self) -> usize {
        let mut size = 0;
        self.walk(&mut |_| size += 1);
        size
    }

    /// The columns that this reads, in order and once each.
    pub fn columns(&self) -> Vec<usize> {
        let mut columns = Vec::new();
        self.walk(&mut |expr| {
            if let ExprKind::Column(column) = expr.kind {
                columns.push(column);
            }
        });
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// Renumbers the columns.
    pub fn map_columns(&mut self, mut map: impl FnMut(usize) -> usize) {
        self.walk_mut(&mut |expr| {
            if let ExprKind::Column(column) = &mut expr.kind {
                *column = map(*column);
            }
        });
    }

    /// The expression under any casts that leave the value as it is.
    pub fn peel(&self) -> &Expr {
        if let ExprKind::Relabel(operand) = &self.kind {
            operand.peel()
        } else {
            self
        }
    }

    /// The parts of a condition that AND joins, without any that are plainly true.
    pub fn conjuncts(self) -> Vec<Expr> {
        match self.kind {
            ExprKind::And(parts) => parts.into_iter().flat_map(Expr::conjuncts).collect(),
            _ if self.as_constant().is_some_and(|value| value.is_true()) => Vec::new(),
            _ => vec![self],
        }
    }

    pub fn as_constant(&self) -> Option<&Value> {
        if let ExprKind::Constant(constant) = &self.peel().kind {
            Some(&constant.0)
        } else {
            None
        }
    }

    pub fn as_column(&self) -> Option<usize> {
        if let ExprKind::Column(column) = self.peel().kind {
            Some(column)
        } else {
            None
        }
    }

    /// The least predictable part of the expression. Columns, parameters and subqueries count as immutable.
    pub fn volatility(&self) -> Volatility {
        self.children()
            .into_iter()
            .map(Self::volatility)
            .fold(self.own_volatility(), Volatility::max)
    }

    fn own_volatility(&self) -> Volatility {
        match &self.kind {
            // PostgreSQL inlines `text || anything` as a cast, so `id || '-x'` may be indexed.
            ExprKind::Call {
                function,
                arguments,
            } if function.name == "||" && self.ty.is(&crate::Type::TEXT) => {
                let casts = arguments
                    .iter()
                    .map(|argument| crate::cast::volatility(&argument.ty, &self.ty));
                casts
                    .fold(Volatility::Immutable, Volatility::max)
                    .min(function.volatility)
            }
            ExprKind::Call { function, .. } => function.volatility,
            ExprKind::Cast { operand, .. } => crate::cast::volatility(&operand.ty, &self.ty),
            ExprKind::Quantified { test, .. } => test.volatility(),
            ExprKind::Switch { branches, .. } => branches
                .iter()
                .map(|(_, test, _)| test.volatility())
                .fold(Volatility::Immutable, Volatility::max),
            _ => Volatility::Immutable,
        }
    }

    /// Replaces immutable parts whose operands are constants with their values. A part that fails is left for
    /// evaluation, which may never reach it.
    pub fn fold_constants(&mut self, context: &dyn Context) {
        use ExprKind::*;
        self.walk_mut(&mut |expr| {
            let foldable = match &expr.kind {
                Constant(_)
                | Column(_)
                | Parameter(_)
                | Outer { .. }
                | Subquery { .. }
                | Placeholder { .. } => false,
                Call { function, .. } => matches!(function.body, crate::Body::Scalar(_)),
                _ => true,
            };
            if foldable
                && expr.own_volatility() == Volatility::Immutable
                && expr
                    .children()
                    .iter()
                    .all(|child| matches!(child.kind, Constant(_)))
                && let Ok(value) = expr.eval(&[], context)
            {
                *expr = Expr::constant(value, expr.ty.clone());
            }
        });
    }
}
