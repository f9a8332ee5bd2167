//! Prints expressions.

use super::{Brackets, Printer};
use crate::ast::*;

/// How tightly an expression holds together, loosest first. Like PostgreSQL, we rank only logic and arithmetic, and
/// put any other operation in brackets wherever it is the operand of another.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Binding {
    Or,
    And,
    Not,
    Operation,
    Sum,
    Product,
    Whole,
}

fn binding(expr: &Expr) -> Binding {
    match expr {
        Expr::Or(_) => Binding::Or,
        Expr::And(_) => Binding::And,
        Expr::Not(_) => Binding::Not,
        Expr::Operator {
            operator,
            left: Some(_),
            ..
        } if operator.schema.is_none() => match operator.name.as_str() {
            "+" | "-" => Binding::Sum,
            "*" | "/" | "%" => Binding::Product,
            _ => Binding::Operation,
        },
        Expr::Operator { .. }
        | Expr::Is { .. }
        | Expr::Distinct { .. }
        | Expr::Between { .. }
        | Expr::InList { .. }
        | Expr::QuantifiedArray { .. }
        | Expr::QuantifiedQuery { .. }
        | Expr::Collate { .. } => Binding::Operation,
        _ => Binding::Whole,
    }
}

fn is_negative_number(expr: &Expr) -> bool {
    match expr {
        Expr::Literal(Literal::Integer(integer), _) => *integer < 0,
        Expr::Literal(Literal::Number(number), _) => number.starts_with('-'),
        _ => false,
    }
}

impl Printer {
    pub(super) fn expression(&mut self, expr: &Expr) {
        self.operand(expr, Binding::Or);
    }

    pub(super) fn expressions(&mut self, open: &str, list: &[Expr]) {
        self.enclosed(open, list, Self::expression);
    }

    /// Prints an expression in a place that takes those of at least this binding without brackets.
    fn operand(&mut self, expr: &Expr, least: Binding) {
        let least = if self.brackets == Brackets::All {
            Binding::Whole
        } else {
            least
        };
        self.bracketed_if(binding(expr) < least, |printer| printer.unbracketed(expr));
    }

    pub(super) fn bracketed_if(&mut self, condition: bool, print: impl FnOnce(&mut Self)) {
        self.put_if(condition, "(");
        print(self);
        self.put_if(condition, ")");
    }

    fn unbracketed(&mut self, expr: &Expr) {
        match expr {
            Expr::Literal(literal, _) => self.literal(literal),
            Expr::Parameter(number, _) => self.put(&format!("${number}")),
            Expr::Column(parts, _) => {
                self.separated(parts, ".", |printer, part| printer.identifier(part))
            }
            Expr::Star(parts, _) => {
                self.qualifiers(parts);
                self.put("*");
            }
            Expr::Default(_) => self.put("DEFAULT"),
            Expr::And(operands) => self.separated(operands, " AND ", |this, next| {
                this.operand(next, Binding::And)
            }),
            Expr::Or(operands) => self.separated(operands, " OR ", Self::expression),
            Expr::Not(operand) => {
                self.put("NOT ");
                self.operand(operand, Binding::Operation);
            }
            Expr::Exists(query) => self.bracketed_if(self.brackets == Brackets::All, |printer| {
                printer.put("EXISTS ");
                printer.subquery(query);
            }),
            Expr::Subquery(query) => self.subquery(query),
            Expr::ArraySubquery(query) => {
                self.put("ARRAY");
                self.subquery(query);
            }
            Expr::Array(elements, _) => self.expressions("ARRAY[", elements),
            Expr::Row(fields) => self.expressions("ROW(", fields),
            Expr::Coalesce(operands) => self.expressions("COALESCE(", operands),
            Expr::Greatest(operands) => self.expressions("GREATEST(", operands),
            Expr::Least(operands) => self.expressions("LEAST(", operands),
            Expr::Grouping(operands, _) => self.expressions("GROUPING(", operands),
            Expr::NullIf(left, right) => self.enclosed("NULLIF(", &[left, right], |this, side| {
                this.expression(side)
            }),
            Expr::Case {
                operand,
                branches,
                otherwise,
            } => self.case(operand.as_deref(), branches, otherwise.as_deref()),
            Expr::Cast { operand, target } => self.cast(operand, target),
            Expr::Call(call) => self.call(call),
            Expr::Current(current, precision) => {
                self.put(&current.keyword().to_uppercase());
                precision
                    .iter()
                    .for_each(|precision| self.put(&format!("({precision})")));
            }
            Expr::Subscript {
                operand,
                subscripts,
            } => {
                self.bracketed_if(!matches!(**operand, Expr::Column(..)), |printer| {
                    printer.expression(operand)
                });
                self.subscripts(subscripts);
            }
            Expr::Field { operand, .. } | Expr::AllFields(operand) => {
                self.bracketed_if(true, |printer| printer.expression(operand));
                self.put(".");
                if let Expr::Field { field, .. } = expr {
                    self.identifier(field)
                } else {
                    self.put("*")
                }
            }
            Expr::CurrentOf(cursor) => {
                self.put("CURRENT OF ");
                self.identifier(cursor);
            }
            _ => self.operation(expr),
        }
    }

    fn operation(&mut self, expr: &Expr) {
        let not = |negated: &bool| if *negated { " NOT" } else { "" };
        match expr {
            Expr::Operator {
                operator,
                left,
                right,
            } => {
                let (least_left, least_right) = match binding(expr) {
                    Binding::Sum => (Binding::Sum, Binding::Product),
                    Binding::Product => (Binding::Product, Binding::Whole),
                    _ => (Binding::Whole, Binding::Whole),
                };
                if let Some(left) = left {
                    self.operand(left, least_left);
                    self.put(" ");
                }
                self.operator(operator);
                self.operand(right, least_right);
            }
            Expr::Is {
                operand,
                test,
                negated,
            } => {
                let test = ["NULL", "TRUE", "FALSE", "UNKNOWN"][*test as usize];
                self.operand_then(operand, &format!(" IS{} {test}", not(negated)));
            }
            Expr::Distinct {
                left,
                right,
                negated,
                ..
            } => {
                self.operand_then(left, &format!(" IS{} DISTINCT FROM ", not(negated)));
                self.operand(right, Binding::Whole);
            }
            Expr::Between {
                operand,
                low,
                high,
                negated,
                symmetric,
                ..
            } => {
                self.operand_then(operand, &format!("{} BETWEEN ", not(negated)));
                self.put_if(*symmetric, "SYMMETRIC ");
                self.operand_then(low, " AND ");
                self.operand(high, Binding::Whole);
            }
            Expr::InList {
                operand,
                list,
                negated,
                ..
            } => {
                self.operand_then(operand, not(negated));
                self.expressions(" IN (", list);
            }
            Expr::QuantifiedArray {
                left,
                operator,
                quantifier,
                array,
            } => {
                self.quantified(left, operator, *quantifier);
                self.bracketed_if(true, |printer| printer.expression(array));
            }
            Expr::QuantifiedQuery {
                left,
                operator,
                quantifier,
                query,
            } => {
                if *quantifier == Quantifier::Any && *operator == Name::bare("=") {
                    self.operand_then(left, " IN ");
                } else {
                    self.quantified(left, operator, *quantifier);
                }
                self.subquery(query);
            }
            Expr::Collate { operand, collation } => {
                self.operand_then(operand, " COLLATE ");
                self.name(collation);
            }
            _ => unreachable!("every other kind of expression is printed by the caller"),
        }
    }

    fn operand_then(&mut self, operand: &Expr, words: &str) {
        self.operand(operand, Binding::Whole);
        self.put(words);
    }

    fn operator(&mut self, operator: &Name) {
        self.put_if(operator.schema.is_some(), "OPERATOR(");
        self.qualifiers(&operator.schema);
        self.put(&operator.name);
        self.put(if operator.schema.is_some() { ") " } else { " " });
    }

    fn quantified(&mut self, left: &Expr, operator: &Name, quantifier: Quantifier) {
        self.operand_then(left, " ");
        self.operator(operator);
        self.put(if quantifier == Quantifier::Any {
            "ANY "
        } else {
            "ALL "
        });
    }

    fn literal(&mut self, literal: &Literal) {
        match literal {
            Literal::Null => self.put("NULL"),
            Literal::Boolean(boolean) => self.put(&boolean.to_string()),
            Literal::Integer(integer) => self.put(&integer.to_string()),
            Literal::Number(number) => self.put(number),
            Literal::String(string) => self.put(&format!("'{}'", string.replace('\'', "''"))),
            Literal::Bits(bits) => {
                let (base, digits) = bits.split_at_checked(1).unwrap_or(("b", ""));
                self.put(&format!("{base}'{digits}'"));
            }
        }
    }

    fn cast(&mut self, operand: &Expr, target: &TypeName) {
        let is_bare = match operand {
            Expr::Literal(Literal::String(_) | Literal::Null, _) => true,
            Expr::Array(elements, _) if elements.is_empty() => true,
            _ => {
                self.brackets == Brackets::Needed
                    && binding(operand) == Binding::Whole
                    && !is_negative_number(operand)
            }
        };
        self.bracketed_if(!is_bare, |printer| printer.expression(operand));
        self.put("::");
        self.type_name(target);
    }

    fn case(
        &mut self,
        operand: Option<&Expr>,
        branches: &[(Expr, Expr)],
        otherwise: Option<&Expr>,
    ) {
        self.new_line(self.indent);
        self.put("CASE ");
        self.indent += 4;
        operand.iter().for_each(|operand| self.expression(operand));
        for (condition, result) in branches {
            self.new_line(self.indent);
            self.put("WHEN ");
            self.expression(condition);
            self.put(" THEN ");
            self.expression(result);
        }
        if let Some(result) = otherwise {
            self.new_line(self.indent);
            self.put("ELSE ");
            self.expression(result);
        }
        self.indent -= 4;
        self.new_line(self.indent);
        self.put("END");
    }

    pub(super) fn subscripts(&mut self, subscripts: &[Subscript]) {
        for subscript in subscripts {
            self.put("[");
            match subscript {
                Subscript::Index(index) => self.expression(index),
                Subscript::Slice { lower, upper } => {
                    lower.iter().for_each(|bound| self.expression(bound));
                    self.put(":");
                    upper.iter().for_each(|bound| self.expression(bound));
                }
            }
            self.put("]");
        }
    }

    fn call(&mut self, call: &Call) {
        if call.special_syntax && self.special_call(call) {
            return;
        }
        self.name(&call.name);
        self.put(if call.distinct { "(DISTINCT " } else { "(" });
        self.put_if(call.star, "*");
        let positional = call.arguments.iter().map(|argument| (None, argument));
        let named = call
            .named_arguments
            .iter()
            .map(|(name, argument)| (Some(name), argument));
        let count = call.arguments.len() + call.named_arguments.len();
        for (index, (name, argument)) in positional.chain(named).enumerate() {
            self.put_if(index > 0, ", ");
            self.put_if(call.variadic && index + 1 == count, "VARIADIC ");
            if let Some(name) = name {
                self.identifier(name);
                self.put(" => ");
            }
            self.expression(argument);
        }
        if !call.order_by.is_empty() {
            self.put(if call.within_group {
                ") WITHIN GROUP (ORDER BY "
            } else {
                " ORDER BY "
            });
            self.order_by(&call.order_by);
        }
        self.put(")");
        if let Some(filter) = &call.filter {
            self.expressions(" FILTER (WHERE ", std::slice::from_ref(filter));
        }
        self.put_if(call.over.is_some(), " OVER ");
        match &call.over {
            Some(Over::Named(name, _)) => self.identifier(name),
            Some(Over::Window(window)) => self.window(window),
            None => {}
        }
    }

    /// Prints a call in the syntax that SQL has for it, and says whether there is one.
    fn special_call(&mut self, call: &Call) -> bool {
        let trim = |side| format!("TRIM({side} ");
        let parts: Vec<(String, &Expr)> = match (call.name.name.as_str(), &call.arguments[..]) {
            ("extract", [Expr::Literal(Literal::String(field), _), source])
                if field.bytes().all(|byte| byte.is_ascii_lowercase()) && !field.is_empty() =>
            {
                vec![(format!("EXTRACT({field} FROM "), source)]
            }
            ("timezone", [zone, time]) => vec![("(".into(), time), (" AT TIME ZONE ".into(), zone)],
            ("position", [text, part]) => vec![("POSITION(".into(), part), (" IN ".into(), text)],
            ("substring", [text, start]) => {
                vec![("SUBSTRING(".into(), text), (" FROM ".into(), start)]
            }
            ("substring", [text, start, length]) => {
                vec![
                    ("SUBSTRING(".into(), text),
                    (" FROM ".into(), start),
                    (" FOR ".into(), length),
                ]
            }
            (name @ ("btrim" | "ltrim" | "rtrim"), [text, characters @ ..])
                if characters.len() <= 1 =>
            {
                let open = trim(if name == "btrim" {
                    "BOTH"
                } else if name == "ltrim" {
                    "LEADING"
                } else {
                    "TRAILING"
                });
                match characters {
                    [characters] => vec![(open, characters), (" FROM ".into(), text)],
                    _ => vec![(open + "FROM ", text)],
                }
            }
            _ => return false,
        };
        for (words, argument) in parts {
            self.put(&words);
            self.operand(argument, Binding::Whole);
        }
        self.put(")");
        true
    }

    pub(super) fn window(&mut self, window: &Window) {
        self.put("(");
        window.base.iter().for_each(|base| self.identifier(base));
        if !window.partition_by.is_empty() {
            self.window_clause("PARTITION BY ");
            self.separated(&window.partition_by, ", ", Self::expression);
        }
        if !window.order_by.is_empty() {
            self.window_clause("ORDER BY ");
            self.order_by(&window.order_by);
        }
        if let Some(frame) = &window.frame {
            self.window_clause(
                ["ROWS BETWEEN ", "RANGE BETWEEN ", "GROUPS BETWEEN "][frame.units as usize],
            );
            self.frame_bound(&frame.start);
            self.put(" AND ");
            self.frame_bound(&frame.end);
            self.put(
                [
                    "",
                    " EXCLUDE CURRENT ROW",
                    " EXCLUDE GROUP",
                    " EXCLUDE TIES",
                ][frame.exclusion as usize],
            );
        }
        self.put(")");
    }

    fn window_clause(&mut self, keywords: &str) {
        self.put_if(!self.text.ends_with('('), " ");
        self.put(keywords);
    }

    fn frame_bound(&mut self, bound: &FrameBound) {
        match bound {
            FrameBound::UnboundedPreceding => self.put("UNBOUNDED PRECEDING"),
            FrameBound::Preceding(offset) => self.operand_then(offset, " PRECEDING"),
            FrameBound::CurrentRow => self.put("CURRENT ROW"),
            FrameBound::Following(offset) => self.operand_then(offset, " FOLLOWING"),
            FrameBound::UnboundedFollowing => self.put("UNBOUNDED FOLLOWING"),
        }
    }
}
